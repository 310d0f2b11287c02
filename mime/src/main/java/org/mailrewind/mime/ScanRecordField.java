package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The header field in which Mailrewind's rspamd module sends the encrypted input of a scan.
 *
 * @param startOffset the field's first byte in its header block
 * @param endOffset the byte after the field's line ending
 */
public record ScanRecordField(int startOffset, int endOffset, ByteBuffer encryptedRecord) {
    /** The module writes {@code X-Mailrewind-Scan}, and the front-ends of all releases rename that reserved prefix. */
    public static final String NAME = "X-Mailrewind_Scan";

    /** Exceeds the module's largest record. */
    private static final int MAX_FIELD_BYTES = 48 * 1024;

    /** Returns the first such field, or null if there is none, or if it is too large or not Base64. */
    public static @Nullable ScanRecordField find(HeaderBlock header) {
        for (HeaderCursor cursor = header.openCursor(); cursor.advance(); ) {
            if (cursor.hasName(NAME)) {
                return cursor.getEndOffset() - cursor.getStartOffset() > MAX_FIELD_BYTES ? null : decodeField(cursor);
            }
        }
        return null;
    }

    /** Returns about how many bytes of the received email carried a record of {@code recordBytes}. */
    public static int estimateFieldBytes(int recordBytes) {
        // A line of 79 bytes holds 57.
        return recordBytes * 79 / 57;
    }

    private static @Nullable ScanRecordField decodeField(HeaderCursor cursor) {
        try {
            byte[] record = Base64.getMimeDecoder().decode(cursor.getField().getValueBytes());
            return new ScanRecordField(cursor.getStartOffset(), cursor.getEndOffset(), ByteBuffer.wrap(record));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
