package org.mailrewind.server;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.mailrewind.admin.AdminServer;
import org.mailrewind.client.ShardClient;
import org.mailrewind.coordinator.node.FrontendAgent;
import org.mailrewind.coordinator.node.UpgradePathCheck;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.imap.ImapOptions;
import org.mailrewind.imap.ImapServer;
import org.mailrewind.login.Authenticator;
import org.mailrewind.managesieve.ManageSieveServer;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.Protocol;
import org.mailrewind.security.TlsMode;
import org.mailrewind.server.config.Addresses;
import org.mailrewind.server.config.ClusterSettings;
import org.mailrewind.server.config.ListenerSettings;
import org.mailrewind.server.config.MailSettings;
import org.mailrewind.server.config.NodeConfiguration;
import org.mailrewind.smtp.SmtpDialect;
import org.mailrewind.smtp.SmtpOptions;
import org.mailrewind.smtp.SmtpServer;
import org.mailrewind.smtp.SocketmapServer;

/** Assembles a front-end. On stop it reports itself as not ready and lets the commands in progress finish. */
final class FrontendNode {
    private static final int MAX_EVENT_LOOP_THREADS = 8;
    /** The sessions' threads need the other cores, and a busier event loop handles more sockets per wake-up. */
    private static final int CORES_PER_EVENT_LOOP = 3;

    /** Virtual threads are not preempted, so with one carrier a session that parses a large email would stall all. */
    private static final int MIN_CARRIER_THREADS = 2;

    private FrontendNode() {}

    static void start(NodeContext context) throws IOException {
        NodeConfiguration configuration = context.configuration;
        NettyTransport transport = context.createTransport();
        List<NodeAddress> seeds = configuration.cluster().storageNodes().stream()
                .map(ClusterSettings.StorageNodeEntry::address)
                .toList();
        UpgradePathCheck.checkFrontend(transport.getClient(), seeds);
        ShardClient shardClient = context.createShardClient(transport);
        transport.requirePeerLevel(() -> shardClient.getFeatureLevel().max(FeatureLevel.MIN_SERVING));
        LoginVerifier loginVerifier = context.register(new LoginVerifier(
                Math.max(1, context.coreCount / 2), context.registry, context.credentials.clusterSecret()));
        Path spoolDirectory =
                Files.createDirectories(configuration.dataDirectory().resolve("spool"));
        MailSettings mail = configuration.mail();
        int maxEmailBytes = Math.toIntExact(mail.maxEmailSize().bytes());
        ImapOptions imapOptions = new ImapOptions(
                spoolDirectory,
                maxEmailBytes,
                mail.imapLoginTimeout(),
                mail.imapIdleTimeout(),
                mail.maxSessionsPerMailbox());
        Protocol imap = new ImapServer(shardClient, loginVerifier, imapOptions, context.registry);
        SmtpOptions smtpOptions =
                new SmtpOptions(mail.hostname(), spoolDirectory, maxEmailBytes, mail.smtpIdleTimeout());
        Protocol smtp = new SmtpServer(SmtpDialect.SMTP, shardClient, smtpOptions, context.registry);
        Protocol lmtp = new SmtpServer(SmtpDialect.LMTP, shardClient, smtpOptions, context.registry);

        int eventLoopCount = Math.clamp(context.coreCount / CORES_PER_EVENT_LOOP, 1, MAX_EVENT_LOOP_THREADS);
        EventLoopGroup eventLoops = context.createEventLoops("mail-io", eventLoopCount);
        limitCarrierThreads(context.coreCount - eventLoopCount - context.rpcThreadCount);
        List<Listener> listeners = new ArrayList<>();
        for (ListenerSettings settings : configuration.listeners()) {
            Protocol protocol = switch (settings.protocol()) {
                case IMAP -> imap;
                case SMTP -> smtp;
                case LMTP -> lmtp;
                case MANAGESIEVE ->
                    new ManageSieveServer(
                            new Authenticator(shardClient, loginVerifier),
                            configuration.relay().address() != null,
                            mail.imapLoginTimeout());
                case SOCKETMAP -> new SocketmapServer(shardClient, mail.hostname());
            };
            listeners.add(context.register(
                    Listener.bind(eventLoops, createListenerOptions(context, settings), protocol, context.registry)));
        }
        FrontendAgent agent = context.register(FrontendAgent.start(
                describeFrontend(context), seeds, transport.getClient(), shardClient, context.registry));
        agent.monitorSpool(spoolDirectory, maxEmailBytes);

        context.bindAdminPort(AdminServer.forFrontend(
                context.credentials.tokens(),
                () -> agent.isReady() && shardClient.hasShardMap(),
                context.registry::scrape));
        context.register(() -> {
            agent.startDraining();
            drainListeners(listeners, mail.drainTimeout());
        });
    }

    /** More carriers than free cores only add wake-ups and preempt the event loops (journal/design/serving-speed.md). */
    private static void limitCarrierThreads(int freeCoreCount) {
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
                .setParallelism(Math.max(MIN_CARRIER_THREADS, freeCoreCount));
    }

    private static ListenerOptions createListenerOptions(NodeContext context, ListenerSettings settings) {
        TlsMode tlsMode = settings.getTlsMode(context.configuration.tls() != null);
        return new ListenerOptions(
                settings.getServiceName() + ":" + settings.listen().port(),
                Addresses.toSocketAddress(settings.listen()),
                tlsMode,
                tlsMode == TlsMode.NONE ? null : context.credentials.listenerTls(),
                settings.trustedProxies(),
                settings.maxConnections(),
                settings.maxConnectionsPerClient(),
                context.configuration.cluster().trustedNetwork());
    }

    /** Describes the first listener of each service. */
    private static NodeDescription describeFrontend(NodeContext context) {
        List<ListenerSettings> listeners = context.configuration.listeners();
        NodeAddress first = listeners.getFirst().listen();
        NodeDescription.Builder description = context.describeNode()
                .setHost(
                        Addresses.isWildcard(first)
                                ? context.configuration.mail().hostname()
                                : first.host());
        for (ListenerSettings listener : listeners.reversed()) {
            int port = listener.listen().port();
            switch (listener.getServiceName()) {
                case "imap" -> description.setImapPort(port);
                case "imaps" -> description.setImapsPort(port);
                case "smtp" -> description.setSmtpPort(port);
                case "lmtp" -> description.setLmtpPort(port);
                case "managesieve" -> description.setSievePort(port);
                case "socketmap" -> description.setSocketmapPort(port);
                default -> {}
            }
        }
        return description.build();
    }

    private static void drainListeners(List<Listener> listeners, Duration timeout) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            listeners.forEach(listener -> executor.execute(() -> listener.drain(timeout)));
        }
    }
}
