package org.mailrewind.store.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.segment.SegmentIndex.Run;

/** Reads runs from one segment. It keeps its last block, which adjacent mailboxes share. One thread uses an instance. */
final class SegmentCursor {
    final ReplaySegment segment;
    private @Nullable SegmentIndex index;
    private @Nullable RandomAccessFile file;
    private byte[] stored = new byte[0];
    private byte[] block = new byte[0];
    private int blockIndex = -1;
    private int blockBytes;
    private int entryOffset;

    SegmentCursor(ReplaySegment segment) {
        this.segment = segment;
    }

    /** Returns the mailbox's last position here, or zero. Moves to its run if that position is above {@code after}. */
    long seekRun(long mailboxId, long after) throws IOException {
        int runIndex = loadIndex().findRun(mailboxId);
        if (runIndex < 0) {
            return 0;
        }
        Run run = loadIndex().getRun(runIndex);
        if (run.lastPosition() > after && run.blockIndex() != blockIndex) {
            loadBlock(run.blockIndex());
        }
        entryOffset = run.entryOffset();
        return run.lastPosition();
    }

    /** Reads the next entry of the run, which must have one. */
    void readEntry(SegmentEntry entry) throws IOException {
        if (entryOffset == blockBytes) {
            loadBlock(blockIndex + 1);
            entryOffset = 0;
        }
        entryOffset = entry.decode(block, entryOffset);
    }

    private SegmentIndex loadIndex() throws IOException {
        if (index == null) {
            index = segment.loadIndex();
        }
        return index;
    }

    private void loadBlock(int nextIndex) throws IOException {
        if (file == null) {
            file = segment.openFile();
        }
        int offset = loadIndex().getBlockOffset(nextIndex);
        int storedBytes = loadIndex().getBlockOffset(nextIndex + 1) - offset;
        stored = ensureCapacity(stored, storedBytes);
        if (nextIndex != blockIndex + 1) {
            file.seek(offset);
        }
        file.readFully(stored, 0, storedBytes);
        blockBytes = BlockCodec.verifyBlock(stored, storedBytes);
        block = ensureCapacity(block, blockBytes);
        BlockCodec.decodeBlock(stored, storedBytes, block);
        blockIndex = nextIndex;
    }

    private static byte[] ensureCapacity(byte[] buffer, int sizeBytes) {
        return buffer.length >= sizeBytes ? buffer : new byte[sizeBytes + sizeBytes / 4];
    }

    void closeFile() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
