package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.WalEntry;

/** Presents a {@link GroupLog} as the library's log storage. */
final class WalLogStorage implements LogStorage {
    /**
     * The library reads a whole entry to learn its term, for each heartbeat and append, and the slower follower needs
     * entries that the library has just dropped from memory.
     */
    private static final int CACHED_ENTRY_COUNT = 8;

    private static final LogEntryCodecFactory CONTROL_CODEC = LogEntryV2CodecFactory.getInstance();

    private final GroupLog log;
    private final Repair.Trigger trigger;
    private final @Nullable LogEntry[] cache = new LogEntry[CACHED_ENTRY_COUNT];
    private final AtomicLong firstDamagedIndex = new AtomicLong(Long.MAX_VALUE);

    WalLogStorage(GroupLog log, Repair.Trigger trigger) {
        this.log = log;
        this.trigger = trigger;
    }

    /** Returns the lowest index that failed its checksum, or {@link Long#MAX_VALUE}. */
    long getFirstDamagedIndex() {
        return firstDamagedIndex.get();
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (long index : log.listControlIndexes()) {
            LogEntry entry = getEntry(index);
            if (entry == null) {
                return false;
            }
            if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                Configuration old = entry.getOldPeers() == null
                        ? new Configuration()
                        : new Configuration(entry.getOldPeers(), entry.getOldLearners());
                Configuration current = new Configuration(entry.getPeers(), entry.getLearners());
                options.getConfigurationManager()
                        .add(new ConfigurationEntry(entry.getId().copy(), current, old));
            }
        }
        return true;
    }

    @Override
    public long getFirstLogIndex() {
        return log.getFirstIndex();
    }

    @Override
    public long getLastLogIndex() {
        return log.getLastIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        LogEntry cached = findCached(index);
        if (cached != null) {
            return cached;
        }
        try {
            WalEntry stored = log.read(index);
            return stored == null ? null : decode(stored);
        } catch (IOException e) {
            reportReadFailure(e);
            // Null would pass for "no such entry", which the library would act on.
            throw new UncheckedIOException(e);
        }
    }

    void reportReadFailure(IOException failure) {
        if (failure instanceof DamagedLogException damage) {
            firstDamagedIndex.accumulateAndGet(damage.getIndex(), Math::min);
        }
        trigger.fail(Repair.RESTART, failure);
    }

    private synchronized @Nullable LogEntry findCached(long index) {
        LogEntry entry = cache[Math.floorMod(index, CACHED_ENTRY_COUNT)];
        return entry != null && entry.getId().getIndex() == index ? entry : null;
    }

    private synchronized void addToCache(LogEntry entry) {
        cache[Math.floorMod(entry.getId().getIndex(), CACHED_ENTRY_COUNT)] = entry;
    }

    private synchronized void clearCache() {
        Arrays.fill(cache, null);
    }

    private static LogEntry decode(WalEntry stored) {
        if (!stored.command()) {
            byte[] encoded = new byte[stored.payload().remaining()];
            stored.payload().duplicate().get(encoded);
            return CONTROL_CODEC.decoder().decode(encoded);
        }
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(stored.index(), stored.term()));
        entry.setData(stored.payload());
        return entry;
    }

    private static WalEntry encode(LogEntry entry) {
        boolean command = entry.getType() == EntryType.ENTRY_TYPE_DATA;
        ByteBuffer payload = command
                ? entry.getData()
                : ByteBuffer.wrap(CONTROL_CODEC.encoder().encode(entry));
        return new WalEntry(entry.getId().getIndex(), entry.getId().getTerm(), command, payload);
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        List<WalEntry> encoded = entries.stream().map(WalLogStorage::encode).toList();
        // The library keeps and later mutates the id of the last appended entry, so the cache holds copies.
        for (WalEntry entry : encoded.subList(Math.max(0, encoded.size() - CACHED_ENTRY_COUNT), encoded.size())) {
            addToCache(decode(entry));
        }
        return change(() -> log.append(encoded)) ? entries.size() : 0;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        return change(() -> log.truncatePrefix(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        clearCache();
        return change(() -> log.truncateSuffix(lastIndexKept));
    }

    @Override
    public boolean reset(long nextIndex) {
        clearCache();
        return change(() -> log.reset(nextIndex));
    }

    @Override
    public void shutdown() {}

    private interface LogChange {
        void run() throws IOException;
    }

    private boolean change(LogChange change) {
        try {
            change.run();
            return true;
        } catch (IOException e) {
            trigger.fail(Repair.RESTART, e);
            return false;
        }
    }
}
