package org.mailrewind.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;
import static org.mailrewind.shard.machine.Requests.openFolder;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.SetAlias;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.recovery.KeptData;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.replica.WorkerPool;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Family;

class ShardReplicaTest extends EmbeddedShard.LocalRaftNode {
    private static final int MAX_REQUEST_THREAD_COUNT = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    private Path directory;

    private StateMachine<?, ?> stateMachine;

    @Override
    public <A, R> RaftGroup<A, R> startGroup(String groupId, List<NodeAddress> voters, StateMachine<A, R> machine) {
        stateMachine = machine;
        return super.startGroup(groupId, voters, machine);
    }

    /** The answer from the emptied database would be NO_SUCH_MAILBOX, for which SMTP refuses mail permanently. */
    @Test
    void queuedReadIsNotAnsweredFromAStateThatIsBeingRebuilt() throws IOException {
        runWithReplica((replica, pool) -> {
            CompletableFuture<Void> poolReleased = blockPool(pool);
            CompletableFuture<MailboxResponse> read;
            try {
                read = readInbox(replica);
                replica.readBarrier().join();
                ((LocalRaftGroup<?, ?>) replica.getGroup()).stopLeadership().join();
                stateMachine.reset();
            } finally {
                poolReleased.complete(null);
            }
            assertThat(read.handle((_, failure) -> Failures.classify(failure).getCode())
                            .join())
                    .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);

            replica.getGroup().forceRecover().join();
            createMailbox(replica);
            assertThat(readInbox(replica).join().hasOpenedFolder()).isTrue();
        });
    }

    @Test
    void cachedReadNeedsLeadership() throws IOException {
        runWithReplica((replica, _) -> {
            MailboxResponse expected = readInbox(replica).join();
            assertThat(readInbox(replica)).succeedsWithin(TIMEOUT).isEqualTo(expected);
            ((LocalRaftGroup<?, ?>) replica.getGroup()).stopLeadership().join();
            assertThat(readInbox(replica))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(RaftException.class);
        });
    }

    @Test
    void queuedInspectionIsNotAnsweredFromAStateThatIsBeingRebuilt() throws IOException {
        CompletableFuture<Void> workersReleased = new CompletableFuture<>();
        try (ExecutorService undoThread = Executors.newSingleThreadExecutor()) {
            runWithReplica(
                    new UndoService(UndoOptions.defaults(), undoThread, new SimpleMeterRegistry()), (replica, _) -> {
                        undoThread.execute(workersReleased::join);
                        CompletableFuture<ControlResponse> inspection;
                        try {
                            inspection = replica.getUndo()
                                    .handle(ControlRequest.newBuilder()
                                            .setInspectUndo(InspectUndo.newBuilder()
                                                    .setUndo(1)
                                                    .setAddress(ADDRESS))
                                            .build());
                            replica.readBarrier().join();
                            ((LocalRaftGroup<?, ?>) replica.getGroup())
                                    .stopLeadership()
                                    .join();
                            stateMachine.reset();
                        } finally {
                            workersReleased.complete(null);
                        }
                        assertThat(getFailureCode(inspection)).isEqualTo(FailureCode.FAILURE_CODE_NOT_LEADER);
                    });
        }
    }

    @Test
    void resumedShardOnFullDisksServesReadsAndRefusesWrites() throws IOException {
        runWithReplica((replica, _) -> {
            LocalRaftGroup<?, ?> group = (LocalRaftGroup<?, ?>) replica.getGroup();
            group.stopLeadership().join();
            group.setDiskFull(true);
            group.startLeadership(Epochs.SKIPPED_TERMS_AT_RESUME + 1).join();
            replica.getGapService().submitGapIfDue();
            // The proposer tries three shares of the disk reserve in turn.
            for (int attempt = 0; attempt < 3; attempt++) {
                replica.readBarrier().join();
            }

            replica.checkLeader();
            assertThat(readInbox(replica).join().hasOpenedFolder()).isTrue();

            group.setDiskFull(false);
            assertThat(getFailureCode(sendRequest(replica, Requests.createFolder("Work"))))
                    .isEqualTo(FailureCode.FAILURE_CODE_DISK_FULL);

            replica.getGapService().submitGapIfDue();
            replica.readBarrier().join();
            assertThat(sendRequest(replica, Requests.createFolder("Work"))
                            .join()
                            .hasFailure())
                    .isFalse();
        });
    }

    /** An import finds an email in any folder only if its file has the name of an export's. */
    @Test
    void keptMailIncludesDiscardedEmailsAndHasTheFileNamesOfAnExport() throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.deliver("filed")).join();
            replica.getControlService()
                    .handle(ControlRequest.newBuilder()
                            .setActivateFilter(
                                    FilterScript.newBuilder().setVersion(1).setSource("discard;"))
                            .build())
                    .join();
            sendRequest(replica, Requests.deliver("discarded")).join();

            stateMachine.keepDiscardedState();

            try (Stream<Path> paths = Files.walk(directory.resolve("kept"))) {
                assertThat(paths.filter(path -> path.getParent().endsWith("cur")))
                        .allSatisfy(file -> assertThat(file.getFileName().toString())
                                .matches("\\d+\\.M\\w+U1\\.mailrewind,S=" + Files.size(file) + ":2,"))
                        .map(file -> file.getParent().getParent().getFileName().toString())
                        .containsExactlyInAnyOrder(ADDRESS, ADDRESS + ".discarded");
            }
        });
    }

    @Test
    void keptChangesHaveTheAccountsAndTheLaterFlagsAndFolders() throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.deliver("flagged")).join();
            sendRequest(replica, Requests.deliver("unchanged")).join();
            long position = replica.read(ShardView::getPosition);
            sendRequest(replica, Requests.addFlags(Requests.select(1, UidSet.of(1)), "\\Flagged"))
                    .join();
            sendRequest(replica, Requests.createFolder("Büro")).join();

            stateMachine.keepChangesAfter(position);

            try (Stream<Path> files = Files.list(directory.resolve("kept"))) {
                assertThat(Files.readAllLines(files.findFirst().orElseThrow()))
                        .anyMatch(line -> line.startsWith(ADDRESS + "\taccount\t"))
                        .contains(ADDRESS + "\tfolder\tBüro")
                        .filteredOn(line -> line.contains("\tmessage\t"))
                        .singleElement()
                        .asString()
                        .matches(".*\tINBOX\tM\\w+\t.*Flagged");
            }
        });
    }

    @Test
    void accountChangeIsKeptWithoutALaterVerb() throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.deliver("shared")).join();
            long position = replica.read(ShardView::getPosition);
            stateMachine.keepChangesAfter(position);
            assertThat(directory.resolve("kept")).doesNotExist();
            replica.getControlService()
                    .handle(ControlRequest.newBuilder()
                            .setSetAlias(SetAlias.newBuilder()
                                    .setAlias("alias@example.org")
                                    .setMailbox(ADDRESS))
                            .build())
                    .join();

            stateMachine.keepChangesAfter(position);

            try (Stream<Path> files = Files.list(directory.resolve("kept"))) {
                assertThat(Files.readAllLines(files.findFirst().orElseThrow()))
                        .contains("alias@example.org\talias\t" + ADDRESS);
            }
        });
    }

    @Test
    void keptMailIncludesRemovedEmails() throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.createFolder("Project")).join();
            sendRequest(replica, Requests.append("Project", "removed")).join();
            sendRequest(replica, Requests.deleteFolder("Project")).join();

            stateMachine.keepDiscardedState();

            assertThat(directory).isDirectoryRecursivelyContaining("glob:**/" + ADDRESS + ".removed/cur/*");
        });
    }

    @Test
    void movedReplicaKeepsNothingIfItsLogHasTheLeadersGap() throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.deliver("shared")).join();
            LocalRaftGroup<?, ?> group = (LocalRaftGroup<?, ?>) replica.getGroup();
            long term = group.getTerm() + Epochs.SKIPPED_TERMS_AT_RESUME;
            List<Gap> leaderGaps = List.of(Gap.newBuilder()
                    .setTerm(term)
                    .setSharedPosition(1)
                    .setStartPosition(1)
                    .build());
            replica.keepUnsharedMail(leaderGaps);
            // These steps stand for the replay of the log.
            group.stopLeadership().join();
            group.startLeadership(term).join();
            replica.getGapService().submitGapIfDue();
            replica.readBarrier().join();
            assertThat(replica.read(KeptData::listGaps)).isEqualTo(leaderGaps);

            stateMachine.keepDiscardedState();

            assertThat(directory.resolve("kept")).doesNotExist();
        });
    }

    private static FailureCode getFailureCode(CompletableFuture<?> response) {
        return response.handle((_, failure) -> Failures.classify(failure).getCode())
                .join();
    }

    @Test
    void databaseWithUnreadableCountersStaysOnDisk() throws IOException {
        Random random = new Random(1);
        byte[] value = new byte[1000];
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                WriteBuffer rows = database.openWriteBuffer()) {
            // The key of the counters is in the first block, and the rows that opening the database reads are not.
            for (byte index = 0; index < 100; index++) {
                random.nextBytes(value);
                rows.put(Family.META, index == 0 ? new byte[] {'C'} : new byte[] {'C', index}, value.clone());
            }
            rows.commit();
        }
        Path table = directory
                .resolve("1")
                .toFile()
                .listFiles((_, name) -> name.endsWith(".sst"))[0]
                .toPath();
        Files.write(table, new byte[100], StandardOpenOption.WRITE);
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory)) {
            assertThat(database.findOpenFailure()).isEmpty();
        }

        runWithReplica((replica, _) -> {
            assertThat(stateMachine.findOpenFailure()).isPresent();
            assertThat(replica.getDatabase().findUnopenedDirectory()).hasValue(directory.resolve("1"));
        });

        assertThat(table).exists();
    }

    @ParameterizedTest(name = "the survivor is salvaged: {0}")
    @ValueSource(booleans = {false, true})
    void gapSharesOnlyIntactVerbsThatWereCommittedBeforeTheRecovery(boolean isSalvaged) throws IOException {
        runWithReplica((replica, _) -> {
            sendRequest(replica, Requests.deliver("shared")).join();
            LocalRaftGroup<?, ?> group = (LocalRaftGroup<?, ?>) replica.getGroup();
            group.stopLeadership().join();
            if (isSalvaged) {
                stateMachine.salvage(null, _ -> {});
            }
            group.startLeadership(Epochs.createFirstTerm(group.getTerm())).join();
            MailboxCommand.Builder uncommitted = MailboxCommand.newBuilder()
                    .setMailboxId(MailboxId.of(new Address(ADDRESS)).value())
                    .setRequest(Requests.createFolder("Uncommitted"));
            group.propose(
                            Entry.newBuilder()
                                    .addCommands(Command.newBuilder().setMailbox(uncommitted))
                                    .build()
                                    .toByteString(),
                            null)
                    .join();

            replica.getGapService().submitGapIfDue();
            replica.readBarrier().join();

            Gap gap = replica.read(KeptData::listGaps).getFirst();
            assertThat(gap.getStartPosition()).isEqualTo(2);
            assertThat(gap.getSharedPosition()).isEqualTo(isSalvaged ? 0 : 1);
        });
    }

    private interface Scenario {
        void run(ShardReplica replica, WorkerPool requestPool) throws IOException;
    }

    /** Runs {@code scenario} on a leader that has one mailbox. */
    private void runWithReplica(Scenario scenario) throws IOException {
        runWithReplica(new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry()), scenario);
    }

    private void runWithReplica(UndoService undo, Scenario scenario) throws IOException {
        InMemoryNetwork network = new InMemoryNetwork();
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        try (RpcClient client = network.newClient(getAddress());
                undo;
                NodeResources resources = new NodeResources(
                        ShardOptions.defaults(directory), network.newServer(getAddress()), client, registry);
                ShardReplica replica = new ShardReplica(0, directory, resources, this, undo)) {
            replica.start(List.of(getAddress()));
            replica.getGroup().forceRecover().join();
            createMailbox(replica);
            scenario.run(replica, resources.requestPool);
        }
    }

    /** Occupies every thread of {@code pool} until the returned future completes. */
    private static CompletableFuture<Void> blockPool(WorkerPool pool) {
        CompletableFuture<Void> released = new CompletableFuture<>();
        for (int i = 0; i < MAX_REQUEST_THREAD_COUNT; i++) {
            pool.execute(released::join);
        }
        return released;
    }

    private static void createMailbox(ShardReplica replica) {
        CreateMailboxes.Builder mailboxes =
                CreateMailboxes.newBuilder().addAccounts(Account.newBuilder().setAddress(ADDRESS));
        replica.getControlService()
                .handle(ControlRequest.newBuilder()
                        .setCreateMailboxes(mailboxes)
                        .build())
                .join();
    }

    private static CompletableFuture<MailboxResponse> readInbox(ShardReplica replica) {
        return sendRequest(replica, openFolder("INBOX"));
    }

    private static CompletableFuture<MailboxResponse> sendRequest(
            ShardReplica replica, MailboxRequest.Builder request) {
        return replica.getMailboxService().handle(MailboxId.of(new Address(ADDRESS)), request.build());
    }
}
