package org.mailrewind.raft.wal;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a segment, stored big-endian as {@code CRC-32C of the rest (4) | salt (4) | record size (4) | synced
 * offset (4) | type (1) | group id size (1) | index (8) | term (8) | group id | payload}.
 *
 * <p>The salt is the segment's, so records left in a recycled file are invalid. The synced offset is how much of the
 * segment was durable when the record was written; it tells damage from a torn tail.
 */
record LogRecord(Type type, String groupId, long index, long term, ByteBuffer payload) {
    static final int HEADER_BYTES = 34;
    static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);
    static final LogRecord SEAL = new LogRecord(Type.SEAL, "", 0, 0, NO_PAYLOAD);

    private static final int SALT_OFFSET = 4;
    private static final int SIZE_OFFSET = 8;
    private static final int SYNCED_OFFSET = 12;
    private static final int TYPE_OFFSET = 16;

    enum Type {
        /** An entry with a state machine command. */
        COMMAND('C'),
        /** One of Raft's own entries. */
        CONTROL('K'),
        /** The group's first index, its term and, as payload, its vote. Repeated at the start of each segment. */
        STATE('S'),
        /** Removes the entries after the index. */
        TRUNCATE('T'),
        /** Removes all entries; the index is the next one. */
        RESET('R'),
        /** Removes the group. */
        DELETE('D'),
        /** Ends the segment. */
        SEAL('E');

        private static final Type[] ALL = values();
        private final byte code;

        Type(char code) {
            this.code = (byte) code;
        }

        static Type fromCode(byte code) {
            for (Type type : ALL) {
                if (type.code == code) {
                    return type;
                }
            }
            throw new IllegalStateException("log record type " + code + " is from a newer release");
        }
    }

    int getSizeBytes() {
        return HEADER_BYTES + groupId.length() + payload.remaining();
    }

    void writeTo(ByteBuffer output, int salt, int syncedOffset) {
        int start = output.position();
        output.putInt(0).putInt(salt).putInt(getSizeBytes()).putInt(syncedOffset);
        output.put(type.code).put((byte) groupId.length()).putLong(index).putLong(term);
        output.put(groupId.getBytes(StandardCharsets.US_ASCII)).put(payload.duplicate());
        output.putInt(start, computeChecksum(output, start, getSizeBytes()));
    }

    /** Returns the record at {@code offset}, whose payload is a view of {@code input}, or null if it is invalid. */
    static @Nullable LogRecord readFrom(ByteBuffer input, int offset, int salt) {
        if (input.limit() - offset < HEADER_BYTES || input.getInt(offset + SALT_OFFSET) != salt) {
            return null;
        }
        int size = input.getInt(offset + SIZE_OFFSET);
        if (size < HEADER_BYTES
                || size > input.limit() - offset
                || input.getInt(offset) != computeChecksum(input, offset, size)) {
            return null;
        }
        ByteBuffer fields = input.slice(offset + TYPE_OFFSET, size - TYPE_OFFSET);
        Type type = Type.fromCode(fields.get());
        byte[] groupId = new byte[fields.get()];
        long index = fields.getLong();
        long term = fields.getLong();
        fields.get(groupId);
        return new LogRecord(type, new String(groupId, StandardCharsets.US_ASCII), index, term, fields.slice());
    }

    static int readSalt(ByteBuffer input, int offset) {
        return input.getInt(offset + SALT_OFFSET);
    }

    static int readSyncedOffset(ByteBuffer input, int offset) {
        return input.getInt(offset + SYNCED_OFFSET);
    }

    static int computeChecksum(ByteBuffer buffer, int offset, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset + Integer.BYTES, size - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
