package org.mailrewind.store.segment;

import java.util.ArrayList;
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

    private final List<SegmentCursor> cursors = new ArrayList<>();
    private final SegmentEntry entry = new SegmentEntry();

    SegmentReader(ReplaySegments segments) {
        for (ReplaySegment segment : segments.listSegments()) {
            cursors.add(new SegmentCursor(segments, segment));
        }
    }

    /** Visits the mailbox's verbs after {@code after} up to {@code last}. */
    public void visitRange(long mailboxId, long after, long last, Visitor visitor) {
        long position = after;
        for (int index = 0; index < cursors.size() && position < last; index++) {
            SegmentCursor cursor = cursors.get(index);
            ReplaySegment segment = cursor.segment;
            if (segment.endPosition <= position || segment.startPosition >= last || cursor.isUnreadable()) {
                continue;
            }
            if (segment.startPosition > position) {
                visitor.visitGap(position, segment.startPosition);
                position = segment.startPosition;
            }
            long runEnd = Math.min(last, cursor.seekRun(mailboxId));
            while (position < runEnd && entry.readNextVerb(cursor)) {
                if (entry.getPosition() > position && entry.getPosition() <= last) {
                    visitor.visitEntry(entry);
                }
                position = Math.max(position, entry.getPosition());
            }
            if (!cursor.isUnreadable()) {
                position = segment.endPosition;
            }
        }
        if (position < last) {
            visitor.visitGap(position, last);
        }
    }

    @Override
    public void close() {
        cursors.forEach(SegmentCursor::closeFile);
    }
}
