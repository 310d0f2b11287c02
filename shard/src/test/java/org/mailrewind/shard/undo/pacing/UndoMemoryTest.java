package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;

class UndoMemoryTest {
    private static final long LIMIT_BYTES = 100 << 20;

    private final MemoryBudget budget = new MemoryBudget(4 * LIMIT_BYTES);
    private final UndoMemory memory = new UndoMemory(budget, Long.MAX_VALUE);

    @Test
    void oneLargeReplayProceedsBesideAFullCacheAndTheNextWaits() {
        assertThat(openLease(80 << 20).tryEnterCache()).isTrue();
        UndoMemory.Lease large = openLease(LIMIT_BYTES);

        assertThat(large.tryEnterCache()).isFalse();
        assertThat(openLease(10 << 20).tryEnterCache()).isFalse();
        assertThatThrownBy(() -> openLease(LIMIT_BYTES)).isInstanceOf(OverloadedException.class);

        large.close();
        openLease(LIMIT_BYTES);
        assertThat(memory.getCachedBytes()).isEqualTo(80 << 20);
    }

    @Test
    void leasesAreReservedInTheBudgetUntilTheyClose() {
        UndoMemory.Lease lease = openLease(5 << 20);
        lease.tryEnterCache();
        assertThat(budget.getReservedBytes()).isBetween(5L << 20, 6L << 20);

        lease.close();

        assertThat(budget.getReservedBytes()).isZero();
        assertThat(memory.getCachedBytes()).isZero();
    }

    @Test
    void replayWaitsWhileClientsHoldTheBudget() {
        budget.openReservation("client").grow(budget.getMaxReservationBytes());

        assertThatThrownBy(() -> openLease(LIMIT_BYTES)).isInstanceOf(OverloadedException.class);
    }

    private UndoMemory.Lease openLease(long sizeBytes) {
        UndoMemory.Lease lease = memory.openLease();
        lease.growTo(sizeBytes, LIMIT_BYTES);
        return lease;
    }
}
