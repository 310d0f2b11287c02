package org.mailrewind.shard.undo.worker;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.undo.pacing.PacedTask;
import org.mailrewind.shard.undo.pacing.UndoMemory;
import org.mailrewind.store.StoredMailbox;

/** Bounds the memory, the CPU share and the duration of one operator's query. Only the query's thread uses it. */
final class InspectionBudget implements AutoCloseable {
    /** The caller's request has expired by then. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final UndoMemory.Lease lease;
    private final long maxBytes;
    private final PacedTask pace;
    private final BooleanSupplier isCancelled;
    private long replayBytes;
    private long otherBytes;

    InspectionBudget(UndoResources resources, BooleanSupplier isCancelled) {
        lease = resources.memory().openLease();
        maxBytes = resources.memory().getLimitBytes();
        pace = new PacedTask(resources.pacer());
        this.isCancelled = isCancelled;
    }

    /** Runs a replay, which replaces the query's previous one. */
    void catchUp(MailboxReplayer replayer, StoredMailbox mailbox) {
        BooleanSupplier checkProgress = () -> {
            replayBytes = replayer.estimateSizeBytes();
            charge(0);
            return isCancelled.getAsBoolean();
        };
        replayer.catchUp(mailbox, checkProgress);
        replayBytes = replayer.estimateSizeBytes();
        charge(0);
    }

    /** Reserves memory until the query ends, and throws if the query has run out of memory or time. */
    void charge(long sizeBytes) {
        otherBytes += sizeBytes;
        try {
            lease.growTo(replayBytes + otherBytes, maxBytes);
        } catch (UndoMemory.LimitExceededException e) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, String.valueOf(e.getMessage()));
        }
        pace.awaitAllowance();
        if (hasElapsed(TIMEOUT)) {
            throw new OverloadedException("the inspection did not end within " + TIMEOUT.toSeconds() + " s");
        }
    }

    boolean hasElapsed(Duration duration) {
        return pace.getElapsedNanos() > duration.toNanos();
    }

    @Override
    public void close() {
        pace.close();
        lease.close();
    }
}
