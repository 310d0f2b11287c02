package org.mailrewind.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.RpcException.Reason;

@Timeout(60)
class NettyTransportTest {
    private static final RpcMethod<BytesValue, BytesValue> ECHO = declareMethod("test.Echo");
    private static final RpcMethod<BytesValue, BytesValue> OTHER = declareMethod("test.Other");
    private static final BytesValue HELLO = BytesValue.of(ByteString.copyFromUtf8("hello"));
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final List<NettyTransport> transports = new ArrayList<>();
    private final AtomicInteger echoCount = new AtomicInteger();
    private NodeAddress address;
    private RpcServer server;
    private RpcClient client;

    private static RpcMethod<BytesValue, BytesValue> declareMethod(String name) {
        return RpcMethod.of(name, BytesValue.parser(), BytesValue.parser());
    }

    @BeforeEach
    void startServer() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new NodeAddress(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
        listen();
        client = createTransport("secret").getClient();
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
    }

    private void listen() throws IOException {
        server = createTransport("secret").listen(new InetSocketAddress(address.host(), address.port()), address);
        server.register(ECHO, request -> {
            echoCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
    }

    private NettyTransport createTransport(String secret) {
        transports.add(new NettyTransport(secret.getBytes(StandardCharsets.UTF_8), null, 1, new SimpleMeterRegistry()));
        return transports.getLast();
    }

    private static Reason getFailureReason(CompletableFuture<?> result) {
        return RpcException.findIn(catchThrowable(result::join)).orElseThrow().getReason();
    }

    private void callUntilSuccess() throws InterruptedException {
        while (client.call(address, ECHO, HELLO, TIMEOUT)
                        .exceptionally(_ -> null)
                        .join()
                == null) {
            Thread.sleep(10);
        }
    }

    @Test
    void reportsTheEndOfAnIdleControlConnection() {
        CompletableFuture<NodeAddress> disconnectedPeer = new CompletableFuture<>();
        client.addDisconnectListener(disconnectedPeer::complete);
        client.call(address, ECHO.withTrafficClass(TrafficClass.CONTROL), HELLO, TIMEOUT)
                .join();
        assertThat(disconnectedPeer).isNotDone();
        server.close();
        assertThat(disconnectedPeer.join()).isEqualTo(address);
    }

    @Test
    void matchesResponsesToConcurrentRequests() {
        List<BytesValue> requests = IntStream.range(0, 3000)
                .mapToObj(size -> BytesValue.of(ByteString.copyFrom(new byte[size == 7 ? 20 << 20 : size])))
                .toList();
        List<CompletableFuture<BytesValue>> results = requests.stream()
                .map(request -> client.call(address, ECHO, request, TIMEOUT))
                .toList();
        assertThat(results.stream().map(CompletableFuture::join).toList()).isEqualTo(requests);
    }

    @Test
    void refusesAnotherClustersSecret() {
        RpcClient stranger = createTransport("other").getClient();
        assertThat(getFailureReason(stranger.call(address, ECHO, HELLO, TIMEOUT)))
                .isEqualTo(Reason.UNAUTHORIZED);
        assertThat(echoCount).hasValue(0);
    }

    @Test
    void closesAConnectionThatSkipsTheHandshake() throws IOException {
        try (Socket socket = new Socket(address.host(), address.port())) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(0);
            output.writeByte(Frames.REQUEST);
            output.writeInt(1);
            output.writeInt(ECHO.getId());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(echoCount).hasValue(0);
    }

    @Test
    void closesTheConnectionsOfAnOldClientOnceAHigherLevelIsRequired() throws IOException {
        try (OldPeer established = new OldPeer(new Socket(address.host(), address.port()))) {
            established.authenticateAsClient();
            established.writeFrame(Frames.REQUEST, ECHO.getId(), HELLO.toByteArray());
            assertThat(established.readPayload()).isEqualTo(HELLO.toByteArray());

            transports.getFirst().requirePeerLevel(() -> FeatureLevel.RELEASE_0_2);

            established.writeFrame(Frames.REQUEST, ECHO.getId(), HELLO.toByteArray());
            assertThatThrownBy(established::readPayload).isInstanceOf(IOException.class);
        }
        try (OldPeer connecting = new OldPeer(new Socket(address.host(), address.port()))) {
            assertThatThrownBy(connecting::authenticateAsClient).isInstanceOf(IOException.class);
        }
        assertThat(echoCount).hasValue(1);
        assertThat(client.call(address, ECHO, HELLO, TIMEOUT).join()).isEqualTo(HELLO);
    }

    @Test
    void sendsNoRequestToAnOldServerOnceAHigherLevelIsRequired() throws IOException {
        transports.getLast().requirePeerLevel(() -> FeatureLevel.RELEASE_0_2);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<BytesValue> result =
                    client.call(new NodeAddress(address.host(), listener.getLocalPort()), ECHO, HELLO, TIMEOUT);
            try (OldPeer oldServer = new OldPeer(listener.accept())) {
                oldServer.answerHello();

                assertThatThrownBy(oldServer::readPayload).isInstanceOf(IOException.class);
                assertThat(RpcException.findIn(catchThrowable(result::join))
                                .orElseThrow()
                                .isOutcomeUnknown())
                        .isFalse();
            }
        }
    }

    @Test
    void classifiesFailures() {
        assertThat(getFailureReason(client.call(address, OTHER, HELLO, TIMEOUT)))
                .isEqualTo(Reason.UNKNOWN_METHOD);
        server.register(OTHER, request -> {
            if (request.equals(HELLO)) {
                throw new IllegalStateException("expected by the test");
            }
            return new CompletableFuture<>();
        });
        assertThat(getFailureReason(client.call(address, OTHER, HELLO, TIMEOUT)))
                .isEqualTo(Reason.HANDLER_FAILED);
        BytesValue unanswered = BytesValue.getDefaultInstance();
        assertThat(getFailureReason(client.call(address, OTHER, unanswered, Duration.ofMillis(20))))
                .isEqualTo(Reason.TIMEOUT);
        BytesValue oversized = BytesValue.of(ByteString.copyFrom(new byte[RpcClient.MAX_MESSAGE_BYTES]));
        assertThat(getFailureReason(client.call(address, ECHO, oversized, TIMEOUT)))
                .isEqualTo(Reason.TOO_LARGE);
    }

    @Test
    void boundsOutstandingBytesPerTrafficClass() {
        server.register(OTHER, _ -> new CompletableFuture<>());
        RpcMethod<BytesValue, BytesValue> bulk = OTHER.withTrafficClass(TrafficClass.BULK);
        BytesValue large = BytesValue.of(ByteString.copyFrom(new byte[50 << 20]));
        client.call(address, bulk, large, TIMEOUT);
        client.call(address, bulk, large, TIMEOUT);
        assertThat(getFailureReason(client.call(address, bulk, large, TIMEOUT))).isEqualTo(Reason.OVERLOADED);
        assertThat(client.call(address, ECHO, HELLO, TIMEOUT).join()).isEqualTo(HELLO);
    }

    @Test
    void boundsTheRequestsOfTimedOutCallsThatALivePeerDoesNotRead() throws IOException {
        RpcMethod<BytesValue, BytesValue> bulk = ECHO.withTrafficClass(TrafficClass.BULK);
        BytesValue large = BytesValue.of(ByteString.copyFrom(new byte[8 << 20]));
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress slowPeer = new NodeAddress(address.host(), listener.getLocalPort());
            client.call(slowPeer, bulk, HELLO, TIMEOUT);
            try (Socket socket = listener.accept()) {
                answerHandshake(socket);
                Reason reason = Reason.TIMEOUT;
                for (int i = 0; i < 32 && reason == Reason.TIMEOUT; i++) {
                    writeFrame(socket, Frames.encodeKeepalive());
                    reason = getFailureReason(client.call(slowPeer, bulk, large, Duration.ofMillis(1)));
                }
                assertThat(reason).isEqualTo(Reason.OVERLOADED);
            }
        }
    }

    /** Returns when the client has begun to send its proof. */
    private static void answerHandshake(Socket socket) throws IOException {
        InputStream input = socket.getInputStream();
        input.skipNBytes(Frames.HEADER_BYTES);
        byte[] nonce = input.readNBytes(ClusterSecret.NONCE_BYTES);
        byte[] proof = new ClusterSecret("secret".getBytes(StandardCharsets.UTF_8))
                .computeProof(Frames.CHALLENGE, nonce, nonce);
        ByteString challenge = ByteString.copyFrom(nonce).concat(ByteString.copyFrom(proof));
        writeFrame(socket, Frames.encode(Frames.CHALLENGE, 0, challenge.toByteArray()));
        input.skipNBytes(Frames.HEADER_BYTES);
    }

    private static void writeFrame(Socket socket, ByteBuf frame) throws IOException {
        frame.readBytes(socket.getOutputStream(), frame.readableBytes()).release();
    }

    @Test
    void reconnectsAfterAServerRestart() throws Exception {
        CompletableFuture<Void> received = new CompletableFuture<>();
        server.register(OTHER, _ -> {
            received.complete(null);
            return new CompletableFuture<>();
        });
        CompletableFuture<BytesValue> pending = client.call(address, OTHER, HELLO, TIMEOUT);
        received.join();
        transports.getFirst().close();
        assertThat(getFailureReason(pending)).isEqualTo(Reason.CONNECTION_LOST);
        assertThat(getFailureReason(client.call(address, ECHO, HELLO, TIMEOUT))).isEqualTo(Reason.REFUSED);
        listen();
        callUntilSuccess();
        assertThat(echoCount).hasValue(1);
    }

    @Test
    void keepsALongPollOnAHealthyPeer() {
        server.register(
                OTHER,
                request -> CompletableFuture.supplyAsync(
                        () -> request, CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)));
        assertThat(client.call(address, OTHER, HELLO, TIMEOUT).join()).isEqualTo(HELLO);
    }

    @Test
    void failsCallsToAFrozenPeerBeforeTheirTimeout() throws InterruptedException {
        CompletableFuture<BytesValue> resume = new CompletableFuture<>();
        server.register(OTHER, _ -> CompletableFuture.completedFuture(resume.join()));
        assertThat(getFailureReason(client.call(address, OTHER, HELLO, TIMEOUT)))
                .isEqualTo(Reason.CONNECTION_LOST);
        assertThat(getFailureReason(client.call(address, ECHO, HELLO, TIMEOUT))).isEqualTo(Reason.UNREACHABLE);
        resume.complete(HELLO);
        callUntilSuccess();
        assertThat(echoCount).hasValue(1);
    }
}
