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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.outbox.TaskQueue.Task;
import org.mailrewind.shard.replica.ShardAccess;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the outbox entries of the shards that this node leads. One thread finds them, and each of the others has a connection. */
public final class OutboxService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutboxService.class);

    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
    private static final Duration IDLE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration MIN_CONNECT_DELAY = Duration.ofMillis(20);
    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(500);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TLS_RETRY_INTERVAL = Duration.ofMinutes(1);
    private static final Duration WARNING_AGE = Duration.ofMinutes(15);

    private final RelayOptions options;
    private final Collection<? extends ShardAccess> replicas;
    private final MailboxClient client;
    private final Map<ShardAccess, ShardOutbox> ledShards = new ConcurrentHashMap<>();
    private final TaskQueue tasks = new TaskQueue();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("outbox-timer").daemon().factory());
    private final List<Thread> senders = new ArrayList<>();
    private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong nextTlsNanos = new AtomicLong(System.nanoTime());
    private volatile boolean isClosed;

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
        timer.scheduleWithFixedDelay(
                () -> visitLedShards(shard -> shard.scanQueue(tasks)),
                0,
                ShardOutbox.SCAN_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        if (address != null) {
            for (int index = 0; index < TaskQueue.CONNECTION_COUNT; index++) {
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
                visitor.accept(ledShards.computeIfAbsent(
                        replica, _ -> new ShardOutbox(replica, options, client, () -> isClosed)));
            } catch (RuntimeException e) {
                LOG.debug("The outbox of shard {} will be read again", replica.getShard(), e);
                replica.reportIfCorrupt(e);
            }
        }
    }

    /** Each sender backs off by itself, because a relay that limits its connections still serves the others. */
    private void runSender(NodeAddress address) {
        Duration connectDelay = MIN_CONNECT_DELAY;
        try {
            while (true) {
                Task task = tasks.takeTask(Duration.ofHours(1));
                if (task == null) {
                    continue;
                }
                RelayConnection connection = openConnection(address);
                if (connection == null) {
                    tasks.returnTask(task);
                    Thread.sleep(connectDelay);
                    connectDelay = Collections.min(List.of(connectDelay.multipliedBy(2), options.retryInterval()));
                } else {
                    connectDelay = MIN_CONNECT_DELAY;
                    runTasks(task, connection);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private RelayConnection connectOpportunistically(NodeAddress address) throws IOException {
        try {
            return new RelayConnection(address, System.nanoTime() - nextTlsNanos.get() >= 0);
        } catch (SSLHandshakeException e) {
            nextTlsNanos.set(System.nanoTime() + TLS_RETRY_INTERVAL.toNanos());
            LOG.warn(
                    "STARTTLS with the relay at {} has failed, so mail is sent in clear text: {}",
                    address,
                    e.getMessage());
            return new RelayConnection(address, false);
        }
    }

    private @Nullable RelayConnection openConnection(NodeAddress address) {
        try {
            RelayConnection connection = connectOpportunistically(address);
            nextWarningNanos.set(System.nanoTime() + options.retryInterval().toNanos());
            return connection;
        } catch (IOException e) {
            long timeNanos = System.nanoTime();
            long warningNanos = nextWarningNanos.get();
            if (timeNanos - warningNanos >= 0
                    && nextWarningNanos.compareAndSet(
                            warningNanos, timeNanos + options.retryInterval().toNanos())) {
                LOG.warn("The relay at {} is unavailable, so outgoing mail stays queued: {}", address, e.toString());
            }
            return null;
        }
    }

    /** Runs tasks until none arrives in time or {@code connection} is used up, and closes that. */
    private void runTasks(Task first, RelayConnection connection) throws InterruptedException {
        try (connection) {
            for (Task task = first;
                    task != null;
                    task = connection.isReusable() ? tasks.takeTask(IDLE_TIMEOUT) : null) {
                if (!runTask(task, connection)) {
                    return;
                }
            }
            connection.quit();
        }
    }

    /** Returns whether {@code connection} may carry a further command, which implies that the shard has logged the last answer. */
    private boolean runTask(Task task, RelayConnection connection) {
        ShardAccess replica = task.shard().replica;
        SendAttempt attempt = null;
        try {
            attempt = replica.isLeading() ? task.shard().prepareAttempt(task.item()) : null;
            if (attempt == null) {
                return true;
            }
            attempt.sendMail(connection);
            // A crash then repeats at most one email for each connection, unless a shard is stalled.
            return attempt.getReport()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "An attempt to send mail to {} has failed: {}",
                    task.item().action().getRecipient(),
                    e.toString());
            replica.reportIfCorrupt(e);
            return false;
        } finally {
            tasks.releaseConnection(task);
            if (attempt == null) {
                tasks.finishTask(task);
            } else {
                var _ = attempt.getReport().thenRun(() -> tasks.finishTask(task));
            }
        }
    }

    /** Lets running attempts log the relay's answer. Call it while the node can still reach the shards. */
    @Override
    public void close() {
        timer.close();
        try {
            if (!tasks.drainStartedTasks(CLOSE_TIMEOUT)) {
                LOG.warn(
                        "The relay has not answered within {} s, so mail may be sent twice", CLOSE_TIMEOUT.toSeconds());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        isClosed = true;
        senders.forEach(Thread::interrupt);
    }
}
