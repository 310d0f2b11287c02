package org.mailrewind.security;

/** An application protocol that a {@link Listener} serves. */
public interface Protocol {
    /** The user event that {@link Listener#drain} fires: finish the command in progress, notify the client, close. */
    enum Event {
        DRAIN
    }

    /**
     * Appends the protocol's handlers to the channel's pipeline, on its event loop. They then receive
     * {@code channelActive} and the application bytes, without the PROXY header or TLS records.
     */
    void initializeConnection(Connection connection);

    /** The complete reply, line terminator included, for a client that exceeds a connection limit. */
    String getConnectionLimitReply();
}
