package org.mailrewind.admin.incident;

import java.util.BitSet;
import java.util.Map;
import org.mailrewind.client.proto.ActivityCount;
import org.mailrewind.model.ActivityKind;

/**
 * One kind of event as a share of one domain's deliveries, over time. Mail arrives in bursts, so the counts are reduced to the
 * number of independent trials that they are worth.
 */
final class ShareSeries {
    /** However many deliveries a minute has, they count as at most this many trials. Corrections are far rarer than verdicts. */
    private static final double MAX_VERDICT_TRIALS_PER_MINUTE = 60;

    private static final double MAX_CORRECTION_TRIALS_PER_MINUTE = 2000;

    /** {@code eventCount} of {@code trialCount} trials had the event. */
    record Window(double eventCount, double trialCount) {
        double getShare() {
            return eventCount / trialCount;
        }

        Window subtract(Window part) {
            return new Window(eventCount - part.eventCount, trialCount - part.trialCount);
        }

        /** Half an event is added to each side, so that the result is finite. */
        double getLogOdds() {
            return Math.log((eventCount + 0.5) / (trialCount - eventCount + 0.5));
        }

        /** Returns the G statistic for the hypothesis that both windows have the same share. */
        double computeDeviance(Window other) {
            Window pooled = new Window(eventCount + other.eventCount, trialCount + other.trialCount);
            return 2 * (computeLogLikelihood() + other.computeLogLikelihood() - pooled.computeLogLikelihood());
        }

        private double computeLogLikelihood() {
            return computeTerm(eventCount) + computeTerm(trialCount - eventCount);
        }

        private double computeTerm(double count) {
            return count <= 0 ? 0 : count * Math.log(count / trialCount);
        }
    }

    private final Timeline timeline;
    private final ActivityKind kind;
    private final double[] cumulativeEventCounts;
    private final double[] cumulativeTrialCounts;
    private final long[] sourceMasks;

    /** The buckets in {@code omittedIndexes} count as empty. */
    ShareSeries(Activity activity, String domain, ActivityKind kind, BitSet omittedIndexes) {
        this.timeline = activity.timeline;
        this.kind = kind;
        int bucketCount = activity.timeline.getBucketCount();
        cumulativeEventCounts = new double[bucketCount + 1];
        cumulativeTrialCounts = new double[bucketCount + 1];
        sourceMasks = new long[bucketCount];
        Map<Integer, ActivityCount> buckets = activity.counts.getOrDefault(domain, Map.of());
        for (int index = 0; index < bucketCount; index++) {
            ActivityCount bucket = buckets.get(index);
            Window window = new Window(0, 0);
            if (bucket != null && !omittedIndexes.get(index)) {
                window = weighBucket(bucket, activity.timeline.getDurationMs(index, index + 1));
                sourceMasks[index] = bucket.getSourceMasks(kind.getIndex());
            }
            cumulativeEventCounts[index + 1] = cumulativeEventCounts[index] + window.eventCount();
            cumulativeTrialCounts[index + 1] = cumulativeTrialCounts[index] + window.trialCount();
        }
    }

    Window getWindow(int startIndex, int endIndex) {
        return new Window(
                cumulativeEventCounts[endIndex] - cumulativeEventCounts[startIndex],
                cumulativeTrialCounts[endIndex] - cumulativeTrialCounts[startIndex]);
    }

    /** Returns the sum of the buckets that lie wholly between the two times. */
    Window getWindowWithin(long startMs, long endMs) {
        int startIndex = Math.min(timeline.countBoundsBefore(startMs), timeline.getBucketCount());
        return getWindow(startIndex, Math.max(startIndex, timeline.countBoundsBefore(endMs + 1) - 1));
    }

    /** Like {@link #getWindow}, but a user's corrections are also limited across buckets. */
    Window getLimitedWindow(int startIndex, int endIndex) {
        Window window = getWindow(startIndex, endIndex);
        if (kind.isVerdict()) {
            return window;
        }
        long sourceMask = 0;
        for (int index = startIndex; index < endIndex; index++) {
            sourceMask |= sourceMasks[index];
        }
        double eventCount = Math.min(window.eventCount(), (double) kind.limitCount(Integer.MAX_VALUE, sourceMask));
        return new Window(eventCount, window.trialCount() - window.eventCount() + eventCount);
    }

    private Window weighBucket(ActivityCount bucket, long widthMs) {
        double trialCount = 0;
        for (ActivityKind other : ActivityKind.values()) {
            trialCount += other.isVerdict() || other == kind ? getLimitedCount(bucket, other) : 0;
        }
        double maxTrialCount = Math.max(0.5, widthMs / 60_000.0)
                * (kind.isVerdict() ? MAX_VERDICT_TRIALS_PER_MINUTE : MAX_CORRECTION_TRIALS_PER_MINUTE);
        double weight = 1 / (1 + trialCount / maxTrialCount);
        return new Window(weight * getLimitedCount(bucket, kind), weight * trialCount);
    }

    private static double getLimitedCount(ActivityCount bucket, ActivityKind kind) {
        return (double) kind.limitCount(bucket.getCounts(kind.getIndex()), bucket.getSourceMasks(kind.getIndex()));
    }
}
