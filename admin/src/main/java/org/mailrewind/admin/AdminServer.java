package org.mailrewind.admin;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.admin.http.Authenticator;
import org.mailrewind.admin.http.HttpConnection;
import org.mailrewind.admin.http.Router;
import org.mailrewind.admin.routes.Backend;
import org.mailrewind.admin.routes.BackupRoutes;
import org.mailrewind.admin.routes.ClusterRoutes;
import org.mailrewind.admin.routes.DeliveryRoutes;
import org.mailrewind.admin.routes.FilterRoutes;
import org.mailrewind.admin.routes.IncidentRoutes;
import org.mailrewind.admin.routes.MailboxRoutes;
import org.mailrewind.admin.routes.MigrationRoutes;
import org.mailrewind.admin.routes.NodeRoutes;
import org.mailrewind.admin.routes.NoticeRoutes;
import org.mailrewind.admin.routes.OperationRoutes;
import org.mailrewind.admin.routes.RecoveryRoutes;
import org.mailrewind.admin.routes.RestoreRoutes;
import org.mailrewind.admin.routes.ScriptRoutes;
import org.mailrewind.admin.routes.UndoRoutes;
import org.mailrewind.backup.BackupService;
import org.mailrewind.client.ShardClient;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Listener;
import org.mailrewind.security.Protocol;

/** The HTTP port of a node, for a {@link Listener}. On a storage node it has the admin API and the console's files. */
public final class AdminServer implements Protocol {
    private final Router router;

    /** {@code scrapeMetrics} returns this node's metrics in the Prometheus text format. */
    public AdminServer(
            List<AdminToken> tokens,
            StorageAgent agent,
            ShardClient shardClient,
            @Nullable BackupService backup,
            boolean hasScanner,
            boolean hasRelay,
            Supplier<String> scrapeMetrics) {
        this(tokens);
        Backend backend = new Backend(agent, shardClient);
        allowHelpdeskRoutes();
        new NodeRoutes(agent::isReady, scrapeMetrics)
                .register(router, () -> agent.getTopology().getFeatureLevel());
        new ClusterRoutes(backend, agent).register(router);
        new RecoveryRoutes(backend, agent.getRpcClient(), agent.getIdempotentClient()).register(router);
        new BackupRoutes(backend, agent, backup).register(router);
        new MailboxRoutes(backend).register(router);
        new MigrationRoutes(backend).register(router);
        new OperationRoutes(backend).register(router);
        new RestoreRoutes(backend).register(router);
        new FilterRoutes(backend).register(router);
        new ScriptRoutes(backend, hasRelay).register(router);
        new IncidentRoutes(backend, hasScanner).register(router);
        new DeliveryRoutes(backend).register(router);
        new NoticeRoutes(backend).register(router);
        new UndoRoutes(backend, hasScanner, hasRelay).register(router);
    }

    /** All that a helpdesk token may call. */
    private void allowHelpdeskRoutes() {
        router.allowHelpdesk("GET", "/identity");
        router.allowHelpdesk("GET", "/trace");
        router.allowHelpdesk("GET", "/mailboxes/{address}");
        router.allowHelpdesk("GET", "/mailboxes/{address}/history");
        router.allowHelpdesk("GET", "/mailboxes/{address}/deleted");
        router.allowHelpdesk("POST", "/mailboxes/{address}/restores");
        router.allowHelpdesk("GET", "/operations/{operation_id}");
    }

    private AdminServer(List<AdminToken> tokens) {
        router = new Router(new Authenticator(tokens));
    }

    /** Serves only health, readiness and metrics. */
    public static AdminServer forFrontend(
            List<AdminToken> tokens, BooleanSupplier ready, Supplier<String> scrapeMetrics) {
        AdminServer server = new AdminServer(tokens);
        new NodeRoutes(ready, scrapeMetrics).registerMonitoring(server.router);
        return server;
    }

    List<String> listRoutes() {
        return router.listRoutes();
    }

    @Override
    public void initializeConnection(Connection connection) {
        HttpConnection.install(connection, router);
    }

    @Override
    public String getConnectionLimitReply() {
        return "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    }
}
