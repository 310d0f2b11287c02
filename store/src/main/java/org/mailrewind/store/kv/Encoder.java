package org.mailrewind.store.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Builds a key or a value. {@link Decoder} reads it. All numbers are unsigned unless the method says otherwise. */
public final class Encoder {
    private byte[] bytes;
    private int length;

    public Encoder() {
        this(32);
    }

    public Encoder(int expectedSizeBytes) {
        bytes = new byte[expectedSizeBytes];
    }

    /** Returns the least key above every key that starts with {@code prefix}, which must have a byte below 0xFF. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xFF) {
            last--;
        }
        byte[] end = Arrays.copyOf(prefix, last + 1);
        end[last]++;
        return end;
    }

    public Encoder putByte(int value) {
        reserve(1);
        bytes[length++] = (byte) value;
        return this;
    }

    public Encoder putBoolean(boolean value) {
        return putByte(value ? 1 : 0);
    }

    /** Writes 8 bytes, which sort as the number does. */
    public Encoder putFixed(long value) {
        return putBigEndian(value, Long.BYTES);
    }

    /** Writes a length byte and the significant bytes, which sort as the number does. The first byte is at most 8. */
    public Encoder putOrdered(long value) {
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
        return putByte(byteCount).putBigEndian(value, byteCount);
    }

    /** Writes 7 bits per byte. The bytes do not sort as the number does, so this is for values only. */
    public Encoder putVarint(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[length++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[length++] = (byte) rest;
        return this;
    }

    /** Writes a signed number, in few bytes if it is near zero. */
    public Encoder putSigned(long value) {
        return putVarint((value << 1) ^ (value >> 63));
    }

    /** Writes the bytes without their length. */
    public Encoder putRaw(byte[] value) {
        return putRaw(value, 0, value.length);
    }

    public Encoder putRaw(byte[] value, int offset, int byteCount) {
        reserve(byteCount);
        System.arraycopy(value, offset, bytes, length, byteCount);
        length += byteCount;
        return this;
    }

    public Encoder putBytes(byte[] value) {
        return putVarint(value.length).putRaw(value);
    }

    public Encoder putString(String value) {
        return putBytes(value.getBytes(UTF_8));
    }

    public int getSizeBytes() {
        return length;
    }

    /** Returns an array that starts with the {@link #getSizeBytes} written bytes, and is valid until the next write. */
    public byte[] getArray() {
        return bytes;
    }

    public void clear() {
        length = 0;
    }

    public byte[] build() {
        return Arrays.copyOf(bytes, length);
    }

    private Encoder putBigEndian(long value, int byteCount) {
        reserve(byteCount);
        for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            bytes[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    private void reserve(int byteCount) {
        if (length + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + byteCount, 2 * bytes.length));
        }
    }
}
