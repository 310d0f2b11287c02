package org.mailrewind.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryGapTest {
    private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource({"1700000000, false", "3000000000, false", "1700000000, true", "3000000000, true"})
    void laterRenewalOfTheSameStateGivesAHigherUidValidity(long lastUidValidity, boolean hasEarlierRenewal) {
        List<HistoryGap> gaps = hasEarlierRenewal ? List.of(createRenewal(List.of(), START_MS)) : List.of();

        List<Long> values = LongStream.rangeClosed(1, 20)
                .mapToObj(
                        second -> createRenewal(gaps, START_MS + 1000 * second).advanceUidValidity(lastUidValidity))
                .toList();

        assertThat(values).isSorted().doesNotHaveDuplicates();
    }

    private static HistoryGap createRenewal(List<HistoryGap> gaps, long timeMs) {
        ShardCounters counters = ShardCounters.decode(null);
        counters.timeMs = timeMs;
        long skippedCount = HistoryGap.countSkippedUidValidities(gaps, timeMs);
        return HistoryGap.create(counters, new HistoryGap.Parameters(1, 1, 0, true, timeMs, skippedCount, 0));
    }
}
