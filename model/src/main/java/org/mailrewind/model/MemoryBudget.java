package org.mailrewind.model;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Accounts for the memory whose size a client or an email decides. Work reserves bytes before it allocates them.
 * Thread-safe.
 *
 * <p>Each reservation has an owner, such as a mailbox, compared by {@code equals}. A request is granted only if it leaves
 * free as much as its owner already holds, plus its own size up to an eighth of the capacity. So an owner with many
 * reservations stops at half of what the others leave, and large requests leave room for small ones.
 */
public final class MemoryBudget {
    /** The budget of this process. The rest of the heap is for caches, pending writes and the garbage collector. */
    public static final MemoryBudget PROCESS =
            new MemoryBudget(Runtime.getRuntime().maxMemory() / 5 * 2);

    /** One call of {@link #reserveSpare} takes at most this fraction of the spare bytes. */
    private static final int SPARE_SHARE_DIVISOR = 8;

    private record Waiter(Reservation reservation, long sizeBytes, CompletableFuture<Reservation> result) {}

    private final long capacityBytes;
    private final Object2LongOpenHashMap<Object> bytesByOwner = new Object2LongOpenHashMap<>();
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private long reservedBytes;

    public MemoryBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the size that no reservation can exceed, even in an otherwise unused budget. */
    public long getMaxReservationBytes() {
        return capacityBytes / 4 * 3;
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns a reservation of zero bytes. */
    public Reservation openReservation(Object owner) {
        return new Reservation(owner);
    }

    /**
     * Reserves {@code sizeBytes} as soon as they are free. A size above {@link #getMaxReservationBytes} counts as that
     * maximum, so such work runs alone. A caller must not wait while it holds another large reservation.
     *
     * @return a future that fails with {@link OverloadedException} after {@code timeout}. It may complete on the thread
     *     that releases memory, so its callbacks must not block.
     */
    public CompletableFuture<Reservation> reserve(Object owner, long sizeBytes, Duration timeout) {
        Waiter waiter = new Waiter(
                new Reservation(owner), Math.min(sizeBytes, getMaxReservationBytes()), new CompletableFuture<>());
        synchronized (this) {
            if (waiter.reservation().tryGrow(waiter.sizeBytes())) {
                return CompletableFuture.completedFuture(waiter.reservation());
            }
            waiters.add(waiter);
        }
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .execute(() -> expireWaiter(waiter));
        return waiter.result();
    }

    /**
     * Reserves between zero and {@code maxBytes} for a buffer that only makes work faster. The grants shrink as the
     * budget fills, and end when half of it is in use.
     */
    public synchronized Reservation reserveSpare(Object owner, long maxBytes) {
        Reservation reservation = new Reservation(owner);
        reservation.addBytes(Math.min(getSpareBytes(owner), maxBytes));
        return reservation;
    }

    /** Returns the most that {@link #reserveSpare} would grant now. */
    public synchronized long getSpareBytes(Object owner) {
        return Math.max(0, capacityBytes / 2 - reservedBytes - bytesByOwner.getLong(owner)) / SPARE_SHARE_DIVISOR;
    }

    private void expireWaiter(Waiter waiter) {
        synchronized (this) {
            if (!waiters.remove(waiter)) {
                return;
            }
        }
        waiter.result().completeExceptionally(createRefusal(waiter.sizeBytes()));
    }

    private synchronized List<Waiter> grantWaiters() {
        if (waiters.isEmpty()) {
            return List.of();
        }
        List<Waiter> granted = new ArrayList<>();
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (waiter.reservation().tryGrow(waiter.sizeBytes())) {
                iterator.remove();
                granted.add(waiter);
            }
        }
        return List.copyOf(granted);
    }

    private OverloadedException createRefusal(long sizeBytes) {
        return new OverloadedException("the node cannot reserve " + sizeBytes + " bytes: " + getReservedBytes()
                + " of its memory budget of " + capacityBytes + " bytes are in use");
    }

    /** Bytes of the budget that one piece of work holds until {@link #close}. Thread-safe. */
    public final class Reservation implements AutoCloseable {
        private final Object owner;
        private volatile long sizeBytes;

        private Reservation(Object owner) {
            this.owner = owner;
        }

        public long getSizeBytes() {
            return sizeBytes;
        }

        /** See {@link #getMaxReservationBytes}. */
        public long getMaxSizeBytes() {
            return getMaxReservationBytes();
        }

        /** Adds {@code extraBytes} if a new reservation of the resulting size would be granted. Never waits. */
        public boolean tryGrow(long extraBytes) {
            synchronized (MemoryBudget.this) {
                long newSizeBytes = sizeBytes + extraBytes;
                long headroomBytes =
                        bytesByOwner.getLong(owner) - sizeBytes + Math.min(newSizeBytes, capacityBytes / 8);
                if (newSizeBytes > getMaxReservationBytes()
                        || reservedBytes + extraBytes + headroomBytes > capacityBytes) {
                    return false;
                }
                addBytes(extraBytes);
                return true;
            }
        }

        /** Like {@link #tryGrow}, but throws {@link OverloadedException} for a refusal. */
        public void grow(long extraBytes) {
            if (!tryGrow(extraBytes)) {
                throw createRefusal(sizeBytes + extraBytes);
            }
        }

        /** Grows to an estimate, which counts as at most {@link #getMaxReservationBytes}, as in {@link #reserve}. */
        public boolean tryCover(long estimatedBytes) {
            long missingBytes = Math.min(estimatedBytes, getMaxReservationBytes()) - sizeBytes;
            return missingBytes <= 0 || tryGrow(missingBytes);
        }

        /** Releases the bytes above {@code maxBytes}. */
        public void shrinkTo(long maxBytes) {
            if (sizeBytes <= maxBytes) {
                return;
            }
            List<Waiter> granted;
            synchronized (MemoryBudget.this) {
                addBytes(Math.min(0, maxBytes - sizeBytes));
                granted = grantWaiters();
            }
            for (Waiter waiter : granted) {
                // The caller may have cancelled the future.
                if (!waiter.result().complete(waiter.reservation())) {
                    waiter.reservation().close();
                }
            }
        }

        /** Releases all bytes. Idempotent; the reservation may grow again afterwards. */
        @Override
        public void close() {
            shrinkTo(0);
        }

        private void addBytes(long deltaBytes) {
            synchronized (MemoryBudget.this) {
                sizeBytes += deltaBytes;
                reservedBytes += deltaBytes;
                if (bytesByOwner.addTo(owner, deltaBytes) + deltaBytes == 0) {
                    bytesByOwner.removeLong(owner);
                }
            }
        }
    }
}
