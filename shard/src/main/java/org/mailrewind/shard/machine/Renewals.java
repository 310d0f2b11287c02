package org.mailrewind.shard.machine;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.store.HistoryGap;

/** Compares the UIDVALIDITY values of two histories of one shard. */
public final class Renewals {
    private Renewals() {}

    /** Returns the bound of {@code gaps}, which is the default instance if none of them is a renewal. */
    public static RenewalBound computeBound(List<HistoryGap> gaps) {
        RenewalBound bound = RenewalBound.getDefaultInstance();
        RenewalBound.Builder total = RenewalBound.newBuilder();
        for (HistoryGap gap : gaps) {
            total.setSkippedCount(total.getSkippedCount() + gap.skippedUidValidityCount())
                    .setMinValue(gap.advanceUidValidity(total.getMinValue()));
            bound = gap.renewsUidValidity() ? total.build() : bound;
        }
        return bound;
    }

    /** Returns how many values a renewal at {@code timeMs} after {@code gaps} must skip to exceed {@code witnessed}. */
    public static long countSkippedValues(List<HistoryGap> gaps, long timeMs, RenewalBound witnessed) {
        RenewalBound own = computeBound(gaps);
        long missingCount = Math.max(
                witnessed.getSkippedCount() - own.getSkippedCount(),
                witnessed.getMinValue() - Math.max(own.getMinValue(), TimeUnit.MILLISECONDS.toSeconds(timeMs)));
        return Math.max(
                HistoryGap.countSkippedUidValidities(gaps, timeMs),
                missingCount + HistoryGap.MIN_SKIPPED_UID_VALIDITY_COUNT);
    }
}
