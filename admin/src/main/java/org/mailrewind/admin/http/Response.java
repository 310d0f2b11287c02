package org.mailrewind.admin.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.function.LongConsumer;

/** A complete HTTP response. */
public record Response(int status, String contentType, ByteString body) {
    public static Response ofJson(int status, JsonNode body) {
        return ofJson(status, body, _ -> {});
    }

    /** {@code memory} gets the size of a large body as it is written. */
    static Response ofJson(int status, JsonNode body, LongConsumer memory) {
        return new Response(status, "application/json", Json.formatLine(body, memory));
    }

    public static Response ofText(int status, String body) {
        return new Response(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(body));
    }
}
