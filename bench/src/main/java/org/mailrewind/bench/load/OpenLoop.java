package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Starts actions at Poisson arrival times that do not depend on the server's responses. An action that finds no idle
 * client waits for one, and that wait is part of its latency.
 */
final class OpenLoop implements Closeable {
    private static final int CONNECT_CONCURRENCY = 64;

    /** The window of the running mean of commands per action, in actions. */
    private static final int MEAN_WINDOW_ACTIONS = 1000;

    private final List<? extends Client> clients;
    private final BlockingQueue<Client> idleClients;
    private final double commandsPerSecond;
    private final SplittableRandom random;
    private final AtomicLong actionCount = new AtomicLong();
    private final AtomicLong commandCount = new AtomicLong();
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    private final Thread scheduler = Thread.ofPlatform().name("open-loop").unstarted(this::schedule);
    private volatile long stopNanos;
    private volatile boolean stopping;

    OpenLoop(List<? extends Client> clients, double commandsPerSecond, SplittableRandom random) {
        this.clients = clients;
        this.idleClients = new LinkedBlockingQueue<>(clients);
        this.commandsPerSecond = commandsPerSecond;
        this.random = random;
    }

    /** Connects every client by running one action. */
    void connect() throws IOException {
        Workers.runEach(
                clients.size(), CONNECT_CONCURRENCY, index -> clients.get(index).runAction(System.nanoTime()));
    }

    void start() {
        scheduler.start();
    }

    private void schedule() {
        double commandsPerAction = 1;
        long dueNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            // After a stop, actions that were already due still run, so that a backlog shows in the latencies.
            while (failure.get() == null && !(stopping && dueNanos - stopNanos > 0)) {
                long delayNanos = dueNanos - System.nanoTime();
                if (delayNanos > 0) {
                    LockSupport.parkNanos(delayNanos);
                    continue;
                }
                Client client = idleClients.take();
                long actionDueNanos = dueNanos;
                executor.execute(() -> runAction(client, actionDueNanos));
                long completedCount = actionCount.get();
                if (completedCount > 0) {
                    commandsPerAction = (double) commandCount.get() / completedCount;
                }
                if (completedCount >= 2 * MEAN_WINDOW_ACTIONS) {
                    actionCount.addAndGet(-MEAN_WINDOW_ACTIONS);
                    commandCount.addAndGet(-Math.round(commandsPerAction * MEAN_WINDOW_ACTIONS));
                }
                dueNanos += (long) (random.nextExponential() * commandsPerAction / commandsPerSecond * 1e9);
            }
        } catch (InterruptedException e) {
            failure.compareAndSet(null, e);
        }
    }

    private void runAction(Client client, long dueNanos) {
        try {
            commandCount.addAndGet(client.runAction(dueNanos));
            actionCount.incrementAndGet();
        } catch (IOException | RuntimeException e) {
            failure.compareAndSet(null, e);
        } finally {
            idleClients.add(client);
        }
    }

    /** Schedules no action after the present time. */
    void requestStop() {
        if (!stopping) {
            stopNanos = System.nanoTime();
            stopping = true;
        }
        LockSupport.unpark(scheduler);
    }

    /** Waits for the scheduled actions, disconnects, and throws if any action failed permanently. */
    @Override
    public void close() throws IOException {
        requestStop();
        try {
            scheduler.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            failure.compareAndSet(null, e);
        }
        for (Client client : clients) {
            client.close();
        }
        Exception cause = failure.get();
        if (cause != null) {
            throw new IOException("The live traffic failed: " + cause, cause);
        }
    }
}
