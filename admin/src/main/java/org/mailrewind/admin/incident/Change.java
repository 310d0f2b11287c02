package org.mailrewind.admin.incident;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ActivityKind;

/** A step in one measured value. Its times are the bounds of buckets, so they are approximate. */
public sealed interface Change {
    long startMs();

    /** When the value stepped back, or null. */
    @Nullable
    Long endMs();

    double before();

    double after();

    /**
     * A step in the share of one kind of event.
     *
     * @param domain empty for the sum of all domains
     * @param safeStartMs a time that precedes the step with some margin
     * @param isSustained the new share has lasted long enough to be reported without a known cause
     * @param hasPreviousDay the previous day had enough mail for a comparison
     */
    record Share(
            String domain,
            ActivityKind kind,
            long startMs,
            long safeStartMs,
            @Nullable Long endMs,
            double before,
            double after,
            boolean isSustained,
            boolean hasPreviousDay)
            implements Change {}

    /** A step in a scanner symbol's weight, after {@code startMs}, when the old weight was last seen alone. */
    record Weight(
            String symbol,
            long startMs,
            long firstSeenMs,
            @Nullable Long endMs,
            double before,
            double after) implements Change {}
}
