package org.mailrewind.sieve;

/** A variable gave an argument an invalid value. That cancels the script's actions (RFC 5228 2.10.6). */
final class SieveRuntimeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SieveRuntimeException(IllegalArgumentException cause) {
        super(cause);
    }
}
