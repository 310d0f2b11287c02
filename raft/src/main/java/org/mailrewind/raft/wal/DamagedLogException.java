package org.mailrewind.raft.wal;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A record that was once synced is unreadable or no longer matches its checksum. */
public final class DamagedLogException extends IOException {
    private static final long serialVersionUID = 1;

    private final String groupId;
    private final long index;

    DamagedLogException(String groupId, long index, Segment segment, @Nullable IOException readError) {
        super(
                "entry " + index + " of group " + groupId + " in log segment " + segment.sequence
                        + (readError == null ? " fails its checksum" : " is unreadable: " + readError.getMessage()),
                readError);
        this.groupId = groupId;
        this.index = index;
    }

    public String getGroupId() {
        return groupId;
    }

    public long getIndex() {
        return index;
    }
}
