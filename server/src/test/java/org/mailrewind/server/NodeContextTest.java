package org.mailrewind.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.admin.AdminServer;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;

class NodeContextTest {
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    @Test
    void closeAnswersTheAdminRequestInProgress(@TempDir Path directory) throws Exception {
        NodeConfiguration configuration = createConfiguration(directory);
        int port = configuration.admin().listen().port();
        NodeContext context = new NodeContext(configuration, Credentials.load(configuration));
        context.bindAdminPort(AdminServer.forFrontend(context.credentials.tokens(), () -> true, () -> ""));
        try (Socket idle = new Socket(HOST, port);
                Socket busy = new Socket(HOST, port)) {
            idle.setSoTimeout(30_000);
            busy.setSoTimeout(30_000);
            BufferedReader reader = new BufferedReader(new InputStreamReader(busy.getInputStream(), UTF_8));
            String head = """
                    GET /healthz HTTP/1.1\r
                    Host: localhost\r
                    Expect: 100-continue\r
                    Transfer-Encoding: chunked\r
                    \r
                    """;
            busy.getOutputStream().write(head.getBytes(UTF_8));
            assertThat(reader.readLine()).isEqualTo("HTTP/1.1 100 Continue");

            Thread shutdown = Thread.startVirtualThread(context::close);
            assertThat(idle.getInputStream().read()).isEqualTo(-1);
            busy.getOutputStream().write("0\r\n\r\n".getBytes(UTF_8));

            assertThat(reader.lines()).contains("HTTP/1.1 200 OK");
            shutdown.join();
        }
    }

    private static NodeConfiguration createConfiguration(Path directory) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve("token"), "0123456789abcdef".repeat(2)),
                PosixFilePermissions.fromString("rw-------"));
        try (ServerSocket unused = new ServerSocket(0, 1, HOST)) {
            String text = """
                    name: one
                    role: storage
                    data_directory: .
                    cluster: {secret_file: token, storage_nodes: [{name: one, address: "127.0.0.1:7100"}]}
                    admin: {listen: "127.0.0.1:%d", tokens: [{name: admin, token_file: token}]}
                    """.formatted(unused.getLocalPort());
            return ConfigurationReader.readFile(
                    Files.writeString(directory.resolve("node.yaml"), text), NodeConfiguration.class);
        }
    }
}
