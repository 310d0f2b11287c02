package org.mailrewind.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;
import org.mailrewind.server.config.NodeConfiguration.Role;

/**
 * The files of a local cluster.
 *
 * <pre>
 * launcher.json      the options of the first `cluster up`; written last, so it marks a complete directory
 * client.yaml        the client configuration
 * admin.token, read-only.token, monitoring.token, cluster.secret, tls/
 * config/NAME.yaml   logs/NAME.log   data/NAME/
 * </pre>
 */
public record ClusterDirectory(Path path) {
    private static final long MIB = 1 << 20;
    private static final List<String> SECRET_FILES =
            List.of("admin.token", "read-only.token", "monitoring.token", "cluster.secret");

    public boolean containsCluster() {
        return Files.exists(getLauncherFile());
    }

    public Path getClientFile() {
        return path.resolve("client.yaml");
    }

    public Path getTokenFile() {
        return path.resolve("admin.token");
    }

    /** Creates the files of a new cluster, or checks that {@code options} agree with the existing one. */
    public void configureCluster(ClusterOptions options) throws IOException {
        if (Files.isRegularFile(path)) {
            throw new IOException(path + " is a file; `cluster up` needs a directory as --cluster");
        }
        ObjectNode launcher = containsCluster() ? readLauncherFile() : createFiles(options);
        for (Map.Entry<String, String> option : options.listCreationOptions().entrySet()) {
            String existing = launcher.path(option.getKey()).asText("its default");
            if (!existing.equals(option.getValue())) {
                throw new IOException(
                        "the cluster in " + path + " was created with " + option.getKey() + " at " + existing + ", not "
                                + option.getValue() + ". Omit the option, or choose a new directory with --cluster.");
            }
        }
        if (options.heap != null) {
            launcher.put("heap_bytes", options.heap.bytes());
        }
        Path temporaryFile = Files.writeString(path.resolve("launcher.json.new"), launcher.toPrettyString());
        Files.move(temporaryFile, getLauncherFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** The real path, because it identifies the node's process. */
    Path getConfigurationFile(String name) throws IOException {
        return path.toRealPath().resolve("config", name + ".yaml");
    }

    Path getLogFile(String name) {
        return path.resolve("logs", name + ".log");
    }

    long getHeapBytes() throws IOException {
        return readLauncherFile().path("heap_bytes").asLong();
    }

    /** Lists storage nodes first, each role in port order. */
    List<NodeConfiguration> readNodes() throws IOException {
        List<NodeConfiguration> nodes = new ArrayList<>();
        try (Stream<Path> files = Files.list(path.toRealPath().resolve("config"))) {
            for (Path file :
                    files.filter(file -> file.toString().endsWith(".yaml")).toList()) {
                nodes.add(ConfigurationReader.readFile(file, NodeConfiguration.class));
            }
        }
        nodes.sort(Comparator.comparing(NodeConfiguration::role)
                .thenComparing(node -> node.admin().listen()));
        return nodes;
    }

    /** Writes the configuration of a further storage node, copied from the first, on ports that were never used. */
    NodeConfiguration addStorageNode(@Nullable String requestedName) throws IOException {
        ObjectNode launcher = readLauncherFile();
        int number = launcher.path("last_storage_number").asInt() + 1;
        String name = Objects.requireNonNullElse(requestedName, "storage" + number);
        if (number > PortLayout.MAX_STORAGE_NODES) {
            throw new IOException(
                    "a local cluster has ports for at most " + PortLayout.MAX_STORAGE_NODES + " storage nodes");
        }
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]*") || Files.exists(getConfigurationFile(name))) {
            throw new IOException("'" + name + "' is in use or is not a node name; choose another");
        }
        JsonNode template = createMapper()
                .readTree(getConfigurationFile(readNodes().getFirst().name()).toFile());
        PortLayout ports = new PortLayout(launcher.path("--base-port").asInt());
        NodeConfiguration node = writeStorageNode((ObjectNode) template, name, number, ports);
        Files.writeString(
                getLauncherFile(), launcher.put("last_storage_number", number).toPrettyString());
        writeClientFile();
        return node;
    }

    /** Appends {@code seed} to the {@code cluster.storage_nodes} of the node {@code name}. */
    void addSeed(String name, NodeConfiguration seed) throws IOException {
        Path file = getConfigurationFile(name);
        ObjectNode configuration = (ObjectNode) createMapper().readTree(file.toFile());
        appendSeed(configuration.withObjectProperty("cluster").withArrayProperty("storage_nodes"), seed);
        createMapper().writeValue(file.toFile(), configuration);
    }

    void removeNode(String name) throws IOException {
        Files.delete(getConfigurationFile(name));
        writeClientFile();
        updateSeeds();
    }

    /**
     * A front-end finds the cluster only through its seeds. Those of a storage node identify the cluster, and stay until
     * it is the only storage node, which would wait for every removed seed after a restart.
     */
    private void updateSeeds() throws IOException {
        List<NodeConfiguration> nodes = readNodes();
        List<NodeConfiguration> storageNodes =
                nodes.stream().filter(node -> node.role() == Role.STORAGE).toList();
        for (NodeConfiguration node : nodes) {
            if (node.role() == Role.STORAGE && storageNodes.size() > 1) {
                continue;
            }
            Path file = getConfigurationFile(node.name());
            ObjectNode configuration = (ObjectNode) createMapper().readTree(file.toFile());
            ArrayNode seeds = configuration.withObjectProperty("cluster").putArray("storage_nodes");
            storageNodes.forEach(seed -> appendSeed(seeds, seed));
            createMapper().writeValue(file.toFile(), configuration);
        }
    }

    private static void appendSeed(ArrayNode seeds, NodeConfiguration seed) {
        seeds.addObject()
                .put("name", seed.name())
                .put("address", seed.rpc().getAdvertisedAddress().toString());
    }

    private Path getLauncherFile() {
        return path.resolve("launcher.json");
    }

    private ObjectNode readLauncherFile() throws IOException {
        return Json.parseObject(Files.readAllBytes(getLauncherFile()));
    }

    private ObjectNode createFiles(ClusterOptions options) throws IOException {
        if (Files.exists(path.resolve("data")) || Files.exists(path.resolve("config"))) {
            throw new IOException(
                    path + " holds config/ or data/, but no launcher.json; choose a new directory with --cluster");
        }
        int storageNodeCount = Objects.requireNonNullElse(options.storageNodeCount, 3);
        int frontendCount = Objects.requireNonNullElse(options.frontendCount, 2);
        PortLayout ports = options.basePort == null ? PortLayout.findFreeRange() : new PortLayout(options.basePort);
        Files.createDirectories(path.resolve("config"));
        try {
            writeNodes(createTemplate(options, storageNodeCount, ports), storageNodeCount, frontendCount, ports);
        } catch (IOException e) {
            // A refused option or a used port must not leave a directory that binds the next attempt.
            try (Stream<Path> files = Files.walk(path.resolve("config"))) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
            throw e;
        }
        Files.createDirectories(path.resolve("logs"));
        for (String name : SECRET_FILES) {
            if (!Files.exists(path.resolve(name))) {
                SecretFiles.createToken(path.resolve(name));
            }
        }
        if (options.tls) {
            createCertificates();
        }
        writeClientFile();

        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        ObjectNode launcher = Json.createObject()
                .put("--storage-nodes", storageNodeCount)
                .put("--frontends", frontendCount)
                .put("--base-port", ports.basePort())
                .put("last_storage_number", storageNodeCount)
                .put(
                        "heap_bytes",
                        Math.clamp(memoryBytes / 2 / (storageNodeCount + frontendCount), 384 * MIB, 2048 * MIB));
        options.listCreationOptions().forEach(launcher::put);
        return launcher;
    }

    private static ObjectNode createTemplate(ClusterOptions options, int storageNodeCount, PortLayout ports) {
        ObjectNode template =
                Json.createObject().put("name", "").put("role", "").put("data_directory", "");
        ObjectNode cluster = template.putObject("cluster").put("secret_file", "../cluster.secret");
        ArrayNode storageNodes = cluster.putArray("storage_nodes");
        for (int number = 1; number <= storageNodeCount; number++) {
            storageNodes
                    .addObject()
                    .put("name", "storage" + number)
                    .put("address", ports.getStorageAddress(number, "rpc"));
        }
        if (options.shardCount != null) {
            cluster.put("shard_count", options.shardCount);
        }
        ArrayNode tokens = template.putObject("admin").put("listen", "").putArray("tokens");
        tokens.addObject().put("name", "admin").put("token_file", "../admin.token");
        tokens.addObject()
                .put("name", "read-only")
                .put("token_file", "../read-only.token")
                .put("read_only", true);
        tokens.addObject()
                .put("name", "monitoring")
                .put("token_file", "../monitoring.token")
                .put("metrics_only", true);
        ObjectNode storage = template.putObject("storage").put("memory", "512MiB");
        if (options.retention != null) {
            storage.put("retention", options.retention.toSeconds() + "s");
        }
        if (options.tls) {
            ObjectNode files = template.putObject("tls")
                    .put("certificate_file", "../tls/node.crt")
                    .put("key_file", "../tls/node.key");
            cluster.set("tls", files.deepCopy().put("authority_file", "../tls/ca.crt"));
        }
        template.putObject("log").put("format", "text");
        options.settings.forEach((key, value) -> {
            int separator = key.lastIndexOf('.');
            ObjectNode section = separator < 0
                    ? template
                    : template.withObject("/" + key.substring(0, separator).replace('.', '/'));
            section.put(key.substring(separator + 1), value);
        });
        return template;
    }

    private void writeNodes(ObjectNode template, int storageNodeCount, int frontendCount, PortLayout ports)
            throws IOException {
        for (int number = 1; number <= storageNodeCount; number++) {
            writeStorageNode(template.deepCopy(), "storage" + number, number, ports);
        }
        for (int number = 1; number <= frontendCount; number++) {
            ObjectNode node = template.deepCopy().put("role", "frontend").without("storage");
            node.withObjectProperty("admin").put("listen", ports.getFrontendAddress(number, "admin"));
            ArrayNode listeners = node.putArray("listeners");
            for (String protocol : List.of("imap", "smtp", "lmtp")) {
                listeners
                        .addObject()
                        .put("protocol", protocol)
                        .put("listen", ports.getFrontendAddress(number, protocol));
                if (template.has("tls") && !protocol.equals("lmtp")) {
                    listeners
                            .addObject()
                            .put("protocol", protocol)
                            .put("listen", ports.getFrontendAddress(number, protocol + "s"))
                            .put("tls", "implicit");
                }
            }
            ports.getOptionalAddresses(number, frontendCount)
                    .forEach((protocol, address) ->
                            listeners.addObject().put("protocol", protocol).put("listen", address));
            writeNode(node, "frontend" + number);
        }
    }

    private NodeConfiguration writeStorageNode(ObjectNode node, String name, int number, PortLayout ports)
            throws IOException {
        node.put("role", "storage").putObject("rpc").put("listen", ports.getStorageAddress(number, "rpc"));
        node.withObjectProperty("admin").put("listen", ports.getStorageAddress(number, "admin"));
        return writeNode(node, name);
    }

    private NodeConfiguration writeNode(ObjectNode node, String name) throws IOException {
        Path file = getConfigurationFile(name);
        createMapper().writeValue(file.toFile(), node.put("name", name).put("data_directory", "../data/" + name));
        NodeConfiguration configuration = ConfigurationReader.readFile(file, NodeConfiguration.class);
        for (NodeAddress address : configuration.listBoundAddresses()) {
            if (!PortLayout.isPortFree(address.port())) {
                Files.delete(file);
                throw new IOException("port " + address.port() + " for " + name
                        + " is in use; free it or choose another --base-port");
            }
        }
        return configuration;
    }

    /** All nodes are on one host, so they share one certificate. */
    private void createCertificates() throws IOException {
        Path directory = Files.createDirectories(path.resolve("tls"));
        CertificateAuthority authority = CertificateAuthority.create("Mailrewind local cluster");
        authority.identity().write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
        authority
                .issueCertificate("localhost", List.of("localhost", "127.0.0.1"), Duration.ofDays(730))
                .write(directory.resolve("node.crt"), directory.resolve("node.key"));
    }

    private void writeClientFile() throws IOException {
        List<NodeConfiguration> storageNodes =
                readNodes().stream().filter(node -> node.role() == Role.STORAGE).toList();
        ObjectNode client = Json.createObject();
        client.set(
                "admin_urls",
                Json.createArray(storageNodes.stream()
                        .map(node -> node.getAdminUrl().toString())
                        .toList()));
        client.put("token_file", "admin.token");
        if (storageNodes.getFirst().tls() != null) {
            client.put("authority_file", "tls/ca.crt");
        }
        Path temporaryFile = path.resolve("client.yaml.new");
        createMapper().writeValue(temporaryFile.toFile(), client);
        Files.move(temporaryFile, getClientFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    private static YAMLMapper createMapper() {
        return YAMLMapper.builder()
                .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
                .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
                .build();
    }
}
