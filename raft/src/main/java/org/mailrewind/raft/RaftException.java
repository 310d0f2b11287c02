package org.mailrewind.raft;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** The failure of an operation on a {@link RaftGroup}. It has no stack trace, because refusals are routine. */
public final class RaftException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Except for {@link #OUTCOME_UNKNOWN}, the proposal was not logged and will never apply. All are retryable. */
    public enum Reason {
        /** This replica is not a serving leader: it is a follower, fenced, transferring leadership or stopped. */
        NOT_LEADER,
        /** The bound on pending work is reached, or another membership change is in progress. */
        OVERLOADED,
        /** The log's file system is below its free-space reserve. */
        DISK_FULL,
        /** Leadership ended or the replica stopped after the operation began. It may still take effect. */
        OUTCOME_UNKNOWN
    }

    private final Reason reason;
    private final transient @Nullable NodeAddress leaderHint;

    public RaftException(Reason reason, String message) {
        this(reason, message, null);
    }

    public RaftException(Reason reason, String message, @Nullable NodeAddress leaderHint) {
        super(message, null, false, false);
        this.reason = reason;
        this.leaderHint = leaderHint;
    }

    /** Finds the {@code RaftException} in a chain of causes, such as that of a {@code CompletionException}. */
    public static Optional<RaftException> findIn(@Nullable Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof RaftException found) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns the node that this replica believes to be the leader, if it is another node. */
    public Optional<NodeAddress> getLeaderHint() {
        return Optional.ofNullable(leaderHint);
    }

    /** Returns false if the proposal certainly did not apply and never will. */
    public boolean isOutcomeUnknown() {
        return reason == Reason.OUTCOME_UNKNOWN;
    }
}
