package org.mailrewind.systemtests.property;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.mailrewind.systemtests.steps.StepRunner;

/**
 * Compares a real shard with the reference model, and checks the invariants on it. History expires for negative seeds.
 * The system properties {@code oracle.seed}, {@code oracle.seeds} and {@code oracle.threads} select another run.
 */
@Execution(ExecutionMode.CONCURRENT)
final class UndoPropertyTest {
    /** For each rule, a seed of {@link Comparison#generateHistory} whose result needs it. */
    private static final Map<Rule, Integer> HISTORY_SEEDS = Map.ofEntries(
            Map.entry(Rule.REPAIRED_FILTER, 0),
            Map.entry(Rule.REVERTS, 4),
            Map.entry(Rule.REPEAT_OF_DISCARDED_EMAIL, 26),
            Map.entry(Rule.LIVE_ORDINALS, 14),
            Map.entry(Rule.INBOX_ORDINAL_FIRST, 102),
            Map.entry(Rule.CHANGED_FOLDER_TEST_RUNS_AGAIN, 3532),
            Map.entry(Rule.CORRECTED_DUPLICATE_RUNS_AGAIN, 790),
            Map.entry(Rule.CUTOVER_ADOPTS_TRACKED_IDS, 140),
            Map.entry(Rule.RECORDED_SKIP, 1),
            Map.entry(Rule.EXPUNGE_NEEDS_FLAG, 502),
            Map.entry(Rule.PURGE_NEEDS_FOLDER, 2),
            Map.entry(Rule.FLAGGING_MOVES, 6),
            Map.entry(Rule.TRANSFER_CLEARS_DELETED, 12),
            Map.entry(Rule.SUBSTITUTION, 6),
            Map.entry(Rule.REINSTATEMENT, 2),
            Map.entry(Rule.REPLACEMENT, 7),
            Map.entry(Rule.GUARD_AT_DELIVERY, 4),
            Map.entry(Rule.GUARD_AT_CANCELLED_VERB, 37),
            Map.entry(Rule.GUARD_AT_CUTOVER, 7),
            Map.entry(Rule.GUARD_AT_FORWARDED_DELETION, 49),
            Map.entry(Rule.END_BY_OPENING, 106),
            Map.entry(Rule.OPENING_NEEDS_KEPT_MESSAGE, 86),
            Map.entry(Rule.END_BY_RESCUE, 1),
            Map.entry(Rule.RESCUE_NEEDS_UNDELETED_MESSAGE, 7),
            Map.entry(Rule.APPEND_IS_NO_DISPOSAL, 473),
            Map.entry(Rule.END_AT_HOME, 0),
            Map.entry(Rule.APPEND_NEEDS_SOURCE_AT_HOME, 5626),
            Map.entry(Rule.END_BY_DISPOSAL, 300),
            Map.entry(Rule.END_NEEDS_CURRENT_UID, 12),
            Map.entry(Rule.END_NEEDS_LAST_MESSAGE, 7),
            Map.entry(Rule.RETURN_AT_CUTOVER, 4),
            Map.entry(Rule.RETURN_LIVE, 7),
            Map.entry(Rule.RETURN_IN_REPLAY, 7),
            Map.entry(Rule.RETURNED_MESSAGE_IS_UNSHOWN, 2247),
            Map.entry(Rule.RELIANCE, 14),
            Map.entry(Rule.RELIANCE_ON_KEPT_MESSAGE, 704),
            Map.entry(Rule.SEVERAL_MESSAGES, 80),
            Map.entry(Rule.DUPLICATE_LIMIT, 3),
            Map.entry(Rule.LIMIT_KEEPS_EXISTING_DUPLICATES, 8));

    /** The other rules. Random histories rarely or never have these cases. */
    private static final Map<Rule, String> FIXED_HISTORIES = Map.of(
            Rule.RELIANCE_ON_EDITION,
            "deliver INBOX; copy INBOX Trash; X append-edition INBOX Work; delete INBOX; cancel",
            Rule.NO_DISCARD_OUTSIDE_RANGE,
            "X delete-folder Work; deliver INBOX unique; deliver ?Work unique; cancel",
            Rule.OTHER_BYTES_ARE_REINSTATED,
            "append-new Drafts; X append-altered Drafts Sent; X delete Drafts; open Sent; move Sent Archive; cancel",
            Rule.OTHER_BYTES_SAVE_IMAGES,
            "deliver INBOX; X append-altered INBOX Work; X move INBOX Trash; move Work INBOX; delete Trash; cancel",
            Rule.RELIANCE_ON_EQUAL_BYTES,
            "deliver INBOX; append-altered INBOX Sent; repair Archive Work; open Archive; delete Archive; revert",
            Rule.REINSTATEMENT_KEEPS_FLAGS,
            "deliver Junk; add Junk \\Flagged; X copy Junk Archive; copy-move Archive Work; cancel",
            Rule.IMAGE_OUTSIDE_HOME,
            "deliver Junk; repair INBOX; move ~Junk Work; X move Work Trash; delete Trash; cancel",
            Rule.IMAGE_OF_REMOVED_MESSAGE,
            "deliver INBOX Work; repair INBOX; delete INBOX; repair Work",
            Rule.IMAGE_FOLLOWS_COPY,
            "deliver Junk; copy-move Junk Work; X copy-move Work Archive; copy-move Archive Trash; repair INBOX; cancel",
            Rule.EXCESS_PREFERS_UNMATCHED,
            "deliver Junk; copy Junk INBOX; X move INBOX Trash; delete Junk; repair INBOX; cancel");

    @AfterAll
    static void checkMemoryIsReleased() {
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    @Test
    void storeMatchesModel(@TempDir Path directory) {
        Statistics statistics = new Statistics();

        SeedRunner.runSeeds(
                selectSeeds(-20, 100), directory, (seed, path) -> Scenario.run(seed, path, Set.of(), statistics));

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

    /** The last expunge names two messages whose UID order is the reverse of their id order. */
    @Test
    void returnTakesRemovedMessageWithHighestUid(@TempDir Path directory) throws IOException {
        String history =
                "deliver INBOX; X sync INBOX $c; X copy $c Junk; X mark-copied $c; copy-move Junk Work; cancel; "
                        + "move INBOX Trash; copy Work:1 Archive; add Trash \\Flagged; delete Work; X move Trash Archive; delete Archive";
        try (StepScenario scenario = new StepScenario(directory, new Statistics())) {
            assertThat(new StepRunner(scenario.createMailbox()).run(history).describePlacements())
                    .containsExactly("inbox\\flagged");
            assertThat(scenario.compareWithModel(Set.of()).findMismatch(List.of(history.split("; "))))
                    .isEmpty();
        }
    }

    @Test
    void followUpNoticeOmitsReclaimedEmail(@TempDir Path directory) throws IOException {
        Statistics statistics = new Statistics();

        Scenario.run(-56, directory, Set.of(), statistics);

        assertThat(statistics.getCounts()).containsKey("follow-up notices without a reclaimed email");
    }

    @Test
    void invariantsHold(@TempDir Path directory) {
        runStepScenarios(directory, StepScenario::checkInvariants);
    }

    /** The store and the model then differ by one rule, exactly as they would if the product had lost it. */
    @ParameterizedTest
    @EnumSource
    void comparisonFailsWithoutRule(Rule rule, @TempDir Path directory) throws IOException {
        List<String> steps = FIXED_HISTORIES.containsKey(rule)
                ? List.of(FIXED_HISTORIES.get(rule).split("; "))
                : Comparison.generateHistory(HISTORY_SEEDS.get(rule));
        try (StepScenario scenario = new StepScenario(directory, new Statistics())) {
            assertThat(scenario.compareWithModel(Set.of()).findMismatch(steps)).isEmpty();
            assertThat(scenario.compareWithModel(Set.of(rule)).findMismatch(steps))
                    .withFailMessage(() -> "the generator has changed; pin seed=" + Comparison.findDetectingSeed(rule))
                    .isPresent();
        }
    }

    private static void runStepScenarios(Path directory, ObjLongConsumer<StepScenario> test) {
        Statistics statistics = new Statistics();
        SeedRunner.runSeeds(selectSeeds(-15, 40), directory, (seed, path) -> {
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
