package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.raft.RaftException;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.rescan.ScannerOptions;
import org.mailrewind.shard.undo.rescan.SpamScanner;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;

/**
 * Three replicas with their own stores and undo engines, and a list as their log. Tasks run and the clock advances only when
 * the test says so.
 */
final class SteppedReplicas implements AutoCloseable {
    private static final long START_TIME_MS = 1_800_000_000_000L;

    final List<Replica> replicas = new ArrayList<>();

    /** The proposals that the leader has made and that are not in the log yet. */
    final Queue<Runnable> proposals = new ConcurrentLinkedQueue<>();

    FeatureLevel featureLevel = FeatureLevel.LATEST;

    private final StorageEngine storage = new StorageEngine(32 << 20, 1);
    private final SpamScanner scanner = new SpamScanner(ScannerOptions.NONE);
    private final List<ByteString> log = new ArrayList<>();
    private Replica leader;
    private long term = 1;
    private long elapsedMs;

    SteppedReplicas(Path directory, UndoOptions options) throws IOException {
        for (int index = 0; index < 3; index++) {
            replicas.add(new Replica(index, directory.resolve("replica-" + index), options));
        }
        leader = replicas.getFirst();
        leader.engine.onLeaderStart(term);
    }

    Replica getLeader() {
        return leader;
    }

    void advanceTime(long durationMs) {
        elapsedMs += durationMs;
    }

    /** Logs and applies a command, and throws what rolled it back. */
    Object applyCommand(Command.Builder command) {
        log.add(Entry.newBuilder()
                .setFeatureLevel(featureLevel.getNumber())
                .setTimeMs(START_TIME_MS + elapsedMs)
                .addCommands(command)
                .build()
                .toByteString());
        Object result = leader.applyLog();
        replicas.stream().filter(replica -> !replica.isLagging).forEach(Replica::applyLog);
        if (result instanceof RuntimeException failure) {
            throw failure;
        }
        return result;
    }

    /** Elects the next replica. The pending proposals are lost. */
    void changeLeader() {
        leader.engine.onLeaderStop();
        leader = replicas.get((replicas.indexOf(leader) + 1) % replicas.size());
        term++;
        runNext(proposals, Integer.MAX_VALUE);
        leader.applyLog();
        leader.engine.onLeaderStart(term);
    }

    /** Runs each replica's events and one task of its workers, and then logs one proposal. */
    void runRound() {
        for (Replica replica : replicas) {
            runNext(replica.events, Integer.MAX_VALUE);
            runNext(replica.workerTasks, replica.isStalled ? 0 : 1);
            runNext(replica.events, Integer.MAX_VALUE);
        }
        runNext(proposals, 1);
    }

    private static void runNext(Queue<Runnable> tasks, int maxCount) {
        for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            tasks.remove().run();
        }
    }

    long countReplayedVerbs() {
        return replicas.stream().mapToLong(Replica::countReplayedVerbs).sum();
    }

    @Override
    public void close() {
        leader.engine.onLeaderStop();
        for (Replica replica : replicas) {
            replica.engine.close();
            replica.machine.close();
            replica.database.close();
        }
        scanner.close();
        storage.close();
    }

    final class Replica implements ShardContext, ShardStateMachine.Listener {
        final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
        final Queue<Runnable> workerTasks = new ConcurrentLinkedQueue<>();
        final MemoryBudget budget = new MemoryBudget(MemoryBudget.PROCESS.getCapacityBytes());
        final UndoResources resources;
        final ShardUndo engine;

        /** Its workers run no task. */
        boolean isStalled;

        /** It applies no entry as a follower. */
        boolean isLagging;

        /** Calls to it fail. */
        boolean isUnreachable;

        private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
        private final NodeAddress address;
        private final Database database;
        private final ShardStateMachine machine;

        Replica(int index, Path directory, UndoOptions options) throws IOException {
            address = new NodeAddress("replica", index + 1);
            resources = UndoResources.create(
                    options,
                    new UndoResources.Threads(events::add, workerTasks::add, events::add),
                    new Pacer(options.workerCount(), () -> TimeUnit.MILLISECONDS.toNanos(elapsedMs)),
                    budget,
                    registry);
            engine = new ShardUndo(this, resources, scanner);
            database = new Database(storage, directory);
            machine = new ShardStateMachine(database, engine::apply, this, Runnable::run);
        }

        /** Returns the result of the last entry, or null if none was missing. */
        Object applyLog() {
            Object result = null;
            for (long index = machine.getAppliedIndex() + 1; index <= log.size(); index++) {
                result = machine.apply(index, log.get((int) index - 1), null).getFirst();
                machine.endBatch(index);
            }
            return result;
        }

        /** Applies an entry that the log lacks, as a replica does that a lossy recovery has left out. */
        void applyLostCommand(Command.Builder command) {
            Entry entry = Entry.newBuilder()
                    .setFeatureLevel(featureLevel.getNumber())
                    .addCommands(command)
                    .build();
            long index = machine.getAppliedIndex();
            machine.apply(index, entry.toByteString(), null);
            machine.endBatch(index);
        }

        /** Replaces the rows with those that the log gives. */
        void rebuild() throws IOException {
            machine.reset();
            applyLog();
        }

        long countReplayedVerbs() {
            return (long) registry.counter("mailrewind.undo.verbs.replayed").count();
        }

        <T> T read(Function<ShardView, T> reader) {
            try (ShardView view = openView()) {
                return reader.apply(view);
            }
        }

        @Override
        public void onFolderChanged(MailboxId mailbox, long folderId) {}

        @Override
        public void onStateReplacement() {
            engine.onStateReplacement();
        }

        @Override
        @SuppressWarnings("unchecked") // The result is what ShardUndo.apply returned.
        public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
            long proposalTerm = term;
            return CompletableFuture.supplyAsync(
                    () -> {
                        if (proposalTerm != term || !equals(leader)) {
                            throw new RaftException(RaftException.Reason.NOT_LEADER, "the term has ended");
                        }
                        return (List<CutoverOutcome>)
                                applyCommand(Command.newBuilder().setUndo(command));
                    },
                    proposals::add);
        }

        @Override
        public CompletableFuture<ByteString> callFollower(NodeAddress follower, ByteString request, Duration timeout) {
            Replica target = replicas.get(follower.port() - 1);
            return target.isUnreachable
                    ? CompletableFuture.failedFuture(new TimeoutException())
                    : target.engine.handleLeaderCall(request);
        }

        @Override
        public void learnCommit(long leaderTerm, long index) {
            applyLog();
        }

        @Override
        public List<NodeAddress> listFollowers() {
            return replicas.stream()
                    .filter(replica -> !equals(replica))
                    .map(Replica::getNodeAddress)
                    .toList();
        }

        @Override
        public ShardView openView() {
            return new ShardView(database.openBulkSnapshot());
        }

        @Override
        public int getShard() {
            return 0;
        }

        @Override
        public NodeAddress getNodeAddress() {
            return address;
        }

        @Override
        public long getTimeMs() {
            return START_TIME_MS + elapsedMs;
        }

        @Override
        public CompletableFuture<Void> readBarrier() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout) {
            return readBarrier();
        }

        @Override
        public void releaseWrites(MailboxId mailbox) {}

        @Override
        public void setWritesRefused(MailboxId mailbox, boolean refused) {}

        @Override
        public void reportIfCorrupt(Throwable failure) {
            throw new AssertionError(failure);
        }
    }
}
