package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;

/** How nodes without a topology get one. */
class ClusterInitIT {
    /** Twice the time after which the empty nodes of release 0.3.0 created a cluster. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

    @Test
    void emptiedNodesWaitForClusterInit() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards", "2", "--frontends", "1")) {
            cluster.run("cluster", "down");
            Path dataDirectory = cluster.getCommandLine().getCluster().resolve("data");
            Files.move(dataDirectory, dataDirectory.resolveSibling("previous-data"));

            cluster.run("cluster", "up", "--no-init");
            Thread.sleep(OBSERVATION_TIME);
            JsonNode status = cluster.run("cluster", "status");
            assertThat(status.required("serving").asBoolean()).isFalse();
            assertThat(status.required("problems").toString()).contains("mailrewind cluster init");

            assertThat(cluster.run("cluster", "init").required("created").asBoolean())
                    .isTrue();
            assertThat(cluster.run("cluster", "init").required("created").asBoolean())
                    .isFalse();
            cluster.waitUntilHealthy();
        }
    }

    @Test
    void soleNodeWithADamagedTopologyNeedsNoCommand() throws Exception {
        try (TestCluster cluster = TestCluster.start("--storage-nodes", "1", "--shards", "2", "--frontends", "1")) {
            String address = cluster.createMailbox();
            cluster.deliver(address, "letter");
            cluster.run("cluster", "down");
            Files.writeString(
                    cluster.getCommandLine().getCluster().resolve("data/storage1/cluster/topology.pb"), "damaged");

            cluster.run("cluster", "up", "--no-init");

            cluster.waitUntilHealthy();
            try (MailClient client = cluster.login(address)) {
                assertThat(client.listSubjects("INBOX")).containsExactly("letter");
            }
        }
    }
}
