package org.mailrewind.shard.undo.pacing;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;

/**
 * The part of a {@link MemoryBudget} for a node's replays, whether they are running, cached or inspected. Thread-safe.
 *
 * <p>The leases share {@link #getLimitBytes}. The first lease that does not fit is exempt from that sum until it closes,
 * and further ones are refused. So one large mailbox always makes progress, and no thread ever waits for memory.
 */
public final class UndoMemory {
    private static final int BUDGET_DIVISOR = 4;

    /** Keeps most calls away from the budget's lock, which live requests also take. */
    private static final long RESERVATION_STEP_BYTES = 1 << 20;

    private final long limitBytes;
    private final long maxCachedBytes;
    private final MemoryBudget.Reservation reservation;
    private long leasedBytes;
    private long cachedBytes;
    private @Nullable Lease exemptLease;

    public UndoMemory(MemoryBudget budget, long maxCachedBytes) {
        limitBytes = budget.getCapacityBytes() / BUDGET_DIVISOR;
        // A full cache leaves room for the running replays.
        this.maxCachedBytes = Math.min(maxCachedBytes, limitBytes / 8 * 7);
        reservation = budget.openReservation(UndoMemory.class);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public synchronized long getCachedBytes() {
        return cachedBytes;
    }

    /** Returns a lease of zero bytes. */
    public Lease openLease() {
        return new Lease();
    }

    /** The memory of one mailbox's replay. */
    public final class Lease implements AutoCloseable {
        private long sizeBytes;
        private boolean isCached;

        private Lease() {}

        /**
         * Grows the lease to {@code neededBytes}.
         *
         * @throws LimitExceededException if that exceeds {@code maxBytes}
         * @throws OverloadedException if other work holds the memory at present
         */
        public void growTo(long neededBytes, long maxBytes) {
            if (neededBytes > maxBytes) {
                throw new LimitExceededException(maxBytes);
            }
            synchronized (UndoMemory.this) {
                long totalBytes = leasedBytes + neededBytes - sizeBytes;
                if (totalBytes <= leasedBytes) {
                    return;
                }
                if (exemptLease == null && totalBytes > limitBytes) {
                    exemptLease = this;
                }
                boolean fits =
                        exemptLease == null || equals(exemptLease) || totalBytes - exemptLease.sizeBytes <= limitBytes;
                if (!fits
                        || (totalBytes > reservation.getSizeBytes()
                                && !reservation.tryCover(totalBytes + RESERVATION_STEP_BYTES))) {
                    throw new OverloadedException(
                            "the node cannot reserve " + neededBytes + " bytes for a replay at present");
                }
                leasedBytes = totalBytes;
                sizeBytes = neededBytes;
            }
        }

        /** Counts the lease as cached, and returns false if the cache has no room for it. */
        public boolean tryEnterCache() {
            synchronized (UndoMemory.this) {
                isCached = !equals(exemptLease) && cachedBytes + sizeBytes <= maxCachedBytes;
                cachedBytes += isCached ? sizeBytes : 0;
                return isCached;
            }
        }

        /** Must precede {@link #growTo} for a cached lease. */
        public void leaveCache() {
            synchronized (UndoMemory.this) {
                cachedBytes -= isCached ? sizeBytes : 0;
                isCached = false;
            }
        }

        @Override
        public void close() {
            synchronized (UndoMemory.this) {
                leaveCache();
                leasedBytes -= sizeBytes;
                sizeBytes = 0;
                if (equals(exemptLease)) {
                    exemptLease = null;
                }
                if (leasedBytes == 0 || reservation.getSizeBytes() > leasedBytes + 2 * RESERVATION_STEP_BYTES) {
                    reservation.shrinkTo(leasedBytes);
                }
            }
        }
    }

    /** A mailbox needs more memory than it would get on an otherwise idle node. */
    public static final class LimitExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        LimitExceededException(long maxBytes) {
            super(
                    "the mailbox needs more than " + (maxBytes >> 20)
                            + " MiB of memory for this undo; choose a later rewind point or give the storage nodes a larger heap");
        }
    }
}
