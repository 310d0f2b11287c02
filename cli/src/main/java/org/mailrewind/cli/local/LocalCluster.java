package org.mailrewind.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.server.config.ClientConfiguration;
import org.mailrewind.server.config.ClusterSettings.StorageNodeEntry;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.ListenerSettings;
import org.mailrewind.server.config.NodeConfiguration;
import org.mailrewind.server.config.NodeConfiguration.Role;

/** Starts, stops and inspects the nodes of a {@link ClusterDirectory}. */
public final class LocalCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    /** How long to wait for a state that other nodes being down may prevent. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration INITIALIZATION_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int LOG_TAIL_LINES = 10;

    private interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private final ClusterDirectory directory;
    private final NodeProcesses processes;
    private final ClientConfiguration clientConfiguration;
    private final AdminClient client;
    private final Map<String, NodeConfiguration> nodes = new LinkedHashMap<>();
    private final Map<String, Process> startedProcesses = new HashMap<>();

    public LocalCluster(ClusterDirectory directory) throws IOException {
        this.directory = directory;
        processes = new NodeProcesses(directory);
        clientConfiguration = ConfigurationReader.readFile(directory.getClientFile(), ClientConfiguration.class);
        client = new AdminClient(clientConfiguration, Duration.ZERO);
        directory.readNodes().forEach(node -> nodes.put(node.name(), node));
    }

    public List<String> listNodeNames() {
        return List.copyOf(nodes.keySet());
    }

    public URI getConsoleUrl() {
        return nodes.values().iterator().next().getAdminUrl();
    }

    /**
     * Starts the stopped nodes and returns the status once mail is served. If a node exits, it stops them again.
     *
     * @param initializes whether to create the cluster if no node has one. Otherwise such nodes are left waiting.
     */
    public JsonNode startAllNodes(boolean initializes) throws IOException, InterruptedException {
        Map<String, ProcessHandle> running = processes.findProcesses();
        try {
            for (String name : nodes.keySet()) {
                if (!running.containsKey(name)) {
                    startedProcesses.put(name, processes.startProcess(name, List.of()));
                }
            }
            if (!waitUntil(START_TIMEOUT, () -> probeAllNodes("/healthz"))) {
                throw createTimeoutError("start");
            }
            if (awaitsInitialization()) {
                if (!initializes) {
                    return getStatus();
                }
                new AdminClient(clientConfiguration, INITIALIZATION_TIMEOUT)
                        .post(Resource.of("cluster", "init"), Json.createObject());
            }
            if (!waitUntil(START_TIMEOUT, this::isServing)) {
                throw createTimeoutError("serve mail");
            }
            waitUntil(SETTLE_TIMEOUT, this::isHealthy);
        } catch (NodeExitException e) {
            NodeProcesses.stopProcesses(
                    startedProcesses.values().stream().map(Process::toHandle).toList());
            throw e;
        }
        return getStatus();
    }

    /** Starts a node unless it runs, and returns its pid once it answers. It may still be catching up. */
    public long startNode(String name, List<String> wrapper) throws IOException, InterruptedException {
        NodeConfiguration node = getNode(name);
        if (!processes.findProcesses().containsKey(name)) {
            startedProcesses.put(name, processes.startProcess(name, wrapper));
        }
        boolean answering = waitUntil(
                startedProcesses.containsKey(name) ? START_TIMEOUT : SETTLE_TIMEOUT,
                () -> probeNode(node, "/healthz").join());
        if (answering && node.role() == Role.FRONTEND) {
            waitUntil(SETTLE_TIMEOUT, () -> probeNode(node, "/readyz").join());
        }
        ProcessHandle process = processes.findProcesses().get(name);
        if (!answering || process == null) {
            throw new IOException(name + " does not answer; read " + directory.getLogFile(name));
        }
        return process.pid();
    }

    public void stopNode(String name) throws IOException, InterruptedException {
        ProcessHandle process = processes.findProcesses().get(getNode(name).name());
        startedProcesses.remove(name);
        if (process != null) {
            NodeProcesses.stopProcesses(List.of(process));
        }
    }

    /** Stops the front-ends first, so that their commands in progress complete. Returns the number of nodes stopped. */
    public int stopAllNodes() throws IOException, InterruptedException {
        Map<String, ProcessHandle> running = processes.findProcesses();
        NodeProcesses.stopProcesses(nodes.values().stream()
                .filter(node -> node.role() == Role.FRONTEND && running.containsKey(node.name()))
                .map(node -> running.get(node.name()))
                .toList());
        NodeProcesses.stopProcesses(running.values());
        return running.size();
    }

    /** Waits until the cluster can spare the node, then stops and starts it. */
    public void restartNode(String name) throws IOException, InterruptedException {
        if (processes.findProcesses().containsKey(getNode(name).name())) {
            if (!waitUntil(START_TIMEOUT, () -> canSpareNode(fetchStatus(), name))) {
                throw createTimeoutError("become healthy");
            }
            stopNode(name);
        }
        startNode(name, List.of());
    }

    /** A running front-end counts as down if the cluster refuses its release, and the cluster stays unhealthy until its restart. */
    private static boolean canSpareNode(JsonNode status, String name) {
        return status.path("healthy").asBoolean()
                || (status.path("serving").asBoolean()
                        && status.path("nodes")
                                .valueStream()
                                .anyMatch(node -> node.path("name").asText().equals(name)
                                        && node.path("role").asText().equals("frontend")
                                        && node.path("state").asText().equals("down")));
    }

    /** Returns the first healthy status. A later one could fall into the transfer of a leadership. */
    public JsonNode waitUntilHealthy() throws IOException, InterruptedException {
        AtomicReference<JsonNode> status = new AtomicReference<>();
        if (!waitUntil(START_TIMEOUT, () -> {
            JsonNode current = getStatus();
            status.set(current);
            return current.path("healthy").asBoolean();
        })) {
            throw createTimeoutError("become healthy");
        }
        return Objects.requireNonNull(status.get());
    }

    /**
     * Configures and starts a storage node, which is not yet a member of the cluster. A node that was created alone is
     * restarted with the new one as a seed, so that it never creates the cluster again. It then waits for that seed.
     */
    public NodeConfiguration createStorageNode(@Nullable String name) throws IOException, InterruptedException {
        NodeConfiguration node =
                name != null && nodes.containsKey(name) ? getNode(name) : directory.addStorageNode(name);
        nodes.put(node.name(), node);
        startNode(node.name(), List.of());
        NodeConfiguration first = nodes.values().iterator().next();
        List<StorageNodeEntry> seeds = first.cluster().storageNodes();
        if (seeds.size() == 1 && seeds.getFirst().name().equals(first.name()) && !first.equals(node)) {
            directory.addSeed(first.name(), node);
            restartNode(first.name());
        }
        return node;
    }

    /** Stops a node and deletes its configuration, if it is local. */
    public void removeNode(String name) throws IOException, InterruptedException {
        if (nodes.containsKey(name)) {
            stopNode(name);
            directory.removeNode(name);
        }
    }

    /** A running front-end would register again after its removal. */
    public void stopIfFrontend(String name) throws IOException, InterruptedException {
        NodeConfiguration node = nodes.get(name);
        if (node != null && node.role() == NodeConfiguration.Role.FRONTEND) {
            stopNode(name);
        }
    }

    /** Returns the cluster's own status, completed with what this machine knows of each node. */
    public ObjectNode getStatus() throws IOException, InterruptedException {
        Map<String, ProcessHandle> running = processes.findProcesses();
        Map<String, CompletableFuture<Boolean>> probes = new HashMap<>();
        nodes.values().stream()
                .filter(node -> running.containsKey(node.name()))
                .forEach(node -> probes.put(node.name(), probeNode(node, "/healthz")));
        ObjectNode status = fetchStatus();
        Map<String, ObjectNode> reported = new LinkedHashMap<>();
        status.path("nodes").forEach(node -> reported.put(node.path("name").asText(), (ObjectNode) node));
        status.putArray("nodes");
        for (NodeConfiguration node : nodes.values()) {
            ObjectNode entry = describeNode(node, reported.remove(node.name()));
            ProcessHandle process = running.get(node.name());
            CompletableFuture<Boolean> probe = probes.get(node.name());
            entry.put("state", probe != null && probe.join() ? "up" : "down")
                    .put("pid", process == null ? null : process.pid());
            status.withArrayProperty("nodes").add(entry);
        }
        status.withArrayProperty("nodes").addAll(reported.values());
        return status;
    }

    private static ObjectNode describeNode(NodeConfiguration node, @Nullable ObjectNode reported) {
        ObjectNode entry = (reported == null ? Json.createObject() : reported)
                .put("name", node.name())
                .put("role", node.role() == Role.STORAGE ? "storage" : "frontend")
                .put("host", node.admin().listen().host())
                .put("data_directory", node.dataDirectory().toString())
                .put("admin_port", node.admin().listen().port());
        if (node.role() == Role.STORAGE) {
            entry.put("rpc_port", node.rpc().listen().port())
                    .put("rpc_address", node.rpc().getAdvertisedAddress().toString());
        }
        for (ListenerSettings listener : node.listeners().reversed()) {
            entry.put(listener.getServiceName() + "_port", listener.listen().port());
        }
        return entry;
    }

    private ObjectNode fetchStatus() throws InterruptedException {
        try {
            return client.getClusterStatus();
        } catch (IOException e) {
            ObjectNode status = Json.createObject().put("healthy", false).put("serving", false);
            status.putArray("warnings");
            status.putArray("problems")
                    .add(
                            e instanceof ApiException
                                    ? e.getMessage()
                                    : "No storage node answers. `mailrewind cluster up` starts the nodes.");
            return status;
        }
    }

    /** A node refuses its status as unavailable only while it has no topology, and the client asks each node. */
    private boolean awaitsInitialization() throws IOException, InterruptedException {
        try {
            client.get(Resource.of("cluster"));
            return false;
        } catch (ApiException e) {
            return e.getBody().path("code").asText().equals("unavailable");
        }
    }

    private boolean isServing() throws InterruptedException {
        return probeAllNodes("/readyz") && fetchStatus().path("serving").asBoolean();
    }

    /** Returns whether every storage node is alive, and every front-end passes {@code frontendPath}. */
    private boolean probeAllNodes(String frontendPath) {
        List<CompletableFuture<Boolean>> probes = nodes.values().stream()
                .map(node -> probeNode(node, node.role() == Role.FRONTEND ? frontendPath : "/healthz"))
                .toList();
        return probes.stream().allMatch(CompletableFuture::join);
    }

    private boolean isHealthy() throws InterruptedException {
        return fetchStatus().path("healthy").asBoolean();
    }

    private CompletableFuture<Boolean> probeNode(NodeConfiguration node, String path) {
        return client.probeEndpoint(node.getAdminUrl().resolve(path));
    }

    private NodeConfiguration getNode(String name) throws IOException {
        NodeConfiguration node = nodes.get(name);
        if (node == null) {
            throw new IOException(
                    "the local cluster has no node '" + name + "'; its nodes are " + String.join(", ", nodes.keySet()));
        }
        return node;
    }

    /** Returns false after {@code timeout}, and fails as soon as a process started by this command exits. */
    private boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.isMet()) {
            for (Map.Entry<String, Process> started : startedProcesses.entrySet()) {
                if (!started.getValue().isAlive()) {
                    throw createExitError(started.getKey(), started.getValue().exitValue());
                }
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private NodeExitException createExitError(String name, int exitStatus) throws IOException {
        List<String> lines = new String(Files.readAllBytes(directory.getLogFile(name)), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return new NodeExitException(name + " exited with status " + exitStatus + ". The end of "
                + directory.getLogFile(name) + ":\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
    }

    private IOException createTimeoutError(String goal) throws InterruptedException {
        return new IOException("the cluster did not " + goal + " within " + START_TIMEOUT.toMinutes()
                + " minutes. The logs are in " + directory.path().resolve("logs") + ".\n"
                + String.join("\n", Json.listStrings(fetchStatus().path("problems"))));
    }

    private static final class NodeExitException extends IOException {
        private static final long serialVersionUID = 1;

        NodeExitException(String message) {
            super(message);
        }
    }
}
