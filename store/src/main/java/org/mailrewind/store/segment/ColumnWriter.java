package org.mailrewind.store.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.segment.SegmentIndex.Page;

/** Writes one column as pages. Each value in a page follows the increase of its ordinal and its size. */
final class ColumnWriter {
    /** This much of a column is contiguous in the file, so that the kernel's read-ahead fetches little of other columns. */
    private static final int EXTENT_BYTES = 256 * 1024;

    private final int pageBytes;
    private final ToIntFunction<ByteBuffer> file;
    private final List<Page> pages = new ArrayList<>();
    private final Encoder page = new Encoder(0);
    private final Encoder extent = new Encoder(0);

    /** The offsets of the pages from this one on are relative to {@link #extent}. */
    private int firstUnwrittenPage;

    private int firstOrdinal;
    private int lastOrdinal;

    /** @param file appends bytes to the file, and returns their offset */
    ColumnWriter(int pageBytes, ToIntFunction<ByteBuffer> file) {
        this.pageBytes = pageBytes;
        this.file = file;
    }

    /** Ordinals must increase. */
    void addValue(int ordinal, byte[] bytes, int start, int end) {
        if (page.getSizeBytes() == 0) {
            firstOrdinal = ordinal;
            lastOrdinal = ordinal - 1;
        }
        page.putVarint(ordinal - lastOrdinal).putVarint(end - start).putRaw(bytes, start, end - start);
        lastOrdinal = ordinal;
        if (page.getSizeBytes() >= pageBytes) {
            finishPage();
            if (extent.getSizeBytes() >= EXTENT_BYTES) {
                writeExtent();
            }
        }
    }

    List<Page> finishColumn() {
        if (page.getSizeBytes() > 0) {
            finishPage();
        }
        if (extent.getSizeBytes() > 0) {
            writeExtent();
        }
        return pages;
    }

    private void finishPage() {
        ByteRange stored = PageCodec.encodePage(page.getArray(), page.getSizeBytes());
        pages.add(new Page(firstOrdinal, extent.getSizeBytes(), stored.getLength()));
        extent.putRaw(stored.getArray(), stored.getStart(), stored.getLength());
        page.clear();
    }

    private void writeExtent() {
        int fileOffset = file.applyAsInt(ByteBuffer.wrap(extent.getArray(), 0, extent.getSizeBytes()));
        pages.subList(firstUnwrittenPage, pages.size())
                .replaceAll(relative ->
                        new Page(relative.firstOrdinal(), fileOffset + relative.fileOffset(), relative.sizeBytes()));
        firstUnwrittenPage = pages.size();
        extent.clear();
    }
}
