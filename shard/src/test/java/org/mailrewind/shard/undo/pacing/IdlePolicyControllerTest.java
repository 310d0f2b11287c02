package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

        for (int interval = 0; interval < 2; interval++) {
            assertThatThrownBy(() -> countIdleIntervals(1, 0.5, 1)).isInstanceOf(UncheckedIOException.class);
        }

        assertThat(isIdle).isFalse();
    }

    @Test
    void foreignTimeOmitsStealTimeOtherCpusAndThisProcess() {
        List<String> statLines = List.of(
                "cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0",
                "cpu0 1000 1000 1000 1000 1000 1000 1000 1000 0 0",
                "cpu1 1 2 4 1000 8 16 32 1000 0 0",
                "cpu32 100 0 0 1000 0 0 0 1000 0 0",
                "ctxt 1");
        List<String> statusLines = List.of("Cpus_allowed:\t1,00000002", "Cpus_allowed_list:\t1,32");

        assertThat(CpuUsage.parseTotals(7, statusLines, statLines, 1_000_000_000))
                .isEqualTo(new CpuUsage(7, 2, 630_000_000, 20_000_000_000L));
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

    private CpuUsage readUsage() {
        if (isUsageUnreadable) {
            throw new UncheckedIOException(new IOException("Too many open files"));
        }
        return new CpuUsage(nowNanos, CPU_COUNT, foreignNanos, idleNanos);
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
