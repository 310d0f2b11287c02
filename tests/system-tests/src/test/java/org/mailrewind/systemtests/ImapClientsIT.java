package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.systemtests.fixture.ExternalProgram;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Debian's mbsync, over STARTTLS, and mutt, over implicit TLS, against a cluster. Both verify its certificate. */
class ImapClientsIT {
    private static final String BAD_FILTER = """
            require "fileinto";
            if header :contains "Subject" "misfiled" { fileinto "Junk"; }
            if header :contains "Subject" "dropped" { discard; }
            """;

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--tls", "--frontends", "1", "--shards", "3");

    @TempDir
    Path homeDirectory;

    @Test
    void mbsyncDownloadsOnlyWhatTheUndoChanged() throws Exception {
        String address = CLUSTER.createMailbox();
        String point = CLUSTER.setFilter(BAD_FILTER);
        for (String subject : List.of("unchanged 1", "misfiled", "dropped", "unchanged 2")) {
            CLUSTER.deliver(address, subject);
        }
        assertThat(runMbsync(address)).isEqualTo(3);
        List<Path> unchangedFiles = listMaildir("INBOX");
        assertThat(unchangedFiles).hasSize(2);

        // The user reads the misfiled message and writes a draft, both offline.
        Path misfiled = listMaildir("Junk").getFirst();
        Files.move(misfiled, homeDirectory.resolve("Junk/cur/" + misfiled.getFileName() + "S"));
        Files.writeString(homeDirectory.resolve("Drafts/new/1.draft.localhost"), "Subject: draft\n\nText\n");
        assertThat(runMbsync(address)).isZero();

        CLUSTER.runUndo(point, "keep;");

        assertThat(runMbsync(address))
                .as("the misfiled and the dropped message, and the notice")
                .isEqualTo(3);
        assertThat(listMaildir("INBOX")).hasSize(5).containsAll(unchangedFiles);
        assertThat(listMaildir("INBOX"))
                .filteredOn(file -> file.toString().endsWith(":2,S"))
                .singleElement()
                .satisfies(file -> assertThat(file).content().contains("Subject: misfiled"));
        assertThat(listMaildir("Junk")).isEmpty();
        assertThat(runMbsync(address)).isZero();
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("Drafts")).containsExactly("draft");
        }
    }

    @Test
    void muttMovesMailBeforeAndAfterAnUndo() throws Exception {
        String address = CLUSTER.createMailbox();
        String point = CLUSTER.setFilter(BAD_FILTER);
        for (String subject : List.of("read", "misfiled", "stays")) {
            CLUSTER.deliver(address, subject);
        }
        runMutt(address, "<search>~s read<enter><display-message><exit><save-message><kill-line>=Archive<enter>");

        CLUSTER.runUndo(point, "keep;");

        // This run resynchronizes its header cache with QRESYNC.
        runMutt(address, "<search>~s misfiled<enter><save-message><kill-line>=Sent<enter>");
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("stays");
            assertThat(client.listSubjects("Sent")).containsExactly("misfiled");
            assertThat(client.getMessage("Archive", "read").flags()).hasToString("\\Seen");
        }
    }

    /** Synchronizes every folder in both directions, and returns the number of bodies that were downloaded. */
    private long runMbsync(String address) throws IOException {
        String configuration = String.format(
                Locale.ROOT,
                """
                IMAPStore far
                Host localhost
                Port %d
                User %s
                Pass %s
                SSLType STARTTLS
                SystemCertificates no
                CertificateFile %s

                MaildirStore near
                Path %5$s/
                Inbox %5$s/INBOX
                SubFolders Verbatim

                Channel all
                Far :far:
                Near :near:
                Patterns *
                Create Both
                Expunge Both
                SyncState *
                """,
                CLUSTER.getAddress("imap", 0).getPort(),
                address,
                TestCluster.PASSWORD,
                getAuthorityFile(),
                homeDirectory);
        String output = ExternalProgram.run(
                homeDirectory, "/usr/bin/mbsync", "--debug-net", "--config", CLUSTER.writeFile(configuration), "all");
        assertThat(output).doesNotContainIgnoringCase("error").doesNotContainIgnoringCase("warning");
        return output.lines()
                .filter(line -> line.contains(">>>") && line.contains("BODY.PEEK[]"))
                .count();
    }

    /** Opens INBOX in a pseudo-terminal, types {@code keys}, and quits. */
    private void runMutt(String address, String keys) throws IOException {
        String configuration = String.format(
                Locale.ROOT,
                """
                set folder=imaps://localhost:%d/ spoolfile=+INBOX imap_user=%s imap_pass=%s
                set ssl_ca_certificates_file=%s header_cache=%s/headers imap_condstore imap_qresync
                set delete=yes move=no confirmappend=no sleep_time=0
                push "%s<quit>"
                """,
                CLUSTER.getAddress("imaps", 0).getPort(),
                address,
                TestCluster.PASSWORD,
                getAuthorityFile(),
                homeDirectory,
                keys);
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/mutt")), "install mutt to run this test");
        String command = "HOME=. TERM=vt100 /usr/bin/mutt -n -F " + CLUSTER.writeFile(configuration);
        ExternalProgram.run(homeDirectory, "/usr/bin/script", "--quiet", "--return", "--command", command, "/dev/null");
    }

    private static Path getAuthorityFile() {
        return CLUSTER.getCommandLine().getCluster().resolve("tls/ca.crt");
    }

    private List<Path> listMaildir(String folder) throws IOException {
        try (Stream<Path> files = Files.find(
                homeDirectory.resolve(folder), 2, (file, _) -> file.toString().contains(",U="))) {
            return files.toList();
        }
    }
}
