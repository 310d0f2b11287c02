package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;

/**
 * Where a control request's next page starts.
 *
 * @param offset a position or a UID within the mailbox, or {@link #MAILBOX_END}
 */
public record PageToken(MailboxId mailbox, long offset) {
    public static final long MAILBOX_END = Long.MAX_VALUE;

    /** Returns null for the first page. */
    static @Nullable PageToken parse(ByteString token) {
        if (token.isEmpty()) {
            return null;
        }
        if (token.size() != 2 * Long.BYTES) {
            throw new IllegalArgumentException(
                    "the page token has " + token.size() + " bytes; pass next_page unchanged");
        }
        ByteBuffer bytes = token.asReadOnlyByteBuffer();
        return new PageToken(new MailboxId(bytes.getLong()), bytes.getLong());
    }

    ByteString toBytes() {
        return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(mailbox.value())
                .putLong(offset)
                .flip());
    }
}
