package org.mailrewind.imap.fetch;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.MemoryAccount;
import org.mailrewind.imap.session.PageMemory;
import org.mailrewind.imap.session.SectionCache;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.Transport;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.MimePart;
import org.mailrewind.model.MemoryBudget;

/**
 * The bytes of one message while a command reads it. A plain byte range streams from the shard. Anything that needs
 * parsing loads the email first, into a temporary file if it is large.
 */
public final class EmailReader implements AutoCloseable {
    /** A header block is copied, unfolded, decoded and parsed into parameters. */
    private static final int MEMORY_PER_HEADER_BYTE = 8;

    private static final int PART_OVERHEAD_BYTES = 512;

    private final Session session;
    private final MessageInfo message;
    private final MemoryAccount memory;
    private @Nullable EmailSpool spool;
    private @Nullable HeaderBlock headers;
    private @Nullable MimePart structure;

    public EmailReader(Session session, MessageInfo message) {
        this.session = session;
        this.message = message;
        this.memory = session.getResources().openAccount();
    }

    public MessageInfo getMessage() {
        return message;
    }

    /** Returns the header block, or only the fields that the request named. */
    public HeaderBlock getHeaders() {
        if (headers == null) {
            reserveHeader(message.hasHeaderFields() ? message.getHeaderFields().size() : message.getHeaderSizeBytes());
            headers = message.hasHeaderFields()
                    ? HeaderBlock.of(message.getHeaderFields().toByteArray())
                    : HeaderBlock.of(loadPrefix(message.getHeaderSizeBytes()));
        }
        return headers;
    }

    public MimePart getStructure() {
        if (structure == null) {
            structure = MimePart.parse(
                    loadPrefix(message.getSizeBytes()), DecodingVersion.LATEST, this::reserveHeader, this::yieldIfDue);
        }
        return structure;
    }

    boolean usesImap4rev2() {
        return session.isEnabled(Extension.IMAP4REV2);
    }

    /** See {@link Transport#yieldIfDue}. */
    public void yieldIfDue() {
        session.getTransport().yieldIfDue();
    }

    private void reserveHeader(int sizeBytes) {
        memory.addBytes(PART_OVERHEAD_BYTES + (long) sizeBytes * MEMORY_PER_HEADER_BYTE);
    }

    SectionCache getSectionCache() {
        return session.getResources().getSectionCache();
    }

    EmailSpool createSpool() {
        return EmailSpool.createForRead(
                session.getServices().spoolDirectory(), session.getResources().getMemoryOwner());
    }

    /** Returns the first {@code sizeBytes} bytes, valid until this reader is closed. */
    public ByteBuffer loadPrefix(int sizeBytes) {
        if (sizeBytes <= message.getContent().size()) {
            memory.addBytes(sizeBytes);
            return ByteBuffer.wrap(message.getContent().substring(0, sizeBytes).toByteArray());
        }
        if (spool == null) {
            spool = createSpool();
        }
        streamRange(spool.getSizeBytes(), sizeBytes, spool::append);
        return spool.getBytes().slice(0, sizeBytes);
    }

    /** Passes on the bytes from {@code start} to {@code end} exclusive, in pieces. */
    void streamRange(int start, int end, Consumer<ByteBuffer> consumer) {
        ByteString prefix = message.getContent();
        int offset = Math.clamp(prefix.size(), start, Math.max(start, end));
        if (start < offset) {
            prefix.substring(start, offset).asReadOnlyByteBufferList().forEach(consumer);
        }
        while (offset < end) {
            try (MemoryBudget.Reservation pieceMemory = PageMemory.reservePiece(end - offset)) {
                int length =
                        (int) Math.min(end - offset, Math.max(PageMemory.MIN_PAGE_BYTES, pieceMemory.getSizeBytes()));
                ByteString piece = session.getMailbox().readEmail(message.getEmailId(), offset, length);
                piece.asReadOnlyByteBufferList().forEach(consumer);
                offset += piece.size();
            }
        }
    }

    @Override
    public void close() {
        memory.close();
        if (spool != null) {
            spool.close();
        }
    }
}
