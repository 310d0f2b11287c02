package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.node.SpareCoreMeter.Counters;
import org.mailrewind.raft.concurrent.CpuTimes;

class SpareCoreMeterTest {
    @ParameterizedTest
    @CsvSource({"3, 5, 0, 0, 8, 5", "3, 1, 4, 0, 8, 0.5", "3, 5, 0, 0, 4, 2", "3, 5, 0, 2, 8, 7"})
    void backgroundWorkIsSpareAndStolenTimeOrAQuotaIsNot(
            long busy, long idle, long stolen, long nice, int coreCount, double expected) {
        Iterator<Counters> counters = List.of(
                        new Counters(0, new CpuTimes(8, 0, 0, 0, 0, 0), 0, coreCount),
                        new Counters(1, new CpuTimes(8, busy, idle - 1, 1, stolen, nice), 2, coreCount))
                .iterator();
        assertThat(new SpareCoreMeter(() -> Optional.of(counters.next())).takeSpareCores())
                .hasValue(expected);
    }
}
