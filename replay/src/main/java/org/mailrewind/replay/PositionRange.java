package org.mailrewind.replay;

/** The positions of one shard that are greater than {@code after} and not greater than {@code through}. */
public record PositionRange(long after, long through) {
    public static final PositionRange ALL = new PositionRange(0, Long.MAX_VALUE);

    public boolean contains(long position) {
        return position > after && position <= through;
    }
}
