package org.mailrewind.sieve;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;

/**
 * All compiled filters of a node. Thread-safe; a hit takes no lock.
 *
 * <p>A program is in use while it compiles or has an open {@link Lease}. Idle programs are evicted beyond the cache's own
 * capacity, and whatever remains beyond it is reserved from the memory budget.
 */
public final class FilterCache {
    public static final FilterCache PROCESS =
            new FilterCache(MemoryBudget.PROCESS, Runtime.getRuntime().maxMemory() / 8);

    /** An operator's program may stay in the budget for this long after its use, because every mailbox needs it. */
    private static final Duration SITE_PROGRAM_RETENTION = Duration.ofSeconds(5);

    private static final Executor TRIM_DELAY = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private static final long RESERVATION_STEP_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final int COMPILE_LOCK_COUNT = 64;
    private static final int EVICTED = -1;

    /** Who has written a program. */
    public enum Origin {
        /** Threads wait for one compilation. */
        OPERATOR,
        /** No thread waits for another's compilation, and only a program in use can displace an operator's recent one. */
        USER
    }

    private record IdleEntry(Entry<?> entry, double evictionPriority, boolean isRetained) {}

    private final MemoryBudget budget;
    private final MemoryBudget.Reservation reservation;
    private final long capacityBytes;
    private final Map<Object, Entry<?>> entriesByKey = new ConcurrentHashMap<>();
    private final List<Object> compileLocks =
            Stream.generate(Object::new).limit(COMPILE_LOCK_COUNT).toList();

    // Guarded by this.
    private long totalBytes;
    private boolean isTrimScheduled;

    public FilterCache(MemoryBudget budget, long capacityBytes) {
        this.budget = budget;
        this.capacityBytes = capacityBytes;
        reservation = budget.openReservation(FilterCache.class);
    }

    public synchronized long getSizeBytes() {
        return totalBytes;
    }

    /** Returns the size that the programs in use cannot exceed, even on an otherwise idle node. */
    public long getMaxSizeBytes() {
        return capacityBytes + budget.getMaxReservationBytes();
    }

    /**
     * Returns the program of {@code key}, and compiles it if necessary. An exception of {@code compiler} is not cached.
     *
     * @param key equal keys must have interchangeable programs of one type
     * @param compiler reports each allocation to its argument before it makes it. The program may go on doing so while it is leased.
     * @throws OverloadedException if other work holds the memory at present
     * @throws MemoryMeter.LimitExceededException if the program alone exceeds {@link #getMaxSizeBytes}
     */
    public <T> Lease<T> acquireProgram(Object key, Origin origin, Function<LongConsumer, T> compiler) {
        Lease<T> lease = findProgram(key);
        if (lease != null) {
            return lease;
        }
        if (origin == Origin.USER) {
            return compileProgram(key, origin, compiler);
        }
        synchronized (compileLocks.get(Math.floorMod(key.hashCode(), COMPILE_LOCK_COUNT))) {
            lease = findProgram(key);
            return lease != null ? lease : compileProgram(key, origin, compiler);
        }
    }

    @SuppressWarnings("unchecked") // A key determines the type of its program.
    private <T> @Nullable Lease<T> findProgram(Object key) {
        Entry<T> entry = (Entry<T>) entriesByKey.get(key);
        return entry == null ? null : entry.tryAcquire();
    }

    private <T> Lease<T> compileProgram(Object key, Origin origin, Function<LongConsumer, T> compiler) {
        Entry<T> entry = new Entry<>(key, origin);
        Lease<T> lease = null;
        try {
            entry.addBytes(ENTRY_OVERHEAD_BYTES);
            entry.program = compiler.apply(entry::addBytes);
            // Evictions hold the monitor, so an entry in the map is available.
            synchronized (this) {
                lease = entriesByKey.putIfAbsent(key, entry) == null
                        ? new Lease<>(entry)
                        : Objects.requireNonNull(findProgram(key));
            }
            return lease;
        } finally {
            if (lease == null || lease.entry != entry) {
                releaseEntry(entry);
            }
        }
    }

    private synchronized void releaseEntry(Entry<?> entry) {
        totalBytes -= entry.sizeBytes;
        entriesByKey.remove(entry.key, entry);
        entry.key = null;
        entry.program = null;
        reservation.shrinkTo(Math.max(0, totalBytes - capacityBytes));
    }

    private synchronized void growEntry(Entry<?> entry, long extraBytes) {
        if (entry.sizeBytes + extraBytes > getMaxSizeBytes()) {
            throw new MemoryMeter.LimitExceededException(getMaxSizeBytes());
        }
        if (computeMissingBytes(extraBytes) > 0) {
            evictIdleEntries(extraBytes, capacityBytes / 4, capacityBytes + budget.getCapacityBytes() / 4);
            if (computeMissingBytes(extraBytes) > 0
                    && !reservation.tryGrow(computeMissingBytes(extraBytes) + RESERVATION_STEP_BYTES)) {
                evictIdleEntries(extraBytes, 0, entry.origin == Origin.OPERATOR ? 0 : Long.MAX_VALUE);
                if (computeMissingBytes(extraBytes) > 0) {
                    reservation.grow(computeMissingBytes(extraBytes));
                }
            }
            scheduleTrim();
        }
        entry.sizeBytes += extraBytes;
        totalBytes += extraBytes;
    }

    private long computeMissingBytes(long extraBytes) {
        return totalBytes + extraBytes - capacityBytes - reservation.getSizeBytes();
    }

    /**
     * Evicts large and old entries first, until an eighth of the capacity is free after {@code extraBytes}.
     *
     * @param minIdleBytes the ordinary idle entries that stay, so that one large program does not displace all small ones
     * @param maxRetainedBytes the entries within {@link #SITE_PROGRAM_RETENTION} that stay
     */
    private void evictIdleEntries(long extraBytes, long minIdleBytes, long maxRetainedBytes) {
        long nowNanos = System.nanoTime();
        List<IdleEntry> candidates = entriesByKey.values().stream()
                .filter(entry -> entry.leaseCount.get() == 0)
                .map(entry -> describeIdleEntry(entry, nowNanos - entry.lastUseNanos))
                .sorted(Comparator.comparingDouble(IdleEntry::evictionPriority).reversed())
                .toList();
        for (boolean isRetained : List.of(false, true)) {
            List<? extends Entry<?>> entries = candidates.stream()
                    .filter(candidate -> candidate.isRetained() == isRetained)
                    .map(IdleEntry::entry)
                    .toList();
            long excessBytes =
                    entries.stream().mapToLong(entry -> entry.sizeBytes).sum()
                            - (isRetained ? maxRetainedBytes : minIdleBytes);
            for (Entry<?> entry : entries) {
                if (excessBytes <= 0 || totalBytes + extraBytes <= capacityBytes / 8 * 7) {
                    break;
                }
                if (entry.leaseCount.compareAndSet(0, EVICTED)) {
                    excessBytes -= entry.sizeBytes;
                    releaseEntry(entry);
                }
            }
        }
    }

    private static IdleEntry describeIdleEntry(Entry<?> entry, long idleNanos) {
        return new IdleEntry(
                entry,
                (double) entry.sizeBytes * (double) (idleNanos + TimeUnit.SECONDS.toNanos(1)),
                entry.origin == Origin.OPERATOR && idleNanos < SITE_PROGRAM_RETENTION.toNanos());
    }

    private void scheduleTrim() {
        if (!isTrimScheduled && reservation.getSizeBytes() > 0) {
            isTrimScheduled = true;
            TRIM_DELAY.execute(this::trimReservation);
        }
    }

    /** Returns the memory of programs that have become idle to the budget. */
    private synchronized void trimReservation() {
        isTrimScheduled = false;
        evictIdleEntries(0, capacityBytes / 4, capacityBytes + budget.getCapacityBytes() / 4);
        reservation.shrinkTo(Math.max(0, totalBytes - capacityBytes));
        scheduleTrim();
    }

    /** An evicted entry refers to neither its key nor its program. */
    private final class Entry<T> {
        final Origin origin;
        final AtomicInteger leaseCount = new AtomicInteger(1);
        volatile long lastUseNanos;

        // Written under the cache's monitor, or before the entry is published.
        @Nullable
        Object key;

        @Nullable
        T program;

        long sizeBytes;

        Entry(Object key, Origin origin) {
            this.key = key;
            this.origin = origin;
        }

        void addBytes(long extraBytes) {
            growEntry(this, extraBytes);
        }

        @Nullable
        Lease<T> tryAcquire() {
            return leaseCount.getAndUpdate(count -> count == EVICTED ? EVICTED : count + 1) == EVICTED
                    ? null
                    : new Lease<>(this);
        }
    }

    /** One use of a program, which the caller must not keep after {@link #close}. Not thread-safe. */
    public static final class Lease<T> implements AutoCloseable {
        private final Entry<T> entry;
        private boolean isClosed;

        private Lease(Entry<T> entry) {
            this.entry = entry;
        }

        public T get() {
            return Objects.requireNonNull(entry.program);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                entry.lastUseNanos = System.nanoTime();
                entry.leaseCount.decrementAndGet();
            }
        }
    }

    /** Finds a program again without its key, and does not prevent its eviction. Thread-safe. */
    public static final class Handle<T> {
        private volatile @Nullable Entry<T> entry;

        /** Calls {@code lookup} only at first, and after an eviction. */
        public Lease<T> acquireProgram(Supplier<Lease<T>> lookup) {
            Entry<T> known = entry;
            Lease<T> lease = known == null ? null : known.tryAcquire();
            if (lease == null) {
                lease = lookup.get();
                entry = lease.entry;
            }
            return lease;
        }
    }
}
