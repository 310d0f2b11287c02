package org.mailrewind.imap.fetch;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.Session;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.MimePart;

/**
 * The bytes of one message while a command reads it. A plain byte range streams from the shard. Anything that needs
 * parsing loads the email first, into a temporary file if it is large.
 */
public final class EmailReader implements AutoCloseable {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final Session session;
    private final MessageInfo message;
    private @Nullable EmailSpool spool;
    private @Nullable HeaderBlock headers;
    private @Nullable MimePart structure;

    public EmailReader(Session session, MessageInfo message) {
        this.session = session;
        this.message = message;
    }

    public MessageInfo getMessage() {
        return message;
    }

    /** Returns the header block, or only the fields that the request named. */
    public HeaderBlock getHeaders() {
        if (headers == null) {
            headers = message.hasHeaderFields()
                    ? HeaderBlock.of(message.getHeaderFields().toByteArray())
                    : HeaderBlock.of(loadPrefix(message.getHeaderSizeBytes()));
        }
        return headers;
    }

    public MimePart getStructure() {
        if (structure == null) {
            structure = MimePart.parse(loadPrefix(message.getSizeBytes()));
        }
        return structure;
    }

    /** Returns the first {@code sizeBytes} bytes, valid until this reader is closed. */
    ByteBuffer loadPrefix(int sizeBytes) {
        if (sizeBytes <= message.getContent().size()) {
            return ByteBuffer.wrap(message.getContent().substring(0, sizeBytes).toByteArray());
        }
        if (spool == null) {
            spool = new EmailSpool(session.getServices().spoolDirectory());
        }
        streamRange(spool.getSizeBytes(), sizeBytes, spool::append);
        return spool.getBytes().slice(0, sizeBytes);
    }

    /** Passes on the bytes from {@code start} to {@code end} exclusive, in pieces. */
    void streamRange(int start, int end, Consumer<ByteBuffer> consumer) {
        ByteString prefix = message.getContent();
        int offset = start;
        while (offset < end) {
            ByteString piece = offset < prefix.size()
                    ? prefix.substring(offset, Math.min(end, prefix.size()))
                    : session.getMailbox()
                            .readEmail(message.getEmailId(), offset, Math.min(end - offset, MAX_READ_BYTES));
            piece.asReadOnlyByteBufferList().forEach(consumer);
            offset += piece.size();
        }
    }

    @Override
    public void close() {
        if (spool != null) {
            spool.close();
        }
    }
}
