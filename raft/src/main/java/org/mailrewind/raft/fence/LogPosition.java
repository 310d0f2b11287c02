package org.mailrewind.raft.fence;

/** The last entry of a log, in Raft's order of "more up to date": by term, then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }

    public LogPosition max(LogPosition other) {
        return isAtLeast(other) ? this : other;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
