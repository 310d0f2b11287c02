package org.mailrewind.imap.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.MimePart;

/** Finds a substring without regard to letter case, in linear time (Knuth-Morris-Pratt) and constant memory. */
final class TextMatcher {
    private static final int DECODE_BUFFER_CHARS = 4096;
    private static final List<String> ADDRESS_FIELDS = List.of("From", "To", "Cc", "Bcc", "Sender", "Reply-To");

    private final char[] pattern;
    /** At each index, the length of the longest proper prefix of the pattern that also ends there. */
    private final int[] prefixLengths;

    TextMatcher(String text) {
        pattern = text.toCharArray();
        prefixLengths = new int[pattern.length];
        for (int i = 0; i < pattern.length; i++) {
            pattern[i] = foldCase(pattern[i]);
            prefixLengths[i] = i == 0 ? 0 : advance(prefixLengths[i - 1], pattern[i]);
        }
    }

    boolean occursInFields(HeaderBlock headers, String fieldName) {
        for (HeaderCursor cursor = headers.openCursor(); cursor.advance(); ) {
            if (cursor.hasName(fieldName) && occursInField(cursor.getField())) {
                return true;
            }
        }
        return false;
    }

    /** An address field is also searched without its comments and folding. */
    private boolean occursInField(HeaderField field) {
        return occursIn(field.decodeText())
                || (ADDRESS_FIELDS.stream().anyMatch(field::hasName)
                        && field.parseAddresses().stream()
                                .flatMap(address -> address.getMailboxes().stream())
                                .anyMatch(mailbox -> occursIn(mailbox.localPart() + "@" + mailbox.domain())));
    }

    /** Searches the decoded text parts and the headers of the inner parts. Binary attachments are skipped. */
    boolean occursInEmail(MimePart root, boolean includeHeaders) {
        if (includeHeaders && occursInHeaders(root)) {
            return true;
        }
        List<MimePart> parts = root.flatten();
        return pattern.length == 0
                || parts.stream().anyMatch(this::occursInContent)
                || parts.stream().skip(1).anyMatch(this::occursInHeaders);
    }

    boolean occursIn(CharSequence text) {
        return scan(0, text) == pattern.length;
    }

    boolean occursIn(ByteBuffer utf8) {
        CharsetDecoder decoder = UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
        CharBuffer chars = CharBuffer.allocate(Math.min(DECODE_BUFFER_CHARS, utf8.remaining()));
        int matchedLength = 0;
        while (utf8.hasRemaining() && matchedLength < pattern.length) {
            decoder.decode(utf8, chars.clear(), true);
            matchedLength = scan(matchedLength, chars.flip());
        }
        return matchedLength == pattern.length;
    }

    private boolean occursInHeaders(MimePart part) {
        return part.getHeaders()
                .streamFields()
                .anyMatch(field -> occursIn(field.getName() + ": " + field.decodeText()));
    }

    private boolean occursInContent(MimePart part) {
        return switch (part.getKind()) {
            case LEAF ->
                (part.getType().equals("text") || part.getType().equals("message")) && occursIn(part.decodeText());
            case MULTIPART -> occursIn(part.getPreamble()) || occursIn(part.getEpilogue());
            case MESSAGE -> false;
        };
    }

    /** Returns the matched length after {@code text}, stopping at a complete match. */
    private int scan(int initialLength, CharSequence text) {
        int matchedLength = initialLength;
        for (int i = 0; i < text.length() && matchedLength < pattern.length; i++) {
            matchedLength = advance(matchedLength, foldCase(text.charAt(i)));
        }
        return matchedLength;
    }

    private int advance(int matchedLength, char next) {
        int length = matchedLength;
        while (length > 0 && pattern[length] != next) {
            length = prefixLengths[length - 1];
        }
        return pattern[length] == next ? length + 1 : 0;
    }

    private static char foldCase(char c) {
        if (c < 0x80) {
            return c >= 'A' && c <= 'Z' ? (char) (c + ('a' - 'A')) : c;
        }
        return Character.toLowerCase(Character.toUpperCase(c));
    }
}
