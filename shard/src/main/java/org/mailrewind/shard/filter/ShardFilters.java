package org.mailrewind.shard.filter;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.shard.proto.StageFilter;
import org.mailrewind.store.ShardReader;

/** The filters with which a leader decides deliveries: the active one, and that of a staged commit. Immutable. */
public final class ShardFilters {
    public static final ShardFilters BUILT_IN =
            new ShardFilters(new ActiveFilter(0, ""), null, new ActiveFilter(0, ""));

    private final ActiveFilter active;
    private final @Nullable StageFilter stage;

    /** The filter of {@link #stage}, or {@link #active} without one. */
    private final ActiveFilter staged;

    private ShardFilters(ActiveFilter active, @Nullable StageFilter stage, ActiveFilter staged) {
        this.active = active;
        this.stage = stage;
        this.staged = staged;
    }

    /** Returns the filters of {@code shard}, and reuses those that are compiled. */
    public ShardFilters refresh(ShardReader shard) {
        StageFilter currentStage = StageFilters.findCurrent(shard);
        if (shard.getFilterVersion() == active.getVersion() && Objects.equals(currentStage, stage)) {
            return this;
        }
        ActiveFilter currentActive = loadFilter(shard, shard.getFilterVersion(), active);
        return new ShardFilters(
                currentActive,
                currentStage,
                currentStage == null ? currentActive : loadFilter(shard, currentStage.getVersion(), staged));
    }

    /** Returns the filter of {@link StageFilters#selectVersion}. */
    public ActiveFilter selectFilter(String address) {
        return stage != null && CommitExtents.contains(stage.getExtent(), address) ? staged : active;
    }

    private static ActiveFilter loadFilter(ShardReader shard, long version, ActiveFilter previous) {
        return version == previous.getVersion() ? previous : new ActiveFilter(version, shard.getFilterSource(version));
    }
}
