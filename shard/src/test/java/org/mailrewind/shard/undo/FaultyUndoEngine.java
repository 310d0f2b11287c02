package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.extension.ShardContext;
import org.mailrewind.shard.extension.ShardExtension;
import org.mailrewind.shard.extension.ShardTransaction;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.store.ShardView;

/** The real undo engine, on a replica whose calls fail on demand. */
final class FaultyUndoEngine implements ShardExtension.Factory<List<CutoverOutcome>> {
    /** Each fails one hold. */
    final Queue<RuntimeException> holdFailures = new ConcurrentLinkedQueue<>();

    final AtomicLong appliedBytes = new AtomicLong();

    /** If set, it fails every command that would cut a mailbox over. */
    volatile RuntimeException cutoverFailure;

    /** If set, it fails every read barrier. */
    volatile RuntimeException barrierFailure;

    /** Runs after each undo command, on the apply thread. */
    volatile Consumer<ShardTransaction> observer = _ -> {};

    private final UndoService service;

    FaultyUndoEngine(UndoService service) {
        this.service = service;
    }

    @Override
    public ShardExtension<List<CutoverOutcome>> create(ShardContext<List<CutoverOutcome>> context) {
        ShardExtension<List<CutoverOutcome>> engine = service.create(new Context(context));
        return new ShardExtension<>() {
            @Override
            public List<CutoverOutcome> apply(ByteString command, ShardTransaction transaction) {
                appliedBytes.addAndGet(command.size());
                List<CutoverOutcome> outcomes = engine.apply(command, transaction);
                observer.accept(transaction);
                return outcomes;
            }

            @Override
            public CompletableFuture<ControlResponse> handle(ControlRequest request) {
                return engine.handle(request);
            }

            @Override
            public CompletableFuture<ByteString> handleLeaderCall(ByteString request) {
                return engine.handleLeaderCall(request);
            }

            @Override
            public void close() {
                engine.close();
            }

            @Override
            public void onLeaderStart(long term) {
                engine.onLeaderStart(term);
            }

            @Override
            public void onLeaderStop() {
                engine.onLeaderStop();
            }
        };
    }

    private final class Context implements ShardContext<List<CutoverOutcome>> {
        private final ShardContext<List<CutoverOutcome>> replica;

        Context(ShardContext<List<CutoverOutcome>> replica) {
            this.replica = replica;
        }

        @Override
        public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
            RuntimeException failure = cutoverFailure;
            return failure != null
                            && UndoRows.parse(UndoCommand.parser(), command).hasCutovers()
                    ? CompletableFuture.failedFuture(failure)
                    : replica.propose(command);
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
            return replica.listFollowers();
        }

        @Override
        public CompletableFuture<ByteString> callFollower(NodeAddress address, ByteString request, Duration timeout) {
            return replica.callFollower(address, request, timeout);
        }

        @Override
        public void reportIfCorrupt(Throwable failure) {
            replica.reportIfCorrupt(failure);
        }
    }
}
