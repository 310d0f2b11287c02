package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.PreviousRelease;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Upgrades clusters that an earlier release has created and filled. */
class UpgradeIT {
    private static final String FAULTY_FILTER =
            "require \"fileinto\"; if header :contains \"subject\" \"invoice\" { fileinto \"Junk\"; }";
    private static final String GOOD_FILTER = "keep;";
    private static final String[] SHAPE = {"--frontends", "1", "--shards", "4"};

    @ParameterizedTest
    @EnumSource
    void dataOfKilledNodesOpensWholeAndItsHistoryCanBeUndone(PreviousRelease release) throws Exception {
        try (TestCluster cluster = TestCluster.startPreviousRelease(release, SHAPE)) {
            String address = cluster.createMailbox();
            String firstIncident = cluster.setFilter(FAULTY_FILTER);
            for (String subject : List.of("invoice 1", "letter", "moved", "deleted")) {
                cluster.deliver(address, subject);
            }
            Map<String, List<MailClient.Summary>> before;
            String secondIncident;
            try (MailClient client = cluster.login(address);
                    Transcript staleSession = cluster.openImap(address)) {
                staleSession.runImap("SELECT Junk");
                staleSession.runImap("UID FETCH 1 (ENVELOPE)");
                client.addFlag("INBOX", "letter", Flags.Flag.FLAGGED);
                client.moveMessage("INBOX", "moved", "Archive");
                client.deleteMessage("INBOX", "deleted");
                cluster.runUndo(firstIncident, GOOD_FILTER);
                // Every replica renders a follow-up notice for this write.
                staleSession.runImap("UID STORE 1 +FLAGS (\\Deleted)");
                secondIncident = cluster.setFilter(FAULTY_FILTER);
                cluster.deliver(address, "invoice 2");
                before = listMessagesByFolder(client);
            }
            assertThat(before.get("INBOX"))
                    .filteredOn(MailClient.Summary::notice)
                    .hasSize(2);
            List<String> inboxBefore = fetchInbox(cluster, address);
            if (release != PreviousRelease.RELEASE_0_4) {
                checkRollingUpgradeIsRefused(cluster, release);
            }

            cluster.killAndUpgrade();

            assertThat(fetchInbox(cluster, address)).isEqualTo(inboxBefore);
            try (MailClient client = cluster.login(address)) {
                assertThat(listMessagesByFolder(client)).isEqualTo(before);
                cluster.run("undo", "verify");

                cluster.runUndo(secondIncident, GOOD_FILTER);
                assertThat(client.listSubjects("INBOX")).containsExactly("letter", "invoice 1", "invoice 2");

                cluster.run("undo", "run", "--to", firstIncident, "--revert-undo", "u1", "--yes");
                cluster.run("undo", "verify");
                assertThat(client.listSubjects("INBOX")).containsExactly("letter", "invoice 2");
                assertThat(client.listSubjects("Junk")).containsExactly("invoice 1");
                assertThat(client.listSubjects("Archive")).containsExactly("moved");
            }
        }
    }

    @Test
    void rollingUpgradeRefusesNoMailAndEndsWithTheLastFrontend() throws Exception {
        PreviousRelease release = PreviousRelease.RELEASE_0_4;
        try (TestCluster cluster = TestCluster.startPreviousRelease(release, SHAPE)) {
            CommandLineClient previousRelease = cluster.getCommandLine();
            List<String> addresses = cluster.createMailboxes(8);
            String incident = cluster.setFilter(FAULTY_FILTER);
            cluster.useCurrentRelease();

            int roundCount = restartStorageNodesUnderTraffic(cluster, addresses, release);

            JsonNode status = cluster.run("cluster", "status");
            assertThat(status.required("feature_level").asInt()).isEqualTo(release.getFeatureLevel());
            assertThat(status.required("warnings").toString())
                    .contains("frontend1 (" + release.getVersion() + ")")
                    .doesNotContain("storage1 (");
            CommandResult refusal = cluster.execute("--retry-timeout", "1s", "undo", "rewind", "--to", incident);
            assertThat(refusal.exitStatus()).isEqualTo(1);
            assertThat(refusal.stderr()).contains("no undo can start until the cluster's upgrade has finished");

            cluster.run("cluster", "restart", "frontend1");
            cluster.waitUntilUpgraded();
            cluster.runUndo(incident, GOOD_FILTER);
            for (String address : addresses) {
                try (MailClient client = cluster.login(address)) {
                    assertThat(client.listMessages("INBOX"))
                            .filteredOn(message -> !message.notice())
                            .hasSize(roundCount)
                            .allMatch(message -> message.flags().contains(Flags.Flag.FLAGGED));
                }
            }
            checkPreviousReleaseIsRefused(cluster, previousRelease);
        }
    }

    @Test
    void undoOfThePreviousReleaseCommitsOnlyAfterTheRiseAndAnotherReplay() throws Exception {
        try (TestCluster cluster = TestCluster.startPreviousRelease(PreviousRelease.RELEASE_0_4, SHAPE)) {
            String small = cluster.createMailbox();
            String large = cluster.createMailbox();
            String incident = cluster.setFilter("require \"imap4flags\"; addflag \"$Wrong\"; keep;");
            cluster.deliver(small, "letter");
            cluster.deliver(large, "letter");
            cluster.multiplyInbox(large, 4096);
            cluster.run("undo", "rewind", "--to", incident);
            cluster.run("undo", "repair", "--filter", cluster.writeFile(GOOD_FILTER));
            cluster.run("undo", "replay");
            cluster.useCurrentRelease();
            cluster.run("cluster", "restart", "storage1", "storage2", "storage3");

            assertThat(cluster.execute("--retry-timeout", "1s", "undo", "commit", "--revision", "2")
                            .stderr())
                    .contains("no commit can start until the cluster's upgrade has finished");

            cluster.run("cluster", "restart", "frontend1");
            cluster.waitUntilUpgraded();
            assertThat(cluster.execute("undo", "commit", "--revision", "2").stderr())
                    .contains("run `undo replay`");
            assertThat(isRepaired(cluster, small)).isFalse();
            cluster.run("undo", "replay");
            cluster.run("undo", "commit", "--revision", "2");

            assertThat(isRepaired(cluster, small)).isTrue();
            assertThat(isRepaired(cluster, large)).isTrue();
            cluster.run("undo", "verify");
        }
    }

    /** Leaves storage3 stopped, with the log entries that it had not applied. */
    private static void checkRollingUpgradeIsRefused(TestCluster cluster, PreviousRelease release) throws IOException {
        cluster.useCurrentRelease();
        assertThat(cluster.execute("mailbox", "list").stderr())
                .as("%s", release)
                .contains("use the command line of its own release");

        cluster.killNode("storage3");
        Path dataDirectory = cluster.getCommandLine().getCluster().resolve("data/storage3");
        Map<Path, FileTime> timesBefore = readModificationTimes(dataDirectory);

        assertThat(cluster.execute("cluster", "start-node", "storage3").stderr())
                .contains("storage3 exited with status 1", "cannot upgrade to this release one node at a time");
        assertThat(readModificationTimes(dataDirectory)).isEqualTo(timesBefore);
    }

    private static Map<Path, FileTime> readModificationTimes(Path directory) throws IOException {
        Map<Path, FileTime> times = new HashMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("node.lock"))
                    .toList()) {
                times.put(path, Files.getLastModifiedTime(path));
            }
        }
        return times;
    }

    private static boolean isRepaired(TestCluster cluster, String address) throws IOException {
        try (Transcript imap = cluster.openImap(address)) {
            imap.runImap("SELECT INBOX");
            return imap.runImap("SEARCH KEYWORD $Wrong").contains("* SEARCH");
        }
    }

    /** Returns the number of emails that each mailbox has received and flagged. */
    private static int restartStorageNodesUnderTraffic(
            TestCluster cluster, List<String> addresses, PreviousRelease release) throws Exception {
        int roundCount = 0;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<JsonNode> restart = executor.submit(() -> {
                assertThat(cluster.run("cluster", "restart", "storage3")
                                .required("warnings")
                                .toString())
                        .contains("storage1 (%1$s), storage2 (%1$s), frontend1 (%1$s)".formatted(release.getVersion()));
                return cluster.run("cluster", "restart", "storage1", "storage2");
            });
            for (; !restart.isDone(); roundCount++) {
                for (String address : addresses) {
                    cluster.deliver(address, "invoice " + roundCount);
                    try (Transcript session = cluster.openImap(address)) {
                        session.runImap("SELECT Junk");
                        session.runImap("STORE * +FLAGS (\\Flagged)");
                    }
                }
            }
            assertThat(restart.get().required("healthy").asBoolean()).isTrue();
        }
        return roundCount;
    }

    private static void checkPreviousReleaseIsRefused(TestCluster cluster, CommandLineClient previousRelease)
            throws IOException {
        cluster.run("cluster", "stop-node", "storage3");
        assertThat(previousRelease.execute("cluster", "start-node", "storage3").stderr())
                .contains("storage3 exited");

        cluster.run("cluster", "stop-node", "frontend1");
        Path directory = previousRelease.getCluster();
        Process frontend = previousRelease
                .buildProcess(
                        "server",
                        "--config",
                        directory.resolve("config/frontend1.yaml").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("logs/outdated-frontend.log").toFile())
                .start();
        TestCluster.waitUntil(
                "storage1 refuses the front-end",
                () -> Files.readString(directory.resolve("logs/storage1.log")).contains("too old"));
        TestCluster.waitUntil(
                "status reports the outage",
                () -> cluster.run("cluster", "status")
                        .required("problems")
                        .toString()
                        .contains("every front-end is down"));
        assertThat(frontend.isAlive()).isTrue();
    }

    private static Map<String, List<MailClient.Summary>> listMessagesByFolder(MailClient client)
            throws MessagingException {
        Map<String, List<MailClient.Summary>> messages = new HashMap<>();
        for (String folder : List.of("INBOX", "Junk", "Archive", "Trash")) {
            messages.put(folder, client.listMessages(folder));
        }
        return messages;
    }

    private static List<String> fetchInbox(TestCluster cluster, String address) throws IOException {
        try (Transcript session = cluster.openImap(address)) {
            session.runImap("EXAMINE INBOX (CONDSTORE)");
            return session.runImap("UID FETCH 1:* (MODSEQ INTERNALDATE BODY.PEEK[])");
        }
    }
}
