package org.mailrewind.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.admin.http.Json;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.coordinator.node.ClusterClock;
import org.mailrewind.coordinator.node.InitialNode;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.node.ShardReplicas;
import org.mailrewind.coordinator.node.SlowNodes;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.node.StorageAgentOptions;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.state.CoordinatorStateMachine;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;

/** The HTTP layer and a real one-node coordinator, over shards that accept every request. */
class AdminServerTest {
    private static final String ADMIN = "admin-secret";
    private static final String READER = "reader-secret";
    private static final String SCRAPER = "scraper-secret";
    private static final String HELPDESK = "helpdesk-secret";
    private static final List<String> PUBLIC_ROUTES =
            List.of("GET /healthz", "GET /readyz", "GET /api/v1/openapi.yaml");
    private static final Deque<AutoCloseable> RESOURCES = new ArrayDeque<>();

    private static final EmailId LARGE_EMAIL_ID = new EmailId(2);
    private static final int LARGE_EMAIL_BYTES = 48 << 20;
    private static final String LARGE_EMAIL_REQUEST = "GET /api/v1/mailboxes/bob@example.com/emails/" + LARGE_EMAIL_ID;

    private static InMemoryNetwork network;
    private static AdminServer server;
    private static InetSocketAddress address;
    private static HttpClient client;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        MeterRegistry registry = new SimpleMeterRegistry();
        NodeAddress node = new NodeAddress("admin-test", 1);
        network = new InMemoryNetwork();
        RpcServer rpcServer = network.newServer(node);
        RpcClient rpc = network.newClient(node);
        rpcServer.register(ShardMethods.CONTROL, _ -> completedFuture(ControlResponse.getDefaultInstance()));
        rpcServer.register(ShardMethods.MAILBOX, request -> completedFuture(answerMailboxRequest(request)));
        RaftNode raft =
                register(JRaftNode.open(RaftSettings.defaults(directory.resolve("raft")), rpcServer, rpc, registry));
        ShardClient shards = register(new ShardClient(rpc, registry));
        StorageAgent agent = register(StorageAgent.open(
                new StorageAgentOptions(
                        directory, List.of(new InitialNode("storage1", node, "")), 2, Duration.ofMinutes(10)),
                new ClusterClock(rpcServer, rpc, InstantSource.system(), System::nanoTime),
                new SlowNodes(System::nanoTime),
                NodeDescription.newBuilder().setName("storage1").build(),
                raft,
                rpcServer,
                rpc,
                shards,
                new LeaderlessReplicas(),
                registry));
        agent.start();
        agent.initializeCluster();
        server = new AdminServer(
                List.of(
                        new AdminToken("alice", ADMIN, AdminToken.Role.ADMIN),
                        new AdminToken("support", READER, AdminToken.Role.READ),
                        new AdminToken("helpdesk", HELPDESK, AdminToken.Role.HELPDESK, List.of("example.org")),
                        new AdminToken("monitoring", SCRAPER, AdminToken.Role.METRICS)),
                agent,
                shards,
                null,
                true,
                false,
                () -> "up 1\n");
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        RESOURCES.push(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
        address = register(Listener.bind(loop, ListenerOptions.onLoopback("admin", 0), server, registry))
                .getLocalAddress();
        client = register(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    }

    @AfterAll
    static void stopNode() throws Exception {
        while (!RESOURCES.isEmpty()) {
            RESOURCES.pop().close();
        }
    }

    @Test
    void openApiFileListsExactlyTheRoutes() throws Exception {
        List<String> documented = new ArrayList<>(List.of("GET /", "GET /console/{file}"));
        String path = "";
        for (String line :
                send("GET /api/v1/openapi.yaml", "", "").body().lines().toList()) {
            if (line.startsWith("  /")) {
                path = line.strip().replace(":", "");
            } else if (line.matches(" {4}(get|post|put|patch|delete):.*")) {
                documented.add(line.strip().split(":", 2)[0].toUpperCase(Locale.ROOT) + " " + path);
            }
        }
        assertThat(server.listRoutes()).containsExactlyInAnyOrderElementsOf(documented);
    }

    @Test
    void everyRouteNeedsATokenAndEveryChangeAnAdminToken() throws Exception {
        for (String route : server.listRoutes()) {
            if (PUBLIC_ROUTES.contains(route) || !route.matches(".* /(api|metrics).*")) {
                continue;
            }
            String request = route.replaceAll("\\{\\w+}", "x");
            assertThat(send(request, "", "").statusCode()).as(route).isEqualTo(401);
            assertThat(send(request, ADMIN + "x", "").statusCode()).as(route).isEqualTo(401);
            assertThat(send(request, SCRAPER, "").statusCode())
                    .as(route)
                    .isEqualTo(route.equals("GET /metrics") ? 200 : 403);
            boolean readsMail = route.matches(".*/(messages|inventory|emails.*)");
            if (readsMail || !(route.startsWith("GET") || route.matches(".*/filters/(check|test)"))) {
                assertThat(send(request, READER, "").statusCode()).as(route).isEqualTo(403);
            }
        }
    }

    @Test
    void helpdeskTokenIsRefusedOnEveryOtherRouteAndDomain() throws Exception {
        for (String route : server.listRoutes()) {
            if (!PUBLIC_ROUTES.contains(route)
                    && route.matches(".* /(api|metrics).*")
                    && !route.matches("GET /api/v1/(identity|trace|operations/.*)")) {
                String foreignRequest = route.replaceAll("\\{\\w+}", "bob@example.com");
                assertThat(send(foreignRequest, HELPDESK, "").statusCode())
                        .as(route)
                        .isEqualTo(403);
                assertThat(send(foreignRequest.replace(".com", ".org"), HELPDESK, "")
                                        .statusCode()
                                != 403)
                        .as(route)
                        .isEqualTo(route.matches("GET .*address}(/history|/deleted)?|POST .*/restores"));
            }
        }
    }

    @Test
    void readOnlyTokenCannotTestBodies() throws Exception {
        String body = """
{"since": "1h", "source": "require \\"body\\"; if body :contains \\"x\\" { discard; }"}""";
        assertThat(send("POST /api/v1/filters/test", READER, body).statusCode()).isEqualTo(403);
        assertThat(send("POST /api/v1/filters/test", ADMIN, body).statusCode()).isEqualTo(200);
        assertThat(send("POST /api/v1/filters/test", READER, "{\"since\": \"1h\", \"source\": \"keep;\"}")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void filterTestRefusesTheRangeThatAnUndoWouldRefuse() throws Exception {
        String body = """
                {"source": "keep;", "to": "1h", "since": "%s", "check_range": true}""";
        assertThat(send("POST /api/v1/filters/test", READER, body.formatted("30m"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(send("POST /api/v1/filters/test", READER, body.formatted("2h"))
                        .body())
                .contains("precedes the rewind point");
    }

    @Test
    void readingAnEmailByIdIsAudited() throws Exception {
        assertThat(send("GET /api/v1/mailboxes/ann@example.com/emails/" + new EmailId(1), ADMIN, "")
                        .statusCode())
                .isEqualTo(200);
        assertThat(parse(send("GET /api/v1/audit", READER, "")).path("entries"))
                .filteredOn(entry -> entry.path("detail").asText().equals("ann@example.com"))
                .map(entry -> entry.path("action").asText())
                .containsExactly("mailbox export");
    }

    @Test
    void exportedEmailIsReservedUntilItsClientHasReadIt() throws Exception {
        assertThat(send(LARGE_EMAIL_REQUEST, ADMIN, "").body().length()).isEqualTo(LARGE_EMAIL_BYTES);
        waitUntilMemoryIsReleased();
        try (Socket stalled = new Socket(address.getAddress(), address.getPort())) {
            stalled.getOutputStream()
                    .write((LARGE_EMAIL_REQUEST + " HTTP/1.1\r\nAuthorization: Bearer " + ADMIN + "\r\n\r\n")
                            .getBytes(UTF_8));
            assertThat(stalled.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
            assertThat(MemoryBudget.PROCESS.getReservedBytes()).isGreaterThanOrEqualTo(LARGE_EMAIL_BYTES);
        }
        waitUntilMemoryIsReleased();
    }

    @Test
    void repeatedKeyActsOnceAndIsAudited() throws Exception {
        HttpRequest request = createRequest("POST /api/v1/snapshots", ADMIN, "{\"name\": \"once\"}")
                .header("Idempotency-Key", "key")
                .build();
        assertThat(sendUntilAvailable(request).statusCode()).isEqualTo(200);
        assertThat(sendUntilAvailable(request).statusCode()).isEqualTo(200);
        assertThat(send("POST /api/v1/snapshots", ADMIN, "{\"name\": \"once\"}").statusCode())
                .isEqualTo(409);
        assertThat(parse(send("GET /api/v1/audit", READER, "")).path("entries"))
                .filteredOn(entry -> entry.path("detail").asText().equals("once"))
                .map(entry -> entry.path("actor").asText() + " "
                        + entry.path("action").asText())
                .containsExactly("alice snapshot create");
    }

    @Test
    void auditSearchAppliesBeforeTheLimit() throws Exception {
        for (String name : List.of("searched", "newer")) {
            send("POST /api/v1/snapshots", ADMIN, "{\"name\": \"" + name + "\"}");
        }
        assertThat(parse(send("GET /api/v1/audit?limit=1&search=SEARCHED+alice", READER, ""))
                        .findValuesAsText("detail"))
                .containsExactly("searched");
    }

    @Test
    void statusBeforeAnyUndoHasNullIdAndState() throws Exception {
        JsonNode status = parse(send("GET /api/v1/undo", READER, ""));
        assertThat(List.of(status.get("id"), status.get("state"))).allMatch(JsonNode::isNull);
        assertThat(status.path("blocked_shards")).isEmpty();
    }

    @Test
    void featureLevelIsAvailableWithoutASurvey() throws Exception {
        JsonNode status = parse(send("GET /api/v1/cluster?survey=false", READER, ""));
        assertThat(status.fieldNames()).toIterable().containsExactly("feature_level");
        assertThat(status.get("feature_level"))
                .isEqualTo(parse(send("GET /api/v1/cluster", READER, "")).get("feature_level"));
        assertThat(send("GET /api/v1/cluster?survey=no", READER, "").statusCode())
                .isEqualTo(400);
    }

    @Test
    void clusterStatusNamesLeaderlessShards() throws Exception {
        JsonNode status = parse(send("GET /api/v1/cluster", READER, ""));
        assertThat(status.path("healthy").asBoolean(true)).isFalse();
        assertThat(status.path("leaderless_shards").toString()).isEqualTo("[0,1]");
        assertThat(status.path("nodes").path(0).path("state").asText()).isEqualTo("up");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /api/v1/undo/run | {"to": "1h", "mailbox": "a@example.com"} | unknown field 'mailbox'
            POST /api/v1/undo/run | {"to": 1} | must be a string
            POST /api/v1/undo/run | {"to": "1h", "cancel_operations": ["op9"]} | no operation op9
            POST /api/v1/undo/rewind | {"to": "snapshot:missing"} | names no snapshot
            POST /api/v1/filters | {"source": "keep;\\nredirect \\"a@example.com\\";"} | line 2
            POST /api/v1/filters/check | {"source": "keep;\\n  misspelled;"} | line 2, column 3
            POST /api/v1/mailboxes | {"mailboxes": [{"address": "a@example.com", "password": "hunter2"}]} | no {SCHEME} prefix
            POST /api/v1/mailboxes | {"mailboxes": hunter2} | not valid JSON at line 1
            GET /api/v1/mailboxes?page=x | '' | next_page
            """)
    void badInputNamesItsCauseAndNoPassword(String request, String body, String expected) throws Exception {
        HttpResponse<String> response = send(request, ADMIN, body);
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(parse(response).path("error").asText()).contains(expected).doesNotContain("hunter2");
    }

    @Test
    void refusesAnOversizedBodyAndFilesOutsideTheConsole() throws Exception {
        assertThat(send("POST /api/v1/filters/test", READER, "x".repeat(3 << 20))
                        .statusCode())
                .isEqualTo(413);
        assertThat(send("GET /console/..%2Fopenapi.yaml", "", "").statusCode()).isEqualTo(404);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream()
                    .write(
                            "GET /healthz HTTP/1.1\r\n\r\nGET /metrics HTTP/1.1\r\n\r\nGET /missing HTTP/1.1\r\nConnection: close\r\n\r\n"
                                    .getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 401", "HTTP/1.1 404");
        }
    }

    @Test
    void refusedAdditionOfANodeKeepsItsAnswerUnderItsKey() throws Exception {
        StatusResponse.Builder status = StatusResponse.newBuilder();
        status.getReportBuilder().getDescriptionBuilder().setRpcAddress("other:2");
        AtomicReference<StatusResponse> response = new AtomicReference<>(status.build());
        network.newServer(new NodeAddress("added", 2))
                .register(NodeMethods.GET_STATUS, _ -> completedFuture(response.get()));
        HttpRequest request = createRequest(
                        "POST /api/v1/cluster/nodes", ADMIN, "{\"name\": \"storage2\", \"rpc_address\": \"added:2\"}")
                .header("Idempotency-Key", "addition")
                .build();
        assertThat(sendUntilAvailable(request).body()).contains("advertises other:2");

        status.getReportBuilder().getDescriptionBuilder().setRpcAddress("added:2");
        response.set(status.build());

        assertThat(sendUntilAvailable(request).body()).contains("conflict", "advertises other:2");
    }

    private static MailboxResponse answerMailboxRequest(MailboxRequest request) {
        ReadEmail read = request.getReadEmail();
        return read.getEmailId() == LARGE_EMAIL_ID.value() && read.getOffset() < LARGE_EMAIL_BYTES
                ? MailboxResponse.newBuilder()
                        .setEmailBytes(ByteString.copyFrom(new byte[read.getLength()]))
                        .build()
                : MailboxResponse.getDefaultInstance();
    }

    private static void waitUntilMemoryIsReleased() throws InterruptedException {
        for (int attempt = 0; attempt < 600 && MemoryBudget.PROCESS.getReservedBytes() > 0; attempt++) {
            Thread.sleep(100);
        }
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    private static <T extends AutoCloseable> T register(T resource) {
        RESOURCES.push(resource);
        return resource;
    }

    private static HttpRequest.Builder createRequest(String methodAndPath, String token, String body) {
        String[] parts = methodAndPath.split(" ", 2);
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + address.getPort() + parts[1]))
                .header("Authorization", "Bearer " + token)
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body));
    }

    private static HttpResponse<String> send(String methodAndPath, String token, String body) throws Exception {
        return sendUntilAvailable(createRequest(methodAndPath, token, body).build());
    }

    /** The node answers 503 until it has created the cluster. */
    private static HttpResponse<String> sendUntilAvailable(HttpRequest request) throws Exception {
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        for (int attempt = 0; attempt < 600 && response.statusCode() == 503; attempt++) {
            Thread.sleep(100);
            response = client.send(request, HttpResponse.BodyHandlers.ofString());
        }
        return response;
    }

    private static JsonNode parse(HttpResponse<String> response) {
        return Json.parseObject(ByteString.copyFromUtf8(response.body()));
    }

    private static final class LeaderlessReplicas implements ShardReplicas {
        @Override
        public RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) {
            return new LocalRaftGroup<>(
                    "shard", initialVoters.getFirst(), new CoordinatorStateMachine(null), Runnable::run);
        }

        @Override
        public void delete(int shard) {
            throw new AssertionError("Shard " + shard + " has not moved");
        }

        @Override
        public Set<Integer> list() {
            return Set.of();
        }
    }
}
