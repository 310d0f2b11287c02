package org.mailrewind.coordinator.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.mailrewind.coordinator.driver.Scheduler;
import org.mailrewind.coordinator.proto.ClockRequest;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Measures the delays that this node's machine adds to any request. It times probes and not client requests, so a node
 * does not look slow because its mailboxes are busy or large. Thread-safe.
 */
final class DelayMeter {
    static final int MAX_PEER_COUNT = 3;

    private static final long TIMER_INTERVAL_MS = 20;
    private static final int TIMER_RUNS_PER_PING = 5;
    /** A process that is still loading classes is slower than its peers on any machine. */
    private static final long WARM_UP_MS = 5_000;
    /** An undo causes garbage collection pauses up to this share of the time. Only the excess is a fault. */
    private static final int MAX_IGNORED_COLLECTION_PERCENT = 20;

    private final Scheduler scheduler;
    private final RpcClient rpc;
    private final Supplier<Duration> collectionTime;
    private final long startedMs;
    private final Map<NodeAddress, LongSummaryStatistics> roundTripsMs = new HashMap<>();
    private volatile List<NodeAddress> peers = List.of();
    private long timerRunCount;
    private long intervalStartMs;
    private long stalledMs;
    private Duration reportedCollectionTime;

    /** {@code scheduler} must run no other task, and {@code collectionTime} is as {@link #getCollectionTime}. */
    DelayMeter(Scheduler scheduler, RpcClient rpc, Supplier<Duration> collectionTime) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.collectionTime = collectionTime;
        startedMs = scheduler.getMonotonicMs();
        intervalStartMs = startedMs;
        reportedCollectionTime = collectionTime.get();
    }

    /** Returns the time that this process has spent on garbage collection. */
    static Duration getCollectionTime() {
        return Duration.ofMillis(ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }

    void start() {
        scheduleTimer();
    }

    /** Pings the first {@link #MAX_PEER_COUNT} of {@code candidates} from now on. */
    void setPeers(List<NodeAddress> candidates) {
        peers = candidates.stream().limit(MAX_PEER_COUNT).toList();
    }

    /** Returns the delays since the previous call, without the disk's, or nothing while the process warms up. */
    synchronized Optional<NodeDelays.Builder> takeDelays() {
        long nowMs = scheduler.getMonotonicMs();
        long intervalMs = Math.max(1, nowMs - intervalStartMs);
        Duration totalCollectionTime = collectionTime.get();
        long ignoredMs = Math.min(
                totalCollectionTime.minus(reportedCollectionTime).toMillis(),
                intervalMs * MAX_IGNORED_COLLECTION_PERCENT / 100);
        NodeDelays.Builder delays = NodeDelays.newBuilder()
                .setStalledPercent(100.0 * Math.clamp(stalledMs - ignoredMs, 0, intervalMs) / intervalMs)
                .setRoundTripMs(computeRoundTripMs());
        intervalStartMs = nowMs;
        reportedCollectionTime = totalCollectionTime;
        stalledMs = 0;
        roundTripsMs.clear();
        return nowMs - startedMs < WARM_UP_MS ? Optional.empty() : Optional.of(delays);
    }

    /** Leaves out the slowest of several peers, whose delay may be its own. */
    private double computeRoundTripMs() {
        return roundTripsMs.values().stream()
                .mapToDouble(LongSummaryStatistics::getAverage)
                .sorted()
                .limit(Math.max(1, roundTripsMs.size() - 1))
                .average()
                .orElse(0);
    }

    private void scheduleTimer() {
        long dueMs = scheduler.getMonotonicMs() + TIMER_INTERVAL_MS;
        scheduler.schedule(TIMER_INTERVAL_MS, () -> {
            scheduleTimer();
            recordStall(scheduler.getMonotonicMs() - dueMs);
            List<NodeAddress> targets = peers;
            if (++timerRunCount % TIMER_RUNS_PER_PING == 0 && !targets.isEmpty()) {
                pingPeer(targets.get(Math.floorMod(timerRunCount / TIMER_RUNS_PER_PING, targets.size())));
            }
        });
    }

    private void pingPeer(NodeAddress peer) {
        long sentMs = scheduler.getMonotonicMs();
        rpc.call(peer, NodeMethods.GET_CLOCK, ClockRequest.getDefaultInstance(), NodeMethods.PROBE_TIMEOUT)
                .thenRun(() -> recordRoundTrip(peer, scheduler.getMonotonicMs() - sentMs));
    }

    private synchronized void recordStall(long durationMs) {
        stalledMs += durationMs;
    }

    private synchronized void recordRoundTrip(NodeAddress peer, long durationMs) {
        roundTripsMs.computeIfAbsent(peer, _ -> new LongSummaryStatistics()).accept(durationMs);
    }
}
