package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.jraft.LibraryOptions;
import org.mailrewind.raft.jraft.PatchedNodeImpl;

/** The commands that one replica has proposed and not yet answered. Every one of them is answered in the end. */
public final class Proposals<A, R> {
    public static final int MAX_PENDING_COUNT = 1024;
    /** Half of the followers' bound, which also has to hold the entries that they do not yet know to be committed. */
    private static final long MAX_PENDING_BYTES = LibraryOptions.MAX_UNAPPLIED_BYTES / 2;

    private final PatchedNodeImpl node;
    private final GroupExecutor executor;
    private final Set<Proposal> pending = ConcurrentHashMap.newKeySet();
    private final AtomicLong pendingBytes = new AtomicLong();
    private volatile boolean closed;

    public Proposals(PatchedNodeImpl node, GroupExecutor executor) {
        this.node = node;
        this.executor = executor;
    }

    public CompletableFuture<R> submit(ByteString command, @Nullable A attachment, long term) {
        Proposal proposal = new Proposal(command, attachment);
        pending.add(proposal);
        if (pendingBytes.getAndAdd(command.size()) > MAX_PENDING_BYTES || pending.size() > MAX_PENDING_COUNT) {
            proposal.fail(
                    Reason.OVERLOADED,
                    "more than " + MAX_PENDING_COUNT + " proposals or " + MAX_PENDING_BYTES + " bytes are pending");
        } else if (closed) {
            proposal.fail(Reason.NOT_LEADER, "the replica has stopped");
        } else {
            ByteBuffer data = command.asReadOnlyByteBuffer();
            if (!executor.isIdle() || !node.tryAppendCommand(data, term, proposal, proposal::refuse)) {
                executor.execute(() -> node.appendCommand(data, term, proposal, proposal::refuse));
            }
        }
        return proposal.future;
    }

    public boolean isEmpty() {
        return pending.isEmpty();
    }

    /** Fails the proposals whose callbacks the library dropped when it stopped. */
    public void close() {
        closed = true;
        pending.forEach(proposal -> proposal.fail(Reason.OUTCOME_UNKNOWN, "the replica has stopped"));
    }

    public final class Proposal implements Closure {
        private final ByteString command;
        private final @Nullable A attachment;
        private final CompletableFuture<R> future = new CompletableFuture<>();
        private @Nullable R result;

        private Proposal(ByteString command, @Nullable A attachment) {
            this.command = command;
            this.attachment = attachment;
        }

        public void applyTo(StateMachine<A, R> stateMachine, long index) {
            result = stateMachine.apply(index, command, attachment);
        }

        public void complete() {
            release();
            future.complete(result);
        }

        /** The library calls this only when it drops an entry that is already in the log. */
        @Override
        public void run(Status status) {
            fail(Reason.OUTCOME_UNKNOWN, String.valueOf(status.getErrorMsg()));
        }

        private void refuse(Reason reason) {
            fail(reason, reason == Reason.OVERLOADED ? "too many bytes are unapplied" : "the leadership has ended");
        }

        private void fail(Reason reason, String cause) {
            release();
            future.completeExceptionally(new RaftException(reason, "group " + node.getGroupId() + ": " + cause));
        }

        private void release() {
            if (pending.remove(this)) {
                pendingBytes.addAndGet(-command.size());
            }
        }
    }
}
