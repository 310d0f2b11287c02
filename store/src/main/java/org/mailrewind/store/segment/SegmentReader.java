package org.mailrewind.store.segment;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;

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

        /** Returns the filter of {@link SegmentCursor#skipVerbs}, or null to get every entry. */
        default @Nullable LongPredicate findEmailFilter() {
            return null;
        }

        default void visitSkippedVerbs(int count) {}
    }

    private final ReplaySegments files;
    private final List<ReplaySegment> segments;
    private final @Nullable SegmentCursor[] cursors;
    private final SegmentEntry entry = new SegmentEntry();

    SegmentReader(ReplaySegments files) {
        this.files = files;
        segments = files.listSegments();
        cursors = new SegmentCursor[segments.size()];
    }

    /** Visits the mailbox's verbs after {@code after} up to {@code last}. */
    public void visitRange(long mailboxId, long after, long last, Visitor visitor) {
        long position = after;
        LongPredicate isNeeded = visitor.findEmailFilter();
        for (int index = findFirstSegment(after); index < cursors.length && position < last; index++) {
            ReplaySegment segment = segments.get(index);
            SegmentCursor cursor = openCursor(index);
            if (segment.startPosition >= last) {
                break;
            }
            if (cursor.isUnreadable()) {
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
                int skippedCount = isNeeded == null || entry.getPosition() < after || position >= runEnd
                        ? 0
                        : cursor.skipVerbs(runEnd, isNeeded);
                if (skippedCount > 0) {
                    position = cursor.getLastSkippedPosition();
                    visitor.visitSkippedVerbs(skippedCount);
                }
            }
            if (!cursor.isUnreadable()) {
                position = segment.endPosition;
            }
        }
        if (position < last) {
            visitor.visitGap(position, last);
        }
    }

    /**
     * Visits, in log order, at least the mailbox's rows without a summary after {@code after} up to {@code last}. Returns false
     * as soon as {@code visitor} does, or a part of that range is in no readable segment.
     */
    public boolean tryVisitRequiredRows(long mailboxId, long after, long last, Predicate<ByteRange> visitor) {
        long position = after;
        for (int index = findFirstSegment(after); index < cursors.length && position < last; index++) {
            if (segments.get(index).startPosition > position
                    || !openCursor(index).tryVisitRequiredRows(mailboxId, visitor)) {
                return false;
            }
            position = segments.get(index).endPosition;
        }
        return position >= last;
    }

    /** Returns the index of the first segment that ends after {@code position}. An undo usually needs only the newest. */
    private int findFirstSegment(long position) {
        int index = segments.size();
        while (index > 0 && segments.get(index - 1).endPosition > position) {
            index--;
        }
        return index;
    }

    private SegmentCursor openCursor(int index) {
        SegmentCursor cursor = cursors[index];
        if (cursor == null) {
            cursor = new SegmentCursor(files, segments.get(index));
            cursors[index] = cursor;
        }
        return cursor;
    }

    @Override
    public void close() {
        Arrays.stream(cursors).filter(Objects::nonNull).forEach(SegmentCursor::closeFile);
    }
}
