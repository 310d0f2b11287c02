package org.mailrewind.client;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * One spool file's claim on the disk. A file may grow only if it leaves free as much as its owner's other files hold, so
 * one owner stops at half of the space that the others leave. The free space is read at each growth, because other
 * programs use the disk too. Not thread-safe.
 */
final class SpoolSpace implements AutoCloseable {
    /** A file also leaves its own size free, up to this fraction of the space for spools. */
    private static final int HEADROOM_DIVISOR = 8;

    private static final Object2LongOpenHashMap<Object> BYTES_BY_OWNER = new Object2LongOpenHashMap<>();
    private static long totalBytes;

    private final Object owner;
    private final LongSupplier freeBytes;
    private long sizeBytes;

    SpoolSpace(Object owner, LongSupplier freeBytes) {
        this.owner = owner;
        this.freeBytes = freeBytes;
    }

    /** Call it before writing {@code extraBytes}. */
    void grow(long extraBytes) throws IOException {
        long free = freeBytes.getAsLong();
        synchronized (BYTES_BY_OWNER) {
            long otherBytes = BYTES_BY_OWNER.getLong(owner) - sizeBytes;
            long headroomBytes = otherBytes + computeHeadroomBytes(sizeBytes + extraBytes, free);
            if (extraBytes + headroomBytes > free) {
                throw new IOException("the disk has " + free + " free bytes, and this client's spool files hold "
                        + (otherBytes + sizeBytes));
            }
            addBytes(owner, extraBytes);
        }
        sizeBytes += extraBytes;
    }

    /** Returns whether an owner without other files could write a file of {@code fileBytes}. */
    static boolean hasSpaceFor(long fileBytes, long freeBytes) {
        return fileBytes + computeHeadroomBytes(fileBytes, freeBytes) <= freeBytes;
    }

    private static long computeHeadroomBytes(long fileBytes, long freeBytes) {
        synchronized (BYTES_BY_OWNER) {
            return Math.min(fileBytes, (freeBytes + totalBytes) / HEADROOM_DIVISOR);
        }
    }

    /** Idempotent. */
    @Override
    public void close() {
        if (sizeBytes != 0) {
            addBytes(owner, -sizeBytes);
            sizeBytes = 0;
        }
    }

    private static void addBytes(Object owner, long deltaBytes) {
        synchronized (BYTES_BY_OWNER) {
            totalBytes += deltaBytes;
            if (BYTES_BY_OWNER.addTo(owner, deltaBytes) + deltaBytes == 0) {
                BYTES_BY_OWNER.removeLong(owner);
            }
        }
    }
}
