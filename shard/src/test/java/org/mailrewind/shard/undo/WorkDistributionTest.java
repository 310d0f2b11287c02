package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_ABORT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_COMMIT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_REPLAY;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_VERIFY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RecordGap;
import org.mailrewind.shard.undo.SteppedReplicas.Replica;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** An undo that moves every email to Junk, on three replicas whose leader changes and whose workers stall. */
@Timeout(120)
class WorkDistributionTest {
    private static final int MAILBOX_COUNT = 120;
    private static final int MAX_INLINE_CHANGE_COUNT = 8;
    private static final long CACHE_BYTES = 8 << 20;

    /** Later rounds probably wait for one of the engine's timers, which use real time. */
    private static final int BUSY_ROUND_COUNT = 1_000;

    private final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setUndo(1)
            .setRewindPoint(Point.newBuilder().setFilterVersion(0))
            .setRepair(UndoFixture.createFilterRepair("fileinto \"Junk\";"))
            .setIsConcurrent(true);
    private final List<String> addresses = new ArrayList<>();
    private SteppedReplicas group;
    private FeatureLevel initialLevel = FeatureLevel.LATEST;
    private int emailCount;

    @TempDir
    Path directory;

    @AfterEach
    void closeGroup() {
        group.close();
    }

    @Test
    void newLeaderCommitsTheReplaysOfAllReplicas() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        assertThat(group.replicas).allMatch(replica -> replica.countReplayedVerbs() > 0);
        group.changeLeader();

        runStep(UNDO_STEP_COMMIT);

        assertThat(group.countReplayedVerbs()).isEqualTo(emailCount);
        checkResult("Junk");
    }

    @Test
    void onlyALostReplicasReplaysAreRepeated() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        Replica lost = group.getLeader();
        lost.isUnreachable = true;
        group.changeLeader();

        runStep(UNDO_STEP_COMMIT);

        assertThat(group.countReplayedVerbs()).isEqualTo(emailCount + lost.countReplayedVerbs());
        checkResult("Junk");
    }

    @Test
    void followerThatWasUnreachableBuildsFromItsReplaysAgain() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        Replica earlierLeader = group.getLeader();
        long keptCount = earlierLeader.countReplayedVerbs();
        group.changeLeader();

        runStep(UNDO_STEP_COMMIT, round -> {
            earlierLeader.isUnreachable = round < 4;
            group.advanceTime(round == 4 ? 1_000 : 0);
        });

        double repeatedCount = (double) (earlierLeader.countReplayedVerbs() - keptCount);
        assertThat(earlierLeader.resources.followerMailboxes().count()).isGreaterThan(repeatedCount);
        checkResult("Junk");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, CACHE_BYTES})
    void everyStepEndsUnderShortLeaderships(long cacheBytes) throws IOException {
        startGroup(cacheBytes, MAILBOX_COUNT, 1);
        IntConsumer changeLeaders = round -> changeLeaderIf(round % 5 == 4);

        UndoProgress replay = runStep(UNDO_STEP_REPLAY, changeLeaders);
        UndoProgress commit = runStep(UNDO_STEP_COMMIT, changeLeaders);
        UndoProgress verification = runStep(UNDO_STEP_VERIFY, changeLeaders);

        assertThat(List.of(replay, commit, verification))
                .allMatch(progress -> progress.getMailboxesDone() == MAILBOX_COUNT);
        assertThat(replay.getTotals().getChanges()).isEqualTo(emailCount);
        assertThat(commit.getTotals()).isEqualTo(replay.getTotals());
        checkResult("Junk");
    }

    /** The odd durations end some leaderships with a part that is built but not logged. */
    @ParameterizedTest
    @ValueSource(ints = {7, 8, 9})
    void stageThatOutlastsEveryLeadershipEnds(int leadershipRoundCount) throws IOException {
        startGroup(CACHE_BYTES, 1, 300);
        runStep(UNDO_STEP_REPLAY);

        runStep(UNDO_STEP_COMMIT, round -> changeLeaderIf(round % leadershipRoundCount == leadershipRoundCount - 1));

        assertThat(group.countReplayedVerbs()).isEqualTo(emailCount);
        checkResult("Junk");
    }

    @Test
    void earlierLeaderNeedsNoHeartbeatAndDoesNotFoldItsStage() throws IOException {
        startGroup(CACHE_BYTES, 1, 300);
        runStep(UNDO_STEP_REPLAY);
        Replica earlier = group.getLeader();

        runStep(UNDO_STEP_COMMIT, _ -> {
            if (!earlier.isLagging
                    && earlier.read(view -> view.findMailbox(getId(0)).hasOpenStage())) {
                earlier.isLagging = true;
                group.changeLeader();
            }
        });

        assertThat(group.countReplayedVerbs()).isEqualTo(emailCount);
        boolean hasFolded = earlier.read(view -> view.findMailbox(getId(0)).hasAppliedUndo(1));
        assertThat(hasFolded).isFalse();
        earlier.isLagging = false;
        checkResult("Junk");
    }

    @Test
    void pauseFreesAStageThatExceedsTheCache() throws IOException {
        startGroup(0, 1, 40);
        runStep(UNDO_STEP_REPLAY);
        Replica leader = group.getLeader();
        sendDirective(directive.setStep(UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1));
        runRoundsUntil(() -> leader.read(view -> view.findMailbox(getId(0)).hasOpenStage()));
        assertThat(leader.budget.getReservedBytes()).isPositive();

        sendDirective(directive.setPaused(true).setSequence(directive.getSequence() + 1));
        IntStream.range(0, 20).forEach(_ -> group.runRound());

        assertThat(leader.budget.getReservedBytes()).isZero();
        directive.setPaused(false);
        runStep(UNDO_STEP_COMMIT);
        checkResult("Junk");
    }

    @Test
    void widerCommitFreesTheReplayOfAReservedMailbox() throws IOException {
        startGroup(CACHE_BYTES, 1, 40);
        group.replicas.forEach(replica -> replica.isUnreachable = true);
        UndoDirective.Builder nested =
                directive.clone().setUndo(2).clearRepair().setSequence(100);
        nested.getScopeBuilder().addAddresses(addresses.getFirst());
        sendDirective(nested.setStep(UNDO_STEP_REPLAY));
        runRoundsUntil(
                () -> group.getLeader().read(view -> UndoRows.readState(view, 2).getDone()));
        runStep(UNDO_STEP_REPLAY);
        Replica leader = group.getLeader();
        long bothReplaysBytes = leader.resources.memory().getCachedBytes();

        leader.isStalled = true;
        sendDirective(directive.setStep(UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1));
        sendDirective(nested.setStep(UNDO_STEP_COMMIT).setSequence(101).setPaused(true));
        runRoundsUntil(() -> leader.read(view -> UndoRows.readState(view, 1).getReservedMailboxesCount() > 0));
        leader.isStalled = false;
        IntStream.range(0, 20).forEach(_ -> group.runRound());

        assertThat(leader.resources.memory().getCachedBytes()).isLessThan(bothReplaysBytes);
        sendDirective(nested.setSequence(102).setPaused(false));
        runStep(UNDO_STEP_COMMIT);
        checkResult("Junk");
    }

    /** Undo 2 repairs the later emails of one mailbox, and starts to commit at a random point of the commit of undo 1. */
    @ParameterizedTest
    @MethodSource("listNestingSeeds")
    void nestedCommitSurvivesChangesOfLeader(int seed) throws IOException {
        Random random = new Random(seed);
        int emailsPerRange = random.nextBoolean() ? 1 : 40;
        startGroup(CACHE_BYTES, 3, emailsPerRange);
        group.applyCommand(
                Command.newBuilder().setControl(ControlRequest.newBuilder().setCreateSnapshot("boundary")));
        IntStream.range(0, emailsPerRange).forEach(_ -> deliverEmail(addresses.getFirst()));
        Point boundary = Point.newBuilder().setSnapshot("boundary").build();
        directive.setIsConcurrent(true).setFirstOpenUndo(1);
        UndoDirective.Builder nested =
                directive.clone().setUndo(2).setSequence(100).setStep(UNDO_STEP_REPLAY);
        nested.getScopeBuilder().addAddresses(addresses.getFirst());
        nested.getRepairBuilder().setSince(boundary);
        directive.getRepairBuilder().setUntil(boundary);
        runStep(UNDO_STEP_REPLAY);
        int startRound = random.nextInt(10);
        Set<UndoStep> finishedSteps = new HashSet<>();
        IntConsumer driveNestedUndo = round -> {
            group.advanceTime(30);
            changeLeaderIf(round < 100 && random.nextInt(15) == 0);
            if (round >= startRound) {
                nested.setStep(finishedSteps.isEmpty() ? UNDO_STEP_REPLAY : UNDO_STEP_COMMIT)
                        .setSequence(100 + Math.min(1, finishedSteps.size()));
                UndoDirective sent = nested.build();
                var _ = group.getLeader()
                        .engine
                        .handle(ControlRequest.newBuilder().setDirectUndo(sent).build())
                        .thenAccept(response -> {
                            if (response.getUndoProgress().getDone()
                                    && response.getUndoProgress().getSequence() == sent.getSequence()) {
                                finishedSteps.add(sent.getStep());
                            }
                        });
            }
        };

        runStep(UNDO_STEP_COMMIT, driveNestedUndo);
        for (int round = 100;
                finishedSteps.size() < 2 && !Thread.currentThread().isInterrupted();
                round++) {
            driveNestedUndo.accept(round);
            group.runRound();
        }

        checkResult("Junk");
    }

    static IntStream listNestingSeeds() {
        return IntStream.range(0, Integer.getInteger("nesting.runs", 6));
    }

    @Test
    void delayedSnapshotPrecedesTheMailSinceItsAcceptance() throws IOException {
        startGroup(CACHE_BYTES, 1, 1);
        long acceptedMs = group.getLeader().getTimeMs();
        group.advanceTime(10_000);
        deliverEmail(addresses.getFirst());
        group.advanceTime(10_000);
        group.applyCommand(Command.newBuilder()
                .setControl(ControlRequest.newBuilder()
                        .setCreateSnapshot("late")
                        .setSnapshotAcceptedMs(acceptedMs)
                        .setSnapshotDelayMs(20_000)));
        directive.getRewindPointBuilder().setSnapshot("late");

        assertThat(runStep(UNDO_STEP_REPLAY, _ -> {}).getTotals().getChanges()).isOne();
    }

    @Test
    void stageOfALostReplicaStartsAgain() throws IOException {
        startGroup(CACHE_BYTES, 1, 300);
        runStep(UNDO_STEP_REPLAY);
        Replica lost = group.getLeader();

        runStep(UNDO_STEP_COMMIT, _ -> {
            if (!lost.isUnreachable
                    && lost.read(view -> view.findMailbox(getId(0)).hasOpenStage())) {
                lost.isUnreachable = true;
                group.changeLeader();
            }
        });

        assertThat(lost.isUnreachable).isTrue();
        checkResult("Junk");
    }

    /** Replica 0 leads, and stalls after it has listed the mailboxes. In the commit, either replica keeps some replays. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void stepEndsWithoutAStalledReplica(int stalledIndex) throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        Replica stalled = group.replicas.get(stalledIndex);
        for (UndoStep step : List.of(UNDO_STEP_REPLAY, UNDO_STEP_COMMIT)) {
            stalled.isStalled = false;
            UndoProgress progress = runStep(step, round -> {
                stalled.isStalled = round >= (stalledIndex > 0 && step == UNDO_STEP_COMMIT ? 0 : 4);
                group.advanceTime(30);
            });
            assertThat(stalled.workerTasks).as("tasks that others repeated").isNotEmpty();
            assertThat(progress.getTotals().getChanges()).isEqualTo(emailCount);
        }
        stalled.isStalled = false;
        checkResult("Junk");
    }

    @Test
    void noReplicaCommitsAReplayOfARevisedRepair() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        group.replicas.get(2).isLagging = true;
        group.changeLeader();
        directive.setRepair(UndoFixture.createFilterRepair("fileinto \"Trash\";"));
        runStep(UNDO_STEP_REPLAY, _ -> group.advanceTime(30));
        group.replicas.get(2).isLagging = false;
        group.changeLeader();

        runStep(UNDO_STEP_COMMIT);

        checkResult("Trash");
    }

    @Test
    void riseOfTheFeatureLevelDiscardsTheReplays() throws IOException {
        initialLevel = FeatureLevel.RELEASE_0_4;
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        group.featureLevel = FeatureLevel.LATEST;

        runStep(UNDO_STEP_COMMIT);

        assertThat(group.countReplayedVerbs()).isEqualTo(2L * emailCount);
        checkResult("Junk");
    }

    @Test
    void noReplicaCutsOverASkippedMailboxFromItsReplay() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        assertThat(group.replicas).allMatch(replica -> replica.countReplayedVerbs() > 0);
        group.changeLeader();
        directive.addAllSkippedAddresses(addresses);

        UndoProgress progress = runStep(UNDO_STEP_COMMIT, round -> changeLeaderIf(round % 20 == 19));

        assertThat(progress.getTotals().getChanges()).isZero();
        assertThat(IntStream.range(0, MAILBOX_COUNT))
                .allMatch(index -> group.getLeader()
                                .read(view -> view.findMailbox(getId(index)).getLastCutover())
                        == 0);
        checkCachesAreEmpty();
    }

    @Test
    void abortFreesTheReplaysOfAllReplicas() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        runStep(UNDO_STEP_REPLAY);
        group.changeLeader();
        assertThat(group.replicas)
                .allMatch(replica -> replica.resources.memory().getCachedBytes() > 0);

        runStep(UNDO_STEP_ABORT);

        checkCachesAreEmpty();
    }

    @Test
    void rebuiltReplicaKeepsNoReplayOfItsEarlierRows() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 0);
        Replica diverged = group.getLeader();
        addresses.forEach(address -> diverged.applyLostCommand(createDelivery(address, "lost", "Junk")));
        addresses.forEach(this::deliverEmail);
        runStep(UNDO_STEP_REPLAY);
        group.changeLeader();
        diverged.rebuild();
        addresses.forEach(this::deliverEmail);

        runStep(UNDO_STEP_COMMIT);

        checkResult("Junk");
    }

    @Test
    void followerWithAnotherHistoryGetsNoTask() throws IOException {
        startGroup(CACHE_BYTES, MAILBOX_COUNT, 1);
        Replica diverged = group.replicas.get(1);
        diverged.applyLostCommand(
                Command.newBuilder().setRecordGap(RecordGap.newBuilder().setRenewsUidValidity(true)));

        runStep(UNDO_STEP_REPLAY);

        assertThat(diverged.countReplayedVerbs()).isZero();
        assertThat(group.replicas.get(2).countReplayedVerbs()).isPositive();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("mailrewind.distribution.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFaultsCostOnlyTime(int seed) throws IOException {
        Random random = new Random(seed);
        startGroup(List.of(0L, 100_000L, CACHE_BYTES).get(seed % 3), 40, 2);
        IntStream.range(0, 120).forEach(index -> deliverEmail(addresses.get(index % 2)));
        IntConsumer injectFaults = round -> {
            group.advanceTime(random.nextInt(100));
            Replica replica = group.replicas.get(random.nextInt(3));
            replica.isStalled = random.nextInt(3) == 0;
            replica.isLagging = random.nextInt(3) == 0;
            replica.isUnreachable = random.nextInt(40) == 0;
            if (!replica.isLagging) {
                replica.applyLog();
            }
            if (round < 200 && random.nextInt(3) == 0) {
                // Only the first two mailboxes are staged.
                String address = addresses.get(random.nextInt(random.nextBoolean() ? 2 : addresses.size()));
                group.applyCommand(Requests.createCommand(Requests.createFolder("Folder" + round + directive.getStep())
                        .setAddress(address)));
            }
            changeLeaderIf(round < 1_000 && random.nextInt(15) == 0);
        };

        for (UndoStep step : List.of(UNDO_STEP_REPLAY, UNDO_STEP_COMMIT)) {
            UndoProgress progress = runStep(step, injectFaults);
            assertThat(progress.getTotals().getChanges()).isEqualTo(emailCount);
            assertThat(progress.getMailboxesDone()).isEqualTo(addresses.size());
        }

        for (Replica replica : group.replicas) {
            replica.isStalled = false;
            replica.isLagging = false;
            replica.applyLog();
        }
        checkResult("Junk");
    }

    private void startGroup(long cacheBytes, int mailboxCount, int emailsPerMailbox) throws IOException {
        group = new SteppedReplicas(directory, new UndoOptions(2, cacheBytes, MAX_INLINE_CHANGE_COUNT));
        group.featureLevel = initialLevel;
        CreateMailboxes.Builder create = CreateMailboxes.newBuilder();
        for (int index = 0; index < mailboxCount; index++) {
            addresses.add("user" + index + "@example.org");
            create.addAccounts(Account.newBuilder().setAddress(addresses.getLast()));
        }
        group.applyCommand(
                Command.newBuilder().setControl(ControlRequest.newBuilder().setCreateMailboxes(create)));
        IntStream.range(0, emailsPerMailbox).forEach(_ -> addresses.forEach(this::deliverEmail));
    }

    private void deliverEmail(String address) {
        group.applyCommand(createDelivery(address, "email " + ++emailCount, "INBOX"));
    }

    private static Command.Builder createDelivery(String address, String subject, String folder) {
        return Requests.createCommand(Requests.deliver(subject).setAddress(address), folder);
    }

    private MailboxId getId(int index) {
        return MailboxId.of(new Address(addresses.get(index)));
    }

    private void changeLeaderIf(boolean condition) {
        if (condition) {
            group.changeLeader();
        }
    }

    private void sendDirective(UndoDirective.Builder sent) {
        var _ = group.getLeader()
                .engine
                .handle(ControlRequest.newBuilder().setDirectUndo(sent).build());
    }

    private void runRoundsUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted())
                    .as("the test's timeout has expired")
                    .isFalse();
            group.runRound();
        }
    }

    private void runStep(UndoStep step) {
        runStep(step, _ -> {});
    }

    /** Polls as the coordinator does. {@code beforeRound} gets the number of each round. */
    private UndoProgress runStep(UndoStep step, IntConsumer beforeRound) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        CompletableFuture<ControlResponse> poll = null;
        for (int round = 0; !Thread.interrupted(); round++) {
            beforeRound.accept(round);
            if (poll == null || poll.isDone()) {
                poll = group.getLeader()
                        .engine
                        .handle(ControlRequest.newBuilder()
                                .setDirectUndo(directive)
                                .build());
            }
            group.runRound();
            if (poll.isDone() && !poll.isCompletedExceptionally()) {
                UndoProgress progress = poll.join().getUndoProgress();
                assertThat(progress.getErrorsList()).isEmpty();
                if (progress.getDone() && progress.getSequence() == directive.getSequence()) {
                    return progress;
                }
            }
            if (round > BUSY_ROUND_COUNT) {
                LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            }
        }
        throw new AssertionError(step + " has not ended within the test's timeout");
    }

    private void checkResult(String folder) {
        assertThat(runStep(UNDO_STEP_VERIFY, _ -> group.advanceTime(30))
                        .getTotals()
                        .getMailboxesChanged())
                .isZero();
        for (Replica replica : group.replicas) {
            int messageCount = replica.read(view -> IntStream.range(0, addresses.size())
                    .map(index ->
                            view.findMailbox(getId(index)).listMessages(folder).size())
                    .sum());
            assertThat(messageCount).isEqualTo(emailCount);
        }
        checkCachesAreEmpty();
    }

    private void checkCachesAreEmpty() {
        assertThat(group.replicas)
                .allMatch(replica -> replica.resources.memory().getCachedBytes() == 0);
    }
}
