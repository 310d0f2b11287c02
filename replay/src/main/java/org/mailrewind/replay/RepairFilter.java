package org.mailrewind.replay;

import java.util.function.Predicate;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Verdict;

/** Evaluates the repairs' replacement filters on one mailbox's emails. */
@FunctionalInterface
public interface RepairFilter {
    /**
     * Returns the verdict of the filter of undo {@code undo}. Equal arguments must give equal verdicts, on every node
     * and in every later undo. An exception fails the mailbox's replay.
     *
     * @param folderExists answers for the repaired timeline at the time of the delivery; valid during the call only
     */
    Verdict evaluate(long undo, EmailId emailId, Deliver deliver, Predicate<String> folderExists);
}
