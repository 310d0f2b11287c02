package org.mailrewind.security;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one listening socket.
 *
 * @param name the {@code listener} tag of its metrics
 * @param tlsContext called once per handshake; null if and only if {@code tlsMode} is {@code NONE}
 * @param trustedProxies peers that must send a PROXY header; no other peer may
 * @param maxConnectionsPerClient per IPv4 address or IPv6 /64; loopback clients are exempt
 * @param trustedNetwork allows plaintext login from any client
 */
public record ListenerOptions(
        String name,
        InetSocketAddress address,
        TlsMode tlsMode,
        @Nullable Supplier<SslContext> tlsContext,
        List<IpNetwork> trustedProxies,
        int maxConnections,
        int maxConnectionsPerClient,
        boolean trustedNetwork) {
    public static final int DEFAULT_MAX_CONNECTIONS = 120_000;
    public static final int DEFAULT_MAX_CONNECTIONS_PER_CLIENT = 1_000;

    public ListenerOptions {
        if ((tlsMode == TlsMode.NONE) != (tlsContext == null)) {
            throw new IllegalArgumentException("tlsContext must be null if and only if tlsMode is NONE: " + tlsMode);
        }
        trustedProxies = List.copyOf(trustedProxies);
    }

    /** A plaintext loopback listener with the default limits. Port 0 selects a free port. */
    public static ListenerOptions onLoopback(String name, int port) {
        return new ListenerOptions(
                name,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                TlsMode.NONE,
                null,
                List.of(),
                DEFAULT_MAX_CONNECTIONS,
                DEFAULT_MAX_CONNECTIONS_PER_CLIENT,
                false);
    }

    public ListenerOptions withTls(TlsMode mode, Supplier<SslContext> context) {
        return new ListenerOptions(
                name, address, mode, context, trustedProxies, maxConnections, maxConnectionsPerClient, trustedNetwork);
    }

    public ListenerOptions withTrustedProxies(List<IpNetwork> proxies) {
        return new ListenerOptions(
                name, address, tlsMode, tlsContext, proxies, maxConnections, maxConnectionsPerClient, trustedNetwork);
    }

    public ListenerOptions withLimits(int connections, int connectionsPerClient) {
        return new ListenerOptions(
                name, address, tlsMode, tlsContext, trustedProxies, connections, connectionsPerClient, trustedNetwork);
    }
}
