package org.mailrewind.replay;

import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;

/** The public names and meanings of a diff's records. */
public final class Diffs {
    private Diffs() {}

    /** A mailbox gets a notice exactly if its diff has a record that users can observe. */
    public static boolean needsNotice(MailboxDiff diff) {
        return diff.getChangesCount() > 0
                || diff.getFoldersCount() > 0
                || (diff.getUserFilter().hasReport() && !diff.getDeleted());
    }

    /** Returns the folder before the cutover, or the empty string for a restored message. */
    public static String getFromFolder(ChangeRecord change) {
        return change.getKind() == ChangeKind.CHANGE_KIND_RESTORED
                ? ""
                : change.getBefore().getFolder();
    }

    /** Returns the folder after the cutover, or the empty string for a removed message. */
    public static String getToFolder(ChangeRecord change) {
        return change.getAfter().getFolder();
    }

    /**
     * Returns a follow-up notice's record for a message that a forwarded verb skipped: from the state that the client
     * requested to the state that the message has after the verb. A notice takes one record per message.
     */
    public static ChangeRecord describeSkipped(Verb verb, Message message) {
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(message.id().value())
                .setEmailId(message.emailId().value())
                .setKind(ChangeKind.CHANGE_KIND_RESTORED)
                .setReason(ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN)
                .setCompensation(true)
                .setAfter(message.toImage());
        // A repair can have filed the message into the disposal folder that the client names.
        if (verb.hasMove() && !verb.getMove().getDestination().equals(message.folder())) {
            change.setKind(ChangeKind.CHANGE_KIND_MOVED)
                    .setBefore(
                            message.withFolder(verb.getMove().getDestination()).toImage());
        }
        return change.build();
    }

    /** Returns a follow-up notice's record for a message that a write in {@code observedFolder} did not reach. */
    public static ChangeRecord describeUnforwarded(Message message, String observedFolder) {
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(message.id().value())
                .setEmailId(message.emailId().value())
                .setKind(ChangeKind.CHANGE_KIND_RESTORED)
                .setReason(ChangeReason.CHANGE_REASON_NOT_FORWARDED)
                .setCompensation(true)
                .setAfter(message.toImage());
        // A later undo can have put the message back, under a new UID.
        if (!observedFolder.equals(message.folder())) {
            change.setKind(ChangeKind.CHANGE_KIND_MOVED)
                    .setBefore(message.withFolder(observedFolder).toImage());
        }
        return change.build();
    }

    /** Returns the id that operators and notices show, such as {@code u7}. */
    public static String formatUndoId(long undo) {
        return "u" + undo;
    }

    public static String getName(ChangeKind kind) {
        return switch (kind) {
            case CHANGE_KIND_MOVED -> "moved";
            case CHANGE_KIND_RESTORED -> "restored";
            case CHANGE_KIND_REMOVED -> "removed";
            case CHANGE_KIND_FLAGS -> "flags";
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change kind");
        };
    }

    public static String getName(ChangeReason reason) {
        return switch (reason) {
            case CHANGE_REASON_FILTER -> "filter";
            case CHANGE_REASON_VERB_CANCELLED -> "verb-cancelled";
            case CHANGE_REASON_KEPT_SEEN -> "kept-seen";
            case CHANGE_REASON_DELETE_OVERRIDDEN -> "delete-overridden";
            case CHANGE_REASON_FOLDER_DELETED -> "folder-deleted";
            case CHANGE_REASON_NOT_FORWARDED -> "not-forwarded";
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change reason");
        };
    }

    public static String getName(FolderChangeKind kind) {
        return switch (kind) {
            case FOLDER_CHANGE_KIND_CREATED -> "created";
            case FOLDER_CHANGE_KIND_REMOVED -> "removed";
            case FOLDER_CHANGE_KIND_SUBSCRIBED -> "subscribed";
            case FOLDER_CHANGE_KIND_UNSUBSCRIBED -> "unsubscribed";
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown folder change kind");
        };
    }
}
