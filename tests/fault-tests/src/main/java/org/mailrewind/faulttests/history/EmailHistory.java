package org.mailrewind.faulttests.history;

import java.util.List;

/**
 * One email and the writes to it, starting with its creation. The writes are sequential, and no acknowledged write
 * follows one that was not acknowledged, so the email's possible states are the prefixes of this list.
 *
 * @param hasUnansweredAttempt whether an attempt to create the email got no reply, and so may arrive at any later time
 */
public record EmailHistory(
        String subject, EmailKind kind, long bodyChecksum, boolean hasUnansweredAttempt, List<Write> writes) {
    public Write getCreation() {
        return writes.getFirst();
    }

    /** Returns when the email may have got its verdict. A late repeat of discarded mail gets one of its own. */
    Interval getFilteringPeriod() {
        Write creation = getCreation();
        boolean unbounded =
                creation.outcome() == Outcome.UNKNOWN || (hasUnansweredAttempt && kind == EmailKind.DISCARDED);
        return unbounded
                ? new Interval(creation.interval().startNanos(), Repair.NEVER.startNanos() - 1)
                : creation.interval();
    }

    public boolean isFullyAcknowledged() {
        return writes.getLast().outcome() == Outcome.ACKNOWLEDGED;
    }

    /** Returns whether the last write got no reply, and must apply to all or none of its several messages. */
    public boolean endsWithUnansweredAtomicWrite() {
        Write last = writes.getLast();
        return last.outcome() == Outcome.UNKNOWN
                && last.verb() != Write.Verb.CREATE
                && last.targetCount() > 1
                && last.targetCount() <= Write.MAX_ATOMIC_MESSAGE_COUNT;
    }

    /** Returns the length of the shortest prefix that {@code read} may show. */
    public int countAcknowledgedWrites(Interval read) {
        int count = 0;
        for (Write write : writes) {
            if (write.outcome() == Outcome.ACKNOWLEDGED && write.interval().precedes(read)) {
                count++;
            }
        }
        return count;
    }

    /** Returns the length of the longest prefix that {@code read} may show. */
    public int countPossibleWrites(Interval read) {
        int count = 0;
        for (Write write : writes) {
            boolean possible = write.outcome() == Outcome.ACKNOWLEDGED || write.outcome() == Outcome.UNKNOWN;
            if (possible && !read.precedes(write.interval())) {
                count++;
            }
        }
        return count;
    }
}
