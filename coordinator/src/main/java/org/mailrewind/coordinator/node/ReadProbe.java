package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times reads of the data disk that bypass the page cache. Thread-safe. */
final class ReadProbe {
    static final long INTERVAL_MS = 200;

    private static final Logger LOG = LoggerFactory.getLogger(ReadProbe.class);
    private static final long NONE = Long.MAX_VALUE;

    private final Runnable read;
    private final LongSupplier monotonicMs;
    private long pendingSinceMs = NONE;
    private long minDelayMs = NONE;

    ReadProbe(Runnable read, LongSupplier monotonicMs) {
        this.read = read;
        this.monotonicMs = monotonicMs;
    }

    /** Reads the first block of {@code file}. Does nothing if it is missing, or its file system has no direct I/O. */
    static void readBlock(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, getDirectOption());
                Arena arena = Arena.ofConfined()) {
            long blockBytes = Files.getFileStore(file).getBlockSize();
            channel.read(arena.allocate(blockBytes, blockBytes).asByteBuffer(), 0);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
            LOG.trace("Cannot probe {}", file, e);
        }
    }

    /** Naming the option's class causes a compiler warning that cannot be suppressed. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    /** Blocks. Call it once per {@link #INTERVAL_MS}, from one thread. */
    void measureRead() {
        synchronized (this) {
            pendingSinceMs = monotonicMs.getAsLong();
        }
        read.run();
        synchronized (this) {
            minDelayMs = Math.min(minDelayMs, monotonicMs.getAsLong() - pendingSinceMs);
            pendingSinceMs = NONE;
        }
    }

    /**
     * Returns the shortest read since the previous call, so a burst of compaction does not count. If none has ended, it
     * is the age of the pending one.
     */
    synchronized long takeDelayMs() {
        long delayMs = minDelayMs != NONE ? minDelayMs : Math.max(0, monotonicMs.getAsLong() - pendingSinceMs);
        minDelayMs = NONE;
        return delayMs;
    }
}
