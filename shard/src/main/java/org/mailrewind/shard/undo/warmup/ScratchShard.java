package org.mailrewind.shard.undo.warmup;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;

/** A shard without a log or clients. Its commands and its undo engine's tasks run on the calling thread. */
final class ScratchShard implements ShardContext, AutoCloseable {
    private static final long SEGMENT_BUDGET_BYTES = 64 << 20;

    private final Database database;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final ShardUndo engine;
    private final ShardStateMachine machine;
    private long timeMs = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    ScratchShard(Database database) {
        this.database = database;
        engine =
                new UndoService(new UndoOptions(1, Long.MAX_VALUE), tasks::add, new SimpleMeterRegistry()).create(this);
        machine = new ShardStateMachine(database, engine::apply, (_, _) -> {}, Runnable::run);
        engine.onLeaderStart(1);
    }

    /** Applies one command as an entry, and throws what rolled it back. */
    Object applyCommand(Command.Builder command) {
        timeMs += 700;
        Entry entry = Entry.newBuilder()
                .setFeatureLevel(FeatureLevel.LATEST.getNumber())
                .setTimeMs(timeMs)
                .addCommands(command)
                .build();
        long index = machine.getAppliedIndex() + 1;
        Object result = machine.apply(index, entry.toByteString(), null).getFirst();
        machine.endBatch(index);
        if (result instanceof RuntimeException failure) {
            throw failure;
        }
        return result;
    }

    void buildReplaySegment() throws IOException {
        try (ShardView view = openView()) {
            SegmentBuilder.updateSegments(view, 1, SEGMENT_BUDGET_BYTES);
        }
    }

    /** Runs the directive's step until it is done or blocked. */
    UndoProgress runStep(UndoDirective.Builder directive) throws InterruptedException {
        while (true) {
            CompletableFuture<ControlResponse> response = engine.handle(
                    ControlRequest.newBuilder().setDirectUndo(directive).build());
            while (!response.isDone() || !tasks.isEmpty()) {
                tasks.take().run();
            }
            UndoProgress progress = response.join().getUndoProgress();
            if (progress.getDone() || progress.getBlocked()) {
                return progress;
            }
            Thread.sleep(1);
        }
    }

    @Override
    @SuppressWarnings("unchecked") // The result is what ShardUndo.apply returned.
    public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
        return CompletableFuture.supplyAsync(
                () -> (List<CutoverOutcome>) applyCommand(Command.newBuilder().setUndo(command)), tasks::add);
    }

    @Override
    public ShardView openView() {
        return new ShardView(database.openBulkSnapshot(), machine.getReplaySegments());
    }

    @Override
    public int getShard() {
        return -1;
    }

    @Override
    public NodeAddress getNodeAddress() {
        return new NodeAddress("warm-up.invalid", 1);
    }

    @Override
    public long getTimeMs() {
        return timeMs;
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
    public List<NodeAddress> listFollowers() {
        return List.of();
    }

    @Override
    public CompletableFuture<ByteString> callFollower(NodeAddress follower, ByteString request, Duration timeout) {
        throw new IllegalArgumentException(follower + " is not a follower");
    }

    @Override
    public void reportIfCorrupt(Throwable failure) {}

    @Override
    public void close() {
        engine.onLeaderStop();
        engine.close();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        machine.close();
    }
}
