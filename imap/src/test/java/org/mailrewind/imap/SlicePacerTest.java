package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicePacerTest {
    private static final long SLICE_NANOS = 1_000_000;
    private static final long DURATION_NANOS = 1000 * SLICE_NANOS;

    @ParameterizedTest
    @CsvSource({"1, 980", "2, 1960", "6, 3000", "40, 3000"})
    void busyThreadsGetAtMostThreeOfFourCarriers(int threadCount, int expectedSliceCount) {
        SlicePacer pacer = new SlicePacer(4, 0);
        Queue<Long> sliceEnds = new PriorityQueue<>(Collections.nCopies(threadCount, SLICE_NANOS));
        int sliceCount = 0;
        for (long nowNanos = sliceEnds.remove(); nowNanos <= DURATION_NANOS; nowNanos = sliceEnds.remove()) {
            sliceCount++;
            sliceEnds.add(nowNanos + pacer.finishSlice(SLICE_NANOS, nowNanos) + SLICE_NANOS);
        }

        assertThat(sliceCount).isCloseTo(expectedSliceCount, within(threadCount));
    }
}
