package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.ParserCursor;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.util.ByteArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A field value of the form {@code value; name=value; ...} (RFC 2045 5.1), without quotes and comments. Parameters keep
 * their order and letter case. RFC 2231 continuations and encodings stay as they are, which is how IMAP reports them.
 * The strings hold one char per byte, which preserves 8-bit text in any charset.
 */
public record ParameterizedValue(String value, List<Parameter> parameters) {
    /** Further parameters are ignored. */
    public static final int MAX_PARAMETER_COUNT = 128;

    private static final BitSet VALUE_DELIMITERS = RawFieldParser.INIT_BITSET(';');

    private static final Pattern CHARSET_AND_LANGUAGE = Pattern.compile("^[^']*+'[^']*+'");
    private static final Pattern PERCENT_ESCAPE = Pattern.compile("%\\p{XDigit}{2}");

    /** One {@code name=value} pair. */
    public record Parameter(String name, String value) {}

    static ParameterizedValue parse(ByteRange field) {
        // The library decodes its input as UTF-8.
        byte[] input = new String(field.getArray(), field.getStart(), field.getLength(), ISO_8859_1).getBytes(UTF_8);
        ByteArrayBuffer buffer = new ByteArrayBuffer(input, true);
        ParserCursor cursor = new ParserCursor(0, input.length);
        String value = RawFieldParser.DEFAULT.parseToken(buffer, cursor, VALUE_DELIMITERS);
        List<Parameter> parameters = new ArrayList<>();
        // The library's parseRawBody would create an object for every parameter beyond the limit.
        while (!cursor.atEnd() && parameters.size() < MAX_PARAMETER_COUNT) {
            NameValuePair pair = RawFieldParser.DEFAULT.parseParameter(buffer, cursor);
            if (!pair.getName().isEmpty()) {
                parameters.add(new Parameter(pair.getName(), Objects.requireNonNullElse(pair.getValue(), "")));
            }
        }
        return new ParameterizedValue(value, List.copyOf(parameters));
    }

    /**
     * Returns the value of the first parameter named {@code name}, ignoring letter case, or else that of its RFC 2231
     * sections. The bytes are decoded as UTF-8, which suits the ASCII of a boundary or a charset.
     */
    @Nullable
    String findParameter(String name, DecodingVersion version) {
        String octets = findOctets(name);
        if (octets == null && version.isAtLeast(DecodingVersion.RELEASE_0_3)) {
            String encoded = findOctets(name + "*");
            octets = encoded != null ? decodeSection(encoded, true) : joinSections(name);
        }
        return octets == null ? null : new String(octets.getBytes(ISO_8859_1), UTF_8);
    }

    private @Nullable String joinSections(String name) {
        StringBuilder joined = new StringBuilder();
        for (int index = 0; ; index++) {
            String plain = findOctets(name + "*" + index);
            String encoded = plain == null ? findOctets(name + "*" + index + "*") : null;
            if (plain == null && encoded == null) {
                return index == 0 ? null : joined.toString();
            }
            joined.append(encoded == null ? plain : decodeSection(encoded, index == 0));
        }
    }

    private static String decodeSection(String section, boolean isFirst) {
        return PERCENT_ESCAPE
                .matcher(isFirst ? CHARSET_AND_LANGUAGE.matcher(section).replaceFirst("") : section)
                .replaceAll(escape ->
                        Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(), 1, 3))));
    }

    private @Nullable String findOctets(String name) {
        for (Parameter parameter : parameters) {
            if (parameter.name().equalsIgnoreCase(name)) {
                return parameter.value();
            }
        }
        return null;
    }
}
