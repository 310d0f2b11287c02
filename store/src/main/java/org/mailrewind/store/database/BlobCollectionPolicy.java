package org.mailrewind.store.database;

/**
 * Decides how much of the blob files a compaction rewrites to reclaim deleted bodies.
 *
 * <p>RocksDB rewrites a fixed fraction of the oldest files in every compaction, whether or not they hold garbage. The
 * keys of all bodies fit one level, so that would cost a fraction of the whole shard every few flushes
 * (journal/design/body-storage.md).
 */
final class BlobCollectionPolicy {
    /** Below this fraction of garbage, nothing is rewritten. */
    static final double MIN_GARBAGE_FRACTION = 0.25;

    /** A compaction follows about 512 MiB of new mail, and must be able to reclaim more than that. */
    private static final long MAX_REWRITTEN_BYTES = 4L << 30;

    private static final double MAX_AGE_CUTOFF = 0.25;

    private BlobCollectionPolicy() {}

    /** Returns the fraction of the files, oldest first, to rewrite. */
    static double computeAgeCutoff(long fileBytes, long garbageBytes) {
        if (garbageBytes == 0 || garbageBytes < MIN_GARBAGE_FRACTION * fileBytes) {
            return 0;
        }
        return Math.min(MAX_AGE_CUTOFF, (double) MAX_REWRITTEN_BYTES / fileBytes);
    }
}
