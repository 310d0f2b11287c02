package org.mailrewind.shard.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.mailrewind.store.body.DamagedContentException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Events that indicate a bug or faulty hardware. Each is counted, and shown in the cluster's status. Thread-safe. */
public final class ReplicaAlerts {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAlerts.class);
    private static final Duration DISPLAY_DURATION = Duration.ofHours(1);

    private record Key(Counter counter, int shard) {}

    private record Alert(String message, long expiryNanos) {}

    private final Counter failedCommands;
    private final Counter mismatches;
    private final Counter digestMismatches;
    private final Map<Key, Alert> latestAlerts = new ConcurrentHashMap<>();

    ReplicaAlerts(MeterRegistry registry) {
        failedCommands = Counter.builder("mailrewind.shard.failed.commands")
                .description("Logged commands that threw an unexpected exception and were rolled back")
                .register(registry);
        mismatches = Counter.builder("mailrewind.shard.checksum.mismatches")
                .description("Compared ranges in which the replicas' rows differed")
                .register(registry);
        digestMismatches = Counter.builder("mailrewind.shard.digest.mismatches")
                .description("Reads and writes of mail that differed from the received bytes")
                .register(registry);
    }

    /** The exception's message can quote mail, so only the node's log has it. */
    public void reportFailedCommand(int shard, RuntimeException cause) {
        raiseAlert(
                failedCommands,
                shard,
                "a command of shard " + shard + " failed with "
                        + cause.getClass().getSimpleName()
                        + " and was rolled back; report this bug with the stack trace from the node's log");
    }

    public void reportMismatch(int shard, String message) {
        LOG.error("Checksum mismatch: {}", message);
        raiseAlert(mismatches, shard, "checksum mismatch: " + message);
    }

    public void reportDamagedContent(int shard, DamagedContentException damage) {
        String message = "digest mismatch in shard " + shard + ": " + damage.getMessage();
        Alert latest = latestAlerts.get(new Key(digestMismatches, shard));
        // Clients repeat a failed request.
        if (latest == null || !latest.message().equals(message)) {
            LOG.error("{}", message);
        }
        raiseAlert(digestMismatches, shard, message);
    }

    private void raiseAlert(Counter counter, int shard, String message) {
        latestAlerts.put(new Key(counter, shard), new Alert(message, System.nanoTime() + DISPLAY_DURATION.toNanos()));
        counter.increment();
    }

    /** Returns the latest alert of each kind and shard within {@link #DISPLAY_DURATION}. */
    public List<String> listRecentAlerts() {
        latestAlerts.values().removeIf(alert -> System.nanoTime() - alert.expiryNanos() >= 0);
        return latestAlerts.values().stream().map(Alert::message).sorted().toList();
    }
}
