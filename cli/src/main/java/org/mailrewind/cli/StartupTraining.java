package org.mailrewind.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.model.FeatureLevel;

/** Runs typical commands against a mock API, so that the launcher can cache the classes that they load and link. */
public final class StartupTraining {
    private static final List<String> COMMANDS = List.of(
            "undo status",
            "undo rewind --to 1h --json",
            "undo run --to 1h --yes",
            "undo report",
            "undo list",
            "snapshot create training",
            "filter list",
            "mailbox show training@example.com",
            "mailbox set-quota training@example.com 1GiB",
            "message trace --recipient training@example.com");

    private static final String RESPONSE = """
            {"id": "u1", "state": "committed", "seconds": 0.5, "verbs_replayed": 1, "undos": [{"id": "u1"}],
             "feature_level": %d}""".formatted(FeatureLevel.LATEST.getNumber());

    private StartupTraining() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", StartupTraining::sendResponse);
        server.start();
        Path tokenFile = Files.writeString(Files.createTempFile("mailrewind-", ".token"), "startup-training-token");
        Path clientFile = Files.writeString(
                Files.createTempFile("mailrewind-", ".yaml"),
                "admin_urls:\n- http://127.0.0.1:" + server.getAddress().getPort() + "\ntoken_file: "
                        + tokenFile.getFileName());
        for (String command : COMMANDS) {
            String[] words = Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", clientFile.toString()))
                    .toArray(String[]::new);
            Main.runCommand(words);
        }
        Files.delete(tokenFile);
        Files.delete(clientFile);
        System.exit(0);
    }

    private static void sendResponse(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = RESPONSE.getBytes(StandardCharsets.UTF_8);
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
