package org.mailrewind.shard.outbox;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.OutboxQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the outbox entries of the shards that this node leads. One thread finds them, and each of the others has a connection. */
public final class OutboxService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutboxService.class);

    /** Well below Postfix's limit of 50 for each client. */
    private static final int CONNECTION_COUNT = 16;

    private static final int PAGE_SIZE = 256;
    private static final int MAX_TASK_COUNT = 512;
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(200);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
    private static final Duration IDLE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WARNING_AGE = Duration.ofMinutes(15);

    private record Task(ShardOutbox shard, OutboxQueue.Item item) {}

    private final RelayOptions options;
    private final Collection<? extends ShardAccess> replicas;
    private final MailboxClient client;
    private final Map<ShardAccess, ShardOutbox> ledShards = new ConcurrentHashMap<>();
    private final Set<OutboxQueue.Item> activeItems = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("outbox-timer").daemon().factory());
    private final List<Thread> senders = new ArrayList<>();

    /** Each running attempt holds one permit, and {@link #close} takes them all. */
    private final Semaphore attemptPermits = new Semaphore(CONNECTION_COUNT, true);

    private final AtomicInteger openConnectionCount = new AtomicInteger();
    private final AtomicLong nextConnectNanos = new AtomicLong(System.nanoTime());

    /**
     * Starts the threads.
     *
     * @param replicas a live view of the node's replicas
     * @param client reaches each shard's leader, on any node
     */
    public OutboxService(
            RelayOptions options,
            Collection<? extends ShardAccess> replicas,
            MailboxClient client,
            MeterRegistry registry) {
        this.options = options;
        this.replicas = replicas;
        this.client = client;
        Gauge.builder("mailrewind.outbox.entries", this, OutboxService::getEntryCount)
                .description("Outgoing mail that the led shards have queued")
                .register(registry);
        Gauge.builder("mailrewind.outbox.age", this, service -> service.getAge().toSeconds())
                .description("How long the oldest outgoing mail of the led shards has been due")
                .baseUnit("seconds")
                .register(registry);
        timer.scheduleWithFixedDelay(
                () -> visitLedShards(ShardOutbox::updateStatus), 0, STATUS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        NodeAddress address = options.address();
        if (address != null) {
            timer.scheduleWithFixedDelay(
                    () -> visitLedShards(this::queueTasks), 0, SCAN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                senders.add(Thread.ofPlatform()
                        .name("outbox-sender-" + index)
                        .daemon()
                        .start(() -> runSender(address)));
            }
        }
    }

    public long getEntryCount() {
        return ledShards.values().stream().mapToLong(ShardOutbox::getEntryCount).sum();
    }

    /** Returns for how long the oldest entry has been due. */
    public Duration getAge() {
        return Duration.ofMillis(ledShards.values().stream()
                .mapToLong(ShardOutbox::getAgeMs)
                .max()
                .orElse(0));
    }

    /** Returns what an operator should know. */
    public Optional<String> findWarning() {
        if (options.address() == null && getEntryCount() > 0) {
            return Optional.of(
                    "outgoing mail is queued, but this node has no relay.address; set it and restart the node");
        }
        return getAge().compareTo(WARNING_AGE) < 0
                ? Optional.empty()
                : Optional.of("outgoing mail has waited for more than " + WARNING_AGE.toMinutes()
                        + " minutes; check the relay at " + options.address() + " and this node's log");
    }

    /** The random order keeps one shard's backlog from delaying the others. */
    private void visitLedShards(Consumer<ShardOutbox> visitor) {
        ledShards.keySet().removeIf(replica -> !replica.isLeading());
        List<ShardAccess> leaders =
                new ArrayList<>(replicas.stream().filter(ShardAccess::isLeading).toList());
        Collections.shuffle(leaders);
        for (ShardAccess replica : leaders) {
            try {
                visitor.accept(ledShards.computeIfAbsent(replica, _ -> new ShardOutbox(replica, options)));
            } catch (RuntimeException e) {
                LOG.debug("The outbox of shard {} will be read again", replica.getShard(), e);
                replica.reportIfCorrupt(e);
            }
        }
    }

    private void queueTasks(ShardOutbox shard) {
        if (isRelayDown() && openConnectionCount.get() == 0) {
            shard.restartPass();
        } else if (tasks.size() < MAX_TASK_COUNT) {
            shard.takeDueItems(PAGE_SIZE).stream()
                    .filter(activeItems::add)
                    .forEach(item -> tasks.add(new Task(shard, item)));
        }
    }

    private boolean isRelayDown() {
        return System.nanoTime() - nextConnectNanos.get() < 0;
    }

    private void runSender(NodeAddress address) {
        try {
            while (true) {
                Task task = tasks.take();
                RelayConnection connection = isRelayDown() ? null : openConnection(address);
                if (connection == null) {
                    // A relay that limits its connections still serves the open ones.
                    tasks.add(task);
                    Thread.sleep(Duration.ofNanos(nextConnectNanos.get() - System.nanoTime()));
                } else {
                    openConnectionCount.incrementAndGet();
                    runTasks(task, connection);
                    openConnectionCount.decrementAndGet();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private @Nullable RelayConnection openConnection(NodeAddress address) {
        try {
            return new RelayConnection(address);
        } catch (IOException e) {
            long timeNanos = System.nanoTime();
            if (timeNanos
                            - nextConnectNanos.getAndSet(
                                    timeNanos + options.retryInterval().toNanos())
                    >= 0) {
                LOG.warn("The relay at {} is unavailable, so outgoing mail stays queued: {}", address, e.toString());
            }
            return null;
        }
    }

    /** Runs tasks until none arrives in time or one fails, and closes {@code connection}. */
    private void runTasks(Task first, RelayConnection connection) throws InterruptedException {
        try (connection) {
            for (Task task = first; task != null; task = tasks.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                if (!runTask(task, connection)) {
                    return;
                }
            }
            connection.quit();
        }
    }

    /** Returns whether {@code connection} can be used again. */
    private boolean runTask(Task task, RelayConnection connection) throws InterruptedException {
        ShardAccess replica = task.shard().replica;
        attemptPermits.acquire();
        try {
            SendAttempt attempt = replica.isLeading() ? task.shard().prepareAttempt(task.item(), client) : null;
            if (attempt != null) {
                attempt.sendMail(connection);
            }
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "An attempt to send mail to {} has failed: {}",
                    task.item().action().getRecipient(),
                    e.toString());
            replica.reportIfCorrupt(e);
            return false;
        } finally {
            activeItems.remove(task.item());
            attemptPermits.release();
        }
    }

    /** Lets running attempts log the relay's answer. Call it while the node can still reach the shards. */
    @Override
    public void close() {
        timer.close();
        try {
            if (!attemptPermits.tryAcquire(CONNECTION_COUNT, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                LOG.warn(
                        "The relay has not answered within {} s, so mail may be sent twice", CLOSE_TIMEOUT.toSeconds());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        senders.forEach(Thread::interrupt);
    }
}
