package org.mailrewind.store.segment;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * One verb in a block: its position, its history row, and for a delivery its header's size, its Message-ID hash and {@linkplain FieldSet
 * packed} fields. One thread reuses an instance for entry after entry.
 */
public final class SegmentEntry {
    private byte[] bytes = new byte[0];
    private byte[] fieldBuffer = new byte[0];
    private long position;
    private int start;
    private int rowStart;
    private int rowEnd;
    private int headerSizeBytes;
    private long messageIdHash;
    private int fieldsStart;
    private int end;

    /** {@code header} is null unless the verb delivers a new email. */
    static void encode(long position, byte[] row, byte @Nullable [] header, long messageIdHash, Encoder out) {
        out.putVarint(position).putBytes(row);
        if (header == null || header.length == 0 || header.length > FieldSet.MAX_PACKED_HEADER_BYTES) {
            out.putVarint(0);
        } else {
            Encoder fields = new Encoder(header.length);
            FieldSet.packHeader(header, fields);
            out.putVarint(header.length).putFixed(messageIdHash).putBytes(fields.build());
        }
    }

    /** Moves to the entry at {@code offset} of {@code block}, and returns the offset of the next. */
    int decode(byte[] block, int offset) {
        Decoder in = new Decoder(block, offset);
        bytes = block;
        start = offset;
        position = in.readVarint();
        int rowBytes = in.readInt();
        rowStart = in.getOffset();
        rowEnd = rowStart + rowBytes;
        in.skip(rowBytes);
        headerSizeBytes = in.readInt();
        messageIdHash = headerSizeBytes == 0 ? 0 : in.readFixed();
        int fieldBytes = headerSizeBytes == 0 ? 0 : in.readInt();
        fieldsStart = in.getOffset();
        end = fieldsStart + fieldBytes;
        return end;
    }

    void copyTo(Encoder out) {
        out.putRaw(bytes, start, end - start);
    }

    public long getPosition() {
        return position;
    }

    /** Returns the array that holds the row from {@link #getRowStart} to {@link #getRowEnd} exclusive. */
    public byte[] getArray() {
        return bytes;
    }

    public int getRowStart() {
        return rowStart;
    }

    public int getRowEnd() {
        return rowEnd;
    }

    /** Returns the size of the whole header block, or zero if the entry has none. */
    public int getHeaderSizeBytes() {
        return headerSizeBytes;
    }

    /** Returns zero if the entry has no header, or that has no Message-ID. */
    long getMessageIdHash() {
        return messageIdHash;
    }

    /** Returns a header block with at least {@code fields}, valid until the next call, or null if they are not here. */
    public @Nullable ByteBuffer findHeaderFields(FieldSet fields) {
        if (headerSizeBytes == 0 || !fields.isPacked()) {
            return null;
        }
        if (fieldBuffer.length < headerSizeBytes) {
            fieldBuffer = new byte[2 * headerSizeBytes];
        }
        return ByteBuffer.wrap(fieldBuffer, 0, fields.copyFields(bytes, fieldsStart, end, fieldBuffer));
    }
}
