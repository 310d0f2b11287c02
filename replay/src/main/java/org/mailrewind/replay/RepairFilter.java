package org.mailrewind.replay;

import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.proto.Verdict;

/** Reads one mailbox's emails for a replay, while their deliveries are replayed. Arguments are valid during a call only. */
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
        return delivery.getVerdict();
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
        return delivery.getVerdict();
    }

    /**
     * Like {@link #evaluate}, for an {@code undo} whose rules version is below 3 and a delivery that a later repair decides.
     * It changes only that filter's own tracked ids, which its remaining deliveries need.
     *
     * @param isDiscarded whether the later repair discards the email
     */
    default Verdict evaluateReplaced(
            long undo, DeliveryOutline delivery, Predicate<String> folderExists, boolean isDiscarded) {
        return evaluate(undo, delivery, folderExists);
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
}
