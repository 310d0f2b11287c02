package org.mailrewind.store.kv;

import java.io.File;
import java.util.EnumMap;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * Returns the disk space of one database's deleted rows. The caller holds a reference to the generation.
 *
 * <p>RocksDB compacts after a number of flushes, and learns only then which blobs are garbage. In a large family, the
 * garbage that waits for this is a small fraction. A small family would grow to several times its live size, so it is
 * rewritten whole once a quarter of it is deleted (journal/resource-bounds.md).
 */
final class SpaceReclaimer {
    /** Bounds the time by which a rewrite delays a checkpoint. */
    private static final long MAX_REWRITTEN_FAMILY_BYTES = 256 << 20;

    private static final double MIN_GARBAGE_FRACTION = BlobCollectionPolicy.MIN_GARBAGE_FRACTION;

    private final Generation generation;
    private final RocksDB rocks;
    private final File directory;
    private final Map<Family, Double> blobAgeCutoffs = new EnumMap<>(Family.class);

    SpaceReclaimer(Generation generation, File directory) {
        this.generation = generation;
        this.rocks = generation.rocks;
        this.directory = directory;
    }

    /** Blocks until the small families with enough garbage are rewritten. Writes may continue meanwhile. */
    synchronized void reclaimSpace() throws RocksDBException {
        for (Family family : Family.values()) {
            ColumnFamilyHandle handle = generation.getHandle(family);
            long sizeBytes = generation.getFileSizeBytes(family);
            if (sizeBytes <= MAX_REWRITTEN_FAMILY_BYTES
                    && 2 * sizeBytes < directory.getUsableSpace()
                    && (hasManyDeletions(handle) || computeBlobAgeCutoff(handle) > 0)) {
                rewrite(family);
            }
        }
        updateBlobCollection();
    }

    private boolean hasManyDeletions(ColumnFamilyHandle handle) throws RocksDBException {
        long entryCount = rocks.getLongProperty(handle, "rocksdb.num-entries-active-mem-table");
        long deletionCount = rocks.getLongProperty(handle, "rocksdb.num-deletes-active-mem-table");
        for (TableProperties table : rocks.getPropertiesOfAllTables(handle).values()) {
            entryCount += table.getNumEntries();
            deletionCount += table.getNumDeletions();
        }
        return deletionCount > MIN_GARBAGE_FRACTION * (double) (entryCount - deletionCount);
    }

    private void rewrite(Family family) throws RocksDBException {
        if (family.hasBlobFiles()) {
            setBlobAgeCutoff(family, 1);
        }
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
            rocks.compactRange(generation.getHandle(family), null, null, options);
        } finally {
            updateBlobCollection();
        }
    }

    /** Applies {@link BlobCollectionPolicy} to the later compactions. */
    synchronized void updateBlobCollection() throws RocksDBException {
        for (Family family : Family.values()) {
            if (family.hasBlobFiles()) {
                setBlobAgeCutoff(family, computeBlobAgeCutoff(generation.getHandle(family)));
            }
        }
    }

    private double computeBlobAgeCutoff(ColumnFamilyHandle handle) throws RocksDBException {
        return BlobCollectionPolicy.computeAgeCutoff(
                rocks.getLongProperty(handle, "rocksdb.live-blob-file-size"),
                rocks.getLongProperty(handle, "rocksdb.live-blob-file-garbage-size"));
    }

    private void setBlobAgeCutoff(Family family, double ageCutoff) throws RocksDBException {
        if (ageCutoff != blobAgeCutoffs.getOrDefault(family, 0.0)) {
            rocks.setOptions(
                    generation.getHandle(family),
                    MutableColumnFamilyOptions.builder()
                            .setBlobGarbageCollectionAgeCutoff(ageCutoff)
                            // A threshold of 1 keeps RocksDB from starting a second rewrite of all files by itself.
                            .setBlobGarbageCollectionForceThreshold(ageCutoff < 1 ? MIN_GARBAGE_FRACTION : 1)
                            .build());
            blobAgeCutoffs.put(family, ageCutoff);
        }
    }
}
