package org.mailrewind.replay;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Verdict;

/** Filters a delivery by the spam scanner's logged answer. It has the contract of {@link RepairFilter}. */
@FunctionalInterface
public interface RescanFilter {
    /** For a replay that meets no rescan. */
    RescanFilter NONE = (rescanUndo, _, _, _) -> {
        throw new IllegalStateException("the replay has no access to the rescan of undo " + rescanUndo);
    };

    /**
     * Returns the verdict, or null if the rescan of undo {@code rescanUndo} has no answer for the email.
     *
     * @param filterUndo the latest undo whose filter covers the delivery, or zero for the recorded filter version
     */
    @Nullable
    Verdict evaluate(long rescanUndo, long filterUndo, DeliveryOutline delivery, Predicate<String> folderExists);
}
