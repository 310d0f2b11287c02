package org.mailrewind.systemtests.property;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardView;

/**
 * A real shard, on RocksDB and a single-replica group, whose undo engine advances only in {@link #runUndoTask}. Each
 * proposal of the engine is a task of its own, so a test can place a write between preparing a cutover and logging it.
 */
final class SteppedShard implements AutoCloseable {
    private static final NodeAddress ADDRESS = NodeAddress.parse("shard:1");
    private static final NodeAddress FOLLOWER_ADDRESS = NodeAddress.parse("follower:1");

    /** It only ends a test that has already failed. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final long RETENTION_WINDOW_MS = Duration.ofDays(7).toMillis();
    private static final Duration IDLE_DELAY = Duration.ofMillis(1);

    private final Thread testThread = Thread.currentThread();
    private final Queue<Runnable> undoTasks = new ArrayDeque<>();

    /** The engine's timers queue these in real time. They run only while the engine is idle, so a seed is repeatable. */
    private final Queue<Runnable> timerTasks = new ConcurrentLinkedQueue<>();

    private final Set<MailboxId> heldMailboxes = ConcurrentHashMap.newKeySet();
    private final Map<MailboxId, Boolean> refusedMailboxes = new ConcurrentHashMap<>();
    private final RpcClient client;
    private final ShardHost host;
    private final LocalRaftGroup<?, ?> group;
    /** Reads the leader's own store. */
    private final ShardUndo follower;

    /** Every second replay has the follower. */
    private int replayCount;

    private ShardContext context;
    private long requestCount;
    private volatile List<MailboxId> proposedMailboxes = List.of();

    /** The positions after which the clock has advanced. A horizon is a time, so it can stop only at one of them. */
    final NavigableSet<Long> clockStepPositions = new ConcurrentSkipListSet<>();

    private final AtomicLong timeMs = new AtomicLong(System.currentTimeMillis());
    private volatile FeatureLevel featureLevel;

    SteppedShard(Path directory, UndoOptions undoOptions, FeatureLevel initialLevel) throws IOException {
        featureLevel = initialLevel;
        InMemoryNetwork network = new InMemoryNetwork(Runnable::run);
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        client = network.newClient(ADDRESS);
        host = new ShardHost(
                ShardOptions.defaults(directory)
                        .withMemoryBytes(64 << 20)
                        .withClock(() -> Instant.ofEpochMilli(timeMs.get()))
                        .withClusterFeatureLevel(this::getFeatureLevel),
                new SingleReplicaNode(ADDRESS),
                network.newServer(ADDRESS),
                client,
                interceptContext(new UndoService(undoOptions, this::queueTask, registry)),
                registry);
        host.stopMaintenanceTimer();
        group = (LocalRaftGroup<?, ?>) host.startReplica(0, List.of(ADDRESS));
        follower = new UndoService(undoOptions, this::queueTask, new SimpleMeterRegistry()).create(context);
        group.startLeadership().join();
    }

    MailboxResponse call(MailboxRequest.Builder request) {
        requestCount++;
        request.setRequestId(
                RequestId.newBuilder().setClient(1).setSequence(requestCount).setCompletedBelow(requestCount));
        return client.call(ADDRESS, ShardMethods.MAILBOX, request.build(), TIMEOUT)
                .join();
    }

    /** Executes a request that does not need the undo engine. */
    ControlResponse call(ControlRequest.Builder request) {
        return checkResponse(request, send(request).join());
    }

    /** Executes a request to the undo engine. Its tasks run meanwhile, each followed by {@code afterTask}. */
    ControlResponse callUndoEngine(ControlRequest.Builder request, Runnable afterTask) {
        CompletableFuture<ControlResponse> response = send(request);
        while (!response.isDone()) {
            if (runUndoTask()) {
                afterTask.run();
            } else {
                runTimerTask();
            }
        }
        return checkResponse(request, response.join());
    }

    /** Runs the engine's next task, and returns false if there is none. */
    boolean runUndoTask() {
        Runnable task = undoTasks.poll();
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    boolean hasUndoTask() {
        return !undoTasks.isEmpty();
    }

    /** Runs the task of the timer that expired first, or waits briefly. The engine must have no other task. */
    void runTimerTask() {
        Runnable task = timerTasks.poll();
        if (task == null) {
            LockSupport.parkNanos(IDLE_DELAY.toNanos());
        } else {
            task.run();
        }
    }

    private void queueTask(Runnable task) {
        (Thread.currentThread().equals(testThread) ? undoTasks : timerTasks).add(task);
    }

    /** Returns whether a write to the mailbox would wait for the undo engine. */
    boolean isHeld(MailboxId mailbox) {
        return heldMailboxes.contains(mailbox) || refusedMailboxes.getOrDefault(mailbox, false);
    }

    /** Returns the mailboxes of the engine's latest proposal, which a write would now most likely disturb. */
    List<MailboxId> getProposedMailboxes() {
        return proposedMailboxes;
    }

    FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    /** Takes effect with the next log entry. */
    void setFeatureLevel(FeatureLevel level) {
        featureLevel = level;
    }

    /** The shard's clock advances only here, so that a seed is repeatable. */
    void advanceTime(long durationMs) {
        if (durationMs > 0) {
            clockStepPositions.add(getPosition());
        }
        timeMs.addAndGet(durationMs);
    }

    long getClockTimeMs() {
        return timeMs.get();
    }

    ShardView openView() {
        return context.openView();
    }

    long getPosition() {
        try (ShardView view = openView()) {
            return view.getPosition();
        }
    }

    /** Runs the leader's due background commands, which compete with the engine for a staged cutover's rows. */
    void runMaintenance() {
        host.startMaintenance();
        while (host.isMaintenanceRunning()) {
            LockSupport.parkNanos(IDLE_DELAY.toNanos());
        }
    }

    /** Advances the horizon towards {@code horizonMs}, as far as the undos allow, and reclaims what precedes it. */
    void expireHistory(long horizonMs) {
        applyCommand(Command.newBuilder()
                .setAdvanceHorizon(AdvanceHorizon.newBuilder()
                        .setElapsedMs(RETENTION_WINDOW_MS)
                        .setWindowMs(timeMs.get() - horizonMs)));
        RetentionSweep sweep = new RetentionSweep(RETENTION_WINDOW_MS);
        while (!sweep.isDone()) {
            try (ShardView view = openView()) {
                applyCommand(Command.newBuilder()
                        .setReclaim(Reclaim.newBuilder()
                                .setWindowMs(RETENTION_WINDOW_MS)
                                .addAllCandidates(sweep.findCandidates(view))));
            }
        }
    }

    private void applyCommand(Command.Builder command) {
        Entry entry = Entry.newBuilder()
                .setFeatureLevel(featureLevel.getNumber())
                .setTimeMs(timeMs.get())
                .addCommands(command)
                .build();
        if (((List<?>) group.propose(entry.toByteString(), null).join()).getFirst()
                instanceof RuntimeException failure) {
            throw failure;
        }
    }

    /** Begins a new term, in which the engine has only what the log holds. */
    void changeLeader() {
        group.stopLeadership().join();
        group.startLeadership().join();
    }

    private void noteProposal(ByteString bytes) {
        try {
            UndoCommand command = UndoCommand.parseFrom(bytes);
            proposedMailboxes = command.hasParts()
                    ? command.getParts().getPartsList().stream()
                            .map(part -> new MailboxId(part.getMailbox()))
                            .toList()
                    : command.getCutovers().getCutoversList().stream()
                            .map(cutover -> new MailboxId(cutover.getMailbox()))
                            .toList();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("the undo engine proposed a malformed command", e);
        }
    }

    private CompletableFuture<ControlResponse> send(ControlRequest.Builder request) {
        return client.call(ADDRESS, ShardMethods.CONTROL, request.build(), TIMEOUT);
    }

    private static ControlResponse checkResponse(ControlRequest.Builder request, ControlResponse response) {
        if (response.hasFailure()) {
            throw new AssertionError(request + " failed: " + response.getFailure());
        }
        return response;
    }

    private ShardUndo.Factory interceptContext(ShardUndo.Factory factory) {
        return realContext -> {
            context = realContext;
            return factory.create(new SteppedContext(realContext));
        };
    }

    @Override
    public void close() {
        host.close();
        follower.close();
        // The engine releases its cached replays in a task.
        while (!undoTasks.isEmpty() || !timerTasks.isEmpty()) {
            if (!runUndoTask()) {
                runTimerTask();
            }
        }
    }

    private final class SteppedContext implements ShardContext {
        private final ShardContext delegate;

        SteppedContext(ShardContext delegate) {
            this.delegate = delegate;
        }

        @Override
        public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
            noteProposal(command);
            return CompletableFuture.supplyAsync(() -> delegate.propose(command).join(), SteppedShard.this::queueTask);
        }

        @Override
        public CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout) {
            heldMailboxes.add(mailbox);
            return CompletableFuture.completedFuture(
                    delegate.holdWrites(mailbox, timeout).join());
        }

        @Override
        public void releaseWrites(MailboxId mailbox) {
            delegate.releaseWrites(mailbox);
            heldMailboxes.remove(mailbox);
        }

        @Override
        public void setWritesRefused(MailboxId mailbox, boolean refused) {
            delegate.setWritesRefused(mailbox, refused);
            refusedMailboxes.put(mailbox, refused);
        }

        @Override
        public int getShard() {
            return delegate.getShard();
        }

        @Override
        public NodeAddress getNodeAddress() {
            return delegate.getNodeAddress();
        }

        @Override
        public long getTimeMs() {
            return delegate.getTimeMs();
        }

        @Override
        public CompletableFuture<Void> readBarrier() {
            return delegate.readBarrier();
        }

        @Override
        public ShardView openView() {
            return delegate.openView();
        }

        @Override
        public List<NodeAddress> listFollowers() {
            return replayCount++ % 2 == 0 ? List.of(FOLLOWER_ADDRESS) : List.of();
        }

        @Override
        public CompletableFuture<ByteString> callFollower(NodeAddress address, ByteString request, Duration timeout) {
            return follower.handleLeaderCall(request);
        }

        @Override
        public void reportIfCorrupt(Throwable failure) {
            delegate.reportIfCorrupt(failure);
        }
    }
}
