package org.mailrewind.shard.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.kv.ValuePointer;

/** The memory, threads and meters that the replicas of a node share. */
public final class NodeResources implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 8192;
    private static final int MAX_QUEUED_SCAN_COUNT = 1024;

    public final ShardOptions options;
    public final RpcClient rpcClient;
    public final StorageEngine engine;
    /** When the shards that this node leads have used up their rate for erasing from segment files. */
    public final AtomicLong nextErasureNanos = new AtomicLong(System.nanoTime());

    /** Serves reads and runs the filters that finish quickly. */
    public final WorkerPool requestPool;

    public final FilterScheduler filterScheduler;

    /** Serves operators' scans and maintenance, which must not delay clients. */
    public final WorkerPool scanPool;

    public final ExecutorService digestThread =
            Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("shard-digest-"));

    public final ExecutorService checkpointPool = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("shard-checkpoint-", 1).daemon().factory());
    /** What remains of the heap that emails and commands may use before they have applied. */
    public final AtomicLong availableWriteBytes;

    /** The shards that defer writes, because a forced recovery has left them one copy. */
    public final Set<Integer> deferringShards = ConcurrentHashMap.newKeySet();

    /** By shard, given the undos that it has: whether an undo may need history that it has not pinned. */
    public volatile BiPredicate<Integer, LongPredicate> isExpiryPaused = (_, _) -> false;

    /** The cluster's storage nodes, of which any may store a replica that has moved. */
    public volatile Supplier<List<NodeAddress>> storageNodes = List::of;

    /** By shard: returns the backup's copy of a value. Blocks, and throws if the store fails. */
    public volatile BiFunction<Integer, ValuePointer, Optional<byte[]>> backupValues = (_, _) -> Optional.empty();

    public final LoginProofs loginProofs = new LoginProofs();
    public final ClockQuorum clockQuorum;
    public final MeterRegistry registry;
    public final Counter appliedVerbs;
    public final Counter corruptions;
    public final VerdictMetrics verdicts;
    public final ReplicaAlerts alerts;

    public NodeResources(ShardOptions options, RpcServer rpcServer, RpcClient rpcClient, MeterRegistry registry) {
        this.rpcClient = rpcClient;
        clockQuorum = new ClockQuorum(rpcServer, rpcClient, options.clock());
        this.options = options;
        this.registry = registry;
        int coreCount = Runtime.getRuntime().availableProcessors();
        engine = new StorageEngine(options.memoryBytes(), Math.clamp(coreCount / 2, 2, 8));
        requestPool = new WorkerPool("shard-request", Math.clamp(coreCount, 4, 32), MAX_QUEUED_REQUEST_COUNT);
        filterScheduler = new FilterScheduler(coreCount);
        scanPool = new WorkerPool("shard-scan", Math.clamp(coreCount / 2, 2, 8), MAX_QUEUED_SCAN_COUNT);
        long writeBudgetBytes = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);
        availableWriteBytes = new AtomicLong(writeBudgetBytes);
        appliedVerbs = Counter.builder("mailrewind.shard.verbs")
                .description("Verbs applied while leading")
                .register(registry);
        verdicts = new VerdictMetrics(registry);
        alerts = new ReplicaAlerts(registry);
        corruptions = Counter.builder("mailrewind.shard.corruptions")
                .description("Reads that found corrupt data")
                .register(registry);
        Gauge.builder("mailrewind.shard.memory", engine, StorageEngine::getMemoryUsageBytes)
                .description("Native memory of the block cache and the write buffers")
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("mailrewind.shard.pending", availableWriteBytes, available -> writeBudgetBytes - available.get())
                .description("Writes that have been accepted and not yet applied")
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("mailrewind.shard.queued.requests", requestPool, WorkerPool::getTaskCount)
                .register(registry);
    }

    @Override
    public void close() {
        requestPool.close();
        filterScheduler.close();
        scanPool.close();
        digestThread.close();
        checkpointPool.close();
        engine.close();
    }

    /** Returns the timer of the node's mailbox requests, without long polls. */
    public static Timer getRequestTimer(MeterRegistry registry) {
        return Timer.builder("mailrewind.shard.request")
                .description("Mailbox requests, from their arrival at the leader to the response")
                .register(registry);
    }
}
