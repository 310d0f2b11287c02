package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.proto.RescanCommand;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.pacing.PacedTask;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's work on one rescan: it selects the deliveries, scans them, and logs each answer and then the end. A failed
 * step is retried until {@link #stop}. Thread-safe.
 *
 * <p>During the REWIND step it scans only a sample, whose duration gives the operator an estimate.
 */
final class RescanJob {
    private static final Logger LOG = LoggerFactory.getLogger(RescanJob.class);

    /** About 14 MB of heap. */
    private static final int MAX_DELIVERIES_PER_PASS = 100_000;

    private static final int SCANS_PER_SAMPLE = 20;

    /** The mean duration follows about this many of the latest scans. */
    private static final int TIMING_WINDOW = 64;

    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(4);
    private static final int MAX_ERROR_LENGTH = 600;

    private final ShardContext shard;
    private final SpamScanner scanner;
    private final Pacer pacer;
    private final long rescanId;

    /** Runs the dispatcher and one task per group. They only wait; the scanner's pools read and scan. */
    private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();

    // Guarded by this.
    private final Map<Thread, String> errorsByTask = new LinkedHashMap<>();
    private UndoState state;
    private RescanProgress counts = RescanProgress.getDefaultInstance();
    private long countedAtNanos;
    private long doneCount;
    private long excludedCount;
    private long timedCount;
    private double meanScanNanos;

    RescanJob(ShardContext shard, SpamScanner scanner, Pacer pacer, UndoState state) {
        this.shard = shard;
        this.scanner = scanner;
        this.pacer = pacer;
        this.state = state;
        rescanId = RescanRows.getRescanId(state.getRepair());
    }

    /** Starts the job. {@code onFinished} runs once the end of the rescan has applied. */
    void start(Runnable onFinished) {
        tasks.submit(() -> {
            dispatchGroups();
            retry(() -> propose(RescanCommand.newBuilder().setFinish(getProgress())));
            onFinished.run();
            return null;
        });
    }

    /** Adopts a later state. Returns false if that selects other deliveries. */
    synchronized boolean update(UndoState next) {
        if (RescanRows.getRescanId(next.getRepair()) != rescanId
                || !next.getSkippedAddressesList().equals(state.getSkippedAddressesList())) {
            return false;
        }
        if (next.getSequence() > state.getSequence()) {
            state = next;
            notifyAll();
        }
        return true;
    }

    void stop() {
        tasks.shutdownNow();
    }

    /** Returns whether the deliveries are counted, and the sample has been timed or has failed. */
    synchronized boolean hasEstimate() {
        return !errorsByTask.isEmpty()
                || (counts.getCounted()
                        && (doneCount >= getSampleCount()
                                || System.nanoTime() - countedAtNanos > SAMPLE_TIMEOUT.toNanos()));
    }

    synchronized RescanProgress getProgress() {
        RescanProgress.Builder progress = counts.toBuilder()
                .setScansDone(doneCount)
                .setSelectedDeliveries(counts.getSelectedDeliveries() - excludedCount)
                .setUnknownClientDeliveries(counts.getUnknownClientDeliveries() + excludedCount);
        long remainingCount = Math.max(0, counts.getScansTotal() - doneCount);
        if (counts.getCounted() && (timedCount > 0 || remainingCount == 0)) {
            progress.setRemainingMs(Math.round(remainingCount * meanScanNanos / 1e6 / scanner.getConcurrency()));
        }
        errorsByTask.values().stream().findFirst().ifPresent(progress::setError);
        return progress.build();
    }

    private void dispatchGroups() throws InterruptedException {
        Semaphore pipeline = new Semaphore(scanner.getPipelineDepth());
        long startedCount = 0;
        for (long startHash = 0; startHash < Selection.HASH_LIMIT; ) {
            Selection selection = select(startHash);
            setCounts(selection.computeCounts(startedCount));
            for (ScannedEmail exclusion : selection.listExclusions()) {
                retry(() -> logAnswer(exclusion));
            }
            for (List<Selection.Delivery> group : selection.getGroups()) {
                awaitTurn(startedCount++);
                pipeline.acquire();
                tasks.submit(() -> {
                    scanGroup(new EmailScan(shard, scanner, rescanId, group));
                    pipeline.release();
                    return null;
                });
            }
            startHash = selection.getEndHash();
        }
        pipeline.acquire(scanner.getPipelineDepth());
    }

    private Selection select(long startHash) throws InterruptedException {
        return retry(() -> callOn(scanner.getSelectionThreads(), () -> {
            try (PacedTask pace = new PacedTask(pacer)) {
                return new Selection(getState(), startHash, MAX_DELIVERIES_PER_PASS).read(shard, () -> {
                    pace.awaitAllowance();
                    return !isRunning();
                });
            }
        }));
    }

    private void scanGroup(EmailScan scan) throws InterruptedException {
        Optional<EmailScan.Result> result;
        do {
            result = retry(
                    () -> callOn(scanner.getScanThreads(), () -> Optional.ofNullable(scan.scanNext(this::isRunning))));
            if (result.isPresent()) {
                ScannedEmail scanned = result.get().scanned();
                retry(() -> logAnswer(scanned));
                addTiming(result.get().durationNanos());
            }
        } while (result.isPresent() && !result.get().completesGroup());
        synchronized (this) {
            doneCount++;
            excludedCount += scan.getExcludedCount();
        }
    }

    /** Release 0.3.0 would apply an exclusion as an answer without fields, so none is logged below feature level 4. */
    private Object logAnswer(ScannedEmail scanned) throws InterruptedException, ExecutionException {
        if (!scanned.getAnswer().getExclusionReason().isEmpty()) {
            try (ShardView view = shard.openView()) {
                if (!view.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
                    return List.of();
                }
            }
        }
        return propose(RescanCommand.newBuilder().setScanned(scanned));
    }

    private Object propose(RescanCommand.Builder command) throws InterruptedException, ExecutionException {
        return shard.propose(UndoCommand.newBuilder()
                        .setRescan(
                                command.setRescanId(rescanId).setSlot(getState().getSlot()))
                        .build()
                        .toByteString())
                .get();
    }

    private static <T> T callOn(ExecutorService threads, Callable<T> work)
            throws InterruptedException, ExecutionException {
        Future<T> result = threads.submit(work);
        try {
            return result.get();
        } finally {
            // An interrupt would close a file channel that other readers of the store share.
            result.cancel(false);
        }
    }

    /** Repeats {@code step} until it succeeds, and shows its failure in the progress meanwhile. */
    private <T> T retry(Callable<T> step) throws InterruptedException {
        for (long delayMs = FIRST_RETRY_DELAY.toMillis();
                ;
                delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY.toMillis())) {
            awaitResume();
            try {
                T result = step.call();
                synchronized (this) {
                    errorsByTask.remove(Thread.currentThread());
                }
                return result;
            } catch (InterruptedException e) {
                throw e;
            } catch (Exception e) {
                recordFailure(e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e);
            }
            Thread.sleep(delayMs);
        }
    }

    private void recordFailure(Throwable failure) {
        if (failure instanceof CancellationException) {
            return;
        }
        shard.reportIfCorrupt(failure);
        String message = failure instanceof IOException ? String.valueOf(failure.getMessage()) : failure.toString();
        String error = message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH))
                .replaceAll("\\p{Cc}", " ");
        synchronized (this) {
            if (errorsByTask.isEmpty()) {
                LOG.warn("The rescan of shard {} is retrying: {}", shard.getShard(), error);
            }
            errorsByTask.put(Thread.currentThread(), error);
        }
    }

    private synchronized void awaitTurn(long groupIndex) throws InterruptedException {
        while (state.getStep() == UndoStep.UNDO_STEP_REWIND && groupIndex >= getSampleCount()) {
            wait();
        }
    }

    private synchronized void awaitResume() throws InterruptedException {
        while (state.getPaused()) {
            wait();
        }
    }

    private synchronized boolean isRunning() {
        return !state.getPaused() && !tasks.isShutdown();
    }

    private synchronized long getSampleCount() {
        return Math.min(Math.ceilDiv(counts.getScansTotal(), SCANS_PER_SAMPLE), scanner.getPipelineDepth());
    }

    private synchronized UndoState getState() {
        return state;
    }

    private synchronized void setCounts(RescanProgress newCounts) {
        counts = newCounts;
        countedAtNanos = System.nanoTime();
    }

    private synchronized void addTiming(long durationNanos) {
        timedCount++;
        meanScanNanos += (durationNanos - meanScanNanos) / Math.min(timedCount, TIMING_WINDOW);
    }
}
