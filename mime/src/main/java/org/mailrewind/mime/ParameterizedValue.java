package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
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

    /** Returns the value of the first parameter named {@code name}, ignoring letter case, decoded as UTF-8. */
    public @Nullable String findParameter(String name) {
        for (Parameter parameter : parameters) {
            if (parameter.name().equalsIgnoreCase(name)) {
                return new String(parameter.value().getBytes(ISO_8859_1), UTF_8);
            }
        }
        return null;
    }
}
