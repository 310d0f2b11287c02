package org.mailrewind.shard.undo.rescan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;

/** Turns a reply of {@code /checkv2} into the changes that rspamd's milter would make to the header. */
final class RspamdReplies {
    /** Keeps an answer within one log command. */
    static final int MAX_ANSWER_BYTES = 64 * 1024;

    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Set<String> SPAM_ACTIONS =
            Set.of("add header", "rewrite subject", "reject", "discard", "quarantine");

    /** {@code greylist} is only the name of a range of scores. Actual greylisting answers {@code soft reject}. */
    private static final Set<String> HAM_ACTIONS = Set.of("no action", "greylist");

    private static final Pattern FIELD_NAME = Pattern.compile("[!-9;-~]+");
    private static final Pattern LINE_BREAK = Pattern.compile("[\r\n]\\s*");

    private RspamdReplies() {}

    /** Throws {@link IOException} unless the reply is a verdict. */
    static ScanAnswer parse(byte[] json) throws IOException {
        JsonNode reply;
        try {
            reply = MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new IOException("the reply is not JSON", e);
        }
        String action = reply.path("action").asText();
        boolean isSpam = SPAM_ACTIONS.contains(action);
        if (!isSpam && !HAM_ACTIONS.contains(action)) {
            throw new IOException("the reply has no verdict; its action is '" + action + "'");
        }
        StringBuilder fields = new StringBuilder(isSpam ? "X-Spam: Yes\r\n" : "");
        for (Map.Entry<String, JsonNode> added : getProperties(reply.at("/milter/add_headers"))) {
            if (!isSpam || !added.getKey().equalsIgnoreCase("X-Spam")) {
                appendFields(added.getKey(), added.getValue(), fields);
            }
        }
        ScanAnswer.Builder answer = ScanAnswer.newBuilder().setAddedFields(ByteString.copyFromUtf8(fields.toString()));
        for (Map.Entry<String, JsonNode> removed : getProperties(reply.at("/milter/remove_headers"))) {
            // Zero means every field of the name. Another index names one that the first scan has already removed.
            if (removed.getValue().asInt(-1) == 0 && !ScannerFields.isScannerField(removed.getKey())) {
                answer.addRemovedFieldNames(removed.getKey());
            }
        }
        if (answer.build().getSerializedSize() > MAX_ANSWER_BYTES) {
            throw new IOException("the reply's header fields exceed " + MAX_ANSWER_BYTES + " bytes");
        }
        return answer.build();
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
            String folded = LINE_BREAK.matcher(value.asText().strip()).replaceAll("\r\n\t");
            fields.append(name).append(": ").append(folded).append("\r\n");
        }
    }
}
