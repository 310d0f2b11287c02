package org.mailrewind.bench.session;

import java.io.IOException;

/** The server asked the client to try again later. */
public final class TemporaryRefusalException extends IOException {
    private static final long serialVersionUID = 1;

    TemporaryRefusalException(String reply) {
        super(reply);
    }
}
