package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.eclipse.angus.mail.imap.IMAPFolder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.bench.cluster.TemporaryCluster;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Small runs of the benchmarks, which also check undo under live traffic against the generator's model. */
class BenchIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String TRAFFIC = " --imap-rate 200 --delivery-rate 50 --warmup-seconds 1";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start();

    @Test
    void repeatedUndosUnderTrafficLeaveNoWrongMailbox() throws IOException {
        JsonNode result = run("bench undo --seed 1 --verbs 5000 --mailboxes 50 --undos 3 --hot-percent 20" + TRAFFIC);

        assertThat(result.get("wrong_mailboxes").asInt()).isZero();
        assertThat(result.get("undos")).hasSize(3).allSatisfy(undo -> {
            assertThat(undo.get("verbs_replayed").asLong()).isGreaterThanOrEqualTo(5000);
            assertThat(undo.at("/status/mailboxes_changed").asInt()).isPositive();
            assertThat(undo.get("mailboxes_verified").asInt()).isEqualTo(50);
        });
    }

    @Test
    void partitionsLoadThroughTheVerbApiAndTheirResultsMerge() throws IOException {
        Path directory = CLUSTER.getDirectory();
        Workers.runAll(2, index -> {
            String common = "bench undo --verb-api --record " + directory.resolve("record" + index);
            run(common + " --phase load --seed 2 --verbs 5000 --mailboxes 50 --body-filter --body-bytes 10000"
                    + " --preexisting-messages 3 --large-mailbox-messages 800 --large-mailbox-changes 600"
                    + " --partition " + index + "/2");
            run(common + " --phase undo --large-mailbox-rate 50 --time-series " + directory.resolve("first.csv")
                    + " --output " + directory.resolve("result" + index) + TRAFFIC);
        });
        Path series = directory.resolve("series.csv");
        JsonNode result = run("bench merge --time-series " + series + " " + directory.resolve("result0") + " "
                + directory.resolve("result1"));

        assertThat(result.get("wrong_mailboxes").asInt()).isZero();
        assertThat(result.get("mailboxes_verified").asInt()).isEqualTo(50);
        assertThat(result.get("verbs_replayed").asLong()).isGreaterThanOrEqualTo(5600);
        assertThat(result.get("groups").fieldNames()).toIterable().containsExactly("large", "ordinary");
        assertThat(Files.readAllLines(series).getLast()).contains("committed");
    }

    @Test
    void realisticIncidentRunsOverTlsAndARestoredSnapshotRepeatsItsFirstUndo() throws IOException {
        try (TemporaryCluster cluster = new TemporaryCluster(TIMEOUT)) {
            CommandLineClient commandLine =
                    cluster.getCommandLine().withNodeJavaOptions(TestCluster.LONG_REQUEST_TIMEOUT_OPTION);
            cluster.start(commandLine, List.of("--tls", "--storage-nodes=1", "--frontends=1", "--shards=2"));
            String common = "bench undo --tls --verb-api --record "
                    + commandLine.getCluster().resolve("record");
            commandLine.run((common + " --phase load --realistic --verbs 2000 --mailboxes 40 --changed-percent 30-60"
                            + " --preexisting-messages 5 --older-verbs 30 --user-script-percent 20")
                    .split(" "));
            assertThat(commandLine
                            .run("sieve", "list", "user3@s1.bench.example")
                            .findValuesAsText("active"))
                    .containsExactly("true");
            commandLine.run("cluster", "down");
            runSnapshotScript("save", commandLine.getCluster());

            for (String repair : List.of("edited", "rewritten")) {
                runSnapshotScript("restore", commandLine.getCluster());
                commandLine.run("cluster", "up");
                JsonNode result = commandLine.run(
                        (common + " --phase undo --read-changed 5 --list-percent 20 --repair " + repair + TRAFFIC)
                                .split(" "));
                commandLine.run("cluster", "down");

                assertThat(result.at("/status/id").asText()).isEqualTo("u1");
                assertThat(result.at("/status/mailboxes_changed").asInt()).isBetween(5, 20);
                assertThat(result.at("/read_changed/count").asInt()).isEqualTo(5);
                assertThat(result.get("mailboxes_verified").asInt()).isEqualTo(40);
                assertThat(result.get("wrong_mailboxes").asInt()).isZero();
            }
        }
    }

    private static void runSnapshotScript(String action, Path directory) throws IOException {
        Path script = Path.of(System.getProperty("mailrewind.launcher")).resolveSibling("../bench/data-snapshot");
        CommandResult result =
                CommandLineClient.capture(new ProcessBuilder(script.toString(), action, directory.toString()), TIMEOUT);
        assertThat(result.exitStatus()).as(result.stderr()).isZero();
    }

    @Test
    void verificationFindsAFolderAndASubscriptionThatTheGeneratorDidNotMake() throws IOException {
        String common = "bench undo --record " + CLUSTER.getDirectory().resolve("realistic-record");
        run(common + " --phase load --seed 16 --realistic --verbs 500 --preexisting-messages 2 --older-verbs 10");
        List<String> commands = List.of("CREATE Unexpected", "UNSUBSCRIBE Junk");
        for (int index = 0; index < commands.size(); index++) {
            try (ImapConnection connection =
                    new ImapConnection(CLUSTER.getAddress("imap", 0), null, "user" + index + "@s16.bench.example")) {
                connection.execute(commands.get(index));
            }
        }

        assertThat(CLUSTER.execute((common + " --phase verify").split(" ")).stdout())
                .contains("; 2 wrong mailboxes", "Unexpected");
    }

    @Test
    void overloadMeasuresBothWorkloadsAndChecksTheirAnswers() throws IOException {
        JsonNode result =
                run("bench overload --seed 15 --seconds 1 --mailboxes 4 --connections 100 --body-bytes 100000");

        assertThat(result.fieldNames()).toIterable().containsExactly("reads", "deliveries");
        assertThat(result.findValues("successes_per_second")).hasSize(6).anyMatch(rate -> rate.asDouble() > 0);
    }

    @Test
    void verificationFindsAChangeThatTheGeneratorDidNotMake() throws Exception {
        String common = "bench undo --record " + CLUSTER.getDirectory().resolve("record");
        run(common + " --phase load --seed 3 --verbs 1000");
        String address = "user0@s3.bench.example";
        try (MailClient client = new MailClient(CLUSTER.getAddress("imap", 0), address, Incident.PASSWORD)) {
            IMAPFolder inbox = client.openFolder("INBOX");
            inbox.getMessage(1).setFlag(Flags.Flag.DELETED, true);
            inbox.close(true);
        }

        CommandResult result = CLUSTER.execute((common + " --phase verify").split(" "));

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stdout()).contains("; 1 wrong mailboxes", address);
    }

    @Test
    void serviceBenchmarksVerifyTheirMailboxes() throws IOException {
        String size = " --mailboxes 8 --connections 8 --messages 300 --warmup-seconds 0 --seconds 1";
        assertThat(run("bench serve lmtp --seed 4" + size)
                        .at("/verification/messages_verified")
                        .asInt())
                .isPositive();
        assertThat(run("bench serve imap --seed 5" + size)
                        .at("/verification/mailboxes_verified")
                        .asInt())
                .isEqualTo(8);
        assertThat(run("bench serve reads --seed 17" + size)
                        .at("/verification/mailboxes_verified")
                        .asInt())
                .isEqualTo(8);
        assertThat(
                        run("bench serve mix --seed 43 --mailboxes 8 --connections 4 --outstanding 2 --delivery-rate 20 --warmup-seconds 0 --seconds 1"
                                        + " --messages 12")
                                .at("/verification/mailboxes_verified")
                                .asInt())
                .isEqualTo(4);
        assertThat(run("bench re-execute --seed 6 --verbs 1000")
                        .at("/load/verbs")
                        .asInt())
                .isGreaterThanOrEqualTo(1000);
    }

    private static JsonNode run(String commandLine) throws IOException {
        return CLUSTER.run(commandLine.split(" "));
    }
}
