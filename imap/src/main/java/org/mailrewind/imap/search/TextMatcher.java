package org.mailrewind.imap.search;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.MimePart;

/** Finds a substring under the {@link UnicodeCasemap}, in linear time (Knuth-Morris-Pratt) and constant memory. */
final class TextMatcher {
    private static final int DECODE_BUFFER_CHARS = 1024;
    private static final char ASCII_END = 0x80;
    private static final List<String> ADDRESS_FIELDS = List.of("From", "To", "Cc", "Bcc", "Sender", "Reply-To");

    private final char[] pattern;
    /** At each index, the length of the longest proper prefix of the pattern that also ends there. */
    private final int[] prefixLengths;

    TextMatcher(String text) {
        pattern = UnicodeCasemap.mapText(text).toCharArray();
        prefixLengths = new int[pattern.length];
        for (int i = 0; i < pattern.length; i++) {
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
        return occursInValue(field, new Scan(), email)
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

    /** @param scan has read the text before the value */
    private static boolean occursInValue(HeaderField field, Scan scan, EmailReader email) {
        return scan.hasMatched()
                || field.streamTextPieces().anyMatch(piece -> {
                    email.yieldIfDue();
                    return scan.scanPiece(piece);
                });
    }

    boolean occursIn(String text) {
        return new Scan().scanPiece(text);
    }

    /** @param pieceListener runs before each piece of {@code text} is read */
    boolean occursIn(Reader text, Runnable pieceListener) {
        char[] chars = new char[DECODE_BUFFER_CHARS];
        try {
            for (Scan scan = new Scan(); !scan.hasMatched(); ) {
                pieceListener.run();
                int length = text.read(chars);
                if (length < 0) {
                    return false;
                }
                scan.scanPiece(chars, length);
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean occursInHeaders(MimePart part, EmailReader email) {
        return part.getHeaders().streamFields().anyMatch(field -> {
            email.yieldIfDue();
            Scan scan = new Scan();
            return scan.scanPiece(field.getName()) || scan.scanPiece(": ") || occursInValue(field, scan, email);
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

    /** The search of one text, which arrives in pieces. */
    private final class Scan {
        private int matchedLength;

        /** The last character, if that was a high surrogate, or else zero. */
        private char highSurrogate;

        private char lastMappedChar;

        boolean hasMatched() {
            return matchedLength == pattern.length;
        }

        boolean scanPiece(String piece) {
            return scanPiece(piece.toCharArray(), piece.length());
        }

        /** Reads the first {@code length} of {@code chars}, and returns {@link #hasMatched}. */
        boolean scanPiece(char[] chars, int length) {
            for (int index = 0; index < length && !hasMatched(); ) {
                if (chars[index] < ASCII_END) {
                    index = scanAscii(chars, index, length);
                } else {
                    scanNonAscii(chars[index++]);
                }
            }
            return hasMatched();
        }

        /** Returns the index after a match or after the ASCII characters from {@code start} on. */
        private int scanAscii(char[] chars, int start, int end) {
            int length = matchedLength;
            int index = start;
            for (; index < end && length < pattern.length && chars[index] < ASCII_END; index++) {
                length = advance(length, UnicodeCasemap.mapAscii(chars[index]));
            }
            matchedLength = length;
            lastMappedChar = UnicodeCasemap.mapAscii(chars[index - 1]);
            highSurrogate = 0;
            return index;
        }

        private void scanNonAscii(char next) {
            if (Character.isHighSurrogate(next)) {
                highSurrogate = next;
                return;
            }
            boolean isPair = Character.isSurrogatePair(highSurrogate, next);
            String mapping = UnicodeCasemap.getMapping(isPair ? Character.toCodePoint(highSurrogate, next) : next);
            if (mapping.isEmpty()) {
                if (isPair) {
                    scanMapped(highSurrogate);
                }
                scanMapped(next);
            }
            for (int index = 0; index < mapping.length(); index++) {
                scanMapped(mapping.charAt(index));
            }
            highSurrogate = 0;
        }

        private void scanMapped(char next) {
            if (!hasMatched() && !UnicodeCasemap.isRedundantDot(lastMappedChar, next)) {
                matchedLength = advance(matchedLength, next);
                lastMappedChar = next;
            }
        }
    }
}
