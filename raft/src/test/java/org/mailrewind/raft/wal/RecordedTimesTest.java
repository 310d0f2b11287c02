package org.mailrewind.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordedTimesTest {
    private final RecordedTimes times = new RecordedTimes();

    @Test
    void laterAndSkippedTimesAreUnrecorded() {
        LongStream.of(10_000, 10_200, 70_000, 70_200).forEach(times::addTime);

        assertThat(LongStream.of(0, 9_000, 10_000, 10_200, 10_201, 69_999, 70_000, 70_200, 70_201)
                        .filter(times::isUnrecorded))
                .containsExactly(10_201L, 69_999L, 70_201L);
    }

    @Test
    void clockThatReturnsFromAJumpAheadDisownsNoTime() {
        long[] recordedMs = {10_000, 3_610_200, 3_610_400, 10_600, 10_800};
        LongStream.of(recordedMs).forEach(times::addTime);

        assertThat(LongStream.of(recordedMs).filter(times::isUnrecorded)).isEmpty();
    }

    @Test
    void clockThatIsSetBackAndForthDisownsNoTime() {
        long[] recordedMs = {50_000, 50_200, 10_000, 10_200, 50_400, 90_000};
        LongStream.of(recordedMs).forEach(times::addTime);

        assertThat(LongStream.of(recordedMs).filter(times::isUnrecorded)).isEmpty();
    }
}
