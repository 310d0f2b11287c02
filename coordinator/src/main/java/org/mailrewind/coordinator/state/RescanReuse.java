package org.mailrewind.coordinator.state;

import org.mailrewind.client.proto.Repair;
import org.mailrewind.coordinator.proto.UndoOrBuilder;

/**
 * Decides whether a revised repair that was logged at feature level 4 kept the scanner's answers. Later levels always scan
 * anew, because nothing shows whether the scanner has changed.
 */
final class RescanReuse {
    private RescanReuse() {}

    /**
     * Returns whether {@code revised} selects the same deliveries as the repair of {@code undo}, and changes something else.
     * An operator who repeats a repair unchanged has corrected the scanner again, and needs new answers.
     */
    static boolean keepsAnswers(UndoOrBuilder undo, Repair revised) {
        // A revision includes the oversized mailboxes again, which the rescan may have skipped.
        if (!undo.getRepair().hasRescan() || !revised.hasRescan() || undo.getOversizedMailboxesCount() > 0) {
            return false;
        }
        // The filter decides which emails a rescore scans.
        if (revised.getRescan().getRescore()) {
            return false;
        }
        Repair.Builder previous = undo.getRepair().toBuilder();
        previous.getRescanBuilder().setId(revised.getRescan().getId());
        return previous.getRescan().equals(revised.getRescan())
                && previous.getSince().equals(revised.getSince())
                && previous.getUntil().equals(revised.getUntil())
                && !previous.build().equals(revised);
    }
}
