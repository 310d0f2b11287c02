package org.mailrewind.faulttests.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes share one machine but no network stack or file system. It must be created inside the private
 * namespaces of {@code tests/fault-tests/run}, whose end removes every process, mount and interface.
 */
public final class Sandbox {
    public static final int RPC_PORT = 7100;
    public static final int LMTP_PORT = 1024;
    public static final int MANAGESIEVE_PORT = 4190;

    /** A second address of the clients' side, for the writes that an undo cancels. */
    public static final String INTRUDER_HOST = "192.0.2.253";

    /** A third address, for a second intruder whose undos overlap those of the first. */
    public static final String SECOND_INTRUDER_HOST = "192.0.2.252";

    /** A fourth address, for changes of users' scripts that an undo cancels. */
    public static final String HIJACKER_HOST = "192.0.2.251";

    static final String BRIDGE = "cluster";

    /** TEST-NET-1 (RFC 5737). The namespace has no route to any other network. */
    private static final String NETWORK = "192.0.2.";

    private static final Path DIRECTORY = Path.of("/run/fault-tests");
    public static final Path BACKUP_DIRECTORY = DIRECTORY.resolve("backup");
    public static final Path BACKUP_KEY_FILE = DIRECTORY.resolve("backup.key");
    private static final int RELAY_PORT = 2525;
    private static final int FRONTEND_COUNT = 2;
    private static final int SHARDS_PER_NODE = 3;

    private final Path launcher;
    private final Path logDirectory;
    private final int initialNodeCount;
    private final boolean hasBackup;
    private final List<Node> storageNodes = new ArrayList<>();
    private final List<Node> frontends = new ArrayList<>();
    private final @Nullable InetSocketAddress relayAddress;
    private Path newNodeLauncher;
    private int lastStorageNumber;

    /** Nodes run {@code initialLauncher} until {@link #startUpgraded} switches them to {@code launcher}. */
    public Sandbox(Path initialLauncher, Path launcher, Path logDirectory, int storageNodeCount, boolean hasBackup)
            throws IOException {
        if (!System.getenv().containsKey("FAULT_TESTS_SANDBOX")) {
            throw new IllegalStateException("A sandbox needs private namespaces; start it with tests/fault-tests/run");
        }
        this.launcher = launcher;
        newNodeLauncher = initialLauncher;
        relayAddress = initialLauncher.equals(launcher) ? new InetSocketAddress(NETWORK + "254", RELAY_PORT) : null;
        this.logDirectory = logDirectory;
        this.hasBackup = hasBackup;
        initialNodeCount = storageNodeCount;
        Programs.runProgram("ip", "link", "set", "lo", "up");
        Programs.runProgram("ip", "link", "add", "name", BRIDGE, "up", "type", "bridge");
        Programs.runProgram("ip", "address", "add", NETWORK + "254/24", "dev", BRIDGE);
        Programs.runProgram("ip", "address", "add", INTRUDER_HOST + "/24", "dev", BRIDGE);
        Programs.runProgram("ip", "address", "add", SECOND_INTRUDER_HOST + "/24", "dev", BRIDGE);
        Programs.runProgram("ip", "address", "add", HIJACKER_HOST + "/24", "dev", BRIDGE);
        Files.createDirectories(BACKUP_DIRECTORY);
        if (hasBackup) {
            Programs.runProgram(launcher, "token", "create", BACKUP_KEY_FILE);
        }
        Files.writeString(DIRECTORY.resolve("secret"), UUID.randomUUID().toString());
        Files.writeString(DIRECTORY.resolve("token"), UUID.randomUUID().toString());
        StringBuilder client = new StringBuilder("token_file: token\nadmin_urls:\n");
        for (int index = 0; index < storageNodeCount; index++) {
            client.append("  - http://").append(startStorageNode().getHost()).append(":7101\n");
        }
        Files.writeString(getClientFile(), client);
        // Earlier releases have neither a relay nor this protocol.
        String sieveListener =
                relayAddress == null ? "" : "  - {protocol: managesieve, listen: \"HOST:" + MANAGESIEVE_PORT + "\"}\n";
        for (int number = 1; number <= FRONTEND_COUNT; number++) {
            frontends.add(startNode("frontend" + number, NETWORK + (240 + number), """
                    role: frontend
                    listeners:
                      - {protocol: imap, listen: "HOST:1143"}
                      - {protocol: smtp, listen: "HOST:1025"}
                      - {protocol: lmtp, listen: "HOST:1024"}
                    """ + sieveListener));
        }
        // Releases before 0.4.0 create the cluster by themselves.
        if (Programs.runProgram(initialLauncher, "cluster", "--help").contains(" init ")) {
            new AdminClient(initialLauncher, getClientFile()).post("/cluster/init", Map.of());
        }
    }

    /** Returns null if the cluster starts on an earlier release, which has no relay setting. */
    public @Nullable InetSocketAddress getRelayAddress() {
        return relayAddress;
    }

    public Path getClientFile() {
        return DIRECTORY.resolve("client.yaml");
    }

    public int getInitialNodeCount() {
        return initialNodeCount;
    }

    public List<Node> getStorageNodes() {
        return List.copyOf(storageNodes);
    }

    public List<Node> getFrontends() {
        return List.copyOf(frontends);
    }

    public List<Node> getNodes() {
        return Stream.concat(storageNodes.stream(), frontends.stream()).toList();
    }

    /** Starts one more storage process. Beyond the initial ones, it waits for {@code cluster add-node}. */
    public Node startStorageNode() throws IOException {
        int number = ++lastStorageNumber;
        String backup = hasBackup
                ? "backup: {url: \"file://" + BACKUP_DIRECTORY + "\", key_file: " + BACKUP_KEY_FILE + "}\n"
                : "";
        // Frequent checkpoints make replicas catch up by transfer as well as from the log.
        Node node = startNode("storage" + number, NETWORK + number, """
                role: storage
                rpc: {listen: "HOST:7100"}
                storage: {memory: 256MiB, log_size: 6MiB}
                """ + backup);
        storageNodes.add(node);
        return node;
    }

    /** Starts a stopped node on the build under test, which nodes that are added later run too. */
    public void startUpgraded(Node node) throws IOException {
        newNodeLauncher = launcher;
        node.setLauncher(launcher);
        node.start();
    }

    public void discardStorageNode(Node node) throws IOException {
        node.kill();
        node.getDisk().eraseData();
        storageNodes.remove(node);
    }

    private Node startNode(String name, String host, String roleSettings) throws IOException {
        Node node = new Node(name, host, newNodeLauncher, DIRECTORY.resolve(name), logDirectory.resolve(name + ".log"));
        String initialNodes = IntStream.rangeClosed(1, initialNodeCount)
                .mapToObj(number ->
                        "{name: storage" + number + ", address: \"" + NETWORK + number + ":" + RPC_PORT + "\"}")
                .collect(Collectors.joining(", "));
        String settings = String.format(Locale.ROOT, """
                name: %s
                data_directory: disk/data
                log: {format: text}
                admin: {listen: "HOST:7101", tokens: [{name: operator, token_file: ../token}]}
                cluster: {storage_nodes: [%s], shard_count: %d, secret_file: ../secret, trusted_network: true}
                """, name, initialNodes, initialNodeCount * SHARDS_PER_NODE);
        if (relayAddress != null) {
            settings += "relay: {address: \"" + relayAddress.getHostString() + ":" + RELAY_PORT + "\"}\n";
        }
        Files.writeString(node.getConfigurationFile(), (settings + roleSettings).replace("HOST", host));
        node.start();
        return node;
    }
}
