package org.mailrewind.shard.filter;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.sieve.BodyTestResults;

/**
 * Keeps one filter's body test results for the emails on which it was slow. Further recipients and the sender's retries
 * then finish in time, even if the first run outlasted its request. Thread-safe.
 */
public final class BodyTestCache {
    private static final Duration MIN_RUN_DURATION = Duration.ofMillis(50);
    private static final int MAX_EMAIL_COUNT = 1024;
    private static final int MAX_RESULT_COUNT = 4 * BodyTestResults.MAX_RESULT_COUNT;

    private final SequencedMap<ByteString, BodyTestResults> resultsByFingerprint = new LinkedHashMap<>(16, 0.75f, true);

    /** Calls {@code filter} with the results that are known for the email of {@code deliver}. */
    public <T> T runFilter(DeliverEmail deliver, Function<BodyTestResults, T> filter) {
        ByteString stableFingerprint = deliver.getIdentity().getStableFingerprint();
        ByteString fingerprint = stableFingerprint.isEmpty() ? deliver.getFingerprint() : stableFingerprint;
        BodyTestResults results = findOrCreate(fingerprint);
        long startNanos = System.nanoTime();
        T verdict = filter.apply(results);
        if (!fingerprint.isEmpty() && System.nanoTime() - startNanos >= MIN_RUN_DURATION.toNanos()) {
            putResults(fingerprint, results);
        }
        return verdict;
    }

    private synchronized BodyTestResults findOrCreate(ByteString fingerprint) {
        BodyTestResults results = resultsByFingerprint.get(fingerprint);
        return results == null ? new BodyTestResults() : results;
    }

    private synchronized void putResults(ByteString fingerprint, BodyTestResults results) {
        // The fingerprint may be a view of the whole request.
        resultsByFingerprint.put(ByteString.copyFrom(fingerprint.asReadOnlyByteBuffer()), results);
        int resultCount = resultsByFingerprint.values().stream()
                .mapToInt(BodyTestResults::getResultCount)
                .sum();
        while (resultsByFingerprint.size() > 1
                && (resultsByFingerprint.size() > MAX_EMAIL_COUNT || resultCount > MAX_RESULT_COUNT)) {
            resultCount -= resultsByFingerprint.pollFirstEntry().getValue().getResultCount();
        }
    }
}
