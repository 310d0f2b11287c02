package org.mailrewind.faulttests.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.workload.Frontend;
import org.mailrewind.faulttests.workload.Workload;

/** The operator's side of a cluster: the admin API where timing matters, and otherwise the command line. */
public final class AdminClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path launcher;
    private final Path configurationFile;
    private final List<String> urls = new ArrayList<>();
    private final String token;
    private int urlIndex;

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
        return sendUntilAnswered(path, null);
    }

    /** Repeats the request under one idempotency key until a node answers it. The body has {@code error} on a 409. */
    public JsonNode post(String path, Map<String, ?> body) {
        return sendUntilAnswered(path, JSON.valueToTree(body).toString());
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

    /** Creates mailboxes that all have the workload's password. */
    public void createMailboxes(List<String> addresses) {
        List<Map<String, String>> mailboxes = addresses.stream()
                .map(address -> Map.of("address", address, "password", "{PLAIN}" + Workload.PASSWORD))
                .toList();
        post("/mailboxes", Map.of("mailboxes", mailboxes));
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

    private JsonNode sendUntilAnswered(String path, @Nullable String body) {
        String idempotencyKey = UUID.randomUUID().toString();
        List<JsonNode> answers = new ArrayList<>();
        Waits.waitUntil("an answer to " + path, () -> {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(urls.get(urlIndex) + "/api/v1" + path))
                    .timeout(REQUEST_TIMEOUT)
                    .header("Authorization", "Bearer " + token);
            if (body != null) {
                request.header("Idempotency-Key", idempotencyKey)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body));
            }
            try {
                return answers.add(sendRequest(request.build()));
            } catch (IOException e) {
                urlIndex = (urlIndex + 1) % urls.size();
                throw e;
            }
        });
        return answers.getFirst();
    }

    private JsonNode sendRequest(HttpRequest request) throws IOException {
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
        return JSON.readTree(response.body());
    }
}
