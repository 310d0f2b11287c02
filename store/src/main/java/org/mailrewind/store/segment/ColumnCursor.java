package org.mailrewind.store.segment;

import java.io.IOException;
import org.mailrewind.store.kv.Decoder;

/** Finds values in one column of a segment. Ascending ordinals read each page once. One thread uses an instance. */
final class ColumnCursor {
    /** Holds the current value from {@link #valueStart} to {@link #valueEnd} exclusive. */
    byte[] page = new byte[0];

    int valueStart;
    int valueEnd;

    private final SegmentCursor segment;
    private final int column;
    private int pageBytes;

    // The ordinals for which the page is responsible.
    private int firstOrdinal;
    private int endOrdinal;

    /** That of the current value. The column has none between {@link #soughtOrdinal} and it. */
    private int valueOrdinal;

    private int soughtOrdinal;

    ColumnCursor(SegmentCursor segment, int column) {
        this.segment = segment;
        this.column = column;
    }

    /** Moves to the value of {@code ordinal}, and returns false if there is none. Discard the cursor after an exception. */
    boolean seekValue(int ordinal) throws IOException {
        if (ordinal < firstOrdinal || ordinal >= endOrdinal) {
            loadPage(ordinal);
        } else if (ordinal < soughtOrdinal) {
            rewindPage();
        }
        soughtOrdinal = ordinal;
        while (valueOrdinal < ordinal && valueEnd < pageBytes) {
            Decoder in = new Decoder(page, valueEnd);
            valueOrdinal += in.readInt();
            int sizeBytes = in.readInt();
            valueStart = in.getOffset();
            valueEnd = valueStart + sizeBytes;
        }
        return valueOrdinal == ordinal;
    }

    /** Returns the lowest ordinal above that of the last {@link #seekValue} that can have a value. */
    int getNextCandidate() {
        return valueOrdinal < soughtOrdinal ? endOrdinal : Math.max(valueOrdinal, soughtOrdinal + 1);
    }

    int getPageBytes() {
        return pageBytes;
    }

    /** Moves past {@code count} values with consecutive ordinals, which end at {@code end} in this page. The next call must be {@link #seekValue}. */
    void skipValues(int count, int end) {
        valueOrdinal += count;
        soughtOrdinal += count;
        valueEnd = end;
    }

    private void loadPage(int ordinal) throws IOException {
        SegmentIndex index = segment.loadIndex();
        int pageIndex = index.findPage(column, ordinal);
        endOrdinal = index.getFirstOrdinal(column, pageIndex + 1);
        firstOrdinal = 0;
        pageBytes = 0;
        if (pageIndex >= 0) {
            SegmentIndex.Page location = index.getPage(column, pageIndex);
            byte[] stored = segment.readStoredPage(location);
            firstOrdinal = location.firstOrdinal();
            pageBytes = PageCodec.verifyPage(stored, location.sizeBytes());
            page = SegmentCursor.ensureCapacity(page, pageBytes);
            PageCodec.decodePage(stored, location.sizeBytes(), page);
        }
        rewindPage();
    }

    private void rewindPage() {
        valueOrdinal = firstOrdinal - 1;
        valueEnd = 0;
    }
}
