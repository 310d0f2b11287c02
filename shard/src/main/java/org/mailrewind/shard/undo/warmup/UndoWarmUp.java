package org.mailrewind.shard.undo.warmup;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Undoes synthetic mail in a temporary database, once per process. Serving mail runs little of an undo's code, so the
 * first undo would otherwise be interpreted while it is compiled. It reads nothing of the node's mail or filters. One
 * thread runs it periodically; interrupting that thread cancels it.
 */
public final class UndoWarmUp implements Runnable {
    /** The first run also waits this long, which leaves the compiler to the serving code after a start. */
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(UndoWarmUp.class);

    /** A node that retains fewer verbs undoes them all in less time than the warm-up takes. */
    private static final long MIN_RETAINED_VERB_COUNT = 200_000;

    private static final int UNDO_COUNT = 8;
    private static final Duration DEFERRAL_POLL_INTERVAL = Duration.ofMillis(200);

    /** The JVM optimizes a method after 5,000 to 15,000 calls, and many are called once per mailbox. */
    private static final int MAILBOXES_PER_UNDO = 1_000;

    private final StorageEngine engine;
    private final Path directory;
    private final LongSupplier retainedVerbCount;
    private final BooleanSupplier isDeferred;
    private boolean hasRun;
    private volatile boolean isFinished;

    /** While {@code isDeferred} holds, no further synthetic undo starts. */
    public UndoWarmUp(
            StorageEngine engine, Path directory, LongSupplier retainedVerbCount, BooleanSupplier isDeferred) {
        this.engine = engine;
        this.directory = directory;
        this.retainedVerbCount = retainedVerbCount;
        this.isDeferred = isDeferred;
    }

    @Override
    public void run() {
        try {
            if (!hasRun && retainedVerbCount.getAsLong() >= MIN_RETAINED_VERB_COUNT) {
                hasRun = true;
                long startNanos = System.nanoTime();
                long changeCount = runUndos(MAILBOXES_PER_UNDO);
                LOG.info(
                        "Warmed up the undo with {} synthetic changes in {} ms",
                        changeCount,
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            }
        } catch (InterruptedException | ClosedByInterruptException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            LOG.warn("The undo's warm-up failed, so the first undo may be slower", e);
        } finally {
            isFinished = hasRun;
        }
    }

    /** Any thread may call this. */
    public boolean isFinished() {
        return isFinished;
    }

    /** Returns the number of committed changes. */
    long runUndos(int mailboxesPerUndo) throws IOException, InterruptedException {
        // A killed process may have left its database.
        Database.deleteRecursively(directory);
        try (Database database = new Database(engine, directory);
                ScratchShard shard = new ScratchShard(database)) {
            SyntheticMail mail = new SyntheticMail(shard);
            UndoDirective.Builder directive = UndoDirective.newBuilder().setActiveFilter(SyntheticMail.ACTIVE_FILTER);
            long changeCount = 0;
            for (int undo = 1; undo <= UNDO_COUNT; undo++) {
                while (isDeferred.getAsBoolean()) {
                    Thread.sleep(DEFERRAL_POLL_INTERVAL);
                }
                // Every fourth window also covers the previous undo.
                if (undo % 4 != 2) {
                    directive.setRewindPoint(Point.newBuilder().setTimeMs(shard.getTimeMs() + 1));
                }
                mail.createMailboxes(mailboxesPerUndo);
                shard.buildReplaySegment();
                // The newest verbs are in no segment.
                mail.createMailboxes(mailboxesPerUndo / 16);
                directive
                        .setUndo(undo)
                        .getRepairBuilder()
                        .setFilterSource(SyntheticMail.createScript(1, undo % 4 == 3));
                runStep(shard, directive, UndoStep.UNDO_STEP_REPLAY);
                changeCount +=
                        runStep(shard, directive, UndoStep.UNDO_STEP_COMMIT).getChanges();
                mail.useMailboxes(mailboxesPerUndo / 4);
            }
            return changeCount;
        } finally {
            Database.deleteRecursively(directory);
        }
    }

    private static UndoTotals runStep(ScratchShard shard, UndoDirective.Builder directive, UndoStep step)
            throws InterruptedException {
        UndoProgress progress = shard.runStep(directive.setStep(step).setSequence(directive.getSequence() + 1));
        if (progress.getBlocked()) {
            throw new IllegalStateException(
                    step + " failed: " + progress.getErrors(0).getMessage());
        }
        return progress.getTotals();
    }
}
