package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.S3Server;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Destroys whole clusters, and restores them on other nodes. */
@Execution(ExecutionMode.CONCURRENT)
class ClusterBackupIT {
    private static final String JUNK_FILTER = "require \"fileinto\"; fileinto \"Junk\";";

    /** With four shards, the two spellings belong to different ones. */
    private static final String UNICODE_SPELLING = "i0@bücher.example";

    private static final String ASCII_SPELLING = "i0@xn--bcher-kva.example";

    @TempDir
    private Path directory;

    private record Delivery(String address, String subject, Instant acknowledgedTime) {}

    @Test
    void clusterUnderLoadAndFaultsReturnsFromS3() throws Exception {
        try (S3Server server = new S3Server(directory.resolve("s3"))) {
            String settings = createSettings(server.formatSettings(), "key");
            Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
            List<String> users;
            String undo;
            Instant backupTime;
            try (ExecutorService executor = Executors.newSingleThreadExecutor();
                    TestCluster source = startCluster(settings, "--shards", "4", "--frontends", "1")) {
                users = source.createMailboxes(12);
                source.run(
                        "mailbox",
                        "create",
                        "--passwd-file",
                        source.writeFile(UNICODE_SPELLING + ":{PLAIN}" + TestCluster.PASSWORD));
                String point = source.setFilter(JUNK_FILTER);
                source.deliver(users.getFirst(), "misfiled");
                Future<?> load = executor.submit(() -> deliverUntilInterrupted(source, users, deliveries));
                try {
                    source.run("backup", "create");
                    server.sendSignal("STOP");
                    int deliveryCount = deliveries.size();
                    source.killNode("storage2");
                    undo = source.runUndo(point, "keep;").get("id").asText();
                    TestCluster.waitUntil("mail flows without the store", () -> deliveries.size() > deliveryCount + 20);
                    server.sendSignal("CONT");
                    source.startNode("storage2");
                    backupTime = Instant.parse(
                            source.run("backup", "create").get("time").asText());
                    assertThat(source.run("backup", "status").get("gaps")).isEmpty();
                    assertThat(source.run("backup", "verify").get("problems")).isEmpty();
                    source.run(
                            "backup",
                            "restore",
                            "--mailbox",
                            ASCII_SPELLING,
                            "--maildir",
                            directory.resolve("maildir").toString());
                } finally {
                    load.cancel(true);
                }
            }

            try (TestCluster target = startEmptyCluster(settings, 1)) {
                Instant restoredTime = Instant.parse(
                        target.run("backup", "restore").get("time").asText());
                assertThat(restoredTime).isAfterOrEqualTo(backupTime);
                target.waitUntilServing();
                for (String user : users) {
                    assertThat(listSubjects(target, user, "INBOX"))
                            .doesNotHaveDuplicates()
                            .containsAll(deliveries.stream()
                                    .filter(delivery -> delivery.address().equals(user)
                                            && delivery.acknowledgedTime().isBefore(restoredTime))
                                    .map(Delivery::subject)
                                    .toList());
                }
                assertThat(listSubjects(target, users.getFirst(), "INBOX")).contains("misfiled");
                target.run("undo", "run", "--to", "filter:1", "--revert-undo", undo, "--yes");
                target.run("undo", "verify");
                assertThat(listSubjects(target, users.getFirst(), "Junk")).contains("misfiled");
            }
        }
    }

    private static void deliverUntilInterrupted(TestCluster cluster, List<String> users, Queue<Delivery> deliveries) {
        for (int index = 0; !Thread.currentThread().isInterrupted(); index++) {
            String address = users.get(index % users.size());
            try {
                Thread.sleep(20);
                cluster.deliver(address, "email " + index);
                deliveries.add(new Delivery(address, "email " + index, Instant.now()));
            } catch (MessagingException _) {
                // Only acknowledged deliveries are expected later.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    @Test
    void directoryRestoresAnEarlierInstant() throws Exception {
        Path store = directory.resolve("store");
        String location = "backup.url=" + store.toUri();
        // Nothing listens on port 1, so forwards stay in the outbox.
        String settings = createSettings(location, "key") + " relay.address=127.0.0.1:1";
        byte[] attachment = new byte[5 << 20];
        new Random(1).nextBytes(attachment);
        String user;
        String forwarder;
        String largeEmail;
        String time;
        long uidValidity;
        try (TestCluster source = startCluster(settings, "--storage-nodes", "1", "--shards", "2", "--frontends", "1")) {
            user = source.createMailbox();
            forwarder = source.createMailbox();
            source.run("sieve", "put", forwarder, source.writeFile("redirect \"other@example.org\";"), "--activate");
            source.deliver(forwarder, "forwarded");
            largeEmail = Emails.build(user, "before") + Base64.getMimeEncoder().encodeToString(attachment) + "\r\n";
            source.deliverRaw(user, largeEmail);
            source.run("backup", "create");
            time = Instant.now().toString();
            source.deliver(user, "after");
            try (MailClient client = source.login(user)) {
                uidValidity = client.openFolder("INBOX").getUIDValidity();
                client.deleteMessage("INBOX", "before");
            }
            source.run("backup", "create");
            assertThat(source.execute("backup", "restore").stderr()).contains("empty data directories");

            Path maildir = directory.resolve("maildir");
            source.run("backup", "restore", "--mailbox", user, "--maildir", maildir.toString(), "--at", time);
            assertThat(listFiles(maildir.resolve("cur")))
                    .singleElement()
                    .satisfies(file -> assertThat(Files.readString(file).replace("\r", ""))
                            .endsWith(largeEmail.replace("\r", "")));
        }
        for (Path file : listFiles(store)) {
            assertThat(new String(Files.readAllBytes(file), ISO_8859_1)).doesNotContain(user);
        }

        try (TestCluster target = startEmptyCluster(createSettings(location, "wrong-key"), 1)) {
            assertThat(target.execute("backup", "restore").stderr()).contains("wrong key");
        }
        try (TestCluster target = startEmptyCluster(settings, 3)) {
            String sourceId = target.run("backup", "status").get("id").asText();
            assertThat(target.execute("backup", "restore", "--at", "1d").stderr())
                    .contains("does not cover");
            checkMissingLogIsRefused(target, store);

            target.run("backup", "restore", "--at", time);
            target.waitUntilServing();
            target.deliver(user, "new");
            assertThat(listSubjects(target, user, "INBOX")).containsExactly("before", "new");
            assertThat(listSubjects(target, forwarder, "INBOX")).containsExactly("forwarded");
            assertThat(target.run("sieve", "list", forwarder).findValues("active"))
                    .extracting(JsonNode::asBoolean)
                    .containsExactly(true);
            try (MailClient client = target.login(user)) {
                assertThat(client.openFolder("INBOX").getUIDValidity()).isGreaterThan(uidValidity);
            }
            assertThat(target.run("backup", "create").get("id").asText()).isNotEqualTo(sourceId);
            assertThat(target.run("backup", "verify", "--from", sourceId).get("problems"))
                    .isEmpty();
            target.restart();
            assertThat(listSubjects(target, user, "INBOX")).containsExactly("before", "new");
        }
    }

    @Test
    void emptyOrReplacedDirectoryIsNotTakenForTheStore() throws Exception {
        Path store = directory.resolve("store");
        String settings = createSettings("backup.url=" + store.toUri(), "key");
        try (TestCluster cluster =
                startCluster(settings, "--storage-nodes", "1", "--shards", "2", "--frontends", "1")) {
            String user = cluster.createMailbox();
            String start = cluster.run("backup", "create").get("start").asText();

            Path firstStore = Files.move(store, directory.resolve("first-store"));
            cluster.deliver(user, "while unmounted");
            checkStoreIsRefused(cluster);
            cluster.restart();
            checkStoreIsRefused(cluster);
            assertThat(store).doesNotExist();

            Files.move(firstStore, store);
            assertThat(cluster.run("backup", "create").get("start").asText()).isEqualTo(start);

            Files.move(store, firstStore);
            cluster.run("backup", "init");
            cluster.run("backup", "create");
            assertThat(cluster.run("backup", "verify").get("problems")).isEmpty();
            Path maildir = directory.resolve("maildir");
            cluster.run("backup", "restore", "--mailbox", user, "--maildir", maildir.toString());
            assertThat(listFiles(maildir.resolve("cur"))).hasSize(1);

            Files.move(store, directory.resolve("second-store"));
            Files.move(firstStore, store);
            checkStoreIsRefused(cluster);
        }
    }

    @Test
    void restoreOutlastsARestartedNodeAndADamagedCheckpoint() throws Exception {
        Path store = directory.resolve("store");
        String settings = createSettings("backup.url=" + store.toUri(), "key");
        String user;
        Path manifest;
        try (TestCluster source = startCluster(settings, "--storage-nodes", "1", "--shards", "1", "--frontends", "1")) {
            user = source.createMailbox();
            Path manifests = store.resolve(
                            source.run("backup", "create").get("id").asText())
                    .resolve("shard-0/checkpoints");
            source.deliver(user, "first");
            source.restart();
            // The replacement for this manifest ends with the new leader's own entry.
            Path first = listFiles(manifests).getFirst();
            Path moved = Files.move(first, directory.resolve("moved"));
            TestCluster.waitUntil(
                    "a new checkpoint",
                    () -> listFiles(manifests).stream()
                            .anyMatch(file -> !file.getFileName().toString().startsWith(".")));
            source.run("backup", "create");
            manifest = listFiles(manifests).getFirst();
            Files.move(moved, first);
        }
        try (TestCluster target = startEmptyCluster(settings, 1)) {
            target.run("backup", "restore");
            target.waitUntilServing();
            assertThat(listSubjects(target, user, "INBOX")).containsExactly("first");
        }

        // A read of a FIFO waits for a writer, and then finds no content.
        Files.delete(manifest);
        assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor())
                .isZero();
        String sourceId = store.relativize(manifest).getName(0).toString();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                TestCluster target = startEmptyCluster(settings, 3)) {
            Future<JsonNode> restore = executor.submit(() -> target.run("backup", "restore", "--from", sourceId));
            Path data = target.getDirectory().resolve("cluster/data/storage3");
            TestCluster.waitUntil("the download", () -> Files.exists(data.resolve("backup-downloads/shard-0")));
            target.killNode("storage3");
            target.startNode("storage3");
            try (RandomAccessFile _ = new RandomAccessFile(manifest.toFile(), "rw")) {
                Files.delete(manifest);
            }

            restore.get();
            target.waitUntilServing();
            assertThat(listSubjects(target, user, "INBOX")).containsExactly("first");
        }
    }

    private static void checkStoreIsRefused(TestCluster cluster) throws IOException {
        assertThat(cluster.execute("backup", "create", "--max-wait", "20s").exitStatus())
                .isEqualTo(1);
        assertThat(cluster.execute("cluster", "status").stdout()).contains("backup.url is not the cluster's store");
    }

    private void checkMissingLogIsRefused(TestCluster target, Path store) throws IOException {
        Path batch = listFiles(store).stream()
                .filter(file -> file.toString().matches(".*/shard-./log/.*"))
                .sorted()
                .toList()
                .getLast();
        Path moved = Files.move(batch, directory.resolve("moved"));
        CommandResult verification = target.execute("backup", "verify");
        assertThat(verification.exitStatus()).isEqualTo(1);
        assertThat(verification.stdout()).contains(store.relativize(batch) + " is missing");
        assertThat(target.execute("backup", "restore").stderr()).contains("nothing was restored", "is missing");
        assertThat(target.execute("cluster", "init").stderr()).contains("`backup restore` has not ended");
        Files.move(moved, batch);
    }

    private String createSettings(String location, String keyName) throws IOException {
        Path key = directory.resolve(keyName);
        if (Files.notExists(key)) {
            SecretFiles.createToken(key);
        }
        return location + " backup.key_file=" + key;
    }

    private static TestCluster startCluster(String settings, String... options) {
        return TestCluster.start(
                Stream.concat(Stream.of(options), Stream.of(settings.split(" ")).map(setting -> "--set=" + setting))
                        .toArray(String[]::new));
    }

    private static TestCluster startEmptyCluster(String settings, int nodeCount) {
        return startCluster(settings, "--storage-nodes", Integer.toString(nodeCount), "--frontends", "1", "--no-init");
    }

    private static List<String> listSubjects(TestCluster cluster, String user, String folder)
            throws MessagingException {
        try (MailClient client = cluster.login(user)) {
            return client.listSubjects(folder);
        }
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
