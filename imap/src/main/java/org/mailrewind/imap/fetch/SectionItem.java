package org.mailrewind.imap.fetch;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.PartLayout;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.mime.MimePart;

/**
 * A FETCH data item that returns bytes of the email, or their count.
 *
 * @param name the item's name in the response
 * @param partial null for the whole section
 */
record SectionItem(
        String name, Form form, Section section, @Nullable Partial partial, boolean setsSeen) implements FetchItem {
    enum Form {
        /** The RFC822 items, which imply their section. */
        RFC822,
        BODY,
        BINARY,
        BINARY_SIZE
    }

    record Partial(long offset, long length) {}

    private record CacheKey(long emailId, Section section, boolean decoded) {}

    private static final int DECODE_BUFFER_BYTES = 16 * 1024;

    static SectionItem ofRfc822(String name, Section.Kind kind, boolean setsSeen) {
        return new SectionItem(name, Form.RFC822, new Section(List.of(), kind, List.of()), null, setsSeen);
    }

    static SectionItem parse(String name, CommandReader reader) {
        Form form = switch (name) {
            case "BODY", "BODY.PEEK" -> Form.BODY;
            case "BINARY", "BINARY.PEEK" -> Form.BINARY;
            case "BINARY.SIZE" -> Form.BINARY_SIZE;
            default -> throw ImapException.bad("FETCH data item " + name + " takes no section");
        };
        Section section = Section.parse(reader);
        if (form != Form.BODY && section.getKind() != Section.Kind.CONTENT) {
            throw ImapException.bad("The section of " + name + " can only have part numbers");
        }
        Partial partial = null;
        if (form != Form.BINARY_SIZE && reader.accept('<')) {
            long offset = reader.readNumber(0, Long.MAX_VALUE);
            reader.expect('.');
            partial = new Partial(offset, reader.readNumber(1, Long.MAX_VALUE));
            reader.expect('>');
        }
        return new SectionItem(name.replace(".PEEK", ""), form, section, partial, !name.contains("."));
    }

    @Override
    public ContentScope getScope() {
        if (section.isTopLevelHeader()) {
            return ContentScope.CONTENT_SCOPE_HEADER;
        }
        // A client that downloads in pieces must not cause the email's prefix to be transferred with each.
        return isLaterChunk() ? ContentScope.CONTENT_SCOPE_NONE : ContentScope.CONTENT_SCOPE_WHOLE;
    }

    @Override
    public @Nullable List<String> listFieldNames() {
        return section.getPath().isEmpty() && section.getKind() == Section.Kind.HEADER_FIELDS
                ? section.getFieldNames()
                : null;
    }

    @Override
    public boolean isServedBy(StructureCache.Entry entry, Session session) {
        return entry.layout() != null && usesLayout();
    }

    /** A download in chunks has the section cache, which needs no request per chunk. */
    private boolean usesLayout() {
        return !decodes() && section.isPartRange() && !isLaterChunk();
    }

    @Override
    public boolean showsBody() {
        return form != Form.BINARY_SIZE && !section.isTopLevelHeader() && section.getKind() != Section.Kind.MIME;
    }

    @Override
    public void prepare(EmailReader email) {
        if (findStreamedRange(email) != null || findCached(email) != null) {
            return;
        }
        if (section.isTopLevelHeader()) {
            email.getHeaders();
            return;
        }
        MimePart part = section.findPart(email.getStructure());
        if (form != Form.BODY && !section.getPath().isEmpty() && part != null && !part.hasKnownEncoding()) {
            throw ImapException.no("[UNKNOWN-CTE] Cannot decode the transfer encoding; fetch BODY instead");
        }
    }

    @Override
    public boolean decodes() {
        return form == Form.BINARY || form == Form.BINARY_SIZE;
    }

    @Override
    public void write(ResponseWriter writer, MessageInfo message, EmailReader email, boolean recent) {
        writer.write(name);
        if (form != Form.RFC822) {
            section.write(writer);
        }
        writer.write(partial == null ? " " : "<" + partial.offset() + "> ");
        Section.Range range = findStreamedRange(email);
        if (range != null) {
            streamRange(writer, email, range);
            return;
        }
        email.yieldIfDue();
        ByteBuffer cached = findCached(email);
        if (cached != null) {
            writeValue(writer, cached);
        } else if (isCacheable(email)) {
            writeValue(
                    writer,
                    email.getSectionCache()
                            .load(createCacheKey(email), email.createSpool(), spool -> copyTo(spool, email)));
        } else if (decodesPart()) {
            try (EmailSpool decoded = email.createSpool()) {
                copyTo(decoded, email);
                writeValue(writer, decoded.getBytes());
            }
        } else {
            writeValue(writer, extractEncoded(email));
        }
    }

    private void writeValue(ResponseWriter writer, ByteBuffer sectionBytes) {
        switch (form) {
            case RFC822, BODY -> writer.writeLiteral(slice(sectionBytes));
            case BINARY -> writer.writeBinaryLiteral(slice(sectionBytes));
            case BINARY_SIZE -> writer.write(sectionBytes.remaining());
        }
    }

    private boolean isLaterChunk() {
        return partial != null && partial.offset() > 0;
    }

    /** A first chunk is often only a preview, so a download is recognized by its second. */
    private boolean isCacheable(EmailReader email) {
        return isLaterChunk() && email.getMessage().getSizeBytes() > EmailUploader.CHUNK_SIZE_BYTES;
    }

    private @Nullable ByteBuffer findCached(EmailReader email) {
        return isCacheable(email) ? email.getSectionCache().find(createCacheKey(email)) : null;
    }

    private CacheKey createCacheKey(EmailReader email) {
        return new CacheKey(email.getMessage().getEmailId(), section, decodes());
    }

    private boolean decodesPart() {
        return decodes() && !section.getPath().isEmpty();
    }

    /** Returns null if the email must be loaded. */
    private Section.@Nullable Range findStreamedRange(EmailReader email) {
        MessageInfo message = email.getMessage();
        if (!decodes() && section.isPlainRange()) {
            return new Section.Range(
                    section.getKind() == Section.Kind.TEXT ? message.getHeaderSizeBytes() : 0,
                    section.getKind() == Section.Kind.HEADER ? message.getHeaderSizeBytes() : message.getSizeBytes());
        }
        PartLayout layout = usesLayout() ? email.findCachedLayout() : null;
        return layout == null ? null : Objects.requireNonNullElse(section.findRange(layout), new Section.Range(0, 0));
    }

    private void streamRange(ResponseWriter writer, EmailReader email, Section.Range range) {
        int start = range.start() + getOffset(range.end() - range.start());
        int length = getLength(range.end() - start);
        writer.beginLiteral(length);
        email.streamRange(start, start + length, writer::writeLiteralBytes);
    }

    private ByteBuffer extractEncoded(EmailReader email) {
        return section.isPlainRange() ? email.loadPrefix(email.getMessage().getSizeBytes()) : section.extract(email);
    }

    private void copyTo(EmailSpool spool, EmailReader email) {
        if (!decodesPart()) {
            spool.append(extractEncoded(email));
            return;
        }
        MimePart part = section.findPart(email.getStructure());
        try (InputStream content = part == null ? InputStream.nullInputStream() : part.openContent()) {
            byte[] buffer = new byte[DECODE_BUFFER_BYTES];
            for (int length = content.read(buffer); length >= 0; length = content.read(buffer)) {
                spool.append(ByteBuffer.wrap(buffer, 0, length));
                email.yieldIfDue();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ByteBuffer slice(ByteBuffer bytes) {
        int offset = getOffset(bytes.remaining());
        return bytes.slice(bytes.position() + offset, getLength(bytes.remaining() - offset));
    }

    private int getOffset(int sectionBytes) {
        return partial == null ? 0 : (int) Math.min(partial.offset(), sectionBytes);
    }

    private int getLength(int remainingBytes) {
        return partial == null ? remainingBytes : (int) Math.min(partial.length(), remainingBytes);
    }
}
