package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextSignature;
import org.mailrewind.mime.TextSummary;

/** Summarizes emails with the extraction and the searches that body tests use. */
final class TextSummarizer implements TextSummary.Factory {
    static final int MAX_KEY_COUNT = 256;

    private final List<TextQuery.Key> keys;
    private final List<Condition> searches;
    private final ScanPlan plan;
    private final int sourceId;

    TextSummarizer(List<TextQuery.Key> keys) {
        this.keys = keys;
        ScanPlan.Builder builder = new ScanPlan.Builder(_ -> {}, _ -> {});
        sourceId = builder.addSource(new BodySource.Text());
        searches = keys.stream()
                .map(key -> builder.addSubstringTest(
                        sourceId,
                        key.ignoresCase() ? Collation.ASCII_CASEMAP : Collation.OCTET,
                        List.of(ByteRange.of(key.text()))))
                .toList();
        plan = builder.build();
    }

    @Override
    public List<TextQuery.Key> getKeys() {
        return keys;
    }

    @Override
    public TextSummary summarizeEmail(EmailSource email, long sizeBytes, LongConsumer memory) {
        SieveInput input = new SieveInput("", "", sizeBytes, ByteBuffer.allocate(0), email, _ -> false);
        Evaluation evaluation = new Evaluation(plan, input, DecodingVersion.LATEST, memory, null, null);
        BitSet matchedKeys = new BitSet();
        for (int index = 0; index < searches.size(); index++) {
            matchedKeys.set(index, searches.get(index).holds(evaluation));
        }
        return new TextSummary(new TextSignature(evaluation.getValues(sourceId)), matchedKeys);
    }
}
