package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadProbeTest {
    private long nowMs;
    private Runnable read = () -> {};
    private final ReadProbe probe = new ReadProbe(() -> read.run(), () -> nowMs);

    @Test
    void reportsTheShortestReadOfEachInterval() {
        for (long durationMs : List.of(90L, 30L, 50L)) {
            read = () -> nowMs += durationMs;
            probe.measureRead();
        }
        assertThat(probe.takeDelayMs()).isEqualTo(30);
        assertThat(probe.takeDelayMs()).isZero();
    }

    @Test
    void reportsTheAgeOfAReadThatHangs() {
        List<Long> delaysMs = new ArrayList<>();
        read = () -> {
            nowMs += 700;
            delaysMs.add(probe.takeDelayMs());
        };
        probe.measureRead();
        assertThat(delaysMs).containsExactly(700L);
    }
}
