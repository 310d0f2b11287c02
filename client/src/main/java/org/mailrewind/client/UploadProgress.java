package org.mailrewind.client;

import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An upload's id, and the indexes of the chunks that its shard has acknowledged. Thread-safe. */
public record UploadProgress(long uploadId, Set<Integer> storedIndexes) {
    private static final SecureRandom UPLOAD_IDS = new SecureRandom();

    static UploadProgress createEmpty() {
        return new UploadProgress(UPLOAD_IDS.nextLong(), ConcurrentHashMap.newKeySet());
    }
}
