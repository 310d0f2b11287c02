package org.mailrewind.bench.load;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.incident.Popularity;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;

/** Plays an incident's verbs as fast as the server takes them. Each mailbox's verbs follow from the seed alone, except that emails to lists arrive in any order. */
public final class HistoryPlayer {
    private static final int VERBS_PER_DELIVERY = 5;
    private static final int MAX_DELIVERY_BURST = 4;
    private static final int MAX_IDLE_ACTIONS = 8;
    private static final int RECENT_PREEXISTING_MESSAGES = 20;
    private static final int OLDER_PASS_COUNT = 4;

    /**
     * The window, or the history before it.
     *
     * @param verbCounts by mailbox index
     */
    private record Period(boolean isWindow, int passCount, IntToLongFunction verbCounts) {
        /** Returns the random stream of a pass. Negative streams are free: emails use their indexes. */
        int getStream(int passNumber) {
            return isWindow ? -passNumber : Integer.MIN_VALUE + passNumber;
        }
    }

    /** Calls of this player that are measured together. */
    @FunctionalInterface
    public interface Playback {
        void run() throws IOException;
    }

    /** The work of one thread on one of {@code taskCount} items. */
    @FunctionalInterface
    private interface SenderTask {
        void run(Sender sender, long taskIndex) throws IOException;
    }

    private final MailService service;
    private final EmailGenerator emails;
    private final Incident incident;
    private final int concurrency;
    private final LatencyRecorder recorder = LatencyRecorder.createForFailures();
    private final LongAdder verbCount = new LongAdder();
    private final LongAdder deliveryCount = new LongAdder();

    /** Creates a player that keeps {@code concurrency} requests in flight. */
    public HistoryPlayer(MailService service, EmailGenerator emails, int concurrency) {
        this.service = service;
        this.emails = emails;
        this.incident = emails.getIncident();
        this.concurrency = concurrency;
    }

    /** Runs {@code playback}, which calls this player, with progress lines, and returns what it played. */
    public LoadResult measure(long expectedVerbCount, Progress progress, Playback playback) throws IOException {
        verbCount.reset();
        deliveryCount.reset();
        try (Progress.Step step = progress.startStep("verbs", verbCount::sum, expectedVerbCount)) {
            playback.run();
            Map<String, Long> failures = recorder.getFailures();
            failures.forEach((description, count) -> progress.print("  Retried " + count + " times: " + description));
            long retryCount =
                    failures.values().stream().mapToLong(Long::longValue).sum();
            return new LoadResult(
                    verbCount.sum(), deliveryCount.sum(), step.getSeconds(), step.getCpuSeconds(), retryCount);
        }
    }

    /** Delivers {@code count} emails of one kind to each mailbox. */
    public void deliverBulk(List<MailboxRecord> mailboxes, int count, MailKind kind) throws IOException {
        runSenders((long) count * mailboxes.size(), concurrency, (sender, taskIndex) -> {
            sender.deliver(mailboxes.get((int) (taskIndex % mailboxes.size())), kind);
            verbCount.increment();
            deliveryCount.increment();
        });
    }

    /** Adds {@code count} old emails to each INBOX. Users act on the newest of them only. */
    public void deliverPreexistingMail(List<MailboxRecord> mailboxes, int count) throws IOException {
        deliverBulk(mailboxes, count, MailKind.PERSONAL);
        for (MailboxRecord mailbox : mailboxes) {
            int messageCount = mailbox.expected().getMessageCount();
            mailbox.view().setNextUid(Folder.INBOX, Math.max(1, messageCount - RECENT_PREEXISTING_MESSAGES));
        }
    }

    /**
     * Plays the window.
     *
     * @param mailboxes the busiest first, so that none of them finishes late
     * @param passCount the visits among which each mailbox's verbs are divided
     */
    public void playWindow(List<MailboxRecord> mailboxes, int passCount) throws IOException {
        List<MailboxRecord> active = MailboxRecord.selectActive(mailboxes, incident);
        playPeriod(
                new Period(true, passCount, incident::getVerbCount),
                active,
                random -> active.get(Popularity.sample(random, active.size())));
    }

    /** Plays {@code verbsPerMailbox} verbs before the window, with mail that both filters treat alike. */
    public void playOlderHistory(List<MailboxRecord> mailboxes, int verbsPerMailbox) throws IOException {
        playPeriod(
                new Period(false, OLDER_PASS_COUNT, _ -> verbsPerMailbox),
                mailboxes,
                random -> mailboxes.get(random.nextInt(mailboxes.size())));
    }

    private void playPeriod(
            Period period, List<MailboxRecord> mailboxes, Function<SplittableRandom, MailboxRecord> recipients)
            throws IOException {
        Map<MailboxRecord, MailboxPlayer> players = new HashMap<>();
        mailboxes.forEach(mailbox -> players.put(mailbox, new MailboxPlayer(mailbox, period)));
        long periodVerbCount = mailboxes.stream()
                .mapToLong(mailbox -> period.verbCounts.applyAsLong(mailbox.index()))
                .sum();
        int listPercent = incident.variant().getListPercent();
        long listCount = periodVerbCount
                / VERBS_PER_DELIVERY
                * listPercent
                / (100 - listPercent + listPercent * Transaction.MEAN_LIST_RECIPIENTS);
        for (int pass = 1; pass <= period.passCount && periodVerbCount > 0; pass++) {
            int passNumber = pass;
            SplittableRandom random =
                    incident.newRandom(-1 - mailboxes.getFirst().index(), period.getStream(pass));
            List<Transaction> lists = Stream.generate(() -> Transaction.sampleList(incident, recipients, random))
                    .map(list ->
                            period.isWindow ? list : new Transaction(list.recipients(), MailKind.sample(random, false)))
                    .limit(listCount * pass / period.passCount - listCount * (pass - 1) / period.passCount)
                    .toList();
            runSenders(
                    lists.size(),
                    Math.ceilDiv(concurrency, Transaction.MEAN_LIST_RECIPIENTS),
                    (sender, taskIndex) -> sender.deliver(lists.get((int) taskIndex)));
            lists.forEach(list -> list.recipients()
                    .forEach(mailbox ->
                            Objects.requireNonNull(players.get(mailbox)).addDeliveries(1)));
            runSenders(
                    mailboxes.size(),
                    concurrency,
                    (sender, taskIndex) -> Objects.requireNonNull(players.get(mailboxes.get((int) taskIndex)))
                            .playPass(sender, passNumber));
        }
    }

    private void runSenders(long taskCount, int senderCount, SenderTask task) throws IOException {
        AtomicLong counter = new AtomicLong();
        Workers.runAll((int) Math.min(taskCount, senderCount), _ -> {
            try (Sender sender = new Sender(service.openDelivery(new CommandRunner(recorder)), emails)) {
                for (long index = counter.getAndIncrement(); index < taskCount; index = counter.getAndIncrement()) {
                    task.run(sender, index);
                }
            }
        });
    }

    /** Plays one mailbox's part of a period, one pass at a time. */
    private final class MailboxPlayer {
        private final MailboxRecord mailbox;
        private final Period period;
        private long verbs;
        private long deliveries;

        MailboxPlayer(MailboxRecord mailbox, Period period) {
            this.mailbox = mailbox;
            this.period = period;
        }

        void playPass(Sender sender, int passNumber) throws IOException {
            long totalVerbs = period.verbCounts.applyAsLong(mailbox.index());
            long targetVerbs = totalVerbs * passNumber / period.passCount;
            long maxDeliveries = Math.ceilDiv(totalVerbs, VERBS_PER_DELIVERY);
            SplittableRandom random = incident.newRandom(mailbox.index(), period.getStream(passNumber));
            String address = incident.getAddress(mailbox.index());
            try (MailboxSession session = service.openMailbox(address, new CommandRunner(recorder))) {
                User user = new User(mailbox, session, emails, random);
                int idleActionCount = 0;
                while (verbs < targetVerbs) {
                    if (deliveries * VERBS_PER_DELIVERY <= verbs || idleActionCount == MAX_IDLE_ACTIONS) {
                        deliver(
                                sender,
                                user,
                                Math.clamp(maxDeliveries - deliveries, 1, random.nextInt(MAX_DELIVERY_BURST) + 1),
                                random);
                        idleActionCount = 0;
                    } else {
                        long previousCount = user.getVerbCount();
                        idleActionCount = user.act() ? 0 : idleActionCount + 1;
                        addVerbs(user.getVerbCount() - previousCount);
                    }
                }
            }
        }

        private void deliver(Sender sender, User user, int count, SplittableRandom random) throws IOException {
            for (int index = 0; index < count; index++) {
                MailKind kind =
                        period.isWindow ? incident.sampleKind(mailbox.index(), random) : MailKind.sample(random, false);
                int emailIndex = sender.deliver(mailbox, kind);
                user.announceMail(
                        mailbox.expected().getState(emailIndex).getLive().folder());
            }
            addDeliveries(count);
        }

        void addDeliveries(int count) {
            deliveries += count;
            deliveryCount.add(count);
            addVerbs(count);
        }

        private void addVerbs(long count) {
            verbs += count;
            verbCount.add(count);
        }
    }
}
