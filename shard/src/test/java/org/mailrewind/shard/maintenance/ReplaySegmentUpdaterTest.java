package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.maintenance.ReplaySegmentUpdater.computeMaxSizeBytes;

import org.junit.jupiter.api.Test;

class ReplaySegmentUpdaterTest {
    private static final long GIB = 1L << 30;

    @Test
    void largeReplicaKeepsItsSegmentsWhileTheNodeHasRoom() {
        assertThat(computeMaxSizeBytes(3 * GIB, 7 * GIB, 6 * GIB, 7)).isEqualTo(6 * GIB);
    }

    @Test
    void onlyAReplicaAboveAnEqualShareEvictsAndOnlyTheExcess() {
        assertThat(computeMaxSizeBytes(2 * GIB, 8 * GIB, 6 * GIB, 7)).isEqualTo(5 * GIB);
        assertThat(computeMaxSizeBytes(2 * GIB, 8 * GIB, GIB, 7)).isEqualTo(GIB);
    }

    @Test
    void nodeKeepsNoSegmentsInItsReserve() {
        assertThat(computeMaxSizeBytes(GIB, GIB, GIB / 2, 2)).isZero();
    }
}
