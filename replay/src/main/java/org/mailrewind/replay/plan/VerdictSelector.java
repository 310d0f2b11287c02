package org.mailrewind.replay.plan;

import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.UnfilterableEmailException;
import org.mailrewind.replay.UserFilterPlan;

/** Rule 1: chooses and runs the filter that decides each delivery in one plan. */
final class VerdictSelector {

    private final ActiveRepairs repairs;
    private final RepairFilter filter;
    private final FolderHistory folders;
    private final Predicate<String> folderExists;
    private final Predicate<String> liveFolderExists;

    // Of the last delivery. An undo of zero stands for none.
    private long filterUndo;
    private long rescanUndo;
    private long userFilterUndo;
    private @Nullable NoChangeReason failure;

    VerdictSelector(ActiveRepairs repairs, RepairFilter filter, FolderHistory folders, LiveLayout live) {
        this.repairs = repairs;
        this.filter = filter;
        this.folders = folders;
        this.folderExists = name -> folders.hasFolder(FolderNames.normalize(name));
        this.liveFolderExists = name -> live.getFolders().contains(FolderNames.normalize(name));
    }

    /** @param mayHaveOtherInputs false if the plan has had the live folders so far, and no cutover came before */
    Verdict selectVerdict(DeliveryOutline delivery, boolean mayHaveOtherInputs) {
        long position = delivery.getPosition();
        if (delivery.followsRefusal()) {
            return Objects.requireNonNullElse(selectFallback(delivery), Verdict.getDefaultInstance());
        }
        filterUndo = repairs.findFilteringUndo(position, Long.MAX_VALUE);
        failure = null;
        Verdict verdict;
        try {
            verdict = evaluateRepairs(delivery, filterUndo, Long.MAX_VALUE);
            if (verdict == null) {
                verdict = evaluateRecordedFilter(delivery, mayHaveOtherInputs);
            }
        } catch (UnfilterableEmailException e) {
            verdict = findEarlierVerdict(delivery, Long.MAX_VALUE);
            rescanUndo = repairs.findRescanningUndo(position, Long.MAX_VALUE);
            failure = e.getReason();
        }
        UserFilterPlan userFilter = filter.getUserFilter();
        if (userFilter != null) {
            userFilterUndo = repairs.findUserFilteringUndo(position);
            boolean isInRange =
                    filterUndo != 0 || userFilterUndo != 0 || repairs.findRescanningUndo(position, Long.MAX_VALUE) != 0;
            verdict = userFilter.planDelivery(
                    delivery,
                    verdict,
                    new UserFilterPlan.Context(
                            userFilterUndo,
                            rescanUndo,
                            isInRange,
                            mayHaveOtherInputs,
                            folders.getFolderCount(),
                            folderExists));
        }
        return folders.getFolderCount() < FolderNames.FILTER_FOLDER_LIMIT || verdict.equals(delivery.getVerdict())
                ? verdict
                : Deliveries.limitFolderCreation(verdict, folders.getFolderCount(), folderExists);
    }

    /** Returns the verdict of a delivery that {@link DeliveryOutline#followsRefusal}, or null if it has no effect in this plan. */
    @Nullable
    Verdict selectFallback(DeliveryOutline delivery) {
        clearSelection();
        Verdict verdict = Objects.requireNonNull(filter.getUserFilter()).planFallback(delivery);
        return verdict.getTargetsCount() == 0 ? null : verdict;
    }

    private void clearSelection() {
        filterUndo = 0;
        rescanUndo = 0;
        userFilterUndo = 0;
        failure = null;
    }

    /** Returns whether the filter or the rescan of {@code undo} was used for the last delivery. */
    boolean wasSelectedBy(long undo) {
        return filterUndo == undo || rescanUndo == undo || userFilterUndo == undo;
    }

    /** Returns why the repairs could not evaluate the last delivery, or null. */
    @Nullable
    NoChangeReason getFailure() {
        return failure;
    }

    /** Returns the verdict of the rescans below {@code endUndo} and of the filter of {@code undo}, or null if none applies. */
    private @Nullable Verdict evaluateRepairs(DeliveryOutline delivery, long undo, long endUndo) {
        rescanUndo = repairs.findRescanningUndo(delivery.getPosition(), endUndo);
        while (rescanUndo != 0) {
            Verdict verdict = filter.evaluateRescanned(rescanUndo, undo, delivery, folderExists);
            if (verdict != null) {
                return verdict;
            }
            rescanUndo = repairs.findRescanningUndo(delivery.getPosition(), rescanUndo);
        }
        return undo == 0 ? null : filter.evaluate(undo, delivery, folderExists);
    }

    private Verdict evaluateRecordedFilter(DeliveryOutline delivery, boolean mayHaveOtherInputs) {
        if (repairs.findRescanningUndo(delivery.getPosition(), Long.MAX_VALUE) != 0) {
            return filter.evaluateRecorded(delivery, folderExists);
        }
        return mayHaveOtherInputs || filter.hasDiscardedOriginal()
                ? filter.evaluateIfInputsDiffer(delivery, folderExists, liveFolderExists, repairs::isReverted)
                : delivery.getSiteVerdict();
    }

    /**
     * Returns the verdict without the highest repair below {@code endUndo} that covers the delivery. A discard becomes INBOX,
     * because that repair may have been meant to restore the email.
     */
    private Verdict findEarlierVerdict(DeliveryOutline delivery, long endUndo) {
        long position = delivery.getPosition();
        long omittedUndo =
                Math.max(repairs.findFilteringUndo(position, endUndo), repairs.findRescanningUndo(position, endUndo));
        if (omittedUndo == 0) {
            return delivery.getSiteVerdict();
        }
        Verdict verdict;
        try {
            verdict = Objects.requireNonNullElse(
                    evaluateRepairs(delivery, repairs.findFilteringUndo(position, omittedUndo), omittedUndo),
                    delivery.getSiteVerdict());
        } catch (UnfilterableEmailException _) {
            verdict = findEarlierVerdict(delivery, omittedUndo);
        }
        return verdict.getTargetsCount() > 0 ? verdict : Deliveries.KEEP;
    }
}
