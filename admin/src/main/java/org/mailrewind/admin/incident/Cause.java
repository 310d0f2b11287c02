package org.mailrewind.admin.incident;

import org.jspecify.annotations.Nullable;

/** What most likely made an incident's values change. */
public sealed interface Cause {
    long timeMs();

    /** A filter's activation. {@code replacedMs} is that of the next version, or null. */
    record Filter(long version, long timeMs, @Nullable Long replacedMs, boolean isRepair) implements Cause {}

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
