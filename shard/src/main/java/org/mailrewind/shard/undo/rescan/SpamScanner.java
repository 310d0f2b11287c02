package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.proto.RescoreRequest;
import org.mailrewind.shard.proto.RescoreResult;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;

/** One node's access to the spam scanner, and the threads that its shards' rescans share. Thread-safe. */
public final class SpamScanner implements AutoCloseable {
    private final ScannerOptions options;
    private final @Nullable RspamdClient client;
    private final RecordKeys keys;
    private final ConcurrencyLimit limit;
    private final ExecutorService selectionThreads;
    private final ThreadPoolExecutor scanThreads;
    private final ExecutorService fetchThreads =
            createPool(1, Thread.ofPlatform().name("rescan-fetch").daemon().factory());
    private volatile @Nullable ScanDirectory directory;

    public SpamScanner(ScannerOptions options) {
        this.options = options;
        keys = new RecordKeys(options.keys());
        client = options.url() == null ? null : new RspamdClient(options.url(), options.timeout(), keys);
        limit = new ConcurrencyLimit(options.concurrency());
        selectionThreads = createPool(
                Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
                BackgroundThreads.createFactory("rescan-selection-"));
        scanThreads = createPool(
                limit.getLimit(),
                Thread.ofPlatform().name("rescan-", 0).daemon().factory());
    }

    private static ThreadPoolExecutor createPool(int threadCount, ThreadFactory threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    RecordKeys getKeys() {
        return keys;
    }

    int getConcurrency() {
        return limit.getLimit();
    }

    /** Returns how many emails a shard must have in progress to keep every scan thread busy. */
    int getPipelineDepth() {
        return options.concurrency() + 2;
    }

    /** Starts sharing answers with the {@code storageNodes}. */
    public void shareScans(RpcServer server, RpcClient rpcClient, Supplier<List<NodeAddress>> storageNodes) {
        directory = new ScanDirectory(server, rpcClient, storageNodes, fetchThreads);
    }

    @Nullable
    ScanDirectory findDirectory() {
        return directory;
    }

    ExecutorService getSelectionThreads() {
        return selectionThreads;
    }

    ExecutorService getScanThreads() {
        return scanThreads;
    }

    /** Call it on a scan thread. Throws {@link CancellationException} if {@code isNeeded} is false. */
    RspamdReply scan(ScanRequest request, BooleanSupplier isNeeded)
            throws IOException, InterruptedException, UnknownInputException {
        if (!isNeeded.getAsBoolean()) {
            throw new CancellationException("the rescan is stopped or paused");
        }
        try {
            long startNanos = System.nanoTime();
            RspamdReply reply = getClient().scan(request);
            limit.recordLatency(System.nanoTime() - startNanos);
            return reply;
        } catch (IOException e) {
            limit.recordFailure();
            throw e;
        } finally {
            resizeScanThreads();
        }
    }

    /** Call it on a scan thread. */
    List<RescoreResult> rescore(RescoreRequest request) throws IOException, InterruptedException {
        return getClient().rescore(request);
    }

    private RspamdClient getClient() throws IOException {
        if (client == null) {
            throw new IOException("the setting scanner.url is missing");
        }
        return client;
    }

    /** Each thread has at most one request in flight. The core size must never exceed the maximum size. */
    private synchronized void resizeScanThreads() {
        int size = limit.getLimit();
        if (size != scanThreads.getCorePoolSize()) {
            scanThreads.setMaximumPoolSize(Math.max(size, scanThreads.getCorePoolSize()));
            scanThreads.setCorePoolSize(size);
            scanThreads.setMaximumPoolSize(size);
        }
    }

    /** Waits for the running tasks. Stop the replicas first. */
    @Override
    public void close() {
        if (client != null) {
            client.close();
        }
        selectionThreads.close();
        scanThreads.close();
        fetchThreads.close();
    }
}
