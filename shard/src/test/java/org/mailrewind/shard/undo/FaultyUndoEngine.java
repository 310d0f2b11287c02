package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;

/** The real undo engine, on a replica whose calls fail on demand. */
final class FaultyUndoEngine implements ShardUndo.Factory {
    /** Each fails one hold. */
    final Queue<RuntimeException> holdFailures = new ConcurrentLinkedQueue<>();

    /** Each runs just before one command that would cut a mailbox over. */
    final Queue<Runnable> racingWrites = new ConcurrentLinkedQueue<>();

    final AtomicLong appliedBytes = new AtomicLong();

    /** If set, it fails every command that would cut a mailbox over. */
    volatile RuntimeException cutoverFailure;

    /** If set, it fails every read barrier. */
    volatile RuntimeException barrierFailure;

    /** Runs after each undo command, before the engine learns its outcome. */
    volatile Consumer<ShardView> observer = _ -> {};

    /** If set, a follower on this service reads the leader's own store. */
    volatile UndoService followerService;

    final AtomicLong followerTaskCount = new AtomicLong();

    /** The replica without any fault. */
    volatile ShardContext context;

    private final UndoService service;
    private ShardUndo follower;

    FaultyUndoEngine(UndoService service) {
        this.service = service;
    }

    @Override
    public ShardUndo create(ShardContext context) {
        this.context = context;
        return service.create(new Context(context));
    }

    void closeFollower() {
        if (follower != null) {
            follower.close();
        }
    }

    private final class Context implements ShardContext {
        private final ShardContext replica;

        Context(ShardContext replica) {
            this.replica = replica;
        }

        @Override
        public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
            RuntimeException failure = cutoverFailure;
            boolean cutsOver = UndoRows.parse(UndoCommand.parser(), command).getParts().getPartsList().stream()
                    .anyMatch(part -> !part.getTotals().isEmpty());
            Runnable write = cutsOver ? racingWrites.poll() : null;
            if (write != null) {
                write.run();
            }
            return failure != null && cutsOver
                    ? CompletableFuture.failedFuture(failure)
                    : replica.propose(command).thenApply(outcomes -> {
                        appliedBytes.addAndGet(command.size());
                        try (ShardView view = replica.openView()) {
                            observer.accept(view);
                        }
                        return outcomes;
                    });
        }

        @Override
        public CompletableFuture<Void> readBarrier() {
            RuntimeException failure = barrierFailure;
            return failure != null ? CompletableFuture.failedFuture(failure) : replica.readBarrier();
        }

        @Override
        public CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout) {
            RuntimeException failure = holdFailures.poll();
            return failure != null ? CompletableFuture.failedFuture(failure) : replica.holdWrites(mailbox, timeout);
        }

        @Override
        public void releaseWrites(MailboxId mailbox) {
            replica.releaseWrites(mailbox);
        }

        @Override
        public void setWritesRefused(MailboxId mailbox, boolean refused) {
            replica.setWritesRefused(mailbox, refused);
        }

        @Override
        public int getShard() {
            return replica.getShard();
        }

        @Override
        public NodeAddress getNodeAddress() {
            return replica.getNodeAddress();
        }

        @Override
        public long getTimeMs() {
            return replica.getTimeMs();
        }

        @Override
        public ShardView openView() {
            return replica.openView();
        }

        @Override
        public List<NodeAddress> listFollowers() {
            return followerService == null ? List.of() : List.of(NodeAddress.parse("follower:1"));
        }

        @Override
        public CompletableFuture<ByteString> callFollower(NodeAddress address, ByteString request, Duration timeout) {
            follower = follower == null ? followerService.create(replica) : follower;
            followerTaskCount.incrementAndGet();
            return follower.handleLeaderCall(request);
        }

        @Override
        public void reportIfCorrupt(Throwable failure) {
            replica.reportIfCorrupt(failure);
        }
    }
}
