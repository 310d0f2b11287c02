package org.mailrewind.shard.undo;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;
import org.mailrewind.shard.undo.pacing.ThrottleTask;
import org.mailrewind.shard.undo.pacing.UndoThrottle;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.shard.undo.worker.UndoResources;

/** Gives each replica of a node its undo engine, and owns the threads and the cache budget that they share. */
public final class UndoService implements ShardUndo.Factory, AutoCloseable {
    private static final int URGENT_THREAD_COUNT = 2;

    private final List<ExecutorService> ownedExecutors;
    private final UndoResources resources;

    public UndoService(UndoOptions options, MeterRegistry registry) {
        ThreadPoolExecutor background = (ThreadPoolExecutor)
                Executors.newFixedThreadPool(options.workerCount(), BackgroundThreads.createFactory("undo-worker-"));
        ExecutorService urgent = Executors.newFixedThreadPool(
                URGENT_THREAD_COUNT,
                Thread.ofPlatform().name("undo-urgent-", 0).daemon().factory());
        UndoThrottle throttle = new UndoThrottle();
        Gauge.builder("mailrewind.undo.throttle.level", throttle, UndoThrottle::getLevel)
                .description("The share of the replay workers that may run, given the clients' latency")
                .register(registry);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("undo-throttle").daemon().factory());
        timer.scheduleWithFixedDelay(
                new ThrottleTask(throttle, ShardHost.getRequestTimer(registry), background),
                0,
                UndoThrottle.INTERVAL_MS,
                TimeUnit.MILLISECONDS);
        ownedExecutors = List.of(timer, background, urgent);
        resources = UndoResources.create(
                options,
                background,
                urgent,
                System::nanoTime,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                registry);
    }

    /** Runs all work on {@code executor} and measures no time, so that a simulation can decide the order. */
    public UndoService(UndoOptions options, Executor executor, MeterRegistry registry) {
        ownedExecutors = List.of();
        resources = UndoResources.create(options, executor, executor, () -> 0, () -> 0, registry);
    }

    @Override
    public ShardUndo create(ShardContext context) {
        return new ShardUndo(context, resources);
    }

    /** Waits for the running tasks. Stop the replicas first, which makes their tasks return. */
    @Override
    public void close() {
        ownedExecutors.forEach(ExecutorService::close);
    }
}
