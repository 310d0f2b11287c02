package org.mailrewind.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.Protocol;

class HttpConnectionTest implements Protocol {
    private final Router router =
            new Router(new Authenticator(List.of(new AdminToken("alice", "secret", AdminToken.Role.ADMIN))));
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CountDownLatch ended = new CountDownLatch(1);
    private Listener listener;

    @BeforeEach
    void startListener() throws IOException {
        router.addQuery("/poll", _ -> {
            try {
                Thread.sleep(TimeUnit.MINUTES.toMillis(5));
                return Json.createObject();
            } finally {
                ended.countDown();
            }
        });
        router.addAction("POST", "/change", _ -> {
            Thread.sleep(1500);
            return Json.createObject();
        });
        listener = Listener.bind(loop, ListenerOptions.onLoopback("admin", 0), this, new SimpleMeterRegistry());
    }

    @AfterEach
    void stopListener() {
        listener.close();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void queryEndsWhenItsClientLeaves() throws Exception {
        sendRequests("GET /api/v1/poll").close();
        assertThat(ended.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void pipelinedChangesOfAHalfClosedConnectionAreAnswered() throws IOException {
        try (Socket socket = sendRequests("POST /api/v1/change", "POST /api/v1/change")) {
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 200", -1))
                    .hasSize(3);
        }
    }

    private Socket sendRequests(String... lines) throws IOException {
        Socket socket = new Socket(
                listener.getLocalAddress().getAddress(),
                listener.getLocalAddress().getPort());
        socket.setSoTimeout(60_000);
        for (String line : lines) {
            socket.getOutputStream()
                    .write((line + " HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n").getBytes(UTF_8));
        }
        return socket;
    }

    @Override
    public void initializeConnection(Connection connection) {
        HttpConnection.install(connection, router);
    }

    @Override
    public String getConnectionLimitReply() {
        return "";
    }
}
