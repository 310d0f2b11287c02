package org.mailrewind.shard.undo.rescan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses the replies of {@code /checkv2}. */
final class RspamdReplies {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** {@code greylist} is only the name of a range of scores. Actual greylisting answers {@code soft reject}. */
    private static final Set<String> HAM_ACTIONS = Set.of("no action", "greylist");

    private static final Pattern FIELD_NAME = Pattern.compile("[!-9;-~]+");
    private static final Pattern LINE_BREAK = Pattern.compile("[\r\n]\\s*");

    private RspamdReplies() {}

    /** Throws {@link IOException} unless the reply is a verdict, and has the mark of Mailrewind's module. */
    static RspamdReply parse(byte[] json) throws IOException {
        JsonNode reply;
        try {
            reply = MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new IOException("the reply is not JSON", e);
        }
        String action = reply.path("action").asText();
        if (!RspamdReply.SPAM_ACTIONS.contains(action) && !HAM_ACTIONS.contains(action)) {
            throw new IOException("the reply has no verdict; its action is '" + action + "'");
        }
        String spamFieldName = reply.at("/messages/mailrewind_spam_field").asText();
        if (!FIELD_NAME.matcher(spamFieldName).matches()) {
            throw new IOException("the reply is not from a normal worker of rspamd that has loaded mailrewind.lua");
        }
        StringBuilder fields = new StringBuilder();
        List<String> replacedNames = new ArrayList<>();
        for (Map.Entry<String, JsonNode> added : getProperties(reply.at("/milter/add_headers"))) {
            appendFields(added.getKey(), added.getValue(), fields);
            replacedNames.add(added.getKey());
        }
        Map<String, Integer> removedIndexesByName = new HashMap<>();
        for (Map.Entry<String, JsonNode> removed : getProperties(reply.at("/milter/remove_headers"))) {
            if (removed.getValue().isInt()) {
                removedIndexesByName.put(removed.getKey(), removed.getValue().asInt());
            }
            // Zero means every field of the name. Another index names one that the first scan has already removed.
            if (removed.getValue().asInt(-1) == 0) {
                replacedNames.add(removed.getKey());
            }
        }
        Map<String, Double> scoresBySymbol = new HashMap<>();
        reply.path("symbols")
                .properties()
                .forEach(symbol -> scoresBySymbol.put(
                        symbol.getKey(), symbol.getValue().path("score").asDouble()));
        return new RspamdReply(
                action,
                reply.path("score").asDouble(),
                reply.path("required_score").asDouble(Double.NaN),
                scoresBySymbol,
                fields.toString(),
                replacedNames,
                removedIndexesByName,
                spamFieldName,
                ByteString.copyFrom(Base64.getMimeDecoder()
                        .decode(reply.at("/messages/mailrewind_key_check").asText())),
                action.equals(RspamdReply.REWRITE_SUBJECT) ? foldValue(reply.path("subject")) : "");
    }

    private static Set<Map.Entry<String, JsonNode>> getProperties(JsonNode object) throws IOException {
        if (object.isValueNode() || (object.isArray() && !object.isEmpty())) {
            throw new IOException("the reply's header changes are not a JSON object");
        }
        return object.properties();
    }

    /** {@code values} is a string, an object with the key "value", or an array of those. */
    private static void appendFields(String name, JsonNode values, StringBuilder fields) throws IOException {
        for (JsonNode element : values.isArray() ? values : List.of(values)) {
            JsonNode value = element.isObject() ? element.path("value") : element;
            if (!FIELD_NAME.matcher(name).matches() || !(value.isTextual() || value.isNumber())) {
                throw new IOException("the reply has an invalid header field");
            }
            fields.append(name).append(": ").append(foldValue(value)).append("\r\n");
        }
    }

    private static String foldValue(JsonNode value) {
        return LINE_BREAK.matcher(value.asText().strip()).replaceAll("\r\n\t");
    }
}
