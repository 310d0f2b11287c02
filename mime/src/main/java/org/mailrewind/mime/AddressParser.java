package org.mailrewind.mime;

import java.nio.charset.Charset;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A lenient single-pass parser for RFC 5322 address lists, including the obsolete forms of section 4.4. */
final class AddressParser {
    private static final int END = -1;
    private static final int ELEMENTS_PER_PROGRESS_CALL = 256;
    private static final boolean[] ATOM_DELIMITERS = listAtomDelimiters();

    private final byte[] bytes;
    private final int end;
    private final Charset charset;
    private final Runnable progressListener;
    private int elementCount;
    private int index;

    /** The token under construction, which is never longer than the input. */
    private final byte[] token;

    private int tokenLength;
    private @Nullable String comment;
    private boolean hasQuotedDots;
    private boolean isInGroup;
    private boolean isAtGroupEnd;

    private AddressParser(ByteRange value, Charset charset, Runnable progressListener) {
        this.progressListener = progressListener;
        this.charset = charset;
        bytes = value.getArray();
        index = value.getStart();
        end = value.getEnd();
        token = new byte[value.getLength()];
    }

    /** The stream is lazy, because the objects for a list can be 50 times as large as its bytes. */
    static Stream<Address> parse(ByteRange value, Charset charset) {
        return parse(value, charset, () -> {});
    }

    static Stream<Address> parse(ByteRange value, Charset charset, Runnable progressListener) {
        return Stream.generate(new AddressParser(value, charset, progressListener)::readElement)
                .takeWhile(Objects::nonNull);
    }

    static Stream<Address.Mailbox> selectMailboxes(Stream<Address> addresses) {
        return addresses.filter(Address.Mailbox.class::isInstance).map(Address.Mailbox.class::cast);
    }

    /**
     * Returns the {@code local@domain} of a value that is one mailbox, without allocating its parts. Returns null unless
     * both parts are ASCII dot-atoms and the value has no comment or quoted pair; {@link #parse} handles those.
     */
    static @Nullable ByteRange findPlainAddress(ByteRange value) {
        byte[] bytes = value.getArray();
        int start = value.getStart();
        int end = value.getEnd();
        if (start < end && bytes[end - 1] == '>') {
            end--;
            start = skipPlainPhrase(bytes, start, end);
            if (bytes[start++] != '<') {
                return null;
            }
        }
        int separatorIndex = skipAsciiAtom(bytes, start, end);
        boolean isPlain = separatorIndex > start
                && separatorIndex < end - 1
                && bytes[separatorIndex] == '@'
                && bytes[separatorIndex + 1] != '['
                && skipAsciiAtom(bytes, separatorIndex + 1, end) == end;
        return isPlain ? new ByteRange(bytes, start, end) : null;
    }

    /** Skips atoms, spaces and quoted strings, up to the first backslash. */
    private static int skipPlainPhrase(byte[] bytes, int from, int to) {
        boolean isQuoted = false;
        for (int index = from; index < to; index++) {
            byte next = bytes[index];
            if (next == '"') {
                isQuoted = !isQuoted;
            } else if (next == '\\' || (!isQuoted && next != ' ' && isDelimiter(next))) {
                return index;
            }
        }
        return to;
    }

    private static int skipAsciiAtom(byte[] bytes, int from, int to) {
        int index = from;
        while (index < to && bytes[index] >= 0 && !isDelimiter(bytes[index])) {
            index++;
        }
        return index;
    }

    /** Returns null at the end of the list. */
    private @Nullable Address readElement() {
        while (index < end && !isAtGroupEnd) {
            if (elementCount++ % ELEMENTS_PER_PROGRESS_CALL == 0) {
                progressListener.run();
            }
            comment = null;
            int start = index;
            String phrase = readWords(false);
            if (peek() == ':' && !isInGroup) {
                isInGroup = true;
                index++;
                return new Address.GroupStart(phrase);
            }
            Address.Mailbox mailbox = parseMailbox(start, phrase);
            isAtGroupEnd = isInGroup && peek() == ';';
            if (peek() == ',' || peek() == ';' || index == start) {
                index++;
            }
            if (mailbox != null) {
                return mailbox;
            }
        }
        if (!isInGroup) {
            return null;
        }
        isInGroup = false;
        isAtGroupEnd = false;
        return new Address.GroupEnd();
    }

    private Address.@Nullable Mailbox parseMailbox(int start, String phrase) {
        if (peek() == '<') {
            return parseAngleAddress(phrase);
        }
        if (peek() != '@') {
            return phrase.isEmpty() ? null : new Address.Mailbox(null, null, phrase, "");
        }
        index = start;
        String localPart = readLocalPart();
        String domain = readDomain();
        if (peek() == '<') {
            // An unquoted address as the display name: "a@example.com <a@example.com>".
            return parseAngleAddress(localPart + "@" + domain);
        }
        return new Address.Mailbox(comment, null, localPart, domain, hasQuotedDots);
    }

    private Address.Mailbox parseAngleAddress(String phrase) {
        index++;
        String localPart = readLocalPart();
        String route = localPart.isEmpty() ? readRoute() : null;
        if (route != null) {
            localPart = readLocalPart();
        }
        String domain = readDomain();
        while (index < end && peek() != '>' && peek() != ',') {
            index++;
        }
        if (peek() == '>') {
            index++;
        }
        while (Bytes.isWhitespace(peek()) || peek() == '(') {
            skipWhitespaceOrComment();
        }
        return new Address.Mailbox(phrase.isEmpty() ? comment : phrase, route, localPart, domain, hasQuotedDots);
    }

    private String readLocalPart() {
        int start = index;
        String localPart = readWords(true);
        hasQuotedDots = Address.hasMisplacedDot(localPart) && Bytes.find(bytes, start, index, '"') < index;
        return localPart;
    }

    private @Nullable String readRoute() {
        if (peek() != '@') {
            return null;
        }
        int colon = index;
        while (colon < end && bytes[colon] != ':' && bytes[colon] != '>' && bytes[colon] != '<') {
            colon++;
        }
        if (colon == end || bytes[colon] != ':') {
            return null;
        }
        String route = new String(bytes, index, colon - index, charset).replace(" ", "");
        index = colon + 1;
        return route;
    }

    private String readDomain() {
        if (peek() != '@') {
            return "";
        }
        index++;
        if (peek() != '[') {
            return readWords(true);
        }
        int start = index;
        index = Math.min(Bytes.find(bytes, index, end, ']') + 1, end);
        return new String(bytes, start, index - start, charset);
    }

    /**
     * Reads atoms and quoted strings up to the next special character and joins them with single spaces.
     *
     * @param dotSeparated whether whitespace next to a dot is dropped, as in a local part or domain
     */
    private String readWords(boolean dotSeparated) {
        tokenLength = 0;
        boolean spacePending = false;
        for (int next = peek(); !isSpecial(next); next = peek()) {
            if (next == '(' || Bytes.isWhitespace(next)) {
                skipWhitespaceOrComment();
                spacePending = tokenLength > 0;
                continue;
            }
            if (spacePending && !(dotSeparated && (next == '.' || token[tokenLength - 1] == '.'))) {
                token[tokenLength++] = ' ';
            }
            spacePending = false;
            index++;
            if (next == '"') {
                readQuotedString();
            } else {
                readAtom();
            }
        }
        return new String(token, 0, tokenLength, charset);
    }

    /** Appends the previous byte, and those after it up to the next that has a meaning of its own. */
    private void readAtom() {
        int start = index - 1;
        int atomEnd = index;
        while (atomEnd < end && !isDelimiter(bytes[atomEnd])) {
            atomEnd++;
        }
        System.arraycopy(bytes, start, token, tokenLength, atomEnd - start);
        tokenLength += atomEnd - start;
        index = atomEnd;
    }

    private static boolean isDelimiter(byte value) {
        return ATOM_DELIMITERS[value & 0xFF];
    }

    private static boolean[] listAtomDelimiters() {
        boolean[] delimiters = new boolean[256];
        for (int value = 0; value < delimiters.length; value++) {
            delimiters[value] = isSpecial(value) || Bytes.isWhitespace(value) || value == '(' || value == '"';
        }
        return delimiters;
    }

    private void readQuotedString() {
        while (index < end) {
            byte next = bytes[index++];
            if (next == '"') {
                return;
            }
            token[tokenLength++] = next == '\\' && index < end ? bytes[index++] : next;
        }
    }

    private void skipWhitespaceOrComment() {
        if (bytes[index++] != '(') {
            return;
        }
        int start = index;
        int depth = 1;
        while (index < end && depth > 0) {
            switch (bytes[index++]) {
                case '(' -> depth++;
                case ')' -> depth--;
                case '\\' -> index = Math.min(index + 1, end);
                default -> {}
            }
        }
        String text = new String(bytes, start, index - start - (depth == 0 ? 1 : 0), charset).strip();
        comment = text.isEmpty() ? comment : text;
    }

    private int peek() {
        return index < end ? bytes[index] & 0xFF : END;
    }

    private static boolean isSpecial(int value) {
        return switch (value) {
            case END, '<', '>', '@', ',', ';', ':' -> true;
            default -> false;
        };
    }
}
