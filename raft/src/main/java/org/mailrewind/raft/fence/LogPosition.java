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

    /** Returns whether no log can hold both this entry and {@code other}, since terms never fall along a log. */
    public boolean contradicts(LogPosition other) {
        return term > 0
                && other.term > 0
                && (term > other.term ? index <= other.index : term < other.term && index >= other.index);
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
