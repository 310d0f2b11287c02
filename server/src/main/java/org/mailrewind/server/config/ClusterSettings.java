package org.mailrewind.server.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** The {@code cluster} section. */
public record ClusterSettings(
        @Setting("The storage nodes that the cluster was created with, in the same order on every node. A node that is"
                + " not in the list joins with `cluster add-node`.")
        List<StorageNodeEntry> storageNodes,

        @Setting("The number of shards, fixed when the cluster is created. Default: 8 per initial storage node.")
        @Nullable
        Integer shardCount,

        @Setting("A secret of at least 16 characters that nodes authenticate each other with.")
        Path secretFile,

        @Setting(
                "Mutual TLS between nodes. Required when `rpc.listen` is not a loopback address. Changed files are reloaded.")
        @Nullable
        MutualTlsFiles tls,

        @Setting(
                value = "Allows internal traffic, admin tokens and IMAP passwords without TLS on any address. Only for"
                        + " isolated test networks.",
                defaultValue = "false")
        boolean trustedNetwork,

        @Setting(
                value = "How long a storage node may be down before its replicas are rebuilt elsewhere.",
                defaultValue = "10m")
        Duration rebuildDelay,

        @Setting(
                value =
                        "How long a follower waits for its leader before it campaigns. A leader whose heartbeats have been punctual for 5 s gets 80% of it.",
                defaultValue = "500ms")
        Duration electionTimeout) {
    private static final int SHARDS_PER_NODE = 8;
    private static final int MAX_SHARD_COUNT = 16_384;
    private static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(100);

    /** One initial storage node. */
    public record StorageNodeEntry(
            @Setting("The node's `name`.") String name,
            @Setting("The node's advertised `rpc` address.") NodeAddress address,

            @Setting("A rack or availability zone. The replicas of a shard go to different zones.") @Nullable
            String zone) {
        public StorageNodeEntry {
            validateNodeName(name);
        }
    }

    /** The files that {@code mailrewind certificate create} writes. */
    public record MutualTlsFiles(
            @Setting("This node's PEM certificate, valid for its advertised host.")
            Path certificateFile,

            @Setting("Its unencrypted PEM private key.") Path keyFile,

            @Setting("The PEM certificates of the authorities that peers' certificates must come from.")
            Path authorityFile) {}

    public ClusterSettings {
        if (storageNodes.isEmpty()) {
            throw new InvalidSettingException("storage_nodes", "list at least one storage node");
        }
        Set<String> names = new HashSet<>();
        Set<NodeAddress> addresses = new HashSet<>();
        for (StorageNodeEntry entry : storageNodes) {
            String key = "storage_nodes." + names.size();
            if (!names.add(entry.name()) || !addresses.add(entry.address())) {
                throw new InvalidSettingException(key, "an earlier entry has the same name or address");
            }
        }
        if (shardCount != null && shardCount > MAX_SHARD_COUNT) {
            throw new InvalidSettingException("shard_count", shardCount + " exceeds the limit of " + MAX_SHARD_COUNT);
        }
        if (electionTimeout.compareTo(MIN_ELECTION_TIMEOUT) < 0) {
            throw new InvalidSettingException(
                    "election_timeout", "the minimum is " + MIN_ELECTION_TIMEOUT.toMillis() + "ms");
        }
    }

    public int getShardCount() {
        return shardCount == null ? SHARDS_PER_NODE * storageNodes.size() : shardCount;
    }

    static void validateNodeName(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new InvalidSettingException(
                    "name", "'" + name + "' must be 1 to 63 letters, digits, '.', '_' or '-'");
        }
    }
}
