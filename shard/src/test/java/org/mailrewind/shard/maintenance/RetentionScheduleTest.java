package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.Subscribe;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.machine.TestShardFiles;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.Reclaimer;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredOperation;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.legacy.ReturnFolderTable;

class RetentionScheduleTest {
    private static final MailboxId MAILBOX = new MailboxId(1);
    private static final long BUDGET_BYTES = 20_000;
    private static final long STEP_MS = 30_000;
    private static final Duration WINDOW = Duration.ofDays(1);

    private RetentionSchedule schedule = createSchedule(WINDOW);
    private long writableDiskBytes;
    private boolean isPaused;
    private long nowMs;
    private long totalOutageMs;

    @ParameterizedTest
    @ValueSource(ints = {0, 24, 720})
    void fullBudgetShortensTheWindowUntilTheLoadFalls(int outageHours, @TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {})) {
            shard.createMailbox(new StoredAccount(MAILBOX, ADDRESS, "", "", 0), 0);
            Verb.Builder verb =
                    Verb.newBuilder().setSubscribe(Subscribe.newBuilder().setName("x".repeat(100)));
            for (int i = 0; i < 1000; i++) {
                if (i == 100 || i == 500) {
                    totalOutageMs += Duration.ofHours(outageHours).toMillis();
                }
                runSchedule(shard);
                shard.findMailboxWriter(MAILBOX)
                        .applyVerb(HistoryRecord.newBuilder().setVerb(verb), Set.of());
                assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES + BUDGET_BYTES / 10);
                if (i >= 500) {
                    assertThat(shard.getRetainedBytes()).isGreaterThan(BUDGET_BYTES / 2);
                }
            }
            assertThat(shard.isOverBudget()).isTrue();
            assertThat(shard.getRetainedBytes()).isGreaterThan(BUDGET_BYTES / 2);

            for (long elapsedMs = 0; elapsedMs <= WINDOW.toMillis(); elapsedMs += STEP_MS) {
                runSchedule(shard);
            }
            assertThat(shard.isOverBudget()).isFalse();
        }
    }

    @Test
    void riseToLevel4StartsOneSweepOfThePendingReturns(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {})) {
            shard.raiseFeatureLevel(FeatureLevel.RELEASE_0_3);
            shard.createMailbox(new StoredAccount(MAILBOX, ADDRESS, "", "", 0), 0);
            new ReturnFolderTable(shard.findMailboxWriter(MAILBOX))
                    .putRow(
                            MessageId.of(1, 0),
                            PendingReturn.newBuilder()
                                    .setEmailId(1)
                                    .setGroupId(1)
                                    .build());
            assertThat(schedule.planNextCommand(shard, 0)).isNull();

            shard.raiseFeatureLevel(FeatureLevel.RELEASE_0_4);

            assertThat(schedule.planNextCommand(shard, 0).getReclaim().getCandidatesList())
                    .hasSize(2);
            assertThat(schedule.planNextCommand(shard, 0)).isNull();
        }
    }

    /** 3 large verbs precede a committed undo's span of 100 small ones, or lie at its start. */
    @ParameterizedTest
    @CsvSource({"3, 3", "0, 103"})
    void fullBudgetReclaimsWhatPrecedesACommittedUndoFirst(
            long spanStart, long expectedHorizon, @TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            logVerbs(shard, 3, 9000);
            logVerbs(shard, 100, 1);
            shard.pinHistory(new HistoryPin(1, spanStart, 103));
            logVerbs(shard, 5, 1);

            for (int stepCount = 0; stepCount < 20; stepCount++) {
                runSchedule(shard);
            }

            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
            assertThat(shard.getHorizonPosition()).isEqualTo(expectedHorizon);
        }
    }

    @Test
    void idleShardReclaimsNoMoreThanItsBudgetRequires(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            logVerbs(shard, 200, 100);
            assertThat(shard.getRetainedBytes()).isGreaterThan(BUDGET_BYTES);

            for (int stepCount = 0; stepCount < 20; stepCount++) {
                nowMs += STEP_MS;
                runCommands(shard);
            }

            assertThat(shard.getRetainedBytes()).isBetween(BUDGET_BYTES * 3 / 4, BUDGET_BYTES);
        }
    }

    @Test
    void fullBudgetKeepsAFilterChangeForADay(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            schedule = createSchedule(Duration.ofDays(7));
            logVerbs(shard, 10, 1);
            shard.activateFilter(1, "discard;", 0, 0, 0);
            logVerbs(shard, 5, 9000);

            runScheduleFor(shard, Duration.ofHours(23));

            assertThat(shard.getHorizonPosition()).isEqualTo(10);
            assertThat(listWarnings(shard)).singleElement().asString().contains("shard 3 has reached");
            runScheduleFor(shard, Duration.ofHours(2));
            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
        }
    }

    @Test
    void deletedMailboxCountsAgainstTheBudgetAndStaysForADay(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2)) {
            TestShardFiles.createDeletedMailbox(directory, 2 * BUDGET_BYTES, Duration.ZERO);
            try (Database database = new Database(engine, directory);
                    ShardWriter shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {})) {
                schedule = createSchedule(Duration.ofDays(7));

                runScheduleFor(shard, Duration.ofHours(23));

                assertThat(schedule.getRetainedBytes(shard)).isGreaterThan(2 * BUDGET_BYTES);
                assertThat(shard.isOverBudget()).isTrue();
                assertThat(shard.getMailboxCount()).isEqualTo(1);
                runScheduleFor(shard, Duration.ofHours(2));
                assertThat(shard.getMailboxCount()).isZero();
            }
        }
    }

    /** The operation reaches the shard 10 minutes after its rewind point, and other verbs precede it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fullBudgetKeepsAnOperationsRewindPointForADay(int removedCount, @TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            schedule = createSchedule(Duration.ofDays(7));
            logVerbs(shard, 10, 1);
            long rewindTimeMs = shard.getTimeMs();
            logVerbs(shard, 5, 1);
            runScheduleFor(shard, Duration.ofMinutes(10));
            logVerbs(shard, 5, 1);
            shard.putOperation(1, new StoredOperation(removedCount, true, shard.getPosition(), true));
            logVerbs(shard, 5, 9000);

            runScheduleFor(shard, Duration.ofHours(23));

            assertThat(shard.getHorizonMs()).isLessThanOrEqualTo(rewindTimeMs);
            runScheduleFor(shard, Duration.ofHours(2));
            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
        }
    }

    @Test
    void deletedMailboxMovesTheHorizonOnlyToFreeItsOwnBytes(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2)) {
            TestShardFiles.createDeletedMailbox(directory, 10 * BUDGET_BYTES, Duration.ofDays(3));
            try (Database database = new Database(engine, directory);
                    ShardWriter shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {})) {
                schedule = createSchedule(Duration.ofDays(7));
                long deletionPosition = shard.getPosition();
                totalOutageMs = shard.getTimeMs() - 1_800_000_000_000L;
                shard.advanceHorizon(
                        Duration.ofDays(3).toMillis(), Duration.ofDays(7).toMillis(), false);
                shard.createMailbox(new StoredAccount(MAILBOX, "other@example.com", "", "", 0), 0);
                runScheduleFor(shard, Duration.ofHours(12));
                logVerbs(shard, 50, 1);

                runScheduleFor(shard, Duration.ofHours(11));

                assertThat(shard.getHorizonPosition()).isZero();
                runScheduleFor(shard, Duration.ofHours(2));
                assertThat(shard.getMailboxCount()).isEqualTo(1);
                assertThat(shard.getHorizonPosition()).isEqualTo(deletionPosition);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"9000, 1, beyond storage.retention_budget", "1, 25, 'beyond storage.retention,'"})
    void openUndoThatHoldsTheHorizonIsReported(int nameLength, int hours, String expected, @TempDir Path directory)
            throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            logVerbs(shard, 10, 1);
            shard.pinHistory(new HistoryPin(0, 5, Long.MAX_VALUE));
            assertThat(listWarnings(shard)).isEmpty();
            logVerbs(shard, 5, nameLength);

            runScheduleFor(shard, Duration.ofHours(hours));

            assertThat(shard.getHorizonPosition()).isEqualTo(5);
            assertThat(listWarnings(shard)).first().asString().contains(expected);
        }
    }

    /** A scanner's mistake and a client's deletion are no operator's change. */
    @Test
    void lastDayStaysWhileTheDisksHaveRoom(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            schedule = createSchedule(Duration.ofDays(7));
            writableDiskBytes = 10 * BUDGET_BYTES;
            logVerbs(shard, 5, 9000);

            runScheduleFor(shard, Duration.ofHours(23));

            assertThat(shard.getHorizonPosition()).isZero();
            assertThat(shard.isOverBudget()).isTrue();
            runScheduleFor(shard, Duration.ofHours(2));
            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1000000, 25"})
    void oneMailboxShortensOnlyItsOwnWindow(long diskBytes, int hours, @TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            schedule = createSchedule(Duration.ofDays(7));
            writableDiskBytes = diskBytes;
            MailboxId other = new MailboxId(2);
            shard.createMailbox(new StoredAccount(other, "other@example.com", "", "", 0), 0);
            advanceTime(shard);
            Verb.Builder verb =
                    Verb.newBuilder().setSubscribe(Subscribe.newBuilder().setName("Work"));
            shard.findMailboxWriter(other).applyVerb(HistoryRecord.newBuilder().setVerb(verb), Set.of());
            logVerbs(shard, 10, 9000);

            runScheduleFor(shard, Duration.ofHours(hours));

            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
            assertThat(shard.findMailbox(other).getVerbCount()).isEqualTo(1);
            assertThat(shard.getHorizonPosition()).isZero();
            assertThat(listWarnings(shard)).singleElement().asString().contains("undo window of " + ADDRESS);
            runScheduleFor(shard, Duration.ofDays(7));
            assertThat(listWarnings(shard)).isEmpty();
            assertThat(MailboxHorizons.listAll(shard)).isEmpty();
        }
    }

    @Test
    void nothingExpiresWhileAnUndoMayAwaitTheShard(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            logVerbs(shard, 5, 9000);
            isPaused = true;

            runScheduleFor(shard, WINDOW.multipliedBy(2));

            assertThat(shard.getHorizonPosition()).isZero();
            isPaused = false;
            runScheduleFor(shard, Duration.ofMinutes(10));
            assertThat(shard.getRetainedBytes()).isLessThan(BUDGET_BYTES);
        }
    }

    @Test
    void undosOfOneMailboxToOnePointHoldTheShardForOneMoreWindow(@TempDir Path directory) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory);
                ShardWriter shard = openShard(database)) {
            logVerbs(shard, 5, 1);
            for (int undo = 1; undo <= 5; undo++) {
                assertThat(shard.getHorizonPosition()).isLessThanOrEqualTo(undo <= 4 ? 5 : Long.MAX_VALUE);
                logVerbs(shard, 1, 1);
                shard.pinHistory(new HistoryPin(undo, 5, shard.getPosition(), Set.of(MAILBOX)));
                runScheduleFor(shard, WINDOW.dividedBy(2));
            }

            assertThat(shard.getHorizonPosition()).isGreaterThan(5);
            assertThat(MailboxHorizons.get(shard, MAILBOX).position()).isEqualTo(5);
        }
    }

    private RetentionSchedule createSchedule(Duration window) {
        return new RetentionSchedule(window, BUDGET_BYTES, () -> writableDiskBytes, _ -> isPaused, 0);
    }

    private List<String> listWarnings(ShardWriter shard) {
        ShardOptions options = ShardOptions.defaults(Path.of("unused")).withRetention(WINDOW, BUDGET_BYTES);
        return RetentionWarnings.listWarnings(shard, 3, options, schedule.getRetainedBytes(shard));
    }

    private void runScheduleFor(ShardWriter shard, Duration duration) {
        for (long endMs = nowMs + duration.toMillis(); nowMs < endMs; ) {
            runSchedule(shard);
        }
    }

    private ShardWriter openShard(Database database) {
        ShardWriter shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {});
        shard.raiseFeatureLevel(FeatureLevel.LATEST);
        shard.createMailbox(new StoredAccount(MAILBOX, ADDRESS, "", "", 0), 0);
        return shard;
    }

    /** The verbs are 10 ms apart. */
    private void logVerbs(ShardWriter shard, int count, int nameLength) {
        Verb.Builder verb =
                Verb.newBuilder().setSubscribe(Subscribe.newBuilder().setName("x".repeat(nameLength)));
        for (int index = 0; index < count; index++) {
            nowMs += 10;
            advanceTime(shard);
            shard.findMailboxWriter(MAILBOX)
                    .applyVerb(HistoryRecord.newBuilder().setVerb(verb), Set.of());
        }
    }

    private void advanceTime(ShardWriter shard) {
        shard.advanceTime(1_800_000_000_000L + nowMs + totalOutageMs);
    }

    private void runSchedule(ShardWriter shard) {
        nowMs += STEP_MS;
        advanceTime(shard);
        runCommands(shard);
    }

    /** On an idle shard, the leader plans with the time of the previous entry. */
    private void runCommands(ShardWriter shard) {
        for (int i = 0; i < 3; i++) {
            Command.Builder command = schedule.planNextCommand(shard, nowMs);
            if (command != null) {
                advanceTime(shard);
            }
            if (command != null && command.hasReclaim()) {
                new Reclaimer(shard, WINDOW.toMillis())
                        .reclaim(command.getReclaim().getCandidatesList());
            } else if (command != null) {
                AdvanceHorizon advance = command.getAdvanceHorizon();
                shard.advanceHorizon(advance.getElapsedMs(), advance.getWindowMs(), advance.getOverBudget());
                advance.getMailboxHorizonsList()
                        .forEach(horizon -> MailboxHorizons.advanceMailbox(
                                shard, new MailboxId(horizon.getMailboxId()), horizon.getTimeMs()));
            }
        }
        shard.commit(0);
    }
}
