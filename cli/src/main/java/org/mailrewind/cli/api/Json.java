package org.mailrewind.cli.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and parses JSON trees. */
public final class Json {
    private static final ObjectMapper MAPPER = new ObjectMapper().disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private Json() {}

    /** Initializes the classes that format and parse a tree. */
    public static void preloadClasses() {
        try {
            parseObject(createObject().put("preloaded", 1).toString().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    public static ArrayNode createArray(List<String> items) {
        ArrayNode array = MAPPER.createArrayNode();
        items.forEach(array::add);
        return array;
    }

    public static ObjectNode parseObject(byte[] text) throws IOException {
        if (MAPPER.readTree(text) instanceof ObjectNode object) {
            return object;
        }
        throw new IOException("expected a JSON object");
    }

    /** Returns a string field of the JSON object {@code text}, or null. It parses nothing after that field. */
    static @Nullable String findText(byte[] text, String field) throws IOException {
        try (JsonParser parser = MAPPER.createParser(text)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                String value = parser.nextTextValue();
                if (name.equals(field)) {
                    return value;
                }
                parser.skipChildren();
            }
            return null;
        }
    }

    public static JsonGenerator createGenerator(Writer output) throws IOException {
        return MAPPER.createGenerator(output);
    }

    /** Removes the fields whose value is null, which stand for options that were not given. */
    static ObjectNode removeNulls(ObjectNode object) {
        object.properties().removeIf(property -> property.getValue().isNull());
        return object;
    }

    public static List<String> listStrings(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }
}
