package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.proto.RescanCommand;
import org.mailrewind.shard.proto.ResolvedRepair;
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
 * A leader's work on one rescan: it selects the deliveries, scans them, and logs the answers and then the end. A failed
 * step is retried until {@link #stop}. Thread-safe.
 *
 * <p>During the REWIND step it scans only a sample, whose duration gives the operator an estimate.
 */
final class RescanJob {
    private static final Logger LOG = LoggerFactory.getLogger(RescanJob.class);

    /** About 14 MB of heap. */
    private static final int MAX_DELIVERIES_PER_PASS = 100_000;

    private static final int SCANS_PER_SAMPLE = 20;
    private static final int MAX_SAMPLE_COUNT = 18;
    private static final int GROUPS_PER_BATCH = 128;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Bounds the memory of the emails that wait for another shard's scan. */
    private static final int MAX_WAITING_COUNT = 512;

    private static final Duration FETCH_INTERVAL = Duration.ofMillis(200);

    /** The mean duration follows about this many of the latest scans. */
    private static final int TIMING_WINDOW = 512;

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
    private long rescoredCount;
    private String refusal = "";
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
            if (!dispatchGroups()) {
                return null;
            }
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

    /** Returns why the rescore cannot continue, or the empty string. */
    synchronized String getRefusal() {
        return refusal;
    }

    synchronized RescanProgress getProgress() {
        RescanProgress.Builder progress = counts.toBuilder()
                .setScansDone(doneCount)
                .setRescored(rescoredCount)
                .setSelectedDeliveries(counts.getSelectedDeliveries() - excludedCount)
                .setUnknownClientDeliveries(counts.getUnknownClientDeliveries() + excludedCount);
        long remainingCount = Math.max(0, counts.getScansTotal() - doneCount);
        if (counts.getCounted() && (timedCount > 0 || remainingCount == 0)) {
            progress.setRemainingMs(Math.round(remainingCount * meanScanNanos / 1e6 / scanner.getConcurrency()));
        }
        errorsByTask.values().stream().findFirst().ifPresent(progress::setError);
        return progress.build();
    }

    /** Returns false if the rescore is refused. */
    private boolean dispatchGroups() throws InterruptedException {
        Dispatcher dispatcher = retry(Dispatcher::new);
        for (long startHash = 0; startHash < Selection.HASH_LIMIT; ) {
            Selection selection = select(startHash);
            if (!dispatcher.answerSelection(selection)) {
                return false;
            }
            startHash = selection.getEndHash();
        }
        return true;
    }

    /** Gets each email's answer from a rescore, another shard or a scan. */
    private final class Dispatcher {
        private final Semaphore pipeline = new Semaphore(scanner.getPipelineDepth());
        private final EmailScan scan = new EmailScan(shard, scanner, RescanJob.this::isRunning);
        private final AnswerBuffer answers;
        private final SharedScans sharedScans;
        private final @Nullable Rescorer rescorer;
        private long startedCount;

        Dispatcher() {
            try (ShardView view = shard.openView()) {
                boolean hasLevel4 = view.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
                answers = new AnswerBuffer(hasLevel4);
                sharedScans = new SharedScans(hasLevel4 ? scanner.findDirectory() : null, shard, rescanId);
            }
            ResolvedRepair repair = getState().getRepair();
            rescorer = repair.getRepair().getRescan().getRescore() ? new Rescorer(shard, scanner, scan, repair) : null;
        }

        /** Returns true once every delivery's answer is logged, or false if the rescore is refused. */
        boolean answerSelection(Selection selection) throws InterruptedException {
            setCounts(selection.computeCounts(startedCount));
            selection.listExclusions().forEach(answers::addAnswer);
            List<List<Selection.Delivery>> groups = List.copyOf(selection.getGroups());
            try {
                while (!groups.isEmpty() && getRefusal().isEmpty()) {
                    long sampleCount = getSampleCount() - startedCount;
                    awaitTurn(startedCount);
                    int maxCount = (int) Math.min(groups.size(), sampleCount > 0 ? sampleCount : GROUPS_PER_BATCH);
                    int groupCount = answerBatch(groups.subList(0, maxCount));
                    startedCount += groupCount;
                    groups = groups.subList(groupCount, groups.size());
                    awaitSharedScans(MAX_WAITING_COUNT);
                }
                awaitSharedScans(0);
                finishScans();
                return getRefusal().isEmpty();
            } finally {
                sharedScans.releaseClaims();
            }
        }

        /** Returns how many of {@code groups} it has started. */
        private int answerBatch(List<List<Selection.Delivery>> groups) throws InterruptedException {
            List<PendingEmail.Group> batch =
                    retry(() -> callOn(scanner.getSelectionThreads(), () -> readBatch(groups)));
            List<PendingEmail> emails =
                    batch.stream().flatMap(group -> group.emails().stream()).toList();
            List<PendingEmail> ownEmails =
                    sharedScans.claimEmails(rescorer == null ? emails : rescoreEmails(rescorer, emails));
            // A group counts as one scan, although it can hold several emails.
            int scannedGroupCount = Math.min(batch.size(), ownEmails.size());
            synchronized (RescanJob.this) {
                doneCount += batch.size() - scannedGroupCount;
                excludedCount += batch.stream()
                        .mapToLong(PendingEmail.Group::excludedCount)
                        .sum();
            }
            for (int index = 0; index < ownEmails.size(); index++) {
                startScan(ownEmails.get(index), index < scannedGroupCount);
            }
            logAnswers(false);
            return batch.size();
        }

        private List<PendingEmail.Group> readBatch(List<List<Selection.Delivery>> groups) throws IOException {
            List<PendingEmail.Group> batch = new ArrayList<>();
            try (PacedTask pace = new PacedTask(pacer);
                    ShardView view = shard.openView()) {
                for (long sizeBytes = 0; batch.size() < groups.size() && sizeBytes < MAX_BATCH_BYTES; ) {
                    pace.awaitAllowance();
                    batch.add(PendingEmail.readGroup(view, rescanId, groups.get(batch.size()), scanner.getKeys()));
                    sizeBytes += batch.getLast().sizeBytes();
                }
            }
            return batch;
        }

        /** Returns the emails that need a scan. */
        private List<PendingEmail> rescoreEmails(Rescorer activeRescorer, List<PendingEmail> emails)
                throws InterruptedException {
            Rescorer.Result result = callScanner(emails.size(), () -> activeRescorer.rescoreEmails(emails));
            result.answers().forEach(this::addAnswer);
            synchronized (RescanJob.this) {
                rescoredCount += result.answers().size();
                refusal = result.refusal();
            }
            return result.unscoredEmails();
        }

        private void startScan(PendingEmail email, boolean completesGroup) throws InterruptedException {
            pipeline.acquire();
            tasks.submit(() -> {
                callScanner(1, () -> scan.scanEmail(email)).forEach(this::addAnswer);
                synchronized (RescanJob.this) {
                    doneCount += completesGroup ? 1 : 0;
                }
                logAnswers(false);
                pipeline.release();
                return null;
            });
        }

        /** Logs this shard's answers while it waits, because the other shards may be waiting for those. */
        private void awaitSharedScans(int maxWaitingCount) throws InterruptedException {
            while (sharedScans.getWaitingCount() > maxWaitingCount) {
                logAnswers(true);
                for (PendingEmail email : sharedScans.fetchAnswers(this::addAnswer)) {
                    startScan(email, false);
                }
                if (sharedScans.getWaitingCount() > maxWaitingCount) {
                    Thread.sleep(FETCH_INTERVAL);
                }
            }
        }

        private void finishScans() throws InterruptedException {
            while (!pipeline.tryAcquire(scanner.getPipelineDepth(), FETCH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                logAnswers(false);
            }
            pipeline.release(scanner.getPipelineDepth());
            logAnswers(true);
        }

        private void addAnswer(ScannedEmail scanned) {
            answers.addAnswer(scanned);
            synchronized (RescanJob.this) {
                excludedCount += scanned.getAnswer().getExclusionReason().isEmpty() ? 0 : scanned.getEmailIdsCount();
            }
        }

        private void logAnswers(boolean isFlush) throws InterruptedException {
            for (RescanCommand command : answers.takeCommands(isFlush)) {
                retry(() -> propose(command.toBuilder()));
            }
        }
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

    /** Runs {@code work} on a scan thread until it succeeds, and times it as the work for {@code emailCount} emails. */
    private <T> T callScanner(int emailCount, Callable<T> work) throws InterruptedException {
        return retry(() -> callOn(scanner.getScanThreads(), () -> {
            long startNanos = System.nanoTime();
            T result = work.call();
            long durationNanos = System.nanoTime() - startNanos;
            for (int index = 0; index < emailCount; index++) {
                addTiming(durationNanos / emailCount);
            }
            return result;
        }));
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
        return Math.min(Math.ceilDiv(counts.getScansTotal(), SCANS_PER_SAMPLE), MAX_SAMPLE_COUNT);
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
