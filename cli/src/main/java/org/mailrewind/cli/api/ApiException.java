package org.mailrewind.cli.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** An error response of the admin API. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;

    private final ObjectNode body;

    ApiException(ObjectNode body) {
        super(body.path("error").asText());
        this.body = body;
    }

    /** The response, with {@code error}, {@code code} and, for a Sieve error, {@code line} and {@code column}. */
    public ObjectNode getBody() {
        return body;
    }
}
