package org.mailrewind.replay;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.proto.Verdict;

/** Reads one mailbox's emails for a replay, while their deliveries are replayed. Arguments are valid during a call only. */
@FunctionalInterface
public interface RepairFilter {
    /**
     * Returns the verdict of the filter of undo {@code undo}. Equal arguments must give equal verdicts, on every node
     * and in every later undo. An exception fails the mailbox's replay.
     *
     * @param folderExists answers for the repaired timeline at the time of the delivery
     */
    Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists);

    /** Describes the row of the only message that a new email got live. Null makes the cutover read that row. */
    default @Nullable DeliveredMessage describeMessage(DeliveryOutline delivery) {
        return null;
    }
}
