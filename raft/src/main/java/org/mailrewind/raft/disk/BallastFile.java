package org.mailrewind.raft.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds disk space that no other program can take. A new leader serves no read before it has applied the entries of its
 * predecessor, so it deletes this file if the disk is full. Thread-safe.
 */
public final class BallastFile {
    private static final Logger LOG = LoggerFactory.getLogger(BallastFile.class);

    /** The pending proposals of a group have at most this size. */
    private static final int MAX_SIZE_BYTES = 16 << 20;

    private static final int RESERVE_DIVISOR = 32;

    private final Path path;
    private final int sizeBytes;
    private final AtomicBoolean isReleaseRequested = new AtomicBoolean();

    public BallastFile(Path path, long reserveBytes) {
        this.path = path;
        this.sizeBytes = (int) Math.min(MAX_SIZE_BYTES, reserveBytes / RESERVE_DIVISOR);
    }

    /** Makes the next {@link #updateFile} delete the file. Does not block. */
    public void requestRelease() {
        isReleaseRequested.set(true);
    }

    /** Deletes the file if that is requested, and otherwise creates it unless {@code isDiskLow}. Blocks. */
    public void updateFile(boolean isDiskLow) {
        try {
            if (isReleaseRequested.getAndSet(false)) {
                Files.deleteIfExists(path);
            } else if (!isDiskLow && path.toFile().length() != sizeBytes) {
                Files.write(path, new byte[sizeBytes]);
            }
        } catch (IOException e) {
            LOG.debug("Cannot update {}", path, e);
        }
    }
}
