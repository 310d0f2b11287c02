package org.mailrewind.store.database;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.BodySegmentTable.Head;
import org.mailrewind.store.body.BodySegmentTable.Owner;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.ValuePointer;

/**
 * Puts the large values of a {@link WriteBuffer} into segment files. A value's location depends only on the sequence of
 * writes, not on commits, flushes or restarts, so all replicas have identical files (journal/design/body-segments.md).
 */
public final class BodySegmentWriter {
    static final int MIN_VALUE_BYTES = 2048;

    // A segment is sealed at a fraction of the sealed ones' size, so that it is a small part of the shard but few
    // exist.
    private static final int SEGMENT_SIZE_DIVISOR = 32;
    private static final int MIN_SEGMENT_BYTES = 4 << 20;
    private static final int MAX_SEGMENT_BYTES = 1 << 30;

    private final WriteBuffer rows;
    private final BodySegmentFiles files;
    private final SequencedMap<ValuePointer, byte[]> uncommittedValues = new LinkedHashMap<>();
    private int savepointValueCount;
    private long uncommittedBytes;
    private boolean enabled;
    private long timeMs;

    BodySegmentWriter(WriteBuffer rows, BodySegmentFiles files) {
        this.rows = rows;
        this.files = files;
    }

    /** Makes later writes use segments, which needs storage format 2, and sets the time that deletions record. */
    public void enableAt(long timeMs) {
        enabled = true;
        this.timeMs = timeMs;
    }

    /** Moves the next values of a segment to the end of the compacted ones. The last step removes the segment. */
    public void compactSegment(long number) {
        BodySegment segment = findSegment(number);
        if (segment == null) {
            return;
        }
        Head head = BodySegmentTable.readHead(rows);
        head.sealSegment(segment);
        putHead(head);
        int endOffset = segment.compactedOffset();
        for (Owner owner : BodySegmentTable.listNextCompactedRows(rows, segment)) {
            ValuePointer pointer = rows.findPointer(owner.family(), owner.key());
            if (pointer != null && owner.matchesPointer(number, pointer)) {
                rows.putRow(
                        owner.family(),
                        owner.key(),
                        appendValue(owner.family(), owner.key(), readValue(pointer), true));
            }
            releaseValue(number, owner.offset(), owner.sizeBytes());
            endOffset = owner.offset() + owner.sizeBytes();
        }
        BodySegment remainder = findSegment(number);
        if (remainder != null) {
            putSegment(remainder.withCompactedOffset(endOffset));
        }
    }

    /** Returns what the row must hold: {@code value}, or a pointer to it. */
    byte[] storeValue(Family family, byte[] key, byte[] value) {
        boolean separate = enabled
                && family.hasLargeValues()
                && (value.length >= MIN_VALUE_BYTES || ValuePointer.decode(family, value) != null);
        return separate ? appendValue(family, key, value, false) : value;
    }

    /** The inverse of {@link #storeValue}. */
    byte @Nullable [] loadValue(Family family, byte @Nullable [] row) {
        ValuePointer pointer = ValuePointer.decode(family, row);
        return pointer == null ? row : readValue(pointer);
    }

    /** Turns the value of a row that is about to be deleted into garbage, if it is in a segment. */
    void deleteValue(Family family, byte[] key) {
        ValuePointer pointer = family.hasLargeValues() ? rows.findPointer(family, key) : null;
        if (pointer != null) {
            releaseValue(pointer.segmentNumber(), pointer.offset(), pointer.sizeBytes());
        }
    }

    private byte[] readValue(ValuePointer pointer) {
        byte[] value = uncommittedValues.get(pointer);
        return value != null ? value : files.readValue(pointer);
    }

    private byte[] appendValue(Family family, byte[] key, byte[] value, boolean compacted) {
        Head head = BodySegmentTable.readHead(rows);
        int stream = Head.getStream(family, compacted);
        BodySegment segment;
        if (head.openSegmentNumbers[stream] == 0) {
            segment = new BodySegment(++head.lastSegmentNumber, 0, 0, 0, 0);
            head.openSegmentNumbers[stream] = segment.number();
        } else {
            segment = Objects.requireNonNull(findSegment(head.openSegmentNumbers[stream]));
        }
        ValuePointer pointer = new ValuePointer(
                segment.number(),
                segment.sizeBytes(),
                value.length,
                ValuePointer.computeChecksum(value, 0, value.length));
        segment = segment.withValueAdded(value.length);
        if (segment.sizeBytes()
                >= Math.clamp(head.sealedBytes / SEGMENT_SIZE_DIVISOR, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)) {
            head.sealSegment(segment);
        }
        putHead(head);
        putSegment(segment);
        Owner owner = new Owner(family, pointer.offset(), value.length, key);
        rows.putRow(Family.META, BodySegmentTable.getOwnerKey(segment.number(), pointer.offset()), owner.encode());
        uncommittedValues.put(pointer, value);
        uncommittedBytes += value.length;
        return pointer.encode();
    }

    private void releaseValue(long segmentNumber, int offset, int sizeBytes) {
        rows.delete(Family.META, BodySegmentTable.getOwnerKey(segmentNumber, offset));
        BodySegment segment = Objects.requireNonNull(findSegment(segmentNumber)).withValueRemoved(sizeBytes, timeMs);
        if (segment.liveBytes() > 0) {
            putSegment(segment);
            return;
        }
        rows.delete(Family.META, BodySegmentTable.getSegmentKey(segment.number()));
        Head head = BodySegmentTable.readHead(rows);
        head.sealSegment(segment);
        head.sealedBytes -= segment.sizeBytes();
        putHead(head);
    }

    private @Nullable BodySegment findSegment(long number) {
        byte[] row = rows.getRow(Family.META, BodySegmentTable.getSegmentKey(number));
        return row == null ? null : BodySegment.decode(number, row);
    }

    private void putSegment(BodySegment segment) {
        rows.putRow(Family.META, BodySegmentTable.getSegmentKey(segment.number()), segment.encode());
    }

    private void putHead(Head head) {
        rows.putRow(Family.META, BodySegmentTable.getHeadKey(), head.encode());
    }

    long getUncommittedBytes() {
        return uncommittedBytes;
    }

    void setSavepoint() {
        savepointValueCount = uncommittedValues.size();
    }

    void rollBack() {
        while (uncommittedValues.size() > savepointValueCount) {
            uncommittedValues.pollLastEntry();
        }
    }

    /** Writes the values to the files. It must precede the write of the rows that point to them. */
    void commit() {
        uncommittedValues.forEach(files::writeValue);
        uncommittedValues.clear();
        savepointValueCount = 0;
        uncommittedBytes = 0;
    }
}
