package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last entries of one replica's log, in memory. An entry normally stays until it is both durable and applied; on the leader
 * it also stays, up to {@link #RETAINED_BYTES}, until the slower follower has it. Not thread-safe.
 */
final class LogTail {
    /** Several times {@code ReplicationPacer.MAX_DEFERRED_BYTES}, so that deferred entries need no disk read. */
    static final long RETAINED_BYTES = 1 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private static final class Slot {
        final LogEntry entry;
        final boolean retained;
        boolean durable;

        Slot(LogEntry entry, boolean retained) {
            this.entry = entry;
            this.retained = retained;
        }
    }

    private final Map<Long, Slot> slots = new HashMap<>();
    private long firstIndex;
    private long sizeBytes;

    static long estimateHeapBytes(LogEntry entry) {
        return (long) ENTRY_OVERHEAD_BYTES + entry.getData().remaining();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    @Nullable
    LogEntry find(long index) {
        Slot slot = slots.get(index);
        return slot == null ? null : slot.entry;
    }

    /** Adds the entry that follows the last one. */
    void add(LogEntry entry, boolean retained) {
        if (slots.isEmpty()) {
            firstIndex = entry.getId().getIndex();
        }
        slots.put(entry.getId().getIndex(), new Slot(entry, retained));
        sizeBytes += estimateHeapBytes(entry);
    }

    @SuppressWarnings("ReferenceEquality") // After a truncation, another entry with a pending write has the index.
    void markDurable(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            Slot slot = slots.get(entry.getId().getIndex());
            if (slot != null && slot.entry == entry) {
                slot.durable = true;
            }
        }
    }

    void evict(long appliedIndex, long replicatedIndex) {
        for (Slot first; firstIndex <= appliedIndex && (first = slots.get(firstIndex)) != null; ) {
            if (!first.durable || (first.retained && firstIndex > replicatedIndex && sizeBytes <= RETAINED_BYTES)) {
                return;
            }
            remove(firstIndex++);
        }
    }

    void truncatePrefix(long firstIndexKept) {
        while (!slots.isEmpty() && firstIndex < firstIndexKept) {
            remove(firstIndex++);
        }
    }

    void truncateSuffix(long lastIndexKept) {
        for (long index = firstIndex + slots.size() - 1; !slots.isEmpty() && index > lastIndexKept; index--) {
            remove(index);
        }
    }

    private void remove(long index) {
        Slot slot = slots.remove(index);
        if (slot != null) {
            sizeBytes -= estimateHeapBytes(slot.entry);
        }
    }
}
