package org.mailrewind.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mailrewind.cli.command.RootCommand;

/** Runs a typical command against a mock API, so that the launcher can archive the classes that it loads. */
public final class StartupTraining {
    private StartupTraining() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write("{\"name\": \"training\"}".getBytes(StandardCharsets.UTF_8));
                    }
                });
        server.start();
        Path tokenFile = Files.writeString(Files.createTempFile("mailrewind-", ".token"), "startup-training-token");
        Path clientFile = Files.writeString(
                Files.createTempFile("mailrewind-", ".yaml"),
                "admin_urls: ['http://127.0.0.1:" + server.getAddress().getPort() + "']\ntoken_file: "
                        + tokenFile.getFileName());
        int exitStatus = RootCommand.createCommandLine()
                .execute("snapshot", "create", "training", "--json", "--cluster", clientFile.toString());
        Files.delete(tokenFile);
        Files.delete(clientFile);
        System.exit(exitStatus);
    }
}
