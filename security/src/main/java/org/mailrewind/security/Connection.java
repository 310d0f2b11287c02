package org.mailrewind.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.util.Objects;

/** The identity and transport security of one accepted connection. Call it only on the channel's event loop. */
public final class Connection {
    private final Channel channel;
    private final ListenerOptions options;
    private final InetAddress clientAddress;
    private boolean encrypted;

    public Connection(Channel channel, ListenerOptions options, InetAddress clientAddress, boolean encrypted) {
        this.channel = channel;
        this.options = options;
        this.clientAddress = clientAddress;
        this.encrypted = encrypted;
    }

    public Channel getChannel() {
        return channel;
    }

    /** The source address of the PROXY header if a trusted proxy sent one, otherwise the socket's peer. */
    public InetAddress getClientAddress() {
        return clientAddress;
    }

    /** Whether the client uses TLS, either to this listener or to a trusted proxy that reported it. */
    public boolean isEncrypted() {
        return encrypted;
    }

    public boolean canStartTls() {
        return options.tlsMode() == TlsMode.STARTTLS && !encrypted;
    }

    /** Whether a password may be sent now: under TLS, or from a loopback client to a loopback listener. */
    public boolean allowsPlaintextLogin() {
        return encrypted
                || options.trustedNetwork()
                || (options.address().getAddress().isLoopbackAddress() && clientAddress.isLoopbackAddress());
    }

    /**
     * Sends {@code reply} in plaintext and starts the handshake. The caller must discard all input that it has
     * buffered: bytes pipelined after STARTTLS are not protected by TLS (RFC 3207 section 6).
     */
    public void startTls(ByteBuf reply) {
        if (!canStartTls()) {
            throw new IllegalStateException("STARTTLS is not available on this connection");
        }
        channel.writeAndFlush(reply);
        channel.pipeline().addFirst(createTlsHandler(channel, options));
        encrypted = true;
    }

    static SslHandler createTlsHandler(Channel channel, ListenerOptions options) {
        return Objects.requireNonNull(options.tlsContext()).get().newHandler(channel.alloc());
    }
}
