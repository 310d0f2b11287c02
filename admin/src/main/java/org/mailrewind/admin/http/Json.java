package org.mailrewind.admin.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds and parses JSON trees. */
public final class Json {
    /** Well above the 80,000 tokens of the largest batch of mailboxes. */
    private static final int MAX_TOKEN_COUNT = 200_000;

    private static final int MAX_DOCUMENT_BYTES = 16 << 20;
    private static final int TREE_BYTES_PER_TOKEN = 64;

    /** Small responses, such as a status, pass while the memory budget is spent. */
    private static final int UNRESERVED_LINE_BYTES = 64 * 1024;

    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .maxDocumentLength(MAX_DOCUMENT_BYTES)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

    private static final ObjectMapper UNLIMITED_MAPPER = new ObjectMapper();
    private static final ByteString LINE_END = ByteString.copyFromUtf8("\n");

    private Json() {}

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    /** Returns an object with one field. */
    public static ObjectNode createObject(String field, JsonNode value) {
        return createObject().set(field, value);
    }

    /** Converts each item to a string, a number or a JSON tree. */
    public static <T> ArrayNode toArray(Collection<T> items, Function<? super T, ?> converter) {
        ArrayNode array = MAPPER.createArrayNode();
        for (T item : items) {
            Object value = converter.apply(item);
            switch (value) {
                case JsonNode tree -> array.add(tree);
                case String text -> array.add(text);
                case null, default -> array.add(MAPPER.<JsonNode>valueToTree(value));
            }
        }
        return array;
    }

    public static ArrayNode toArray(Collection<?> items) {
        return toArray(items, item -> item);
    }

    /** Protobuf's absent string is JSON's null. */
    public static @Nullable String toNullIfEmpty(String text) {
        return text.isEmpty() ? null : text;
    }

    /**
     * Returns {@code tree} as one line of UTF-8.
     *
     * @param memory gets the size of the line beyond {@link #UNRESERVED_LINE_BYTES}, piece by piece, and may throw
     */
    static ByteString formatLine(JsonNode tree, LongConsumer memory) {
        ByteString.Output line = ByteString.newOutput();
        OutputStream meteredLine = new FilterOutputStream(line) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (line.size() + length > UNRESERVED_LINE_BYTES) {
                    // The output's buffers grow by half of its size.
                    memory.accept(length * 3L / 2);
                }
                line.write(bytes, offset, length);
            }
        };
        try {
            MAPPER.writeValue(meteredLine, tree);
        } catch (IOException e) {
            throw e.getCause() instanceof ApiException refusal ? refusal : new UncheckedIOException(e);
        }
        return line.toByteString().concat(LINE_END);
    }

    /** Returns a bound on the heap that the nodes of a parsed body take, without the text in them. */
    static long estimateTreeBytes(long bodyBytes) {
        return Math.min(bodyBytes, MAX_TOKEN_COUNT) * TREE_BYTES_PER_TOKEN;
    }

    /**
     * Returns a JSON object that a shard has rendered. Its arrays stay text, so a large one is neither subject to the
     * limits of a request body nor expanded into a tree.
     */
    public static ObjectNode embedObject(ByteString text) {
        ObjectNode object = createObject();
        try (JsonParser parser = UNLIMITED_MAPPER.createParser(text.newInput())) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_ARRAY) {
                    int start = Math.toIntExact(parser.currentTokenLocation().getByteOffset());
                    int end = Math.toIntExact(
                            parser.skipChildren().currentLocation().getByteOffset());
                    // The rendered text has line breaks only between tokens, and a response is one line.
                    String array = text.substring(start, end).toStringUtf8().replaceAll("[\\r\\n]", "");
                    object.putRawValue(name, new RawValue(array));
                } else {
                    object.set(name, parser.readValueAsTree());
                }
            }
            return object;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static ObjectNode parseObject(ByteString text) {
        try {
            if (MAPPER.readTree(text.newInput()) instanceof ObjectNode object) {
                return object;
            }
            throw ApiException.invalid("the body must be a JSON object");
        } catch (StreamConstraintsException e) {
            throw new ApiException(
                    ApiException.Code.TOO_LARGE,
                    "a JSON body may have " + MAX_DOCUMENT_BYTES + " bytes and " + MAX_TOKEN_COUNT + " tokens, nested "
                            + StreamReadConstraints.DEFAULT_MAX_DEPTH + " deep; send smaller requests");
        } catch (IOException e) {
            // Jackson's own message quotes the input, which may hold a password.
            String position = e instanceof JsonProcessingException syntax && syntax.getLocation() != null
                    ? " at line " + syntax.getLocation().getLineNr() + ", column "
                            + syntax.getLocation().getColumnNr()
                    : "";
            throw ApiException.invalid("the body is not valid JSON" + position);
        }
    }
}
