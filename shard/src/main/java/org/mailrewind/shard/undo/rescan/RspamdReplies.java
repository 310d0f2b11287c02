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
import org.mailrewind.shard.proto.RescoreReply;
import org.mailrewind.shard.proto.RescoreResult;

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
        JsonNode reply = parseJson(json);
        String action = checkAction(reply.path("action").asText());
        String spamFieldName = getSpamFieldName(reply);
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
                getKeyCheck(reply),
                action.equals(RspamdReply.REWRITE_SUBJECT) ? foldValue(reply.path("subject")) : "");
    }

    /** Returns the results of a rescore, and the key check as in {@link RspamdReply}. */
    static Map.Entry<List<RescoreResult>, ByteString> parseResults(byte[] json) throws IOException {
        JsonNode reply = parseJson(json);
        String spamFieldName = getSpamFieldName(reply);
        byte[] results = Base64.getDecoder()
                .decode(reply.at("/messages/mailrewind_results").asText());
        return Map.entry(
                RescoreReply.parseFrom(results).getResultsList().stream()
                        .map(result -> result.toBuilder()
                                .setSpamFieldName(spamFieldName)
                                .build())
                        .toList(),
                getKeyCheck(reply));
    }

    /** Returns the action and the header changes of {@code result}, without scores. */
    static RspamdReply convertResult(RescoreResult result) throws IOException {
        StringBuilder fields = new StringBuilder();
        List<String> addedNames = new ArrayList<>();
        for (ByteString field : result.getAddedFieldsList()) {
            String[] parts = field.toStringUtf8().split(":", 2);
            appendFields(parts[0], MAPPER.getNodeFactory().textNode(parts[1]), fields);
            addedNames.add(parts[0]);
        }
        Map<String, Integer> removedIndexesByName = new HashMap<>();
        for (String removal : result.getRemovedIndexesList()) {
            String[] parts = removal.split(":", 2);
            removedIndexesByName.put(parts[0], Integer.valueOf(parts[1]));
        }
        return new RspamdReply(
                checkAction(result.getAction()),
                Double.NaN,
                Double.NaN,
                Map.of(),
                fields.toString(),
                addedNames,
                removedIndexesByName,
                result.getSpamFieldName(),
                ByteString.EMPTY,
                "");
    }

    private static JsonNode parseJson(byte[] json) throws IOException {
        JsonNode reply;
        try {
            reply = MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new IOException("the reply is not JSON", e);
        }
        String refusal = reply.at("/messages/mailrewind_refusal").asText();
        if (!refusal.isEmpty()) {
            throw new IOException(refusal);
        }
        return reply;
    }

    private static String checkAction(String action) throws IOException {
        if (!RspamdReply.SPAM_ACTIONS.contains(action) && !HAM_ACTIONS.contains(action)) {
            throw new IOException("the reply has no verdict; its action is '" + action + "'");
        }
        return action;
    }

    private static String getSpamFieldName(JsonNode reply) throws IOException {
        String name = reply.at("/messages/mailrewind_spam_field").asText();
        if (!FIELD_NAME.matcher(name).matches()) {
            throw new IOException("the reply is not from a normal worker of rspamd that has loaded mailrewind.lua");
        }
        return name;
    }

    private static ByteString getKeyCheck(JsonNode reply) {
        return ByteString.copyFrom(Base64.getMimeDecoder()
                .decode(reply.at("/messages/mailrewind_key_check").asText()));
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
