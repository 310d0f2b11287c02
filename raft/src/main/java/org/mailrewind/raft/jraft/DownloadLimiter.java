package org.mailrewind.raft.jraft;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bounds a node's concurrent checkpoint downloads, and keeps them from using its disk reserve. Thread-safe. */
final class DownloadLimiter {
    static final int MAX_DOWNLOAD_COUNT = 3;

    private final DiskMonitor disk;
    private final Set<Permit> permits = new HashSet<>();

    DownloadLimiter(DiskMonitor disk) {
        this.disk = disk;
    }

    /** Returns null if {@link #MAX_DOWNLOAD_COUNT} downloads are running. */
    synchronized @Nullable Permit tryAcquire() {
        if (permits.size() >= MAX_DOWNLOAD_COUNT) {
            return null;
        }
        Permit permit = new Permit();
        permits.add(permit);
        return permit;
    }

    /** The right to run one download. */
    final class Permit implements AutoCloseable {
        private long reservedBytes;

        /** Replaces this download's reservation by {@code bytes}, if they fit beside the other reservations. */
        boolean tryReserve(long bytes) {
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
        long computeShortageBytes(long bytes) {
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
