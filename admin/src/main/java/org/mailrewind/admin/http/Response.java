package org.mailrewind.admin.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;

/** A complete HTTP response. */
public record Response(int status, String contentType, ByteString body) {
    public static Response ofJson(int status, JsonNode body) {
        return new Response(status, "application/json", Json.formatLine(body));
    }

    public static Response ofText(int status, String body) {
        return new Response(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(body));
    }
}
