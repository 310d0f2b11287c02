package org.mailrewind.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Locale;

/**
 * The reading of changed mailboxes just after an undo.
 *
 * @param latencies has one read for each whole mailbox
 */
public record MailboxReads(double seconds, Interval latencies) {
    /** The time for all mailboxes, and the percentiles of the time for one. */
    public record Summary(double seconds, @JsonUnwrapped Percentiles mailboxes) {
        String describe() {
            return String.format(
                    Locale.ROOT, "changed mailboxes and their notices in %.2f s: %s", seconds, mailboxes.describe());
        }
    }

    MailboxReads add(MailboxReads other) {
        return new MailboxReads(Math.max(seconds, other.seconds), Interval.sum(List.of(latencies, other.latencies)));
    }

    Summary summarize() {
        return new Summary(seconds, latencies.summarize(seconds).read());
    }
}
