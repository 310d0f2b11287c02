package org.mailrewind.admin.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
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
    /** By index in {@link #changes}, the range before each change that has not ended. */
    private final NavigableMap<Integer, SymbolWeights> earlierRangesByIndex = new TreeMap<>();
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
        double lowWeight = reference.getMinWeight() - getMargin(reference);
        double highWeight = reference.getMaxWeight() + getMargin(reference);
        if (reference.getSampleCount() < MIN_SAMPLE_COUNT || isNear(bucket, reference)) {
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

    private static double getMargin(SymbolWeights range) {
        return Math.max(MIN_WEIGHT_DIFFERENCE, range.getMaxWeight() - range.getMinWeight());
    }

    private static boolean isNear(SymbolWeights weights, SymbolWeights range) {
        return weights.getMinWeight() > range.getMinWeight() - getMargin(range)
                && weights.getMaxWeight() < range.getMaxWeight() + getMargin(range);
    }

    /** A return to the weights before a change ends it and all later ones. Any other step is a further change. */
    private void recordStep(SymbolWeights after) {
        long firstSeenMs = timeline.getStartMs(after.getBucketIndex());
        double weight = getExtremeWeight(after);
        Optional<Integer> firstEndedIndex = earlierRangesByIndex.entrySet().stream()
                .filter(entry -> isNear(after, entry.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
        if (firstEndedIndex.isPresent()) {
            Map<Integer, SymbolWeights> ended = earlierRangesByIndex.tailMap(firstEndedIndex.get());
            for (int index : ended.keySet()) {
                Change.Weight open = changes.get(index);
                changes.set(
                        index,
                        new Change.Weight(
                                open.symbol(),
                                open.startMs(),
                                open.firstSeenMs(),
                                firstSeenMs,
                                open.before(),
                                open.after()));
            }
            ended.clear();
            return;
        }
        earlierRangesByIndex.put(changes.size(), reference);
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
