package org.mailrewind.replay;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/**
 * What many records have in common. With a record's position and emails, it is all that a replay reads of an ordinary verb
 * that concerns no affected family.
 *
 * @param verdict like {@code filterVersion} and {@code folderCount}, the default unless the verb is a delivery
 */
public record RecordSummary(
        Verb.ActionCase action,
        long lastUndo,
        boolean isDeletion,
        Verdict verdict,
        long filterVersion,
        int folderCount) {
    /** Returns null if the record has anything that every replay reads and a summary lacks. */
    public static @Nullable RecordSummary summarizeRecord(RecordOutline outline) {
        if (outline.getOperationId() != 0 || outline.hasLayoutEvents() || outline.hasFamilyId()) {
            return null;
        }
        Verb.ActionCase action = outline.getAction();
        return switch (action) {
            case FETCH, SET_FLAGS, COPY, MOVE, EXPUNGE ->
                new RecordSummary(
                        action, outline.getLastUndo(), outline.isDeletion(), Verdict.getDefaultInstance(), 0, 0);
            case DELIVER -> summarizeDelivery(outline.readDelivery());
            default -> null;
        };
    }

    private static @Nullable RecordSummary summarizeDelivery(DeliveryOutline delivery) {
        return delivery.isRepeat()
                        || delivery.isDuplicate()
                        || delivery.followsRefusal()
                        || delivery.getUserFilter() != null
                ? null
                : new RecordSummary(
                        Verb.ActionCase.DELIVER,
                        delivery.getLastUndo(),
                        false,
                        delivery.getVerdict(),
                        delivery.getFilterVersion(),
                        delivery.getFolderCount());
    }
}
