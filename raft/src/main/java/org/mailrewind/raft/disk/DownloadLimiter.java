package org.mailrewind.raft.disk;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bounds a node's concurrent checkpoint downloads, and keeps them from using its disk reserve. Thread-safe. */
public final class DownloadLimiter {
    public static final int MAX_DOWNLOAD_COUNT = 3;

    /** A refused download is withdrawn, so without this memory the node would at once be offered the next one. */
    private static final Duration REFUSAL_LIFETIME = Duration.ofHours(1);

    private record Refusal(long requiredBytes, long expiryNanos) {}

    private final DiskMonitor disk;
    private final Set<Permit> permits = new HashSet<>();
    private volatile @Nullable Refusal lastRefusal;

    public DownloadLimiter(DiskMonitor disk) {
        this.disk = disk;
    }

    /** Returns null if {@link #MAX_DOWNLOAD_COUNT} downloads are running. */
    public synchronized @Nullable Permit tryAcquire() {
        if (permits.size() >= MAX_DOWNLOAD_COUNT) {
            return null;
        }
        Permit permit = new Permit();
        permits.add(permit);
        return permit;
    }

    /** Notes that a download needs {@code shortageBytes} more than is available now. */
    public void recordShortage(long shortageBytes) {
        lastRefusal = new Refusal(
                disk.measureAvailableBytes() + shortageBytes, System.nanoTime() + REFUSAL_LIFETIME.toNanos());
    }

    /** See {@link org.mailrewind.raft.RaftNode#lacksDownloadSpace}. */
    public boolean lacksSpace() {
        Refusal refusal = lastRefusal;
        return refusal != null
                && System.nanoTime() - refusal.expiryNanos() < 0
                && disk.measureAvailableBytes() < refusal.requiredBytes();
    }

    /** The right to run one download. */
    public final class Permit implements AutoCloseable {
        private long reservedBytes;

        /** Replaces this download's reservation by {@code bytes}, if they fit beside the other reservations. */
        public boolean tryReserve(long bytes) {
            synchronized (DownloadLimiter.this) {
                reservedBytes = 0;
                boolean fits = computeShortageBytes(bytes
                                + permits.stream()
                                        .mapToLong(permit -> permit.reservedBytes)
                                        .sum())
                        <= 0;
                reservedBytes = fits ? bytes : 0;
                return fits;
            }
        }

        /** Returns by how much {@code bytes} exceed the free space above the reserve, ignoring other downloads. */
        public long computeShortageBytes(long bytes) {
            return bytes - disk.measureAvailableBytes();
        }

        @Override
        public void close() {
            synchronized (DownloadLimiter.this) {
                permits.remove(this);
            }
        }
    }
}
