package org.mailrewind.raft.wal;

import java.io.IOException;

/** A record that was once synced no longer matches its checksum. */
public final class DamagedLogException extends IOException {
    private static final long serialVersionUID = 1;

    private final String groupId;
    private final long index;

    DamagedLogException(String groupId, long index, Segment segment) {
        super("entry " + index + " of group " + groupId + " in log segment " + segment.sequence
                + " fails its checksum");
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
