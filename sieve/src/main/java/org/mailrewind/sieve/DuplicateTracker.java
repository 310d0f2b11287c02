package org.mailrewind.sieve;

import java.time.Duration;
import org.mailrewind.mime.ByteRange;

/** Answers one delivery's {@code duplicate} tests (RFC 7352). */
@FunctionalInterface
public interface DuplicateTracker {
    /** The default of {@code :seconds}, and its maximum. */
    Duration MAX_WINDOW = Duration.ofDays(7);

    /** For a delivery that has no earlier ones. */
    DuplicateTracker EMPTY = (_, _, _, _) -> false;

    /**
     * Returns whether an earlier delivery tracked {@code id} under {@code handle} less than {@code window} ago. This
     * delivery tracks it if not, and also if {@code renews}.
     */
    boolean testAndTrack(String handle, ByteRange id, Duration window, boolean renews);

    /** Drops the ids that this delivery would track, because its script has failed (RFC 7352 section 3). */
    default void cancelTracking() {}
}
