package org.mailrewind.coordinator.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.Slowness;
import org.mailrewind.rpc.NodeAddress;

/**
 * This node's copy of the coordinator's verdicts on slow nodes. It expires, so no node stays slow while the coordinator
 * is down. Thread-safe; no method blocks.
 */
public final class SlowNodes {
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Verdicts(HeartbeatResponse response, long receivedNanos) {}

    private final LongSupplier monotonicNanos;
    private volatile Verdicts latest = new Verdicts(HeartbeatResponse.getDefaultInstance(), 0);

    public SlowNodes(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    /** Returns whether the storage node at {@code address}, which may be this one, is too slow to lead. */
    public boolean contains(NodeAddress address) {
        return findResponse()
                .filter(response -> response.getSlowNodesList().contains(address.toString()))
                .isPresent();
    }

    Optional<Slowness> findOwnSlowness() {
        return findResponse().filter(HeartbeatResponse::hasSlowness).map(HeartbeatResponse::getSlowness);
    }

    void adoptVerdicts(HeartbeatResponse leaderResponse) {
        latest = new Verdicts(leaderResponse, monotonicNanos.getAsLong());
    }

    void registerMetrics(MeterRegistry registry) {
        Gauge.builder("mailrewind.node.slow", () -> findOwnSlowness().isPresent() ? 1 : 0)
                .description("1 while the coordinator judges this node to be slower than its peers")
                .register(registry);
    }

    private Optional<HeartbeatResponse> findResponse() {
        return Optional.of(latest)
                .filter(verdicts -> monotonicNanos.getAsLong() - verdicts.receivedNanos() < LIFETIME_NANOS)
                .map(Verdicts::response);
    }
}
