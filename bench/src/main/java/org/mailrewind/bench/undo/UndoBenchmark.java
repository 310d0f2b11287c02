package org.mailrewind.bench.undo;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.load.HistoryPlayer;
import org.mailrewind.bench.load.LiveTraffic;
import org.mailrewind.bench.load.UserScripts;
import org.mailrewind.bench.load.Verifier;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.MailboxReads;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.report.Round;
import org.mailrewind.bench.report.UndoExecution;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.session.VerbApiService;

/** One partition's part in an incident: load it, then undo it any number of times, verifying after each. */
public final class UndoBenchmark {
    private static final Duration COOLDOWN = Duration.ofSeconds(1);

    /** The changed mailboxes that are read at once, over all partitions. */
    private static final int READ_CONCURRENCY = 32;

    /**
     * How the benchmark reaches the cluster.
     *
     * @param bulkService carries the history and the verification; live traffic always uses SMTP and IMAP
     * @param concurrency the requests that it keeps in flight
     */
    public record Access(
            CommandLineClient commandLine, ProtocolService frontends, MailService bulkService, int concurrency) {}

    private final Access access;
    private final Progress progress;
    private final Incident incident;
    private final Partition partition;
    private final EmailGenerator emails;
    private final Operator operator;
    private final ProtocolService frontends;
    private final Barrier barrier;
    private IncidentRecord record;

    /** Continues from the record of an earlier phase. */
    public UndoBenchmark(Access access, IncidentRecord record, Progress progress) {
        this.access = access;
        this.record = record;
        this.progress = progress;
        incident = record.incident();
        partition = record.partition();
        emails = new EmailGenerator(incident);
        operator = new Operator(access.commandLine, incident);
        frontends = access.frontends;
        barrier = new Barrier(frontends, getBarrierAddress(incident), partition);
    }

    /** Returns the record with which a benchmark starts, before {@link #loadIncident}. */
    public static IncidentRecord createRecord(Incident incident, Partition partition) {
        if (partition.count() > incident.countActiveMailboxes()) {
            throw new IllegalArgumentException(partition.count() + " partitions cannot share "
                    + incident.countActiveMailboxes() + " active mailboxes");
        }
        List<MailboxRecord> mailboxes = partition
                .streamMailboxIndexes(incident.mailboxCount())
                .mapToObj(index -> MailboxRecord.ofEmptyMailbox(index, Filter.FAULTY))
                .toList();
        return new IncidentRecord(incident, partition, "", 0, mailboxes);
    }

    private static String getBarrierAddress(Incident incident) {
        return "barrier@" + incident.getDomain();
    }

    public IncidentRecord getRecord() {
        return record;
    }

    /** Creates the mailboxes and their old mail, activates the faulty filter and plays the window. */
    public LoadResult loadIncident(PreloadOptions options) throws IOException {
        List<MailboxRecord> mailboxes = record.mailboxes();
        progress.print("Creating " + mailboxes.size() + " mailboxes");
        List<String> addresses = mailboxes.stream()
                .map(mailbox -> incident.getAddress(mailbox.index()))
                .collect(Collectors.toCollection(ArrayList::new));
        if (incident.variant().realistic()) {
            // Otherwise the order of creation would separate busy, quiet and dormant mailboxes in the store.
            Collections.shuffle(addresses, incident.newRandom(-1 - partition.index(), 0));
        }
        operator.createMailboxes(addresses);
        if (partition.count() > 1) {
            operator.createMissingMailboxes(List.of(getBarrierAddress(incident)));
        }
        if (partition.isFirst()) {
            operator.setFilter(Filter.REPAIRED);
        }
        if (options.userScriptPercent > 0) {
            UserScripts.activateScripts(
                    (VerbApiService) access.bulkService, incident, mailboxes, options.userScriptPercent);
        }
        barrier.await("created");

        HistoryPlayer player = new HistoryPlayer(access.bulkService, emails, access.concurrency);
        List<MailboxRecord> largeMailboxes = mailboxes.stream()
                .filter(mailbox -> mailbox.index() == TrafficOptions.LARGE_MAILBOX_INDEX)
                .toList();
        int largeOldCount = options.largeMailboxMessageCount - options.largeMailboxChangeCount;
        int preexistingCount = options.getPreexistingMessageCount(incident.variant());
        int olderVerbCount = options.getOlderVerbCount(incident.variant());
        long oldCount = ((long) preexistingCount + olderVerbCount) * mailboxes.size()
                + (long) largeOldCount * largeMailboxes.size();
        if (oldCount > 0) {
            progress.print("Playing " + oldCount + " verbs from before the window");
            player.measure(oldCount, progress, () -> {
                player.deliverPreexistingMail(mailboxes, preexistingCount);
                player.deliverPreexistingMail(largeMailboxes, largeOldCount);
                player.playOlderHistory(mailboxes, olderVerbCount);
            });
        }
        barrier.await("preloaded");
        if (partition.isFirst()) {
            record = new IncidentRecord(incident, partition, operator.setFilter(Filter.FAULTY), 0, mailboxes);
        }
        barrier.await("faulty");

        progress.print("Playing the window under the faulty filter");
        long verbCount = mailboxes.stream()
                        .mapToLong(mailbox -> incident.getVerbCount(mailbox.index()))
                        .sum()
                + (long) options.largeMailboxChangeCount * largeMailboxes.size();
        return player.measure(verbCount, progress, () -> {
            player.playWindow(mailboxes, options.passCount);
            player.deliverBulk(largeMailboxes, options.largeMailboxChangeCount, MailKind.MISFILED);
        });
    }

    /** Starts live traffic, undoes the whole window with the other filter, stops the traffic and verifies. */
    public Round runRound(TrafficOptions options, RoundOptions round, int storageCores, boolean samplesProgress)
            throws IOException {
        int undoNumber = record.undoCount() + 1;
        barrier.await("ready" + undoNumber);
        record.mailboxes().forEach(mailbox -> mailbox.expected().openUndo());
        SplittableRandom random = incident.newRandom(-1 - partition.index(), undoNumber);
        LiveTraffic traffic = new LiveTraffic(frontends, emails, random);
        @Nullable UndoExecution execution = null;
        try (traffic) {
            options.addGroups(traffic, record);
            progress.print("Starting live traffic");
            traffic.start();
            CommandRunner.sleep(options.getWarmup());
            barrier.await("warm" + undoNumber);
            progress.print("Undo " + undoNumber + " starts");
            if (partition.isFirst()) {
                execution = operator.runUndo(
                        record.rewindPoint(),
                        record.getNextRepair().buildScript(incident, round.repairForm),
                        options.getBaseline(),
                        storageCores,
                        samplesProgress);
            }
            barrier.await("undone" + undoNumber);
            progress.print("Undo " + undoNumber + " is committed");
            CommandRunner.sleep(COOLDOWN);
        }
        List<MailboxRecord> changed = record.mailboxes().parallelStream()
                .filter(mailbox -> mailbox.expected().finishUndo())
                .toList();
        record = record.countUndo();
        MailboxReads reads =
                round.readMailboxCount == 0 ? null : readMailboxes(changed, partition.getShare(round.readMailboxCount));
        long startNanos = System.nanoTime();
        Verification verification = verifyMailboxes();
        return Round.of(execution, traffic.getRecorders(), reads, verification, (System.nanoTime() - startNanos) / 1e9);
    }

    /** Reads up to {@code maxCount} of the mailboxes, evenly spaced from the busiest to the quietest. */
    private MailboxReads readMailboxes(List<MailboxRecord> mailboxes, int maxCount) throws IOException {
        int count = Math.min(maxCount, mailboxes.size());
        List<MailboxRecord> sample = IntStream.range(0, count)
                .mapToObj(index -> mailboxes.get((int) ((long) index * mailboxes.size() / count)))
                .toList();
        progress.print("Reading " + count + " changed mailboxes");
        MailboxReads reads = new Verifier(frontends, incident, Math.max(1, partition.getShare(READ_CONCURRENCY)))
                .measureReads(sample);
        // Another partition's verification would compete with these reads.
        barrier.await("read" + record.undoCount());
        return reads;
    }

    public Verification verifyMailboxes() throws IOException {
        progress.print("Verifying " + record.mailboxes().size() + " mailboxes");
        return new Verifier(access.bulkService, incident, access.concurrency).verify(record.mailboxes(), progress);
    }
}
