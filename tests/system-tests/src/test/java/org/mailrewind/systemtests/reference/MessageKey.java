package org.mailrewind.systemtests.reference;

import java.util.Comparator;
import java.util.function.Predicate;

/** A message's identity: the position of the verb that created it, and its ordinal among that verb's messages. */
public record MessageKey(long position, int ordinal) implements Comparable<MessageKey> {
    private static final Comparator<MessageKey> ORDER =
            Comparator.comparingLong(MessageKey::position).thenComparingInt(MessageKey::ordinal);

    /** Returns the order that has the keys which match {@code condition} first, and then the oldest. */
    static Comparator<MessageKey> preferMatching(Predicate<MessageKey> condition) {
        return Comparator.<MessageKey, Boolean>comparing(key -> !condition.test(key))
                .thenComparing(ORDER);
    }

    @Override
    public int compareTo(MessageKey other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return position + "." + ordinal;
    }
}
