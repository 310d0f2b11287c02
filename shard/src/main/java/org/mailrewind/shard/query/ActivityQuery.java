package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.mailrewind.client.proto.ActivityCount;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.GetActivity;
import org.mailrewind.client.proto.SymbolWeights;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.ActivityKind;
import org.mailrewind.store.ActivityTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/** Sums one page of the {@link ActivityTable} into the requested buckets. */
final class ActivityQuery {
    private static final int MAX_PAGE_ROW_COUNT = 100_000;
    private static final int MAX_SAMPLE_COUNT_PER_BUCKET = 16;
    private static final int MAX_SYMBOL_COUNT_PER_EMAIL = 200;

    /** rspamd prints each symbol as {@code NAME(WEIGHT)[OPTIONS];}. */
    private static final Pattern SYMBOL = Pattern.compile(";\\s*([A-Za-z0-9_]{1,64})\\((-?\\d{1,6}\\.\\d{1,6})\\)");

    private record Key(String name, int bucketIndex) {}

    private final ShardReader shard;
    private final GetActivity request;
    private final Set<String> domains;
    private final int[] sampleCounts;
    private final Map<Key, ActivityCount.Builder> counts = new HashMap<>();
    private final Map<Key, DoubleSummaryStatistics> weights = new HashMap<>();
    private final ControlResponse.Builder response = ControlResponse.newBuilder();
    private int rowCount;
    private long lastStartMs;

    private ActivityQuery(ShardReader shard, GetActivity request) {
        this.shard = shard;
        this.request = request;
        this.domains = Set.copyOf(request.getDomainsList());
        this.sampleCounts = new int[request.getBucketBoundsMsCount()];
    }

    static ControlResponse run(ShardReader shard, GetActivity request, ByteString page) {
        ActivityQuery query = new ActivityQuery(shard, request);
        List<Long> boundsMs = request.getBucketBoundsMsList();
        long sinceMs = page.isEmpty() ? boundsMs.getFirst() : Long.parseLong(page.toStringUtf8());
        new ActivityTable(shard).visitBuckets(sinceMs, boundsMs.getLast(), query::visitRow);
        query.counts.values().forEach(query.response::addActivityCounts);
        query.weights.forEach((key, statistics) -> query.response.addSymbolWeights(SymbolWeights.newBuilder()
                .setSymbol(key.name())
                .setBucketIndex(key.bucketIndex())
                .setSampleCount((int) statistics.getCount())
                .setMinWeight(statistics.getMin())
                .setMaxWeight(statistics.getMax())));
        return query.response.build();
    }

    private boolean visitRow(ActivityTable.Bucket row) {
        if (++rowCount > MAX_PAGE_ROW_COUNT && row.startMs() != lastStartMs) {
            response.setNextPage(ByteString.copyFromUtf8(Long.toString(row.startMs())));
            return false;
        }
        lastStartMs = row.startMs();
        int searchResult = Collections.binarySearch(request.getBucketBoundsMsList(), row.startMs());
        int bucketIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
        if (request.getIncludesSum()) {
            addCounts(new Key("", bucketIndex), row);
        }
        if (domains.isEmpty() || domains.contains(row.domain())) {
            addCounts(new Key(row.domain(), bucketIndex), row);
            for (ActivityTable.Sample sample : row.samples()) {
                if (request.getIncludesSymbols() && sampleCounts[bucketIndex]++ < MAX_SAMPLE_COUNT_PER_BUCKET) {
                    addSymbols(sample, bucketIndex);
                }
            }
        }
        return true;
    }

    private void addCounts(Key key, ActivityTable.Bucket row) {
        List<Long> zeros = Collections.nCopies(row.counts().length, 0L);
        ActivityCount.Builder sum = counts.computeIfAbsent(
                key,
                _ -> ActivityCount.newBuilder()
                        .setDomain(key.name())
                        .setBucketIndex(key.bucketIndex())
                        .addAllCounts(zeros)
                        .addAllSourceMasks(zeros));
        for (ActivityKind kind : ActivityKind.values()) {
            int index = kind.getIndex();
            sum.setCounts(index, sum.getCounts(index) + kind.limitCount(row.counts()[index], row.sourceMasks()[index]));
            sum.setSourceMasks(index, sum.getSourceMasks(index) | row.sourceMasks()[index]);
        }
    }

    private void addSymbols(ActivityTable.Sample sample, int bucketIndex) {
        StoredMailbox mailbox = shard.findMailbox(sample.mailbox());
        if (mailbox == null || mailbox.getEmails().find(sample.email()) == null) {
            return;
        }
        HeaderBlock header = HeaderBlock.of(mailbox.getEmails().readHeader(sample.email()));
        SYMBOL.matcher(Objects.requireNonNullElse(header.findText("X-Spamd-Result"), ""))
                .results()
                .limit(MAX_SYMBOL_COUNT_PER_EMAIL)
                .forEach(match -> weights.computeIfAbsent(
                                new Key(match.group(1), bucketIndex), _ -> new DoubleSummaryStatistics())
                        .accept(Double.parseDouble(match.group(2))));
    }
}
