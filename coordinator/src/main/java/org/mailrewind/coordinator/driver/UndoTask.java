package org.mailrewind.coordinator.driver;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.driver.ShardTask.Next;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeProgress;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.LostDirectives;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.ClientNetwork;

/** Repeats one directive to every shard until it is done there, and sums the shards' progress. */
final class UndoTask implements ShardTask {
    private static final int MAX_ERROR_COUNT = 100;
    private static final int MIN_POLL_INTERVAL_MS = 250;
    /** A shard answers at once when it is done, so a longer interval only makes the progress figures older. */
    private static final int TARGET_POLLS_PER_SECOND = 2_000;
    /** Below the delay after which the shard client suspects a leader and probes the other replicas. */
    private static final int MAX_POLL_INTERVAL_MS = 1_200;

    private final Undo undo;
    private final Environment environment;
    private final UndoDirective directive;
    private final UndoProgress[] progressByShard;
    private final BitSet blockedShards = new BitSet();

    /** With {@code allows_unavailable}: the blocked shards that do not answer. */
    private final BitSet unavailableShards = new BitSet();

    /** The shards that have refused the commit, because they lack its replay, and those that are still repeating that. */
    private final BitSet refusingShards = new BitSet();

    private final BitSet replayingShards = new BitSet();

    /** The shards whose last request may have overtaken an adopted snapshot or filter version. */
    private final BitSet shardsAwaitingPoints = new BitSet();

    /** The undo's snapshots that some shard lacks, and the number of them that each shard has confirmed. */
    private final List<SnapshotTask> pendingSnapshots;

    private final int[] recordedSnapshotCounts;

    /** The shards that can never repeat a lost commit, and those that no longer have its totals. */
    private final BitSet expiredShards = new BitSet();

    private final BitSet shardsWithoutTotals = new BitSet();

    /** The highest {@link #countCompletedWork} of each shard, or -1 before its first report. A retry can lower the count. */
    private final long[] maxWorkCountByShard;

    private long lastProgressMs;
    private String refusal = "";

    UndoTask(Undo undo, Environment environment) {
        this.undo = undo;
        this.environment = environment;
        int shardCount = environment.getShardCount();
        directive = UndoDirectives.create(undo, environment.state().get()).toBuilder()
                .setWaitMs(Math.clamp(
                        shardCount * 1_000L / TARGET_POLLS_PER_SECOND, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS))
                .build();
        progressByShard = new UndoProgress[shardCount];
        Arrays.fill(progressByShard, UndoProgress.getDefaultInstance());
        maxWorkCountByShard = new long[shardCount];
        Arrays.fill(maxWorkCountByShard, -1);
        pendingSnapshots = Stream.of(
                        undo.getRewindPoint(),
                        undo.getRepair().getSince(),
                        undo.getRepair().getUntil())
                .filter(point -> point.hasSnapshot() && directive.getStep() != UndoStep.UNDO_STEP_ABORT)
                .flatMap(point -> States.findSnapshot(environment.state().get(), point.getSnapshot()).stream())
                .filter(snapshot -> snapshot.getCompletedMs() == 0)
                .map(snapshot -> new SnapshotTask(snapshot, environment))
                .toList();
        recordedSnapshotCounts = new int[shardCount];
        undo.getOmittedShardsList().forEach(this::onUnavailable);
    }

    /** Shows the progress of an earlier directive of the same step until each shard answers this one. */
    void inheritProgress(UndoTask previous) {
        if (previous.undo.getStepStartedMs() == undo.getStepStartedMs()
                && previous.directive.getStep() == directive.getStep()) {
            Arrays.setAll(progressByShard, shard -> previous.progressByShard[shard]);
            lastProgressMs = previous.lastProgressMs;
        }
    }

    /** Returns the time at which a shard last advanced this step, or zero. */
    long getLastProgressMs() {
        return lastProgressMs;
    }

    /** See {@link TaskSet#countUncommittedMailboxes}. */
    void addUncommittedCounts(Map<Integer, Long> countsByShard) {
        if (directive.getStep() != UndoStep.UNDO_STEP_COMMIT || !UndoDirectives.isRunning(undo)) {
            return;
        }
        for (int shard = 0; shard < progressByShard.length; shard++) {
            UndoProgress progress = progressByShard[shard];
            if (progress.getDone() || progress.getMailboxesTotal() > 0) {
                long count = progress.getDone() ? 0 : progress.getMailboxesTotal() - progress.getMailboxesDone();
                countsByShard.merge(shard, count, Long::sum);
            }
        }
    }

    @Override
    public int[] listShards() {
        return UndoDirectives.listShards(undo, progressByShard.length);
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        if (mayLackSnapshot(shard)) {
            return pendingSnapshots.get(recordedSnapshotCounts[shard]).createRequest(shard);
        }
        CoordinatorState state = environment.state().get();
        shardsAwaitingPoints.set(shard, replayingShards.get(shard) && hasPendingPoints(state));
        UndoDirective next = replayingShards.get(shard) ? LostDirectives.createReplay(state, undo) : directive;
        return ControlRequest.newBuilder()
                .setDirectUndo(
                        UndoDirectives.restrictToShard(next, shard, state).setWaitMs(directive.getWaitMs()));
    }

    /** A directive that overtakes its snapshot would be refused. */
    private boolean mayLackSnapshot(int shard) {
        return recordedSnapshotCounts[shard] < pendingSnapshots.size();
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        UndoProgress progress = response.getUndoProgress();
        markAvailable(shard);
        if (mayLackSnapshot(shard)) {
            recordedSnapshotCounts[shard]++;
            return Next.CONTINUE;
        }
        if (replayingShards.get(shard)) {
            replayingShards.set(shard, !progress.getDone() && !progress.getBlocked());
            return Next.POLL;
        }
        if (progress.getSequence() != directive.getSequence()) {
            progressByShard[shard] = progressByShard[shard].toBuilder()
                    .setAwaitedUndo(progress.getAwaitedUndo())
                    .build();
            return Next.POLL;
        }
        // A shard reports its dormant mailboxes only while its step runs.
        progressByShard[shard] = progress.toBuilder()
                .setMailboxesDormant(
                        Math.max(progress.getMailboxesDormant(), progressByShard[shard].getMailboxesDormant()))
                .build();
        recordWorkCount(shard, countCompletedWork(progress));
        shardsWithoutTotals.set(shard, progress.getLacksTotals());
        blockedShards.set(shard, progress.getBlocked());
        return progress.getDone() || progress.getBlocked() ? Next.NOTHING : Next.POLL;
    }

    /** A first report is only a baseline, so that a change of the coordinator's leader does not count as progress. */
    private void recordWorkCount(int shard, long workCount) {
        long maxWorkCount = maxWorkCountByShard[shard];
        if (maxWorkCount >= 0 && workCount > maxWorkCount) {
            lastProgressMs = environment.scheduler().getTimeMs();
        }
        maxWorkCountByShard[shard] = Math.max(maxWorkCount, workCount);
    }

    private static long countCompletedWork(UndoProgress progress) {
        return progress.getMailboxesDone() + progress.getRescan().getScansDone();
    }

    @Override
    public Next onRefusal(int shard, RefusedException refused) {
        markAvailable(shard);
        if (mayLackSnapshot(shard)) {
            return pendingSnapshots.get(recordedSnapshotCounts[shard]).onRefusal(shard, refused);
        }
        if (directive.getStep() == UndoStep.UNDO_STEP_COMMIT && !refusingShards.get(shard)) {
            refusingShards.set(shard);
            replayingShards.set(shard);
            return Next.CONTINUE;
        }
        if (replayingShards.get(shard) && refused.getCode() == FailureCode.FAILURE_CODE_POINT_UNAVAILABLE) {
            if (shardsAwaitingPoints.get(shard)
                    || hasPendingPoints(environment.state().get())) {
                return Next.POLL;
            }
            // A commit cannot be aborted, so waiting would block every later undo.
            expiredShards.set(shard);
            blockedShards.clear(shard);
            return Next.NOTHING;
        }
        refusal = "shard " + shard + " refused the undo: " + refused.getMessage();
        blockedShards.set(shard);
        return Next.NOTHING;
    }

    static boolean hasPendingPoints(CoordinatorState state) {
        return state.getSnapshotsList().stream().anyMatch(snapshot -> snapshot.getCompletedMs() == 0)
                || state.getFiltersList().stream().anyMatch(filter -> filter.getCompletedMs() == 0);
    }

    @Override
    public void onUnavailable(int shard) {
        blockedShards.set(shard);
        unavailableShards.set(shard, undo.getAllowsUnavailable() && directive.getStep() != UndoStep.UNDO_STEP_VERIFY);
    }

    private void markAvailable(int shard) {
        if (unavailableShards.get(shard)) {
            unavailableShards.clear(shard);
            blockedShards.clear(shard);
        }
    }

    /** A shard that has missed the replay refuses the commit, and then gets the replay first. */
    @Override
    public boolean isRequired(int shard) {
        return !unavailableShards.get(shard)
                || (directive.getStep() != UndoStep.UNDO_STEP_REWIND
                        && directive.getStep() != UndoStep.UNDO_STEP_REPLAY);
    }

    @Override
    public Command.Builder createResult() {
        StepSummary summary = summarize().toBuilder()
                .clearBlockedShards()
                .addAllBlockedShards(blockedShards.stream()
                        .filter(shard -> !unavailableShards.get(shard))
                        .boxed()
                        .toList())
                .build();
        return Command.newBuilder()
                .setStepEnded(StepResult.newBuilder()
                        .setSequence(directive.getSequence())
                        .setSummary(summary)
                        .setRefusal(refusal)
                        .setOmission(describeOmission())
                        .addAllUnmatchedClients(listUnmatchedClients(summary)));
    }

    private String describeOmission() {
        StringJoiner text = new StringJoiner("; ");
        if (!expiredShards.isEmpty()) {
            text.add("shards " + expiredShards
                    + " lack this commit and the history to repeat it; repair their mailboxes with a new undo");
        }
        if (!shardsWithoutTotals.isEmpty()) {
            text.add("the totals omit shards " + shardsWithoutTotals
                    + ", which committed this undo below feature level 3");
        }
        ShortenedRanges.describe(progressByShard).ifPresent(text::add);
        return text.toString();
    }

    /** A skipped mailbox is not replayed and may hold a client's only verbs, so a skip disables the check. */
    private List<String> listUnmatchedClients(StepSummary summary) {
        if (directive.getStep() != UndoStep.UNDO_STEP_REPLAY
                || undo.getSkippedAddressesCount() > 0
                || !Arrays.stream(listShards())
                        .mapToObj(shard -> progressByShard[shard])
                        .allMatch(shard -> shard.getDone() && shard.getReportsMatchedClients())) {
            return List.of();
        }
        List<String> matchedClients = summary.getTotals().getMatchedClientsList();
        return undo.getRepair().getCancelledClientsList().stream()
                .filter(client ->
                        !matchedClients.contains(ClientNetwork.parse(client).toString()))
                .toList();
    }

    /** Returns {@code stored} with the running sums, if this task's directive is still its present one. */
    Undo addProgress(Undo stored) {
        if (stored.getSequence() != directive.getSequence() || !stored.getStepPending()) {
            return stored;
        }
        return switch (stored.getState()) {
            case UNDO_STATE_REWOUND, UNDO_STATE_REPLAYING, UNDO_STATE_COMMITTING ->
                stored.toBuilder().setSummary(summarizeRunningStep()).build();
            case UNDO_STATE_COMMITTED ->
                stored.toBuilder().setVerification(summarizeRunningStep()).build();
            case UNDO_STATE_REPLAYED, UNDO_STATE_STAGED, UNDO_STATE_ABORTED, UNRECOGNIZED -> stored;
        };
    }

    /** Adds what the time estimate needs, which is never logged. */
    private StepSummary.Builder summarizeRunningStep() {
        return summarize().toBuilder()
                .setAwaitedUndo(Arrays.stream(progressByShard)
                        .mapToLong(UndoProgress::getAwaitedUndo)
                        .max()
                        .orElse(0))
                .setMailboxesDormant(Arrays.stream(progressByShard)
                        .mapToLong(UndoProgress::getMailboxesDormant)
                        .sum());
    }

    private StepSummary summarize() {
        StepSummary.Builder summary = StepSummary.newBuilder();
        UndoTotalsBuilder totals = new UndoTotalsBuilder();
        Map<String, NodeProgress.Builder> nodes = new TreeMap<>();
        for (UndoProgress progress : progressByShard) {
            int doneCount = progress.getDone() ? 1 : 0;
            summary.setShardsDone(summary.getShardsDone() + doneCount)
                    .setMailboxesDone(summary.getMailboxesDone() + progress.getMailboxesDone())
                    .setMailboxesTotal(summary.getMailboxesTotal() + progress.getMailboxesTotal())
                    .setVerbsTotal(summary.getVerbsTotal() + progress.getVerbsTotal());
            summary.addAllLateSkipAddresses(progress.getLateSkipAddressesList());
            totals.add(progress.getTotals());
            progress.getErrorsList().stream()
                    .limit(MAX_ERROR_COUNT - summary.getErrorsCount())
                    .forEach(summary::addErrors);
            progress.getShortenedMailboxesList().stream()
                    .limit(MAX_ERROR_COUNT - summary.getShortenedMailboxesCount())
                    .forEach(summary::addShortenedMailboxes);
            if (!progress.getNode().isEmpty()) {
                NodeProgress.Builder node = nodes.computeIfAbsent(
                        progress.getNode(), address -> NodeProgress.newBuilder().setRpcAddress(address));
                node.setShardsDone(node.getShardsDone() + doneCount)
                        .setShardsTotal(node.getShardsTotal() + 1)
                        .setMailboxesDone(node.getMailboxesDone() + progress.getMailboxesDone())
                        .setMailboxesTotal(node.getMailboxesTotal() + progress.getMailboxesTotal())
                        .setVerbsReplayed(
                                node.getVerbsReplayed() + progress.getTotals().getVerbsReplayed());
            }
        }
        if (undo.getRepair().hasRescan()) {
            summary.setRescan(RescanTotals.sum(progressByShard));
        }
        nodes.values().forEach(summary::addNodes);
        blockedShards.stream().forEach(summary::addBlockedShards);
        unavailableShards.stream().forEach(summary::addUnavailableShards);
        return summary.setTotals(totals.build())
                .setElapsedMs(Math.max(0, environment.scheduler().getTimeMs() - undo.getStepStartedMs()))
                .build();
    }
}
