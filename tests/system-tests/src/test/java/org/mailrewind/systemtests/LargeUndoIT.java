package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Undos whose data would exceed the heap if they held it. The heap is a quarter of 1 GiB, and the sizes are scaled to it. */
class LargeUndoIT {
    private static final String JUNK_FILTER = "require \"fileinto\"; fileinto \"Junk\";";
    private static final String FLAGGING_FILTER = "require \"imap4flags\"; addflag \"$Wrong\"; keep;";
    private static final int MAX_ATTEMPT_COUNT = 2;

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start("--frontends=1", "--heap=256MiB");

    private List<Long> expectedPids;

    @BeforeEach
    void listProcesses() throws IOException {
        expectedPids = listRunningPids();
    }

    /** A node exits on OutOfMemoryError. */
    @AfterEach
    void checkThatEveryNodeRuns() throws IOException {
        assertThat(listRunningPids()).isEqualTo(expectedPids);
    }

    @Test
    void emailsWithHugeSubjectsAreRepaired() throws Exception {
        String address = CLUSTER.createMailbox();
        String incident = CLUSTER.setFilter(JUNK_FILTER);
        String subject = (" " + "word".repeat(18) + "\r\n").repeat(6600);
        try (Transcript lmtp = new Transcript(CLUSTER.getAddress("lmtp", 0))) {
            lmtp.readLine();
            lmtp.exchangeSmtp("LHLO test");
            for (int index = 0; index < 600; index++) {
                for (String command : List.of("MAIL FROM:<>", "RCPT TO:<" + address + ">", "DATA")) {
                    lmtp.exchangeSmtp(command);
                }
                lmtp.sendText("Subject: " + index + subject + "\r\nbody\r\n");
                assertThat(lmtp.exchangeSmtp(".")).startsWith("250 ");
            }
        }

        CLUSTER.runUndo(incident, "keep;");

        try (Transcript imap = CLUSTER.openImap(address)) {
            assertThat(imap.runImap("SELECT INBOX")).contains("* 601 EXISTS");
        }
    }

    @Test
    void largeCutoverEndsWhileItsUserChangesFoldersAndSubscriptions() throws Exception {
        String address = CLUSTER.createMailbox();
        String incident = CLUSTER.setFilter(FLAGGING_FILTER);
        CLUSTER.deliver(address, "mail");
        CLUSTER.multiplyInbox(address, 1 << 15);

        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("SELECT INBOX");
            Future<JsonNode> undo = executor.submit(() -> CLUSTER.runUndo(incident, "keep;"));
            StringBuilder expectedFlagged = new StringBuilder("* SEARCH");
            for (int step = 1; !undo.isDone(); step++) {
                for (String command : List.of(
                        "CREATE A",
                        "SUBSCRIBE A",
                        "RENAME A B",
                        "UNSUBSCRIBE A",
                        "DELETE B",
                        "STORE " + step + " +FLAGS.SILENT (\\Flagged)")) {
                    runWrite(imap, command);
                }
                expectedFlagged.append(' ').append(step);
            }
            undo.get();

            assertThat(imap.runImap("SEARCH KEYWORD $Wrong")).contains("* SEARCH");
            assertThat(imap.runImap("SEARCH 1:32768 FLAGGED")).contains(expectedFlagged.toString());
        }
        CLUSTER.run("undo", "verify");
    }

    /** A stage may refuse a write, but must not end the session. */
    private static void runWrite(Transcript imap, String command) throws IOException {
        String reply;
        int attemptCount = 0;
        do {
            reply = imap.exchangeImap(command).getLast();
        } while (reply.contains(" NO [UNAVAILABLE]") && ++attemptCount < MAX_ATTEMPT_COUNT);
        assertThat(reply).as("the response to %s", command).matches("\\S+ OK.*");
    }

    @Test
    void mailboxWithTooManyChangesFailsAloneBeforeTheCommit() throws Exception {
        String address = CLUSTER.createMailbox();
        String incident = CLUSTER.setFilter(FLAGGING_FILTER);
        CLUSTER.deliver(address, "mail");
        CLUSTER.multiplyInbox(address, 1 << 19);

        checkReplayFails(address, "--to", incident, "--filter", CLUSTER.writeFile("keep;"));
        try (Transcript imap = CLUSTER.openImap(address)) {
            // A cutover would remove the keyword and add a notice.
            assertThat(imap.runImap("SELECT INBOX")).contains("* " + (1 << 19) + " EXISTS");
            assertThat(imap.runImap("SEARCH UNKEYWORD $Wrong")).contains("* SEARCH");
        }

        // Here the window has one verb, and the changed messages come from the stored folder.
        String snapshot = CLUSTER.createSnapshot();
        String operation = CLUSTER.run("mailbox", "delete", address)
                .required("operation_id")
                .asText();
        checkReplayFails(address, "--to", snapshot, "--cancel-operation", operation);
        assertThat(CLUSTER.run("mailbox", "show", address).required("deleted").asBoolean())
                .isTrue();
    }

    private static void checkReplayFails(String address, String... repair) throws IOException {
        CommandResult result = CLUSTER.execute(Stream.concat(Stream.of("undo", "run", "--yes"), Stream.of(repair))
                .toArray(String[]::new));

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(CLUSTER.execute("undo", "status").stdout()).contains("committed", address, "MiB of memory");
    }

    private static List<Long> listRunningPids() throws IOException {
        return CLUSTER.getStatus().nodes().stream()
                .map(ClusterStatus.Node::getPid)
                .filter(pid -> ProcessHandle.of(pid)
                        .flatMap(process -> process.info().command())
                        .isPresent())
                .toList();
    }
}
