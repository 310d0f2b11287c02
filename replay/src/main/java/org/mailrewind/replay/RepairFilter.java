package org.mailrewind.replay;

import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.proto.Verdict;

/** Reads one mailbox's emails for one plan, while their deliveries are planned. Arguments are valid during a call only. */
@FunctionalInterface
public interface RepairFilter {
    /**
     * Returns the verdict of the filter of undo {@code undo}. Equal arguments must give equal verdicts, on every node
     * and in every later undo. An exception other than {@link UnfilterableEmailException} fails the mailbox's replay.
     *
     * @param folderExists answers for the repaired timeline at the time of the delivery
     */
    Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists);

    /** Returns the verdict of the delivery's recorded filter version on the repaired timeline. */
    default Verdict evaluateRecorded(DeliveryOutline delivery, Predicate<String> folderExists) {
        return delivery.getSiteVerdict();
    }

    /**
     * Like {@link #evaluateRecorded}, for a delivery outside every range. The recorded verdict stands unless the filter
     * tests a folder that only one timeline has or an id whose email this timeline lacks, and then files the email.
     *
     * @param isReverted tells whether an earlier undo's repair is out of force
     */
    default Verdict evaluateIfInputsDiffer(
            DeliveryOutline delivery,
            Predicate<String> folderExists,
            Predicate<String> liveFolderExists,
            LongPredicate isReverted) {
        return delivery.getSiteVerdict();
    }

    /**
     * Like {@link #evaluate}, with the spam scanner's logged answer. Returns null if the rescan of {@code rescanUndo} has none
     * for the email.
     *
     * @param filterUndo the highest undo whose filter covers the delivery, or zero for the recorded filter version
     */
    default @Nullable Verdict evaluateRescanned(
            long rescanUndo, long filterUndo, DeliveryOutline delivery, Predicate<String> folderExists) {
        throw new IllegalStateException("the replay has no access to the rescan of undo " + rescanUndo);
    }

    /** Returns whether a run has discarded an email whose live ids later deliveries may have found. */
    default boolean hasDiscardedOriginal() {
        return false;
    }

    /** Announces a discarded delivery that an earlier cutover may have restored, and whose ids it then tracked live. */
    default void recordDiscard(DeliveryOutline delivery) {}

    /** Announces that a repeat which had an effect live has none on the repaired timeline, so it tracks no ids. */
    default void ignoreRepeat(DeliveryOutline delivery) {}

    /** Describes the row of the only message that a new email got live. Null makes the cutover read that row. */
    default @Nullable DeliveredMessage describeMessage(DeliveryOutline delivery) {
        return null;
    }

    /** Returns null while the mailbox has had no script on any timeline. */
    default @Nullable UserFilterPlan getUserFilter() {
        return null;
    }
}
