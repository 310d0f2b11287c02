package org.mailrewind.store.database;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.WriteBufferManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RocksDB options and memory that all databases of one node share. Close it after them. */
public final class StorageEngine implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageEngine.class);
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;
    private static final int LEVEL_0_SLOWDOWN_FILE_COUNT = 32;

    private static final int MAX_OPEN_FILES_PER_DATABASE = 2048;

    /** RocksDB raises a lower limit to this one. */
    private static final int MIN_OPEN_FILES_PER_DATABASE = 20;

    private static final int MAX_OPEN_FILES_PER_NODE = 24 * MAX_OPEN_FILES_PER_DATABASE;

    final FlushScheduler flushScheduler;
    /** Syncs and deletes segment files. */
    final ScheduledExecutorService segmentSyncPool = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("store-segments-", 1).daemon().factory());

    private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();
    private final Map<Family, ColumnFamilyOptions> familyOptions = new EnumMap<>(Family.class);
    private final long maxOpenFileCount;
    private final Cache blockCache;
    private final DBOptions databaseOptions;
    private final BloomFilter tableReaderFilter;
    private int deferredThreadCount;
    private volatile long minFreeBytes;

    /**
     * @param memoryBytes the native memory for cached blocks, indexes, filters and write buffers together
     * @param backgroundThreadCount the most flushes, and the most compactions, that run at once in the process
     */
    public StorageEngine(long memoryBytes, int backgroundThreadCount) {
        ResourceErrors.disableMessageTranslation();
        NativeLibrary.loadLibrary();
        // The other half of the descriptors is for sockets, the Raft log and the files that compactions write.
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        maxOpenFileCount = Math.min(MAX_OPEN_FILES_PER_NODE, descriptorLimit / 2);
        // RocksDB would give flushes a quarter of the jobs: one thread for all databases, which limits large mail.
        Env.getDefault().setBackgroundThreads(backgroundThreadCount, Priority.HIGH);
        blockCache = registerNativeObject(new LRUCache(memoryBytes, 4, false, 0.3));
        tableReaderFilter = registerNativeObject(new BloomFilter());
        long writeBufferBytes = memoryBytes / 2;
        databaseOptions = registerNativeObject(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                // The Raft log is the only write-ahead log, so a crash must leave all families at one batch boundary.
                .setAtomicFlush(true)
                .setWriteBufferManager(registerNativeObject(new WriteBufferManager(writeBufferBytes, blockCache)))
                // The manager flushes whichever database writes next, so one database must not take the whole budget.
                .setDbWriteBufferSize(Math.clamp(writeBufferBytes / 8, 8 * MIB, 256 * MIB))
                .setMaxBackgroundJobs(Math.max(2, backgroundThreadCount))
                // Replay reads files front to back, and relies on the kernel's read-ahead.
                .setAdviseRandomOnOpen(false)
                // Steady write-back keeps flushes from delaying the log's fsync.
                .setBytesPerSync(MIB)
                .setAllowFAllocate(false)
                .setAvoidUnnecessaryBlockingIO(true)
                // Each shard of the table cache keeps at least one file open.
                .setTableCacheNumshardbits(3)
                .setMaxManifestFileSize(16 * MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(2);
        for (Family family : Family.values()) {
            familyOptions.put(family, createFamilyOptions(family));
        }
        // The write buffer manager starts its own flushes at seven eighths.
        flushScheduler = new FlushScheduler(writeBufferBytes * 3 / 4);
        segmentSyncPool.scheduleWithFixedDelay(this::deleteObsoleteSegments, 1, 1, TimeUnit.SECONDS);
    }

    /** Completes the deletions that an open snapshot has delayed. */
    private void deleteObsoleteSegments() {
        for (Generation generation : flushScheduler.listGenerations()) {
            try {
                generation.deleteObsoleteSegments();
            } catch (StorageException e) {
                LOG.warn("Obsolete segment files stay until the next checkpoint: {}", e.getMessage());
            }
        }
    }

    private ColumnFamilyOptions createFamilyOptions(Family family) {
        long blockSizeBytes = switch (family) {
            case META, STATE, ATTACHMENTS -> 4 * KIB;
            case HISTORY, BODIES -> 16 * KIB;
            case HEADERS -> 32 * KIB;
        };
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(blockSizeBytes)
                .setFilterPolicy(registerNativeObject(new BloomFilter(10)))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
        ColumnFamilyOptions options = registerNativeObject(createBaseOptions(family))
                .setTableFormatConfig(table)
                .setWriteBufferSize(128 * MIB)
                .setArenaBlockSize(128 * KIB)
                .setMaxWriteBufferNumber(4)
                .setLevel0SlowdownWritesTrigger(LEVEL_0_SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(48)
                .setMaxBytesForLevelBase(128 * MIB)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                // Only the state is searched for keys that are absent.
                .setOptimizeFiltersForHits(family != Family.STATE);
        // The apply thread or a replay waits for the other families' blocks, and LZ4 decompresses them faster.
        if (family == Family.BODIES) {
            options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                    .setBottommostCompressionOptions(registerNativeObject(new CompressionOptions())
                            .setLevel(1)
                            .setEnabled(true))
                    .setBlobCompressionType(CompressionType.LZ4_COMPRESSION);
        }
        if (family.hasLargeValues()) {
            // Only storage format 1 gives RocksDB values this large.
            options.setEnableBlobFiles(true)
                    .setMinBlobSize(BodySegmentWriter.MIN_VALUE_BYTES)
                    .setEnableBlobGarbageCollection(true)
                    // Each checkpoint sets the cutoff.
                    .setBlobGarbageCollectionAgeCutoff(0)
                    .setBlobGarbageCollectionForceThreshold(BlobCollectionPolicy.MIN_GARBAGE_FRACTION);
        }
        return options;
    }

    /** Sets the options for which the Java binding has no setter. */
    private static ColumnFamilyOptions createBaseOptions(Family family) {
        Properties properties = new Properties();
        // Otherwise the blocks of files that a compaction has replaced stay cached until the cache is full.
        properties.setProperty("uncache_aggressiveness", "300");
        // A memtable remembers where it last inserted for each mailbox or META tag, which saves most of the skip-list
        // search (journal/design/store-layout.md). A batch's STATE rows ascend, so one hint serves them all.
        properties.setProperty(
                "memtable_insert_with_hint_prefix_extractor",
                family == Family.STATE ? "capped:0" : "fixed:" + (family == Family.META ? 1 : Long.BYTES));
        return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties);
    }

    private <T extends AbstractNativeReference> T registerNativeObject(T nativeObject) {
        nativeObjects.add(nativeObject);
        return nativeObject;
    }

    /** Returns each database's share of the node's open table and blob files, rounded so that it seldom changes. */
    int getOpenFileLimit() {
        long share = Long.highestOneBit(
                maxOpenFileCount / Math.max(1, flushScheduler.listGenerations().size()));
        return Math.clamp(share, MIN_OPEN_FILES_PER_DATABASE, MAX_OPEN_FILES_PER_DATABASE);
    }

    /** Takes the new database's share of open files from the others. Shares grow again at checkpoints. */
    void addGeneration(Generation generation) {
        flushScheduler.add(generation);
        for (Generation open : flushScheduler.listGenerations()) {
            try {
                open.updateOpenFileLimit();
            } catch (StorageException e) {
                LOG.warn("Cannot lower a database's limit of open files before its next checkpoint", e);
            }
        }
    }

    /** The caller closes the result. */
    DBOptions createDatabaseOptions(int openFileLimit) {
        return new DBOptions(databaseOptions).setMaxOpenFiles(openFileLimit);
    }

    /** Returns options with which opening a table file reads all its filter and index blocks. The caller closes them. */
    Options createTableReaderOptions() {
        return new Options()
                .setAdviseRandomOnOpen(false)
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(tableReaderFilter));
    }

    /** Returns the families in declaration order. */
    List<ColumnFamilyDescriptor> listFamilyDescriptors() {
        return familyOptions.entrySet().stream()
                .map(entry -> new ColumnFamilyDescriptor(
                        entry.getKey().getRocksName().getBytes(StandardCharsets.UTF_8), entry.getValue()))
                .toList();
    }

    /** Returns an upper bound of the disk space that flushing all databases takes, as of the last 100 ms. */
    public long getUnflushedBytes() {
        return flushScheduler.getUnflushedBytes();
    }

    /** Sets the free disk space that a rewrite of a family must leave. */
    public void setMinFreeBytes(long bytes) {
        minFreeBytes = bytes;
    }

    long getMinFreeBytes() {
        return minFreeBytes;
    }

    /** Returns the native memory in use for cached blocks and write buffers, or 0 once closed. */
    public synchronized long getMemoryUsageBytes() {
        return nativeObjects.isEmpty() ? 0 : blockCache.getUsage();
    }

    /**
     * Keeps further compactions from starting, in the whole process, unless a database has half of the level-0 files at
     * which RocksDB delays writes. Call it several times a second while it is on, and turn it off before {@link #close}.
     */
    public void setCompactionDeferred(boolean requested) {
        Env environment = Env.getDefault();
        if (requested && !hasCompactionBacklog()) {
            deferredThreadCount = Math.max(deferredThreadCount, environment.getBackgroundThreads(Priority.LOW));
            environment.setBackgroundThreads(0, Priority.LOW);
        } else if (deferredThreadCount > 0) {
            environment.incBackgroundThreadsIfNeeded(deferredThreadCount, Priority.LOW);
            deferredThreadCount = 0;
        }
    }

    private boolean hasCompactionBacklog() {
        try {
            return flushScheduler.listGenerations().stream()
                    .anyMatch(generation -> generation.getMaxLevel0FileCount() >= LEVEL_0_SLOWDOWN_FILE_COUNT / 2);
        } catch (StorageException e) {
            // A database is closing.
            return true;
        }
    }

    @Override
    public synchronized void close() {
        flushScheduler.close();
        segmentSyncPool.close();
        nativeObjects.reversed().forEach(AbstractNativeReference::close);
        nativeObjects.clear();
    }
}
