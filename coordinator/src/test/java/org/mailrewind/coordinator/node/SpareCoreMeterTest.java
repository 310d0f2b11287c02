package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.node.SpareCoreMeter.Counters;
import org.mailrewind.coordinator.node.SpareCoreMeter.CpuTimes;

class SpareCoreMeterTest {
    @Test
    void countsOnlyTheCpusOfTheProcess() {
        List<String> statistics = List.of(
                "cpu  9 9 9 9 9 9 9 9 0 0",
                "cpu0 9 9 9 9 9 9 9 9 0 0",
                "cpu1 1 2 3 40 50 4 5 7 0 0",
                "cpu32 1 0 0 10 0 0 0 1 0 0",
                "ctxt 99");
        assertThat(SpareCoreMeter.parseCpuTimes("Name:\tjava\nCpus_allowed:\t01,00000002\n", statistics))
                .contains(new CpuTimes(160_000_000, 1_000_000_000, 80_000_000));
    }

    @ParameterizedTest
    @CsvSource({"3, 5, 0, 8, 5", "3, 1, 4, 8, 0.5", "3, 5, 0, 4, 2"})
    void stolenTimeAndAQuotaReduceTheIdleCores(long busy, long idle, long stolen, int coreCount, double expected) {
        Iterator<Counters> counters = List.of(
                        new Counters(0, new CpuTimes(0, 0, 0), 0, coreCount),
                        new Counters(1, new CpuTimes(busy, idle, stolen), 2, coreCount))
                .iterator();
        assertThat(new SpareCoreMeter(() -> Optional.of(counters.next())).takeSpareCores())
                .hasValue(expected);
    }
}
