package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.mailrewind.model.ContentDigest;

/**
 * A row of the HEADERS family: a header block, which from feature level 4 may follow a line feed and its {@link ContentDigest}.
 * That is unambiguous, because a header block that starts with a line feed ends there.
 */
public final class HeaderRow {
    private static final byte DIGEST_MARKER = '\n';
    private static final int DIGEST_PREFIX_BYTES = 1 + Long.BYTES;

    private HeaderRow() {}

    public static byte[] encodeRow(ByteString header, OptionalLong digest) {
        if (digest.isEmpty()) {
            return header.toByteArray();
        }
        ByteBuffer row = ByteBuffer.allocate(DIGEST_PREFIX_BYTES + header.size());
        header.copyTo(row.put(DIGEST_MARKER).putLong(digest.getAsLong()));
        return row.array();
    }

    /** Returns the index of the header block in the first {@code rowEnd} bytes of {@code row}. */
    public static int getHeaderStart(byte[] row, int rowEnd) {
        return rowEnd >= DIGEST_PREFIX_BYTES && row[0] == DIGEST_MARKER ? DIGEST_PREFIX_BYTES : 0;
    }

    public static ByteString getHeader(byte[] row) {
        return UnsafeByteOperations.unsafeWrap(row).substring(getHeaderStart(row, row.length));
    }

    /** Returns whether the header block matches its digest, or has none. */
    public static boolean isIntact(byte[] row) {
        return isIntact(row, row.length);
    }

    /** Like {@link #isIntact(byte[])}, for the first {@code rowEnd} bytes of {@code row}. */
    public static boolean isIntact(byte[] row, int rowEnd) {
        int start = getHeaderStart(row, rowEnd);
        return start == 0 || ByteBuffer.wrap(row).getLong(1) == ContentDigest.computeDigest(row, start, rowEnd - start);
    }
}
