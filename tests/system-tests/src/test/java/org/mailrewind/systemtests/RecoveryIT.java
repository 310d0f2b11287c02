package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.systemtests.fixture.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Faults that stop shards, and the operator's commands that restart them. */
class RecoveryIT {
    /** Together more than the 8 MiB of log that a leader keeps for a follower that is down. */
    private static final int EMAIL_COUNT = 50;

    @AutoClose
    private TestCluster cluster;

    @Test
    void majorityResumesAndTheLastCurrentCopyIsSalvaged() throws Exception {
        cluster = TestCluster.start("--shards", "2", "--frontends", "1", "--set", "storage.log_size=2MiB");
        String mailbox = cluster.createMailbox();
        cluster.deliver(mailbox, "before the power cut");
        cluster.waitUntilHealthy();
        Path damagedDirectory = getDataDirectory("storage1");
        Path emptiedDirectory = getDataDirectory("storage2");
        killTogether("storage1", "storage2", "storage3");
        simulateReboot(damagedDirectory);
        simulateReboot(emptiedDirectory);
        cluster.startNode("storage1");
        cluster.startNode("storage2");
        waitForProblem("recovery fence until every voter is back; start storage3, or run `cluster resume`");

        waitUntil(
                "no group is refused",
                () -> cluster.execute("cluster", "resume").exitStatus() == 0);
        assertThat(cluster.run("audit", "list").toString()).contains("cluster resume");
        for (int index = 0; index < EMAIL_COUNT; index++) {
            byte[] attachment = new byte[200_000];
            new Random(index).nextBytes(attachment);
            cluster.deliverRaw(
                    mailbox,
                    Emails.build(mailbox, "mail " + index)
                            + Base64.getMimeEncoder().encodeToString(attachment) + "\r\n");
        }
        waitUntil(
                "a checkpoint holds mail",
                () -> findCheckpointSegment(damagedDirectory).isPresent());

        killTogether("storage1", "storage2");
        Path segmentFile = findCheckpointSegment(damagedDirectory).orElseThrow();
        byte[] content = Files.readAllBytes(segmentFile);
        content[1000] ^= 1;
        Files.write(segmentFile, content);
        Files.move(emptiedDirectory, cluster.getDirectory().resolve("removed-disk"));
        for (String name : List.of("storage1", "storage2", "storage3")) {
            cluster.startNode(name);
        }
        waitForProblem("the damaged data is kept");
        assertThat(cluster.execute("cluster", "resume").stdout()).contains("Refused");

        JsonNode recovery = cluster.run("cluster", "force-recover", "--accept-data-loss");
        assertThat(recovery.path("groups").findValuesAsText("survivor")).containsExactly("storage1");
        cluster.waitUntilHealthy();
        try (Stream<Path> kept = Files.list(damagedDirectory.resolve("shards/kept"))) {
            assertThat(kept.findFirst().orElseThrow().resolve("lost-emails.txt"))
                    .content()
                    .startsWith(mailbox + " M");
        }
        // The other two must have copied the salvaged state.
        cluster.killNode("storage1");
        try (MailClient client = cluster.login(mailbox)) {
            List<String> bodies = new ArrayList<>();
            for (Message message : client.openFolder("INBOX").getMessages()) {
                bodies.add(message.getContent().toString());
            }
            assertThat(bodies).hasSize(EMAIL_COUNT + 1);
            assertThat(bodies.stream()
                            .filter(body -> body.contains("[Lost to disk damage]"))
                            .count())
                    .isOne();
        }
    }

    @Test
    void survivorServesReadsAndDefersWritesUntilItHasASecondReplica() throws Exception {
        cluster = TestCluster.start("--shards", "1", "--frontends", "1");
        String mailbox = cluster.createMailbox();
        cluster.deliver(mailbox, "before");
        cluster.waitUntilHealthy();
        Path lostDirectory = getDataDirectory("storage2");
        killTogether("storage2", "storage3");
        waitForProblem("the coordinator has no leader");
        waitForProblem("shards have no leader");
        cluster.run("cluster", "force-recover", "--accept-data-loss");
        // The deferral must outlast a restart.
        cluster.killNode("storage1");
        cluster.startNode("storage1");
        waitUntil(
                "the survivor leads", () -> cluster.execute("cluster", "resume").exitStatus() == 0);

        try (MailClient client = cluster.login(mailbox)) {
            assertThat(client.openFolder("INBOX").getMessage(1).getContent()).isNotNull();
        }
        assertThatThrownBy(() -> cluster.deliver(mailbox, "deferred")).hasStackTraceContaining("451");

        Files.move(lostDirectory, cluster.getDirectory().resolve("removed-disk"));
        cluster.startNode("storage2");
        waitUntil(
                "the end of the deferral",
                () -> !cluster.run("cluster", "status").toString().contains("are deferred"));
        cluster.deliver(mailbox, "after");
        try (MailClient client = cluster.login(mailbox)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("before", "after");
        }
    }

    @Test
    void returningNodesKeepTheirHistoryUntilTheOperatorDiscardsIt() throws Exception {
        cluster = TestCluster.start("--shards", "1", "--frontends", "1");
        String mailbox = cluster.createMailbox();
        cluster.deliver(mailbox, "before the recovery");
        cluster.waitUntilHealthy();
        killTogether("storage2", "storage3");
        waitForProblem("the coordinator has no leader");
        waitForProblem("shards have no leader");
        cluster.run("cluster", "force-recover", "--accept-data-loss");
        waitForProblem("writes to shard 0 are deferred");
        cluster.run("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy");
        cluster.deliver(mailbox, "after the recovery");
        for (String name : List.of("storage2", "storage3")) {
            cluster.startNode(name);
            waitForProblem(name + " cannot serve the coordinator and shard 0: its history conflicts");
        }
        assertThat(cluster.execute("cluster", "force-recover", "--from", "storage2")
                        .stderr())
                .contains("has a leader with another history");

        JsonNode recovery = cluster.run("cluster", "force-recover", "--accept-data-loss");
        assertThat(recovery.findValues("discarded"))
                .hasSize(2)
                .allMatch(names -> names.toString().equals("[\"storage2\",\"storage3\"]"));
        cluster.waitUntilHealthy();
        cluster.killNode("storage1");
        try (MailClient client = cluster.login(mailbox)) {
            assertThat(client.listMessages("INBOX")).hasSize(2);
        }
    }

    @Test
    void lossyRecoveryRenewsIdentifiersRepeatsLostUndosAndKeepsTheLostMail() throws Exception {
        cluster = TestCluster.start("--shards", "1", "--frontends", "1");
        String mailbox = cluster.createMailbox();
        String faultyFilter = cluster.setFilter("discard;");
        cluster.deliver(mailbox, "discarded");
        cluster.waitUntilHealthy();
        Path firstDirectory = getDataDirectory("storage1");
        Path thirdDirectory = getDataDirectory("storage3");
        Path keptDirectory = firstDirectory.resolve("shards/kept");
        waitUntil("storage3 has the email", () -> containsText(getDataDirectory("storage3"), "Subject: discarded"));
        killTogether("storage3");
        cluster.runUndo(faultyFilter, "keep;");
        String snapshot = cluster.createSnapshot();
        cluster.deliver(mailbox, "lost");
        long uidValidity;
        List<String> emailIds;
        try (MailClient client = cluster.login(mailbox)) {
            uidValidity = client.openFolder("INBOX").getUIDValidity();
            emailIds = List.of(client.getMessage("INBOX", "lost").emailId());
        }

        try (Transcript session = cluster.openImap(mailbox)) {
            session.runImap("SELECT INBOX");
            killTogether("storage1", "storage2");
            simulateReboot(firstDirectory);
            simulateReboot(thirdDirectory);
            cluster.startNode("storage1");
            cluster.startNode("storage3");
            for (List<String> source : List.of(List.of("coordinator", "storage1"), List.of("0", "storage3"))) {
                String[] command = {"cluster", "force-recover", "--group", source.getFirst(), "--from", source.getLast()
                };
                waitUntil("both replicas answer", () -> {
                    String plan = cluster.execute(command).stdout();
                    return plan.contains("storage1") && plan.contains("storage3");
                });
                cluster.run(Stream.concat(Stream.of(command), Stream.of("--accept-data-loss", "--accept-single-copy"))
                        .toArray(String[]::new));
            }
            cluster.deliver(mailbox, "new");
            session.sendLine("a NOOP");
            assertThat(session.readLine()).startsWith("* BYE");
        }
        try (MailClient client = cluster.login(mailbox)) {
            waitUntil("the undo is repeated", () -> client.listSubjects("INBOX").contains("discarded"));
            assertThat(client.openFolder("INBOX").getUIDValidity()).isGreaterThan(uidValidity);
            assertThat(client.listMessages("INBOX"))
                    .extracting(MailClient.Summary::emailId)
                    .doesNotContainAnyElementsOf(emailIds);
            assertThat(client.listSubjects("INBOX")).contains("new").doesNotContain("lost");
        }
        cluster.run("undo", "verify");
        cluster.runUndo(snapshot, "keep;");

        waitForProblem(keptDirectory.toString());
        waitUntil("the lost email is kept", () -> containsText(keptDirectory, "Subject: lost"));
        try (Stream<Path> dumps = Files.list(keptDirectory)) {
            Path dump = dumps.filter(Files::isDirectory).findFirst().orElseThrow();
            Path maildir = dump.resolve(mailbox);
            cluster.run("mailbox", "import", mailbox, "--maildir", maildir.toString());
        }
        try (MailClient client = cluster.login(mailbox)) {
            assertThat(client.listSubjects("INBOX")).containsOnlyOnce("lost", "discarded");
        }
    }

    private static boolean containsText(Path directory, String text) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(path -> path.toString().matches(".*(\\.wal|/cur/.*)"))
                    .toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (UncheckedIOException _) {
            return false; // A file was replaced meanwhile.
        }
    }

    @Test
    void shardWhoseReplicasAreAllEmptiedIsNotCreatedAgain() throws Exception {
        cluster = TestCluster.start("--shards", "1", "--frontends", "1");
        cluster.deliver(cluster.createMailbox(), "acknowledged");
        List<String> names = List.of("storage1", "storage2", "storage3");
        List<Path> directories = new ArrayList<>();
        for (String name : names) {
            directories.add(getDataDirectory(name));
        }
        for (Path directory : directories) {
            waitUntil("the stored topology records the shard's leader", () -> isFounded(directory));
        }
        killTogether(names.toArray(String[]::new));
        for (Path directory : directories) {
            Files.move(directory.resolve("raft"), directory.resolve("lost-raft"));
            Files.move(directory.resolve("shards"), directory.resolve("lost-shards"));
        }
        for (String name : names) {
            cluster.startNode(name);
        }
        waitForProblem("shard 0: no host of the group has its data");

        cluster.run("cluster", "force-recover", "--accept-data-loss");
        cluster.waitUntilHealthy();
    }

    private static boolean isFounded(Path dataDirectory) throws IOException {
        ByteBuffer content = ChecksummedFiles.readContent(dataDirectory.resolve("cluster/topology.pb"))
                .orElseThrow();
        content.get(); // The marker of a feature level above the first.
        Topology topology = Topology.parseFrom(content);
        return topology.getShards(0).getChangedEpoch() > 1
                && topology.getCoordinator().getChangedEpoch() > 1;
    }

    private Path getDataDirectory(String name) throws IOException {
        return Path.of(
                cluster.getStatus().getNode(name).json().path("data_directory").asText());
    }

    /** Makes the next start find no record of the stopped node's log in shared memory. */
    private static void simulateReboot(Path dataDirectory) throws IOException {
        Files.delete(dataDirectory.resolve("raft/log/id"));
    }

    /** Leaves the survivors no time to demote a node. */
    private void killTogether(String... names) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (String name : names) {
            processes.add(ProcessHandle.of(
                            cluster.getStatus().getNode(name).json().path("pid").asLong())
                    .orElseThrow());
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private void waitForProblem(String text) {
        waitUntil(
                "status says: " + text,
                () -> cluster.execute("cluster", "status").stdout().contains(text));
    }

    private static Optional<Path> findCheckpointSegment(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory.resolve("raft/groups"))) {
            return files.filter(file -> file.toString().matches(".*/snapshot_\\d+/.*\\.segment"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()));
        } catch (UncheckedIOException _) {
            return Optional.empty(); // A checkpoint was replaced meanwhile.
        }
    }
}
