package org.mailrewind.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RenewalBounds;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.client.proto.ShardPlacement;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.recovery.GapService;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.database.CopyMarker;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Family;

/** Shards with three replicas, on real Raft groups and an in-memory network. */
@Timeout(180)
class ReplicatedShardTest {
    /** The Raft library keeps a process-wide registry by address. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(1);

    private static final UnknownFieldSet FIELD_999 =
            UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();
    private static final byte[] STRAY_KEY = {(byte) 0xFF, (byte) 0xFF};
    private static final String BODY_SEGMENT = "shard-0/1/1.segment";
    private static final String ATTACHMENT_SEGMENT = "shard-0/1/2.segment";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final InMemoryNetwork network = new InMemoryNetwork();
    private final List<NodeAddress> addresses = Stream.generate(
                    () -> new NodeAddress("replicated", NEXT_PORT.getAndIncrement()))
            .limit(3)
            .toList();
    private final List<Node> nodes = new ArrayList<>();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    /** No range is compared before a test raises it. */
    private volatile FeatureLevel level = FeatureLevel.RELEASE_0_1;

    private ShardClient client;

    private record Node(Path directory, ShardHost host, MeterRegistry registry) {}

    @BeforeEach
    void startNodes(@TempDir Path root) throws IOException {
        for (NodeAddress address : addresses) {
            Path directory = root.resolve("node-" + address.port());
            MeterRegistry registry = new SimpleMeterRegistry();
            RpcServer server = register(network.newServer(address));
            RpcClient rpc = register(network.newClient(address));
            RaftNode raft =
                    register(JRaftNode.open(RaftSettings.defaults(directory.resolve("raft")), server, rpc, registry));
            // The low rate splits a pass into several ranges.
            ShardOptions options = ShardOptions.defaults(directory)
                    .withMemoryBytes(32 << 20)
                    .withScrubBytesPerSecond(16 << 10)
                    .withClusterFeatureLevel(() -> level);
            UndoService undo = register(new UndoService(UndoOptions.defaults(), registry));
            ShardHost host = register(new ShardHost(options, raft, server, rpc, undo, registry));
            host.startReplica(0, addresses);
            nodes.add(new Node(directory, host, registry));
        }
        client = register(
                new ShardClient(register(network.newClient(new NodeAddress("client", 1))), new SimpleMeterRegistry()));
        client.updateShardMap(createShardMap().setEpoch(1).build());
        client.call(
                        ControlRequest.newBuilder()
                                .setCreateMailboxes(CreateMailboxes.newBuilder()
                                        .addAccounts(Account.newBuilder().setAddress(Requests.ADDRESS)))
                                .build(),
                        TIMEOUT)
                .join();
        client.call(Requests.deliver("first").build()).join();
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    @AfterEach
    void stopNodes() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void replicaThatDiffersFromBothOthersIsRebuiltEvenIfItsCheckpointDiffersToo() throws Exception {
        Node diverged = nodes.getFirst();
        addStrayRow(diverged, "stray");
        waitUntilServing(diverged);
        client.call(Requests.deliver("second").build()).join();
        getGroup(diverged, 0).writeCheckpoint().join();

        level = FeatureLevel.RELEASE_0_2;

        waitUntil(() -> sumCounters("mailrewind.shard.checksum.mismatches") > 0);
        assertThat(listAlerts())
                .singleElement()
                .asString()
                .contains("the replica on " + addresses.getFirst() + " is rebuilt");
        assertThat(sumCounters("mailrewind.shard.compared.ranges"))
                .as("the equal ranges before the stray row")
                .isPositive();
        waitUntil(() -> sumCounters("mailrewind.raft.failures") > 0);
        waitUntilServing(diverged);
        assertThat(readStrayRow(diverged)).isEmpty();
        waitUntilServing(diverged);
        nodes.getLast().host().stopReplica(0);
        assertThat(countMessages()).isEqualTo(2);
    }

    @Test
    void shardExceedsEachWitnessedRenewalOnce() {
        level = FeatureLevel.RELEASE_0_4;
        client.updateShardMap(
                createShardMap().setEpoch(2).setFeatureLevel(level.getNumber()).build());

        // The second bound is further ahead than the elapsed time makes a renewal skip.
        for (long skippedCount : List.of(100_000_000L, 1_000_000L)) {
            long witnessedValue = readUidValidity() + skippedCount;
            RenewalBound bound = RenewalBound.newBuilder()
                    .setSkippedCount(skippedCount)
                    .setMinValue(witnessedValue)
                    .build();
            client.getRenewalWitness()
                    .mergeBounds(RenewalBounds.newBuilder()
                            .putBoundsByShard(0, bound)
                            .build());

            long renewedValue = readUidValidity();

            assertThat(renewedValue).isGreaterThan(witnessedValue).isEqualTo(readUidValidity());
            assertThat(client.getRenewalWitness()
                            .getBounds()
                            .getBoundsByShardOrThrow(0)
                            .getMinValue())
                    .isStrictlyBetween(witnessedValue, renewedValue);
        }
    }

    @Test
    void shardExceedsTheRenewalThatItsNodeHasWitnessed() throws IOException {
        level = FeatureLevel.RELEASE_0_4;
        client.updateShardMap(
                createShardMap().setEpoch(2).setFeatureLevel(level.getNumber()).build());
        client.call(Requests.deliver("raises the level").build()).join();
        long witnessedValue = readUidValidity() + 100_000_000;
        RenewalWitness witness = new RenewalWitness();
        witness.mergeBounds(RenewalBounds.newBuilder()
                .putBoundsByShard(
                        0,
                        RenewalBound.newBuilder()
                                .setSkippedCount(1)
                                .setMinValue(witnessedValue)
                                .build())
                .build());
        for (Node node : nodes) {
            node.host().setRenewalWitness(witness);
            node.host().startReplica(0, addresses);
        }

        assertThat(readUidValidity()).isGreaterThan(witnessedValue);
    }

    private long readUidValidity() {
        return Integer.toUnsignedLong(client.call(Requests.openFolder("INBOX").build())
                .join()
                .getOpenedFolder()
                .getStatus()
                .getUidValidity());
    }

    private ShardMap.Builder createShardMap() {
        return ShardMap.newBuilder()
                .addShards(ShardPlacement.newBuilder()
                        .addAllReplicas(
                                addresses.stream().map(NodeAddress::toString).toList()));
    }

    private static byte[] createLargeEmail() {
        byte[] email = new byte[50_000];
        new Random(1).nextBytes(email);
        email[0] = '\n';
        return email;
    }

    /** Returns the email's id. */
    private long deliverEmail(byte[] email) {
        MailboxRequest.Builder delivery = Requests.deliver("large");
        delivery.getDeliverBuilder().getContentBuilder().setData(ByteString.copyFrom(email));
        return client.call(delivery.build()).join().getDelivered().getEmailId();
    }

    @Test
    void replicasThatAreOutOfServiceRepairABodyFromAPeerThatIsBehind() throws Exception {
        level = FeatureLevel.RELEASE_0_2;
        byte[] email = createLargeEmail();
        deliverEmail(email);
        for (Node node : nodes) {
            waitUntilServing(node);
            waitUntil(() -> node.directory().resolve(BODY_SEGMENT).toFile().length() >= email.length);
            getGroup(node, 0).writeCheckpoint().join();
        }
        nodes.getLast().host().stopReplica(0);
        client.call(Requests.deliver("missed").build()).join();
        List<Node> damagedNodes = nodes.subList(0, 2);
        for (Node node : damagedNodes) {
            node.host().stopReplica(0);
            Files.write(node.directory().resolve(BODY_SEGMENT), new byte[4096], StandardOpenOption.WRITE);
        }
        for (Node node : damagedNodes) {
            RaftGroup<?, ?> group = getGroup(node, 0);
            // A damaged body alone leaves a replica in service.
            group.reportCorruption(new IOException("other damage"));
            waitUntil(() -> group.findFailure().orElse("").contains("the damaged data is kept"));
        }

        getGroup(nodes.getLast(), 0);

        for (Node node : nodes) {
            waitUntilServing(node);
        }
        assertThat(countMessages()).isEqualTo(3);
    }

    @Test
    void movedReplicaKeepsItsMailAfterARecoveryWithoutAGap() throws Exception {
        Node node = nodes.getFirst();
        waitUntilServing(node);
        long stateIndex = 0;
        for (Node other : nodes) {
            stateIndex = Math.max(stateIndex, getGroup(other, 0).getStateIndex());
        }
        long expectedIndex = stateIndex;
        waitUntil(() -> getGroup(node, 0).getStateIndex() >= expectedIndex);

        node.host().keepUnsharedMail(0, GapService.describeGaps(List.of(), 5));
        assertThat(node.directory().resolve("kept")).doesNotExist();
        node.host().keepUnsharedMail(0, GapService.describeGaps(List.of(), (1L << Integer.SIZE) + 1));
        assertThat(node.directory().resolve("kept")).isDirectoryRecursivelyContaining("glob:**/cur/*");
    }

    @Test
    void movedSurvivorKeepsItsMailIfTheLeaderHasNoGap() throws Exception {
        Node survivor = nodes.getFirst();
        waitUntilServing(survivor);
        for (Node node : nodes) {
            long stateIndex = getGroup(node, 0).getStateIndex();
            waitUntil(() -> getGroup(survivor, 0).getStateIndex() >= stateIndex);
        }
        nodes.stream().skip(1).forEach(node -> node.host().stopReplica(0));
        waitUntil(() -> getGroup(survivor, 0).getLeader().isEmpty());
        getGroup(survivor, 0).forceRecover().join();
        waitUntil(() ->
                RaftGroup.getRecoveryEpoch(getGroup(survivor, 0).getStatus().lastLogTerm()) > 0);

        survivor.host().keepUnsharedMail(0, List.of());

        assertThat(survivor.directory().resolve("kept")).isDirectoryRecursivelyContaining("glob:**/cur/*");
    }

    /** The checkpoint shares the emptied segment, so it does not open. */
    @ParameterizedTest(name = "the database opens: {0}")
    @ValueSource(booleans = {false, true})
    void discardedReplicaTakesATruncatedBodyFromItsLog(boolean isDatabaseReadable) throws Exception {
        level = FeatureLevel.RELEASE_0_2;
        byte[] email = createLargeEmail();
        deliverEmail(email);
        Node node = nodes.getFirst();
        waitUntilServing(node);
        Path segment = node.directory().resolve(BODY_SEGMENT);
        waitUntil(() -> segment.toFile().length() >= email.length);
        getGroup(node, 0).writeCheckpoint().join();
        node.host().stopReplica(0);
        Files.write(segment, new byte[0]);
        if (!isDatabaseReadable) {
            Files.delete(segment.resolveSibling("CURRENT"));
        }

        node.host().keepUnsharedMail(0, List.of(Gap.newBuilder().setTerm(1).build()));

        try (Stream<Path> files = Files.walk(node.directory().resolve("kept"))) {
            assertThat(files.filter(file -> file.getParent().endsWith("cur")))
                    .hasSize(2)
                    .anySatisfy(file -> assertThat(file).hasBinaryContent(email));
        }
    }

    @Test
    void damagedBodyIsRepairedInPlaceWhileItsReplicaServes() throws Exception {
        level = FeatureLevel.RELEASE_0_2;
        byte[] email = createLargeEmail();
        long emailId = deliverEmail(email);
        List<Path> files = new ArrayList<>();
        for (Node node : nodes) {
            Path file = node.directory().resolve(BODY_SEGMENT);
            waitUntil(() -> file.toFile().length() >= email.length);
            files.add(getGroup(node, 0).isLeader() ? 0 : files.size(), file);
        }
        Files.write(files.getFirst(), new byte[4096], StandardOpenOption.WRITE);

        ReadEmail.Builder read = ReadEmail.newBuilder().setEmailId(emailId).setLength(email.length);
        assertThat(client.call(Requests.start().setReadEmail(read).build())
                        .join()
                        .getEmailBytes())
                .isEqualTo(ByteString.copyFrom(email));
        waitUntil(() -> sumCounters("mailrewind.shard.corruptions") > 0);
        assertThat(files.getFirst()).hasSameBinaryContentAs(files.getLast());
        assertThat(sumCounters("mailrewind.raft.failures")).isZero();
    }

    /** Returns the id of an email whose body every replica has in its checkpoint. */
    private long deliverCheckpointedEmail(byte[] email) throws Exception {
        level = FeatureLevel.LATEST;
        long emailId = deliverEmail(email);
        for (Node node : nodes) {
            waitUntilServing(node);
            waitUntil(() -> node.directory().resolve(BODY_SEGMENT).toFile().length() >= createLargeEmail().length);
            RaftGroup<?, ?> group = getGroup(node, 0);
            waitUntil(() -> group.writeCheckpoint()
                    .handle((_, failure) -> failure == null)
                    .join());
        }
        return emailId;
    }

    private static void damageBody(Node node) throws IOException {
        Files.write(node.directory().resolve(BODY_SEGMENT), new byte[4096], StandardOpenOption.WRITE);
    }

    /** Returns the email's bytes as text, or the failure. */
    private String tryReadEmail(long emailId, int sizeBytes) {
        ReadEmail.Builder read = ReadEmail.newBuilder().setEmailId(emailId).setLength(sizeBytes);
        return client.call(Requests.start().setReadEmail(read).build())
                .thenApply(response -> response.getEmailBytes().toString(ISO_8859_1))
                .exceptionally(Throwable::toString)
                .join();
    }

    @Test
    void bodyThatIsDamagedOnAllReplicasIsRepairedFromTheLog() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverCheckpointedEmail(email);
        for (Node node : nodes) {
            damageBody(node);
        }

        waitUntil(() -> tryReadEmail(emailId, email.length).length() == email.length);

        assertThat(tryReadEmail(emailId, email.length)).isEqualTo(new String(email, ISO_8859_1));
    }

    @Test
    void bodyThatIsDamagedOnAllReplicasCostsOnlyItsEmail() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverCheckpointedEmail(email);
        dropCheckpointedEntries(nodes);
        for (Node node : nodes) {
            damageBody(node);
        }

        waitUntil(() -> sumCounters("mailrewind.raft.failures") > 0
                || tryReadEmail(emailId, email.length).contains("[Lost to disk damage]"));

        assertThat(sumCounters("mailrewind.raft.failures")).isZero();
        assertThat(tryReadEmail(emailId, email.length)).hasSize(email.length);
        assertThat(listAlerts()).anyMatch(alert -> alert.contains("lost-emails.txt"));
        client.call(Requests.deliver("later").build()).join();
        assertThat(countMessages()).isEqualTo(4);
    }

    private void dropCheckpointedEntries(List<Node> selectedNodes) throws Exception {
        // The second checkpoint drops the entries of the first.
        client.call(Requests.deliver("earlier").build()).join();
        for (Node node : selectedNodes) {
            RaftGroup<?, ?> group = getGroup(node, 0);
            long firstIndex = group.getCommittedData().getFirstIndex();
            waitUntil(() -> {
                group.writeCheckpoint().exceptionally(_ -> null).join();
                return group.getCommittedData().getFirstIndex() > firstIndex;
            });
        }
    }

    /** Returns the id of an email that only the segment files still have. */
    private long deliverUnloggedEmail(byte[] email) throws Exception {
        long emailId = deliverCheckpointedEmail(email);
        dropCheckpointedEntries(nodes);
        return emailId;
    }

    private static void invertByte(Path path, int offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        }
    }

    private String waitUntilReadable(long emailId, int sizeBytes) throws Exception {
        waitUntil(() -> tryReadEmail(emailId, sizeBytes).length() == sizeBytes);
        return tryReadEmail(emailId, sizeBytes);
    }

    @Test
    void placeholderWaitsForTheLogsOfTheFollowers() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverCheckpointedEmail(email);
        List<Node> leaders = new ArrayList<>();
        for (Node node : nodes) {
            if (getGroup(node, 0).isLeader()) {
                leaders.add(node);
            }
        }
        dropCheckpointedEntries(leaders);
        for (Node node : nodes) {
            damageBody(node);
        }

        assertThat(waitUntilReadable(emailId, email.length)).isEqualTo(new String(email, ISO_8859_1));
    }

    @Test
    void copiesWithDifferentDamageAreMerged() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverUnloggedEmail(email);
        for (Node node : nodes) {
            invertByte(node.directory().resolve(BODY_SEGMENT), 1000 + nodes.indexOf(node));
        }

        assertThat(waitUntilReadable(emailId, email.length)).isEqualTo(new String(email, ISO_8859_1));
    }

    @Test
    void bodyThatIsDamagedOnAllReplicasIsRepairedFromTheBackup() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverUnloggedEmail(email);
        byte[] segment = Files.readAllBytes(nodes.getFirst().directory().resolve(BODY_SEGMENT));
        for (Node node : nodes) {
            node.host()
                    .setBackupValues((_, pointer) -> Optional.of(
                            Arrays.copyOfRange(segment, pointer.offset(), pointer.offset() + pointer.sizeBytes())));
        }
        for (Node node : nodes) {
            damageBody(node);
        }

        assertThat(waitUntilReadable(emailId, email.length)).isEqualTo(new String(email, ISO_8859_1));
    }

    @ParameterizedTest(name = "the text is lost: {0}")
    @ValueSource(booleans = {false, true})
    void placeholderSparesTheIntactRow(boolean isTextLost) throws Exception {
        String text = new String(createLargeEmail(), ISO_8859_1) + "\r\n";
        String attachment = Base64.getMimeEncoder().encodeToString(Arrays.copyOf(createLargeEmail(), 8000)) + "\r\n";
        byte[] email = (text + attachment).getBytes(ISO_8859_1);
        long emailId = deliverUnloggedEmail(email);
        for (Node node : nodes) {
            invertByte(node.directory().resolve(isTextLost ? BODY_SEGMENT : ATTACHMENT_SEGMENT), 1000);
        }

        assertThat(waitUntilReadable(emailId, email.length))
                .contains(
                        "[Lost to disk damage]",
                        isTextLost ? attachment.substring(100, attachment.length() - 100) : text);
    }

    @Test
    void emptiedReplicaCopiesAShardWithALostBody() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverUnloggedEmail(email);
        Node emptied = nodes.getLast();
        emptied.host().deleteReplica(0);
        damageBody(nodes.get(0));
        damageBody(nodes.get(1));

        emptied.host().startReplica(0, addresses);

        assertThat(waitUntilReadable(emailId, email.length)).contains("[Lost to disk damage]");
        waitUntilServing(emptied);
    }

    @Test
    void movedReplicaSuppliesItsIntactBodyBeforeItsDeletion() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverUnloggedEmail(email);
        Node moved = nodes.getLast();
        moved.host().setStorageNodes(() -> addresses);
        moved.host().stopReplica(0);
        damageBody(nodes.get(0));
        damageBody(nodes.get(1));
        waitUntil(() -> tryReadEmail(emailId, email.length).contains("has not been repaired"));

        moved.host().keepUnsharedMail(0, List.of());
        moved.host().deleteReplica(0);

        assertThat(waitUntilReadable(emailId, email.length)).isEqualTo(new String(email, ISO_8859_1));
    }

    @Test
    void bodyIsNotGivenUpWhileTheReplicaWithAnIntactCopyIsSilent() throws Exception {
        byte[] email = createLargeEmail();
        long emailId = deliverUnloggedEmail(email);
        network.isolate(addresses.getLast());
        damageBody(nodes.get(0));
        damageBody(nodes.get(1));

        waitUntil(() -> sumCounters("mailrewind.raft.failures") > 0
                || tryReadEmail(emailId, email.length).contains("has not been repaired"));

        assertThat(sumCounters("mailrewind.raft.failures")).isZero();
        assertThat(countMessages()).isEqualTo(3);
        network.heal();
        waitUntil(() -> tryReadEmail(emailId, email.length).equals(new String(email, ISO_8859_1)));
    }

    @Test
    void checkpointRepairsABodyThatWasDamagedBeforeIt() throws Exception {
        level = FeatureLevel.RELEASE_0_2;
        byte[] email = createLargeEmail();
        deliverEmail(email);
        for (Node node : nodes) {
            waitUntilServing(node);
            waitUntil(() -> node.directory().resolve(BODY_SEGMENT).toFile().length() >= email.length);
        }
        Path file = nodes.getFirst().directory().resolve(BODY_SEGMENT);
        Files.write(file, new byte[4], StandardOpenOption.WRITE);

        getGroup(nodes.getFirst(), 0).writeCheckpoint().join();

        assertThat(file).hasSameBinaryContentAs(nodes.getLast().directory().resolve(BODY_SEGMENT));
        assertThat(sumCounters("mailrewind.raft.failures")).isZero();
    }

    @Test
    void tableFileThatWasDamagedBeforeACheckpointIsReplaced() throws Exception {
        Node damaged = nodes.getFirst();
        waitUntilServing(damaged);
        // Closing the database flushes the row.
        addStrayRow(damaged, "stray");
        waitUntilServing(damaged);
        Path table = findTableFiles(damaged, "stray").getFirst();
        String content = Files.readString(table, ISO_8859_1).replace("stray", "wrong");
        Files.writeString(table, content, ISO_8859_1, StandardOpenOption.WRITE);

        // It fails, unless the scrub has had the state rebuilt already.
        getGroup(damaged, 0).writeCheckpoint().exceptionally(_ -> null).join();

        waitUntil(() -> sumCounters("mailrewind.raft.failures") > 0);
        waitUntilServing(damaged);
        getGroup(damaged, 0).writeCheckpoint().join();
        damaged.host().stopReplica(0);
        assertThat(findTableFiles(damaged, "wrong")).isEmpty();
    }

    private static List<Path> findTableFiles(Node node, String content) throws IOException {
        List<Path> tables = new ArrayList<>();
        try (Stream<Path> files = Files.walk(node.directory().resolve("shard-0"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".sst")).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(content)) {
                    tables.add(file);
                }
            }
        }
        return tables;
    }

    @Test
    void replicaAndItsCopyDoNotOutvoteTheThird(@TempDir Path directory) throws Exception {
        addStrayRow(nodes.getFirst(), "one");
        copyRows(nodes.getFirst(), nodes.get(1), directory.resolve("checkpoint"));

        checkMismatchOnlyAlerts();
        assertThat(listAlerts()).allMatch(alert -> alert.contains("may have copied"));
        assertThat(readStrayRow(nodes.getLast())).isEmpty();
    }

    @Test
    void copyVotesOnceAllReplicasHaveAgreedOnItsRows(@TempDir Path directory) throws Exception {
        copyRows(nodes.getFirst(), nodes.get(1), directory.resolve("checkpoint"));
        CopyMarker marker = accessDatabase(nodes.get(1), database -> new CopyMarker(database.getGenerationDirectory()));
        assertThat(marker.isConfirmed(null)).isFalse();
        // Release 0.2.0 wrote no marker.
        Files.delete(marker.directory().resolve("copied"));
        assertThat(marker.isConfirmed(null)).isFalse();
        for (Node node : nodes) {
            waitUntilServing(node);
        }

        level = FeatureLevel.RELEASE_0_3;

        waitUntil(() -> marker.isConfirmed(null));
        assertThat(sumCounters("mailrewind.shard.checksum.mismatches")).isZero();
    }

    /** Has the effect of a download on the rows of {@code target}. */
    private void copyRows(Node source, Node target, Path checkpoint) throws Exception {
        accessDatabase(source, database -> database.writeCheckpoint(checkpoint));
        for (Node node : nodes) {
            waitUntilServing(node);
        }
        accessDatabase(target, database -> {
            try {
                database.install(checkpoint);
                return checkpoint;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        for (Node node : nodes) {
            waitUntilServing(node);
        }
    }

    @Test
    void replicaThatStopsJustAfterItsFenceLiftsRestartsComplete() throws Exception {
        for (Node node : nodes) {
            getGroup(node, 1);
        }
        Node stoppedNode = nodes.getFirst();
        RaftGroup<?, ?> group = getGroup(stoppedNode, 1);
        // The stop should precede the replica's next tick.
        while (group.getStatus().fenced() || group.getStatus().lastLogIndex() == 0) {
            Thread.sleep(1);
        }

        stoppedNode.host().stopReplica(1);

        assertThat(getGroup(stoppedNode, 1).isIncomplete()).isFalse();
    }

    @Test
    void noReplicaIsRebuiltIfAllThreeDiffer() throws Exception {
        addStrayRow(nodes.get(0), "one");
        addStrayRow(nodes.get(1), "two");

        checkMismatchOnlyAlerts();
    }

    @Test
    void noReplicaIsRebuiltWhileTheThirdIsDown() throws Exception {
        addStrayRow(nodes.getFirst(), "one");
        for (Node node : nodes) {
            waitUntilServing(node);
        }
        nodes.getLast().host().close();

        checkMismatchOnlyAlerts();
    }

    private void checkMismatchOnlyAlerts() throws Exception {
        level = FeatureLevel.RELEASE_0_2;

        waitUntil(() -> sumCounters("mailrewind.shard.checksum.mismatches") > 0);
        assertThat(listAlerts()).isNotEmpty().allMatch(alert -> alert.contains("no replica is rebuilt"));
        assertThat(countMessages()).isEqualTo(1);
        assertThat(sumCounters("mailrewind.raft.failures")).isZero();
        assertThat(readStrayRow(nodes.getFirst())).contains("one");
    }

    @Test
    void requestWithAnUnknownFieldIsRefusedBeforeItIsLogged() {
        assertThatThrownBy(client.call(
                        Requests.deliver("second").setUnknownFields(FIELD_999).build())::join)
                .hasCauseInstanceOf(RefusedException.class)
                .hasMessageContaining("field 999");

        client.call(Requests.deliver("third").build()).join();
        assertThat(countMessages()).isEqualTo(2);
    }

    @Test
    void unknownRecordHaltsOnlyItsOwnShard() throws Exception {
        List<RaftGroup<?, ?>> groups = new ArrayList<>();
        for (Node node : nodes) {
            groups.add(getGroup(node, 1));
        }
        ByteString entry = Entry.newBuilder()
                .addCommands(Command.newBuilder().setUnknownFields(FIELD_999))
                .build()
                .toByteString();

        waitUntil(() -> {
            groups.stream()
                    .filter(RaftGroup::isLeader)
                    .forEach(leader ->
                            leader.propose(entry, null).exceptionally(_ -> null).join());
            return groups.stream()
                    .flatMap(group -> group.findFailure().stream())
                    .anyMatch(reason -> reason.contains("field 999"));
        });

        client.call(Requests.deliver("second").build()).join();
        assertThat(countMessages()).isEqualTo(2);
    }

    private long countMessages() {
        return client.call(Requests.openFolder("INBOX").build())
                .join()
                .getOpenedFolder()
                .getStatus()
                .getMessageCount();
    }

    private RaftGroup<?, ?> getGroup(Node node, int shard) throws IOException {
        return node.host().startReplica(shard, addresses);
    }

    private void waitUntilServing(Node node) throws Exception {
        RaftGroup<?, ?> group = getGroup(node, 0);
        waitUntil(() -> {
            GroupStatus status = group.getStatus();
            return group.findFailure().isEmpty()
                    && !status.fenced()
                    && status.leader().isPresent()
                    && status.appliedIndex() > 0;
        });
    }

    private void addStrayRow(Node node, String value) throws Exception {
        accessDatabase(node, database -> {
            try (WriteBuffer rows = database.openWriteBuffer()) {
                rows.put(Family.ATTACHMENTS, STRAY_KEY, value.getBytes(UTF_8));
                rows.commit();
            }
            return value;
        });
    }

    private Optional<String> readStrayRow(Node node) throws Exception {
        return accessDatabase(node, database -> {
            try (Snapshot rows = database.openSnapshot()) {
                return Optional.ofNullable(rows.get(Family.ATTACHMENTS, STRAY_KEY))
                        .map(value -> new String(value, UTF_8));
            }
        });
    }

    /** Stops the node's replica of shard 0 for the duration of {@code action}. */
    private <T> T accessDatabase(Node node, Function<Database, T> action) throws IOException {
        node.host().stopReplica(0);
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, node.directory().resolve("shard-0"))) {
            return action.apply(database);
        } finally {
            getGroup(node, 0);
        }
    }

    private List<String> listAlerts() {
        return nodes.stream()
                .flatMap(node -> node.host().listRecentAlerts().stream())
                .toList();
    }

    private double sumCounters(String name) {
        return nodes.stream()
                .flatMap(node -> node.registry().find(name).counters().stream())
                .mapToDouble(Counter::count)
                .sum();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }
}
