package org.mailrewind.store.body;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.mailrewind.store.kv.ValuePointer;

/**
 * Loads segment files into the page cache in large blocks. A replay reads nearly all bodies of its window, but by
 * mailbox, while a segment holds them in the order of their arrival. Thread-safe.
 */
public final class BodySegmentReadAhead {
    private static final int BLOCK_BYTES = 1 << 20;

    /** A pause this long ends a replay. Loading a block once per replay bounds the reads if the page cache is small. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private static final ThreadLocal<ByteBuffer> BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BLOCK_BYTES));

    private final BodySegmentFiles files;
    private final Map<Long, BitSet> loadedBlocks = new HashMap<>();
    private long lastUseNanos = System.nanoTime();

    public BodySegmentReadAhead(BodySegmentFiles files) {
        this.files = files;
    }

    /** Reads the block in which the value starts, unless the current replay has read it. */
    void loadBlock(ValuePointer pointer) {
        int blockIndex = pointer.offset() / BLOCK_BYTES;
        if (markLoaded(pointer.segmentNumber(), blockIndex)) {
            try (FileChannel channel = FileChannel.open(files.getPath(pointer.segmentNumber()))) {
                channel.read(BUFFER.get().clear(), (long) blockIndex * BLOCK_BYTES);
            } catch (IOException _) {
                // The read of the value reports the error, if it concerns the value.
            }
        }
    }

    private synchronized boolean markLoaded(long segmentNumber, int blockIndex) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastUseNanos > IDLE_TIMEOUT.toNanos()) {
            loadedBlocks.clear();
        }
        lastUseNanos = nowNanos;
        BitSet blocks = loadedBlocks.computeIfAbsent(segmentNumber, _ -> new BitSet());
        boolean loaded = blocks.get(blockIndex);
        blocks.set(blockIndex);
        return !loaded;
    }
}
