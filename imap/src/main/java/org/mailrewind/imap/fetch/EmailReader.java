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
import org.mailrewind.imap.session.PartLayout;
import org.mailrewind.imap.session.SectionCache;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.session.Transport;
import org.mailrewind.imap.syntax.ResponseWriter;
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

    /** The parts of a smaller email cost less in the page than in a further request. */
    private static final int MIN_LAYOUT_EMAIL_BYTES = 256 << 10;

    /** With more than this for its header blocks, an email's structure is streamed instead of cached. */
    private static final int MAX_CACHED_HEADER_MEMORY_BYTES = 256 << 10;

    private final Session session;
    private final MessageInfo message;
    private final MemoryAccount memory;
    private @Nullable EmailSpool spool;
    private @Nullable HeaderBlock headers;
    private @Nullable MimePart structure;
    private StructureCache.@Nullable Entry cacheEntry;
    private @Nullable PartLayout layout;
    private ByteBuffer parsedBytes = ByteBuffer.allocate(0);
    private long headerMemoryBytes;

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
            parsedBytes = loadPrefix(message.getSizeBytes());
            structure = MimePart.parse(parsedBytes, DecodingVersion.LATEST, this::reserveHeader, this::yieldIfDue);
            if (message.getSizeBytes() >= MIN_LAYOUT_EMAIL_BYTES) {
                updateCacheEntry(getCacheEntry().text(), parseLayout());
            }
        }
        return structure;
    }

    /** Loads and parses the email, unless this reader has done so. */
    PartLayout parseLayout() {
        MimePart root = getStructure();
        if (layout == null) {
            layout = PartLayout.of(root);
        }
        return layout;
    }

    /** Returns a view of a range from {@link #parseLayout}. */
    ByteBuffer slice(Section.Range range) {
        return parsedBytes.slice(range.start(), range.end() - range.start());
    }

    /** Returns null unless a large email has been parsed by an earlier reader, and not by this one. */
    @Nullable
    PartLayout findCachedLayout() {
        return structure != null || message.getSizeBytes() < MIN_LAYOUT_EMAIL_BYTES
                ? null
                : getCacheEntry().layout();
    }

    /** Loads what {@link #writeStructure} needs. */
    void prepareStructure(boolean extended) {
        StructureCache.Syntax syntax = getSyntax(session, extended);
        if (getCacheEntry().findText(syntax) != null) {
            return;
        }
        MimePart root = getStructure();
        if (headerMemoryBytes <= MAX_CACHED_HEADER_MEMORY_BYTES) {
            byte[] text = ResponseWriter.encode(
                    writer -> createStructureWriter(writer, syntax).write(root));
            updateCacheEntry(
                    new StructureCache.Text(syntax, text), getCacheEntry().layout());
        }
    }

    /** Writes the value of BODY, or of BODYSTRUCTURE if {@code extended}. */
    void writeStructure(ResponseWriter writer, boolean extended) {
        StructureCache.Syntax syntax = getSyntax(session, extended);
        byte[] text = getCacheEntry().findText(syntax);
        if (text != null) {
            writer.write(text);
        } else {
            createStructureWriter(writer, syntax).write(getStructure());
        }
    }

    static StructureCache.Syntax getSyntax(Session session, boolean extended) {
        return new StructureCache.Syntax(extended, session.isEnabled(Extension.IMAP4REV2));
    }

    private BodyStructureWriter createStructureWriter(ResponseWriter writer, StructureCache.Syntax syntax) {
        return new BodyStructureWriter(writer, syntax.extended(), syntax.imap4rev2(), this::yieldIfDue);
    }

    private StructureCache.Entry getCacheEntry() {
        if (cacheEntry == null) {
            cacheEntry = session.getServices().structureCache().findEntry(createCacheKey(), message);
        }
        return cacheEntry;
    }

    private void updateCacheEntry(StructureCache.@Nullable Text text, @Nullable PartLayout parts) {
        cacheEntry = new StructureCache.Entry(message.getEmailId(), message.getEmailIdSalt(), text, parts);
        session.getServices().structureCache().putEntry(createCacheKey(), cacheEntry);
    }

    private StructureCache.Key createCacheKey() {
        return session.createStructureKey(SelectedFolder.getUid(message));
    }

    /** See {@link Transport#yieldIfDue}. */
    public void yieldIfDue() {
        session.getTransport().yieldIfDue();
    }

    private void reserveHeader(int sizeBytes) {
        long memoryBytes = PART_OVERHEAD_BYTES + (long) sizeBytes * MEMORY_PER_HEADER_BYTE;
        memory.addBytes(memoryBytes);
        headerMemoryBytes += memoryBytes;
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
