package org.mailrewind.cli.local;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.server.config.ByteSize;
import picocli.CommandLine.Option;

/** The options of {@code cluster up}. An option that is not given is null, and keeps an existing cluster's value. */
public final class ClusterOptions {
    @Option(names = "--storage-nodes", paramLabel = "N", description = "Default: 3.")
    @Nullable
    Integer storageNodeCount;

    @Option(names = "--frontends", paramLabel = "N", description = "Default: 2.")
    @Nullable
    Integer frontendCount;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "Use the loopback ports N to N+199. Default: the first free range from 7400.")
    @Nullable
    Integer basePort;

    @Option(names = "--shards", paramLabel = "N", description = "Default: 8 per storage node.")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "How far back an undo can rewind. Default: 7d.")
    @Nullable
    Duration retention;

    @Option(names = "--tls", description = "Create certificates, and use TLS on every port and between nodes.")
    boolean tls;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Set a key of every node's configuration, such as storage.memory=1GiB. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description =
                    "The heap limit of each node. Default: half of the memory, shared by the nodes, at most 2GiB each.")
    @Nullable
    ByteSize heap;

    /** Returns what is wrong with the values, if anything. */
    public Optional<String> findUsageError() {
        return checkRange("--storage-nodes", storageNodeCount, 1, PortLayout.MAX_STORAGE_NODES)
                .or(() -> checkRange("--frontends", frontendCount, 1, PortLayout.MAX_FRONTENDS))
                .or(() -> checkRange("--base-port", basePort, 1, 65_536 - PortLayout.PORT_COUNT))
                .or(() -> checkRange("--shards", shardCount, 1, Integer.MAX_VALUE));
    }

    /** Returns the given options that only apply when the cluster is created, by option name. */
    Map<String, String> listCreationOptions() {
        Map<String, String> values = new TreeMap<>();
        putIfGiven(values, "--storage-nodes", storageNodeCount);
        putIfGiven(values, "--frontends", frontendCount);
        putIfGiven(values, "--base-port", basePort);
        putIfGiven(values, "--shards", shardCount);
        putIfGiven(values, "--retention", retention);
        putIfGiven(values, "--tls", tls ? "true" : null);
        settings.forEach((key, value) -> values.put("--set " + key, value));
        return values;
    }

    private static void putIfGiven(Map<String, String> values, String name, @Nullable Object value) {
        if (value != null) {
            values.put(name, value.toString());
        }
    }

    private static Optional<String> checkRange(String name, @Nullable Integer value, int minimum, int maximum) {
        return value == null || (value >= minimum && value <= maximum)
                ? Optional.empty()
                : Optional.of(name + " is " + value + ", but must be between " + minimum + " and " + maximum);
    }
}
