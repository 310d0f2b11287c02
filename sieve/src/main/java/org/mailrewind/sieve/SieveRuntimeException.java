package org.mailrewind.sieve;

/** An argument is invalid, actions conflict or a limit is exceeded. That cancels the script's actions (RFC 5228 2.10.6). */
final class SieveRuntimeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SieveRuntimeException(String message) {
        super(message);
    }

    SieveRuntimeException(IllegalArgumentException cause) {
        super(cause.getMessage(), cause);
    }
}
