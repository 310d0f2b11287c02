package org.mailrewind.store.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what {@link Encoder} wrote. */
public final class Decoder {
    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private int offset;

    public Decoder(byte[] bytes) {
        this(bytes, 0);
    }

    public Decoder(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    public boolean hasRemaining() {
        return offset < bytes.length;
    }

    public int getOffset() {
        return offset;
    }

    public void skip(int byteCount) {
        offset += byteCount;
    }

    public int readByte() {
        return bytes[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public long readFixed() {
        long value = (long) BIG_ENDIAN_LONG.get(bytes, offset);
        offset += Long.BYTES;
        return value;
    }

    public long readOrdered() {
        return readBigEndian(readByte());
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[offset++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public int readInt() {
        byte first = bytes[offset];
        if (first < 0) {
            return Math.toIntExact(readVarint());
        }
        offset++;
        return first;
    }

    public long readSigned() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] readBytes() {
        int length = readInt();
        offset += length;
        return Arrays.copyOfRange(bytes, offset - length, offset);
    }

    /** Fills {@code target} from {@code targetOffset} to its end. */
    public void readRaw(byte[] target, int targetOffset) {
        System.arraycopy(bytes, offset, target, targetOffset, target.length - targetOffset);
        offset += target.length - targetOffset;
    }

    public byte[] readRemaining() {
        byte[] rest = Arrays.copyOfRange(bytes, offset, bytes.length);
        offset = bytes.length;
        return rest;
    }

    /** Reads the remaining bytes as a Protobuf message. */
    public <M> M readMessage(Parser<M> parser) {
        try {
            M message = parser.parseFrom(bytes, offset, bytes.length - offset);
            offset = bytes.length;
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, "a stored record is unreadable", e);
        }
    }

    public String readString() {
        int length = readInt();
        offset += length;
        return new String(bytes, offset - length, length, UTF_8);
    }

    private long readBigEndian(int byteCount) {
        long value = 0;
        for (int i = 0; i < byteCount; i++) {
            value = value << Byte.SIZE | readByte();
        }
        return value;
    }
}
