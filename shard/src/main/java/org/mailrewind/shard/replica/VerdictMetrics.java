package org.mailrewind.shard.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.Verdict;

/**
 * Counts live filter verdicts by their first folder, so that an alert can detect a faulty filter. Folder names are not
 * labels, because their number has no bound. A delivery that is retried counts again.
 */
public final class VerdictMetrics {
    private final Counter inbox;
    private final Counter otherFolder;
    private final Counter discarded;

    VerdictMetrics(MeterRegistry registry) {
        inbox = registerCounter(registry, "inbox");
        otherFolder = registerCounter(registry, "other_folder");
        discarded = registerCounter(registry, "discarded");
    }

    public void recordVerdict(Verdict verdict) {
        if (verdict.getTargetsCount() == 0) {
            discarded.increment();
        } else if (verdict.getTargets(0).getFolder().equalsIgnoreCase(FolderNames.INBOX)) {
            inbox.increment();
        } else {
            otherFolder.increment();
        }
    }

    private static Counter registerCounter(MeterRegistry registry, String verdict) {
        return Counter.builder("mailrewind.filter.verdicts")
                .description("Filter evaluations for deliveries, while leading")
                .tag("verdict", verdict)
                .register(registry);
    }
}
