package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListenerTest {
    private static final ListenerOptions PLAIN = ListenerOptions.onLoopback("test", 0);
    private static final ListenerOptions PROXIED = PLAIN.withTrustedProxies(List.of(IpNetwork.parse("127.0.0.0/8")));
    private static final String PROXY_HEADER = "PROXY TCP4 192.0.2.7 192.0.2.1 4000 143\r\n";

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CertificateAuthority authority = CertificateAuthority.create("test authority");
    private final List<Socket> sockets = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeEach
    void writeCertificates() throws IOException {
        authority.identity().write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
        issueCertificate(authority, "server");
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aProxyHeaderFromAnUntrustedPeerIsOrdinaryInput() throws IOException {
        Socket socket = connect(bind(PLAIN.withTrustedProxies(List.of(IpNetwork.parse("192.0.2.0/24")))), PROXY_HEADER);
        assertThat(readLine(socket)).isEqualTo("127.0.0.1 login=true");
        assertThat(readLine(socket)).isEqualTo("echo " + PROXY_HEADER.strip());
    }

    @Test
    void aRemoteClientBehindALoopbackProxyMayNotLogInWithPlaintext() throws IOException {
        Socket socket = connect(bind(PROXIED), PROXY_HEADER + "pipelined\r\n");
        assertThat(readLine(socket)).isEqualTo("192.0.2.7 login=false");
        assertThat(readLine(socket)).isEqualTo("echo pipelined");
    }

    @Test
    void aProxyHeaderWithoutASourceDoesNotCountAsLoopback() throws IOException {
        assertThat(readLine(connect(bind(PROXIED), "PROXY UNKNOWN\r\n"))).isEqualTo("0.0.0.0 login=false");
    }

    @Test
    void aProxyThatTerminatesTlsAllowsLogin() throws IOException {
        Socket socket = connect(bind(PROXIED), "");
        String signature = "0d0a0d0a000d0a515549540a";
        String addresses = "c0000207c00002010fa0008f";
        String clientUsedTls = "2000050100000000";
        socket.getOutputStream().write(HexFormat.of().parseHex(signature + "21110014" + addresses + clientUsedTls));
        assertThat(readLine(socket)).isEqualTo("192.0.2.7 login=true");
    }

    @Test
    void aTrustedProxyMustSendItsHeader() throws IOException {
        assertThat(connect(bind(PROXIED), "a LOGIN someone something\r\n")
                        .getInputStream()
                        .read())
                .isEqualTo(-1);
    }

    @Test
    void startTlsAllowsLogin() throws IOException {
        Socket socket =
                connect(bind(PROXIED.withTls(TlsMode.STARTTLS, createServerContext())), PROXY_HEADER + "STARTTLS\r\n");
        assertThat(readLine(socket)).isEqualTo("192.0.2.7 login=false");
        assertThat(readLine(socket)).isEqualTo("ready");
        Socket encrypted = startTls(socket, createClientContext());
        encrypted.getOutputStream().write("STATUS\r\n".getBytes(UTF_8));
        assertThat(readLine(encrypted)).isEqualTo("192.0.2.7 login=true");
    }

    @Test
    void implicitTlsFollowsTheProxyHeader() throws IOException {
        Socket socket = connect(bind(PROXIED.withTls(TlsMode.IMPLICIT, createServerContext())), PROXY_HEADER);
        assertThat(readLine(startTls(socket, createClientContext()))).isEqualTo("192.0.2.7 login=true");
    }

    @Test
    void aRenewedCertificateIsUsedOnceBothFilesAreReplaced() throws IOException {
        Listener listener = bind(PLAIN.withTls(TlsMode.IMPLICIT, createServerContext()));
        issueCertificate(authority, "renewed");
        replaceFile("renewed.crt", "server.crt");
        assertThat(readServerName(listener)).isEqualTo("CN=server");
        replaceFile("renewed.key", "server.key");
        assertThat(readServerName(listener)).isEqualTo("CN=renewed");
    }

    @Test
    void stalledKeyFileDoesNotStopHandshakes() throws IOException, InterruptedException {
        Listener listener = bind(PLAIN.withTls(TlsMode.IMPLICIT, createServerContext()));
        assertThat(new ProcessBuilder("mkfifo", directory.resolve("stalled.key").toString())
                        .start()
                        .waitFor())
                .isZero();
        Files.setLastModifiedTime(directory.resolve("server.crt"), FileTime.fromMillis(0));
        Path keyFile = Files.move(
                directory.resolve("stalled.key"), directory.resolve("server.key"), StandardCopyOption.REPLACE_EXISTING);

        // A read of the FIFO blocks until its last writer has closed it.
        try (FileChannel _ = FileChannel.open(keyFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            assertThat(List.of(readServerName(listener), readServerName(listener)))
                    .containsOnly("CN=server");
        }
    }

    @Test
    void failedLoadIsRetriedWithoutANewModificationTime() throws IOException, InterruptedException {
        Listener listener = bind(PLAIN.withTls(TlsMode.IMPLICIT, createServerContext()));
        issueCertificate(authority, "renewed");
        Files.writeString(directory.resolve("unreadable.key"), "");
        replaceFile("renewed.crt", "server.crt");
        replaceFile("unreadable.key", "server.key");
        assertThat(readServerName(listener)).isEqualTo("CN=server");

        replaceFile("renewed.key", "server.key");
        Thread.sleep(1100);

        assertThat(readServerName(listener)).isEqualTo("CN=renewed");
    }

    @Test
    void mutualTlsAdmitsOnlyCertificatesOfItsAuthority() throws IOException {
        Listener listener = bind(PLAIN.withTls(
                TlsMode.IMPLICIT,
                ReloadingTlsContext.forMutualServer(
                        directory.resolve("server.crt"),
                        directory.resolve("server.key"),
                        directory.resolve("ca.crt"))));
        issueCertificate(authority, "member");
        issueCertificate(CertificateAuthority.create("test authority"), "foreign");
        assertThat(readLine(startTls(connect(listener, ""), createMutualClientContext("member"))))
                .endsWith("login=true");
        for (SslContext refused : List.of(createMutualClientContext("foreign"), createClientContext())) {
            assertThatThrownBy(() -> readLine(startTls(connect(listener, ""), refused)))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void limitsApplyPerClientAndInTotal() throws IOException {
        Listener perClient = bind(PROXIED.withLimits(10, 1));
        assertThat(readLine(connect(perClient, PROXY_HEADER))).startsWith("192.0.2.7");
        assertThat(readLine(connect(perClient, PROXY_HEADER))).isEqualTo("busy");
        assertThat(readLine(connect(perClient, PROXY_HEADER.replace(".7", ".8"))))
                .startsWith("192.0.2.8");

        Listener total = bind(PLAIN.withLimits(2, 1));
        assertThat(readLine(connect(total, ""))).startsWith("127.0.0.1");
        assertThat(readLine(connect(total, ""))).startsWith("127.0.0.1");
        assertThat(readLine(connect(total, ""))).isEqualTo("busy");
    }

    @Test
    void drainingLetsTheProtocolCloseItsConnections() throws IOException {
        Listener listener = bind(PLAIN);
        Socket socket = connect(listener, "");
        readLine(socket);
        listener.drain(Duration.ofMinutes(1));
        assertThat(readLine(socket)).isEqualTo("bye");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private Listener bind(ListenerOptions options) throws IOException {
        return Listener.bind(eventLoops, options, new EchoProtocol(), new SimpleMeterRegistry());
    }

    private Socket connect(Listener listener, String input) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), listener.getLocalAddress().getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(input.getBytes(UTF_8));
        return socket;
    }

    private void issueCertificate(CertificateAuthority issuer, String name) throws IOException {
        issuer.issueCertificate(name, List.of("localhost", "127.0.0.1"), Duration.ofDays(1))
                .write(directory.resolve(name + ".crt"), directory.resolve(name + ".key"));
    }

    private void replaceFile(String source, String target) throws IOException {
        Files.move(directory.resolve(source), directory.resolve(target), StandardCopyOption.REPLACE_EXISTING);
        Files.setLastModifiedTime(directory.resolve(target), FileTime.fromMillis(0));
    }

    private ReloadingTlsContext createServerContext() throws IOException {
        return ReloadingTlsContext.forServer(directory.resolve("server.crt"), directory.resolve("server.key"));
    }

    private SslContext createClientContext() throws IOException {
        return SslContextBuilder.forClient()
                .trustManager(authority.identity().chain())
                .build();
    }

    private SslContext createMutualClientContext(String name) throws IOException {
        return ReloadingTlsContext.forMutualClient(
                        directory.resolve(name + ".crt"), directory.resolve(name + ".key"), directory.resolve("ca.crt"))
                .get();
    }

    private String readServerName(Listener listener) throws IOException {
        return startTls(connect(listener, ""), createClientContext())
                .getSession()
                .getPeerPrincipal()
                .getName();
    }

    private static SSLSocket startTls(Socket socket, SslContext context) throws IOException {
        return (SSLSocket) ((JdkSslContext) context)
                .context()
                .getSocketFactory()
                .createSocket(socket, "localhost", socket.getPort(), true);
    }

    /** Unbuffered, so that no byte of a later handshake is consumed. */
    private static String readLine(Socket socket) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int value = socket.getInputStream().read();
                value != '\n';
                value = socket.getInputStream().read()) {
            if (value < 0) {
                throw new IOException("closed after '" + line + "'");
            }
            line.append((char) value);
        }
        return line.toString();
    }

    private static final class EchoProtocol implements Protocol {
        @Override
        public void initializeConnection(Connection connection) {
            connection.getChannel().pipeline().addLast(new LineBasedFrameDecoder(256), new EchoHandler(connection));
        }

        @Override
        public String getConnectionLimitReply() {
            return "busy\n";
        }
    }

    private static final class EchoHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final Connection connection;

        EchoHandler(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(encodeLine(
                    connection.getClientAddress().getHostAddress() + " login=" + connection.allowsPlaintextLogin()));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
            switch (line.toString(UTF_8)) {
                case "STARTTLS" -> connection.startTls(encodeLine("ready"));
                case "STATUS" -> channelActive(context);
                default -> context.writeAndFlush(encodeLine("echo " + line.toString(UTF_8)));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == Protocol.Event.DRAIN) {
                context.writeAndFlush(encodeLine("bye")).addListener(_ -> context.close());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private static ByteBuf encodeLine(String line) {
            return Unpooled.copiedBuffer(line + "\n", UTF_8);
        }
    }
}
