package org.mailrewind.model;

/** Identifies a message within its mailbox, on every timeline: the position of the creating verb and an ordinal. */
public record MessageId(long value) implements Comparable<MessageId> {
    private static final int ORDINAL_BITS = 23;
    private static final int HASH_MULTIPLIER = 0x9E3779B1;

    public static final int MAX_ORDINAL = (1 << ORDINAL_BITS) - 1;
    public static final long MAX_POSITION = Long.MAX_VALUE >>> ORDINAL_BITS;

    public MessageId {
        if (value <= MAX_ORDINAL) {
            throw new IllegalArgumentException("message id " + value + " has no position");
        }
    }

    public static MessageId of(long position, int ordinal) {
        if (position < 1 || position > MAX_POSITION || ordinal < 0 || ordinal > MAX_ORDINAL) {
            throw new IllegalArgumentException("position " + position + " or ordinal " + ordinal + " is out of range");
        }
        return new MessageId(position << ORDINAL_BITS | ordinal);
    }

    public long getPosition() {
        return value >>> ORDINAL_BITS;
    }

    public int getOrdinal() {
        return (int) (value & MAX_ORDINAL);
    }

    @Override
    public int compareTo(MessageId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof MessageId id && value == id.value;
    }

    /** Most ordinals are zero, so the default hash would put consecutive positions into a few buckets. */
    @Override
    public int hashCode() {
        return Long.hashCode(getPosition()) + getOrdinal() * HASH_MULTIPLIER;
    }

    @Override
    public String toString() {
        return getPosition() + "." + getOrdinal();
    }
}
