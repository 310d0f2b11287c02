package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.cli.migration.SourceFolder.Message;

class SourceReadersTest {
    private static final String MBOX = """
            From ann@example.com Mon Jan  4 10:00:00 2021
            Subject: one
            Status: RO
            X-Status: F
            X-Keywords: work

            >From the start
            >>From a quote

            From here on, unquoted

            From 1234@xxx Tue Jan 05 10:00:00 +0200 2021
            Subject: twice

            From - Wed Jan 06 10:00:00 2021
            X-Mozilla-Status: 0003
            Subject: twice

            """;

    @TempDir
    Path directory;

    @Test
    void readsDovecotsUidsFlagsAndFolders() throws IOException {
        writeFile("dovecot-uidlist", "3 V77 N3 Gabc\n2 W20 :b,S=1\n9 :a\n10 :expunged\n");
        writeFile("dovecot-keywords", "0 $Junk\n1 work\n");
        writeFile("subscriptions", "V\t2\n\nEntw&APw-rfe\tOld\n");
        writeFile("cur/a:2,FSb", "Subject: a\n\nbody\n");
        writeFile("cur/b,S=1:2,", "Subject: b\r\n\r\nbare\nline");
        writeFile("new/c", "Subject: c\n\n");
        writeFile("tmp/partial", "Subject");
        writeFile(".Entw&APw-rfe.Old/cur/d:2,D", "Subject: d\n\n");

        List<SourceFolder> folders = MaildirReader.readFolders(directory);
        assertThat(folders)
                .extracting(
                        SourceFolder::name, SourceFolder::uidValidity, SourceFolder::uidNext, SourceFolder::subscribed)
                .containsExactly(tuple("INBOX", 77L, 11L, false), tuple("Entwürfe/Old", 0L, 0L, true));
        assertThat(folders.getFirst().messages())
                .extracting(Message::uid, Message::flags, SourceReadersTest::readText)
                .containsExactly(
                        tuple(2L, List.of(), "Subject: b\r\n\r\nbare\nline"),
                        tuple(9L, List.of("\\Flagged", "\\Seen", "work"), "Subject: a\r\n\r\nbody\r\n"),
                        tuple(0L, List.of(), "Subject: c\r\n\r\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Plain", "a/b/c", "example.com/v1.2", "..", "../../etc", "Ü.ü & &AC4-"})
    void aFolderNameRoundTripsAsOneDirectoryName(String name) {
        String encoded = MaildirFormat.encodeFolderName(name, ".");
        assertThat(encoded).doesNotContain("/", "..").doesNotStartWith(".");
        assertThat(MaildirFormat.decodeFolderName(encoded, "\\.")).isEqualTo(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n"})
    void readsAnMboxWithEitherLineEnding(String lineEnding) throws IOException {
        List<Message> messages = MboxReader.readFolder(writeFile("mbox", MBOX.replace("\n", lineEnding)), "INBOX")
                .messages();
        assertThat(messages)
                .extracting(Message::internalDate, Message::flags)
                .containsExactly(
                        tuple(Instant.parse("2021-01-04T10:00:00Z"), List.of("\\Seen", "\\Flagged", "work")),
                        tuple(Instant.parse("2021-01-05T08:00:00Z"), List.of()),
                        tuple(Instant.parse("2021-01-06T10:00:00Z"), List.of("\\Seen", "\\Answered")));
        assertThat(readText(messages.getFirst()))
                .endsWith("\r\n\r\nFrom the start\r\n>From a quote\r\n\r\nFrom here on, unquoted\r\n");
        assertThat(messages).extracting(Message::sourceId).doesNotHaveDuplicates();
    }

    @Test
    void anMboxMessageKeepsItsSourceIdWhenItsFlagsChange() throws IOException {
        Message before = MboxReader.readFolder(writeFile("before", MBOX), "INBOX")
                .messages()
                .getFirst();
        Message after = MboxReader.readFolder(writeFile("after", MBOX.replace("X-Status: F\n", "")), "INBOX")
                .messages()
                .getFirst();
        assertThat(after.sourceId()).isEqualTo(before.sourceId());
    }

    @Test
    void refusesOtherFiles() throws IOException {
        Path file = writeFile("email", "Subject: a\n\n");
        assertThatThrownBy(() -> MboxReader.readFolder(file, "INBOX")).hasMessageContaining("not an mbox");
        assertThatThrownBy(() -> MaildirReader.readFolders(directory)).hasMessageContaining("not a Maildir");
    }

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content);
    }

    private static String readText(Message message) {
        try {
            return new String(message.content().readEmail(), UTF_8);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
