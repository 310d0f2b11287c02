package org.mailrewind.replay.plan;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.LiveMailboxView;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.plan.ActiveRepairs.BoundedRepair;

/** Computes a mailbox's plans without and with the open repair, record by record, and collects their {@link Differences}. */
public final class Planner {
    private static final Verdict NO_TARGETS = Verdict.getDefaultInstance();
    private static final int ENTRY_SIZE_BYTES = 32;
    private static final int VERDICT_OVERHEAD_BYTES = 200;
    private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 4;

    /**
     * A delivery whose email needs a replay.
     *
     * @param isAffected whether the two plans give it other folders or flags
     * @param change null unless the open repair changes the recorded verdict
     */
    public record PlannedDelivery(
            boolean isAffected, @Nullable ChangedDelivery change) {}

    private final long openUndo;
    private final Spans spans;
    private final LiveLayout live;
    private final Plan newPlan;

    /** Null in a verification, which compares the new plan with the live mailbox. */
    private final @Nullable Plan oldPlan;

    private final Differences differences;
    private final boolean cancelsClients;

    /** The folders that the current record has created or removed on any timeline. */
    private final List<String> changedFolders = new ArrayList<>(0);

    /** The new plan's verdicts, where the record implies another. */
    private final Long2ObjectMap<Verdict> verdictsByPosition = new Long2ObjectOpenHashMap<>(0);

    private final Map<Verdict, Verdict> distinctVerdicts = new HashMap<>(0);
    private long verdictBytes;
    private boolean hasCutoverWhileDeleted;

    public Planner(
            ReplayPlan plan,
            RepairFilter oldFilter,
            RepairFilter newFilter,
            LiveMailboxView view,
            List<HistoryRecord> layoutIndex) {
        openUndo = plan.getOpenRepair().undo();
        spans = new Spans(plan, layoutIndex);
        live = new LiveLayout(view, layoutIndex);
        differences = new Differences(spans);
        List<BoundedRepair> repairs = new ArrayList<>(spans.listRepairs());
        oldPlan = plan.isVerification()
                ? null
                : new Plan(
                        new ActiveRepairs(repairs),
                        oldFilter,
                        live,
                        spans,
                        plan.getStartPosition(),
                        changedFolders::add);
        repairs.add(new BoundedRepair(plan.getOpenRepair(), Long.MAX_VALUE));
        newPlan = new Plan(
                new ActiveRepairs(repairs), newFilter, live, spans, plan.getStartPosition(), changedFolders::add);
        cancelsClients =
                newPlan.repairs.cancelsClients() || getOldPlan().repairs.cancelsClients();
    }

    /** Returns whether {@link #planVerb} would change nothing for a {@linkplain RecordOutline#isSummarized summarized} verb. */
    public boolean ignoresSummarizedVerbs() {
        return !cancelsClients && !newPlan.hasHadOtherFolders() && !getOldPlan().hasHadOtherFolders();
    }

    /** Plans the next record, a Deliver. Returns null for the great majority, whose email needs no replay. */
    public @Nullable PlannedDelivery planDelivery(RecordOutline outline, DeliveryOutline delivery) {
        Verdict recorded = delivery.isDuplicate() ? NO_TARGETS : delivery.getVerdict();
        Verdict selected = newPlan.planDelivery(delivery);
        Verdict newVerdict = Objects.requireNonNullElse(selected, NO_TARGETS);
        Verdict oldVerdict =
                oldPlan == null ? newVerdict : Objects.requireNonNullElse(oldPlan.planDelivery(delivery), NO_TARGETS);
        finishRecord(outline);
        boolean isRecorded = newVerdict.equals(recorded);
        if (!isRecorded) {
            verdictsByPosition.put(outline.getPosition(), internVerdict(newVerdict));
        }
        boolean isAffected = oldPlan != null
                && (!newVerdict.equals(oldVerdict) || differences.hasFolders())
                && !createSameMessages(resolvePlacements(newVerdict, newPlan), resolvePlacements(oldVerdict, oldPlan));
        isAffected |= !isRecorded && revisesEarlierRelease(outline.getPosition());
        ChangedDelivery change = selected != null
                        && newPlan.verdicts.wasSelectedBy(openUndo)
                        && (!isRecorded || newPlan.hasHadOtherFolders() || newPlan.verdicts.getFailure() != null)
                ? describeChange(recorded, newVerdict)
                : null;
        return isAffected || change != null ? new PlannedDelivery(isAffected, change) : null;
    }

    /** Plans the next record, which is no Deliver. */
    public void planVerb(RecordOutline outline) {
        long position = outline.getPosition();
        boolean isCancelled = newPlan.planVerb(outline);
        if (oldPlan != null
                && (oldPlan.planVerb(outline) != isCancelled || (isCancelled && revisesEarlierRelease(position)))) {
            addDifferingVerb(outline);
        }
        if (outline.getAction() == Verb.ActionCase.RENAME_FOLDER) {
            differences.addRename(outline.parseRecord().getVerb().getRenameFolder(), position);
        } else if (outline.getAction() == Verb.ActionCase.CUTOVER) {
            Cutover cutover = outline.parseRecord().getVerb().getCutover();
            hasCutoverWhileDeleted |= cutover.getDiff().getDeleted();
            newPlan.addDiscardCandidates(cutover.getDiff().getDiscardedEmailsList());
            if (isInOnlyOnePlan(cutover.getUndo())) {
                outline.visitEmailIds(emailId -> differences.addEmail(emailId, position));
            }
        }
        finishRecord(outline);
    }

    /** Returns where the new plan files the email of the planned {@code delivery}. */
    public List<Placement> findPlacements(DeliveryOutline delivery) {
        long position = delivery.getPosition();
        Verdict verdict =
                verdictsByPosition.getOrDefault(position, delivery.isDuplicate() ? NO_TARGETS : delivery.getVerdict());
        return Deliveries.resolvePlacements(
                verdict, name -> newPlan.getFolders().hasFolderAfter(name, position));
    }

    /** Returns the highest undo that cancels the verb in the new plan, or zero. */
    public long findCancellingUndo(RecordOutline outline) {
        return newPlan.repairs.findCancellingUndo(outline);
    }

    /** Returns whether a Cutover left the mailbox deleted. Such a one applies nothing, so the stored contents can lack its repair. */
    public boolean hasCutoverWhileDeleted() {
        return hasCutoverWhileDeleted;
    }

    public Plan getNewPlan() {
        return newPlan;
    }

    public Plan getOldPlan() {
        return Objects.requireNonNullElse(oldPlan, newPlan);
    }

    public LiveLayout getLiveLayout() {
        return live;
    }

    public Spans getSpans() {
        return spans;
    }

    public Differences getDifferences() {
        return differences;
    }

    public long estimateSizeBytes() {
        return verdictBytes
                + ENTRY_SIZE_BYTES
                        * ((long) verdictsByPosition.size()
                                + differences.getEmailCount()
                                + 2L * newPlan.getDiscardCandidateIds().size());
    }

    private boolean isInOnlyOnePlan(long undo) {
        return getOldPlan().repairs.isReverted(undo) != newPlan.repairs.isReverted(undo);
    }

    /**
     * Returns whether the open repair reverts or revives an earlier release's undo whose span has {@code position}. Whatever
     * another repair changes there is affected, so that repeating such an undo and reverting it gives the present rules' result.
     */
    private boolean revisesEarlierRelease(long position) {
        return spans.isInSpanOfEarlierRelease(position, this::isInOnlyOnePlan);
    }

    private void addDifferingVerb(RecordOutline outline) {
        long position = outline.getPosition();
        Verb verb = outline.parseRecord().getVerb();
        outline.visitEmailIds(emailId -> differences.addEmail(emailId, position));
        // As for a ConfirmSeen, another edition matters only if it differs from the live one.
        if (outline.isDeletion() && spans.precedesCutover(position)) {
            for (int index = 0; index < outline.getImageCount(); index++) {
                if (outline.wasKept(index)) {
                    differences.addDeletion(outline.getEmailId(index), position);
                }
            }
        }
        if (verb.hasRenameFolder()
                || (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial())) {
            differences.addFolder(outline.readActionFolder(), position);
        } else if (verb.hasConfirmSeen() && spans.precedesCutover(position)) {
            // It changes only a family that differs from the live one. Outside all spans, such a family is affected
            // anyway.
            differences.addCoveredFolder(outline.readActionFolder(), position);
        }
    }

    private void finishRecord(RecordOutline outline) {
        if (outline.hasLayoutEvents()) {
            live.applyRecord(outline.parseRecord());
            outline.parseRecord().getLayoutEventsList().forEach(event -> changedFolders.add(event.getName()));
        }
        while (!changedFolders.isEmpty()) {
            String name = changedFolders.removeLast();
            newPlan.compareFolder(name, live.getFolders().contains(name));
            getOldPlan().compareFolder(name, live.getFolders().contains(name));
            if (getOldPlan().getFolders().hasFolder(name)
                    != newPlan.getFolders().hasFolder(name)) {
                differences.addFolder(name, outline.getPosition());
            }
        }
    }

    /** Returns null if both verdicts have the same first target and the same result. */
    private @Nullable ChangedDelivery describeChange(Verdict recorded, Verdict verdict) {
        List<Placement> livePlacements = Deliveries.resolvePlacements(recorded, live.getFolders()::contains);
        List<Placement> placements = resolvePlacements(verdict, newPlan);
        ChangedDelivery change = new ChangedDelivery(
                getFirstFolder(livePlacements), getFirstFolder(placements), newPlan.verdicts.getFailure());
        return change.failure() == null
                        && change.oldFolder().equals(change.newFolder())
                        && haveSamePlacements(livePlacements, placements)
                        && getFirstTarget(recorded).equals(getFirstTarget(verdict))
                ? null
                : change;
    }

    private Verdict internVerdict(Verdict verdict) {
        return distinctVerdicts.computeIfAbsent(verdict, _ -> {
            verdictBytes +=
                    VERDICT_OVERHEAD_BYTES + (long) HEAP_BYTES_PER_SERIALIZED_BYTE * verdict.getSerializedSize();
            return verdict;
        });
    }

    private static List<Placement> resolvePlacements(Verdict verdict, Plan plan) {
        return Deliveries.resolvePlacements(verdict, plan.getFolders()::hasFolder);
    }

    /** The order of the placements can decide their ordinals. */
    private static boolean createSameMessages(List<Placement> first, List<Placement> second) {
        if (first.size() != second.size()) {
            return false;
        }
        for (int index = 0; index < first.size(); index++) {
            if (!first.get(index).folder().equals(second.get(index).folder())) {
                return false;
            }
        }
        return haveSamePlacements(first, second);
    }

    private static boolean haveSamePlacements(List<Placement> first, List<Placement> second) {
        for (Placement placement : first) {
            int index = Deliveries.findIndex(second, placement.folder());
            if (index < 0
                    || !Flags.areEqual(placement.flags(), second.get(index).flags())) {
                return false;
            }
        }
        return first.size() == second.size();
    }

    private static String getFirstFolder(List<Placement> placements) {
        return placements.isEmpty() ? "" : placements.getFirst().folder();
    }

    private static String getFirstTarget(Verdict verdict) {
        return verdict.getTargetsCount() == 0 ? "" : verdict.getTargets(0).getFolder();
    }
}
