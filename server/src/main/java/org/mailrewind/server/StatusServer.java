package org.mailrewind.server;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.mailrewind.admin.AdminToken;
import org.mailrewind.admin.http.Authenticator;
import org.mailrewind.admin.http.HttpConnection;
import org.mailrewind.admin.http.Router;
import org.mailrewind.admin.routes.NodeRoutes;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;

/** The HTTP port of a front-end: health, readiness and metrics. */
final class StatusServer implements Protocol {
    private final Router router;

    StatusServer(List<AdminToken> tokens, BooleanSupplier ready, Supplier<String> scrapeMetrics) {
        router = new Router(new Authenticator(tokens));
        new NodeRoutes(ready, scrapeMetrics).registerMonitoring(router);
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
