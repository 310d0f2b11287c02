package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.PreviousRelease;
import org.mailrewind.systemtests.fixture.TestCluster;

/** What operators may not start while two releases run. */
class MixedReleaseIT {
    @Test
    void commandsThatNeedTheNewLevelDoNotReachAnOldNode() throws Exception {
        try (TestCluster cluster =
                TestCluster.startPreviousRelease(PreviousRelease.RELEASE_0_4, "--frontends", "1", "--shards", "1")) {
            String address = cluster.createMailbox();
            String incident = cluster.setFilter("discard;");
            cluster.useCurrentRelease();
            cluster.run("cluster", "restart", "storage2", "storage3");
            TestCluster.waitUntil(
                    "the old node leads the coordinator",
                    () -> cluster.run("cluster", "status")
                            .path("coordinator_leader")
                            .asText()
                            .equals("storage1"));
            Path maildir = cluster.getDirectory().resolve("Maildir");
            Files.writeString(
                    Files.createDirectories(maildir.resolve("cur")).resolve("1.old:2,S"), "Subject: a\r\n\r\nb\r\n");

            checkRefused(
                    cluster, "undo", "undo", "run", "--to", incident, "--filter", cluster.writeFile("keep;"), "--yes");
            checkRefused(cluster, "undo", "undo", "rewind", "--to", incident);
            checkRefused(cluster, "import", "mailbox", "import", address, "--maildir", maildir.toString());
            checkRefused(cluster, "purge", "mailbox", "purge", "--folder", "INBOX", "--older-than", "0s");
            checkRefused(cluster, "restore", "mailbox", "restore", address);
            checkRefused(cluster, "commit", "undo", "commit");
            checkRefused(cluster, "backup init", "backup", "init");

            assertThat(cluster.run("undo", "list").required("undos")).isEmpty();
        }
    }

    private static void checkRefused(TestCluster cluster, String feature, String... command) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("--retry-timeout", "1s"));
        arguments.addAll(List.of(command));
        CommandResult refusal = cluster.execute(arguments.toArray(String[]::new));
        assertThat(refusal.exitStatus()).as("%s", arguments).isEqualTo(1);
        assertThat(refusal.stderr()).contains("no " + feature + " can start until the cluster's upgrade has finished");
    }
}
