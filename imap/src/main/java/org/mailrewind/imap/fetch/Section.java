package org.mailrewind.imap.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.session.PartLayout;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.mime.FieldSelector;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.MimePart;

/** The part of an email that a BODY or BINARY item names (RFC 9051 section 6.4.5.1). Immutable. */
final class Section {
    private static final byte[] CRLF = {'\r', '\n'};

    enum Kind {
        CONTENT(""),
        HEADER("HEADER"),
        HEADER_FIELDS("HEADER.FIELDS"),
        HEADER_FIELDS_NOT("HEADER.FIELDS.NOT"),
        TEXT("TEXT"),
        MIME("MIME");

        private final String wireName;

        Kind(String wireName) {
            this.wireName = wireName;
        }

        boolean selectsFields() {
            return this == HEADER_FIELDS || this == HEADER_FIELDS_NOT;
        }
    }

    /** The email's bytes from {@code start} to {@code end} exclusive. */
    record Range(int start, int end) {}

    private final List<Integer> path;
    private final Kind kind;
    private final List<String> fieldNames;
    private final FieldSelector selector;
    /** The section as a response names it. A command writes it once per message. */
    private final byte[] specifier;

    /**
     * @param path the part numbers, empty for the email itself
     * @param fieldNames in upper case, for the HEADER.FIELDS kinds
     */
    Section(List<Integer> path, Kind kind, List<String> fieldNames) {
        this.path = path;
        this.kind = kind;
        this.fieldNames = fieldNames;
        selector = new FieldSelector(fieldNames);
        specifier = ResponseWriter.encode(this::writeSpecifier);
    }

    static Section parse(CommandReader reader) {
        reader.expect('[');
        List<Integer> path = new ArrayList<>();
        boolean expectsKind = reader.peek() != ']';
        while (expectsKind && reader.isAtDigit()) {
            path.add((int) reader.readNumber(1, Integer.MAX_VALUE));
            expectsKind = reader.accept('.');
        }
        Kind kind = expectsKind ? parseKind(reader.readName(), !path.isEmpty()) : Kind.CONTENT;
        List<String> fieldNames = List.of();
        if (kind.selectsFields()) {
            reader.expect(' ');
            fieldNames = reader.readList(() -> reader.readString().toUpperCase(Locale.ROOT));
            if (fieldNames.isEmpty()) {
                throw ImapException.bad("HEADER.FIELDS needs at least one field name");
            }
        }
        reader.expect(']');
        return new Section(path, kind, fieldNames);
    }

    List<Integer> getPath() {
        return path;
    }

    Kind getKind() {
        return kind;
    }

    List<String> getFieldNames() {
        return fieldNames;
    }

    void write(ResponseWriter writer) {
        writer.write(specifier);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Section section && Arrays.equals(specifier, section.specifier);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(specifier);
    }

    private void writeSpecifier(ResponseWriter writer) {
        writer.write("[").write(path.stream().map(String::valueOf).collect(Collectors.joining(".")));
        writer.write(path.isEmpty() || kind == Kind.CONTENT ? "" : ".").write(kind.wireName);
        for (int i = 0; i < fieldNames.size(); i++) {
            writer.write(i == 0 ? " (" : " ").writeAtomOrString(fieldNames.get(i));
        }
        writer.write(fieldNames.isEmpty() ? "]" : ")]");
    }

    /** Whether the section lies within the email's own header block. */
    boolean isTopLevelHeader() {
        return path.isEmpty() && kind != Kind.CONTENT && kind != Kind.TEXT;
    }

    /** Whether the section is a byte range that is known without parsing the email. */
    boolean isPlainRange() {
        return path.isEmpty() && !kind.selectsFields();
    }

    /** Returns the part at the section's path, or null if the email has none. */
    @Nullable
    MimePart findPart(MimePart root) {
        return findPart(root, MimePart::getKind, MimePart::getChildren);
    }

    private <P> @Nullable P findPart(P root, Function<P, MimePart.Kind> getKind, Function<P, List<P>> getChildren) {
        P part = root;
        for (int i = 0; i < path.size(); i++) {
            boolean entersEmail = i == 0 || getKind.apply(part) == MimePart.Kind.MESSAGE;
            P parent = i > 0 && entersEmail ? getChildren.apply(part).getFirst() : part;
            int number = path.get(i);
            if (getKind.apply(parent) == MimePart.Kind.MULTIPART
                    && number <= getChildren.apply(parent).size()) {
                part = getChildren.apply(parent).get(number - 1);
            } else if (entersEmail && number == 1) {
                // The body of an email that is not multipart is its part 1.
                part = parent;
            } else {
                return null;
            }
        }
        return part;
    }

    /** Whether the section is a byte range that {@link #findRange} gives. */
    boolean isPartRange() {
        return !path.isEmpty() && !kind.selectsFields();
    }

    /** Returns the bytes that a section with a path is taken from, or null if the email has no such section. */
    @Nullable
    Range findRange(PartLayout root) {
        PartLayout part = findPart(root, PartLayout::kind, PartLayout::children);
        boolean entersEmail = kind != Kind.CONTENT && kind != Kind.MIME;
        if (part == null || (entersEmail && part.kind() != MimePart.Kind.MESSAGE)) {
            return null;
        }
        PartLayout source = entersEmail ? part.children().getFirst() : part;
        return kind == Kind.CONTENT || kind == Kind.TEXT
                ? new Range(source.bodyStart(), source.end())
                : new Range(source.headerStart(), source.bodyStart());
    }

    /** Returns the bytes of a section that is not a plain range; none if the email has no such section. */
    ByteBuffer extract(EmailReader email) {
        if (path.isEmpty()) {
            return filterFields(email.getHeaders());
        }
        Range range = findRange(email.parseLayout());
        if (range == null) {
            return ByteBuffer.allocate(0);
        }
        ByteBuffer bytes = email.slice(range);
        return kind.selectsFields() ? filterFields(HeaderBlock.of(bytes)) : bytes;
    }

    private ByteBuffer filterFields(HeaderBlock headers) {
        byte[] fields = kind == Kind.HEADER_FIELDS ? selector.copyListed(headers) : selector.copyUnlisted(headers);
        return ByteBuffer.allocate(fields.length + CRLF.length)
                .put(fields)
                .put(CRLF)
                .flip();
    }

    private static Kind parseKind(String name, boolean hasPath) {
        return Arrays.stream(Kind.values())
                .filter(kind -> kind.wireName.equals(name) && (hasPath || kind != Kind.MIME))
                .findFirst()
                .orElseThrow(() -> ImapException.bad("Unknown section " + name));
    }
}
