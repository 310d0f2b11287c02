package org.mailrewind.bench.undo;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Popularity;
import org.mailrewind.bench.load.LiveTraffic;
import org.mailrewind.bench.load.LiveTraffic.Rates;
import picocli.CommandLine.Option;

/** The options of the live traffic. Rates are totals over all partitions. */
public final class TrafficOptions {
    /** Mailboxes 0 and 1 can be the hot ones, and mailbox 2 the large one. */
    static final int LARGE_MAILBOX_INDEX = 2;

    private static final int HOT_MAILBOX_COUNT = 2;

    /** A hot or large mailbox gets enough connections for commands that take this long. */
    private static final double DEDICATED_CONNECTION_SECONDS = 0.025;

    @Option(names = "--imap-rate", paramLabel = "N", description = "Live IMAP commands/s (default: ${DEFAULT-VALUE}).")
    int imapRate = 750;

    @Option(names = "--delivery-rate", paramLabel = "N", description = "Live deliveries/s (default: ${DEFAULT-VALUE}).")
    int deliveryRate = 200;

    @Option(
            names = "--list-percent",
            paramLabel = "N",
            description = "Live SMTP transactions with 2 to 100 recipients, each of which counts as a delivery"
                    + " (default: 0, or 3 with --realistic).")
    @Nullable
    Integer listPercent;

    @Option(
            names = "--imap-connections",
            paramLabel = "N",
            description = "Live IMAP connections (default: half the rate).")
    int imapConnectionCount;

    @Option(
            names = "--hot-percent",
            paramLabel = "N",
            description = "Percentage of the live traffic that goes to two mailboxes (default: 0).")
    int hotPercent;

    @Option(
            names = "--large-mailbox-rate",
            paramLabel = "N",
            description = "Additional commands/s to the large mailbox, a fifth of them deliveries (default: 0).")
    int largeMailboxRate;

    @Option(
            names = "--warmup-seconds",
            paramLabel = "N",
            description = "Live traffic before each undo; its last three quarters are the baseline"
                    + " (default: ${DEFAULT-VALUE}).")
    int warmupSeconds = 40;

    /** Returns the defaults with other rates and another warm-up. */
    public static TrafficOptions of(int imapRate, int deliveryRate, int warmupSeconds) {
        TrafficOptions options = new TrafficOptions();
        options.imapRate = imapRate;
        options.deliveryRate = deliveryRate;
        options.warmupSeconds = warmupSeconds;
        return options;
    }

    /** Throws {@link IllegalArgumentException} for an option that is out of range. */
    public void validate() {
        if (imapRate < 0
                || deliveryRate < 0
                || largeMailboxRate < 0
                || warmupSeconds < 0
                || hotPercent < 0
                || hotPercent > 100) {
            throw new IllegalArgumentException("Rates and times cannot be negative, and --hot-percent is at most 100");
        }
        if (listPercent != null && (listPercent < 0 || listPercent > 100)) {
            throw new IllegalArgumentException("--list-percent must be from 0 to 100, not " + listPercent);
        }
    }

    Duration getWarmup() {
        return Duration.ofSeconds(warmupSeconds);
    }

    /** Returns the end of the warm-up, in which the generator and the servers have reached a steady state. */
    Duration getBaseline() {
        return getWarmup().multipliedBy(3).dividedBy(4);
    }

    /** Adds this partition's share of the traffic. */
    void addGroups(LiveTraffic traffic, IncidentRecord record) {
        List<MailboxRecord> mailboxes = MailboxRecord.selectActive(record.mailboxes(), record.incident());
        Rates total = new Rates(
                imapRate,
                deliveryRate,
                imapConnectionCount > 0 ? imapConnectionCount : imapRate / 2.0,
                Objects.requireNonNullElse(
                        listPercent, record.incident().variant().getListPercent()));
        traffic.addGroup(
                "ordinary",
                total.scale((100 - hotPercent) / 100.0 / record.partition().count()),
                random -> mailboxes.get(Popularity.sample(random, mailboxes.size())));
        for (MailboxRecord mailbox : mailboxes.subList(0, Math.min(mailboxes.size(), LARGE_MAILBOX_INDEX + 1))) {
            if (mailbox.index() < HOT_MAILBOX_COUNT && hotPercent > 0) {
                double share = hotPercent / 100.0 / HOT_MAILBOX_COUNT;
                traffic.addGroup("hot", buildDedicatedRates(imapRate * share, deliveryRate * share), _ -> mailbox);
            } else if (mailbox.index() == LARGE_MAILBOX_INDEX && largeMailboxRate > 0) {
                traffic.addGroup(
                        "large", buildDedicatedRates(largeMailboxRate * 0.8, largeMailboxRate * 0.2), _ -> mailbox);
            }
        }
    }

    private static Rates buildDedicatedRates(double imapRate, double deliveryRate) {
        return new Rates(imapRate, deliveryRate, imapRate * DEDICATED_CONNECTION_SECONDS, 0);
    }
}
