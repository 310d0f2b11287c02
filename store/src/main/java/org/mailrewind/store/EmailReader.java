package org.mailrewind.store;

import java.nio.ByteBuffer;
import org.mailrewind.model.EmailId;
import org.mailrewind.store.kv.Cursor;

/**
 * Reads whole emails one after another into one buffer, which spares each of them two allocations and a copy.
 *
 * <p>It scans one row instead of getting it. A bulk view bypasses the block cache, so a get would read and decompress
 * the filter and data blocks for every email, while the view's iterator keeps them (journal/replay-cost.md).
 */
public final class EmailReader {
    /** Below this size, the buffer grows to twice what an email needs. */
    private static final int MAX_SPARE_CAPACITY_BYTES = 400 * 1024;

    private final EmailTable emails;
    private final ValueBuffer frames = new ValueBuffer(0);
    private byte[] buffer = Keys.EMPTY_VALUE;

    EmailReader(EmailTable emails) {
        this.emails = emails;
    }

    /**
     * Returns the email's bytes, which are valid until the next call.
     *
     * @param header the result of {@link HeaderCursor#read}, which the caller already has
     */
    public ByteBuffer read(EmailId id, ByteBuffer header) {
        StoredEmail email = emails.get(id);
        if (buffer.length < email.sizeBytes()) {
            buffer = new byte[Math.max(email.sizeBytes(), Math.min(2 * email.sizeBytes(), MAX_SPARE_CAPACITY_BYTES))];
        }
        if (email.chunkSizeBytes() != 0) {
            readChunks(id, email);
        } else {
            header.get(header.position(), buffer, 0, header.remaining());
            if (email.sizeBytes() > header.remaining()) {
                readBody(id, header.remaining(), email.sizeBytes() - header.remaining());
            }
        }
        return ByteBuffer.wrap(buffer, 0, email.sizeBytes());
    }

    private void readBody(EmailId id, int offset, int bodySizeBytes) {
        try (Cursor row = emails.scanBody(id)) {
            if (!row.next()) {
                throw new IllegalStateException("email " + id + " lacks its body row");
            }
            // No byte fits at the end of the buffer, so this only returns the size.
            if (row.readValue(buffer, buffer.length) < bodySizeBytes) {
                int frameSizeBytes = frames.read(row);
                BodyCompression.decompress(frames.getArray(), frameSizeBytes, buffer, offset, bodySizeBytes);
            } else {
                row.readValue(buffer, offset);
            }
        }
    }

    private void readChunks(EmailId id, StoredEmail email) {
        try (Cursor chunks = emails.scanChunks(email)) {
            for (int offset = 0; offset < email.sizeBytes(); offset += email.chunkSizeBytes()) {
                int expectedSizeBytes = Math.min(email.chunkSizeBytes(), email.sizeBytes() - offset);
                if (!chunks.next() || chunks.readValue(buffer, offset) < expectedSizeBytes) {
                    throw new IllegalStateException("email " + id + " lacks its chunk at offset " + offset);
                }
            }
        }
    }
}
