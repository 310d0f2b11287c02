package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of a segment file: a run per mailbox in id order, the offset of each block and of the index, the two counts,
 * and a checksum that also covers the file's name. Immutable.
 */
final class SegmentIndex {
    private static final int RUN_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
    private static final int FOOTER_BYTES = 3 * Integer.BYTES;

    /** A mailbox's entries, which start at {@code entryOffset} of a block and may continue in the next blocks. */
    record Run(long mailboxId, long lastPosition, int blockIndex, int entryOffset) {}

    private final ByteBuffer bytes;
    private final int runCount;

    private SegmentIndex(ByteBuffer bytes, int runCount) {
        this.bytes = bytes;
        this.runCount = runCount;
    }

    static byte[] encode(String fileName, List<Run> runs, IntList offsets) {
        ByteBuffer out = ByteBuffer.allocate(runs.size() * RUN_BYTES + offsets.size() * Integer.BYTES + FOOTER_BYTES);
        for (Run run : runs) {
            out.putLong(run.mailboxId())
                    .putLong(run.lastPosition())
                    .putInt(run.blockIndex())
                    .putInt(run.entryOffset());
        }
        offsets.intStream().forEach(out::putInt);
        out.putInt(runs.size()).putInt(offsets.size());
        return out.putInt(computeChecksum(fileName, out.array())).array();
    }

    static SegmentIndex read(String fileName, RandomAccessFile file) throws IOException {
        long fileBytes = file.length();
        file.seek(fileBytes - FOOTER_BYTES);
        int runCount = file.readInt();
        long indexBytes = (long) runCount * RUN_BYTES + (long) file.readInt() * Integer.BYTES + FOOTER_BYTES;
        if (indexBytes < FOOTER_BYTES || indexBytes > Math.min(fileBytes, SegmentWriter.MAX_FILE_BYTES)) {
            throw new IOException("the index claims " + indexBytes + " bytes in a file of " + fileBytes);
        }
        byte[] index = new byte[(int) indexBytes];
        file.seek(fileBytes - indexBytes);
        file.readFully(index);
        ByteBuffer buffer = ByteBuffer.wrap(index);
        if (buffer.getInt(index.length - Integer.BYTES) != computeChecksum(fileName, index)) {
            throw new IOException("the index has a wrong checksum");
        }
        return new SegmentIndex(buffer, runCount);
    }

    private static int computeChecksum(String fileName, byte[] index) {
        CRC32C checksum = new CRC32C();
        checksum.update(index, 0, index.length - Integer.BYTES);
        return (int) checksum.getValue() ^ fileName.hashCode();
    }

    int getRunCount() {
        return runCount;
    }

    /** Returns the index of the mailbox's run, or -1. */
    int findRun(long mailboxId) {
        int low = 0;
        int high = runCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = Long.compareUnsigned(bytes.getLong(middle * RUN_BYTES), mailboxId);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    Run getRun(int runIndex) {
        int offset = runIndex * RUN_BYTES;
        return new Run(
                bytes.getLong(offset),
                bytes.getLong(offset + Long.BYTES),
                bytes.getInt(offset + 2 * Long.BYTES),
                bytes.getInt(offset + 2 * Long.BYTES + Integer.BYTES));
    }

    /** Returns the file offset of a block, which is also the end of the preceding one. */
    int getBlockOffset(int blockIndex) {
        return bytes.getInt(runCount * RUN_BYTES + blockIndex * Integer.BYTES);
    }
}
