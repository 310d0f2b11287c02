package org.mailrewind.store.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects text, or only counts its UTF-8 bytes. Rendering and measuring run the same code, so they cannot disagree.
 * An unpaired surrogate is one question mark, as it is after a record has been serialized.
 */
final class NoticeOutput {
    private static final String HEX_DIGITS = "0123456789ABCDEF";

    private final @Nullable StringBuilder text;
    private int sizeBytes;

    private NoticeOutput(@Nullable StringBuilder text) {
        this.text = text;
    }

    static NoticeOutput createCounter() {
        return new NoticeOutput(null);
    }

    static NoticeOutput createBuffer() {
        return new NoticeOutput(new StringBuilder(128));
    }

    static String truncate(String value, int maxCodePoints) {
        if (value.length() <= maxCodePoints || value.codePointCount(0, value.length()) <= maxCodePoints) {
            return value;
        }
        return value.substring(0, value.offsetByCodePoints(0, maxCodePoints - 3)) + "...";
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    String getText() {
        return Objects.requireNonNull(text, "a counter keeps no text").toString();
    }

    byte[] toBytes() {
        return getText().getBytes(UTF_8);
    }

    NoticeOutput appendAscii(String value) {
        sizeBytes += value.length();
        if (text != null) {
            text.append(value);
        }
        return this;
    }

    /** Appends a number that is not negative, with leading zeros up to {@code minDigitCount}. */
    NoticeOutput appendNumber(long value, int minDigitCount) {
        if (value >= 10 || minDigitCount > 1) {
            appendNumber(value / 10, minDigitCount - 1);
        }
        appendCodePoint('0' + (int) (value % 10));
        return this;
    }

    /** Appends text that was validated before it was stored. */
    NoticeOutput appendVerbatim(String value) {
        for (int index = 0; index < value.length(); ) {
            int codePoint = value.codePointAt(index);
            appendCodePoint(codePoint);
            index += Character.charCount(codePoint);
        }
        return this;
    }

    /** Appends outside text in quotes and truncated, with a space for each character that could alter the layout. */
    NoticeOutput appendQuoted(String value, int maxCodePoints) {
        String truncated = truncate(value, maxCodePoints);
        appendAscii("\"");
        for (int index = appendPlainPrefix(truncated); index < truncated.length(); ) {
            int codePoint = truncated.codePointAt(index);
            // A quotation mark would let the text pass for the notice's own words.
            appendCodePoint(changesLayout(codePoint) ? ' ' : codePoint == '"' ? '\'' : codePoint);
            index += Character.charCount(codePoint);
        }
        return appendAscii("\"");
    }

    /** Appends a string literal of RFC 8259. */
    NoticeOutput appendJsonString(String value) {
        appendAscii("\"");
        for (int index = appendPlainPrefix(value); index < value.length(); ) {
            int codePoint = value.codePointAt(index);
            if (codePoint < ' ') {
                appendAscii("\\u00");
                appendCodePoint(HEX_DIGITS.charAt(codePoint >> 4));
                appendCodePoint(HEX_DIGITS.charAt(codePoint & 15));
            } else {
                if (codePoint == '"' || codePoint == '\\') {
                    appendCodePoint('\\');
                }
                appendCodePoint(codePoint);
            }
            index += Character.charCount(codePoint);
        }
        return appendAscii("\"");
    }

    /** Appends the leading ASCII characters that no format escapes, usually all, and returns their number. */
    private int appendPlainPrefix(String value) {
        int length = 0;
        while (length < value.length()) {
            char character = value.charAt(length);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                break;
            }
            length++;
        }
        sizeBytes += length;
        if (text != null) {
            text.append(value, 0, length);
        }
        return length;
    }

    private void appendCodePoint(int codePoint) {
        int encodable = codePoint >= 0xd800 && codePoint <= 0xdfff ? '?' : codePoint;
        sizeBytes += encodable < 0x80 ? 1 : encodable < 0x800 ? 2 : encodable < 0x10000 ? 3 : 4;
        if (text != null) {
            text.appendCodePoint(encodable);
        }
    }

    /** Control characters, the Unicode line and paragraph separators, and bidirectional overrides and isolates. */
    static boolean changesLayout(int codePoint) {
        return codePoint < ' '
                || (codePoint >= 0x7f && codePoint <= 0x9f)
                || (codePoint >= 0x2028 && codePoint <= 0x202e)
                || (codePoint >= 0x2066 && codePoint <= 0x2069);
    }
}
