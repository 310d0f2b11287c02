package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.cli.migration.MaildirExporter;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.ExternalProgram;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Moves mail between Debian's Dovecot and the cluster, with mbsync as the client that must not notice. */
class MigrationIT {
    private static final String DOVECOT_IMAP = "/usr/lib/dovecot/imap";

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "2");

    @TempDir
    Path directory;

    /** From 1,000 messages on, an export calls {@code syncfs}. */
    @Test
    void largeExportPrintsNoWarning() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "copied");
        CLUSTER.multiplyInbox(address, 1024);

        assertThat(CLUSTER.execute(
                        "mailbox",
                        "export",
                        address,
                        "--maildir",
                        directory.resolve("large").toString()))
                .satisfies(result -> assertThat(result.exitStatus()).isZero())
                .satisfies(result -> assertThat(result.stderr()).doesNotContain("WARNING"));
    }

    @Test
    void mbsyncDownloadsNothingAgainAfterAnImportOrAnExport() throws Exception {
        assumeTrue(Files.isExecutable(Path.of(DOVECOT_IMAP)), "install dovecot-imapd to run this test");
        String address = CLUSTER.createMailbox();
        String dovecot = configureDovecot("Maildir");
        Files.writeString(
                directory.resolve("commands"),
                String.join(
                        "\r\n",
                        "a CREATE Entw&APw-rfe.2026",
                        "b SUBSCRIBE Entw&APw-rfe.2026",
                        formatAppend("INBOX (\\Deleted)", "expunged first"),
                        formatAppend("INBOX (\\Seen \\Flagged work) \"04-Jan-2021 10:00:00 +0000\"", "kept"),
                        formatAppend("INBOX ()", "unread"),
                        formatAppend("INBOX (\\Deleted)", "expunged last"),
                        formatAppend("Entw&APw-rfe.2026 (\\Draft)", "draft"),
                        "d SELECT INBOX",
                        "e EXPUNGE",
                        "f LOGOUT\r\n"));
        ExternalProgram.run(directory, "/bin/sh", "-c", "cat commands | " + dovecot);
        List<Path> synchronizedFiles = runMbsync("Tunnel \"" + dovecot + "\"");
        assertThat(synchronizedFiles).hasSize(3);

        String maildir = directory.resolve("Maildir").toString();
        JsonNode result = CLUSTER.run("mailbox", "import", address, "--maildir", maildir);
        assertThat(result.get("imported").asInt()).isEqualTo(3);
        assertThat(result.get("warnings")).isEmpty();
        assertThat(CLUSTER.run("mailbox", "import", address, "--maildir", maildir)
                        .get("existing")
                        .asInt())
                .isEqualTo(3);
        try (Transcript imap = CLUSTER.openImap(address)) {
            assertThat(String.join("\n", imap.runImap("EXAMINE INBOX"))).contains("* 2 EXISTS", "[UIDNEXT 5]");
            assertThat(imap.runImap("UID FETCH 2 (FLAGS INTERNALDATE)").getFirst())
                    .contains("\\Seen", "\\Flagged", "work", "4-Jan-2021 10:00:00 +0000");
            assertThat(String.join("\n", imap.runImap("LSUB \"\" *"))).contains("Entw&APw-rfe/2026");
        }
        String clusterAccount = "Host 127.0.0.1\nPort %d\nUser %s\nPass %s\nSSLType None\nAuthMechs LOGIN"
                .formatted(CLUSTER.getAddress("imap", 0).getPort(), address, TestCluster.PASSWORD);
        assertThat(runMbsync(clusterAccount)).isEqualTo(synchronizedFiles);

        String exported = directory.resolve("Exported").toString();
        assertThat(CLUSTER.run("mailbox", "export", address, "--maildir", exported)
                        .get("exported")
                        .asInt())
                .isEqualTo(3);
        assertThat(CLUSTER.run("mailbox", "export", address, "--maildir", exported)
                        .get("existing")
                        .asInt())
                .isEqualTo(3);
        assertThat(runMbsync("Tunnel \"" + configureDovecot("Exported") + "\"")).isEqualTo(synchronizedFiles);
    }

    @Test
    void anInterruptedMboxImportResumesWithoutDuplicates() throws Exception {
        String address = CLUSTER.createMailbox();
        String first = "From ann@example.com Mon Jan  4 10:00:00 2021\nSubject: same\n\nbody\n\n";
        String whole = first + first + first.replace("same", "other\nStatus: RO");
        CLUSTER.run("mailbox", "import", address, "--mbox", CLUSTER.writeFile(first), "--folder", "Old/Mail");
        JsonNode result =
                CLUSTER.run("mailbox", "import", address, "--mbox", CLUSTER.writeFile(whole), "--folder", "Old/Mail");
        assertThat(result.get("imported").asInt()).isEqualTo(2);
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("Old/Mail")).containsExactly("same", "same", "other");
            assertThat(client.getMessage("Old/Mail", "other").flags()).isEqualTo(new Flags(Flags.Flag.SEEN));
        }
    }

    @Test
    void aFolderNameThatMaildirCannotHoldDoesNotStopTheExport() throws Exception {
        String address = CLUSTER.createMailbox();
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("CREATE " + "A".repeat(300));
            imap.runImap("CREATE Zeta");
        }
        CLUSTER.deliver(address, "kept");
        Path exported = directory.resolve("Exported");
        assertThat(CLUSTER.execute("mailbox", "export", address, "--maildir", exported.toString())
                        .exitStatus())
                .isEqualTo(1);
        assertThat(exported.resolve("cur")).isNotEmptyDirectory();
        assertThat(exported.resolve(".Zeta")).isDirectory();
    }

    @Test
    void anInvalidFolderNameDoesNotStopTheImport() throws Exception {
        String address = CLUSTER.createMailbox();
        for (String name : List.of(".Empty..Level", ".Valid")) {
            Files.writeString(
                    Files.createDirectories(directory.resolve(name, "cur")).resolve("1"),
                    Emails.build(address, "kept"));
        }
        assertThat(CLUSTER.execute("mailbox", "import", address, "--maildir", directory.toString())
                        .exitStatus())
                .isEqualTo(1);
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("Valid")).containsExactly("kept");
        }
    }

    /** The progress bar's first line shows that the export has begun with INBOX. */
    @Test
    void exportDuringAMoveByCopyHasTheCopy() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "moved");
        CLUSTER.multiplyInbox(address, 1024);
        Path maildir = directory.resolve("moving");
        try (Transcript imap = CLUSTER.openImap(address)) {
            for (String command : List.of("CREATE Projects", "SELECT INBOX", "COPY 1 Projects", "SELECT Projects")) {
                imap.runImap(command);
            }
            PrintWriter progress = new PrintWriter(Writer.nullWriter()) {
                private boolean hasMoved;

                @Override
                public void write(String text) {
                    if (!hasMoved) {
                        hasMoved = true;
                        assertThat(maildir.resolve(".Projects")).doesNotExist();
                        assertThatCode(() -> {
                                    imap.runImap("COPY 1 Archive");
                                    imap.runImap("STORE 1 +FLAGS (\\Deleted)");
                                })
                                .doesNotThrowAnyException();
                    }
                }
            };

            new MaildirExporter(CLUSTER.createAdminClient(), address, new ProgressBar(progress)).exportMailbox(maildir);
        }

        assertThat(maildir.resolve(".Projects/cur")).isDirectoryContaining("glob:**:2,T");
        assertThat(maildir.resolve(".Archive/cur")).isNotEmptyDirectory();
    }

    @Test
    void messageMarkedDeletedDoesNotStandForAnUnmarkedOne() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "marked");
        String exported = directory.resolve("unmarked").toString();
        CLUSTER.run("mailbox", "export", address, "--maildir", exported);
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("SELECT INBOX");
            imap.runImap("STORE 1 +FLAGS (\\Deleted)");
            for (int expectedCount : List.of(1, 0)) {
                JsonNode result = CLUSTER.run("mailbox", "import", address, "--maildir", exported);
                assertThat(result.get("imported").asInt()).isEqualTo(expectedCount);
            }
            imap.runImap("CLOSE");
        }

        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("marked");
        }
    }

    @Test
    void importingAnExportRestoresOnlyWhatWasDeleted() throws Exception {
        String address = CLUSTER.createMailbox();
        for (String subject : List.of("deleted", "moved", "kept")) {
            CLUSTER.deliver(address, subject);
        }
        CLUSTER.deliverRaw(address, Emails.build(address, "large") + "a line of text\r\n".repeat(100_000));
        String exported = directory.resolve("Exported").toString();
        CLUSTER.run("mailbox", "export", address, "--maildir", exported);
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("SELECT INBOX");
            imap.runImap("UID MOVE 2 Archive");
            for (int uid : List.of(1, 5)) {
                imap.runImap("UID STORE " + uid + " +FLAGS (\\Deleted)");
                imap.runImap("EXPUNGE");
                JsonNode result = CLUSTER.run("mailbox", "import", address, "--maildir", exported);
                assertThat(result.get("imported").asInt()).isEqualTo(1);
                assertThat(result.get("existing").asInt()).isEqualTo(3);
            }
        }
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("kept", "large", "deleted");
        }
    }

    @Test
    void aRepeatedImportRestoresEitherOfTwoIdenticalMessages() throws Exception {
        String address = CLUSTER.createMailbox();
        String mbox = CLUSTER.writeFile("From ann Mon Jan  4 10:00:00 2021\nSubject: same\n\nbody\n\n".repeat(2));
        CLUSTER.run("mailbox", "import", address, "--mbox", mbox);
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("SELECT INBOX");
            for (int uid : List.of(1, 2)) {
                imap.runImap("UID STORE " + uid + " +FLAGS (\\Deleted)");
                imap.runImap("EXPUNGE");
                CLUSTER.run("mailbox", "import", address, "--mbox", mbox);
                assertThat(imap.runImap("SELECT INBOX")).contains("* 2 EXISTS");
            }
        }
    }

    @Test
    void aQresyncClientLearnsWhatChangedBeforeTheImport() throws Exception {
        String address = CLUSTER.createMailbox();
        Files.writeString(directory.resolve("dovecot-uidlist"), "3 V77 N3\n2 :a\n");
        Files.writeString(Files.createDirectory(directory.resolve("cur")).resolve("a:2,F"), "Subject: a\n\n");
        CLUSTER.run("mailbox", "import", address, "--maildir", directory.toString());
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("ENABLE QRESYNC");
            assertThat(String.join("\n", imap.runImap("SELECT INBOX (QRESYNC (77 5000000000 1:2))")))
                    .contains("* VANISHED (EARLIER) 1\n")
                    .containsPattern("FETCH \\(UID 2 .*Flagged");
        }
    }

    @Test
    void dovecotOpensExportedFoldersWithSpecialCharacters() throws Exception {
        assumeTrue(Files.isExecutable(Path.of(DOVECOT_IMAP)), "install dovecot-imapd to run this test");
        String address = CLUSTER.createMailbox();
        List<String> names = List.of("shop.example", "~&ANw-.&APw-/a.b", "\"a\\\\b\"");
        try (Transcript imap = CLUSTER.openImap(address)) {
            for (String name : names) {
                imap.runImap("CREATE " + name);
            }
        }
        CLUSTER.run(
                "mailbox",
                "export",
                address,
                "--maildir",
                directory.resolve("Exported").toString());
        String dovecot = configureDovecot("Exported");
        assertThat(examineFolder(dovecot, "\"shop\\\\2eexample\"")).contains("a OK");
        Files.writeString(
                directory.resolve("dovecot.conf"),
                "mail_plugins = listescape\nnamespace inbox {\ninbox = yes\nseparator = /\n}\n",
                StandardOpenOption.APPEND);
        for (String name : names) {
            assertThat(examineFolder(dovecot, name)).contains("a OK");
        }
    }

    @ParameterizedTest
    @CsvSource({"ann@straße.example, ann@xn--strae-oqa.example", "bob@xn--bcher-kva.example, bob@bücher.example"})
    void bothSpellingsOfADomainNameOneMailbox(String created, String other) throws Exception {
        String password = ":{PLAIN}" + TestCluster.PASSWORD;
        CLUSTER.run("mailbox", "create", "--passwd-file", CLUSTER.writeFile(created + password));
        assertThat(CLUSTER.run("mailbox", "create", "--passwd-file", CLUSTER.writeFile(other + password))
                        .get("existing")
                        .asInt())
                .isEqualTo(1);
        String rawAddress = new String(other.getBytes(UTF_8), ISO_8859_1);
        try (Transcript smtp = new Transcript(CLUSTER.getAddress("smtp", 0))) {
            smtp.readLine();
            smtp.exchangeSmtp("EHLO client.example");
            smtp.exchangeSmtp("MAIL FROM:<a@example.com> SMTPUTF8");
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + rawAddress.replace("@", "+tag@") + ">"))
                    .startsWith("250");
            smtp.exchangeSmtp("DATA");
            assertThat(smtp.exchangeSmtp("Subject: a\r\n\r\nbody\r\n.")).startsWith("250");
        }
        try (Transcript imap = CLUSTER.openImap('"' + rawAddress + '"')) {
            assertThat(imap.runImap("SELECT INBOX")).contains("* 1 EXISTS");
        }
    }

    private String examineFolder(String dovecot, String name) throws IOException {
        Files.writeString(directory.resolve("commands"), "a EXAMINE " + name + "\r\nb LOGOUT\r\n");
        return ExternalProgram.run(directory, "/bin/sh", "-c", "cat commands | " + dovecot);
    }

    private static String formatAppend(String arguments, String subject) {
        String email = Emails.build("ann@example.com", subject);
        return "c APPEND " + arguments + " {" + email.length() + "+}\r\n" + email;
    }

    /** Returns the command of a logged-in IMAP session on standard input. No Dovecot service runs. */
    private String configureDovecot(String maildirName) throws IOException {
        Path maildir = Files.createDirectories(directory.resolve(maildirName));
        String configuration =
                "mail_location = maildir:%s\nssl = no\nlog_path = /dev/stderr\nbase_dir = %s\nstats_writer_socket_path =\n"
                        .formatted(maildir, directory.resolve("run"));
        // Dovecot refuses to access mail as root.
        if (System.getProperty("user.name").equals("root")) {
            configuration += "mail_uid = nobody\nmail_gid = nogroup\n";
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
            ExternalProgram.run(directory, "/bin/chown", "-R", "nobody:nogroup", maildir.toString());
        }
        Path file = Files.writeString(directory.resolve("dovecot.conf"), configuration);
        // Dovecot takes a socket as its standard output to mean that inetd started it.
        return "env USER=ann HOME=" + maildir + " " + DOVECOT_IMAP + " -c " + file + " | cat";
    }

    /** Synchronizes one local store with {@code account}, and returns its mail files, whose names are unique per download. */
    private List<Path> runMbsync(String account) throws IOException {
        Path local = Files.createDirectories(directory.resolve("local"));
        Path file = Files.writeString(directory.resolve("mbsyncrc"), """
                IMAPStore far
                %s

                MaildirStore near
                Path %s/
                Inbox %s/INBOX
                SubFolders Verbatim

                Channel all
                Far :far:
                Near :near:
                Patterns *
                Create Near
                SyncState *
                """.formatted(account, local, local));
        ExternalProgram.run(directory, "/usr/bin/mbsync", "--config", file.toString(), "all");
        try (Stream<Path> files = Files.walk(local)) {
            return files.filter(path -> path.getFileName().toString().contains(",U="))
                    .sorted()
                    .toList();
        }
    }
}
