package org.mailrewind.security;

/** When a listener negotiates TLS. */
public enum TlsMode {
    NONE,
    /** The client may upgrade the connection with the protocol's STARTTLS command. */
    STARTTLS,
    /** The handshake precedes the first protocol byte (RFC 8314). */
    IMPLICIT
}
