package org.mailrewind.store;

import java.nio.ByteBuffer;
import org.mailrewind.model.EmailId;

/** Reads whole emails one after another into one buffer, which spares each of them two allocations and a copy. */
public final class EmailReader {
    private final EmailTable emails;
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
            buffer = new byte[email.sizeBytes()];
        }
        emails.readInto(id, email, header, buffer);
        return ByteBuffer.wrap(buffer, 0, email.sizeBytes());
    }
}
