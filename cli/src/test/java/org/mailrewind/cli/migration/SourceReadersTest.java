package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.cli.migration.SourceFolder.Message;

class SourceReadersTest {
    private static final String SEPARATOR = "From ann@example.com Mon Jan  4 10:00:00 2021\n";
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
                .extracting(SourceReadersTest::describeFolder)
                .containsExactly(tuple("INBOX", 77L, 11L, false), tuple("Entwürfe/Old", 0L, 0L, true));
        assertThat(folders.getFirst().messages())
                .extracting(Message::uid, Message::flags, SourceReadersTest::readText)
                .containsExactly(
                        tuple(2L, List.of(), "Subject: b\r\n\r\nbare\nline"),
                        tuple(9L, List.of("\\Flagged", "\\Seen", "work"), "Subject: a\r\n\r\nbody\r\n"),
                        tuple(0L, List.of(), "Subject: c\r\n\r\n"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Plain", "a/b/c", "example.com/v1.2", "..", "../../etc", "Ü.ü & &AC4-", "~a/~b", "a\\2eb\\"})
    void aFolderNameRoundTripsAsOneDirectoryName(String name) {
        String encoded = MaildirFormat.encodeFolderName(name, ".");
        assertThat(encoded).doesNotContain("/", "..").doesNotStartWith(".");
        assertThat(MaildirFormat.decodeFolderName(encoded, "\\.")).isEqualTo(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n"})
    void readsAnMboxWithEitherLineEnding(String lineEnding) throws IOException {
        List<Message> messages = MboxReader.readFolder(
                        writeFile("mbox", MBOX.replace("\n", lineEnding)), "INBOX", ZoneOffset.UTC)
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
        Message before = MboxReader.readFolder(writeFile("before", MBOX), "INBOX", ZoneOffset.UTC)
                .messages()
                .getFirst();
        Message after = MboxReader.readFolder(
                        writeFile("after", MBOX.replace("X-Status: F\n", "")), "INBOX", ZoneOffset.UTC)
                .messages()
                .getFirst();
        assertThat(after.sourceId()).isEqualTo(before.sourceId());
    }

    /** The files of Dovecot 2.3's zlib plugin, with lz4, bz2, zstd and gz. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "RG92ZWNvdC1MWjQNKpvFAAEAAAAAACH/B1N1YmplY3Q6IHBhY2tlZAoKYm9keSAFAAZQYm9keQo=",
                "QlpoOTFBWSZTWTjVHOUAAAXbgAAQQAAAEAgAPhjGICAAIjQhoDyhTAATSlDsLGSqYTrrIAopwMwkB8XckU4UJA41RzlA",
                "KLUv/QBY7AAAuFN1YmplY3Q6IHBhY2tlZAoKYm9keSAKAQBwlyYBAAA=",
                "H4sIAAAAAAAAAwsuTcpKTS6xUihITM5OTeHiSspPqVTAS3ABANkG9CE0AAAA"
            })
    void decompressesAWholeFileAndRefusesATruncatedOne(String base64) throws IOException {
        byte[] stored = Base64.getDecoder().decode(base64);
        Path file = Files.write(directory.resolve("email"), stored);
        assertThat(MaildirFiles.readEmail(file))
                .asString(UTF_8)
                .isEqualTo("Subject: packed\r\n\r\n" + "body ".repeat(6) + "body\r\n");
        Files.write(file, Arrays.copyOf(stored, stored.length - 6));
        assertThatThrownBy(() -> MaildirFiles.readEmail(file)).isInstanceOf(IOException.class);
    }

    @Test
    void refusesEncryptedAndBinaryFiles() {
        assertThatThrownBy(() -> MaildirFiles.readEmail(writeFile("a", "CRYPTED\3\7\2\0\0")))
                .hasMessageContaining("mail_crypt");
        assertThatThrownBy(() -> MaildirFiles.readEmail(writeFile("b", "PK\3\4")))
                .hasMessageContaining("binary data");
    }

    @Test
    void findsTheMaildirOfAHomeDirectoryButNeverMergesTwo() throws IOException {
        writeFile("ann/Maildir/cur/a", "Subject: a\n\n");
        writeFile("ann/Maildir/.Sent/cur/b", "Subject: b\n\n");
        assertThat(MaildirReader.readFolders(directory.resolve("ann")))
                .extracting(SourceFolder::name)
                .containsExactly("INBOX", "Sent");
        writeFile("bob/Maildir/cur/c", "Subject: c\n\n");
        assertThatThrownBy(() -> MaildirReader.readFolders(directory))
                .hasMessageContainingAll("more than one Maildir", "ann/Maildir", "bob/Maildir");
    }

    @Test
    void readsCouriersUidsKeywordsAndSubscriptions() throws IOException {
        writeFile("courierimapuiddb", "1 77 12\n4 a\n9 b\n");
        writeFile("courierimapsubscribed", "INBOX.Work.Old\n");
        writeFile("courierimapkeywords/:list", "work\n$Label1\n\na:0 1\nb:0\n");
        writeFile("courierimapkeywords/.9.b", "older\n");
        writeFile("courierimapkeywords/.10.b", "newer\n");
        writeFile("cur/a:2,S", "Subject: a\n\n");
        writeFile("cur/b:2,z", "Subject: b\n\n");
        writeFile(".Work.Old/cur/c", "Subject: c\n\n");

        List<SourceFolder> folders = MaildirReader.readFolders(directory);
        assertThat(folders)
                .extracting(SourceReadersTest::describeFolder)
                .containsExactly(tuple("INBOX", 77L, 12L, false), tuple("Work/Old", 0L, 0L, true));
        assertThat(folders.getFirst().messages())
                .extracting(Message::uid, Message::flags)
                .containsExactly(tuple(4L, List.of("work", "$Label1", "\\Seen")), tuple(9L, List.of("newer")));
        assertThat(folders.getFirst().warnings()).singleElement().asString().contains("letter z is omitted");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "From - Tue Mar 04 2025 10:20:30 | 2025-03-04T10:20:30Z",
                "From - Tue Mar 04 2025 10:20:30 GMT+0100 (CET) | 2025-03-04T09:20:30Z",
                "From Åsa@t.example Thu Feb  3 04:05:06 2011 | 2011-02-03T04:05:06Z",
                "From ann at t.example  Thu Feb  3 4:05 MET DST 2011 | 2011-02-03T02:05:00Z",
                "From ann@t.example Mon Jan  4 10:00:00 EST 2021 | 2021-01-04T15:00:00Z",
                "From ann@t.example Mon Jan  4 10:00:00 2021 PDT | 2021-01-04T17:00:00Z",
                "From ann@t.example 2020-01-01T00:00:00Z | 2020-01-01T00:00:00Z",
                "From - Wed, 1 Jan 2020 00:00:00 GMT | 2020-01-01T00:00:00Z",
                "From ann@t.example | 2020-01-01T00:00:00Z",
                "'From ' | 2020-01-01T00:00:00Z"
            })
    void splitsAtEveryKindOfSeparator(String separator, Instant expectedDate) throws IOException {
        assertThat(readMbox((separator + "\nDate: 1 Jan 2020 00:00:00 +0000\n\nbody\n\n").repeat(2)))
                .extracting(Message::internalDate)
                .containsExactly(expectedDate, expectedDate);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "From \n\nx",
                "From \nNote: x",
                "From - \nx",
                "From my desk\nSubject: x",
                "From ann Mon Jan  4 10:00:00 2021\nis a separator"
            })
    void doesNotSplitAtABodyLine(String text) throws IOException {
        String email = "Subject: a\n\nfirst\n\n" + text + "\n";
        assertThat(readMbox(SEPARATOR + email + "\n"))
                .extracting(SourceReadersTest::readText)
                .containsExactly(email.replace("\n", "\r\n"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Mon Jan  6 10:00:00 2020 | 2020-01-06T15:00:00Z",
                "Mon Jul  6 10:00:00 2020 remote from host | 2020-07-06T14:00:00Z",
                "Mon Jan 06 2020 10:00:00 GMT | 2020-01-06T10:00:00Z",
                "Mon Jan  6 10:00:00 2020 +03 | 2020-01-06T07:00:00Z",
                "Mon Jan  6 10:00:00 2020 +03:30 | 2020-01-06T06:30:00Z",
                "Mon Jan  6 10:00:00 2020 MET DST | 2020-01-06T08:00:00Z",
                "Mon Jan  6 10:00:00 +03 2020 | 2020-01-06T07:00:00Z",
                "Mon, 6 Jan 2020 10:00:00 +0300 | 2020-01-06T07:00:00Z",
                "2020-01-06 10:00:00 | 2020-01-06T15:00:00Z",
                "2020-01-06T10:00:00.5-01:00 | 2020-01-06T11:00:00.5Z"
            })
    void dateIsLocalUnlessItHasAZone(String date, Instant expectedDate) throws IOException {
        Path file = writeFile("inbox", "From ann " + date + "\nSubject: x\n\nbody\n");

        assertThat(MboxReader.readFolder(file, "INBOX", ZoneId.of("America/New_York"))
                        .messages())
                .extracting(Message::internalDate, Message::losses)
                .containsExactly(tuple(expectedDate, List.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"06/01/2020 10:00", "Mon Jan 46 10:00:00 2020", "Mon Jan  6 10:00:00 2020 +25"})
    void dateThatIsNotUnderstoodIsALoss(String date) throws IOException {
        assertThat(readMbox("From ann " + date + "\nSubject: x\n\nbody\n")
                        .getFirst()
                        .losses())
                .singleElement()
                .asString()
                .contains("not understood");
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "!"})
    void flagsFollowAReplacedColon(String separator) throws IOException {
        writeFile("dovecot-uidlist", "3 V77 N3\n2 :a\n");
        writeFile("cur/a" + separator + "2,S", "Subject: a\n\n");

        assertThat(MaildirReader.readFolders(directory).getFirst().messages())
                .extracting(Message::uid, Message::flags)
                .containsExactly(tuple(2L, List.of("\\Seen")));
    }

    @Test
    void subscriptionMayEqualTheFileHeader() throws IOException {
        writeFile("cur/a:2,", "Subject: a\n\n");
        writeFile("subscriptions", "V\t2\n\nV\t2\n");

        assertThat(MaildirReader.readFolders(directory))
                .extracting(SourceFolder::name)
                .containsExactly("INBOX", "V/2");
    }

    @Test
    void anotherServersMessageCannotBecomeANotice() throws IOException {
        writeFile("dovecot-keywords", "0 $undonotice\n1 work\n");
        writeFile("cur/a:2,ab", "Subject: a\n\n");

        assertThat(MaildirReader.readFolders(directory).getFirst().messages())
                .extracting(Message::flags)
                .containsExactly(List.of("work"));
    }

    @Test
    void thunderbirdsForwardedBitBecomesAKeyword() throws IOException {
        assertThat(readMbox(SEPARATOR + "X-Mozilla-Status: 1001\n\nbody\n")
                        .getFirst()
                        .flags())
                .containsExactly("\\Seen", "$Forwarded");
    }

    @Test
    void listingIsRepeatedUntilTwoAgree() throws IOException {
        writeFile("cur/a:2,", "Subject: a\n\n");
        List<SourceFolder> partial = MaildirReader.readFolders(directory);
        writeFile("cur/b:2,", "Subject: b\n\n");
        List<SourceFolder> whole = MaildirReader.readFolders(directory);

        assertThat(MaildirReader.readUntilStable(List.of(partial, whole, whole).iterator()::next))
                .isEqualTo(whole);
        assertThat(MaildirReader.readUntilStable(Stream.iterate(whole, last -> last.equals(whole) ? partial : whole)
                                .iterator()::next)
                        .getLast()
                        .kind())
                .isEqualTo(SourceFolder.Kind.UNREADABLE);
    }

    @Test
    void onlyACorrectContentLengthDelimitsAnEmail() throws IOException {
        String body = ">From here\n\n" + SEPARATOR + "Subject: enclosed\n\ntext\n";
        String email = "Content-Length: " + body.length() + "\n\n" + body;
        assertThat(readMbox((SEPARATOR + email + "\n").repeat(2)))
                .extracting(SourceReadersTest::readText)
                .hasSize(2)
                .containsOnly(email.replace("\n", "\r\n"));
        assertThat(readMbox((SEPARATOR + "Content-Length: 20\n\ntext\n\n").repeat(2)))
                .hasSize(2);
    }

    @Test
    void gmailLabelsBecomeFlagsAndKeywords() throws IOException {
        String labels = SEPARATOR + "X-Gmail-Labels: ";
        SourceFolder folder = MboxReader.readFolder(
                writeFile(
                        "mbox",
                        labels + "Sent,Opened,Starred,\"Tax, old\",$undonotice\n\n" + labels
                                + "=?UTF-8?Q?Unread,B=C3=BCro?=\n\n"),
                "INBOX",
                ZoneOffset.UTC);
        assertThat(folder.messages())
                .extracting(Message::flags)
                .containsExactly(List.of("\\Seen", "\\Flagged", "Sent", "Tax,_old"), List.of("B&APw-ro"));
        assertThat(folder.warnings()).singleElement().asString().contains("X-Gmail-Labels");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Posteingang,Ungelesen; Geöffnet,Markiert; Entwurf | Posteingang; \\Seen \\Flagged; \\Seen \\Draft | 0",
                "Posteingang; Gesendet | \\Seen Posteingang; \\Seen Gesendet | 0",
                "Ouvert,Non lus; Ouvert | ; \\Seen | 0",
                "Inbox,Ongelezen; Inbox; Inbox | Inbox; \\Seen Inbox; \\Seen Inbox | 0",
                "Opened,Ungelesen; Opened; Unread,Work | \\Seen Ungelesen; \\Seen; Work | 0",
                "Postilaatikko,Lukematon; Avattu; Sent | Postilaatikko Lukematon; Avattu; Sent | 3"
            })
    void translatedGmailLabelsNeverMarkUnreadMailAsRead(String labels, String expectedFlags, int expectedLossCount)
            throws IOException {
        List<Message> messages = readMbox(SEPARATOR + "X-Gmail-Labels: "
                + labels.replace("; ", "\n\n" + SEPARATOR + "X-Gmail-Labels: ") + "\n\n");
        assertThat(messages)
                .map(message -> String.join(" ", message.flags()))
                .containsExactly(expectedFlags.split("; "));
        assertThat(messages).flatMap(Message::losses).hasSize(expectedLossCount);
    }

    @Test
    void anUnknownZoneAndAnInvalidKeywordAreLosses() throws IOException {
        assertThat(readMbox("From a Mon Jan  4 10:00:00 IST 2021\nX-Keywords: a(b\n\n")
                        .getFirst()
                        .losses())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "X-Status: Delivered; Status: APPROVED | ''",
                "X-Mozilla-Status: 0000; X-Status: D | ''",
                "X-Gmail-Labels: Unread; Status: RO; X-Mozilla-Status: 0008 | ''",
                "Received: by a; X-Mozilla-Status: 0008; Status: RO | \\Seen",
                "Status: APPROVED; X-Status: DATA; Status: R | \\Seen",
                "X-Keywords: \\Deleted | ''",
                "Status: O; X-Status: D | \\Deleted",
                "X-Mozilla-Status: 0000; Received: by a; X-UID: 4; Status: RO; X-Status: A | \\Seen \\Answered",
                "X-Mozilla-Status: 0000; Status: RO; Content-Length: 5 | \\Seen",
                "X-Gmail-Labels: Unread; X-UID: 4; X-Status: F | \\Flagged",
                "X-Mozilla-Status: 0008; X-UID: 4; Status: O | ''",
                "X-Mozilla-Status: 0001; X-UID: 4; X-Status: D | \\Seen",
                "X-Mozilla-Status: 0008; X-UID: 4; X-Status: D | \\Deleted",
                "X-Mozilla-Status: 0008; Status: APPROVED; Content-Length: 5 | \\Deleted",
                "X-Mozilla-Status: 0000; Status: RO | ''",
                "Received: by a; X-Gmail-Labels: Starred,Work | ''",
                "X-UID: 1; X-Keywords: a,b | a,b"
            })
    void onlyTheMailClientsFieldsSetFlags(String fields, String expectedFlags) throws IOException {
        Message message =
                readMbox(SEPARATOR + fields.replace("; ", "\n") + "\n\nbody\n").getFirst();
        assertThat(String.join(" ", message.flags())).isEqualTo(expectedFlags);
    }

    @Test
    void onlyAFirstEntryWithCountersIsAPseudoMessage() throws IOException {
        String pseudoMessage = SEPARATOR + "X-IMAP: 1600000000 0000000002 work\n\n";
        String email = SEPARATOR + "X-IMAP: gateway.example.org\n\n";
        assertThat(readMbox(pseudoMessage + email + pseudoMessage)).hasSize(2);
        assertThat(readMbox(email + email)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "X-Keywords: a;\tb;;text | X-Keywords: a;\tc;;text | true",
                "X-Gmail-Labels: Unread;;text | X-Gmail-Labels: Opened;;text | true",
                "Subject: a;;Status: R | Subject: a;;Status: O | false",
                "Status: APPROVED;;text | Status: REJECTED;;text | false"
            })
    void anMboxSourceIdIgnoresExactlyTheStateFields(String first, String second, boolean expectedEqual)
            throws IOException {
        String firstId =
                readMbox(SEPARATOR + first.replace(';', '\n') + "\n").getFirst().sourceId();
        String secondId = readMbox(SEPARATOR + second.replace(';', '\n') + "\n")
                .getFirst()
                .sourceId();
        assertThat(firstId.equals(secondId)).isEqualTo(expectedEqual);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Subject: a\n\nbody\n", "BZh: a\r\n\r\n", "\1X: a\r\n\r\n"})
    void anExportedFileIsReadExactlyAndRefusedIfTruncated(String email) throws IOException {
        String name = "cur/-2208988800.E1U1.mailrewind,S=" + email.length() + ":2,";
        writeFile(name, email);
        Message message =
                MaildirReader.readFolders(directory).getFirst().messages().getFirst();
        assertThat(readText(message)).isEqualTo(email);
        assertThat(message.internalDate()).isEqualTo(Instant.parse("1900-01-01T00:00:00Z"));

        writeFile(name, "To: a");
        assertThatThrownBy(message.content()::readEmail).hasMessageContaining("was exported with");
    }

    @Test
    void brokenLinksAreReportedInsteadOfSkipped() throws IOException {
        writeFile("cur/a", "Subject: a\n\n");
        for (String name : List.of("cur/b", ".Archive", ".dovecot.sieve")) {
            Files.createSymbolicLink(directory.resolve(name), directory.resolve("unmounted"));
        }
        List<SourceFolder> folders = MaildirReader.readFolders(directory);
        assertThat(folders)
                .extracting(SourceFolder::name, SourceFolder::kind)
                .containsExactly(
                        tuple("INBOX", SourceFolder.Kind.PRESENT), tuple("Archive", SourceFolder.Kind.UNREADABLE));
        assertThat(folders.getFirst().messages()).hasSize(2);
        assertThatThrownBy(folders.getFirst().messages().getFirst().content()::readEmail)
                .isInstanceOf(IOException.class);
    }

    @Test
    void theOnlyMailDirectoryOfAHomeDirectoryIsTheInbox() throws IOException {
        writeFile("mail/cur/a", "Subject: a\n\n");
        assertThat(MaildirReader.readFolders(directory))
                .extracting(SourceFolder::name)
                .containsExactly("INBOX");
    }

    @Test
    void refusesAnMboxThatIsNotARegularFile() {
        assertThatThrownBy(() -> MboxReader.readFolder(Path.of("/dev/zero"), "INBOX", ZoneOffset.UTC))
                .hasMessageContaining("not a regular file");
    }

    @ParameterizedTest
    @CsvSource({
        "cur, '', true, false",
        ".Sent/cur, .Sent/, true, true",
        "cur, .Sent/, true, true",
        "cur, .Sent/, false, false",
        ".Sent/cur, '', false, false"
    })
    void listsAMissingExportedFileAsUnreadable(
            String existingDirectory, String prefix, boolean deleted, boolean removed) throws IOException {
        String baseName = MaildirFormat.formatExportedBaseName(Instant.EPOCH, 0, "M1", 1, 10);
        Files.createDirectories(directory.resolve(existingDirectory));
        writeFile(prefix + "dovecot-uidlist", "3 V7 N2\n" + (deleted ? "" : "1 :" + baseName));
        writeFile(prefix + "mailrewind-deleted", deleted ? baseName : "");
        if (removed) {
            writeFile(prefix + "mailrewind-removed", "");
        }

        assertThat(MaildirReader.readFolders(directory).stream().flatMap(folder -> folder.messages().stream()))
                .singleElement()
                .satisfies(message ->
                        assertThatThrownBy(message.content()::readEmail).hasMessageContaining("the file is missing"));
    }

    @Test
    void ignoresDovecotsControlDirectory() throws IOException {
        writeFile("cur/a", "Subject: a\n\n");
        writeFile(".control/dovecot-uidlist", "3 V7 N2\n1 :a\n");
        assertThat(MaildirReader.readFolders(directory))
                .extracting(SourceFolder::name)
                .containsExactly("INBOX");
    }

    @Test
    void readsTheSubscriptionOfABlankFolderName() throws IOException {
        writeFile("subscriptions", "V\t2\n\n \n");
        writeFile(". /cur/a", "Subject: a\n\n");
        assertThat(MaildirReader.readFolders(directory))
                .extracting(SourceFolder::name, SourceFolder::subscribed)
                .containsExactly(tuple(" ", true));
    }

    @Test
    void refusesOtherFiles() throws IOException {
        Path file = writeFile("email", "Subject: a\n\n");
        assertThatThrownBy(() -> MboxReader.readFolder(file, "INBOX", ZoneOffset.UTC))
                .hasMessageContaining("not an mbox");
        assertThatThrownBy(() -> readMbox(MBOX.replace('\n', '\r'))).hasMessageContaining("CR alone");
        assertThatThrownBy(() -> MaildirReader.readFolders(directory)).hasMessageContaining("not a Maildir");
    }

    private static Tuple describeFolder(SourceFolder folder) {
        return tuple(folder.name(), folder.uidValidity(), folder.uidNext(), folder.subscribed());
    }

    private List<Message> readMbox(String content) throws IOException {
        return MboxReader.readFolder(
                        Files.writeString(Files.createTempFile(directory, "", ".mbox"), content),
                        "INBOX",
                        ZoneOffset.UTC)
                .messages();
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
