package org.mailrewind.systemtests.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.systemtests.reference.Rule;
import org.mailrewind.systemtests.steps.Comparison;
import org.mailrewind.systemtests.steps.Example;

/**
 * Compares a real shard with the reference model, and checks the invariants on it. History expires for negative seeds.
 * The system properties {@code oracle.seed}, {@code oracle.seeds} and {@code oracle.threads} select another run.
 */
@Execution(ExecutionMode.CONCURRENT)
final class UndoPropertyTest {
    /** For each rule, a seed of {@link Comparison#generateHistory} whose result needs it. */
    private static final Map<Rule, Integer> HISTORY_SEEDS = Map.ofEntries();

    /** It is among the seeds that {@link #storeMatchesModel} runs with every rule. */
    private static final long SUPERSEDING_FILTER_SEED = 1;

    @AfterAll
    static void checkMemoryIsReleased() {
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    @Test
    void storeMatchesModel(@TempDir Path directory) {
        Statistics statistics = new Statistics();

        SeedRunner.runSeeds(
                selectSeeds(-20, 421), directory, (seed, path) -> Scenario.run(seed, path, Set.of(), statistics));

        statistics.getCounts().forEach((event, count) -> System.out.println(event + ": " + count));
        if (System.getProperty("oracle.seeds") == null) {
            assertThat(statistics.getCounts())
                    .containsKeys(
                            "filtered repeats",
                            "ignored repeats",
                            "forwarded UIDs",
                            "forwarded ranges",
                            "forwarded sequence numbers",
                            "upgrades",
                            "expired verbs",
                            "expired undos",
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

    @Test
    void examplesGiveTheirResults(@TempDir Path directory) throws IOException {
        try (StepScenario scenario = new StepScenario(directory, new Statistics())) {
            assertThat(Example.readAll()).allSatisfy(example -> example.checkResult(scenario.createMailbox()));
        }
    }

    @Test
    void commandSequencesMatchModel(@TempDir Path directory) {
        runStepScenarios(directory, StepScenario::compareHistories);
    }

    @Test
    void invariantsHold(@TempDir Path directory) {
        runStepScenarios(directory, StepScenario::checkInvariants);
    }

    /** The store and the model then differ by one rule, exactly as they would if the product had lost it. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SUPERSEDING_FILTER_RUNS_AGAIN")
    void comparisonFailsWithoutRule(Rule rule, @TempDir Path directory) throws IOException {
        List<String> steps = Comparison.generateHistory(HISTORY_SEEDS.get(rule));
        try (StepScenario scenario = new StepScenario(directory, new Statistics())) {
            assertThat(scenario.compareWithModel(Set.of()).findMismatch(steps)).isEmpty();
            assertThat(scenario.compareWithModel(Set.of(rule)).findMismatch(steps))
                    .withFailMessage(() -> "the generator has changed; pin seed=" + Comparison.findDetectingSeed(rule))
                    .isPresent();
        }
    }

    /** No step activates a filter during an undo, so this rule needs a {@link Scenario}. */
    @Test
    void comparisonFailsWithoutSupersedingFilter(@TempDir Path directory) {
        assertThatThrownBy(() -> Scenario.run(
                        SUPERSEDING_FILTER_SEED,
                        directory,
                        Set.of(Rule.SUPERSEDING_FILTER_RUNS_AGAIN),
                        new Statistics()))
                .isInstanceOf(Checker.Violation.class);
    }

    private static void runStepScenarios(Path directory, ObjLongConsumer<StepScenario> test) {
        Statistics statistics = new Statistics();
        SeedRunner.runSeeds(selectSeeds(-40, 100), directory, (seed, path) -> {
            try (StepScenario scenario = new StepScenario(path, statistics)) {
                test.accept(scenario, seed);
            }
        });
        if (System.getProperty("oracle.seeds") == null) {
            assertThat(statistics.getCounts()).containsKey("expired verbs");
        }
    }

    private static LongStream selectSeeds(long defaultFirstSeed, long defaultSeedCount) {
        long firstSeed = Long.getLong("oracle.seed", defaultFirstSeed);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("oracle.seeds", defaultSeedCount));
    }
}
