package org.mailrewind.cli.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.security.ClientTls;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.config.ClientConfiguration;

/**
 * Calls the admin API on whichever storage node answers. Thread-safe.
 *
 * <p>A request that meets a 503, a lost connection or a frozen node is repeated on the next node with the same
 * idempotency key, so it takes effect once. A request has no time limit while its node passes health checks.
 */
public final class AdminClient {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final int RACED_ENDPOINT_COUNT = 3;
    private static final Resource CLUSTER_STATUS = Resource.of("cluster");

    private final HttpClient http;
    private final List<URI> endpoints;
    private final String authorization;
    private final Duration retryTimeout;
    private final UnaryOperator<Resource> addParameters;
    private volatile int endpointIndex;
    private volatile boolean contacted;

    private volatile boolean refusesOldClusters;

    /** Set from the first health checks, and cleared once {@link #checkClusterRelease} has passed. */
    private volatile boolean hasUncheckedOldNode;

    /** Creates a client that retries each request for up to {@code retryTimeout}. */
    public AdminClient(ClientConfiguration configuration, Duration retryTimeout) throws IOException {
        this.retryTimeout = retryTimeout;
        addParameters = UnaryOperator.identity();
        endpoints = configuration.adminUrls().stream().map(URI::create).toList();
        authorization = "Bearer " + SecretFiles.readToken(configuration.tokenFile());
        HttpClient.Builder builder = createHttpBuilder();
        if (configuration.authorityFile() != null) {
            builder.sslContext(ClientTls.createContext(configuration.authorityFile()));
        } else if (endpoints.stream().noneMatch(endpoint -> endpoint.getScheme().equals("https"))) {
            // Initializing a TLS provider and the JDK's trust store takes longer than the request.
            builder.sslContext(createUnusedTlsContext()).sslParameters(new SSLParameters());
        }
        http = builder.build();
        // The JVM's exit waits 300 ms for a selector thread that is still running.
        Runtime.getRuntime().addShutdownHook(new Thread(http::shutdownNow));
    }

    private AdminClient(AdminClient other, UnaryOperator<Resource> addParameters) {
        this.addParameters = addParameters;
        http = other.http;
        endpoints = List.of(other.endpoints.get(other.endpointIndex));
        authorization = other.authorization;
        retryTimeout = other.retryTimeout;
        contacted = true;
    }

    /** Makes each later request, except the cluster's status, fail on a cluster of release 0.3.0 or earlier. */
    public void refuseOldClusters() {
        refusesOldClusters = true;
    }

    /** Returns a client that adds a query parameter to each request, and stays with the node that has answered last. */
    public AdminClient withParameter(String name, String value) {
        return new AdminClient(this, resource -> resource.with(name, value));
    }

    /** Initializes the classes that a first request needs. It opens no connection and reads no configuration. */
    public static void preloadClasses() {
        createHttpBuilder()
                .sslContext(createUnusedTlsContext())
                .sslParameters(new SSLParameters())
                .build()
                .shutdownNow();
        createIdempotencyKey();
    }

    public ObjectNode get(Resource resource) throws IOException, InterruptedException {
        return Json.parseObject(download(resource));
    }

    /** Prefers an upgraded node's answer: one of an earlier release does not name the nodes that an upgrade waits for. */
    public ObjectNode getClusterStatus() throws IOException, InterruptedException {
        ObjectNode status = get(CLUSTER_STATUS);
        for (int askedCount = 1;
                askedCount < endpoints.size()
                        && status.path("supported_feature_level").asInt() < FeatureLevel.LATEST.getNumber();
                askedCount++) {
            int nextIndex = (endpointIndex + 1) % endpoints.size();
            endpointIndex = nextIndex;
            status = get(CLUSTER_STATUS);
        }
        return status;
    }

    /**
     * Waits for the retry timeout until the cluster has this release's feature level. Upgraded nodes refuse {@code
     * feature} before that, and a retry would then reach a node of the earlier release, which accepts it.
     */
    public void waitForUpgrade(String feature) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        while (!isUpgradeFinished()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw createUnavailableError(FeatureLevel.describeUpgradeRefusal(feature));
            }
            Thread.sleep(PROBE_INTERVAL);
        }
    }

    private boolean isUpgradeFinished() throws IOException, InterruptedException {
        // A survey waits for every node. A node of an earlier release ignores the parameter.
        try {
            ObjectNode status = get(CLUSTER_STATUS.with("survey", "false"));
            return status.path("feature_level").asInt() >= FeatureLevel.LATEST.getNumber();
        } catch (ApiException e) {
            // A helpdesk token cannot read the cluster's status. A node of an earlier release omits `feature_level`
            // here.
            if (e.getBody().path("code").asText().equals("forbidden")) {
                return get(Resource.of("identity")).path("feature_level").asInt() >= FeatureLevel.LATEST.getNumber();
            }
            throw e;
        }
    }

    /** Receives the pages of a listing, in order. */
    public interface PageConsumer {
        void accept(ArrayNode items) throws IOException, InterruptedException;
    }

    /** Follows {@code next_page}, and passes on each array {@code field} while the next page is being read. */
    public void readPages(Resource resource, String field, PageConsumer consumer)
            throws IOException, InterruptedException {
        readPages(resource, field, consumer, _ -> {});
    }

    /** Also passes on the field {@code progress} after each page but the last, if the listing has it. */
    public void readPages(Resource resource, String field, PageConsumer consumer, DoubleConsumer progress)
            throws IOException, InterruptedException {
        byte[] page = download(resource);
        for (String token = Json.findText(page, "next_page"); token != null; token = Json.findText(page, "next_page")) {
            Resource nextResource = resource.with("page", token);
            FutureTask<byte[]> nextPage = new FutureTask<>(() -> download(nextResource));
            Thread.startVirtualThread(nextPage);
            ObjectNode parsed = Json.parseObject(page);
            consumer.accept(parsed.withArrayProperty(field));
            if (parsed.has("progress")) {
                progress.accept(parsed.path("progress").asDouble());
            }
            page = awaitResult(nextPage);
        }
        consumer.accept(Json.parseObject(page).withArrayProperty(field));
    }

    /** Returns an object whose array {@code field} holds the items of all pages. */
    public ObjectNode getAllPages(Resource resource, String field) throws IOException, InterruptedException {
        ObjectNode result = Json.createObject();
        readPages(resource, field, result.putArray(field)::addAll);
        return result;
    }

    /** Waits for a task that makes requests, and throws its failure unwrapped. */
    public static <T> T awaitResult(Future<T> task) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    public ObjectNode post(Resource resource, ObjectNode body) throws IOException, InterruptedException {
        return send("POST", resource, body);
    }

    public ObjectNode delete(Resource resource) throws IOException, InterruptedException {
        return send("DELETE", resource, Json.createObject());
    }

    /** Sends {@code body} without its null fields. */
    public ObjectNode send(String method, Resource resource, ObjectNode body) throws IOException, InterruptedException {
        BodyPublisher publisher = BodyPublishers.ofString(Json.removeNulls(body).toString());
        return Json.parseObject(exchange(method, resource, "application/json", publisher));
    }

    public ObjectNode uploadEmail(Resource resource, byte[] email) throws IOException, InterruptedException {
        return Json.parseObject(exchange("POST", resource, "message/rfc822", BodyPublishers.ofByteArray(email)));
    }

    public byte[] download(Resource resource) throws IOException, InterruptedException {
        return exchange("GET", resource, null, BodyPublishers.noBody());
    }

    /** Completes with whether {@code url}, a health or readiness endpoint, answers 200 in time. */
    public CompletableFuture<Boolean> probeEndpoint(URI url) {
        return sendProbe(url).handle((response, failure) -> failure == null && response.statusCode() == 200);
    }

    private CompletableFuture<HttpResponse<Void>> sendProbe(URI url) {
        return http.sendAsync(HttpRequest.newBuilder(url).timeout(PROBE_TIMEOUT).build(), BodyHandlers.discarding());
    }

    /**
     * Refuses a cluster below {@link FeatureLevel#MIN_SERVING} on an earlier release, whose nodes would ignore options.
     * One node decides, because this release never joins such a cluster.
     */
    private void checkClusterRelease(URI endpoint) throws IOException, InterruptedException {
        HttpResponse<byte[]> response;
        try {
            response = awaitResponse(HttpRequest.newBuilder(endpoint.resolve(CLUSTER_STATUS.target()))
                    .header("Authorization", authorization)
                    .build());
        } catch (ExecutionException e) {
            // The caller's own request reports the outage, or reaches another node.
            return;
        }
        if (response.statusCode() == 200
                && Json.parseObject(response.body()).path("feature_level").asInt()
                        < FeatureLevel.MIN_SERVING.getNumber()) {
            throw new IOException("the cluster has the feature level of release 0.3.0 or earlier; use the command line"
                    + " of its own release until it is upgraded. " + FeatureLevel.UPGRADE_PATHS);
        }
        hasUncheckedOldNode = false;
    }

    private byte[] exchange(String method, Resource resource, @Nullable String contentType, BodyPublisher body)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .method(method, body)
                .header("Authorization", authorization)
                .header("Client-Session", ClientSession.ID)
                .header("Idempotency-Key", createIdempotencyKey());
        if (contentType != null) {
            request.header("Content-Type", contentType);
        }
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        int firstIndex = contacted ? endpointIndex : findResponsiveEndpoint();
        if (refusesOldClusters && hasUncheckedOldNode && !resource.equals(CLUSTER_STATUS)) {
            checkClusterRelease(endpoints.get(firstIndex));
        }
        IOException lastFailure = null;
        for (int attempt = 0; ; attempt++) {
            int index = (firstIndex + attempt) % endpoints.size();
            URI endpoint = endpoints.get(index);
            try {
                HttpResponse<byte[]> response = awaitResponse(request.uri(
                                endpoint.resolve(addParameters.apply(resource).target()))
                        .build());
                contacted = true;
                if (response.statusCode() == 200) {
                    endpointIndex = index;
                    return response.body();
                }
                ApiException error = parseError(response);
                if (isUnknownToNode(method, error)) {
                    lastFailure = createUnavailableError(endpoint + " runs an earlier release, which lacks this command"
                            + " or option; try again after its upgrade (" + error.getMessage() + ")");
                } else if (response.statusCode() == 503) {
                    lastFailure = error;
                } else {
                    throw error;
                }
            } catch (ExecutionException e) {
                // An explanation from the cluster is more useful than another node's connection error.
                lastFailure = lastFailure instanceof ApiException ? lastFailure : describeFailure(endpoint, e);
                contacted |=
                        !(e.getCause() instanceof ConnectException || e.getCause() instanceof SSLHandshakeException);
            }
            if (attempt + 1 >= endpoints.size()) {
                // If every node refuses the very first connection, the cluster is stopped and waiting is useless.
                if (!contacted || System.nanoTime() - deadlineNanos >= 0) {
                    throw lastFailure;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** Returns whether the first node to answer a health check runs release 0.4.0 or earlier, or none answers. */
    public boolean reachesOldNode() {
        findResponsiveEndpoint();
        return hasUncheckedOldNode;
    }

    /** Races a few nodes' health checks, so that one frozen node does not delay every command. */
    private int findResponsiveEndpoint() {
        record Answer(int index, boolean isOldNode) {}
        CompletableFuture<Answer> first = new CompletableFuture<>();
        CompletableFuture<?>[] probes = IntStream.range(0, Math.min(endpoints.size(), RACED_ENDPOINT_COUNT))
                .mapToObj(index -> sendProbe(endpoints.get(index).resolve("/healthz"))
                        .handle((response, failure) -> failure == null
                                && response.statusCode() == 200
                                && first.complete(new Answer(index, isFromOldNode(response)))))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(probes).thenRun(() -> first.complete(new Answer(0, true)));
        Answer answer = first.join();
        hasUncheckedOldNode = answer.isOldNode();
        return answer.index();
    }

    /** From release 0.5.0 on, the type of a health check's answer has the parameter {@code level}. */
    private static boolean isFromOldNode(HttpResponse<Void> healthResponse) {
        return healthResponse
                .headers()
                .firstValue("Content-Type")
                .filter(type -> !type.contains("level="))
                .isPresent();
    }

    /** A node of release 0.4.0 answers so to a later route or field, and has then changed nothing. */
    private static boolean isUnknownToNode(String method, ApiException error) {
        String message = error.getBody().path("error").asText();
        return message.startsWith("there is no " + method + " /") || message.startsWith("unknown field '");
    }

    private static ApiException createUnavailableError(String message) {
        return new ApiException(Json.createObject().put("error", message).put("code", "unavailable"));
    }

    private HttpResponse<byte[]> awaitResponse(HttpRequest request) throws ExecutionException, InterruptedException {
        CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request, BodyHandlers.ofByteArray());
        while (true) {
            try {
                return response.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                CompletableFuture<Boolean> alive = probeEndpoint(request.uri().resolve("/healthz"));
                CompletableFuture.anyOf(alive, response).get();
                if (!response.isDone() && !alive.get()) {
                    response.cancel(true);
                    throw new ExecutionException("no response", e);
                }
            }
        }
    }

    private static IOException describeFailure(URI endpoint, ExecutionException failure) {
        String cause = switch (failure.getCause()) {
            case ConnectException _ -> "cannot connect";
            case IOException e -> e.toString();
            case null, default -> "no response";
        };
        return new IOException(
                "no storage node answers (" + endpoint + ": " + cause
                        + "). Check `mailrewind cluster status`; `mailrewind cluster up` starts a local cluster.",
                failure);
    }

    private static ApiException parseError(HttpResponse<byte[]> response) {
        try {
            return new ApiException(Json.parseObject(response.body()));
        } catch (IOException e) {
            return new ApiException(Json.createObject()
                    .put(
                            "error",
                            response.uri() + " answered with HTTP status " + response.statusCode()
                                    + "; check that admin_urls names storage nodes"));
        }
    }

    private static HttpClient.Builder createHttpBuilder() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(PROBE_TIMEOUT);
    }

    private static String createIdempotencyKey() {
        return UUID.randomUUID().toString();
    }

    private static SSLContext createUnusedTlsContext() {
        return new SSLContext(null, null, "none") {};
    }
}
