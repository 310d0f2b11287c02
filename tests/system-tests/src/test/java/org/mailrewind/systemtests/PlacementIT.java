package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.fixture.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Nodes join, leave and die while mail arrives. Every acknowledged email must exist exactly once afterwards. */
class PlacementIT {
    private static final String MISFILING_FILTER = "require \"fileinto\"; fileinto \"Junk\";";
    private static final int MAILBOX_COUNT = 12;

    private final Map<String, List<String>> acknowledgedSubjects = new ConcurrentHashMap<>();
    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private volatile boolean sending = true;

    @AutoClose
    private TestCluster cluster;

    @Test
    void nodesJoinDrainAndAreRebuiltDuringAnUndo() throws Exception {
        cluster = TestCluster.start("--shards", "8", "--frontends", "1", "--set", "cluster.rebuild_delay=5s");
        List<String> mailboxes = cluster.createMailboxes(MAILBOX_COUNT);
        String rewindPoint = cluster.setFilter(MISFILING_FILTER);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> sender = executor.submit(() -> sendRepeatedly(mailboxes));
            try {
                waitUntil("every mailbox has misfiled mail", () -> acknowledgedCount.get() >= 2 * MAILBOX_COUNT);
                assertThat(cluster.execute("cluster", "drain-node", "storage1").stderr())
                        .contains("add-node");
                cluster.run("cluster", "add-node", "storage4");
                waitUntilBalanced(4);

                // storage1 leads the coordinator, so the undo's own state moves too.
                cluster.run("undo", "rewind", "--to", rewindPoint);
                cluster.run("undo", "repair", "--filter", cluster.writeFile("keep;"));
                cluster.run("undo", "replay");
                cluster.run("cluster", "drain-node", "storage1");
                cluster.run("cluster", "remove-node", "storage1");

                cluster.run("cluster", "add-node", "storage5");
                assertThat(cluster.run("undo", "commit").path("state").asText()).isEqualTo("committed");
                waitUntilBalanced(4);

                cluster.killNode("storage2");
                waitUntilBalanced(3);
                assertThat(getNode("storage2").path("membership").asText()).isEqualTo("dead");
                cluster.startNode("storage2");
                waitUntilBalanced(4);
            } finally {
                sending = false;
            }
            sender.get();
        }
        assertInboxesHoldAcknowledgedMail();
        assertThat(cluster.run("undo", "verify").at("/verification/state").asText())
                .isEqualTo("passed");
    }

    @Test
    void soleFounderRestoredFromBeforeTheGrowthWaitsForItsSeed() throws Exception {
        cluster = TestCluster.start("--storage-nodes", "1", "--shards", "1", "--frontends", "1");
        List<String> mailboxes = cluster.createMailboxes(MAILBOX_COUNT);
        Path dataDirectory = Path.of(getNode("storage1").path("data_directory").asText());
        Path backup = dataDirectory.resolveSibling("backup");
        cluster.killNode("storage1");
        FileUtils.copyDirectory(dataDirectory.toFile(), backup.toFile());
        cluster.startNode("storage1");
        cluster.waitUntilHealthy();
        cluster.run("cluster", "add-node");
        waitUntilBalanced(2);
        mailboxes.forEach(this::sendUntilAcknowledged);

        cluster.killNode("storage2");
        cluster.killNode("storage1");
        Files.move(dataDirectory, dataDirectory.resolveSibling("lost"));
        Files.move(backup, dataDirectory);
        cluster.startNode("storage1");
        waitUntil(
                "storage1 waits for its seed",
                () -> cluster.execute("cluster", "status").stdout().contains("it was the only voter"));
        cluster.startNode("storage2");
        cluster.waitUntilHealthy();
        assertInboxesHoldAcknowledgedMail();
    }

    @Test
    void additionIsRefusedIfItContradictsTheNode() throws Exception {
        cluster = TestCluster.start("--storage-nodes", "1", "--shards", "1", "--frontends", "1");
        String address = getNode("storage1").path("rpc_address").asText();

        assertThat(cluster.execute(
                                "cluster", "add-node", "other", "--address", address.replace("127.0.0.1", "localhost"))
                        .stderr())
                .contains("advertises " + address);
        assertThat(cluster.execute("cluster", "add-node", "storage1", "--address", address, "--zone", "rack2")
                        .stderr())
                .contains("cannot join zone rack2");
    }

    @Test
    void soleFounderRejoinsTheGrownClusterAfterLosingItsDisk() throws Exception {
        cluster = TestCluster.start("--storage-nodes", "1", "--shards", "2", "--frontends", "1");
        List<String> mailboxes = cluster.createMailboxes(MAILBOX_COUNT);
        mailboxes.forEach(this::sendUntilAcknowledged);
        String unlistedAddress = "127.0.0.1:" + (cluster.getBasePort() + 199);
        assertThat(cluster.execute("cluster", "add-node", "unlisted", "--address", unlistedAddress)
                        .stderr())
                .contains("cluster.storage_nodes on storage1");
        cluster.run("cluster", "add-node");
        waitUntilBalanced(2);

        Path dataDirectory = Path.of(getNode("storage1").path("data_directory").asText());
        cluster.killNode("storage1");
        Files.move(dataDirectory, dataDirectory.resolveSibling("lost"));
        cluster.startNode("storage1");
        cluster.waitUntilHealthy();

        mailboxes.forEach(this::sendUntilAcknowledged);
        assertInboxesHoldAcknowledgedMail();
    }

    @Test
    void mailFlowsWithoutTheCoordinatorAndForcedRecoveryRestoresTheRest() throws Exception {
        cluster = TestCluster.start(
                "--storage-nodes", "5", "--shards", "10", "--frontends", "1", "--set", "cluster.rebuild_delay=15s");
        List<String> mailboxes = cluster.createMailboxes(MAILBOX_COUNT);
        cluster.waitUntilHealthy();
        JsonNode listing = cluster.run("mailbox", "list").path("mailboxes");
        List<ProcessHandle> victims = new ArrayList<>();
        for (String name : List.of("storage1", "storage2")) {
            victims.add(ProcessHandle.of(getNode(name).path("pid").asLong()).orElseThrow());
        }
        victims.forEach(ProcessHandle::destroyForcibly);
        waitUntil(
                "the coordinator has no leader",
                () -> readStatus().path("coordinator_leader").isNull());

        cluster.killNode("frontend1");
        cluster.startNode("frontend1");
        JsonNode status = readStatus();
        assertThat(status.path("problems").toString()).contains("storage1 is down", "cluster force-recover");
        Set<JsonNode> leaderlessShards =
                status.path("leaderless_shards").valueStream().collect(Collectors.toSet());
        List<JsonNode> served = listing.valueStream()
                .filter(mailbox -> !leaderlessShards.contains(mailbox.path("shard")))
                .toList();
        assertThat(served).isNotEmpty().hasSizeLessThan(MAILBOX_COUNT);
        served.forEach(mailbox -> sendUntilAcknowledged(mailbox.path("address").asText()));

        assertThat(cluster.execute("cluster", "force-recover").stdout()).contains("lost for good");
        assertThat(readStatus().path("coordinator_leader").isNull()).isTrue();
        cluster.run("cluster", "force-recover", "--accept-data-loss");
        mailboxes.forEach(this::sendUntilAcknowledged);
        waitUntilBalanced(3);
        cluster.createSnapshot();
        assertInboxesHoldAcknowledgedMail();
    }

    private void sendRepeatedly(List<String> mailboxes) {
        for (int index = 0; sending; index++) {
            sendUntilAcknowledged(mailboxes.get(index % mailboxes.size()));
        }
    }

    /** Repeats the same bytes after a failure, as a mail server does. Polling paces the sender. */
    private void sendUntilAcknowledged(String mailbox) {
        String subject = "mail " + acknowledgedCount.get();
        String email = Emails.build(mailbox, subject);
        waitUntil(mailbox + " accepts mail", () -> {
            try {
                cluster.deliverRaw(mailbox, email);
                return true;
            } catch (MessagingException e) {
                return false;
            }
        });
        acknowledgedSubjects.computeIfAbsent(mailbox, _ -> new ArrayList<>()).add(subject);
        acknowledgedCount.incrementAndGet();
    }

    private void assertInboxesHoldAcknowledgedMail() throws MessagingException {
        assertThat(acknowledgedSubjects).hasSize(MAILBOX_COUNT);
        for (Map.Entry<String, List<String>> expected : acknowledgedSubjects.entrySet()) {
            try (MailClient client = cluster.login(expected.getKey())) {
                assertThat(client.listMessages("INBOX"))
                        .filteredOn(message -> !message.notice())
                        .map(MailClient.Summary::subject)
                        .containsExactlyInAnyOrderElementsOf(expected.getValue());
                assertThat(client.listMessages("Junk")).isEmpty();
            }
        }
    }

    private void waitUntilBalanced(int nodeCount) {
        waitUntil("replicas and leaders are spread evenly over " + nodeCount + " nodes", () -> {
            JsonNode status = readStatus();
            List<JsonNode> hosts = status.path("nodes")
                    .valueStream()
                    .filter(node -> node.path("replicas").asInt() > 0)
                    .toList();
            return status.path("healthy").asBoolean()
                    && status.path("moving_shards").asInt() == 0
                    && hosts.size() == nodeCount
                    && Stream.of("replicas", "leaders").allMatch(field -> {
                        IntSummaryStatistics counts = hosts.stream()
                                .mapToInt(node -> node.path(field).asInt())
                                .summaryStatistics();
                        return counts.getMax() - counts.getMin() <= 1;
                    });
        });
    }

    private JsonNode readStatus() throws IOException {
        return cluster.run("cluster", "status");
    }

    private JsonNode getNode(String name) throws IOException {
        return cluster.getStatus().getNode(name).json();
    }
}
