package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int INTERVAL_MS = 100;
    private static final double USUAL_LATENCY_MS = 5;

    private long nowNanos;
    private boolean areWorkersPreemptible;

    @ParameterizedTest
    @CsvSource({"4, 1, 2.4", "8, 2, 4.8", "32, 2, 25.2", "32, 0, 27.2"})
    void undoUsesTheCoresThatLiveTrafficLeaves(int coreCount, double liveCores, double expectedCores) {
        assertThat(measureUndoCores(coreCount, liveCores, USUAL_LATENCY_MS))
                .isCloseTo(expectedCores, withinPercentage(5));
    }

    @Test
    void undoContinuesOnASaturatedNode() {
        assertThat(measureUndoCores(2, 2, USUAL_LATENCY_MS)).isCloseTo(2, withinPercentage(5));
        assertThat(measureUndoCores(8, 8, USUAL_LATENCY_MS)).isCloseTo(3.2, withinPercentage(5));
    }

    @Test
    void applyingAsAFollowerMakesTheNodeBusyForOneSecond() {
        Pacer pacer = new Pacer(8, () -> nowNanos);
        assertThat(pacer.isBusy()).isFalse();

        pacer.markBusy();

        for (int interval = 0; interval < 1000 / INTERVAL_MS; interval++) {
            assertThat(pacer.isBusy()).isTrue();
            pacer.recordSample(createSample(8, 1, USUAL_LATENCY_MS));
        }
        assertThat(pacer.isBusy()).isFalse();
    }

    @Test
    void slowClientsLowerTheAllowanceAlthoughCoresAreIdle() {
        assertThat(measureUndoCores(8, 0, 3 * USUAL_LATENCY_MS)).isCloseTo(3.2, withinPercentage(5));
    }

    @Test
    void preemptibleWorkersFillTheCoresAlthoughClientsAreSlow() {
        areWorkersPreemptible = true;
        assertThat(measureUndoCores(8, 2, 3 * USUAL_LATENCY_MS)).isCloseTo(5.6, withinPercentage(5));
    }

    @Test
    void workersWithinTheAllowanceNeverSleep() {
        Pacer pacer = new Pacer(8, () -> nowNanos);

        // One worker runs, and the quanta of six preempted ones end together.
        for (int millisecond = 1; millisecond <= 1000; millisecond++) {
            nowNanos += MILLISECOND;
            assertThat(pacer.chargeWork(nowNanos - MILLISECOND)).isZero();
            for (int worker = 0; worker < 6 && millisecond % 10 == 0; worker++) {
                assertThat(pacer.chargeWork(nowNanos - 10 * MILLISECOND)).isZero();
            }
        }
    }

    /** Simulates one worker per core, with quanta of 1 ms, and returns how many ran on average in the last interval. */
    private double measureUndoCores(int coreCount, double liveCores, double latencyMs) {
        Pacer pacer = new Pacer(coreCount, () -> nowNanos);
        for (int interval = 0; interval < 300; interval++) {
            pacer.recordSample(createSample(coreCount, liveCores, USUAL_LATENCY_MS));
        }
        PriorityQueue<Long> quantumEnds = new PriorityQueue<>(Collections.nCopies(coreCount, MILLISECOND));
        double undoCores = 0;
        for (int interval = 1; interval <= 30; interval++) {
            undoCores = 0;
            while (quantumEnds.element() <= interval * MILLISECOND * INTERVAL_MS) {
                nowNanos = quantumEnds.remove();
                quantumEnds.add(nowNanos + pacer.chargeWork(nowNanos - MILLISECOND) + MILLISECOND);
                undoCores += 1.0 / INTERVAL_MS;
            }
            pacer.recordSample(createSample(coreCount, liveCores + undoCores, latencyMs));
        }
        return undoCores;
    }

    private Pacer.Sample createSample(int coreCount, double usedCores, double latencyMs) {
        long durationNanos = INTERVAL_MS * MILLISECOND;
        return new Pacer.Sample(
                durationNanos, (long) (usedCores * durationNanos), coreCount, 1, latencyMs, areWorkersPreemptible);
    }
}
