package org.mailrewind.systemtests.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.systemtests.reference.Rule;

/**
 * Compares the real store with the reference model, and runs every {@link Checker}. The system properties {@code
 * oracle.seed}, {@code oracle.histories} and {@code oracle.threads} select another run.
 */
@Execution(ExecutionMode.CONCURRENT)
final class UndoPropertyTest {
    private static final int EXPIRY_SEED_COUNT = 20;
    private static final int DEFAULT_HISTORY_COUNT = 10_000;

    /**
     * The search for a history that needs a rule ends at the first one. Seeds are repeatable, but any change to the
     * generator changes their histories, and the rarest rules matter less than once in 10,000.
     */
    private static final int MAX_SEARCHED_HISTORY_COUNT = 150_000;

    private static final long FIRST_SEED = Long.getLong("oracle.seed", 1);
    private static final long HISTORY_COUNT = Long.getLong("oracle.histories", DEFAULT_HISTORY_COUNT);

    @AfterAll
    static void checkMemoryIsReleased() {
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    @Test
    void storeMatchesModel(@TempDir Path directory) {
        Statistics statistics = new Statistics();
        long seedCount = Math.ceilDiv(HISTORY_COUNT, Scenario.HISTORY_COUNT);
        System.out.println("Seeds " + FIRST_SEED + " to " + (FIRST_SEED + seedCount - 1));

        Map<Long, Throwable> failures = ScenarioRunner.runSeeds(FIRST_SEED, seedCount, directory, Set.of(), statistics);

        statistics.getCounts().forEach((event, count) -> System.out.println(event + ": " + count));
        failures.forEach((seed, failure) -> {
            throw new AssertionError("Repeat with -Doracle.seed=" + seed + " -Doracle.histories=1", failure);
        });
        if (HISTORY_COUNT >= DEFAULT_HISTORY_COUNT) {
            assertThat(statistics.getCounts())
                    .containsKeys(
                            "filtered repeats",
                            "ignored repeats",
                            "forwarded UIDs",
                            "forwarded ranges",
                            "forwarded sequence numbers",
                            "version 1 undos",
                            "version 2 undos",
                            "follow-up notices",
                            "returns after a cutover",
                            "unforwarded UIDs",
                            "repeats with other headers",
                            "deliveries whose filter reads the mailbox",
                            "deliveries during a commit",
                            "reverted reverts",
                            "renamed subfolders",
                            "partly failed conditional writes",
                            "time points",
                            "leader changes",
                            "skipped mailboxes",
                            "repeated undos",
                            "earlier rewind points",
                            "flags, filter",
                            "removed, verb-cancelled",
                            "moved, kept-seen",
                            "moved, folder-deleted",
                            "restored, delete-overridden");
        }
    }

    /** The model still replays the whole history. */
    @Test
    void storeMatchesModelWhileHistoryExpires(@TempDir Path directory) {
        Statistics statistics = new Statistics();
        ScenarioRunner.runSeeds(-EXPIRY_SEED_COUNT, EXPIRY_SEED_COUNT, directory, Set.of(), statistics)
                .forEach((seed, failure) -> {
                    throw new AssertionError("Repeat with -Doracle.seed=" + seed + " -Doracle.histories=1", failure);
                });
        assertThat(statistics.getCounts()).containsKeys("expired verbs", "expired undos");
    }

    /** The store and the model then differ by one rule, exactly as they would if the product had lost it. */
    @ParameterizedTest
    @EnumSource
    void comparisonFailsWithoutRule(Rule rule, @TempDir Path directory, @TempDir Path controlDirectory) {
        Map<Long, Throwable> failures = ScenarioRunner.runSeeds(
                1, MAX_SEARCHED_HISTORY_COUNT / Scenario.HISTORY_COUNT, directory, Set.of(rule), new Statistics());

        assertThat(failures.values()).isNotEmpty().hasOnlyElementsOfType(Checker.Violation.class);
        long failedSeed = failures.keySet().iterator().next();
        assertThat(ScenarioRunner.runSeeds(failedSeed, 1, controlDirectory, Set.of(), new Statistics()))
                .as("the same seed with every rule")
                .isEmpty();
    }
}
