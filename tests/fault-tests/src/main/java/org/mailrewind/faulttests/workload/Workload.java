package org.mailrewind.faulttests.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/**
 * Senders, IMAP users and readers on a set of new mailboxes, each on its own thread. The first mailbox gets about a
 * sixth of the active mailboxes' mail, so that its cutovers are large and contended.
 */
public final class Workload implements AutoCloseable {

    private static final int MAX_DELIVERIES_IN_FLIGHT = 256;
    private static final int MAX_CONCURRENT_MAILBOX_COUNT = 48;
    private static final int INITIAL_EMAIL_COUNT = 3;
    private static final int CACHED_MAILBOX_COUNT = 10;
    private static final int BACKGROUND_SAMPLING_INTERVAL = 5;
    private static final int VISITOR_COUNT = 4;
    private static final int ACTIONS_PER_VISIT = 5;
    private static final int MAX_RECIPIENT_COUNT = 4;
    private static final int LIST_RECIPIENT_COUNT = 6;
    private static final int UNMARKED_EMAIL_INTERVAL = 6;
    private static final int LARGE_MAILBOX_WRITES_PER_ACTION = 40;
    private static final Duration SENDER_PAUSE = Duration.ofMillis(10);
    private static final Duration DORMANT_SENDER_PAUSE = Duration.ofMillis(150);
    private static final Duration LIST_SENDER_PAUSE = Duration.ofMillis(400);
    private static final Duration LARGE_MAILBOX_SENDER_PAUSE = Duration.ofMillis(50);
    private static final Duration LARGE_MAILBOX_USER_PAUSE = Duration.ofMillis(4);
    private static final Duration BACKGROUND_SENDER_PAUSE = Duration.ofMillis(25);
    private static final Duration MULTI_RECIPIENT_SENDER_PAUSE = Duration.ofMillis(83);
    private static final Duration USER_PAUSE = Duration.ofMillis(40);
    private static final Duration BULK_USER_PAUSE = Duration.ofMillis(10);
    private static final Duration READER_PAUSE = Duration.ofMillis(250);
    private static final List<Duration> RESYNC_PAUSES = List.of(Duration.ofSeconds(1), Duration.ofSeconds(20));
    private static final Duration SETTINGS_PAUSE = Duration.ofMillis(400);
    private static final Duration RESTORE_PAUSE = Duration.ofMillis(500);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final List<EmailKind> DELIVERY_KINDS =
            List.of(EmailKind.STABLE, EmailKind.STABLE, EmailKind.MISFILED, EmailKind.MISFILED, EmailKind.DISCARDED);
    private static final List<EmailKind> UNMARKED_KINDS =
            List.of(EmailKind.UNMARKED_STABLE, EmailKind.UNMARKED_MISFILED);

    private final MailboxSet mailboxes;
    private final List<Frontend> frontends;
    private final Random seeds;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> clients = new ArrayList<>();
    private final AtomicInteger deliveryCounter = new AtomicInteger();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile @Nullable ViolationException clientViolation;

    public Workload(MailboxSet mailboxes, List<Frontend> frontends, long seed) {
        this.mailboxes = mailboxes;
        this.frontends = frontends;
        seeds = new Random(seed);
    }

    /**
     * Fills the mailboxes that get little or no mail later, and starts the clients.
     *
     * @param largeMailboxEmailCount 0 leaves the large mailbox without mail and clients
     */
    public void start(AdminClient admin, int largeMailboxEmailCount) {
        List<MailboxHistory> background = mailboxes.background();
        visitMailboxes(
                Stream.concat(background.stream(), Stream.of(mailboxes.deleted()))
                        .toList(),
                (mailbox, random) -> {
                    for (int count = 0; count < INITIAL_EMAIL_COUNT; count++) {
                        deliverEmail(List.of(mailbox), random, false);
                    }
                });
        if (largeMailboxEmailCount > 0) {
            startLargeMailbox(mailboxes.large(), largeMailboxEmailCount);
        }
        Iterator<MailboxHistory> dormant = mailboxes.dormant().iterator();
        startClient(random -> repeatAction(DORMANT_SENDER_PAUSE, random, () -> {
            if (dormant.hasNext()) {
                deliverEmail(List.of(dormant.next()), random, true);
            }
        }));
        startClient(random -> repeatAction(LIST_SENDER_PAUSE, random, () -> deliverToList(random)));
        startClient(random -> sendMail(mailboxes.listActive(), 1, SENDER_PAUSE, random));
        startClient(
                random -> sendMail(mailboxes.listActive(), MAX_RECIPIENT_COUNT, MULTI_RECIPIENT_SENDER_PAUSE, random));
        startClient(random -> sendMail(background, 1, BACKGROUND_SENDER_PAUSE, random));
        for (MailboxHistory mailbox : mailboxes.interactive()) {
            startClient(random -> {
                try (MailboxUser user = new MailboxUser(mailbox, frontends, random)) {
                    repeatAction(USER_PAUSE, random, user::performAction);
                }
            });
            startReaders(mailbox);
        }
        startReaders(mailboxes.hijacked());
        mailboxes.interactive().subList(0, CACHED_MAILBOX_COUNT).forEach(this::startCachingClients);
        startCachingClients(mailboxes.hijacked());
        for (MailboxHistory mailbox : mailboxes.reconfigured()) {
            startClient(random -> {
                SettingsClient client = new SettingsClient(mailbox, admin, random);
                repeatAction(SETTINGS_PAUSE, random, () -> client.performAction(pickElement(frontends, random)));
                client.restorePassword();
            });
        }
        startClient(random -> {
            try (BulkUser user = new BulkUser(mailboxes.bulk(), random)) {
                repeatAction(BULK_USER_PAUSE, random, () -> user.performAction(pickElement(frontends, random)));
            }
        });
        int partitionSize = background.size() / VISITOR_COUNT;
        for (int index = 0; index < VISITOR_COUNT && partitionSize > 0; index++) {
            startVisitor(background.subList(index * partitionSize, (index + 1) * partitionSize));
        }
        String restoredAddress = "restored-" + mailboxes.getBusiest().address();
        admin.createMailboxes(List.of(restoredAddress));
        startClient(random -> {
            RestoreClient client = new RestoreClient(restoredAddress, admin, frontends, random);
            repeatAction(RESTORE_PAUSE, random, client::performAction);
            client.checkAllFolders();
        });
    }

    /** Returns when every active mailbox has accepted a new email and every front-end has accepted one. */
    public void waitUntilServing() {
        visitMailboxes(mailboxes.listActive(), (mailbox, random) -> deliverEmail(List.of(mailbox), random, false));
        throwClientViolation();
    }

    /** Reads some background mailboxes, which otherwise may not be read before the next undo changes them again. */
    public void sampleBackgroundMailboxes() {
        visitMailboxes(mailboxes.background(), (mailbox, random) -> {
            if (random.nextInt(BACKGROUND_SAMPLING_INTERVAL) == 0) {
                try (MailboxReader reader = new MailboxReader(mailbox)) {
                    reader.listFolder(pickElement(frontends, random), "INBOX", random);
                }
            }
        });
    }

    /** Stops the clients. Each sender first retries its email until it is accepted. */
    public void stop() {
        stopSignal.countDown();
        clients.forEach(Waits::awaitTask);
        throwClientViolation();
    }

    /** Returns the complete contents of another cluster's mailboxes, in the order of {@code addresses}. */
    public static List<MailboxHistory> readMailboxes(List<String> addresses, List<Frontend> frontends) {
        List<MailboxHistory> mailboxes =
                addresses.stream().map(MailboxHistory::new).toList();
        try (Workload reader = new Workload(MailboxSet.generate("unused.example", 0), frontends, 0)) {
            reader.readEverything(mailboxes);
        }
        return mailboxes;
    }

    /** Records the complete contents of {@code targets}. The clients must have stopped. */
    public void readEverything(List<MailboxHistory> targets) {
        visitMailboxes(
                targets,
                (mailbox, random) -> Waits.waitUntil("a complete read of " + mailbox.address(), () -> {
                    try (MailboxReader reader = new MailboxReader(mailbox)) {
                        reader.readEverything(pickElement(frontends, random));
                        // A listing is compared only with those that ended before it.
                        if (mailbox.emailsBySubject().values().stream()
                                .anyMatch(EmailHistory::endsWithUnansweredAtomicWrite)) {
                            reader.readEverything(pickElement(frontends, random));
                        }
                        return true;
                    }
                }));
    }

    private void startLargeMailbox(MailboxHistory mailbox, int emailCount) {
        visitMailboxes(
                Collections.nCopies(emailCount, mailbox), (_, random) -> deliverEmail(List.of(mailbox), random, false));
        startClient(random -> sendMail(List.of(mailbox), 1, LARGE_MAILBOX_SENDER_PAUSE, random));
        startClient(random -> {
            try (MailboxUser user = new MailboxUser(mailbox, frontends, random)) {
                repeatAction(LARGE_MAILBOX_USER_PAUSE, random, () -> {
                    if (random.nextInt(LARGE_MAILBOX_WRITES_PER_ACTION) == 0) {
                        user.performAction();
                    } else {
                        user.writeListedMessage();
                    }
                });
            }
        });
        startCachingClients(mailbox);
    }

    /** Sends an email of a realistic size to mailboxes of one shard, which can share its body, and to an unread one. */
    private void deliverToList(Random random) {
        List<MailboxHistory> recipients = new ArrayList<>(mailboxes.background());
        Collections.shuffle(recipients, random);
        recipients.addFirst(pickElement(mailboxes.unread(), random));
        int number = deliveryCounter.incrementAndGet();
        TestEmail email = TestEmail.generateRealistic("delivered" + number, drawKind(random), random);
        deliverEmail(
                email, number, recipients.stream().limit(LIST_RECIPIENT_COUNT).toList(), random, true);
    }

    private static EmailKind drawKind(Random random) {
        return pickElement(random.nextInt(UNMARKED_EMAIL_INTERVAL) == 0 ? UNMARKED_KINDS : DELIVERY_KINDS, random);
    }

    /** One reader per front-end, so that a blocked front-end does not keep the others from being read. */
    private void startReaders(MailboxHistory mailbox) {
        for (Frontend frontend : frontends) {
            startClient(random -> {
                try (MailboxReader reader = new MailboxReader(mailbox)) {
                    repeatAction(READER_PAUSE, random, () -> {
                        String folder = random.nextBoolean() ? "INBOX" : pickElement(MailboxReader.FOLDERS, random);
                        reader.listFolder(frontend, folder, random);
                        if (random.nextInt(8) == 0) {
                            reader.listFolderNames(frontend);
                        }
                    });
                }
            });
        }
    }

    private void startCachingClients(MailboxHistory mailbox) {
        for (String folder : List.of("INBOX", "Junk")) {
            startClient(random -> repeatAction(
                    RETRY_PAUSE,
                    random,
                    () -> new IdleClient(mailbox, pickElement(frontends, random), folder, random, this::isStopping)
                            .runSession()));
            for (Duration pause : RESYNC_PAUSES) {
                startClient(random -> {
                    ResyncClient client = new ResyncClient(mailbox, folder);
                    Runnable synchronization =
                            () -> client.synchronizeCache(pickElement(frontends, random), random.nextBoolean());
                    repeatAction(pause, random, synchronization);
                    synchronization.run();
                });
            }
        }
    }

    /** Starts the only user of {@code partition}, which logs in to one mailbox after another. */
    private void startVisitor(List<MailboxHistory> partition) {
        startClient(random -> repeatAction(READER_PAUSE, random, () -> {
            try (MailboxUser user = new MailboxUser(pickElement(partition, random), frontends, random)) {
                for (int count = 0; count < ACTIONS_PER_VISIT; count++) {
                    user.performAction();
                }
            }
        }));
    }

    /** Runs {@code action} on several mailboxes at a time, and returns when all are done. */
    private void visitMailboxes(List<MailboxHistory> targets, BiConsumer<MailboxHistory, Random> action) {
        Queue<MailboxHistory> remaining = new ConcurrentLinkedQueue<>(targets);
        List<Future<?>> workers = new ArrayList<>();
        for (int count = 0; count < MAX_CONCURRENT_MAILBOX_COUNT; count++) {
            workers.add(submitTask(random -> {
                for (MailboxHistory mailbox = remaining.poll(); mailbox != null; mailbox = remaining.poll()) {
                    action.accept(mailbox, random);
                }
            }));
        }
        workers.forEach(Waits::awaitTask);
    }

    /** Starts deliveries whether or not earlier ones have ended, so that one failed shard does not idle the others. */
    private void sendMail(List<MailboxHistory> candidates, int maxRecipientCount, Duration meanPause, Random random) {
        List<Future<?>> deliveries = new ArrayList<>();
        Semaphore permits = new Semaphore(MAX_DELIVERIES_IN_FLIGHT);
        repeatAction(meanPause, random, () -> {
            if (!candidates.isEmpty() && permits.tryAcquire()) {
                List<MailboxHistory> recipients = random.doubles(maxRecipientCount)
                        .mapToInt(draw -> (int) (draw * draw * candidates.size()))
                        .distinct()
                        .mapToObj(candidates::get)
                        .toList();
                deliveries.add(submitTask(deliveryRandom -> {
                    deliverEmail(recipients, deliveryRandom, true);
                    permits.release();
                }));
            }
        });
        deliveries.forEach(Waits::awaitTask);
    }

    private void throwClientViolation() {
        ViolationException violation = clientViolation;
        if (violation != null) {
            clientViolation = null;
            throw violation;
        }
    }

    private void deliverEmail(List<MailboxHistory> recipients, Random random, boolean interactive) {
        int number = deliveryCounter.incrementAndGet();
        deliverEmail(
                TestEmail.generate("delivered" + number, drawKind(random), random),
                number,
                recipients,
                random,
                interactive);
    }

    /**
     * Retries the remaining recipients like an MTA. With {@code interactive}, it changes front-end, and for half of the
     * mail gives up on a recipient that was only ever refused, whose mailbox must then never show it.
     *
     * @param number selects the first front-end
     */
    private void deliverEmail(
            TestEmail email, int number, List<MailboxHistory> recipients, Random random, boolean interactive) {
        boolean lmtp = random.nextBoolean();
        boolean mayGiveUp = interactive && random.nextBoolean();
        long startNanos = System.nanoTime();
        Frontend frontend = frontends.get(number % frontends.size());
        Set<String> unansweredAddresses = new HashSet<>();
        List<MailboxHistory> pending = recipients;
        while (true) {
            List<Attempt> attempts = SmtpClient.send(
                    frontend,
                    lmtp,
                    pending.stream().map(MailboxHistory::address).toList(),
                    email);
            Interval interval = Interval.endNow(startNanos);
            List<MailboxHistory> remaining = new ArrayList<>();
            for (int index = 0; index < pending.size(); index++) {
                MailboxHistory mailbox = pending.get(index);
                Attempt attempt = attempts.get(index);
                mailbox.attempts().add(attempt);
                if (attempt.outcome() == Outcome.UNKNOWN) {
                    unansweredAddresses.add(mailbox.address());
                }
                boolean unanswered = unansweredAddresses.contains(mailbox.address());
                Outcome outcome = attempt.outcome() == Outcome.ACKNOWLEDGED
                        ? Outcome.ACKNOWLEDGED
                        : unanswered ? Outcome.UNKNOWN : Outcome.REFUSED;
                boolean finished = outcome == Outcome.ACKNOWLEDGED || (mayGiveUp && outcome == Outcome.REFUSED);
                if (!finished && interval.toDuration().compareTo(Waits.TIMEOUT) <= 0) {
                    remaining.add(mailbox);
                    continue;
                }
                Write write = new Write(Write.Verb.CREATE, lmtp ? "LMTP" : "SMTP", interval, outcome, attempt.reply());
                mailbox.addEmail(
                        email.subject(),
                        email.kind(),
                        TestEmail.computeChecksum(email.body()),
                        write.withTargetCount(recipients.size()),
                        unanswered);
                if (!finished) {
                    clientViolation = new ViolationException(
                            Promise.SERVICE_RESUMES,
                            mailbox.address() + " accepted no mail for " + Waits.TIMEOUT + ": " + attempt);
                }
            }
            if (remaining.isEmpty()) {
                return;
            }
            pending = remaining;
            Waits.sleep(RETRY_PAUSE);
            if (interactive) {
                frontend = pickElement(frontends, random);
            }
        }
    }

    /** A violation ends only that client, so that {@link #stop} still waits for the others. */
    private void startClient(Consumer<Random> client) {
        clients.add(submitTask(random -> {
            try {
                client.accept(random);
            } catch (ViolationException e) {
                clientViolation = e;
            }
        }));
    }

    private Future<?> submitTask(Consumer<Random> task) {
        Random random = new Random(seeds.nextLong());
        return threads.submit(() -> task.accept(random));
    }

    private void repeatAction(Duration meanPause, Random random, Runnable action) {
        try {
            do {
                action.run();
            } while (!stopSignal.await(random.nextLong(2 * meanPause.toNanos()), TimeUnit.NANOSECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    private boolean isStopping() {
        return stopSignal.getCount() == 0;
    }

    private static <T> T pickElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }

    @Override
    public void close() {
        stopSignal.countDown();
        threads.shutdownNow();
    }
}
