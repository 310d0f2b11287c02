package org.mailrewind.replay;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the invariants over random histories. {@code -Dhistories=N -DfirstSeed=N} selects other seeds. */
class ReplayPropertyTest {
    private static final int HISTORY_COUNT = Integer.getInteger("histories", 20_000);
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);

    @Test
    void keepsInvariantsAcrossOverlappingUndos() {
        checkHistories(RandomHistory::checkUndoCycles);
    }

    @Test
    void keepsInvariantsWithoutTheFamilyTrie() {
        checkHistories(RandomHistory::checkUndoCyclesWithoutTrie, Math.ceilDiv(HISTORY_COUNT, 5));
    }

    @Test
    void keepsInvariantsWhenFoldersAreMarkedRead() {
        checkHistories(RandomHistory::checkUndoCyclesWithConfirmSeen);
    }

    @Test
    void matchesMailboxThatAlwaysHadTheCorrectFilter() {
        checkHistories(RandomHistory::checkDeliveriesMatchCorrectFilter);
    }

    @ParameterizedTest
    @ValueSource(longs = {957, 7524, 19_489, 410_354, 608_713, 1_315_889})
    void keepsInvariantsForSeedsThatOnceFailed(long seed) {
        new RandomHistory(seed).checkUndoCycles();
        new RandomHistory(seed).checkUndoCyclesWithoutTrie();
    }

    @Test
    void keepsInvariantsWhenAnEarlierCutoverRemovesAShownDuplicate() {
        new RandomHistory(16_657).checkUndoCyclesWithConfirmSeen();
    }

    private static void checkHistories(Consumer<RandomHistory> check) {
        checkHistories(check, HISTORY_COUNT);
    }

    private static void checkHistories(Consumer<RandomHistory> check, int historyCount) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + historyCount; seed++) {
            RandomHistory history = new RandomHistory(seed);
            try {
                check.accept(history);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(
                        "reproduce with -Dhistories=1 -DfirstSeed=" + seed + ":\n" + history.describeHistory(), e);
            }
        }
    }
}
