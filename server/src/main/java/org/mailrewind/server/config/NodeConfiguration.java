package org.mailrewind.server.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.security.TlsMode;

/** The file that {@code mailrewind server --config} reads. The constructor refuses unsafe combinations. */
public record NodeConfiguration(
        @Setting("The node's name, unique in the cluster: letters, digits, `.`, `_` and `-`.")
        String name,

        @Setting("What the node runs.") Role role,

        @Setting("All durable state of a storage node. A front-end spools large mail here.")
        Path dataDirectory,

        @Setting("Settings that every node of the cluster shares.")
        ClusterSettings cluster,

        @Setting("The internal port of a storage node.") RpcSettings rpc,

        @Setting("The HTTP port: health and metrics on every node, the admin API and console on storage nodes.")
        AdminSettings admin,

        @Setting("The certificate of the mail and admin listeners. Changed files are reloaded.") @Nullable
        CertificateFiles tls,

        @Setting("Resources and retention of a storage node.")
        StorageSettings storage,

        @Setting("The spam scanner that a storage node asks during an undo with `--rescan`.")
        ScannerSettings scanner,

        @Setting("The outgoing mail of users' scripts. Give every node the same values.")
        RelaySettings relay,

        @Setting("The cluster's continuous backup. Give every storage node the same values.")
        BackupSettings backup,

        @Setting("The mail ports of a front-end.") List<ListenerSettings> listeners,
        @Setting("Protocol settings of a front-end.") MailSettings mail,
        @Setting("Logging, to standard error.") LogSettings log) {

    /** The two kinds of node. */
    public enum Role {
        STORAGE,
        FRONTEND
    }

    /** A certificate and its key. */
    public record CertificateFiles(
            @Setting("The PEM certificate, followed by any intermediate certificates.")
            Path certificateFile,

            @Setting("The unencrypted PEM private key.") Path keyFile) {}

    /** The addresses of the internal port. */
    public record RpcSettings(
            @Setting(value = "The address to bind.", defaultValue = "127.0.0.1:7100")
            NodeAddress listen,

            @Setting("The address that other nodes connect to, if it differs from `listen`. It identifies the node.")
            @Nullable
            NodeAddress advertise) {
        public NodeAddress getAdvertisedAddress() {
            return advertise == null ? listen : advertise;
        }
    }

    /** The log's format and threshold. */
    public record LogSettings(
            @Setting(value = "The format of a line.", defaultValue = "json")
            Format format,

            @Setting(value = "The lowest level that is written.", defaultValue = "info")
            Level level) {
        /** One JSON object or one line of text per event. */
        public enum Format {
            JSON,
            TEXT
        }

        /** The SLF4J levels. */
        public enum Level {
            DEBUG,
            INFO,
            WARN,
            ERROR
        }
    }

    public NodeConfiguration {
        ClusterSettings.validateNodeName(name);
        List<NodeAddress> boundAddresses = new ArrayList<>(List.of(admin.listen()));
        if (role == Role.STORAGE) {
            validateStorageNode(name, cluster, rpc, admin, listeners);
            addBoundAddress(boundAddresses, rpc.listen(), "rpc.listen");
        } else if (listeners.isEmpty()) {
            throw new InvalidSettingException("listeners", "a front-end needs at least one listener");
        }
        if (!Addresses.isLoopback(admin.listen())) {
            if (admin.tokens().isEmpty()) {
                throw new InvalidSettingException("admin.listen", "a non-loopback address requires admin.tokens");
            }
            if (tls == null && !cluster.trustedNetwork()) {
                throw new InvalidSettingException(
                        "admin.listen", "a non-loopback address requires the tls section, which protects the tokens");
            }
        }
        for (int index = 0; index < listeners.size(); index++) {
            ListenerSettings listener = listeners.get(index);
            addBoundAddress(boundAddresses, listener.listen(), "listeners." + index + ".listen");
            if (tls == null && listener.getTlsMode(false) != TlsMode.NONE) {
                throw new InvalidSettingException("listeners." + index + ".tls", "this mode requires the tls section");
            }
        }
    }

    public URI getAdminUrl() {
        return URI.create((tls == null ? "http://" : "https://") + admin.listen());
    }

    public List<NodeAddress> listBoundAddresses() {
        Stream<NodeAddress> serviceAddresses = role == Role.STORAGE
                ? Stream.of(rpc.listen())
                : listeners.stream().map(ListenerSettings::listen);
        return Stream.concat(Stream.of(admin.listen()), serviceAddresses).toList();
    }

    private static void validateStorageNode(
            String name,
            ClusterSettings cluster,
            RpcSettings rpc,
            AdminSettings admin,
            List<ListenerSettings> listeners) {
        if (!listeners.isEmpty()) {
            throw new InvalidSettingException("listeners", "only a node with `role: frontend` serves mail ports");
        }
        if (!Addresses.isLoopback(rpc.listen()) && cluster.tls() == null && !cluster.trustedNetwork()) {
            throw new InvalidSettingException(
                    "rpc.listen",
                    "a non-loopback address requires cluster.tls; create its files with `mailrewind certificate create`");
        }
        NodeAddress advertised = rpc.getAdvertisedAddress();
        if (Addresses.isWildcard(advertised)) {
            throw new InvalidSettingException(
                    "rpc.advertise", "set the address that other nodes connect to, not " + advertised);
        }
        for (ClusterSettings.StorageNodeEntry entry : cluster.storageNodes()) {
            if (entry.name().equals(name) != entry.address().equals(advertised)) {
                throw new InvalidSettingException(
                        rpc.advertise() == null ? "rpc.listen" : "rpc.advertise",
                        "this node is " + name + " at " + advertised + ", but cluster.storage_nodes lists "
                                + entry.name() + " at " + entry.address());
            }
        }
        if (admin.tokens().isEmpty()) {
            throw new InvalidSettingException("admin.tokens", "a storage node needs at least one token");
        }
    }

    private static void addBoundAddress(List<NodeAddress> boundAddresses, NodeAddress address, String key) {
        if (boundAddresses.contains(address)) {
            throw new InvalidSettingException(key, address + " is already used by another listener of this node");
        }
        boundAddresses.add(address);
    }
}
