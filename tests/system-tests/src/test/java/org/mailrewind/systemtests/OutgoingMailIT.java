package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import jakarta.mail.MessagingException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.PostfixInstance;
import org.mailrewind.systemtests.fixture.TestCluster;

/** The relay is a real Postfix that delivers only to the cluster under test. */
class OutgoingMailIT {
    @Test
    void queuedMailSurvivesAFailoverAndAnUndoSendsEachForwardOnce(@TempDir Path directory) throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can start Postfix");
        int relayPort;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            relayPort = socket.getLocalPort();
        }
        try (TestCluster cluster = TestCluster.start("--set", "relay.address=127.0.0.1:" + relayPort)) {
            List<String> users = cluster.createMailboxes(3);
            String forwarder = users.get(0);
            String target = users.get(1);
            // The two scripts form a loop, which ends in the forwarder's INBOX.
            activateScript(cluster, forwarder, "redirect \"" + target + "\";");
            activateScript(cluster, target, "redirect \"" + forwarder + "\"; keep;");
            activateScript(cluster, users.get(2), "redirect \"refused@example.com\";");
            cluster.deliver(forwarder, "queued");
            cluster.deliver(users.get(2), "refused");
            waitForOutbox(cluster, 2);
            for (String node : List.of("storage1", "storage2", "storage3")) {
                cluster.killNode(node);
                cluster.startNode(node);
                cluster.waitUntilHealthy();
            }
            try (PostfixInstance postfix = new PostfixInstance(
                    directory,
                    relayPort,
                    cluster.getAddress("lmtp", 0),
                    "smtpd_recipient_restrictions = check_recipient_access inline:{refused@example.com=REJECT}")) {
                postfix.waitForDeliveries(2);
                waitForOutbox(cluster, 0);
                assertThat(listInbox(cluster, forwarder)).containsExactly("queued");
                assertThat(listInbox(cluster, users.get(2))).containsExactly("refused");

                String point = cluster.setFilter("discard;");
                cluster.deliver(forwarder, "late");
                cluster.runUndo(point, "keep;");
                assertThat(cluster.run("undo", "report").path("late_forwards").asInt())
                        .isOne();
                postfix.waitForDeliveries(4);
                cluster.runUndo(point, "keep;");
                assertThat(cluster.run("undo", "report").path("late_forwards").asInt())
                        .isZero();

                cluster.run(
                        "undo",
                        "run",
                        "--yes",
                        "--to",
                        point,
                        "--mailbox",
                        forwarder,
                        "--user-filter",
                        cluster.writeFile("keep;"));
                assertThat(cluster.run("undo", "report")
                                .path("already_sent_mail")
                                .asInt())
                        .isOne();
                waitForOutbox(cluster, 0);
                assertThat(listInbox(cluster, target)).containsExactly("queued", "late");
            }
        }
    }

    private static void activateScript(TestCluster cluster, String address, String source) throws IOException {
        cluster.run("sieve", "put", address, cluster.writeFile(source), "--activate");
    }

    private static void waitForOutbox(TestCluster cluster, int entryCount) {
        TestCluster.waitUntil(
                "the outbox has " + entryCount + " entries",
                () -> cluster.run("cluster", "status")
                                .required("outbox_entries")
                                .asInt()
                        == entryCount);
    }

    private static List<String> listInbox(TestCluster cluster, String address) throws MessagingException {
        try (MailClient client = cluster.login(address)) {
            return client.listSubjects("INBOX");
        }
    }
}
