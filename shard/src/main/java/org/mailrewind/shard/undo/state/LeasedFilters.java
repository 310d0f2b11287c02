package org.mailrewind.shard.undo.state;

import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.filter.ReplayFilter;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.ShardReader;

/**
 * The compiled filters that one thread's replay uses at present: that of one repair, and one recorded version. A result
 * is valid until the method's next call, or until {@link #close}.
 */
public final class LeasedFilters implements AutoCloseable {
    private final ShardPlan plan;
    private final ShardReader reader;
    private long repairUndo;
    private @Nullable ReplayFilter repairFilter;
    private long recordedVersion;
    private FilterCache.@Nullable Lease<SieveScript> recordedFilter;

    public LeasedFilters(ShardPlan plan, ShardReader reader) {
        this.plan = plan;
        this.reader = reader;
    }

    public ReplayFilter getFilter(long undo) {
        if (repairFilter == null || repairUndo != undo) {
            releaseRepairFilter();
            repairFilter = plan.acquireFilter(undo);
            repairUndo = undo;
        }
        return repairFilter;
    }

    /** Returns a filter version that the shard has activated. */
    public SieveScript getRecordedFilter(long version) {
        if (recordedFilter == null || recordedVersion != version) {
            releaseRecordedFilter();
            recordedFilter = plan.acquireRecordedFilter(reader, version);
            recordedVersion = version;
        }
        return recordedFilter.get();
    }

    @Override
    public void close() {
        releaseRepairFilter();
        releaseRecordedFilter();
    }

    private void releaseRepairFilter() {
        if (repairFilter != null) {
            repairFilter.close();
            repairFilter = null;
        }
    }

    private void releaseRecordedFilter() {
        if (recordedFilter != null) {
            recordedFilter.close();
            recordedFilter = null;
        }
    }
}
