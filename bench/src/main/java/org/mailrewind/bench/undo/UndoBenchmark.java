package org.mailrewind.bench.undo;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.load.HistoryPlayer;
import org.mailrewind.bench.load.LiveTraffic;
import org.mailrewind.bench.load.Verifier;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.report.Round;
import org.mailrewind.bench.report.UndoExecution;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.ProtocolService;

/** One partition's part in an incident: load it, then undo it any number of times, verifying after each. */
public final class UndoBenchmark {
    private static final Duration COOLDOWN = Duration.ofSeconds(1);

    /**
     * How the benchmark reaches the cluster.
     *
     * @param bulkService carries the history and the verification; live traffic always uses SMTP and IMAP
     * @param concurrency the requests that it keeps in flight
     */
    public record Access(
            CommandLineClient commandLine, ClusterStatus status, MailService bulkService, int concurrency) {}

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
        frontends = ProtocolService.ofCluster(access.status, false);
        barrier = new Barrier(frontends, getBarrierAddress(incident), partition);
    }

    /** Returns the record with which a benchmark starts, before {@link #loadIncident}. */
    public static IncidentRecord createRecord(Incident incident, Partition partition) {
        if (partition.count() > incident.mailboxCount()) {
            throw new IllegalArgumentException(
                    partition.count() + " partitions cannot share " + incident.mailboxCount() + " mailboxes");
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
        operator.createMailboxes(mailboxes.stream()
                .map(mailbox -> incident.getAddress(mailbox.index()))
                .toList());
        if (partition.count() > 1) {
            operator.createMissingMailboxes(List.of(getBarrierAddress(incident)));
        }
        if (partition.isFirst()) {
            operator.setFilter(Filter.REPAIRED);
        }
        barrier.await("created");

        HistoryPlayer player = new HistoryPlayer(access.bulkService, emails, access.concurrency);
        List<MailboxRecord> largeMailboxes = mailboxes.stream()
                .filter(mailbox -> mailbox.index() == TrafficOptions.LARGE_MAILBOX_INDEX)
                .toList();
        int largeOldCount = options.largeMailboxMessageCount - options.largeMailboxChangeCount;
        long oldCount = (long) options.preexistingMessageCount * mailboxes.size()
                + (long) largeOldCount * largeMailboxes.size();
        if (oldCount > 0) {
            progress.print("Delivering " + oldCount + " emails from before the window");
            player.measure(oldCount, progress, () -> {
                player.deliverPreexistingMail(mailboxes, options.preexistingMessageCount);
                player.deliverPreexistingMail(largeMailboxes, largeOldCount);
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
    public Round runRound(TrafficOptions options, int storageCores, boolean samplesProgress) throws IOException {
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
                        record.getNextRepair(),
                        options.getBaseline(),
                        storageCores,
                        samplesProgress);
            }
            barrier.await("undone" + undoNumber);
            progress.print("Undo " + undoNumber + " is committed");
            CommandRunner.sleep(COOLDOWN);
        }
        record.mailboxes().parallelStream()
                .forEach(mailbox -> mailbox.expected().finishUndo());
        record = record.countUndo();
        long startNanos = System.nanoTime();
        Verification verification = verifyMailboxes();
        return Round.of(execution, traffic.getRecorders(), verification, (System.nanoTime() - startNanos) / 1e9);
    }

    public Verification verifyMailboxes() throws IOException {
        progress.print("Verifying " + record.mailboxes().size() + " mailboxes");
        return new Verifier(access.bulkService, incident, access.concurrency).verify(record.mailboxes(), progress);
    }
}
