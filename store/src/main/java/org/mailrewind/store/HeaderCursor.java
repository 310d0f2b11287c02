package org.mailrewind.store;

import org.mailrewind.model.EmailId;
import org.mailrewind.store.kv.Cursor;

/** Reads header blocks with one sequential scan, as long as the requested ids ascend. It never reads a body. */
public final class HeaderCursor implements AutoCloseable {
    private final EmailTable emails;
    private final Cursor cursor;
    private long currentId;

    HeaderCursor(EmailTable emails, Cursor cursor) {
        this.emails = emails;
        this.cursor = cursor;
    }

    /** Returns {@link EmailTable#readHeader}. An id that the scan has passed costs a point read. */
    public byte[] read(EmailId id) {
        while (currentId < id.value()) {
            currentId = cursor.next() ? Keys.readPosition(cursor.getKey()) : Long.MAX_VALUE;
        }
        return currentId == id.value() ? cursor.getValue() : emails.readHeader(id);
    }

    @Override
    public void close() {
        cursor.close();
    }
}
