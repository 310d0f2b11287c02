package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.EMPTY_REPAIR_CHANGES_NOTHING;
import static org.mailrewind.systemtests.property.Checker.RECORDS_EQUAL_MODEL;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.systemtests.property.UndoPlan.KnownPoint;
import org.mailrewind.systemtests.reference.Change;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Verb;

/** The operator's and the coordinator's requests to the shard, mirrored in the models. */
final class Operator {

    /** In ascending order of position. */
    final List<KnownPoint> points = new ArrayList<>();

    /** Each operation's id, and the position before it. */
    final Map<Long, Long> operationPositions = new LinkedHashMap<>();

    final List<Repair> committedRepairs = new ArrayList<>();

    /** The positions from an undo's rewind point, or that of an undo that it reverts, to the end of its commit. */
    private record Span(long start, long end) {}

    private final TreeMap<Long, Span> spansByUndo = new TreeMap<>();
    private final SteppedShard shard;
    private final Statistics statistics;
    private ActiveFilter activeFilter = ActiveFilter.BUILT_IN;
    private long undo;
    private long horizonPosition;
    private long snapshotCount;
    private long directiveCount;

    Operator(SteppedShard shard, Statistics statistics) {
        this.shard = shard;
        this.statistics = statistics;
    }

    ActiveFilter getActiveFilter() {
        return activeFilter;
    }

    /** Every third point is a time instead, which no verb shares. */
    KnownPoint createSnapshot() {
        if (points.size() % 3 == 2) {
            return createTimePoint();
        }
        String name = "point" + ++snapshotCount;
        shard.call(ControlRequest.newBuilder().setCreateSnapshot(name));
        points.add(new KnownPoint(Point.newBuilder().setSnapshot(name).build(), shard.getPosition()));
        return points.getLast();
    }

    KnownPoint createTimePoint() {
        shard.advanceTime(1);
        points.add(new KnownPoint(
                Point.newBuilder().setTimeMs(shard.getClockTimeMs()).build(), shard.getPosition()));
        shard.advanceTime(1);
        statistics.count("time points");
        return points.getLast();
    }

    void createMailbox(String address) {
        shard.call(ControlRequest.newBuilder()
                .setCreateMailboxes(CreateMailboxes.newBuilder()
                        .addAccounts(Account.newBuilder().setAddress(address).setPasswordHash("{PLAIN}password"))));
    }

    /** Expires the history before the time {@code point}, and forgets what no undo can use any more. */
    void expireHistory(KnownPoint point) {
        shard.expireHistory(point.point().getTimeMs());
        try (ShardView view = shard.openView()) {
            statistics.add("expired verbs", view.getHorizonPosition() - horizonPosition);
            horizonPosition = view.getHorizonPosition();
            points.removeIf(known -> known.position() < horizonPosition
                    || (known.point().hasTimeMs() && known.point().getTimeMs() < view.getHorizonMs()));
        }
        int repairCount = committedRepairs.size();
        committedRepairs.removeIf(repair -> spansByUndo.get(repair.undo()).start() < horizonPosition);
        statistics.add("expired undos", repairCount - committedRepairs.size());
    }

    /** Only the spans of undos can hold a mailbox's horizon behind the shard's, and only back to the last clock step outside them. */
    boolean isValidHorizon(long position) {
        long minPosition = shard.clockStepPositions.headSet(horizonPosition, true).reversed().stream()
                .filter(step ->
                        spansByUndo.values().stream().noneMatch(span -> span.start() <= step && step <= span.end()))
                .findFirst()
                .orElse(0L);
        return position == horizonPosition
                || (position >= minPosition
                        && spansByUndo.values().stream()
                                .anyMatch(span -> span.start() <= horizonPosition && horizonPosition <= span.end()));
    }

    void activateFilter(Filter filter) {
        assignFilterVersion(filter);
        shard.call(ControlRequest.newBuilder().setActivateFilter(activeFilter.toProto()));
    }

    /** Makes {@code filter} the one that the next directive activates. */
    void assignFilterVersion(Filter filter) {
        activeFilter = new ActiveFilter(activeFilter.version() + 1, filter);
        Point point =
                Point.newBuilder().setFilterVersion(activeFilter.version()).build();
        points.add(new KnownPoint(point, shard.getPosition()));
    }

    /** Purges one mailbox, or all if {@code address} is empty, and returns the operation's id. */
    long purgeFolder(String folder, String address) {
        long operationId = beginOperation();
        var request = ControlRequest.newBuilder()
                .setPurge(PurgeRequest.newBuilder()
                        .setOperationId(operationId)
                        .setFolder(folder)
                        .setAddress(address)
                        .setReceivedBeforeMs(Long.MAX_VALUE));
        do {
            request.setPage(shard.call(request).getNextPage());
        } while (!request.getPage().isEmpty());
        return operationId;
    }

    void deleteMailbox(MailboxUnderTest mailbox) {
        long operationId = beginOperation();
        shard.call(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(mailbox.address)
                        .setOperationId(operationId)));
        mailbox.compareAfter(() -> mailbox.model.logOperatorVerb(operationId, new Verb.DeleteMailbox(), List.of()));
    }

    void setQuota(MailboxUnderTest mailbox, long quotaBytes) {
        shard.call(ControlRequest.newBuilder()
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress(mailbox.address).setQuotaBytes(quotaBytes)));
    }

    /** Runs a whole undo without the models. */
    Repair runAndVerifyUndo(UndoPlan plan) {
        Repair repair = plan.toModel(rewind(plan), activeFilter.version());
        replay(plan, () -> {});
        runStep(plan.toDirective(undo), UndoStep.UNDO_STEP_COMMIT, () -> {}, () -> {});
        EMPTY_REPAIR_CHANGES_NOTHING.checkEqual(
                verify(plan, () -> {}).getMailboxesChanged(), 0L, "the mailboxes that fail verification");
        return repair;
    }

    /** Opens a new undo, and returns its number. */
    long rewind(UndoPlan plan) {
        runStep(plan.toDirective(++undo), UndoStep.UNDO_STEP_REWIND, () -> {}, () -> {});
        return undo;
    }

    /** @param interference runs between the engine's tasks */
    UndoTotals replay(UndoPlan plan, Runnable interference) {
        return runStep(plan.toDirective(undo), UndoStep.UNDO_STEP_REPLAY, () -> {}, interference);
    }

    void abort(UndoPlan plan) {
        runStep(plan.toDirective(undo), UndoStep.UNDO_STEP_ABORT, () -> {}, () -> {});
    }

    UndoTotals verify(UndoPlan plan, Runnable interference) {
        return runStep(plan.toDirective(undo), UndoStep.UNDO_STEP_VERIFY, () -> {}, interference);
    }

    /** Returns what the latest undo will change, or changed, in the mailbox. */
    NoticeRecords readReport(MailboxUnderTest mailbox) {
        var request = ControlRequest.newBuilder()
                .setInspectUndo(InspectUndo.newBuilder().setUndo(undo).setAddress(mailbox.address));
        return NoticeRecords.parseJson(
                shard.callUndoEngine(request, () -> {}).getUndoMailbox().getChangesJson());
    }

    /** Commits the replayed undo, and checks each mailbox of {@code inScope} as soon as it is cut over. */
    void commit(
            UndoPlan plan,
            Repair repair,
            List<MailboxUnderTest> inScope,
            List<MailboxUnderTest> skipped,
            Runnable interference) {
        List<MailboxUnderTest> pending = new ArrayList<>(inScope);
        List<MailboxUnderTest> dormant = listDormantMailboxes(plan, inScope);
        dormant.forEach(mailbox -> RECORDS_EQUAL_MODEL.check(
                !mailbox.model.previewUndo(repair).needsNotice(),
                () -> "the repair changes the dormant " + mailbox.address));
        List<NoticeRecords> notices = new ArrayList<>();
        long[] checkedPosition = {shard.getPosition()};
        Runnable checkNewCutovers = () -> {
            try (ShardView view = shard.openView()) {
                if (view.getPosition() == checkedPosition[0]) {
                    return;
                }
                checkedPosition[0] = view.getPosition();
                for (MailboxUnderTest mailbox : List.copyOf(pending)) {
                    if (view.findMailbox(mailbox.id).getLastCutover() == undo) {
                        pending.remove(mailbox);
                        mailbox.awaitsCutover = false;
                        mailbox.runStep(() -> notices.add(CutoverChecks.checkCutover(mailbox, repair)));
                    }
                }
            }
        };
        UndoDirective.Builder directive = plan.toDirective(undo);
        skipped.forEach(mailbox -> directive.addSkippedAddresses(mailbox.address));
        pending.forEach(mailbox -> mailbox.awaitsCutover = true);
        UndoTotals totals = runStep(directive, UndoStep.UNDO_STEP_COMMIT, checkNewCutovers, interference);
        pending.forEach(mailbox -> mailbox.awaitsCutover = false);
        boolean revertsRevert = repair.revertedRepairs().stream()
                .anyMatch(reverted -> !reverted.revertedRepairs().isEmpty());
        statistics.add("reverted reverts", revertsRevert ? 1 : 0);
        RECORDS_EQUAL_MODEL.checkEqual(
                pending,
                inScope.stream()
                        .filter(mailbox -> dormant.contains(mailbox) || skipped.contains(mailbox))
                        .toList(),
                "the mailboxes without a cutover");
        spansByUndo.put(undo, new Span(findOwnStart(plan), shard.getPosition()));
        checkTotals(totals, notices);
        committedRepairs.add(repair);
        statistics.add("cutovers", notices.size());
        notices.forEach(notice ->
                notice.changes().forEach(change -> statistics.count(change.getKind() + ", " + change.reason())));
    }

    /** A replay starts before every earlier undo whose span its start would cut. */
    private List<MailboxUnderTest> listDormantMailboxes(UndoPlan plan, List<MailboxUnderTest> inScope) {
        long start = findOwnStart(plan);
        for (Span span : spansByUndo.descendingMap().values()) {
            start = span.end() > start ? Math.min(start, span.start()) : start;
        }
        long replayStart = start;
        return inScope.stream()
                .filter(mailbox ->
                        mailbox.model.getHistory().stream().allMatch(entry -> entry.position() <= replayStart))
                .toList();
    }

    private long findOwnStart(UndoPlan plan) {
        return plan.revertedRepairs().stream()
                .mapToLong(reverted -> spansByUndo.get(reverted.undo()).start())
                .reduce(plan.rewindPoint().position(), Math::min);
    }

    private static void checkTotals(UndoTotals totals, List<NoticeRecords> notices) {
        List<Change> changes =
                notices.stream().flatMap(notice -> notice.changes().stream()).toList();
        RECORDS_EQUAL_MODEL.checkEqual(
                List.of(totals.getMailboxesChanged(), totals.getChanges(), totals.getCompensations()),
                List.of(
                        notices.stream()
                                .filter(notice -> !notice.changes().isEmpty()
                                        || !notice.folderChanges().isEmpty())
                                .count(),
                        (long) changes.size(),
                        changes.stream().filter(Change::compensation).count()),
                "the totals of changed mailboxes, changes and compensations");
    }

    private UndoTotals runStep(
            UndoDirective.Builder directive, UndoStep step, Runnable afterTask, Runnable interference) {
        if (directiveCount % 3 != 0) {
            buildReplaySegment();
        }
        directive.setStep(step).setSequence(++directiveCount).setActiveFilter(activeFilter.toProto());
        var request = ControlRequest.newBuilder().setDirectUndo(directive);
        long deadlineNanos = System.nanoTime() + SteppedShard.TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            UndoProgress progress = shard.callUndoEngine(request, afterTask).getUndoProgress();
            if (progress.getErrorsCount() > 0) {
                throw new AssertionError(step + " failed: " + progress.getErrorsList());
            }
            if (progress.getDone()) {
                return progress.getTotals();
            }
            if (!shard.hasUndoTask()) {
                shard.runTimerTask();
            }
            while (shard.runUndoTask()) {
                afterTask.run();
                interference.run();
            }
        }
        throw new AssertionError(step + " is not done after " + SteppedShard.TIMEOUT);
    }

    /** Not every step gets one, so that replays read from segments, from rows and from both. */
    private void buildReplaySegment() {
        try (ShardView view = shard.openView()) {
            SegmentBuilder.updateSegments(view, 1, Long.MAX_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long beginOperation() {
        long operationId = operationPositions.size() + 1L;
        operationPositions.put(operationId, shard.getPosition());
        return operationId;
    }
}
