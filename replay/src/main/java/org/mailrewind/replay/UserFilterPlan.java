package org.mailrewind.replay;

import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.mailrewind.model.proto.Verdict;

/** Rule 1 for a user's scripts: follows them through one plan of one mailbox, and runs them after the site filter. */
public interface UserFilterPlan {
    /**
     * What the plan knows at one delivery.
     *
     * @param userFilterUndo the undo whose script replaces the user's, or zero
     * @param rescanUndo the undo whose rescan replaces the scanner's header fields, or zero
     * @param isInRange whether a filter, user filter or rescan in force covers the delivery
     * @param mayHaveOtherInputs false if the plan has had the live folders so far, and no cutover came before
     */
    record Context(
            long userFilterUndo,
            long rescanUndo,
            boolean isInRange,
            boolean mayHaveOtherInputs,
            long folderCount,
            Predicate<String> folderExists) {}

    /** Returns the verdict of both filters, given the plan's {@code siteVerdict}. */
    Verdict planDelivery(DeliveryOutline delivery, Verdict siteVerdict, Context context);

    /** Returns the verdict of a delivery that {@link DeliveryOutline#followsRefusal}. It has no target if that has no effect. */
    Verdict planFallback(DeliveryOutline delivery);

    /**
     * Plans a verb other than Deliver. Only ChangeScript and Cutover matter.
     *
     * @param isReverted tells whether an earlier undo's repair is out of force
     */
    void planVerb(RecordOutline outline, boolean isCancelled, LongPredicate isReverted);
}
