package org.mailrewind.model;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;

/** What follows from a history record alone, at every feature level. */
public final class HistoryRecords {
    public static final FlagSet NOTICE_FLAGS =
            FlagSet.newBuilder().addKeywords(Flags.UNDO_NOTICE_KEYWORD).build();

    private HistoryRecords() {}

    /** Returns the message that the Cutover or FollowUp at {@code position} creates. */
    public static Message createNotice(long position) {
        return new Message(MessageId.of(position, 0), new EmailId(position), FolderNames.INBOX, NOTICE_FLAGS, false, 0);
    }

    /**
     * Returns the record's entry for the layout index, or null for the great majority that has none. Replay reads a
     * mailbox's entries before its history, to learn the folders at the snapshot and the undos that reached it.
     */
    public static @Nullable HistoryRecord toLayoutIndexEntry(HistoryRecord record) {
        Verb verb = record.getVerb();
        if (record.getLayoutEventsCount() == 0 && !verb.hasCutover()) {
            return null;
        }
        HistoryRecord.Builder entry = HistoryRecord.newBuilder()
                .setPosition(record.getPosition())
                .addAllLayoutEvents(record.getLayoutEventsList());
        if (verb.hasCutover()) {
            Cutover.Builder cutover = entry.getVerbBuilder()
                    .getCutoverBuilder()
                    .setUndo(verb.getCutover().getUndo());
            int rulesVersion = verb.getCutover().getDiff().getRulesVersion();
            if (rulesVersion != 0) {
                cutover.getDiffBuilder().setRulesVersion(rulesVersion);
            }
        }
        return entry.build();
    }

    /** Returns whether an import has named stored messages that its source has too. */
    public static boolean isImportConfirmation(HistoryRecord record) {
        return record.getOperationId() != 0 && record.getVerb().hasSetFlags();
    }
}
