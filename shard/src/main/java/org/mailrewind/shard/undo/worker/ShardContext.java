package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.store.ShardView;

/**
 * One replica, as its undo engine sees it. Thread-safe. Futures complete on the apply thread or an I/O
 * thread, so their callbacks must not block; they fail with {@code RaftException} or what the command threw.
 */
public interface ShardContext {
    int getShard();

    NodeAddress getNodeAddress();

    /** Returns the leader's clock, in epoch milliseconds. */
    long getTimeMs();

    /**
     * Logs a command, in an entry that it may share with others. A command should stay under 192 KiB and apply within
     * a few milliseconds, because live requests queue behind it. When the future completes, new views hold its effects.
     */
    CompletableFuture<List<CutoverOutcome>> propose(ByteString command);

    /** Returns whether this replica has just applied a batch that delayed live writes noticeably. */
    default boolean hasRecentLongBatch() {
        return false;
    }

    /** Completes once a new view holds every entry committed before this call. */
    CompletableFuture<Void> readBarrier();

    /** See {@link org.mailrewind.raft.RaftGroup#learnCommit}. */
    default void learnCommit(long term, long index) {}

    /** Opens a consistent view of the local state, whose scans bypass the block cache. It costs microseconds. */
    ShardView openView();

    /**
     * Queues the mailbox's new writes and logged fetches until {@link #releaseWrites} or the timeout.
     *
     * @return a future that completes when the writes accepted earlier have applied
     */
    CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout);

    void releaseWrites(MailboxId mailbox);

    /** Starts or stops refusing the mailbox's client writes with a retryable error. */
    void setWritesRefused(MailboxId mailbox, boolean refused);

    /** Returns whether the mailbox's user appears to be logged in. A commit starts with those mailboxes. */
    default boolean hasActiveSession(MailboxId mailbox) {
        return false;
    }

    /** Returns the shard's other voters. */
    List<NodeAddress> listFollowers();

    /** Calls the undo engine on another replica, at most once. */
    CompletableFuture<ByteString> callFollower(NodeAddress follower, ByteString request, Duration timeout);

    /** Takes the replica out of service if {@code failure} was caused by corrupt data. */
    void reportIfCorrupt(Throwable failure);

    /** Names the mailbox in the node's warnings, if it has any, so that an operator can skip it. */
    default void reportSlowFilter(Address address) {}
}
