package org.mailrewind.raft.wal;

import java.nio.ByteBuffer;

/** The end of the durable records: {@code offset} in the segment {@code sequence}. */
record SyncedPosition(long sequence, int offset) {
    static SyncedPosition readFrom(PositionFile file) {
        return file.readContent()
                .map(content -> new SyncedPosition(content.getLong(), content.getInt()))
                .orElse(new SyncedPosition(0, 0));
    }

    void writeTo(PositionFile file) {
        file.writeContent(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(sequence)
                .putInt(offset)
                .array());
    }

    boolean isAfter(long otherSequence, int otherOffset) {
        return sequence != otherSequence ? sequence > otherSequence : offset > otherOffset;
    }
}
