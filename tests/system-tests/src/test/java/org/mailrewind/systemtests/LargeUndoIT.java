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
                RetryingWriter writer = new RetryingWriter(address)) {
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
                    writer.runWrite(command);
                }
                expectedFlagged.append(' ').append(step);
            }
            undo.get();

            assertThat(writer.imap.runImap("SEARCH KEYWORD $Wrong")).contains("* SEARCH");
            assertThat(writer.imap.runImap("SEARCH 1:32768 FLAGGED")).contains(expectedFlagged.toString());
        }
        CLUSTER.run("undo", "verify");
    }

    /** Repeats a write that a stage refuses, or that times out on a busy machine. */
    private static final class RetryingWriter implements AutoCloseable {
        private static final int MAX_ATTEMPT_COUNT = 15;

        private final String address;
        private Transcript imap;

        RetryingWriter(String address) throws IOException {
            this.address = address;
            imap = openInbox(address);
        }

        private static Transcript openInbox(String address) throws IOException {
            Transcript imap = CLUSTER.openImap(address);
            imap.runImap("SELECT INBOX");
            return imap;
        }

        void runWrite(String command) throws IOException {
            boolean wasInterrupted = false;
            for (int attempt = 1; ; attempt++) {
                imap.sendLine("write " + command);
                String reply = imap.readUntil(line -> line.startsWith("write ") || line.startsWith("* BYE"))
                        .getLast();
                if (attempt < MAX_ATTEMPT_COUNT && reply.startsWith("write NO [UNAVAILABLE]")) {
                    continue;
                }
                if (attempt == MAX_ATTEMPT_COUNT || !reply.startsWith("* BYE [UNAVAILABLE] The command may not")) {
                    // An interrupted attempt may have applied.
                    assertThat(reply)
                            .as("the response to attempt %d of %s", attempt, command)
                            .matches(
                                    wasInterrupted
                                            ? "write (OK|NO \\[(ALREADYEXISTS|NONEXISTENT)\\]).*"
                                            : "write OK.*");
                    return;
                }
                wasInterrupted = true;
                imap.close();
                imap = openInbox(address);
            }
        }

        @Override
        public void close() throws IOException {
            imap.close();
        }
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
