package org.mailrewind.faulttests.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/**
 * Senders, IMAP users and readers on a set of new mailboxes, each on its own thread. The first mailbox gets about a
 * sixth of the mail, so that its cutovers are large and contended. The last quarter get mail only, and are first read
 * at the end.
 */
public final class Workload implements AutoCloseable {
    public static final String PASSWORD = "fault-test-password";

    private static final int MAX_DELIVERIES_IN_FLIGHT = 256;
    private static final Duration SENDER_PAUSE = Duration.ofMillis(12);
    private static final Duration USER_PAUSE = Duration.ofMillis(40);
    private static final Duration READER_PAUSE = Duration.ofMillis(250);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final List<EmailKind> DELIVERY_KINDS =
            List.of(EmailKind.STABLE, EmailKind.STABLE, EmailKind.MISFILED, EmailKind.MISFILED, EmailKind.DISCARDED);

    private final List<MailboxHistory> mailboxes;
    private final List<Frontend> frontends;
    private final Random seeds;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> clients = new ArrayList<>();
    private final AtomicInteger deliveryCounter = new AtomicInteger();
    private volatile boolean stopping;

    public Workload(List<MailboxHistory> mailboxes, List<Frontend> frontends, long seed) {
        this.mailboxes = mailboxes;
        this.frontends = frontends;
        seeds = new Random(seed);
    }

    public void start() {
        startClient(this::sendMail);
        for (MailboxHistory mailbox : mailboxes.subList(0, mailboxes.size() * 3 / 4)) {
            startClient(random -> {
                try (MailboxUser user = new MailboxUser(mailbox, frontends, random)) {
                    repeatAction(USER_PAUSE, random, user::performAction);
                }
            });
            // One reader per front-end, so that a blocked front-end does not keep the others from being read.
            for (Frontend frontend : frontends) {
                startClient(random -> {
                    try (MailboxReader reader = new MailboxReader(mailbox)) {
                        repeatAction(READER_PAUSE, random, () -> {
                            String folder = random.nextBoolean() ? "INBOX" : pickElement(MailboxReader.FOLDERS, random);
                            reader.listFolder(frontend, folder, random);
                        });
                    }
                });
            }
        }
    }

    /** Returns when every mailbox has accepted a new email and every front-end has accepted one. */
    public void waitUntilServing() {
        List<Future<?>> deliveries = new ArrayList<>();
        for (MailboxHistory mailbox : mailboxes) {
            deliveries.add(submitTask(random -> deliverEmail(mailbox, random, false)));
        }
        deliveries.forEach(Workload::awaitTask);
    }

    /** Stops the clients. Each sender first retries its email until it is accepted. */
    public void stop() {
        stopping = true;
        clients.forEach(Workload::awaitTask);
    }

    /** Records the complete contents of every mailbox. The clients must have stopped. */
    public void readEverything() {
        List<Future<?>> reads = new ArrayList<>();
        for (MailboxHistory mailbox : mailboxes) {
            reads.add(submitTask(random -> Waits.waitUntil("a complete read of " + mailbox.address(), () -> {
                try (MailboxReader reader = new MailboxReader(mailbox)) {
                    reader.readEverything(pickElement(frontends, random));
                    return true;
                }
            })));
        }
        reads.forEach(Workload::awaitTask);
    }

    /** Starts deliveries whether or not earlier ones have ended, so that one failed shard does not idle the others. */
    private void sendMail(Random random) {
        List<Future<?>> deliveries = new ArrayList<>();
        Semaphore permits = new Semaphore(MAX_DELIVERIES_IN_FLIGHT);
        repeatAction(SENDER_PAUSE, random, () -> {
            MailboxHistory mailbox = mailboxes.get((int) (Math.pow(random.nextDouble(), 2) * mailboxes.size()));
            if (permits.tryAcquire()) {
                deliveries.add(submitTask(deliveryRandom -> {
                    deliverEmail(mailbox, deliveryRandom, true);
                    permits.release();
                }));
            }
        });
        deliveries.forEach(Workload::awaitTask);
    }

    /**
     * Retries like an MTA. With {@code interactive}, it changes front-end, and gives up on half of the mail that was
     * only ever refused, which must then never appear.
     */
    private void deliverEmail(MailboxHistory mailbox, Random random, boolean interactive) {
        int number = deliveryCounter.incrementAndGet();
        TestEmail email = TestEmail.generate("delivered" + number, pickElement(DELIVERY_KINDS, random), random);
        boolean lmtp = random.nextBoolean();
        boolean mayGiveUp = interactive && random.nextBoolean();
        long startNanos = System.nanoTime();
        Frontend frontend = frontends.get(number % frontends.size());
        while (true) {
            Attempt attempt = SmtpClient.send(frontend, lmtp, mailbox.address(), email);
            mailbox.attempts().add(attempt);
            mayGiveUp &= attempt.outcome() != Outcome.UNKNOWN;
            Interval interval = Interval.endNow(startNanos);
            if (attempt.outcome() == Outcome.ACKNOWLEDGED || mayGiveUp) {
                Write write = new Write(
                        Write.Verb.CREATE, lmtp ? "LMTP" : "SMTP", interval, attempt.outcome(), attempt.reply());
                mailbox.addEmail(email.subject(), email.kind(), TestEmail.computeChecksum(email.body()), write);
                return;
            }
            if (interval.toDuration().compareTo(Waits.TIMEOUT) > 0) {
                throw new ViolationException(
                        Promise.SERVICE_RESUMES,
                        mailbox.address() + " accepted no mail for " + Waits.TIMEOUT + ": " + attempt);
            }
            Waits.sleep(RETRY_PAUSE);
            if (interactive) {
                frontend = pickElement(frontends, random);
            }
        }
    }

    private void startClient(Consumer<Random> client) {
        clients.add(submitTask(client));
    }

    private Future<?> submitTask(Consumer<Random> task) {
        Random random = new Random(seeds.nextLong());
        return threads.submit(() -> task.accept(random));
    }

    private void repeatAction(Duration meanPause, Random random, Runnable action) {
        while (!stopping) {
            action.run();
            Waits.sleep(Duration.ofNanos(random.nextLong(2 * meanPause.toNanos())));
        }
    }

    private static <T> T pickElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static void awaitTask(Future<?> task) {
        try {
            task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ViolationException violation ? violation : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        stopping = true;
        threads.shutdownNow();
    }
}
