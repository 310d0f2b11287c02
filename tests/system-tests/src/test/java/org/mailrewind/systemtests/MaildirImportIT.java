package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Imports Maildirs of several layouts through the command line. */
class MaildirImportIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "1");

    @TempDir
    Path directory;

    @Test
    void onlyFolderOfANestedTreeKeepsItsName() throws Exception {
        writeEmail("Projects/2020/cur/1", "plan");

        assertThat(listSubjects(importMaildir(directory), "Projects/2020")).containsExactly("plan");
    }

    @Test
    void oneFolderOfAnExportKeepsItsNameUnlessAnotherIsGiven() throws Exception {
        writeEmail("source/cur/1", "greeting");
        writeEmail("source/.Invoices/cur/2", "invoice");
        Path invoices =
                exportMailbox(importMaildir(directory.resolve("source"))).resolve(".Invoices");

        String address = importMaildir(invoices);

        assertThat(listSubjects(address, "Invoices")).containsExactly("invoice");
        assertThat(listSubjects(address, "INBOX")).isEmpty();
        assertThat(listSubjects(importMaildir(invoices, "--folder", "Restored/2026"), "Restored/2026"))
                .containsExactly("invoice");
    }

    @Test
    void oneFolderOfARepeatedExportOmitsTheMailThatMovedToAnother() throws Exception {
        writeEmail("source/.Invoices/cur/1", "moved");
        writeEmail("source/.Invoices/cur/2", "deleted");
        writeEmail("source/.Invoices/cur/3", "copied");
        String original = importMaildir(directory.resolve("source"));
        exportMailbox(original);
        try (Transcript imap = CLUSTER.openImap(original)) {
            for (String command : List.of(
                    "SELECT Invoices",
                    "UID MOVE 1 Archive",
                    "UID COPY 3 Archive",
                    "UID STORE 2 +FLAGS (\\Deleted)",
                    "EXPUNGE")) {
                imap.runImap(command);
            }
        }
        Path backup = exportMailbox(original);

        String address = importMaildir(backup.resolve(".Invoices"));
        CLUSTER.run("mailbox", "import", address, "--maildir", backup.toString());

        assertThat(listSubjects(address, "Invoices")).containsExactly("copied", "deleted");
        assertThat(listSubjects(address, "Archive")).containsExactly("moved", "copied");
    }

    @Test
    void copiedMaildirHasTheOrderAndDatesOfItsFileNames() throws Exception {
        writeEmail("cur/1600000000.M10P1.host:2,", "third");
        writeEmail("cur/1600000000.M9P1.host:2,", "second");
        writeEmail("new/999999999.77.host", "first");

        try (MailClient client = CLUSTER.login(importMaildir(directory))) {
            assertThat(client.listSubjects("INBOX")).containsExactly("first", "second", "third");
            assertThat(client.openFolder("INBOX").getMessages())
                    .extracting(message -> message.getReceivedDate().toInstant().getEpochSecond())
                    .containsExactly(999_999_999L, 1_600_000_000L, 1_600_000_000L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Maildir"})
    void importNamesTheScriptsAndAclsThatItOmits(String start) throws Exception {
        writeEmail("Maildir/cur/1", "greeting");
        writeEmail("Maildir/.Team/cur/2", "minutes");
        writeFile("Maildir/.Team/dovecot-acl", "user=bob lrs\n");
        writeFile("Maildir/dovecot-acl", "");
        // Dovecot writes this marker into the root too.
        writeFile("Maildir/maildirfolder", "");
        Files.createSymbolicLink(
                directory.resolve(".dovecot.sieve"), writeFile("sieve/away.sieve", "redirect \"ann@example.org\";"));
        String address = CLUSTER.takeUnusedMailbox();

        CommandResult result = CLUSTER.execute(
                "mailbox",
                "import",
                address,
                "--maildir",
                directory.resolve(start).toString());

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stdout())
                .containsOnlyOnce("sieve/away.sieve")
                .contains(".Team/dovecot-acl")
                .doesNotContain("Maildir/dovecot-acl");
        assertThat(listSubjects(address, "Team")).containsExactly("minutes");
        assertThat(listSubjects(importMaildir(directory.resolve(start), "--mail-only"), "INBOX"))
                .containsExactly("greeting");
    }

    /** The second value is ahead of the clock. */
    @ParameterizedTest
    @ValueSource(longs = {77, 3_000_000_000L})
    void restoreRaisesTheUidValidityUnlessItKeepsTheUids(long exportedUidValidity) throws Exception {
        writeFile("source/dovecot-uidlist", "3 V" + exportedUidValidity + " N6\n5 :1\n");
        writeEmail("source/cur/1", "exported");
        String address = importMaildir(directory.resolve("source"));
        Path backup = exportMailbox(address);

        assertThat(fetchUidValidity(importMaildir(backup), "INBOX")).isGreaterThan(exportedUidValidity);
        assertThat(fetchUidValidity(importMaildir(backup, "--keep-uids"), "INBOX"))
                .isEqualTo(exportedUidValidity);
        JsonNode ownImport = CLUSTER.run("mailbox", "import", address, "--maildir", backup.toString());
        assertThat(ownImport.required("warnings")).isEmpty();
        assertThat(fetchUidValidity(address, "INBOX")).isEqualTo(exportedUidValidity);
    }

    @Test
    void laterRestoreIntoAnOlderMailboxGetsAHigherUidValidity() throws Exception {
        writeEmail("source/cur/1", "exported");
        writeFile("source/dovecot-uidlist", "3 V77 N6\n5 :1\n");
        Path backup = exportMailbox(importMaildir(directory.resolve("source")));
        String olderAddress = CLUSTER.createMailbox();
        waitUntilClockPasses(fetchUidValidity(olderAddress, "INBOX"));
        String newerAddress = CLUSTER.createMailbox();

        CLUSTER.run("mailbox", "import", newerAddress, "--maildir", backup.toString());
        long firstValue = fetchUidValidity(newerAddress, "INBOX");
        waitUntilClockPasses(firstValue);
        CLUSTER.run("mailbox", "import", olderAddress, "--maildir", backup.toString());

        assertThat(fetchUidValidity(olderAddress, "INBOX")).isGreaterThan(firstValue);
    }

    @Test
    void laterRestoreOfOneFolderGetsAHigherUidValidity() throws Exception {
        writeEmail("source/cur/1", "greeting");
        writeFile("source/dovecot-uidlist", "3 V3000000000 N6\n5 :1\n");
        writeEmail("source/.Invoices/cur/2", "invoice");
        writeFile("source/.Invoices/dovecot-uidlist", "3 V77 N6\n5 :2\n");
        Path backup = exportMailbox(importMaildir(directory.resolve("source")));

        long firstValue = fetchUidValidity(importMaildir(backup), "Invoices");
        waitUntilClockPasses(Instant.now().getEpochSecond() + 1);

        assertThat(fetchUidValidity(importMaildir(backup.resolve(".Invoices")), "Invoices"))
                .isGreaterThan(firstValue);
    }

    @Test
    void laterRestoreOfARelease03ExportGetsAHigherUidValidity() throws Exception {
        writeEmail("source/cur/1", "exported");
        writeFile("source/dovecot-uidlist", "3 V77 N6\n5 :1\n");
        Path backup = exportMailbox(importMaildir(directory.resolve("source")));
        // The clock passes the exported value between the restores.
        long exportedValue = Instant.now().getEpochSecond() + 4;
        writeFile(
                "backup/dovecot-uidlist",
                Files.readString(backup.resolve("dovecot-uidlist"))
                        .replace("V77", "V" + exportedValue)
                        .replace(" O0", ""));

        long firstValue = fetchUidValidity(importMaildir(backup), "INBOX");
        waitUntilClockPasses(Math.max(exportedValue - 1, Instant.now().getEpochSecond()));

        assertThat(firstValue).isGreaterThan(exportedValue);
        assertThat(fetchUidValidity(importMaildir(backup), "INBOX")).isGreaterThan(firstValue);
    }

    private static void waitUntilClockPasses(long epochSeconds) throws Exception {
        TestCluster.waitUntil(
                "a time after " + epochSeconds, () -> Instant.now().getEpochSecond() > epochSeconds);
    }

    /** Returns the address of a new mailbox with the Maildir's content. */
    private static String importMaildir(Path maildir, String... options) throws IOException {
        String address = CLUSTER.takeUnusedMailbox();
        List<String> arguments =
                new ArrayList<>(List.of("mailbox", "import", address, "--maildir", maildir.toString()));
        arguments.addAll(List.of(options));
        CLUSTER.run(arguments.toArray(String[]::new));
        return address;
    }

    private Path exportMailbox(String address) throws IOException {
        Path backup = directory.resolve("backup");
        CLUSTER.run("mailbox", "export", address, "--maildir", backup.toString());
        return backup;
    }

    private static List<String> listSubjects(String address, String folder) throws Exception {
        try (MailClient client = CLUSTER.login(address)) {
            return client.listSubjects(folder);
        }
    }

    private static long fetchUidValidity(String address, String folder) throws Exception {
        try (MailClient client = CLUSTER.login(address)) {
            return client.getFolder(folder).getUIDValidity();
        }
    }

    private void writeEmail(String name, String subject) throws IOException {
        writeFile(name, "Subject: " + subject + "\r\n\r\nbody\r\n");
    }

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content);
    }
}
