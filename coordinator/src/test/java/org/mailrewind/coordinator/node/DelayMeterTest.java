package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.driver.Scheduler;
import org.mailrewind.coordinator.proto.ClockResponse;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class DelayMeterTest implements Scheduler {
    private final InMemoryNetwork network = new InMemoryNetwork(Runnable::run);
    private Duration collectionTime = Duration.ZERO;
    private DelayMeter meter;
    private Runnable timer;
    private long dueMs;
    private long nowMs;

    @BeforeEach
    void warmUp() {
        meter = new DelayMeter(this, network.newClient(new NodeAddress("self", 1)), () -> collectionTime);
        meter.start();
        assertThat(meter.takeDelays()).isEmpty();
        runTimer(250, 0);
        assertThat(meter.takeDelays()).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"0, 50", "150, 35", "500, 30"})
    void countsStallsWithoutModerateGarbageCollection(long collectionMs, double expectedPercent) {
        runTimer(25, 20);
        collectionTime = Duration.ofMillis(collectionMs);
        assertThat(meter.takeDelays().orElseThrow().getStalledPercent()).isEqualTo(expectedPercent);
    }

    @Test
    void roundTripLeavesOutTheSlowestPeer() {
        meter.setPeers(List.of(startPeer(2), startPeer(60), startPeer(4)));
        runTimer(25, 0);
        assertThat(meter.takeDelays().orElseThrow().getRoundTripMs()).isEqualTo(3);
    }

    private NodeAddress startPeer(int roundTripMs) {
        NodeAddress address = new NodeAddress("peer", roundTripMs);
        network.newServer(address).register(NodeMethods.GET_CLOCK, _ -> {
            nowMs += roundTripMs;
            return completedFuture(ClockResponse.getDefaultInstance());
        });
        return address;
    }

    private void runTimer(int runCount, long latenessMs) {
        for (int run = 0; run < runCount; run++) {
            nowMs = Math.max(nowMs, dueMs + latenessMs);
            timer.run();
        }
    }

    @Override
    public long getTimeMs() {
        return nowMs;
    }

    @Override
    public long getMonotonicMs() {
        return nowMs;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        dueMs = nowMs + delayMs;
        timer = task;
    }
}
