package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.ShardMapPoller;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcTls;

/** Reaches the shards directly, as a front-end does. */
public final class VerbApiService implements MailService {
    private final NettyTransport transport;
    private final ShardClient client;
    private final ShardMapPoller poller;
    private final RequestIds requestIds = new RequestIds();

    /** Starts connecting. Until a shard map has arrived, requests are retried like any temporary failure. */
    public VerbApiService(ClusterStatus status, Path secretFile) throws IOException {
        this(status, secretFile, null);
    }

    /** Uses mutual TLS, unless {@code tls} is null. */
    public VerbApiService(ClusterStatus status, Path secretFile, @Nullable RpcTls tls) throws IOException {
        byte[] secret = Files.readString(secretFile).strip().getBytes(UTF_8);
        List<NodeAddress> seeds = status.getStorageNodes().stream()
                .map(node -> NodeAddress.parse(node.getRpcAddress()))
                .toList();
        // A composite without members records nothing.
        MeterRegistry registry = new CompositeMeterRegistry();
        int ioThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, seeds.size());
        transport = new NettyTransport(secret, tls, ioThreadCount, registry);
        client = new ShardClient(transport.getClient(), registry);
        poller = new ShardMapPoller(transport.getClient(), seeds, client);
    }

    public ShardClient getClient() {
        return client;
    }

    /** Stores {@code source} as the mailbox's active script. */
    public void activateScript(String address, String source, CommandRunner runner) throws IOException {
        new VerbApiSession(client, requestIds, address, runner).activateScript(source);
    }

    @Override
    public MailboxSession openMailbox(String address, CommandRunner runner) {
        return new VerbApiSession(client, requestIds, address, runner);
    }

    @Override
    public DeliverySession openDelivery(CommandRunner runner) {
        return new VerbApiSession(client, requestIds, "", runner);
    }

    @Override
    public void close() {
        poller.close();
        client.close();
        transport.close();
    }
}
