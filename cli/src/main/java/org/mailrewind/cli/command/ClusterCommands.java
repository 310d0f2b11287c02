package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeText;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatList;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.local.ClusterDirectory;
import org.mailrewind.cli.local.ClusterOptions;
import org.mailrewind.cli.local.LocalCluster;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.server.config.NodeConfiguration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Run a local cluster, and manage the nodes of any cluster.")
final class ClusterCommands extends BaseCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A node that answers may learn of a drain a few heartbeats late. */
    private static final int MAX_OUTDATED_POLL_COUNT = 10;

    private static final String NAME_DESCRIPTION = "A node from `cluster status`.";

    @Command(
            name = "up",
            description =
                    "Create or restart a local cluster, one process per node on loopback, and return when it serves mail.")
    void startCluster(
            @Mixin ClusterOptions options,
            @Option(
                            names = "--no-start",
                            description = "Only write the configuration files, to edit them before the first start.")
                    boolean configureOnly,
            @Option(names = "--no-init", description = "Do not run `cluster init`, so that empty nodes wait for it.")
                    boolean skipsInitialization)
            throws IOException, InterruptedException {
        options.findUsageError().ifPresent(message -> {
            throw createUsageError(message);
        });
        ClusterDirectory directory = new ClusterDirectory(getRoot().getClusterPath());
        directory.configureCluster(options);
        LocalCluster cluster = new LocalCluster(directory);
        printResult(
                configureOnly ? cluster.getStatus() : cluster.startAllNodes(!skipsInitialization),
                status -> formatStatus(status) + "\nConsole: " + cluster.getConsoleUrl() + " (token in "
                        + escapeText(directory.getTokenFile().toString()) + ")");
    }

    @Command(
            name = "init",
            description = "Create a new cluster, once every node of cluster.storage_nodes runs. Safe to repeat.")
    void initializeCluster() throws IOException, InterruptedException {
        ObjectNode result = getClient().post(Resource.of("cluster", "init"), Json.createObject());
        String size = formatCount(result.path("storage_node_count").asInt(), "storage node") + " and "
                + formatCount(result.path("shard_count").asInt(), "shard");
        printResult(
                result,
                result.path("created").asBoolean()
                        ? "Created a cluster with " + size + "."
                        : "The cluster exists already, with " + size + ". Nothing was changed.");
    }

    @Command(name = "status", description = "Show the nodes and the health of the shards. Works while nodes are down.")
    void showStatus() throws IOException, InterruptedException {
        printResult(
                isLocal() ? openLocalCluster().getStatus() : getClient().getClusterStatus(),
                ClusterCommands::formatStatus);
    }

    @Command(name = "down", description = "Stop the local nodes and keep their data.")
    void stopCluster() throws IOException, InterruptedException {
        int stoppedCount = openLocalCluster().stopAllNodes();
        printResult(
                Json.createObject().put("stopped", stoppedCount),
                "Stopped " + formatCount(stoppedCount, "node") + ". The data is kept.");
    }

    @Command(name = "start-node", description = "Start a stopped local node, whatever its data directory holds.")
    void startNode(
            @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
            @Option(
                            names = "--wrapper",
                            paramLabel = "COMMAND",
                            description = "Words to put before the node's command, such as 'taskset -c 0-3'.")
                    @Nullable
                    String wrapper)
            throws IOException, InterruptedException {
        long pid = openLocalCluster()
                .startNode(
                        name,
                        wrapper == null ? List.of() : List.of(wrapper.strip().split("\\s+")));
        printResult(Json.createObject().put("name", name).put("pid", pid), name + " is running with pid " + pid + ".");
    }

    @Command(
            name = "stop-node",
            description = "Stop a local node after it has handed over its leaderships or drained its connections.")
    void stopNode(@Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name)
            throws IOException, InterruptedException {
        openLocalCluster().stopNode(name);
        printResult(Json.createObject().put("name", name), name + " is stopped.");
    }

    @Command(
            name = "restart",
            description = "Restart local nodes one at a time, waiting for a healthy cluster before each.")
    void restartNodes(
            @Parameters(paramLabel = "NAME", arity = "0..*", description = "Default: every node.") @Nullable
                    List<String> names)
            throws IOException, InterruptedException {
        LocalCluster cluster = openLocalCluster();
        for (String name : names == null ? cluster.listNodeNames() : names) {
            getErrorOutput().println("Restarting " + escapeText(name));
            cluster.restartNode(name);
        }
        printResult(cluster.waitUntilHealthy(), ClusterCommands::formatStatus);
    }

    @Command(name = "add-node", description = "Add a storage node. Replicas move to it in the background.")
    void addNode(
            @Parameters(
                            paramLabel = "NAME",
                            arity = "0..1",
                            description = "The node's name. Default in a local cluster: the next free one.")
                    @Nullable
                    String name,
            @Option(
                            names = "--address",
                            paramLabel = "HOST:PORT",
                            description = "The rpc address of a running node. Without it, a new local node is started.")
                    @Nullable
                    String address,
            @Option(names = "--zone", paramLabel = "ZONE", description = "The node's rack or availability zone.")
                    @Nullable
                    String zone)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject()
                .put("name", name)
                .put("rpc_address", address)
                .put("zone", zone);
        if (address == null && isLocal()) {
            NodeConfiguration node = openLocalCluster().createStorageNode(name);
            body.put("name", node.name())
                    .put("rpc_address", node.rpc().getAdvertisedAddress().toString());
        } else if (name == null || address == null) {
            throw createUsageError("give the NAME and the --address of the node to add");
        }
        String addedName = body.path("name").asText();
        printResult(
                getClient().post(Resource.of("cluster", "nodes"), body).put("name", addedName),
                "Added " + addedName + ". `cluster status` shows the replicas moving to it.");
    }

    @Command(name = "drain-node", description = "Move every replica off a storage node, and wait until none is left.")
    void drainNode(
            @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
            @Option(names = "--no-wait", description = "Return as soon as the drain has started.") boolean background)
            throws IOException, InterruptedException {
        JsonNode status = getClient().post(Resource.of("cluster", "nodes", name, "drain"), Json.createObject());
        JsonNode node = findNode(status, name);
        int activePollCount = 0;
        double initialReplicaCount = Math.max(1, node.path("replicas").asInt());
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            while (!background
                    && !node.isMissingNode()
                    && !node.path("membership").asText().equals("drained")) {
                activePollCount = node.path("membership").asText().equals("draining") ? 0 : activePollCount + 1;
                if (activePollCount > MAX_OUTDATED_POLL_COUNT) {
                    throw new IOException("`cluster add-node` has ended the drain of " + name);
                }
                int replicaCount = node.path("replicas").asInt();
                progress.update(
                        "draining",
                        1 - replicaCount / initialReplicaCount,
                        formatCount(replicaCount, "replica") + " left");
                Thread.sleep(POLL_INTERVAL);
                status = getClient().get(Resource.of("cluster"));
                node = findNode(status, name);
            }
        }
        printResult(status, ClusterCommands::formatStatus);
    }

    @Command(
            name = "remove-node",
            description =
                    "Forget a drained storage node or a stopped front-end. A local node is stopped; its data stays.")
    void removeNode(@Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name)
            throws IOException, InterruptedException {
        if (isLocal()) {
            openLocalCluster().stopIfFrontend(name);
        }
        ObjectNode status = getClient().delete(Resource.of("cluster", "nodes", name));
        if (isLocal()) {
            openLocalCluster().removeNode(name);
        }
        printResult(status, "Removed " + name + ".");
    }

    @Command(
            name = "resume",
            description =
                    "Restart each leaderless group from its intact majority. Nothing is lost unless a disk was restored from a copy, or a missing node was the survivor of a forced recovery.")
    int resumeGroups() throws IOException, InterruptedException {
        ObjectNode result = getClient().post(Resource.of("cluster", "resume"), Json.createObject());
        printResult(
                result,
                _ -> "Resumed " + formatCount(result.path("resumed").size(), "group") + ".\n"
                        + formatSection("Resumed", result.path("resumed"), "group", "leader")
                        + formatSection("Refused", result.path("refused"), "group", "reason"));
        if (result.path("refused").isEmpty()) {
            return ExitCode.OK;
        }
        getErrorOutput()
                .println(
                        "mailrewind: the refused groups have no leader. Start their nodes, or see `cluster force-recover`.");
        return ExitCode.SOFTWARE;
    }

    @Command(
            name = "force-recover",
            description =
                    "Restart leaderless groups from their most complete reachable replica. Acknowledged writes can be lost.")
    int forceRecover(
            @Option(
                            names = "--group",
                            paramLabel = "GROUP",
                            description =
                                    "A shard number or `coordinator`. Repeatable. Default: every group without a leader or with a conflicting replica.")
                    @Nullable
                    List<String> groups,
            @Option(
                            names = "--from",
                            paramLabel = "NAME",
                            description =
                                    "The node whose replicas to use. Default: for each group, the most current one, even if it is damaged.")
                    @Nullable
                    String nodeName,
            @Option(
                            names = "--accept-data-loss",
                            description =
                                    "Carry it out. Without this, only show the plan, and exit with 1 unless it is empty.")
                    boolean accepted,
            @Option(
                            names = "--accept-single-copy",
                            description =
                                    "Let recovered shards acknowledge writes before they have a second replica. By default they defer them.")
                    boolean acceptsSingleCopy)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject().put("accept_data_loss", accepted).put("from", nodeName);
        if (acceptsSingleCopy) {
            body.put("accept_single_copy", true);
        }
        body.set("groups", Json.createArray(Objects.requireNonNullElse(groups, List.of())));
        ObjectNode plan = getClient().post(Resource.of("cluster", "force-recover"), body);
        printResult(
                plan,
                _ -> formatFields(plan, "applied", "risk")
                        + formatTable(
                                plan.path("groups"),
                                "group",
                                "survivor",
                                "damaged",
                                "lossy",
                                "unreachable",
                                "discarded")
                        + (plan.path("account_changes").isEmpty()
                                ? ""
                                : "\nThese account changes may have been lost; check and repeat them:\n"
                                        + formatTable(plan.path("account_changes"), "address", "change", "time")));
        if (!accepted && !plan.path("groups").isEmpty()) {
            getErrorOutput()
                    .println(
                            "mailrewind: nothing was changed. To proceed, repeat the command with --accept-data-loss.");
            return ExitCode.SOFTWARE;
        }
        return ExitCode.OK;
    }

    private boolean isLocal() {
        return new ClusterDirectory(getRoot().getClusterPath()).containsCluster();
    }

    private LocalCluster openLocalCluster() throws IOException {
        if (!isLocal()) {
            throw new IOException("there is no local cluster at " + getRoot().getClusterPath()
                    + ". Create one with `mailrewind cluster up`, or select its directory with --cluster.");
        }
        return new LocalCluster(new ClusterDirectory(getRoot().getClusterPath()));
    }

    private static JsonNode findNode(JsonNode status, String name) {
        return status.path("nodes")
                .valueStream()
                .filter(node -> node.path("name").asText().equals(name))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private static String formatStatus(JsonNode status) {
        // A single id would read as a count.
        ObjectNode summary = status.deepCopy();
        summary.set("leaderless_shard_ids", status.get("leaderless_shards"));
        summary.set("degraded_shard_ids", status.get("degraded_shards"));
        return formatFields(
                        summary,
                        "healthy",
                        "serving",
                        "shard_count",
                        "feature_level",
                        "coordinator_leader",
                        "leaderless_shard_ids",
                        "degraded_shard_ids",
                        "outbox_entries",
                        "outbox_age_seconds")
                + formatSection(
                        "Storage nodes",
                        selectNodes(status, "storage"),
                        "name",
                        "state",
                        "version",
                        "membership",
                        "zone",
                        "pid",
                        "rpc_address",
                        "admin_port",
                        "replicas",
                        "leaders",
                        "scrub_age_seconds")
                + formatSection(
                        "Front-ends",
                        selectNodes(status, "frontend"),
                        "name",
                        "state",
                        "version",
                        "pid",
                        "host",
                        "imap_port",
                        "smtp_port",
                        "lmtp_port",
                        "sieve_port")
                + formatList("Problems", status.path("problems"))
                + formatList("Warnings", status.path("warnings"));
    }

    private static ArrayNode selectNodes(JsonNode status, String role) {
        return Json.createArray(List.of())
                .addAll(status.path("nodes")
                        .valueStream()
                        .filter(node -> node.path("role").asText().equals(role))
                        .map(ClusterCommands::omitAbsentPorts)
                        .toList());
    }

    /** The API reports port 0 for a listener that a node does not have. */
    private static JsonNode omitAbsentPorts(JsonNode node) {
        JsonNode copy = node.deepCopy();
        copy.properties()
                .removeIf(field ->
                        field.getKey().endsWith("_port") && field.getValue().asInt() == 0);
        return copy;
    }
}
