package org.mailrewind.bench.undo;

import java.io.Serializable;
import java.util.stream.IntStream;

/** One of {@code count} load processes. It owns the mailboxes whose index is {@code index} modulo {@code count}. */
public record Partition(int index, int count) implements Serializable {
    public static final Partition WHOLE = new Partition(0, 1);

    /** Parses {@code INDEX/COUNT}. */
    public static Partition parse(String text) {
        if (text.matches("\\d{1,4}/\\d{1,4}")) {
            String[] parts = text.split("/", 2);
            Partition partition = new Partition(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
            if (partition.index < partition.count) {
                return partition;
            }
        }
        throw new IllegalArgumentException("'" + text + "' is not INDEX/COUNT with an INDEX from 0 to COUNT - 1");
    }

    /** The first partition also acts as the operator. */
    boolean isFirst() {
        return index == 0;
    }

    /** Returns this partition's part of {@code total}. The parts add up exactly. */
    int getShare(int total) {
        return Math.ceilDiv(total - index, count);
    }

    IntStream streamMailboxIndexes(int mailboxCount) {
        return IntStream.iterate(
                index, mailboxIndex -> mailboxIndex < mailboxCount, mailboxIndex -> mailboxIndex + count);
    }
}
