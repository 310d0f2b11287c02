package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.store.kv.Family;

class ResourceLimitTest {
    private static final int VALUE_BYTES = 4096;

    @AutoClose
    private final StorageEngine engine = new StorageEngine(256 << 20, 2);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource(Family.class)
    void checkpointExcludesDeletedRows(Family family) throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            putRows(buffer, family, 1000);
            database.writeCheckpoint(directory.resolve("before"));
            for (int index = 0; index < 1000; index += 2) {
                buffer.delete(family, getKey(index));
            }
            buffer.commit();
            database.writeCheckpoint(directory.resolve("after"));

            assertThat(sumFileSizes(directory.resolve("before"))).isGreaterThan(1000 * VALUE_BYTES);
            assertThat(sumFileSizes(directory.resolve("after"))).isLessThan(600 * VALUE_BYTES);
            database.install(directory.resolve("after"));
            try (Snapshot snapshot = database.openSnapshot()) {
                for (int index = 0; index < 1000; index++) {
                    assertThat(snapshot.get(family, getKey(index))).isEqualTo(index % 2 == 0 ? null : getValue(index));
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Family.class)
    void erasureRemovesASingleDeletedRowFromTheFiles(Family family) throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            putRows(buffer, family, 100);
            database.writeCheckpoint(directory.resolve("written"));
            assertThat(database.eraseDeletedRows(Duration.ZERO)).isZero();
            buffer.delete(family, getKey(50));
            buffer.commit();
            assertThat(database.eraseDeletedRows(Duration.ofDays(1))).isZero();
            database.writeCheckpoint(directory.resolve("before"));
            assertThat(containsValue("before", 50)).isTrue();

            assertThat(database.eraseDeletedRows(Duration.ZERO)).isPositive();
            database.writeCheckpoint(directory.resolve("after"));
            assertThat(containsValue("after", 50)).isFalse();
            assertThat(containsValue("after", 51)).isTrue();
            assertThat(database.eraseDeletedRows(Duration.ZERO)).isZero();
        }
    }

    @Test
    void erasureLeavesTheMinimumFreeSpace() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            putRows(buffer, Family.HEADERS, 100);
            database.writeCheckpoint(directory.resolve("written"));
            buffer.delete(Family.HEADERS, getKey(50));
            buffer.commit();

            engine.setMinFreeBytes(directory.toFile().getTotalSpace());
            assertThat(database.eraseDeletedRows(Duration.ZERO)).isZero();
            assertThat(database.isErasureBlocked()).isTrue();
            engine.setMinFreeBytes(0);
            assertThat(database.eraseDeletedRows(Duration.ZERO)).isPositive();
            assertThat(database.isErasureBlocked()).isFalse();
        }
    }

    /** Random values are not compressed. */
    private boolean containsValue(String checkpoint, int index) throws IOException {
        for (File file : directory.resolve(checkpoint).toFile().listFiles()) {
            if (Files.readString(file.toPath(), ISO_8859_1)
                    .contains(new String(getValue(index), 100, 32, ISO_8859_1))) {
                return true;
            }
        }
        return false;
    }

    @Test
    void checkpointRewritesNothingAfterFewDeletions() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            putRows(buffer, Family.BODIES, 1000);
            database.writeCheckpoint(directory.resolve("before"));
            for (int index = 0; index < 1000; index += 10) {
                buffer.delete(Family.BODIES, getKey(index));
            }
            buffer.commit();
            database.writeCheckpoint(directory.resolve("after"));

            assertThat(listBlobFiles("after")).hasSize(1).isEqualTo(listBlobFiles("before"));
        }
    }

    @Test
    void onlyTheLargestMemtablesAreFlushedAboveTheLimit() {
        Generation small = new Generation(engine, directory.resolve("small"));
        Generation large = new Generation(engine, directory.resolve("large"));
        try (FlushScheduler scheduler = new FlushScheduler(1000 * VALUE_BYTES);
                WriteBuffer smallBuffer = new WriteBuffer(small);
                WriteBuffer largeBuffer = new WriteBuffer(large)) {
            putRows(smallBuffer, Family.HISTORY, 300);
            putRows(largeBuffer, Family.HISTORY, 800);
            scheduler.add(large);
            scheduler.flushIfOverLimit();
            assertThat(large.getActiveMemtableBytes()).isGreaterThan(800 * VALUE_BYTES);

            scheduler.add(small);
            scheduler.flushIfOverLimit();
            assertThat(large.getActiveMemtableBytes()).isLessThan(100 * VALUE_BYTES);
            assertThat(small.getActiveMemtableBytes()).isGreaterThan(300 * VALUE_BYTES);
        } finally {
            small.retire(false).join();
            large.retire(false).join();
        }
    }

    private String[] listBlobFiles(String checkpointName) {
        return directory.resolve(checkpointName).toFile().list((_, name) -> name.endsWith(".blob"));
    }

    private static long sumFileSizes(Path checkpoint) {
        return Arrays.stream(checkpoint.toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }

    private static void putRows(WriteBuffer buffer, Family family, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            buffer.put(family, getKey(index), getValue(index));
        }
        buffer.commit();
    }

    private static byte[] getKey(int index) {
        return ("mailbox1-" + index).getBytes(UTF_8);
    }

    private static byte[] getValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(index).nextBytes(value);
        return value;
    }
}
