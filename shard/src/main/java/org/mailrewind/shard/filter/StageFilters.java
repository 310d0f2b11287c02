package org.mailrewind.shard.filter;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.shard.proto.StageFilter;
import org.mailrewind.store.ShardReader;

/**
 * Reads the row that gives the mailboxes of a staged commit the repaired filter. That filter is version N, and version N + 1
 * repeats the previous filter for the other mailboxes. So the highest version is still the active one, and any later
 * version ends the exception.
 */
public final class StageFilters {
    public static final ByteString ROW_KEY = ByteString.copyFromUtf8("F");

    private StageFilters() {}

    /** Returns the stage filter that applies at present, or null. */
    public static @Nullable StageFilter findCurrent(ShardReader shard) {
        ByteString row = shard.findExtensionRecord(ROW_KEY, bytes -> bytes);
        if (row == null) {
            return null;
        }
        try {
            StageFilter stage = StageFilter.parseFrom(row);
            return stage.getVersion() + 1 == shard.getFilterVersion() ? stage : null;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the stage filter's row does not parse", e);
        }
    }

    /** Returns the version of the filter that decides a delivery to the mailbox {@code address}. */
    public static long selectVersion(ShardReader shard, String address) {
        StageFilter stage = findCurrent(shard);
        return stage != null && CommitExtents.contains(stage.getExtent(), address)
                ? stage.getVersion()
                : shard.getFilterVersion();
    }
}
