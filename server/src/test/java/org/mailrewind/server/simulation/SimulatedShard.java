package org.mailrewind.server.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftException;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.database.Database;

/** The real shard state machine, store and undo engine. A crash loses everything that is not in the store. */
final class SimulatedShard implements AutoCloseable {
    private static final int MAX_ELECTION_MS = 500;
    private static final int MAX_WORKER_DELAY_MS = 30;
    private static final long CACHE_BYTES = 1 << 20;

    private final int number;
    private final EventQueue events;
    private final CrashPlan crashes;
    private final Database database;
    private final int maxInlineChangeCount;
    private Term term;

    SimulatedShard(int number, EventQueue events, CrashPlan crashes, Database database, int maxInlineChangeCount) {
        this.maxInlineChangeCount = maxInlineChangeCount;
        this.number = number;
        this.events = events;
        this.crashes = crashes;
        this.database = database;
        term = new Term();
    }

    CompletableFuture<ControlResponse> handle(ControlRequest request) {
        if (!term.leader.isServing()) {
            return failedFuture(new RaftException(RaftException.Reason.NOT_LEADER, "an election is in progress"));
        }
        if (!request.hasDirectUndo()) {
            return term.log(Command.newBuilder().setControl(request)).thenApply(ControlResponse.class::cast);
        }
        // The engine's long poll uses real time.
        return term.engine.handle(request.toBuilder()
                .setDirectUndo(request.getDirectUndo().toBuilder().clearWaitMs())
                .build());
    }

    /** Filters and logs a delivery as the leader does. The result is empty if the sender must try again. */
    CompletableFuture<Optional<MailboxResponse>> deliver(MailboxRequest request) {
        MailboxId mailbox = MailboxId.of(new Address(request.getAddress()));
        if (term.holdEndsMs.getOrDefault(mailbox, 0L) > events.getTimeMs()) {
            return completedFuture(Optional.empty());
        }
        DeliverEmail deliver = request.getDeliver();
        IncomingEmail email = new IncomingEmail(deliver.getContent(), () -> {
            throw new AssertionError("The email is inline");
        });
        long version = read(ShardView::getFilterVersion);
        SieveScript script = FilterEvaluator.compile(version == 0 ? "" : read(view -> view.getFilterSource(version)));
        MailboxCommand.Builder command = MailboxCommand.newBuilder()
                .setMailboxId(mailbox.value())
                .setRequest(request)
                .setEmail(email.summarize())
                .setFilterVersion(version)
                .setVerdict(FilterEvaluator.evaluate(
                        script,
                        deliver.getEnvelope(),
                        deliver.getContent().getSizeBytes(),
                        ByteBuffer.wrap(email.getHeader()),
                        email.openSource(),
                        _ -> true,
                        DuplicateTracker.EMPTY));
        return term.log(Command.newBuilder().setMailbox(command))
                .thenApply(result ->
                        result instanceof MailboxResponse response ? Optional.of(response) : Optional.empty());
    }

    <T> T read(Function<ShardView, T> reader) {
        try (ShardView view = term.openView()) {
            return reader.apply(view);
        }
    }

    @Override
    public void close() {
        term.stop();
    }

    private final class Term implements ShardContext, ShardStateMachine.Listener {
        final Map<MailboxId, Long> holdEndsMs = new HashMap<>();
        final ShardUndo engine;
        /** Reads the leader's own store. */
        final ShardUndo follower;

        final ShardStateMachine machine;
        final CrashingLeader<Entry, List<Object>> leader;
        private boolean stopped;

        Term() {
            Random random = events.getRandom();
            Executor workers = events.createUnorderedExecutor(MAX_WORKER_DELAY_MS);
            UndoOptions options = new UndoOptions(2, random.nextBoolean() ? CACHE_BYTES : 0, maxInlineChangeCount)
                    // The follower is slow for a quarter of each second.
                    .withSlowNodes(_ -> getTimeMs() % 1_000 < 250);
            engine = new UndoService(options, workers, new SimpleMeterRegistry()).create(this);
            follower = new UndoService(options, workers, new SimpleMeterRegistry()).create(this);
            machine = new ShardStateMachine(database, engine::apply, this, Runnable::run);
            leader = new CrashingLeader<>(
                    events,
                    machine,
                    entry -> entry.getCommands(0).hasMailbox() ? CrashPlan.Fate.SURVIVES : crashes.decideNextStep(),
                    _ -> {},
                    () -> {
                        stop();
                        events.schedule(random.nextInt(MAX_ELECTION_MS), () -> term = new Term());
                    });
        }

        @Override
        public void onFolderChanged(MailboxId mailbox, long folderId) {}

        @Override
        public void onLeaderStart(ShardWriter shard, long number) {
            engine.onLeaderStart(number);
        }

        @Override
        public void onLeaderStop() {
            engine.onLeaderStop();
        }

        void stop() {
            if (!stopped) {
                stopped = true;
                machine.onLeaderStop();
                machine.close();
            }
        }

        CompletableFuture<Object> log(Command.Builder command) {
            Entry entry = Entry.newBuilder()
                    .setFeatureLevel(FeatureLevel.LATEST.getNumber())
                    .setTimeMs(events.getTimeMs())
                    .addCommands(command)
                    .build();
            return leader.getGroup()
                    .propose(entry.toByteString(), entry)
                    .thenCompose(results -> results.getFirst() instanceof RuntimeException failure
                            ? failedFuture(failure)
                            : completedFuture(results.getFirst()));
        }

        @Override
        @SuppressWarnings("unchecked") // The result is what ShardUndo.apply returned.
        public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
            return log(Command.newBuilder().setUndo(command)).thenApply(result -> (List<CutoverOutcome>) result);
        }

        @Override
        public int getShard() {
            return number;
        }

        @Override
        public NodeAddress getNodeAddress() {
            return new NodeAddress("simulated", 1);
        }

        @Override
        public long getTimeMs() {
            return events.getTimeMs();
        }

        @Override
        public CompletableFuture<Void> readBarrier() {
            return leader.getGroup().readBarrier();
        }

        @Override
        public ShardView openView() {
            return new ShardView(database.openSnapshot());
        }

        @Override
        public CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout) {
            holdEndsMs.put(mailbox, events.getTimeMs() + timeout.toMillis());
            return readBarrier();
        }

        @Override
        public void releaseWrites(MailboxId mailbox) {
            holdEndsMs.remove(mailbox);
        }

        @Override
        public void setWritesRefused(MailboxId mailbox, boolean refused) {
            // A refusal only hastens a cutover, and the simulated clients stop by themselves.
        }

        @Override
        public List<NodeAddress> listFollowers() {
            return List.of(new NodeAddress("follower", 1));
        }

        @Override
        public CompletableFuture<ByteString> callFollower(NodeAddress address, ByteString request, Duration timeout) {
            boolean losesResponse = events.getRandom().nextInt(4) == 0;
            return follower.handleLeaderCall(request)
                    .thenCompose(response ->
                            losesResponse ? failedFuture(new TimeoutException()) : completedFuture(response));
        }

        @Override
        public void reportIfCorrupt(Throwable failure) {}
    }
}
