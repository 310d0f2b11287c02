package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.mailrewind.model.Sha256;

/**
 * The results of one script's {@code body} tests on one email, by test and expanded keys. They depend on nothing else, so
 * the runs for other recipients and attempts can share them. Thread-safe.
 */
public final class BodyTestResults {
    public static final int MAX_RESULT_COUNT = 16 * 1024;

    private final Map<Long, Boolean> resultsByHash = new HashMap<>();

    public synchronized int getResultCount() {
        return resultsByHash.size();
    }

    /**
     * Two threads may both compute a result, which is harmless.
     *
     * @param variableKeys the expanded keys, or empty if they are constant
     */
    boolean computeIfAbsent(int testIndex, List<String> variableKeys, BooleanSupplier test) {
        long hash = variableKeys.isEmpty() ? testIndex : computeHash(testIndex, variableKeys);
        synchronized (this) {
            Boolean known = resultsByHash.get(hash);
            if (known != null) {
                return known;
            }
        }
        boolean holds = test.getAsBoolean();
        synchronized (this) {
            if (resultsByHash.size() < MAX_RESULT_COUNT) {
                resultsByHash.put(hash, holds);
            }
        }
        return holds;
    }

    /** The result is negative, so it is no test's index. */
    private static long computeHash(int testIndex, List<String> keys) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(Integer.toString(testIndex).getBytes(UTF_8));
        keys.forEach(key -> digest.update((" " + key.length() + " " + key).getBytes(UTF_8)));
        return ByteBuffer.wrap(digest.digest()).getLong() | Long.MIN_VALUE;
    }
}
