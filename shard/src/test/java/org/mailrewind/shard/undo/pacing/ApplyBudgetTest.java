package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ApplyBudgetTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final int ROUND_SIZE_BYTES = 1000;

    private final ApplyBudget budget = new ApplyBudget(8, 0);

    @Test
    void roundTripCountsAsWaiting() {
        assertThat(budget.charge(ROUND_SIZE_BYTES, 3 * MILLISECOND_NANOS, 0, 20 * MILLISECOND_NANOS))
                .isZero();
    }

    @Test
    void concurrentShardsWaitInTurn() {
        long[] delaysNanos = new long[8];
        for (int shard = 0; shard < delaysNanos.length; shard++) {
            delaysNanos[shard] = budget.charge(ROUND_SIZE_BYTES, 3 * MILLISECOND_NANOS, 0, 5 * MILLISECOND_NANOS);
        }

        assertThat(delaysNanos).isSorted();
        assertThat(delaysNanos[7]).isGreaterThan(10 * MILLISECOND_NANOS);
    }

    @Test
    void roundPaysForUpToTwoFollowerRounds() {
        long ownCostNanos = computeCostNanos(0);

        assertThat(computeCostNanos(1)).isCloseTo(2 * ownCostNanos, within(10L));
        assertThat(computeCostNanos(2)).isCloseTo(3 * ownCostNanos, within(10L));
        assertThat(computeCostNanos(50)).isEqualTo(computeCostNanos(2));
    }

    @Test
    void verySlowRoundDoesNotPauseTheCommitForAsLong() {
        ApplyBudget smallBudget = new ApplyBudget(1, 0);
        long stallNanos = 5000 * MILLISECOND_NANOS;

        assertThat(smallBudget.charge(ROUND_SIZE_BYTES, stallNanos, 0, stallNanos))
                .isBetween(1L, 100 * MILLISECOND_NANOS);
    }

    private static long computeCostNanos(int followerRoundCount) {
        ApplyBudget unusedBudget = new ApplyBudget(8, 0);
        unusedBudget.recordCommand((1 + followerRoundCount) * ROUND_SIZE_BYTES);
        return unusedBudget.charge(ROUND_SIZE_BYTES, MILLISECOND_NANOS, 0, 0);
    }
}
