package org.mailrewind.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EncryptedStoreTest {
    private static final byte[] CONTENT = "Subject: secret".getBytes(UTF_8);

    @Test
    void everyChangeToAnObjectIsDetected(@TempDir Path directory) {
        DirectoryStore files = new DirectoryStore(directory);
        EncryptedStore store = new EncryptedStore(files, "key");
        store.createRootDirectory("a");
        store.putObject("a/b", CONTENT);
        byte[] object = files.findObject("a/b").orElseThrow();

        assertThat(store.findObject("a/b")).hasValue(CONTENT);
        assertRefused(new EncryptedStore(files, "other key"), "a/b");
        files.putObject("a/renamed", object);
        assertRefused(store, "a/renamed");
        for (int index = 0; index < object.length; index++) {
            byte[] changed = object.clone();
            changed[index] ^= 1;
            files.putObject("a/b", changed);
            assertRefused(store, "a/b");
            files.putObject("a/b", Arrays.copyOf(object, index));
            assertRefused(store, "a/b");
        }
    }

    @Test
    void digestDependsOnTheKey(@TempDir Path directory) {
        DirectoryStore files = new DirectoryStore(directory);

        assertThat(new EncryptedStore(files, "key").computeDigest(CONTENT))
                .isEqualTo(new EncryptedStore(files, "key").computeDigest(CONTENT))
                .isNotEqualTo(new EncryptedStore(files, "other key").computeDigest(CONTENT));
    }

    private static void assertRefused(EncryptedStore store, String name) {
        assertThatThrownBy(() -> store.findObject(name))
                .isInstanceOf(BackupException.DamagedException.class)
                .hasMessageStartingWith(name);
    }
}
