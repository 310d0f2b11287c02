package org.mailrewind.store.body;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.mailrewind.store.kv.ValuePointer;

/**
 * Loads segment files into the page cache in large blocks. Without a text index, a replay reads nearly all bodies
 * of its window, but by mailbox, while a segment holds them in the order of their arrival. Thread-safe.
 */
public final class BodySegmentReadAhead {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int MAX_BLOCK_COUNT = 1 << 15;

    /** A block is loaded at this read of a value in it, so the few candidates that a text index leaves are read alone. */
    private static final int MIN_READ_COUNT = 16;

    private record Block(long segmentNumber, int index) {}

    /** A pause this long ends a replay. Loading a block once per replay bounds the reads if the page cache is small. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private static final ThreadLocal<ByteBuffer> BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BLOCK_BYTES));

    private final BodySegmentFiles files;
    private final Map<Block, Integer> readCounts = new HashMap<>();
    private long lastUseNanos = System.nanoTime();

    public BodySegmentReadAhead(BodySegmentFiles files) {
        this.files = files;
    }

    /** Reads the block in which the value starts, once the current replay has needed enough of its values. */
    void loadBlock(ValuePointer pointer) {
        int blockIndex = pointer.offset() / BLOCK_BYTES;
        if (countRead(pointer.segmentNumber(), blockIndex)) {
            try (FileChannel channel = FileChannel.open(files.getPath(pointer.segmentNumber()))) {
                channel.read(BUFFER.get().clear(), (long) blockIndex * BLOCK_BYTES);
            } catch (IOException _) {
                // The read of the value reports the error, if it concerns the value.
            }
        }
    }

    private synchronized boolean countRead(long segmentNumber, int blockIndex) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastUseNanos > IDLE_TIMEOUT.toNanos() || readCounts.size() > MAX_BLOCK_COUNT) {
            readCounts.clear();
        }
        lastUseNanos = nowNanos;
        return readCounts.merge(new Block(segmentNumber, blockIndex), 1, Integer::sum) == MIN_READ_COUNT;
    }
}
