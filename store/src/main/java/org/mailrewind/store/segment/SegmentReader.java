package org.mailrewind.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Reads mailboxes from the segments that existed when it was opened. Ascending mailbox ids make the reads sequential.
 * One thread at a time uses an instance.
 */
public final class SegmentReader implements AutoCloseable {
    /** Receives a range of a mailbox's history, in log order. */
    public interface Visitor {
        /** Receives an entry that is valid during the call only. */
        void visitEntry(SegmentEntry entry);

        /** No readable segment covers the positions after {@code after} up to {@code last}. */
        void visitGap(long after, long last);
    }

    private final ReplaySegments segments;
    private final List<SegmentCursor> cursors = new ArrayList<>();
    private final SegmentEntry entry = new SegmentEntry();

    SegmentReader(ReplaySegments segments) {
        this.segments = segments;
        for (ReplaySegment segment : segments.listSegments()) {
            cursors.add(new SegmentCursor(segment));
        }
    }

    /** Visits the mailbox's verbs after {@code after} up to {@code last}. */
    public void visitRange(long mailboxId, long after, long last, Visitor visitor) {
        long position = after;
        for (Iterator<SegmentCursor> iterator = cursors.iterator(); iterator.hasNext() && position < last; ) {
            SegmentCursor cursor = iterator.next();
            ReplaySegment segment = cursor.segment;
            if (segment.endPosition <= position || segment.startPosition >= last) {
                continue;
            }
            if (segment.startPosition > position) {
                visitor.visitGap(position, segment.startPosition);
                position = segment.startPosition;
            }
            try {
                long runEnd = Math.min(last, cursor.seekRun(mailboxId, position));
                while (position < runEnd) {
                    cursor.readEntry(entry);
                    if (entry.getPosition() > position && entry.getPosition() <= last) {
                        visitor.visitEntry(entry);
                    }
                    position = Math.max(position, entry.getPosition());
                }
                position = segment.endPosition;
            } catch (IOException e) {
                segments.reportUnreadable(segment, e);
                closeCursor(cursor);
                iterator.remove();
            }
        }
        if (position < last) {
            visitor.visitGap(position, last);
        }
    }

    private void closeCursor(SegmentCursor cursor) {
        try {
            cursor.closeFile();
        } catch (IOException e) {
            segments.reportUnreadable(cursor.segment, e);
        }
    }

    @Override
    public void close() {
        cursors.forEach(this::closeCursor);
    }
}
