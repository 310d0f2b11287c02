package org.mailrewind.bench.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;

/** Plays an incident's verbs as fast as the server takes them. Each mailbox's verbs follow from the seed alone. */
public final class HistoryPlayer {
    private static final int VERBS_PER_DELIVERY = 5;
    private static final int MAX_DELIVERY_BURST = 4;
    private static final int MAX_IDLE_ACTIONS = 8;
    private static final int RECENT_PREEXISTING_MESSAGES = 20;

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
        runSenders((long) count * mailboxes.size(), (sender, taskIndex) -> {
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
        long[] verbCounts = new long[mailboxes.size()];
        long[] deliveryCounts = new long[mailboxes.size()];
        for (int pass = 1; pass <= passCount; pass++) {
            int passNumber = pass;
            runSenders(mailboxes.size(), (sender, taskIndex) -> {
                int slot = (int) taskIndex;
                Visit visit = new Visit(mailboxes.get(slot), sender, verbCounts[slot], deliveryCounts[slot]);
                visit.play(passNumber, passCount);
                verbCounts[slot] = visit.verbs;
                deliveryCounts[slot] = visit.deliveries;
            });
        }
    }

    private void runSenders(long taskCount, SenderTask task) throws IOException {
        AtomicLong counter = new AtomicLong();
        Workers.runAll((int) Math.min(taskCount, concurrency), _ -> {
            try (Sender sender = new Sender(service.openDelivery(new CommandRunner(recorder)), emails)) {
                for (long index = counter.getAndIncrement(); index < taskCount; index = counter.getAndIncrement()) {
                    task.run(sender, index);
                }
            }
        });
    }

    /** One pass over one mailbox, which continues from the counts of the earlier passes. */
    private final class Visit {
        private final MailboxRecord mailbox;
        private final Sender sender;
        private long verbs;
        private long deliveries;

        Visit(MailboxRecord mailbox, Sender sender, long verbs, long deliveries) {
            this.mailbox = mailbox;
            this.sender = sender;
            this.verbs = verbs;
            this.deliveries = deliveries;
        }

        void play(int passNumber, int passCount) throws IOException {
            long totalVerbs = incident.getVerbCount(mailbox.index());
            long targetVerbs = totalVerbs * passNumber / passCount;
            long maxDeliveries = Math.ceilDiv(totalVerbs, VERBS_PER_DELIVERY);
            // Negative streams are free: emails use their indexes.
            SplittableRandom random = incident.newRandom(mailbox.index(), -passNumber);
            String address = incident.getAddress(mailbox.index());
            try (MailboxSession session = service.openMailbox(address, new CommandRunner(recorder))) {
                User user = new User(mailbox, session, emails, random);
                int idleActionCount = 0;
                while (verbs < targetVerbs) {
                    if (deliveries * VERBS_PER_DELIVERY <= verbs || idleActionCount == MAX_IDLE_ACTIONS) {
                        deliver(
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

        private void deliver(User user, int count, SplittableRandom random) throws IOException {
            for (int index = 0; index < count; index++) {
                int emailIndex = sender.deliver(mailbox, MailKind.sample(random));
                user.announceMail(
                        mailbox.expected().getState(emailIndex).getLive().folder());
            }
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
