package org.mailrewind.store.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.segment.SegmentIndex.Run;

/** Reads runs from one segment. It keeps each column's last page, which adjacent mailboxes share. One thread uses an instance. */
final class SegmentCursor {
    final ReplaySegment segment;
    private final ReplaySegments segments;
    private final @Nullable ColumnCursor[] columns = new ColumnCursor[Columns.COUNT];

    /** Runs ahead of the column's other cursor. */
    private @Nullable ColumnCursor requiredRows;

    private @Nullable SegmentIndex index;
    private @Nullable RandomAccessFile file;
    private long fileOffset;
    private byte[] stored = new byte[0];
    private int ordinal;
    private long lastSkippedPosition;
    private boolean isUnreadable;

    SegmentCursor(ReplaySegments segments, ReplaySegment segment) {
        this.segments = segments;
        this.segment = segment;
    }

    /** Returns whether a read has failed. Every later one then finds nothing. */
    boolean isUnreadable() {
        return isUnreadable;
    }

    /** Moves before the mailbox's first verb, and returns its last position here, or zero. */
    long seekRun(long mailboxId) {
        try {
            int runIndex = loadIndex().findRun(mailboxId);
            if (runIndex >= 0) {
                Run run = loadIndex().getRun(runIndex);
                ordinal = run.firstOrdinal() - 1;
                return run.lastPosition();
            }
        } catch (IOException e) {
            reportFailure(e);
        }
        return 0;
    }

    /** Visits the mailbox's values in {@link Columns#REQUIRED_ROWS}. Returns false if {@code visitor} does, or one is unreadable. */
    boolean tryVisitRequiredRows(long mailboxId, Predicate<ByteRange> visitor) {
        try {
            int runIndex = isUnreadable ? -1 : loadIndex().findRun(mailboxId);
            if (runIndex < 0) {
                return !isUnreadable;
            }
            ColumnCursor rows = requiredRows == null ? new ColumnCursor(this, Columns.REQUIRED_ROWS) : requiredRows;
            requiredRows = rows;
            int endOrdinal = loadIndex().getEndOrdinal(runIndex);
            for (int next = loadIndex().getRun(runIndex).firstOrdinal();
                    next < endOrdinal;
                    next = rows.getNextCandidate()) {
                if (rows.seekValue(next) && !visitor.test(new ByteRange(rows.page, rows.valueStart, rows.valueEnd))) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    /** Moves to the run's next verb, which must exist. Returns false if that is unreadable. */
    boolean readNextVerb(VerbOutline outline) {
        ordinal++;
        ColumnCursor value = findValue(Columns.OUTLINES);
        if (value == null || index == null) {
            isUnreadable = true;
            return false;
        }
        outline.decode(value.page, value.valueStart, segment.startPosition, index);
        return true;
    }

    /**
     * Moves past the following verbs in this page that {@link VerbOutline#findSkippablePosition} accepts, up to {@code endPosition}
     * exclusive, and returns their number. The run must have a further verb, and one at {@code endPosition} or later.
     */
    int skipVerbs(long endPosition, LongPredicate isNeeded) {
        ColumnCursor outlines = Objects.requireNonNull(columns[Columns.OUTLINES]);
        SegmentIndex loaded = Objects.requireNonNull(index);
        int count = 0;
        int valueEnd = outlines.valueEnd;
        while (valueEnd < outlines.getPageBytes()) {
            // Each verb has an outline, so the increase of the ordinal takes one byte.
            Decoder in = new Decoder(outlines.page, valueEnd + 1);
            int nextEnd = in.readInt() + in.getOffset();
            long position = VerbOutline.findSkippablePosition(in, segment.startPosition, loaded, isNeeded);
            if (position == 0 || position >= endPosition) {
                break;
            }
            lastSkippedPosition = position;
            valueEnd = nextEnd;
            count++;
        }
        outlines.skipValues(count, valueEnd);
        ordinal += count;
        return count;
    }

    long getLastSkippedPosition() {
        return lastSkippedPosition;
    }

    /** Returns the fragments of the current verb, whose outline is {@code outline}, or null if it has none. */
    @Nullable
    FragmentedRecord findFragments(VerbOutline outline) {
        ColumnCursor value = Objects.requireNonNull(columns[Columns.OUTLINES]);
        return outline.fragmentsStart == value.valueEnd
                ? null
                : FragmentDictionary.decodeRecord(
                        new Decoder(value.page, outline.fragmentsStart), outline, Objects.requireNonNull(index));
    }

    /** Returns a cursor at the current verb's value, or null if it has none or the segment {@link #isUnreadable}. */
    @Nullable
    ColumnCursor findValue(int column) {
        ColumnCursor cursor = columns[column];
        if (cursor == null) {
            cursor = new ColumnCursor(this, column);
            columns[column] = cursor;
        }
        try {
            return !isUnreadable && cursor.seekValue(ordinal) ? cursor : null;
        } catch (IOException e) {
            reportFailure(e);
            return null;
        }
    }

    SegmentIndex loadIndex() throws IOException {
        if (index == null) {
            index = segment.loadIndex();
        }
        return index;
    }

    /** Returns an array that starts with the page, and is valid until the next call. */
    byte[] readStoredPage(SegmentIndex.Page page) throws IOException {
        if (file == null) {
            file = segment.openFile();
        }
        stored = ensureCapacity(stored, page.sizeBytes());
        if (page.fileOffset() != fileOffset) {
            file.seek(page.fileOffset());
        }
        file.readFully(stored, 0, page.sizeBytes());
        fileOffset = (long) page.fileOffset() + page.sizeBytes();
        return stored;
    }

    static byte[] ensureCapacity(byte[] buffer, int sizeBytes) {
        return buffer.length >= sizeBytes ? buffer : new byte[sizeBytes + sizeBytes / 8];
    }

    void closeFile() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    private void reportFailure(IOException cause) {
        isUnreadable = true;
        segments.reportUnreadable(segment, cause);
    }
}
