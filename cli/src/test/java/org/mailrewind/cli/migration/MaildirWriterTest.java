package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MaildirWriterTest {
    private static final Instant DATE = Instant.parse("2020-02-03T04:05:06Z");

    @TempDir
    Path directory;

    @BeforeEach
    void createSubdirectories() throws IOException {
        Files.createDirectory(directory.resolve("tmp"));
        Files.createDirectory(directory.resolve("cur"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MaildirWriter.MIN_GROUPED_MESSAGE_COUNT})
    void replacesTheTemporaryFileOfAnInterruptedRun(int expectedMessageCount) throws IOException {
        Files.writeString(directory.resolve("tmp/1"), "longer content that was never synced");
        Path file = directory.resolve("cur/1");
        try (MaildirWriter writer = new MaildirWriter(directory, expectedMessageCount)) {
            writer.writeMessage(file, "email".getBytes(UTF_8), DATE);
            writer.finishMessages();
        }
        assertThat(file).hasContent("email");
        assertThat(Files.getLastModifiedTime(file).toInstant()).isEqualTo(DATE);
        assertThat(directory.resolve("tmp")).isEmptyDirectory();
    }

    @Test
    void interruptionKeepsTheFullGroupsAndPublishesNoUnsyncedFile() throws IOException {
        assumeTrue(FileSystemSync.isSupported(directory));
        try (MaildirWriter writer = new MaildirWriter(directory, Long.MAX_VALUE)) {
            for (int index = 0; index <= MaildirWriter.MAX_GROUP_FILE_COUNT; index++) {
                writer.writeMessage(directory.resolve("cur/" + index), new byte[0], DATE);
            }
        }
        assertThat(directory.resolve("cur").toFile().list()).hasSize(MaildirWriter.MAX_GROUP_FILE_COUNT);
        assertThat(directory.resolve("tmp").toFile().list()).containsExactly("" + MaildirWriter.MAX_GROUP_FILE_COUNT);
    }

    @ParameterizedTest
    @CsvSource({
        "4.18.0-553.el8_10.x86_64, false",
        "5.7.19, false",
        "5.8.0-63-generic, true",
        "5.15.0+, true",
        "10.0, true"
    })
    void trustsOnlyKernelsThatReportWriteErrors(String release, boolean expected) {
        assertThat(FileSystemSync.isReliableKernel(release)).isEqualTo(expected);
    }
}
