package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MemoryBudget.Reservation;

class MemoryBudgetTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final MemoryBudget budget = new MemoryBudget(8000);

    @Test
    void oneOwnerStopsAtHalfAndLeavesRoomForAnother() {
        int grantCount = 0;
        while (budget.openReservation("heavy").tryGrow(100)) {
            grantCount++;
        }

        assertThat(grantCount).isEqualTo(40);
        assertThat(budget.openReservation("light").tryGrow(2000)).isTrue();
    }

    @Test
    void largeRequestsOfManyOwnersLeaveRoomForASmallOne() {
        int owner = 0;
        while (budget.openReservation(owner).tryGrow(1000)) {
            owner++;
        }

        assertThat(budget.getReservedBytes()).isEqualTo(7000);
        assertThat(budget.openReservation("light").tryGrow(500)).isTrue();
    }

    @Test
    void oversizedRequestsRunOneAtATime() {
        Reservation first = budget.reserve("a", 1 << 30, LONG_TIMEOUT).join();
        CompletableFuture<Reservation> second = budget.reserve("b", 1 << 30, LONG_TIMEOUT);
        assertThat(second).isNotDone();

        first.close();
        first.close();

        assertThat(second).isCompleted();
        assertThat(budget.getReservedBytes()).isEqualTo(6000);
    }

    @Test
    void expiredAndCancelledWaitersReserveNothing() {
        Reservation first = budget.reserve("a", 6000, LONG_TIMEOUT).join();
        budget.reserve("b", 6000, LONG_TIMEOUT).cancel(false);

        assertThatThrownBy(budget.reserve("c", 6000, Duration.ofMillis(1))::join)
                .hasCauseInstanceOf(OverloadedException.class);
        first.close();

        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void refusedGrowthKeepsTheSize() {
        Reservation reservation = budget.openReservation("a");
        reservation.grow(6000);

        assertThatThrownBy(() -> reservation.grow(1)).isInstanceOf(OverloadedException.class);
        assertThat(reservation.getSizeBytes()).isEqualTo(6000);

        reservation.shrinkTo(10);
        assertThat(budget.getReservedBytes()).isEqualTo(10);
    }

    @Test
    void spareReservationsEndAtHalfOfTheCapacity() {
        assertThat(budget.reserveSpare("first", 100).getSizeBytes()).isEqualTo(100);
        for (int owner = 0; owner < 1000; owner++) {
            budget.reserveSpare(owner, 100);
        }

        assertThat(budget.reserveSpare("last", 100).getSizeBytes()).isZero();
        assertThat(budget.getReservedBytes()).isBetween(3990L, 4000L);
    }
}
