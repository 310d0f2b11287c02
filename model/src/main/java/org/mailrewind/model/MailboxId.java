package org.mailrewind.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The first 8 bytes of the SHA-256 hash of an address, ordered as an unsigned number. */
public record MailboxId(long value) implements Comparable<MailboxId> {
    public static MailboxId of(Address address) {
        return new MailboxId(
                ByteBuffer.wrap(Sha256.createDigest().digest(address.value().getBytes(UTF_8)))
                        .getLong());
    }

    /** Returns the index of the range that holds this id, among {@code shardCount} equally large ranges. */
    public int getShardIndex(int shardCount) {
        if (shardCount < 1) {
            throw new IllegalArgumentException("shardCount must be positive: " + shardCount);
        }
        return (int) Math.unsignedMultiplyHigh(value, shardCount);
    }

    @Override
    public int compareTo(MailboxId other) {
        return Long.compareUnsigned(value, other.value);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(value);
    }
}
