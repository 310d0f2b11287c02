package org.mailrewind.shard.undo.pacing;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One task's account with the {@link Pacer}. Only the task's thread uses it. */
public final class PacedTask implements AutoCloseable {
    private static final long QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Pacer pacer;
    private final long startNanos;
    private long quantumStartNanos;

    public PacedTask(Pacer pacer) {
        this.pacer = pacer;
        startNanos = pacer.getNanos();
        quantumStartNanos = startNanos;
    }

    /** Returns the time since the task began, including its waits. */
    public long getElapsedNanos() {
        return pacer.getNanos() - startNanos;
    }

    /** Sleeps if the node's undo work is ahead of its allowance. Most calls only read the clock. */
    public void awaitAllowance() {
        if (pacer.getNanos() - quantumStartNanos >= QUANTUM_NANOS) {
            LockSupport.parkNanos(pacer.chargeWork(quantumStartNanos));
            quantumStartNanos = pacer.getNanos();
        }
    }

    /** Charges the rest of the task's work without sleeping, so that its results are not delayed. */
    @Override
    public void close() {
        pacer.chargeWork(quantumStartNanos);
    }
}
