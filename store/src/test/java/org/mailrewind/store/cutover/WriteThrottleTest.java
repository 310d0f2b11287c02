package org.mailrewind.store.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteThrottleTest {
    private static final int PAGE_COUNT = 1024;
    private static final int PAGES_PER_PART = 32;

    @Test
    void revokedBudgetEndsAStageInWhichEachWriteInvalidatesEveryPage() {
        WriteThrottle throttle = new WriteThrottle();
        throttle.onFirstPassPart();
        assertThat(throttle.refusesWrites()).isFalse();

        throttle.revokeBudget();
        throttle.onFirstPassPart();
        assertThat(throttle.refusesWrites()).isTrue();

        int pendingPageCount = PAGE_COUNT;
        int admissionCount = 0;
        for (int partCount = 0; partCount < 100 && pendingPageCount > 0; partCount++) {
            boolean followsWrite = !throttle.refusesWrites();
            admissionCount += followsWrite ? 1 : 0;
            pendingPageCount = (followsWrite ? PAGE_COUNT : pendingPageCount) - PAGES_PER_PART;
            throttle.onPart(followsWrite, pendingPageCount);
        }
        assertThat(pendingPageCount).isZero();
        assertThat(admissionCount).isPositive();
    }
}
