package org.mailrewind.security;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.handler.codec.haproxy.HAProxySSLTLV;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket that handles the PROXY header, connection limits and TLS for a {@link Protocol}. */
public final class Listener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int ADMISSION_TIMEOUT_SECONDS = 10;
    private static final int ACCEPT_BACKLOG_CONNECTIONS = 4096;

    private final ListenerOptions options;
    private final Protocol protocol;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ConcurrentHashMap<IpNetwork, Integer> connectionCounts = new ConcurrentHashMap<>();
    private final Counter refusedConnections;
    private final Channel serverChannel;

    /**
     * Binds the socket and starts accepting.
     *
     * @param eventLoops an NIO group, which the caller shuts down
     */
    public static Listener bind(
            EventLoopGroup eventLoops, ListenerOptions options, Protocol protocol, MeterRegistry registry)
            throws IOException {
        return new Listener(eventLoops, options, protocol, registry);
    }

    private Listener(EventLoopGroup eventLoops, ListenerOptions options, Protocol protocol, MeterRegistry registry)
            throws IOException {
        this.options = options;
        this.protocol = protocol;
        refusedConnections = registry.counter("mailrewind.connections.refused", "listener", options.name());
        Gauge.builder("mailrewind.connections.open", channels, ChannelGroup::size)
                .tag("listener", options.name())
                .register(registry);
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG_CONNECTIONS)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptChannel(channel);
                    }
                })
                .bind(options.address())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "the %s listener cannot bind %s:%s: %s"
                            .formatted(
                                    options.name(),
                                    options.address().getHostString(),
                                    options.address().getPort(),
                                    bound.cause().getMessage()),
                    bound.cause());
        }
        serverChannel = bound.channel();
    }

    public InetSocketAddress getLocalAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    /** Stops accepting, fires {@link Protocol.Event#DRAIN}, and closes the connections left after {@code timeout}. */
    public void drain(Duration timeout) {
        serverChannel.close().awaitUninterruptibly();
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(Protocol.Event.DRAIN));
        channels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
        close();
    }

    @Override
    public void close() {
        serverChannel.close().awaitUninterruptibly();
        channels.close().awaitUninterruptibly();
    }

    private void acceptChannel(SocketChannel channel) {
        channels.add(channel);
        InetAddress peer = channel.remoteAddress().getAddress();
        boolean proxied = options.trustedProxies().stream().anyMatch(network -> network.contains(peer));
        if (proxied) {
            channel.pipeline().addLast(new HAProxyMessageDecoder());
        }
        Future<?> timeout =
                channel.eventLoop().schedule(() -> channel.close(), ADMISSION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
        channel.pipeline().addLast(new AdmissionHandler(peer, proxied, timeout));
    }

    /** Counts {@code channel} against its client until it closes, and returns whether it is within the limits. */
    private boolean registerConnection(Channel channel, InetAddress clientAddress) {
        IpNetwork client = IpNetwork.ofClient(clientAddress);
        int clientCount = connectionCounts.merge(client, 1, Integer::sum);
        channel.closeFuture()
                .addListener(
                        _ -> connectionCounts.computeIfPresent(client, (_, count) -> count > 1 ? count - 1 : null));
        return channels.size() <= options.maxConnections()
                && (clientAddress.isLoopbackAddress() || clientCount <= options.maxConnectionsPerClient());
    }

    /** Holds back {@code channelActive} until the client's address is known, then replaces itself by the protocol. */
    private final class AdmissionHandler extends ChannelInboundHandlerAdapter {
        private final InetAddress peer;
        private final boolean proxied;
        private final Future<?> timeout;

        AdmissionHandler(InetAddress peer, boolean proxied, Future<?> timeout) {
            this.peer = peer;
            this.proxied = proxied;
            this.timeout = timeout;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (!proxied) {
                admitClient(context, peer, false);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            try {
                if (message instanceof HAProxyMessage header) {
                    admitClient(
                            context,
                            getSourceAddress(header),
                            header.tlvs().stream()
                                    .anyMatch(tlv -> tlv instanceof HAProxySSLTLV ssl && ssl.isPP2ClientSSL()));
                }
            } finally {
                ReferenceCountUtil.release(message);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug(
                    "Closing a {} connection from {}: {}",
                    options.name(),
                    peer,
                    cause.getClass().getName());
            context.close();
        }

        /** A header without a source hides the client, so it must not inherit the proxy's loopback address. */
        private static InetAddress getSourceAddress(HAProxyMessage header) {
            return InetAddress.ofLiteral(header.sourceAddress() == null ? "0.0.0.0" : header.sourceAddress());
        }

        private void admitClient(ChannelHandlerContext context, InetAddress clientAddress, boolean encryptedToProxy) {
            Channel channel = context.channel();
            boolean implicitTls = options.tlsMode() == TlsMode.IMPLICIT;
            if (implicitTls) {
                context.pipeline().addBefore(context.name(), null, Connection.createTlsHandler(channel, options));
            }
            if (!registerConnection(channel, clientAddress)) {
                refusedConnections.increment();
                channel.writeAndFlush(Unpooled.copiedBuffer(protocol.getConnectionLimitReply(), StandardCharsets.UTF_8))
                        .addListener(ChannelFutureListener.CLOSE);
                return;
            }
            timeout.cancel(false);
            protocol.initializeConnection(
                    new Connection(channel, options, clientAddress, implicitTls || encryptedToProxy));
            context.fireChannelActive();
            context.pipeline().remove(this);
        }
    }
}
