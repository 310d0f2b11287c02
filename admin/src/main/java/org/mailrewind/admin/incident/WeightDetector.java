package org.mailrewind.admin.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.SymbolWeights;

/**
 * Finds the times from which every sample of a symbol lies well outside its earlier range. A symbol whose weight depends on the
 * email, such as that of a Bayes classifier, has a wide range and needs a step of that size.
 */
final class WeightDetector {
    private static final int MIN_SAMPLE_COUNT = 5;
    private static final double MIN_WEIGHT_DIFFERENCE = 1;

    private final Timeline timeline;
    private final List<Change.Weight> changes = new ArrayList<>();
    /** The range since the last change. */
    private SymbolWeights reference;
    /** The consecutive buckets that lie wholly outside {@link #reference}. */
    private @Nullable SymbolWeights outliers;
    /** The last bucket that had only weights near {@link #reference}. */
    private int lastOrdinaryIndex;

    private WeightDetector(Timeline timeline, SymbolWeights firstBucket) {
        this.timeline = timeline;
        this.reference = firstBucket;
        this.lastOrdinaryIndex = firstBucket.getBucketIndex();
    }

    static List<Change.Weight> findChanges(Timeline timeline, NavigableMap<Integer, SymbolWeights> buckets) {
        WeightDetector detector =
                new WeightDetector(timeline, buckets.firstEntry().getValue());
        buckets.tailMap(buckets.firstKey(), false).values().forEach(detector::addBucket);
        return detector.changes;
    }

    private void addBucket(SymbolWeights bucket) {
        double margin = Math.max(MIN_WEIGHT_DIFFERENCE, reference.getMaxWeight() - reference.getMinWeight());
        double lowWeight = reference.getMinWeight() - margin;
        double highWeight = reference.getMaxWeight() + margin;
        if (reference.getSampleCount() < MIN_SAMPLE_COUNT
                || (bucket.getMinWeight() > lowWeight && bucket.getMaxWeight() < highWeight)) {
            reference = Activity.mergeWeights(reference, bucket);
            lastOrdinaryIndex = bucket.getBucketIndex();
            outliers = null;
        } else if (bucket.getMinWeight() >= highWeight || bucket.getMaxWeight() <= lowWeight) {
            outliers = outliers == null ? bucket : Activity.mergeWeights(outliers, bucket);
            if (outliers.getSampleCount() >= MIN_SAMPLE_COUNT) {
                recordStep(outliers);
                reference = outliers;
                lastOrdinaryIndex = bucket.getBucketIndex();
                outliers = null;
            }
        } else {
            // Both weights occur while the scanners reload one after another.
            outliers = null;
        }
    }

    private void recordStep(SymbolWeights after) {
        long firstSeenMs = timeline.getStartMs(after.getBucketIndex());
        double weight = getExtremeWeight(after);
        if (!changes.isEmpty() && changes.getLast().endMs() == null) {
            Change.Weight last = changes.getLast();
            if (Math.abs(weight - last.before()) < Math.abs(weight - last.after())) {
                changes.set(
                        changes.size() - 1,
                        new Change.Weight(
                                last.symbol(),
                                last.startMs(),
                                last.firstSeenMs(),
                                firstSeenMs,
                                last.before(),
                                last.after()));
                return;
            }
        }
        changes.add(new Change.Weight(
                after.getSymbol(),
                timeline.getStartMs(lastOrdinaryIndex),
                firstSeenMs,
                null,
                getExtremeWeight(reference),
                weight));
    }

    /** A group's limit or a factor can reduce a symbol's weight, so the extreme is nearest to its configured one. */
    private static double getExtremeWeight(SymbolWeights range) {
        return range.getMaxWeight() >= -range.getMinWeight() ? range.getMaxWeight() : range.getMinWeight();
    }
}
