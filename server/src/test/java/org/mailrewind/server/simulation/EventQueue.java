package org.mailrewind.server.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Simulated time and randomness. Everything in a simulation runs as an event of this queue, on one thread. */
final class EventQueue {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long MAX_DURATION_MS = 600_000;

    private record Event(long timeMs, long number, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::number));
    private final Thread owner = Thread.currentThread();
    private final Random random;
    private long timeMs = START_MS;
    private long eventCount;

    EventQueue(long seed) {
        random = new Random(seed);
    }

    Random getRandom() {
        return random;
    }

    long getTimeMs() {
        return timeMs;
    }

    long getEventCount() {
        return eventCount;
    }

    void schedule(long delayMs, Runnable task) {
        events.add(new Event(timeMs + delayMs, eventCount++, task));
    }

    /**
     * Returns an executor that delays each task by less than {@code maxDelayMs}. The real-time retry timer of a deposed
     * shard leader calls it from another thread. That call is dropped before it can consume a random number.
     */
    Executor createUnorderedExecutor(int maxDelayMs) {
        return task -> {
            if (Thread.currentThread() == owner) {
                schedule(random.nextInt(maxDelayMs), task);
            }
        };
    }

    /** Returns an executor that keeps the order of its tasks and delays each by up to {@code maxDelayMs}. */
    Executor createOrderedExecutor(int maxDelayMs) {
        long[] lastDueMs = {0};
        return task -> {
            lastDueMs[0] = Math.max(lastDueMs[0], timeMs + random.nextInt(maxDelayMs + 1));
            schedule(lastDueMs[0] - timeMs, task);
        };
    }

    void runUntil(String description, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Event event = events.poll();
            if (event == null || event.timeMs() > START_MS + MAX_DURATION_MS) {
                throw new AssertionError("No progress while waiting until " + description);
            }
            timeMs = event.timeMs();
            event.task().run();
        }
    }

    void runFor(long durationMs) {
        long endMs = timeMs + durationMs;
        schedule(durationMs, () -> {});
        runUntil("time passes", () -> timeMs >= endMs);
    }
}
