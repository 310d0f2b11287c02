package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.mailrewind.model.proto.MailboxDiff;

/** Tracks the emails that only one of the two timelines has discarded. */
final class DiscardTracker {
    // Between records, an email is in at most one set. During a record, one that both have discarded is in both.
    private final LongSet live = new LongOpenHashSet(0);
    private final LongSet repaired = new LongOpenHashSet(0);

    boolean isTracked(long emailId) {
        return live.contains(emailId) || repaired.contains(emailId);
    }

    /** Announces that the current record found the email discarded on the live timeline. */
    void loadDiscarded(long emailId) {
        if (!isTracked(emailId)) {
            live.add(emailId);
            repaired.add(emailId);
        }
    }

    boolean isRepairedDiscarded(long emailId) {
        return repaired.contains(emailId);
    }

    void setRepairedDiscarded(long emailId, boolean discarded) {
        if (discarded) {
            repaired.add(emailId);
        } else {
            repaired.remove(emailId);
        }
    }

    /** Sets the live state after the current record, and forgets the email if the timelines agree. */
    void setLiveDiscarded(long emailId, boolean discarded) {
        if (!discarded) {
            live.remove(emailId);
        } else if (repaired.remove(emailId)) {
            live.remove(emailId);
        } else {
            live.add(emailId);
        }
    }

    /** Follows an earlier cutover, which changed only the live timeline. */
    void applyLiveDiff(MailboxDiff diff) {
        diff.getDiscardedEmailsList().forEach(emailId -> setLiveDiscarded(emailId, true));
        for (long emailId : diff.getUndiscardedEmailsList()) {
            loadDiscarded(emailId);
            setLiveDiscarded(emailId, false);
        }
    }

    void addDifferences(MailboxDiff.Builder diff) {
        for (long emailId : sortIds(repaired)) {
            diff.addDiscardedEmails(emailId);
        }
        for (long emailId : sortIds(live)) {
            diff.addUndiscardedEmails(emailId);
        }
    }

    private static long[] sortIds(LongSet ids) {
        long[] sorted = ids.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }
}
