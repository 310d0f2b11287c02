package org.mailrewind.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {".dovecot.sieve", ".sieve"})
    void findsScriptsInHomeDirectoryWithoutReadPermission(String activeName, @TempDir Path homeDirectory)
            throws IOException {
        Path maildir = Files.createDirectory(homeDirectory.resolve("Maildir"));
        Path scriptDirectory = Files.createDirectory(homeDirectory.resolve("sieve"));
        Path storedScript = Files.writeString(scriptDirectory.resolve("away.sieve"), "keep;");
        Path activeScript = Files.writeString(homeDirectory.resolve(activeName), "keep;");
        SettingFiles files = new SettingFiles();

        files.addFiles(maildir, (directory, _) -> {
            throw new AccessDeniedException(directory.toString());
        });

        assertThat(files.getScripts())
                .isEqualTo(Map.of(storedScript.toRealPath(), false, activeScript.toRealPath(), true));
        assertThat(files.getOmittedFiles()).isEmpty();
    }
}
