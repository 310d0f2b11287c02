package org.mailrewind.store.segment;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.RecordSummary;

/**
 * The current verb of a segment. Its row and header fields are in other columns, which are read on demand. One thread reuses
 * an instance for verb after verb.
 */
public final class SegmentEntry {
    final VerbOutline outline = new VerbOutline();
    private @Nullable SegmentCursor cursor;
    private byte[] fieldBuffer = new byte[0];

    /** Moves to the next verb of {@code segment}, and returns false if that is unreadable. */
    boolean readNextVerb(SegmentCursor segment) {
        cursor = segment;
        return segment.readNextVerb(outline);
    }

    SegmentCursor getCursor() {
        return Objects.requireNonNull(cursor);
    }

    public long getPosition() {
        return outline.position;
    }

    public @Nullable RecordSummary getSummary() {
        return outline.shape.summary();
    }

    /** Returns the results of the header tests of a delivery's recorded filter version, or null. */
    public @Nullable TestResults getTestResults() {
        return outline.shape.testResults();
    }

    /** Returns the size of the whole header block, or zero if the entry has none. */
    public int getHeaderSizeBytes() {
        return outline.hasFields ? outline.headerSizeBytes : 0;
    }

    /** Returns the row of the email that the verb delivers, without its usage, or null if that takes a read. */
    public <T> @Nullable T findDeliveredEmail(EmailMetadata.InlineFactory<T> factory) {
        return outline.isInline
                ? factory.create(
                        outline.sizeBytes,
                        outline.headerSizeBytes,
                        outline.timeMs,
                        outline.messageIdHash,
                        outline.hasAttachmentRow)
                : null;
    }

    /** Returns the size of the email that the verb creates, or zero. */
    public int getSizeBytes() {
        return outline.sizeBytes;
    }

    /** Returns the Message-ID hash of an image's email if the verb deletes its kept message, or else zero. */
    public long getMessageIdHash(int imageIndex) {
        return outline.imageHashes[imageIndex];
    }

    /** Returns zero for a delivery. The images are complete only if the entry has a summary. */
    public int getImageCount() {
        return outline.imageCount;
    }

    public long getEmailId(int imageIndex) {
        return outline.getEmailId(imageIndex);
    }

    public boolean deletesKeptMessage(int imageIndex) {
        return (outline.images[imageIndex] & 1) != 0;
    }

    /** Returns the time of a delivery that has header fields, or else zero. */
    public long getTimeMs() {
        return outline.timeMs;
    }

    /** Returns the UID of the only message of a delivery that has header fields, or else zero. */
    public long getDeliveredUid() {
        return outline.deliveredUid;
    }

    public @Nullable FragmentedRecord findFragments() {
        return getCursor().findFragments(outline);
    }

    /** Returns null if only the verb's row has the address, or if it is unreadable. */
    public @Nullable ByteString findClientAddress() {
        ColumnCursor value = getCursor().findValue(Columns.CLIENT_ADDRESSES);
        return value == null
                ? null
                : ByteString.copyFrom(value.page, value.valueStart, value.valueEnd - value.valueStart);
    }

    /** Returns the history row, valid until the next verb, or null if it is unreadable or fragments have replaced it. */
    public @Nullable ByteRange findRow() {
        ColumnCursor value = getCursor().findValue(getRowColumn(outline.shape));
        return value == null ? null : new ByteRange(value.page, value.valueStart, value.valueEnd);
    }

    static int getRowColumn(VerbShape shape) {
        return shape.summary() == null ? Columns.REQUIRED_ROWS : Columns.SUMMARIZED_ROWS;
    }

    /**
     * Returns a header block with at least {@code fields}, valid until the next call, or null if they are not here. Only the
     * fields with one name keep their order.
     */
    public @Nullable ByteBuffer findHeaderFields(FieldSet fields) {
        if (!outline.hasFields || !fields.isStored) {
            return null;
        }
        fieldBuffer = SegmentCursor.ensureCapacity(fieldBuffer, outline.headerSizeBytes);
        int sizeBytes = 0;
        for (int column : fields.columns) {
            ColumnCursor value = getCursor().findValue(column);
            if (value != null) {
                System.arraycopy(
                        value.page, value.valueStart, fieldBuffer, sizeBytes, value.valueEnd - value.valueStart);
                sizeBytes += value.valueEnd - value.valueStart;
            }
        }
        return getCursor().isUnreadable() ? null : ByteBuffer.wrap(fieldBuffer, 0, sizeBytes);
    }
}
