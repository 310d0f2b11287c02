package org.mailrewind.raft.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CpuTimesTest {
    @Test
    void countsOnlyTheCpusOfTheProcess() {
        List<String> statistics = List.of(
                "cpu  9 9 9 9 9 9 9 9 0 0",
                "cpu0 9 9 9 9 9 9 9 9 0 0",
                "cpu1 1 2 3 40 50 4 5 7 0 0",
                "cpu32 1 0 0 10 0 0 0 1 0 0",
                "ctxt 99");
        assertThat(CpuTimes.parse("Name:\tjava\nCpus_allowed:\t01,00000002\n", statistics))
                .contains(new CpuTimes(2, 160_000_000, 500_000_000, 500_000_000, 80_000_000, 20_000_000));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsTheKernelsFiles() {
        assertThat(CpuTimes.readCurrent().orElseThrow().cpuCount()).isPositive();
    }
}
