package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageAgentTest {
    @ParameterizedTest
    @CsvSource({"1000, 0", "1030, 0", "1050, 0", "700, 300", "1450, -400"})
    void clockOffsetIsThePartThatNetworkDelayCannotExplain(long leaderClockMs, long expectedOffsetMs) {
        assertThat(StorageAgent.computeClockOffsetMs(1000, leaderClockMs, 1050)).isEqualTo(expectedOffsetMs);
    }
}
