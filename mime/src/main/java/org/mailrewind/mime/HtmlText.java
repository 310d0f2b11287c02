package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reduces HTML to the text that a reader sees, for searching. Comments, scripts and style sheets are dropped, character
 * references are decoded, and each run of whitespace becomes one space. A tag separates words unless it only styles
 * them, so {@code fr<b>ee</b>} reads as "free".
 */
public final class HtmlText {
    private static final int MAX_REFERENCE_LENGTH_BYTES = 10;
    private static final long[] INLINE_TAGS = Set.of(
                    "a", "abbr", "b", "big", "code", "em", "font", "i", "mark", "s", "small", "span", "strong", "sub",
                    "sup", "u", "wbr")
            .stream()
            .mapToLong(HtmlText::packName)
            .toArray();
    private static final long SCRIPT = packName("script");
    private static final long STYLE = packName("style");
    private static final Map<String, Integer> NAMED_REFERENCES = buildNamedReferences();

    private final byte[] input;
    private final int end;
    private final boolean skipsZeros;
    private int index;

    /** Overwrites the input that has been read: every reference is at least as long as its UTF-8 encoding. */
    private final byte[] output;

    private int length;

    private HtmlText(ByteRange html, DecodingVersion version) {
        skipsZeros = version.isAtLeast(DecodingVersion.RELEASE_0_3);
        input = html.getArray();
        index = html.getStart();
        end = html.getEnd();
        output = input;
    }

    /** Both the input and the result are UTF-8. */
    public static ByteRange extract(ByteRange html) {
        return extractInPlace(ByteRange.of(html.toByteArray()), DecodingVersion.LATEST);
    }

    /** Like {@link #extract}, but overwrites the array of {@code html}. */
    static ByteRange extractInPlace(ByteRange html, DecodingVersion version) {
        return new HtmlText(html, version).extractText();
    }

    private ByteRange extractText() {
        while (index < end) {
            byte next = input[index];
            if (next == '<') {
                skipMarkup();
            } else if (next == '&') {
                decodeReference();
            } else if (next >= 0 && next <= ' ') {
                appendSpace();
                index++;
            } else {
                output[length++] = input[index++];
                copyPlainText();
            }
        }
        return new ByteRange(output, 0, endsWithSpace() ? Math.max(length - 1, 0) : length);
    }

    /** Copies eight bytes at a time, up to markup, a reference, or whitespace other than a single space. */
    private void copyPlainText() {
        long stops = 0;
        while (stops == 0 && index < end - Long.BYTES) {
            long word = Bytes.readWord(input, index);
            long blanks = Bytes.markBlanks(word);
            stops = Bytes.markMatches(word, '<')
                    | Bytes.markMatches(word, '&')
                    | (blanks & ~Bytes.markMatches(word, ' '))
                    | (blanks & Bytes.markBlanks(Bytes.readWord(input, index - 1)));
            int plainBytes = Long.numberOfTrailingZeros(stops) >>> 3;
            if (length + Long.BYTES < index) {
                Bytes.writeWord(output, length, word);
            } else {
                System.arraycopy(input, index, output, length, plainBytes);
            }
            index += plainBytes;
            length += plainBytes;
        }
    }

    private void skipMarkup() {
        byte second = index + 1 < end ? input[index + 1] : 0;
        boolean isEndTag = second == '/';
        int nameStart = index + (isEndTag ? 2 : 1);
        if (second == '!' && hasText(index, "<!--")) {
            index = Math.min(findText(index + 2, "-->") + 3, end);
        } else if (isLetter(nameStart) || second == '!' || second == '?') {
            long name = 0;
            for (index = nameStart; isLetter(index); index++) {
                name = name << Byte.SIZE | Bytes.toLowerCase(input[index]);
            }
            skipAttributes();
            if (!isEndTag && (name == SCRIPT || name == STYLE)) {
                index = findText(index, name == SCRIPT ? "</script" : "</style");
            } else if (!endsWithSpace() && !isInlineTag(name)) {
                appendSpace();
            }
        } else {
            output[length++] = input[index++];
        }
    }

    /** Moves past the tag's closing bracket; one inside a quoted attribute value does not count. */
    private void skipAttributes() {
        while (index < end && input[index] != '>') {
            if (input[index++] == '=' && index < end && (input[index] == '"' || input[index] == '\'')) {
                index = Bytes.find(input, index + 1, end, (char) input[index]) + 1;
            }
        }
        index = Math.min(index + 1, end);
    }

    private void decodeReference() {
        int zerosStart = index + (hasText(index, "&#x") ? 3 : hasText(index, "&#") ? 2 : 1);
        int zerosEnd = zerosStart;
        while (skipsZeros
                && zerosStart > index + 1
                && zerosEnd + 1 < end
                && input[zerosEnd] == '0'
                && input[zerosEnd + 1] != ';') {
            zerosEnd++;
        }
        int limit = Math.min(end, index + MAX_REFERENCE_LENGTH_BYTES + zerosEnd - zerosStart);
        int semicolon = Bytes.find(input, zerosEnd, limit, ';');
        int codePoint = semicolon == limit
                ? -1
                : resolveReference(new String(input, index + 1, zerosStart - index - 1, ISO_8859_1)
                        + new String(input, zerosEnd, semicolon - zerosEnd, ISO_8859_1));
        if (!Character.isValidCodePoint(codePoint)) {
            output[length++] = input[index++];
            return;
        }
        index = semicolon + 1;
        if (codePoint <= ' ' || codePoint == 0xA0) {
            appendSpace();
        } else {
            ByteRange encoded = ByteRange.of(Character.toString(codePoint));
            System.arraycopy(encoded.getArray(), 0, output, length, encoded.getLength());
            length += encoded.getLength();
        }
    }

    /** Returns -1 for an unknown reference. */
    private static int resolveReference(String name) {
        if (!name.startsWith("#")) {
            return NAMED_REFERENCES.getOrDefault(name, -1);
        }
        int radix = name.startsWith("#x") || name.startsWith("#X") ? 16 : 10;
        int codePoint = -1;
        for (int digitIndex = radix == 16 ? 2 : 1; digitIndex < name.length(); digitIndex++) {
            int digit = Character.digit(name.charAt(digitIndex), radix);
            if (digit < 0) {
                return -1;
            }
            codePoint = Math.max(codePoint, 0) * radix + digit;
        }
        return codePoint;
    }

    private void appendSpace() {
        if (!endsWithSpace()) {
            output[length++] = ' ';
        }
    }

    /** Also true for empty output, which drops leading whitespace. */
    private boolean endsWithSpace() {
        return length == 0 || output[length - 1] == ' ';
    }

    private boolean isLetter(int at) {
        return at < end && Bytes.toLowerCase(input[at]) >= 'a' && Bytes.toLowerCase(input[at]) <= 'z';
    }

    private int findText(int from, String lowerCaseText) {
        int start = Bytes.find(input, from, end, lowerCaseText.charAt(0));
        while (start < end && !hasText(start, lowerCaseText)) {
            start = Bytes.find(input, start + 1, end, lowerCaseText.charAt(0));
        }
        return start;
    }

    private boolean hasText(int start, String text) {
        return HeaderField.equalsIgnoreCase(input, start, Math.min(end, start + text.length()), text);
    }

    private static boolean isInlineTag(long name) {
        for (long tag : INLINE_TAGS) {
            if (tag == name) {
                return true;
            }
        }
        return false;
    }

    private static long packName(String name) {
        return name.chars().asLongStream().reduce(0, (packed, letter) -> packed << Byte.SIZE | letter);
    }

    private static Map<String, Integer> buildNamedReferences() {
        Map<String, Integer> references = new HashMap<>();
        List<String> latin1Names = List.of("""
                nbsp iexcl cent pound curren yen brvbar sect uml copy ordf laquo not shy reg macr
                deg plusmn sup2 sup3 acute micro para middot cedil sup1 ordm raquo frac14 frac12 frac34 iquest
                Agrave Aacute Acirc Atilde Auml Aring AElig Ccedil Egrave Eacute Ecirc Euml Igrave Iacute Icirc Iuml
                ETH Ntilde Ograve Oacute Ocirc Otilde Ouml times Oslash Ugrave Uacute Ucirc Uuml Yacute THORN szlig
                agrave aacute acirc atilde auml aring aelig ccedil egrave eacute ecirc euml igrave iacute icirc iuml
                eth ntilde ograve oacute ocirc otilde ouml divide oslash ugrave uacute ucirc uuml yacute thorn yuml
                """.split("\\s"));
        for (int offset = 0; offset < latin1Names.size(); offset++) {
            references.put(latin1Names.get(offset), 0xA0 + offset);
        }
        List<String> names =
                List.of("amp lt gt quot apos euro trade ndash mdash lsquo rsquo ldquo rdquo hellip bull".split(" "));
        for (int offset = 0; offset < names.size(); offset++) {
            references.put(names.get(offset), (int) "&<>\"'€™–—‘’“”…•".charAt(offset));
        }
        return Map.copyOf(references);
    }
}
