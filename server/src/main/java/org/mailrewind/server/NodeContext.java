package org.mailrewind.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.ShardClient;
import org.mailrewind.coordinator.node.RenewalFile;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.Protocol;
import org.mailrewind.security.TlsMode;
import org.mailrewind.server.config.Addresses;
import org.mailrewind.server.config.NodeConfiguration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both roles build on. It closes a node's parts in the reverse order of their registration. */
final class NodeContext implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeContext.class);
    private static final int MAX_ADMIN_CONNECTIONS = 1024;
    private static final int MAX_ADMIN_CONNECTIONS_PER_CLIENT = 256;

    /** Leaves time for the handover of leaderships before {@code cluster down} kills the process, after 30 s. */
    private static final Duration ADMIN_DRAIN_TIMEOUT = Duration.ofSeconds(20);

    final NodeConfiguration configuration;
    final Credentials credentials;
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final int coreCount = Runtime.getRuntime().availableProcessors();

    /** With one I/O thread, a request reaches the followers' sockets without a context switch. */
    final int rpcThreadCount = Math.clamp(coreCount / 8, 1, 4);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();

    NodeContext(NodeConfiguration configuration, Credentials credentials) {
        this.configuration = configuration;
        this.credentials = credentials;
        registry.config().meterFilter(new LatencyBuckets());
        credentials.registerMetrics(registry);
        Gauge.builder("mailrewind.memory.budget", MemoryBudget.PROCESS, MemoryBudget::getCapacityBytes)
                .description("The heap that requests may reserve")
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("mailrewind.memory.reserved", MemoryBudget.PROCESS, MemoryBudget::getReservedBytes)
                .description("The heap that requests have reserved")
                .baseUnit("bytes")
                .register(registry);
        List.of(
                        new JvmMemoryMetrics(),
                        register(new JvmGcMetrics()),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics(),
                        new FileDescriptorMetrics(),
                        new DiskSpaceMetrics(configuration.dataDirectory().toFile()))
                .forEach(binder -> binder.bindTo(registry));
    }

    <T extends AutoCloseable> T register(T part) {
        parts.push(part);
        return part;
    }

    NettyTransport createTransport() {
        byte[] secret = credentials.clusterSecret().getBytes(StandardCharsets.UTF_8);

        return register(new NettyTransport(secret, credentials.rpcTls(), rpcThreadCount, registry));
    }

    EventLoopGroup createEventLoops(String name, int threadCount) {
        EventLoopGroup group =
                new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name), NioIoHandler.newFactory());
        register(() -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
        return group;
    }

    /** The admin port has its own thread, so that health checks are answered under load. */
    void bindAdminPort(Protocol protocol) throws IOException {
        ListenerOptions options = new ListenerOptions(
                "admin",
                Addresses.toSocketAddress(configuration.admin().listen()),
                credentials.listenerTls() == null ? TlsMode.NONE : TlsMode.IMPLICIT,
                credentials.listenerTls(),
                List.of(),
                MAX_ADMIN_CONNECTIONS,
                MAX_ADMIN_CONNECTIONS_PER_CLIENT,
                configuration.cluster().trustedNetwork());
        Listener listener = Listener.bind(createEventLoops("admin-io", 1), options, protocol, registry);
        register(() -> listener.drain(ADMIN_DRAIN_TIMEOUT));
    }

    NodeDescription.Builder describeNode() {
        return NodeDescription.newBuilder()
                .setName(configuration.name())
                .setPid(ProcessHandle.current().pid())
                .setDataDirectory(configuration.dataDirectory().toString())
                .setCores(coreCount)
                .setAdminPort(configuration.admin().listen().port());
    }

    @Override
    public void close() {
        while (!parts.isEmpty()) {
            try {
                parts.pop().close();
            } catch (Exception e) {
                LOG.error("A part of the node failed to stop", e);
            }
        }
    }

    ShardClient createShardClient(NettyTransport transport) {
        RenewalFile renewalFile = register(new RenewalFile(configuration.dataDirectory()));
        return register(new ShardClient(transport.getClient(), renewalFile.loadWitness(), registry));
    }
}
