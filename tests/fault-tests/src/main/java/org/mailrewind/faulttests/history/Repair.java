package org.mailrewind.faulttests.history;

import java.util.Set;

/**
 * Which mail an undo gives the filter of its generation.
 *
 * @param since the period in which the range of the filter begins
 * @param until the period in which it ends; {@code NEVER} for a filter that becomes the active one
 * @param unaffectedAddresses the mailboxes that the undo must not change
 */
public record Repair(Kind kind, Interval since, Interval until, Set<String> unaffectedAddresses) {
    public static final Interval BEGINNING = new Interval(Long.MIN_VALUE, Long.MIN_VALUE);
    public static final Interval NEVER = new Interval(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Only {@code FULL} cancels operations and a client's writes. */
    public enum Kind {
        /** Covers all mail of the round. */
        FULL,
        /** Covers one domain and some mailboxes of the other, up to their cutovers. */
        SCOPED,
        /** Rewinds to a time within the round. */
        SINCE_TIME,
        /** Covers the mail between two snapshots. */
        BOUNDED,
        /** Has no filter, and reverts the undo before it, which is {@code FULL} and committed. */
        REVERT
    }

    public Repair(Kind kind) {
        this(kind, BEGINNING, NEVER, Set.of());
    }
}
