package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Starting, stopping and restarting nodes. */
class NodeLifecycleIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start();

    @Test
    void aRollingRestartOfTheStorageNodesRefusesNothing() throws Exception {
        List<String> addresses = CLUSTER.createMailboxes(12);
        ClusterStatus before = CLUSTER.getStatus();
        List<Transcript> sessions = new ArrayList<>();
        for (String address : addresses) {
            sessions.add(CLUSTER.openImap(address, 1));
            sessions.getLast().runImap("SELECT INBOX");
        }
        int roundCount = 0;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<JsonNode> restart =
                    executor.submit(() -> CLUSTER.run("cluster", "restart", "storage1", "storage2", "storage3"));
            for (; !restart.isDone(); roundCount++) {
                for (int index = 0; index < addresses.size(); index++) {
                    CLUSTER.deliver(addresses.get(index), "round " + roundCount);
                    sessions.get(index).runImap("NOOP");
                    sessions.get(index).runImap("STORE * +FLAGS (\\Seen)");
                }
            }
            assertThat(restart.get().get("healthy").asBoolean()).isTrue();
        }
        for (Transcript session : sessions) {
            assertThat(session.runImap("STATUS INBOX (MESSAGES UNSEEN)").getFirst())
                    .contains("MESSAGES " + roundCount + " ", "UNSEEN 0");
            session.close();
        }
        ClusterStatus after = CLUSTER.getStatus();
        assertThat(before.getStorageNodes())
                .allSatisfy(node ->
                        assertThat(after.getNode(node.getName()).getPid()).isNotEqualTo(node.getPid()));
    }

    @Test
    void aStoppingFrontendFinishesTheDeliveryInProgress() throws Exception {
        String address = CLUSTER.createMailbox();
        try (Transcript idle = CLUSTER.openImap(address, 1);
                Transcript smtp = new Transcript(CLUSTER.getAddress("smtp", 1));
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            smtp.readLine();
            for (String command : List.of("EHLO client", "MAIL FROM:<>", "RCPT TO:<" + address + ">")) {
                assertThat(smtp.exchangeSmtp(command)).startsWith("250");
            }
            assertThat(smtp.exchangeSmtp("DATA")).startsWith("354");
            Future<JsonNode> stop = executor.submit(() -> CLUSTER.run("cluster", "stop-node", "frontend2"));
            assertThat(idle.readLine()).startsWith("* BYE");
            assertThat(smtp.exchangeSmtp(Emails.build(address, "in progress") + "."))
                    .startsWith("250");
            stop.get();
        }
        assertThat(CLUSTER.getStatus().getNode("frontend2").isUp()).isFalse();
        CLUSTER.startNode("frontend2");
        try (MailClient client = CLUSTER.login(address, 1)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("in progress");
        }
    }

    @Test
    void aSecondProcessCannotUseADataDirectory() throws IOException {
        Path configuration = CLUSTER.getCommandLine().getCluster().resolve("config/storage1.yaml");
        CommandResult result = CLUSTER.execute("server", "--config", configuration.toString());
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stderr()).contains("another process is using the data_directory");
    }

    @Test
    void clusterUpKeepsARunningClusterAndRefusesAnotherShape() throws IOException {
        long pid = CLUSTER.getStatus().getNode("storage1").getPid();
        assertThat(CLUSTER.run("cluster", "up").at("/nodes/0/pid").asLong()).isEqualTo(pid);
        CommandResult result = CLUSTER.execute("cluster", "up", "--storage-nodes", "5");
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stderr()).contains("--storage-nodes");
    }
}
