package org.mailrewind.shard.undo;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.undo.pacing.LoadSampler;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.pacing.WorkerThreads;
import org.mailrewind.shard.undo.rescan.ScannerOptions;
import org.mailrewind.shard.undo.rescan.SpamScanner;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.shard.undo.worker.UndoResources;

/** Gives each replica of a node its undo engine, and owns the threads, the pacer and the memory that they share. */
public final class UndoService implements ShardUndo.Factory, AutoCloseable {
    private static final int URGENT_THREAD_COUNT = 2;

    private final List<ExecutorService> ownedExecutors;
    private final UndoResources resources;
    private final SpamScanner scanner;

    public UndoService(UndoOptions options, MeterRegistry registry) {
        this(options, ScannerOptions.NONE, registry);
    }

    public UndoService(UndoOptions options, ScannerOptions scannerOptions, MeterRegistry registry) {
        scanner = new SpamScanner(scannerOptions);
        ScheduledExecutorService leader = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("undo-leader").daemon().factory());
        ScheduledExecutorService policyTimer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("undo-policy").daemon().factory());
        WorkerThreads workerThreads = new WorkerThreads(policyTimer);
        ExecutorService workers = Executors.newFixedThreadPool(options.workerCount(), workerThreads);
        ExecutorService urgent = Executors.newFixedThreadPool(
                URGENT_THREAD_COUNT,
                Thread.ofPlatform().name("undo-urgent-", 0).daemon().factory());
        Pacer pacer = new Pacer(options.workerCount(), System::nanoTime);
        Gauge.builder("mailrewind.undo.throttle.level", pacer, Pacer::getLevel)
                .description("The share of the undo workers that may run, given the node's load")
                .register(registry);
        leader.scheduleWithFixedDelay(
                new LoadSampler(pacer, NodeResources.getRequestTimer(registry), workerThreads),
                LoadSampler.INTERVAL_MS,
                LoadSampler.INTERVAL_MS,
                TimeUnit.MILLISECONDS);
        ownedExecutors = List.of(leader, workers, urgent, policyTimer);
        resources = UndoResources.create(
                options, new UndoResources.Threads(leader, workers, urgent), pacer, MemoryBudget.PROCESS, registry);
    }

    /** Runs all work on a single-threaded {@code executor} and measures no time, so that the caller decides the order. */
    public UndoService(UndoOptions options, Executor executor, MeterRegistry registry) {
        scanner = new SpamScanner(ScannerOptions.NONE);
        ownedExecutors = List.of();
        resources = UndoResources.create(
                options,
                new UndoResources.Threads(executor, executor, executor),
                new Pacer(options.workerCount(), () -> 0),
                MemoryBudget.PROCESS,
                registry);
    }

    /** Lets rescans share their answers with the {@code storageNodes}, which every node must list in the same order. */
    public void shareScans(RpcServer server, RpcClient client, Supplier<List<NodeAddress>> storageNodes) {
        scanner.shareScans(server, client, storageNodes);
    }

    @Override
    public ShardUndo create(ShardContext context) {
        return new ShardUndo(context, resources, scanner);
    }

    /** Waits for the running tasks. Stop the replicas first, which makes their tasks return. */
    @Override
    public void close() {
        ownedExecutors.forEach(ExecutorService::close);
        scanner.close();
    }
}
