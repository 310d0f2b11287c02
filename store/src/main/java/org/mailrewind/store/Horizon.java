package org.mailrewind.store;

/**
 * The oldest point that an undo can rewind to, for a shard or for one mailbox.
 *
 * @param position the last verb whose history may have been reclaimed
 * @param timeMs the earliest time that resolves to a retained position, or zero if nothing has expired
 */
public record Horizon(long position, long timeMs) implements Comparable<Horizon> {
    @Override
    public int compareTo(Horizon other) {
        return position != other.position ? Long.compare(position, other.position) : Long.compare(timeMs, other.timeMs);
    }
}
