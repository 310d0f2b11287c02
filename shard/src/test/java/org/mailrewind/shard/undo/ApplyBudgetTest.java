package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplyBudgetTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final ApplyBudget budget = new ApplyBudget(8, 0);

    @Test
    void roundTripCountsAsWaiting() {
        assertThat(budget.charge(3 * MILLISECOND_NANOS, 0, 20 * MILLISECOND_NANOS))
                .isZero();
    }

    @Test
    void concurrentShardsWaitInTurn() {
        long[] delaysNanos = new long[8];
        for (int shard = 0; shard < delaysNanos.length; shard++) {
            delaysNanos[shard] = budget.charge(3 * MILLISECOND_NANOS, 0, 5 * MILLISECOND_NANOS);
        }

        assertThat(delaysNanos).isSorted();
        assertThat(delaysNanos[7]).isGreaterThan(10 * MILLISECOND_NANOS);
    }

    @Test
    void verySlowRoundDoesNotPauseTheCommitForAsLong() {
        ApplyBudget smallBudget = new ApplyBudget(1, 0);
        long stallNanos = 5000 * MILLISECOND_NANOS;

        assertThat(smallBudget.charge(stallNanos, 0, stallNanos)).isBetween(1L, 100 * MILLISECOND_NANOS);
    }
}
