package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.raft.concurrent.CpuTimes;
import org.mailrewind.shard.undo.pacing.IdlePolicyController.CpuUsage;

class IdlePolicyControllerTest implements IdlePolicyController.Worker {
    private static final long INTERVAL_NANOS = IdlePolicyController.INTERVAL_MS * 1_000_000;
    private static final int CPU_COUNT = 8;

    private long nowNanos;
    private long workerNanos;
    private long foreignNanos;
    private long idleNanos;
    private double idleCores = 2;
    private boolean isIdle;
    private boolean isUsageUnreadable;
    private final IdlePolicyController controller = new IdlePolicyController(() -> nowNanos, this::readUsage);

    @BeforeEach
    void addWorker() {
        controller.addWorker(this);
    }

    @Test
    void busyWorkerOnADedicatedMachineGetsTheIdlePolicy() {
        assertThat(countIdleIntervals(3, 0.5, 1)).isEqualTo(1);
        assertThat(countIdleIntervals(100, 0.5, 1)).isEqualTo(100);
        assertThat(controller.isMachineDedicated()).isTrue();
    }

    @Test
    void workerOnASharedMachineKeepsItsPolicy() {
        assertThat(countIdleIntervals(100, 0.5, 4)).isZero();
        assertThat(controller.isMachineDedicated()).isFalse();
    }

    @Test
    void idlePolicyEndsWhenAnotherProcessTakesTheCores() {
        countIdleIntervals(100, 0.5, 1);

        assertThat(countIdleIntervals(100, 0.2, 6)).isLessThan(4);
    }

    @Test
    void starvedWorkerLosesTheIdlePolicyAtOnce() {
        countIdleIntervals(100, 0.5, 1);

        assertThat(countIdleIntervals(1, 0, 1)).isZero();
        assertThat(controller.isMachineDedicated()).isFalse();
    }

    @Test
    void workerOnASaturatedNodeKeepsItsWeight() {
        countIdleIntervals(100, 0.5, 1);
        idleCores = 0;

        assertThat(countIdleIntervals(100, 0.17, 1)).isLessThan(5);
        assertThat(controller.isMachineDedicated()).isTrue();
    }

    @Test
    void workerWithLittleWorkGetsTheIdlePolicy() {
        assertThat(countIdleIntervals(100, 0.05, 1)).isEqualTo(98);
    }

    @Test
    void idlePolicyEndsWhileTheUsageIsUnknown() {
        countIdleIntervals(100, 0.5, 1);
        isUsageUnreadable = true;

        assertThat(countIdleIntervals(100, 0.5, 1)).isEqualTo(1);
        assertThat(controller.isMachineDedicated()).isFalse();
    }

    @Test
    void diskWaitsAreForeignAndStealTimeIsNot() {
        assertThat(new CpuUsage(new CpuTimes(CPU_COUNT, 700, 1000, 30, 2000, 0), 500).getForeignNanos())
                .isEqualTo(230);
    }

    private int countIdleIntervals(int intervalCount, double workerCores, double foreignCores) {
        int idleCount = 0;
        for (int interval = 0; interval < intervalCount; interval++) {
            nowNanos += INTERVAL_NANOS;
            workerNanos += (long) (workerCores * INTERVAL_NANOS);
            foreignNanos += (long) (foreignCores * INTERVAL_NANOS);
            idleNanos += (long) (idleCores * INTERVAL_NANOS);
            controller.updatePolicies();
            idleCount += isIdle ? 1 : 0;
        }
        return idleCount;
    }

    private Optional<CpuUsage> readUsage() {
        CpuTimes machine = new CpuTimes(CPU_COUNT, foreignNanos + workerNanos, idleNanos, 0, 0, 0);
        return isUsageUnreadable ? Optional.empty() : Optional.of(new CpuUsage(machine, workerNanos));
    }

    @Override
    public long getCpuNanos() {
        return workerNanos;
    }

    @Override
    public void setIdlePolicy(boolean isIdle) {
        this.isIdle = isIdle;
    }
}
