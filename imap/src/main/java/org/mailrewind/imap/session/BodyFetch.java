package org.mailrewind.imap.session;

import java.time.Duration;
import org.mailrewind.client.UidSet;

/** A FETCH that returned the body of one message only. Undo rule 6 takes a \Seen that follows it for an opening. */
record BodyFetch(long uid, long timeNanos) {
    /** Exceeds the delay with which clients mark a displayed message. An older fetch may have been a download. */
    static final Duration MAX_AGE = Duration.ofMinutes(1);

    /** Returns whether a write to {@code uids} at {@code nowNanos} names just this message, within {@code MAX_AGE}. */
    boolean matchesWrite(UidSet uids, long nowNanos) {
        return uids.size() == 1 && uids.contains(uid) && nowNanos - timeNanos <= MAX_AGE.toNanos();
    }
}
