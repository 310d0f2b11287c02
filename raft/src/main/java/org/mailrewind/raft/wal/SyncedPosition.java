package org.mailrewind.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The end of the durable records: {@code offset} in the segment {@code sequence}. */
record SyncedPosition(long sequence, int offset) {
    static final String FILE_NAME = "synced";
    static final int SIZE_BYTES = Long.BYTES + Integer.BYTES;

    static SyncedPosition decode(ByteBuffer input) {
        return new SyncedPosition(input.getLong(), input.getInt());
    }

    ByteBuffer encode(ByteBuffer output) {
        return output.putLong(sequence).putInt(offset);
    }

    static SyncedPosition readFrom(PositionFile file) {
        return file.readContent().map(SyncedPosition::decode).orElse(new SyncedPosition(0, 0));
    }

    void writeTo(PositionFile file) throws IOException {
        file.storeContent(encode(ByteBuffer.allocate(SIZE_BYTES)).array());
    }

    boolean isAfter(long otherSequence, int otherOffset) {
        return sequence != otherSequence ? sequence > otherSequence : offset > otherOffset;
    }
}
