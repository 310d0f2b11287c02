package org.mailrewind.store.database;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the disk space of one database's deleted rows. The caller holds a reference to the generation.
 *
 * <p>RocksDB compacts after a number of flushes, and learns only then which blobs are garbage. In a large family, the
 * garbage that waits for this is a small fraction. A small family would grow to several times its live size, so it is
 * rewritten whole once a quarter of it is deleted (journal/design/resource-bounds.md). Neither rule bounds the time for which a
 * deleted row stays in the files; {@link #eraseDeletedRows} does.
 */
final class SpaceReclaimer {
    /** Bounds the time by which a rewrite delays a checkpoint. */
    private static final long MAX_REWRITTEN_FAMILY_BYTES = 256 << 20;

    private static final double MIN_GARBAGE_FRACTION = BlobCollectionPolicy.MIN_GARBAGE_FRACTION;

    /** Its modification time is the start of the last complete erasure. */
    private static final String ERASURE_MARKER = "last-erasure";

    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);

    private final ReentrantLock rewriteLock = new ReentrantLock();
    private final Generation generation;
    private final RocksDB rocks;
    private final File directory;
    private final LongSupplier minFreeBytes;
    private final Map<Family, Double> blobAgeCutoffs = new EnumMap<>(Family.class);

    private @Nullable CompactRangeOptions runningRewrite;
    private boolean cancelled;
    private volatile boolean erasureBlocked;

    SpaceReclaimer(Generation generation, File directory, LongSupplier minFreeBytes) {
        this.minFreeBytes = minFreeBytes;
        this.generation = generation;
        this.rocks = generation.rocks;
        this.directory = directory;
    }

    /** Blocks until the small families with enough garbage are rewritten. Writes may continue meanwhile. */
    void reclaimSpace() throws RocksDBException {
        // A checkpoint must not wait for the erasure of a large family.
        if (rewriteLock.tryLock()) {
            try {
                rewriteSmallFamilies();
            } finally {
                rewriteLock.unlock();
            }
        }
    }

    /** See {@link Database#eraseDeletedRows}. */
    long eraseDeletedRows(Duration interval) throws RocksDBException {
        File marker = new File(directory, ERASURE_MARKER);
        long startMs = System.currentTimeMillis();
        if (Math.abs(startMs - marker.lastModified()) < interval.toMillis()) {
            return 0;
        }
        long rewrittenBytes = 0;
        rewriteLock.lock();
        try {
            for (Family family : Family.values()) {
                if (hasDeletedRows(generation.getHandle(family))) {
                    long sizeBytes = generation.getFileSizeBytes(family);
                    if (!hasSpaceToRewrite(sizeBytes)) {
                        LOG.warn(
                                "Deleted mail stays in {} until {} bytes are free",
                                directory,
                                computeRequiredBytes(sizeBytes));
                        erasureBlocked = true;
                        return rewrittenBytes;
                    }
                    rewrite(family);
                    rewrittenBytes += sizeBytes;
                }
            }
            erasureBlocked = false;
            Files.setLastModifiedTime(Files.write(marker.toPath(), new byte[0]), FileTime.fromMillis(startMs));
        } catch (IOException e) {
            throw new StorageException(StorageException.Kind.IO, "cannot write " + marker, e);
        } finally {
            rewriteLock.unlock();
        }
        return rewrittenBytes;
    }

    boolean isErasureBlocked() {
        return erasureBlocked;
    }

    /** Makes a running rewrite, and every later one, fail soon. */
    synchronized void cancelRewrites() {
        cancelled = true;
        if (runningRewrite != null) {
            runningRewrite.setCanceled(true);
        }
    }

    private synchronized void setRunningRewrite(@Nullable CompactRangeOptions options) {
        runningRewrite = options == null ? null : options.setCanceled(cancelled);
    }

    private boolean hasSpaceToRewrite(long sizeBytes) {
        return computeRequiredBytes(sizeBytes) < directory.getUsableSpace();
    }

    private long computeRequiredBytes(long sizeBytes) {
        return 2 * sizeBytes + minFreeBytes.getAsLong();
    }

    /** Follows a deletion in the order in which it moves: memtables, table files, then garbage in blob files. */
    private boolean hasDeletedRows(ColumnFamilyHandle handle) throws RocksDBException {
        return rocks.getLongProperty(handle, "rocksdb.num-deletes-active-mem-table") > 0
                || rocks.getLongProperty(handle, "rocksdb.num-deletes-imm-mem-tables") > 0
                || rocks.getPropertiesOfAllTables(handle).values().stream()
                        .anyMatch(table -> table.getNumDeletions() > 0)
                || rocks.getLongProperty(handle, "rocksdb.live-blob-file-garbage-size") > 0;
    }

    private void rewriteSmallFamilies() throws RocksDBException {
        for (Family family : Family.values()) {
            ColumnFamilyHandle handle = generation.getHandle(family);
            long sizeBytes = generation.getFileSizeBytes(family);
            if (sizeBytes <= MAX_REWRITTEN_FAMILY_BYTES
                    && hasSpaceToRewrite(sizeBytes)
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
        if (family.hasLargeValues()) {
            setBlobAgeCutoff(family, 1);
        }
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
            setRunningRewrite(options);
            try {
                rocks.compactRange(generation.getHandle(family), null, null, options);
            } finally {
                setRunningRewrite(null);
            }
        } finally {
            updateBlobCollection();
        }
    }

    /** Applies {@link BlobCollectionPolicy} to the later compactions. */
    void updateBlobCollection() throws RocksDBException {
        for (Family family : Family.values()) {
            if (family.hasLargeValues()) {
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
