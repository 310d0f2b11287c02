package org.mailrewind.imap.search;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.MimePart;

/** Finds a substring without regard to letter case, in linear time (Knuth-Morris-Pratt) and constant memory. */
final class TextMatcher {
    private static final int DECODE_BUFFER_CHARS = 1024;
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

    boolean occursInFields(EmailReader email, String fieldName) {
        for (HeaderCursor cursor = email.getHeaders().openCursor(); cursor.advance(); ) {
            email.yieldIfDue();
            if (cursor.hasName(fieldName) && occursInField(cursor.getField(), email)) {
                return true;
            }
        }
        return false;
    }

    /** An address field is also searched without its comments and folding. */
    private boolean occursInField(HeaderField field, EmailReader email) {
        return occursInValue(field, 0, email)
                || (ADDRESS_FIELDS.stream().anyMatch(field::hasName)
                        && field.parseMailboxes()
                                .anyMatch(mailbox -> occursIn(mailbox.localPart() + "@" + mailbox.domain())));
    }

    /** Searches the decoded text parts and the headers of the inner parts. Binary attachments are skipped. */
    boolean occursInEmail(EmailReader email, boolean includeHeaders) {
        MimePart root = email.getStructure();
        if (includeHeaders && occursInHeaders(root, email)) {
            return true;
        }
        List<MimePart> parts = root.flatten();
        return pattern.length == 0
                || parts.stream().anyMatch(part -> occursInContent(part, email::yieldIfDue))
                || parts.stream().skip(1).anyMatch(part -> occursInHeaders(part, email));
    }

    /** @param prefixLength how much of the pattern the text before the value ends with */
    private boolean occursInValue(HeaderField field, int prefixLength, EmailReader email) {
        int[] matchedLength = {prefixLength};
        return prefixLength == pattern.length
                || field.streamTextPieces().anyMatch(piece -> {
                    email.yieldIfDue();
                    matchedLength[0] = advanceOver(matchedLength[0], piece);
                    return matchedLength[0] == pattern.length;
                });
    }

    boolean occursIn(CharSequence text) {
        return advanceOver(0, text) == pattern.length;
    }

    /** Stops at the end of a match. */
    private int advanceOver(int prefixLength, CharSequence text) {
        int matchedLength = prefixLength;
        for (int i = 0; i < text.length() && matchedLength < pattern.length; i++) {
            matchedLength = advance(matchedLength, foldCase(text.charAt(i)));
        }
        return matchedLength;
    }

    /** @param pieceListener runs before each piece of {@code text} is read */
    boolean occursIn(Reader text, Runnable pieceListener) {
        char[] chars = new char[DECODE_BUFFER_CHARS];
        try {
            for (int matchedLength = 0; matchedLength < pattern.length; ) {
                pieceListener.run();
                int length = text.read(chars);
                if (length < 0) {
                    return false;
                }
                for (int i = 0; i < length && matchedLength < pattern.length; i++) {
                    matchedLength = advance(matchedLength, foldCase(chars[i]));
                }
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean occursInHeaders(MimePart part, EmailReader email) {
        return part.getHeaders().streamFields().anyMatch(field -> {
            email.yieldIfDue();
            return occursInValue(field, advanceOver(advanceOver(0, field.getName()), ": "), email);
        });
    }

    private boolean occursInContent(MimePart part, Runnable pieceListener) {
        return switch (part.getKind()) {
            case LEAF ->
                (part.getType().equals("text") || part.getType().equals("message"))
                        && occursIn(part.openText(), pieceListener);
            case MULTIPART ->
                occursIn(MimePart.openUtf8(part.getPreamble()), pieceListener)
                        || occursIn(MimePart.openUtf8(part.getEpilogue()), pieceListener);
            case MESSAGE -> false;
        };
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
