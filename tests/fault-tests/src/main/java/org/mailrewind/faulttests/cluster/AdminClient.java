package org.mailrewind.faulttests.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;

/** The operator's side of a cluster: the admin API where timing matters, and otherwise the command line. */
public final class AdminClient {
    public static final String INITIAL_PASSWORD = "fault-test-password";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration METRICS_TIMEOUT = Duration.ofMillis(500);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path launcher;
    private final Path configurationFile;
    private final List<String> urls = new ArrayList<>();
    private final String token;
    private volatile int urlIndex;

    /** @param cluster a client configuration file without TLS, or a local cluster's directory */
    public AdminClient(Path launcher, Path cluster) throws IOException {
        this.launcher = launcher;
        configurationFile = Files.isDirectory(cluster) ? cluster.resolve("client.yaml") : cluster;
        JsonNode configuration = new YAMLMapper().readTree(configurationFile.toFile());
        configuration.required("admin_urls").forEach(url -> urls.add(url.asText()));
        token = Files.readString(configurationFile.resolveSibling(
                        configuration.required("token_file").asText()))
                .strip();
    }

    public JsonNode get(String path) {
        return sendUntilAnswered("GET", path, null);
    }

    public JsonNode delete(String path) {
        return sendUntilAnswered("DELETE", path, null);
    }

    /** Returns a counter of the node at {@code url}, or nothing if the node does not answer or lacks it. */
    OptionalLong readCounter(String url, String name) {
        try {
            String metrics = sendRequest(
                    buildRequest(url + "/metrics").timeout(METRICS_TIMEOUT).build());
            return metrics.lines()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }

    /** Repeats the request under one idempotency key until a node answers it. The body has {@code error} on a 409. */
    public JsonNode post(String path, Map<String, ?> body) {
        return sendUntilAnswered("POST", path, JSON.valueToTree(body).toString());
    }

    /** As {@link #post}. */
    public JsonNode patch(String path, Map<String, ?> body) {
        return sendUntilAnswered("PATCH", path, JSON.valueToTree(body).toString());
    }

    /** As {@link #post}. */
    public JsonNode put(String path, Map<String, ?> body) {
        return sendUntilAnswered("PUT", path, JSON.valueToTree(body).toString());
    }

    /** Starts one attempt of a request on {@code node}, and completes with the response's body whatever its status. */
    public CompletableFuture<JsonNode> startAttempt(
            Node node, String idempotencyKey, String method, String path, Map<String, ?> body) {
        String url = urls.stream()
                .filter(candidate -> node.getHost().equals(URI.create(candidate).getHost()))
                .findFirst()
                .orElseThrow();
        HttpRequest request = buildApiRequest(
                        url,
                        idempotencyKey,
                        method,
                        path,
                        JSON.valueToTree(body).toString())
                .timeout(Waits.TIMEOUT)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(response -> {
            try {
                return JSON.readTree(response.body());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    public String runCommand(String... arguments) throws IOException {
        return Programs.runProgram(buildCommand(arguments).toArray());
    }

    public Process startCommand(String... arguments) throws IOException {
        return new ProcessBuilder(buildCommand(arguments))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Returns a hash that is cheap to verify. */
    public static String hashPassword(String password) {
        byte[] salt = "salt".getBytes(UTF_8);
        byte[] digest = Digests.computeSha256((password + "salt").getBytes(UTF_8));
        return "{SSHA256}"
                + Base64.getEncoder()
                        .encodeToString(ByteBuffer.allocate(digest.length + salt.length)
                                .put(digest)
                                .put(salt)
                                .array());
    }

    /** Creates mailboxes that all have the workload's password. */
    public void createMailboxes(List<String> addresses) {
        String password = hashPassword(INITIAL_PASSWORD);
        List<Map<String, String>> mailboxes = addresses.stream()
                .map(address -> Map.of("address", address, "password", password))
                .toList();
        post("/mailboxes", Map.of("mailboxes", mailboxes));
    }

    /** Creates mailboxes in {@code domain} until each shard has one, and returns one address per shard. */
    public Map<Integer, String> createMailboxPerShard(String domain) {
        Map<Integer, String> addressesByShard = new TreeMap<>();
        int shardCount = get("/cluster").required("shard_count").asInt();
        for (int index = 0; addressesByShard.size() < shardCount; index++) {
            String address = "user" + index + "@" + domain;
            createMailboxes(List.of(address));
            addressesByShard.putIfAbsent(
                    get("/mailboxes/" + address).required("shard").asInt(), address);
        }
        return addressesByShard;
    }

    /** Waits for the end of the operation that {@code response} has started, and returns its id. */
    public String awaitOperation(JsonNode response) {
        if (response.has("code")) {
            throw new ViolationException(Promise.SERVICE_RESUMES, "an operation was refused: " + response);
        }
        String id = response.required("operation_id").asText();
        Waits.waitUntil("the end of " + id, () -> {
            JsonNode operation = get("/operations/" + id + "?wait_ms=1000");
            return !operation.required("running").asBoolean();
        });
        return id;
    }

    /** Release 0.1.0 has level 1, and does not report it. */
    public int getFeatureLevel() {
        return get("/cluster").path("feature_level").asInt(1);
    }

    public List<Frontend> listFrontends() {
        return get("/cluster")
                .required("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals("frontend"))
                .map(node -> new Frontend(
                        node.required("name").asText(),
                        node.required("host").asText(),
                        node.required("imap_port").asInt(),
                        node.required("smtp_port").asInt(),
                        node.required("lmtp_port").asInt()))
                .toList();
    }

    /** Throws an {@link IOException} with the cluster's problems unless it is healthy. */
    public boolean requireHealthy() throws IOException {
        JsonNode status = get("/cluster");
        if (status.path("warnings").toString().contains("checksum mismatch")) {
            throw new ViolationException(
                    Promise.REPLICAS_AGREE, status.path("warnings").toString());
        }
        if (!status.required("healthy").asBoolean()
                || status.required("moving_shards").asInt() > 0) {
            throw new IOException("not healthy: " + status);
        }
        return true;
    }

    private List<String> buildCommand(String... arguments) {
        return Stream.concat(
                        Stream.of(launcher.toString(), "--cluster", configurationFile.toString()), Stream.of(arguments))
                .toList();
    }

    private JsonNode sendUntilAnswered(String method, String path, @Nullable String body) {
        String idempotencyKey = UUID.randomUUID().toString();
        List<JsonNode> answers = new ArrayList<>();
        Waits.waitUntil("an answer to " + path, () -> {
            int index = urlIndex;
            HttpRequest.Builder request = buildApiRequest(urls.get(index), idempotencyKey, method, path, body)
                    .timeout(REQUEST_TIMEOUT);
            try {
                return answers.add(JSON.readTree(sendRequest(request.build())));
            } catch (IOException e) {
                urlIndex = (index + 1) % urls.size();
                throw e;
            }
        });
        return answers.getFirst();
    }

    private HttpRequest.Builder buildApiRequest(
            String url, String idempotencyKey, String method, String path, @Nullable String body) {
        HttpRequest.Builder request = buildRequest(url + "/api/v1" + path)
                .method(
                        method,
                        body == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofString(body));
        return method.equals("GET")
                ? request
                : request.header("Idempotency-Key", idempotencyKey).header("Content-Type", "application/json");
    }

    private HttpRequest.Builder buildRequest(String url) {
        return HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + token);
    }

    private String sendRequest(HttpRequest request) throws IOException {
        HttpResponse<String> response;
        try {
            response = http.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
        if (response.statusCode() == 503) {
            throw new IOException(request + " got 503: " + response.body());
        }
        if (response.statusCode() >= 300 && response.statusCode() != 409) {
            throw new IllegalStateException(request + " got " + response.statusCode() + ": " + response.body());
        }
        return response.body();
    }
}
