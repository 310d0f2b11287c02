package org.mailrewind.store.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.mailrewind.replay.RecordFragment;

/**
 * The end of a segment file: a run per mailbox in id order, the pages by column, the shapes, the record fragments, the index's size, and a
 * checksum that also covers the file's name. Thread-safe.
 */
final class SegmentIndex {
    private static final int RUN_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final int PAGE_BYTES = 3 * Integer.BYTES;
    private static final int FOOTER_BYTES = 2 * Integer.BYTES;

    /** A mailbox's verbs, which have consecutive ordinals. */
    record Run(long mailboxId, long lastPosition, int firstOrdinal) {}

    /** Holds a column's values from {@code firstOrdinal} to that of its next page. */
    record Page(int firstOrdinal, int fileOffset, int sizeBytes) {}

    private final ByteBuffer bytes;
    private final int runCount;
    private final int[] firstPageIndexes = new int[Columns.COUNT + 1];
    private final int runsOffset;
    private final int pagesOffset;

    /** Of the shapes, and then of the fragments. */
    private final int[] valueOffsets;

    /** Decoded on demand. A race decodes an immutable shape twice. */
    private final @Nullable VerbShape[] shapes;

    private final @Nullable RecordFragment[] fragments;

    private SegmentIndex(ByteBuffer bytes) {
        this.bytes = bytes;
        runCount = bytes.getInt();
        shapes = new VerbShape[bytes.getInt()];
        fragments = new RecordFragment[bytes.getInt()];
        for (int column = 0; column < Columns.COUNT; column++) {
            firstPageIndexes[column + 1] = firstPageIndexes[column] + bytes.getInt();
        }
        runsOffset = bytes.position();
        pagesOffset = runsOffset + runCount * RUN_BYTES;
        valueOffsets = new int[shapes.length + fragments.length];
        int offset = pagesOffset + firstPageIndexes[Columns.COUNT] * PAGE_BYTES;
        for (int index = 0; index < valueOffsets.length; index++) {
            valueOffsets[index] = offset;
            offset += Integer.BYTES + bytes.getInt(offset);
        }
    }

    static byte[] encode(
            String fileName,
            List<Run> runs,
            List<List<Page>> pagesByColumn,
            List<byte[]> shapes,
            List<byte[]> fragments) {
        List<byte[]> values = Stream.concat(shapes.stream(), fragments.stream()).toList();
        ByteBuffer out = ByteBuffer.allocate((3 + Columns.COUNT) * Integer.BYTES
                + runs.size() * RUN_BYTES
                + pagesByColumn.stream().mapToInt(List::size).sum() * PAGE_BYTES
                + values.stream()
                        .mapToInt(value -> Integer.BYTES + value.length)
                        .sum()
                + FOOTER_BYTES);
        out.putInt(runs.size()).putInt(shapes.size()).putInt(fragments.size());
        pagesByColumn.forEach(pages -> out.putInt(pages.size()));
        runs.forEach(
                run -> out.putLong(run.mailboxId()).putLong(run.lastPosition()).putInt(run.firstOrdinal()));
        pagesByColumn.stream()
                .flatMap(List::stream)
                .forEach(page -> out.putInt(page.firstOrdinal())
                        .putInt(page.fileOffset())
                        .putInt(page.sizeBytes()));
        values.forEach(value -> out.putInt(value.length).put(value));
        out.putInt(out.capacity());
        return out.putInt(computeChecksum(fileName, out.array())).array();
    }

    static SegmentIndex read(String fileName, RandomAccessFile file) throws IOException {
        long fileBytes = file.length();
        file.seek(fileBytes - FOOTER_BYTES);
        int indexBytes = file.readInt();
        if (indexBytes < FOOTER_BYTES || indexBytes > Math.min(fileBytes, SegmentWriter.MAX_FILE_BYTES)) {
            throw new IOException("the index claims " + indexBytes + " bytes in a file of " + fileBytes);
        }
        byte[] index = new byte[indexBytes];
        file.seek(fileBytes - indexBytes);
        file.readFully(index);
        ByteBuffer buffer = ByteBuffer.wrap(index);
        if (buffer.getInt(index.length - Integer.BYTES) != computeChecksum(fileName, index)) {
            throw new IOException("the index has a wrong checksum");
        }
        return new SegmentIndex(buffer);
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
            int order = Long.compareUnsigned(bytes.getLong(runsOffset + middle * RUN_BYTES), mailboxId);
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
        int offset = runsOffset + runIndex * RUN_BYTES;
        return new Run(
                bytes.getLong(offset), bytes.getLong(offset + Long.BYTES), bytes.getInt(offset + 2 * Long.BYTES));
    }

    /** Returns the ordinal after the run's last, or {@link Integer#MAX_VALUE} for the last run. */
    int getEndOrdinal(int runIndex) {
        return runIndex + 1 == runCount
                ? Integer.MAX_VALUE
                : getRun(runIndex + 1).firstOrdinal();
    }

    /** Returns the index of the column's last page that starts at or before {@code ordinal}, or -1. */
    int findPage(int column, int ordinal) {
        int low = 0;
        int high = getPageCount(column) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (getFirstOrdinal(column, middle) <= ordinal) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }

    /** Returns {@link Integer#MAX_VALUE} for the index after the last page. */
    int getFirstOrdinal(int column, int pageIndex) {
        return pageIndex == getPageCount(column) ? Integer.MAX_VALUE : bytes.getInt(getPageOffset(column, pageIndex));
    }

    Page getPage(int column, int pageIndex) {
        int offset = getPageOffset(column, pageIndex);
        return new Page(
                bytes.getInt(offset), bytes.getInt(offset + Integer.BYTES), bytes.getInt(offset + 2 * Integer.BYTES));
    }

    VerbShape getShape(int shapeIndex) {
        VerbShape shape = shapes[shapeIndex];
        return shape != null ? shape : decodeShape(shapeIndex);
    }

    private VerbShape decodeShape(int shapeIndex) {
        VerbShape shape = VerbShape.decode(readValue(shapeIndex));
        shapes[shapeIndex] = shape;
        return shape;
    }

    RecordFragment getFragment(int fragmentIndex) {
        RecordFragment fragment = fragments[fragmentIndex];
        if (fragment == null) {
            fragment = new RecordFragment(readValue(shapes.length + fragmentIndex));
            fragments[fragmentIndex] = fragment;
        }
        return fragment;
    }

    private byte[] readValue(int valueIndex) {
        byte[] value = new byte[bytes.getInt(valueOffsets[valueIndex])];
        bytes.get(valueOffsets[valueIndex] + Integer.BYTES, value);
        return value;
    }

    private int getPageCount(int column) {
        return firstPageIndexes[column + 1] - firstPageIndexes[column];
    }

    private int getPageOffset(int column, int pageIndex) {
        return pagesOffset + (firstPageIndexes[column] + pageIndex) * PAGE_BYTES;
    }
}
