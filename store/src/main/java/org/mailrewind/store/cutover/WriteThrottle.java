package org.mailrewind.store.cutover;

/**
 * Decides when a cutover refuses its mailbox's writes. That begins once they invalidate rows faster than the parts write
 * them. From then on, writes are admitted whenever the parts have made up for the previous ones and gained some more, so
 * the cutover ends, and no refusal lasts for all of it.
 */
final class WriteThrottle {
    /** Following live writes may take this many parts, and this many for each part of the first pass. */
    private static final int INITIAL_REWORK_BUDGET = 16;

    private static final int REWORK_BUDGET_PER_PART = 4;
    private static final int GAINED_PARTS_PER_ADMISSION = 16;

    private int reworkBudget = INITIAL_REWORK_BUDGET;
    private boolean isBudgetRevoked;
    private boolean isAdmitting;
    private int gainedPartCount;
    private int admittedPendingPageCount = Integer.MAX_VALUE;

    boolean refusesWrites() {
        return reworkBudget < 0 && !isAdmitting;
    }

    void onFirstPassPart() {
        if (!isBudgetRevoked) {
            reworkBudget += REWORK_BUDGET_PER_PART;
        }
    }

    /** Starts the refusals at once. */
    void revokeBudget() {
        isBudgetRevoked = true;
        reworkBudget = -1;
    }

    /**
     * @param followsWrite whether the mailbox has had a verb since the previous part
     * @param pendingPageCount the pages that remain to be written after this part
     */
    void onPart(boolean followsWrite, int pendingPageCount) {
        if (reworkBudget >= 0) {
            reworkBudget -= followsWrite ? 1 : 0;
        } else if (isAdmitting) {
            isAdmitting = !followsWrite;
        } else if (pendingPageCount <= admittedPendingPageCount) {
            isAdmitting = ++gainedPartCount % GAINED_PARTS_PER_ADMISSION == 0;
        }
        if (isAdmitting) {
            admittedPendingPageCount = pendingPageCount;
        }
    }
}
