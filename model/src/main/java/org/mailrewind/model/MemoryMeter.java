package org.mailrewind.model;

import java.util.function.LongConsumer;

/**
 * Grows a reservation to the peak use of one piece of work, which reports each allocation before it makes it, and each
 * release as a negative size. The first {@link #UNRESERVED_BYTES} belong to the thread, so that ordinary work never
 * takes the budget's lock. Not thread-safe.
 */
public final class MemoryMeter implements LongConsumer {
    public static final long UNRESERVED_BYTES = 512 * 1024;

    private final MemoryBudget.Reservation reservation;
    private long usedBytes;

    /** The caller closes {@code reservation} when the work has ended. */
    public MemoryMeter(MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
    }

    /**
     * @throws OverloadedException if other work holds the memory at present
     * @throws LimitExceededException if the work would not get the memory on an idle node
     */
    @Override
    public void accept(long deltaBytes) {
        usedBytes += deltaBytes;
        if (usedBytes - UNRESERVED_BYTES <= reservation.getSizeBytes()) {
            return;
        }
        if (usedBytes > reservation.getMaxSizeBytes()) {
            throw new LimitExceededException(reservation.getMaxSizeBytes());
        }
        reservation.grow(usedBytes - reservation.getSizeBytes());
    }

    /** The work needs more memory than the budget grants to any reservation. */
    public static final class LimitExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public LimitExceededException(long maxBytes) {
            super("the operation needs more than " + (maxBytes >> 20)
                    + " MiB of memory; give the storage nodes a larger heap");
        }
    }
}
