package org.mailrewind.shard.filter;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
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

    /** Calls {@code filter} with the results that are known for the email with {@code fingerprint}. */
    public <T> T runFilter(ByteString fingerprint, Function<BodyTestResults, T> filter) {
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
        resultsByFingerprint.put(fingerprint, results);
        int resultCount = resultsByFingerprint.values().stream()
                .mapToInt(BodyTestResults::getResultCount)
                .sum();
        while (resultsByFingerprint.size() > 1
                && (resultsByFingerprint.size() > MAX_EMAIL_COUNT || resultCount > MAX_RESULT_COUNT)) {
            resultCount -= resultsByFingerprint.pollFirstEntry().getValue().getResultCount();
        }
    }
}
