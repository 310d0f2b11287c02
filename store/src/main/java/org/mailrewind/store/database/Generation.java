package org.mailrewind.store.database;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentCursor;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentReadAhead;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One open RocksDB directory. Using a closed native handle crashes the JVM, so users hold a reference, and the last
 * one closes it.
 */
final class Generation {
    private static final Logger LOG = LoggerFactory.getLogger(Generation.class);

    final RocksDB rocks;
    /** Caches {@link Family#STATE}. */
    final RowCache stateCache = new RowCache(4096);

    /** Caches {@link Family#META}. Its commits have the numbers of {@link #stateCache}'s, and are published before them. */
    final RowCache metaCache = new RowCache(512);

    final SpaceReclaimer spaceReclaimer;
    final BodySegmentFiles segmentFiles;
    private final BodySegmentReadAhead readAhead;
    private final FlushListener flushListener = new FlushListener();
    /** The latest checkpoint, until the segment files that it no longer has are deleted. */
    private final AtomicReference<@Nullable CheckpointSegments> pendingCleanup = new AtomicReference<>();

    private final StorageEngine engine;
    final Path directory;
    private final List<ColumnFamilyHandle> handles = new ArrayList<>();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile boolean retired;
    private volatile boolean deleteOnClose;
    private volatile int openFileLimit;

    /** Syncs the segment files before a flush makes the rows durable that point into them. */
    private final class FlushListener extends AbstractEventListener {
        FlushListener() {
            super(EnabledEventCallback.ON_FLUSH_BEGIN);
        }

        @Override
        public void onFlushBegin(RocksDB database, FlushJobInfo flush) {
            segmentFiles.syncFiles();
        }
    }

    Generation(StorageEngine engine, Path directory) {
        this(engine, directory, failure -> {
            throw failure;
        });
    }

    /** Passes a missing, truncated or unsynced segment file to {@code segmentFailureHandler}, and opens unless that throws. */
    Generation(StorageEngine engine, Path directory, Consumer<StorageException> segmentFailureHandler) {
        this(engine, directory, false);
        try (Snapshot rows = new Snapshot(this, true)) {
            List<BodySegment> segments = BodySegmentTable.listSegments(rows);
            try {
                segmentFiles.checkSyncsSucceeded();
                segmentFiles.checkSizes(segments);
            } catch (StorageException e) {
                segmentFailureHandler.accept(e);
            }
            segmentFiles.deleteOtherFiles(segments, Long.MAX_VALUE);
        } catch (StorageException e) {
            retire(false).join();
            throw e;
        }
        engine.addGeneration(this);
    }

    /** Opens a checkpoint, without the checks that refuse a database with a damaged table file. */
    static Generation openReadOnly(StorageEngine engine, Path checkpoint) {
        return new Generation(engine, checkpoint, true);
    }

    private Generation(StorageEngine engine, Path directory, boolean readOnly) {
        segmentFiles = new BodySegmentFiles(directory, engine.segmentSyncPool);
        readAhead = new BodySegmentReadAhead(segmentFiles);
        this.engine = engine;
        this.directory = directory;
        openFileLimit = engine.getOpenFileLimit();
        try (DBOptions options = engine.createDatabaseOptions(openFileLimit)) {
            List<ColumnFamilyDescriptor> families = engine.listFamilyDescriptors();
            rocks = readOnly
                    ? RocksDB.openReadOnly(options.setParanoidChecks(false), directory.toString(), families, handles)
                    : RocksDB.open(
                            options.setListeners(List.of(flushListener)), directory.toString(), families, handles);
        } catch (RocksDBException e) {
            flushListener.close();
            throw StorageException.of(e);
        }
        spaceReclaimer = new SpaceReclaimer(this, directory.toFile(), engine::getMinFreeBytes);
    }

    @SuppressWarnings("EnumOrdinal") // The handles are in declaration order; the ordinal is never stored.
    ColumnFamilyHandle getHandle(Family family) {
        return handles.get(family.ordinal());
    }

    void acquire() {
        checkInService();
        if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw createClosedException();
        }
    }

    void release() {
        if (referenceCount.decrementAndGet() > 0) {
            return;
        }
        // Closing flushes without calling the listener.
        segmentFiles.syncFiles();
        handles.forEach(ColumnFamilyHandle::close);
        rocks.close();
        flushListener.close();
        try {
            if (deleteOnClose) {
                Database.deleteRecursively(directory);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete {}; the next start deletes it", directory, e);
        }
        closed.complete(null);
    }

    /** Makes every later read fail, and drops the owner's reference. The future completes when the files are closed. */
    synchronized CompletableFuture<Void> retire(boolean deleteFiles) {
        if (!retired) {
            deleteOnClose = deleteFiles;
            engine.flushScheduler.remove(this);
            retired = true;
            spaceReclaimer.cancelRewrites();
            release();
        }
        return closed;
    }

    void checkInService() {
        if (retired) {
            throw createClosedException();
        }
    }

    private StorageException createClosedException() {
        return new StorageException(StorageException.Kind.CLOSED, "the database in " + directory + " is closed", null);
    }

    byte @Nullable [] get(ReadOptions options, Family family, byte[] key) {
        return segmentFiles.loadValue(family, getRow(options, family, key));
    }

    /** Returns what RocksDB holds, which may be a {@link ValuePointer}. */
    byte @Nullable [] getRow(ReadOptions options, Family family, byte[] key) {
        checkInService();
        try {
            return rocks.get(getHandle(family), options, key);
        } catch (RocksDBException e) {
            throw StorageException.of(e);
        }
    }

    static boolean hasRowCache(Family family) {
        return family == Family.STATE || family == Family.META;
    }

    /** Reads a row of a family that {@link #hasRowCache}. {@code options} must see every write up to {@code commit}. */
    byte @Nullable [] getCached(ReadOptions options, Family family, byte[] key, long commit, boolean fillsCache) {
        checkInService();
        RowCache cache = family == Family.STATE ? stateCache : metaCache;
        byte[] value = cache.find(key, commit);
        if (RowCache.isMiss(value)) {
            value = get(options, family, key);
            if (fillsCache) {
                cache.offer(key, value, commit);
            }
        }
        return value;
    }

    List<byte @Nullable []> getAll(ReadOptions options, Family family, List<byte[]> keys) {
        checkInService();
        try {
            List<byte @Nullable []> values = new ArrayList<>(
                    rocks.multiGetAsList(options, Collections.nCopies(keys.size(), getHandle(family)), keys));
            for (int index = 0; index < values.size(); index++) {
                // The Java binding of MultiGet also returns null for a row whose read failed. Get throws then.
                byte[] row = values.get(index);
                values.set(
                        index,
                        row == null ? get(options, family, keys.get(index)) : segmentFiles.loadValue(family, row));
            }
            return values;
        } catch (RocksDBException e) {
            throw StorageException.of(e);
        }
    }

    /** Returns the size of the family's table and blob files. */
    long getFileSizeBytes(Family family) {
        return callWithReference(() -> rocks.getLongProperty(getHandle(family), "rocksdb.live-sst-files-size")
                + rocks.getLongProperty(getHandle(family), "rocksdb.live-blob-file-size"));
    }

    /** Returns the most level-0 files that one family has. */
    long getMaxLevel0FileCount() {
        return callWithReference(() -> {
            long fileCount = 0;
            for (ColumnFamilyHandle handle : handles) {
                fileCount =
                        Math.max(fileCount, Long.parseLong(rocks.getProperty(handle, "rocksdb.num-files-at-level0")));
            }
            return fileCount;
        });
    }

    /** Returns the size of the memtables that no flush has taken yet. */
    long getActiveMemtableBytes() {
        return callWithReference(() -> rocks.getAggregatedLongProperty("rocksdb.cur-size-active-mem-table"));
    }

    /** Returns the size of all memtables that are not yet in table files. */
    long getUnflushedBytes() {
        return callWithReference(() -> rocks.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables"));
    }

    /** Schedules a flush of all families together. */
    void startFlush() {
        runWithReference(() -> {
            try (FlushOptions options = new FlushOptions()) {
                rocks.flush(options.setWaitForFlush(false).setAllowWriteStall(true), handles);
            }
        });
    }

    long eraseDeletedRows(Duration interval) {
        return callWithReference(() -> spaceReclaimer.eraseDeletedRows(interval));
    }

    /** Reclaims space first, because the checkpoint's hard links keep every file until the next checkpoint. */
    Map<String, Long> writeCheckpoint(Path target) {
        return callWithReference(() -> {
            spaceReclaimer.reclaimSpace();
            updateOpenFileLimit();
            try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
                checkpoint.createCheckpoint(target.toString());
            }
            segmentFiles.checkSyncsSucceeded();
            CheckpointSegments segments = CheckpointSegments.read(engine, target);
            segments.linkFiles(directory, target);
            pendingCleanup.set(segments);
            deleteObsoleteSegments();
            return segments.getFileSizes();
        });
    }

    /** Deletes the segment files that neither the flushed rows nor an open snapshot can point into. */
    void deleteObsoleteSegments() {
        CheckpointSegments flushed = pendingCleanup.get();
        if (flushed != null) {
            runWithReference(() -> {
                // Zero without a snapshot, and for a snapshot of the empty database.
                long oldestSequence = rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
                if ((oldestSequence >= flushed.sequenceNumber() || rocks.getLongProperty("rocksdb.num-snapshots") == 0)
                        && pendingCleanup.compareAndSet(flushed, null)) {
                    segmentFiles.deleteOtherFiles(flushed.segments(), flushed.lastSegmentNumber());
                }
            });
        }
    }

    synchronized void updateOpenFileLimit() {
        int limit = engine.getOpenFileLimit();
        if (!retired && limit != openFileLimit) {
            runWithReference(() -> rocks.setDBOptions(
                    MutableDBOptions.builder().setMaxOpenFiles(limit).build()));
            openFileLimit = limit;
        }
    }

    private interface NativeCall<T> {
        T call() throws RocksDBException;
    }

    private interface NativeAction {
        void run() throws RocksDBException;
    }

    private <T> T callWithReference(NativeCall<T> call) {
        acquire();
        try {
            return call.call();
        } catch (RocksDBException e) {
            throw StorageException.of(e);
        } finally {
            release();
        }
    }

    private void runWithReference(NativeAction action) {
        callWithReference(() -> {
            action.run();
            return true;
        });
    }

    Cursor scan(ReadOptions options, Family family, byte[] from, byte[] to) {
        acquire();
        BoundedIterator iterator = new BoundedIterator(this, options, family, new Slice(to));
        return resolvePointers(new RocksCursor(this, iterator, from, BoundedIterator::close), family, false);
    }

    /** Returns a cursor on the values that {@code rows} hold or point to. */
    Cursor resolvePointers(Cursor rows, Family family, boolean readsAhead) {
        return family.hasLargeValues()
                ? new BodySegmentCursor(rows, family, segmentFiles, readsAhead ? readAhead : null)
                : rows;
    }
}
