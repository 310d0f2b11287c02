package org.mailrewind.admin.incident;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mailrewind.client.proto.ActivityCount;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.SymbolWeights;

/** The sum of the shards' answers for one {@link Timeline}. */
public final class Activity {
    final Timeline timeline;
    /** By domain, then by bucket index. */
    final Map<String, Map<Integer, ActivityCount>> counts = new TreeMap<>();
    /** By symbol, then by bucket index. */
    final Map<String, NavigableMap<Integer, SymbolWeights>> weights = new TreeMap<>();

    public Activity(Timeline timeline) {
        this.timeline = timeline;
    }

    public void addPage(ControlResponse page) {
        for (ActivityCount count : page.getActivityCountsList()) {
            counts.computeIfAbsent(count.getDomain(), _ -> new HashMap<>())
                    .merge(count.getBucketIndex(), count, Activity::mergeCounts);
        }
        for (SymbolWeights range : page.getSymbolWeightsList()) {
            weights.computeIfAbsent(range.getSymbol(), _ -> new TreeMap<>())
                    .merge(range.getBucketIndex(), range, Activity::mergeWeights);
        }
    }

    static SymbolWeights mergeWeights(SymbolWeights first, SymbolWeights second) {
        return first.toBuilder()
                .setSampleCount(first.getSampleCount() + second.getSampleCount())
                .setMinWeight(Math.min(first.getMinWeight(), second.getMinWeight()))
                .setMaxWeight(Math.max(first.getMaxWeight(), second.getMaxWeight()))
                .build();
    }

    private static ActivityCount mergeCounts(ActivityCount first, ActivityCount second) {
        ActivityCount.Builder sum = first.toBuilder();
        for (int index = 0; index < first.getCountsCount(); index++) {
            sum.setCounts(index, first.getCounts(index) + second.getCounts(index));
            sum.setSourceMasks(index, first.getSourceMasks(index) | second.getSourceMasks(index));
        }
        return sum.build();
    }
}
