package org.mailrewind.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;

/**
 * Runs the undo protocol under a seeded scheduler. {@code -Dsimulation.seed=N} sets the first seed, and {@code
 * -Dsimulation.runs=N} the number of seeds with random crashes.
 */
class UndoSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 1);
    private static final int RUN_COUNT = Integer.getInteger("simulation.runs", 60);
    private static final int SHARD_COUNT = 2;

    private final StorageEngine engine = new StorageEngine(64 << 20, 2);
    private final List<Database> databases = new ArrayList<>();

    @BeforeEach
    void openDatabases(@TempDir Path directory) throws IOException {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            databases.add(new Database(engine, directory.resolve("shard-" + shard)));
        }
    }

    @AfterEach
    void closeDatabases() {
        databases.forEach(Database::close);
        engine.close();
    }

    @Test
    void keepsEveryPromiseAfterACrashAtEachLoggedStep() throws IOException {
        CrashPlan reference = CrashPlan.createNone();
        simulate(FIRST_SEED, reference);
        for (int step = 0; step < reference.getStepCount(); step++) {
            for (CrashPlan.Fate fate :
                    List.of(CrashPlan.Fate.CRASHES_BEFORE_COMMIT, CrashPlan.Fate.CRASHES_AFTER_COMMIT)) {
                CrashPlan crashes = CrashPlan.createAtStep(step, fate);
                simulate(FIRST_SEED, crashes);
                assertThat(crashes.getCrashCount()).isOne();
            }
        }
        System.out.println(
                "Seed " + FIRST_SEED + ": crashed before and after each of " + reference.getStepCount() + " steps");
    }

    @Test
    void keepsEveryPromiseUnderRandomCrashes() throws IOException {
        long crashCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + RUN_COUNT; seed++) {
            CrashPlan crashes = CrashPlan.createRandom(seed);
            simulate(seed, crashes);
            crashCount += crashes.getCrashCount();
        }
        assertThat(crashCount).isPositive();
        System.out.println(RUN_COUNT + " seeds from " + FIRST_SEED + ": " + crashCount + " crashes");
    }

    @Test
    void keepsEveryPromiseWithStagedCutovers() throws IOException {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(RUN_COUNT, 3); seed++) {
            simulate(seed, CrashPlan.createNone(), 0);
            simulate(seed, CrashPlan.createRandom(seed).limitSteps(150), 0);
        }
    }

    @Test
    void seedDeterminesTheExecution() throws IOException {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(RUN_COUNT, 6); seed++) {
            assertThat(simulate(seed, CrashPlan.createRandom(seed)))
                    .as("the event count of seed %d", seed)
                    .isEqualTo(simulate(seed, CrashPlan.createRandom(seed)));
        }
    }

    private long simulate(long seed, CrashPlan crashes) throws IOException {
        return simulate(seed, crashes, UndoOptions.defaults().maxInlineChangeCount());
    }

    private long simulate(long seed, CrashPlan crashes, int maxInlineChangeCount) throws IOException {
        for (Database database : databases) {
            database.clear();
        }
        try (UndoSimulation simulation = new UndoSimulation(seed, crashes, databases, maxInlineChangeCount)) {
            return simulation.run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Failed with -Dsimulation.seed=" + seed + " and " + crashes, e);
        }
    }
}
