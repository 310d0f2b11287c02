package org.mailrewind.rpc;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;

/** The TCP transport of one process: a client and any number of servers on shared I/O threads. */
public final class NettyTransport implements AutoCloseable {
    private static final WriteBufferWaterMark RESPONSE_BACKLOG_BYTES = new WriteBufferWaterMark(16 << 20, 32 << 20);
    private static final WriteBufferWaterMark REQUEST_BACKLOG_BYTES =
            new WriteBufferWaterMark(PeerLink.MAX_OUTSTANDING_BYTES / 2, PeerLink.MAX_OUTSTANDING_BYTES);

    private final ClusterSecret secret;
    private final PeerAdmission admission;
    private final @Nullable RpcTls tls;
    private final MeterRegistry registry;
    private final EventLoopGroup eventLoops;
    private final Client client = new Client();
    private final AtomicBoolean closed = new AtomicBoolean();

    /**
     * Starts the I/O threads.
     *
     * @param clusterSecret the same non-empty bytes on every node of the cluster
     * @param tls null for plain TCP
     */
    public NettyTransport(byte[] clusterSecret, @Nullable RpcTls tls, int ioThreadCount, MeterRegistry registry) {
        this.secret = new ClusterSecret(clusterSecret);
        this.admission = new PeerAdmission(registry);
        this.tls = tls;
        this.registry = registry;
        this.eventLoops = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory("rpc", true), NioIoHandler.newFactory());
    }

    /** Returns the transport's one client. */
    public RpcClient getClient() {
        return client;
    }

    /** From now on, exchanges no request with a peer that does not support {@code level}, which must not block. */
    public void requirePeerLevel(Supplier<FeatureLevel> level) {
        admission.setRequiredLevel(level);
    }

    /** Binds {@code bindAddress}; peers know the server as {@code advertisedAddress}. */
    public RpcServer listen(InetSocketAddress bindAddress, NodeAddress advertisedAddress) throws IOException {
        MethodTable methods = new MethodTable();
        ChannelGroup channels = new DefaultChannelGroup(eventLoops.next(), true);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, RESPONSE_BACKLOG_BYTES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.server().get().newHandler(channel.alloc()));
                        }
                        channel.pipeline().addLast(new ServerConnection(channel, secret, admission, methods));
                    }
                })
                .bind(bindAddress)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on RPC address " + bindAddress + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        channels.add(binding.channel());
        return new Server(advertisedAddress, methods, channels);
    }

    ChannelFuture connect(EventLoop eventLoop, NodeAddress peer, InetSocketAddress resolved, ChannelHandler handler) {
        return new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, REQUEST_BACKLOG_BYTES)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.client().get().newHandler(channel.alloc(), peer.host(), peer.port()));
                        }
                        channel.pipeline().addLast(handler);
                    }
                })
                .connect(resolved);
    }

    ClusterSecret getSecret() {
        return secret;
    }

    PeerAdmission getAdmission() {
        return admission;
    }

    boolean isClosed() {
        return client.closed.get();
    }

    void notifyDisconnect(NodeAddress peer) {
        client.disconnectListeners.forEach(listener -> listener.accept(peer));
    }

    void countFailure(RpcException.Reason reason) {
        registry.counter("mailrewind.rpc.failures", "reason", reason.name().toLowerCase(Locale.ROOT))
                .increment();
    }

    /** Closes the client and all servers, and stops the I/O threads. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            client.close();
            eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private record Server(NodeAddress address, MethodTable methods, ChannelGroup channels) implements RpcServer {
        @Override
        public NodeAddress getAddress() {
            return address;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void register(
                RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
            methods.register(method, handler);
        }

        @Override
        public void close() {
            if (!channels.isEmpty()) {
                channels.close().awaitUninterruptibly();
            }
        }
    }

    private record LinkKey(NodeAddress address, TrafficClass trafficClass) {}

    private final class Client implements RpcClient {
        private final Map<LinkKey, PeerLink> links = new ConcurrentHashMap<>();
        private final List<Consumer<NodeAddress>> disconnectListeners = new CopyOnWriteArrayList<>();
        private final AtomicBoolean closed = new AtomicBoolean();

        @Override
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            return links.computeIfAbsent(new LinkKey(address, method.trafficClass()), this::createLink)
                    .call(method, request, timeout);
        }

        @Override
        public void addDisconnectListener(Consumer<NodeAddress> listener) {
            disconnectListeners.add(listener);
        }

        private PeerLink createLink(LinkKey key) {
            return new PeerLink(NettyTransport.this, key.address(), key.trafficClass(), eventLoops.next());
        }

        @Override
        public void close() {
            if (closed.compareAndSet(false, true)) {
                links.values().forEach(PeerLink::close);
            }
        }
    }
}
