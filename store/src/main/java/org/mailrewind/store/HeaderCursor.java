package org.mailrewind.store;

import java.nio.ByteBuffer;
import org.mailrewind.model.EmailId;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.HeaderRow;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.Cursor;

/** Reads header blocks with one sequential scan, as long as the requested ids ascend. It never reads a body. */
public final class HeaderCursor implements AutoCloseable {
    private static final int INITIAL_BUFFER_BYTES = 4096;

    private final EmailTable emails;
    private final Cursor cursor;
    private final ValueBuffer buffer = new ValueBuffer(INITIAL_BUFFER_BYTES);
    private long currentId;

    HeaderCursor(EmailTable emails, Cursor cursor) {
        this.emails = emails;
        this.cursor = cursor;
    }

    /**
     * Returns the bytes of {@link EmailTable#readHeader}, which are valid until the next call. An id that the scan has
     * passed costs a point read.
     */
    public ByteBuffer read(EmailId id) {
        return read(id, Verification.SKIPPED);
    }

    ByteBuffer read(EmailId id, Verification verification) {
        while (currentId < id.value()) {
            currentId = cursor.next() ? Keys.readPosition(cursor.getKey()) : Long.MAX_VALUE;
        }
        if (currentId != id.value()) {
            return ByteBuffer.wrap(emails.readHeader(id, verification).toByteArray());
        }
        int sizeBytes = buffer.read(cursor);
        if (verification == Verification.REQUIRED && !HeaderRow.isIntact(buffer.getArray(), sizeBytes)) {
            throw new DamagedContentException("a header block");
        }
        int start = HeaderRow.getHeaderStart(buffer.getArray(), sizeBytes);
        return ByteBuffer.wrap(buffer.getArray()).slice(start, sizeBytes - start);
    }

    @Override
    public void close() {
        cursor.close();
    }
}
