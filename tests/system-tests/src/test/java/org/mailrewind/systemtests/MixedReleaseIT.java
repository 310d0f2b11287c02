package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.PreviousRelease;
import org.mailrewind.systemtests.fixture.TestCluster;

/** What operators may not start while two releases run. */
class MixedReleaseIT {
    @ParameterizedTest
    @EnumSource
    void commandsThatNeedTheNewLevelDoNotReachAnOldNode(PreviousRelease release) throws Exception {
        try (TestCluster cluster = TestCluster.startPreviousRelease(release, "--frontends", "1", "--shards", "1")) {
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

            assertThat(cluster.run("undo", "list").required("undos")).isEmpty();
        }
    }

    @Test
    void repairOfAnOpenUndoCannotUseALaterSieveExtension() throws Exception {
        try (TestCluster cluster = TestCluster.startPreviousRelease(
                PreviousRelease.RELEASE_0_1, "--storage-nodes", "1", "--frontends", "1", "--shards", "1")) {
            cluster.run("undo", "rewind", "--to", cluster.setFilter("discard;"));
            cluster.useCurrentRelease();
            cluster.run("cluster", "restart", "storage1");
            String script = cluster.writeFile("require \"regex\"; if header :regex \"Subject\" \"^spam\" { discard; }");

            CommandResult refusal = cluster.execute("undo", "repair", "--filter", script);

            assertThat(refusal.exitStatus()).isEqualTo(1);
            assertThat(refusal.stderr()).contains("finish the upgrade first");
            cluster.run("undo", "repair", "--filter", cluster.writeFile("keep;"));
        }
    }

    /** Release 0.3.0 halts on a user's script, fails to apply a network, and cannot list a later phrase. */
    @Test
    void changesOfAnOpenUndoStayWithinWhatRelease03Knows() throws Exception {
        try (TestCluster cluster =
                TestCluster.startPreviousRelease(PreviousRelease.RELEASE_0_3, "--frontends", "1", "--shards", "1")) {
            String address = cluster.createMailbox();
            cluster.run("undo", "rewind", "--to", cluster.setFilter("discard;"), "--mailbox", address);
            CommandLineClient previousRelease = cluster.getCommandLine();
            cluster.useCurrentRelease();
            cluster.run("cluster", "restart", "storage1", "storage2", "storage3");
            String script = cluster.writeFile("keep;");

            checkRefused(cluster, "repair of a user's script", "undo", "repair", "--user-filter", script);
            checkRefused(cluster, "cancellation of a network", "undo", "repair", "--cancel-client", "192.0.2.0/24");
            checkRefused(cluster, "use of the phrase forward_to", "notice", "set", "--phrase", "forward_to=An");
            cluster.run("undo", "repair", "--cancel-client", "192.0.2.1/32");
            cluster.run("notice", "set", "--phrase", "sent_by=Von");

            previousRelease.run("cluster", "restart", "storage1");
            assertThat(previousRelease.run("notice", "list").toString()).contains("Von");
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
