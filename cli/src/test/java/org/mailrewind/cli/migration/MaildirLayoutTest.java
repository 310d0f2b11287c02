package org.mailrewind.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaildirLayoutTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Projects/cur/a                                  | .             | ''  | Projects
            Projects/cur/a Projects/2020/cur/b              | .             | ''  | Projects Projects/2020
            Maildir/Projects/2020/cur/a                     | .             | ''  | Projects/2020
            subscriptions Mail/cur/a                        | .             | ''  | Mail
            Mail/cur/a Work/cur/b                           | .             | ''  | Mail Work
            ann/cur/a                                       | ann           | ''  | INBOX
            .maildir/cur/a                                  | .maildir      | ''  | INBOX
            .old/cur/a .old/.Sent/cur/b                     | .old          | ''  | INBOX Sent
            .Work.2020/cur/a                                | .Work.2020    | ''  | Work/2020
            cur/a subscriptions .Mail/cur/b                 | .Mail/.       | ''  | Mail
            cur/a subscriptions Work/Mail/cur/b             | Work/Mail     | ''  | Work/Mail
            INBOX/cur/a dovecot-uidvalidity Mail/cur/b      | Mail          | ''  | Mail
            INBOX/cur/a Work/cur/b                          | Work          | ''  | Work
            INBOX/cur/a Work/cur/b                          | INBOX         | ''  | INBOX
            cur/a subscriptions Old/INBOX/cur/b             | Old           | ''  | Old/INBOX
            INBOX/cur/a Maildir/cur/b                       | Maildir       | INBOX | INBOX
            cur/a Work/cur/b Work/2020/cur/c                | Work          | Work | Work Work/2020
            .maildir/cur/a .maildir/maildirfolder           | .maildir      | ''  | INBOX
            mail/cur/a mail/maildirfolder                   | .             | ''  | INBOX
            .Mail/cur/a .Mail/maildirfolder                 | .Mail         | ''  | Mail
            cur/a subscriptions A/B/cur/b A/B/C/cur/c       | A/B           | ''  | A/B A/B/C
            cur/a subscriptions A/B/cur/b A/B/C/cur/c       | A/B           | Old | Old Old/C
            cur/a .Sent/cur/b .INBOX.Sent/cur/c             | .             | Old | Old Old/INBOX/Sent Old/Sent
            """)
    void namesEachFolder(String files, String start, String destination, String expectedNames) throws IOException {
        for (String file : files.split(" ", -1)) {
            createFile(file);
        }

        List<SourceFolder> folders = destination.isEmpty()
                ? MaildirReader.readFolders(directory.resolve(start))
                : MaildirReader.readFolders(directory.resolve(start), destination);

        assertThat(folders).extracting(SourceFolder::name).containsExactly(expectedNames.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource({"cur/a, Work", "cur/a, Work/2020", "INBOX/cur/a, Maildir"})
    void unmarkedDirectoryInsideAMaildirNeedsAFolderName(String outerFile, String start) throws IOException {
        createFile(outerFile);
        createFile(start + "/cur/b");

        assertThatThrownBy(() -> MaildirReader.readFolders(directory.resolve(start)))
                .hasMessageContaining("--folder INBOX");
    }

    @Test
    void controlFilesMayHaveAByteOrderMarkAndCrlf() throws IOException {
        createFile("cur/first:2,a");
        Files.writeString(directory.resolve("subscriptions"), "\uFEFFINBOX\r\n");
        Files.writeString(directory.resolve("dovecot-keywords"), "\uFEFF0 Paid\r\n");

        assertThat(MaildirReader.readFolders(directory)).singleElement().satisfies(inbox -> {
            assertThat(inbox.subscribed()).isTrue();
            assertThat(inbox.messages().getFirst().flags()).containsExactly("Paid");
        });
    }

    /** The names have the times 1,500,000,000 and 1,600,000,000. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # A slow delivery, and an APPEND with an earlier date
            1500000002, 1550000000, 1500000002, 1550000000
            # An APPEND with a later date
            1500000000, 1650000000, 1500000000, 1650000000
            # A copy that reset the times, and then one that kept them
            1700000009, 1700000000, 1500000000, 1600000000
            """)
    void fileNameDatesAMessageOnlyAfterACopy(
            long firstSeconds, long secondSeconds, long expectedFirstSeconds, long expectedSecondSeconds)
            throws IOException {
        Files.setLastModifiedTime(
                createFile("cur/1500000000.M1P1.a"), FileTime.from(Instant.ofEpochSecond(firstSeconds)));
        Files.setLastModifiedTime(
                createFile("cur/1600000000.M1P1.a"), FileTime.from(Instant.ofEpochSecond(secondSeconds)));

        assertThat(MaildirReader.readFolders(directory).getFirst().messages())
                .extracting(message -> message.internalDate().getEpochSecond())
                .containsExactly(expectedFirstSeconds, expectedSecondSeconds);
    }

    private Path createFile(String name) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.createFile(directory.resolve(name));
    }
}
