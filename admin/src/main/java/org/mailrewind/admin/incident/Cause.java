package org.mailrewind.admin.incident;

/** What most likely made an incident's values change. */
public sealed interface Cause {
    long timeMs();

    /** A filter's activation, by an undo if {@code isRepair}. */
    record Filter(long version, long timeMs, boolean isRepair) implements Cause {}

    /** A scanner symbol got another weight. */
    record Symbol(Change.Weight change) implements Cause {
        @Override
        public long timeMs() {
            return change.firstSeenMs();
        }
    }

    /** Neither a filter nor a weight changed near {@code timeMs}. */
    record Unknown(long timeMs) implements Cause {}
}
