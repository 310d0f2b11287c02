package org.mailrewind.imap.session;

import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;

/** A running estimate of some memory. The process's budget covers it once it exceeds what any connection may use. */
public final class MemoryAccount implements AutoCloseable {
    private static final int UNRESERVED_BYTES = 64 * 1024;

    private final MemoryBudget.Reservation reservation;
    private long estimatedBytes;

    public MemoryAccount(Object owner) {
        reservation = MemoryBudget.PROCESS.openReservation(owner);
    }

    /** Throws {@link OverloadedException} if the budget is spent. */
    public void addBytes(long extraBytes) {
        raiseTo(estimatedBytes + extraBytes);
    }

    /** Throws {@link OverloadedException} if the budget is spent. */
    void raiseTo(long totalBytes) {
        estimatedBytes = Math.max(estimatedBytes, totalBytes);
        if (!reservation.tryCover(estimatedBytes - UNRESERVED_BYTES)) {
            throw new OverloadedException("the memory budget cannot cover " + estimatedBytes + " bytes");
        }
    }

    /** Like {@link #raiseTo}, but a lower estimate releases memory. */
    void resizeTo(long totalBytes) {
        estimatedBytes = 0;
        reservation.shrinkTo(Math.max(0, totalBytes - UNRESERVED_BYTES));
        raiseTo(totalBytes);
    }

    /** Sets the estimate to zero. */
    @Override
    public void close() {
        estimatedBytes = 0;
        reservation.close();
    }
}
