package org.mailrewind.shard.query;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.Flags;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.Diffs;
import org.mailrewind.store.HistoryTable;

/** Describes history records for an operator. */
final class HistoryEntries {
    private static final int MAX_LISTED_EMAIL_COUNT = 1000;

    /** Further flags are only counted: a verb can have 64 KiB of them, and a response thousands of verbs. */
    private static final int MAX_FLAG_LIST_CHARS = 200;

    private HistoryEntries() {}

    /** @param record an outline from {@code history} */
    static HistoryEntry toEntry(HistoryRecord record, HistoryTable history) {
        // The emails that the verb named, created or changed.
        LongSet emailIds = new LongLinkedOpenHashSet(record.getImagesCount() + 1);
        Verb verb = record.getVerb();
        if (verb.hasDeliver()) {
            emailIds.add(
                    Verbs.getEmailId(record.getPosition(), verb.getDeliver()).value());
        }
        MessageSummary messages = new MessageSummary();
        history.visitSlices(record, slice -> {
            slice.getImagesList().forEach(images -> addEmailId(emailIds, images.getEmailId()));
            slice.getVerb().getMessagesList().forEach(messages::addMessage);
        });
        int[] changeCount = {0};
        history.visitChanges(record, change -> {
            changeCount[0]++;
            addEmailId(emailIds, change.getEmailId());
        });
        return HistoryEntry.newBuilder()
                .setPosition(record.getPosition())
                .setTimeMs(record.getTimeMs())
                .setVerb(Verbs.getName(verb))
                .setClientAddress(ClientAddresses.format(record.getClientAddress()))
                .setOperationId(record.getOperationId())
                .setDescription(describe(verb, messages, changeCount[0]) + describeReturns(record))
                .addAllEmailIds(emailIds)
                .build();
    }

    private static void addEmailId(LongSet emailIds, long emailId) {
        if (emailIds.size() < MAX_LISTED_EMAIL_COUNT) {
            emailIds.add(emailId);
        }
    }

    private static String describe(Verb verb, MessageSummary messages, int changeCount) {
        return switch (verb.getActionCase()) {
            case DELIVER -> describeDelivery(verb.getDeliver());
            case APPEND -> "to " + verb.getAppend().getFolder();
            case FETCH ->
                (verb.getFetch().getLevel() == ShownLevel.SHOWN_LEVEL_BODY ? "body of " : "metadata of ")
                        + messages.describeMessages();
            case SET_FLAGS -> describeFlags(verb.getSetFlags()) + " on " + messages.describeMessages();
            case CONFIRM_SEEN ->
                "+\\Seen on the read messages in " + verb.getConfirmSeen().getFolder();
            case COPY -> messages.describeMessages() + " to " + verb.getCopy().getDestination();
            case MOVE -> messages.describeMessages() + " to " + verb.getMove().getDestination();
            case EXPUNGE, PURGE -> messages.describeMessages();
            case RESTORE ->
                formatCount(verb.getRestore().getMessagesCount(), "message") + " to "
                        + verb.getRestore().getDestination();
            case CREATE_FOLDER -> verb.getCreateFolder().getName();
            case RENAME_FOLDER ->
                verb.getRenameFolder().getSource() + " to "
                        + verb.getRenameFolder().getDestination();
            case DELETE_FOLDER ->
                verb.getDeleteFolder().getName() + " with " + formatCount(verb.getMessagesCount(), "message");
            case SUBSCRIBE ->
                (verb.getSubscribe().getSubscribed() ? "subscribe to " : "unsubscribe from ")
                        + verb.getSubscribe().getName();
            case CUTOVER ->
                "undo " + Diffs.formatUndoId(verb.getCutover().getUndo()) + ": "
                        + formatCount(changeCount, "changed message");
            case FOLLOW_UP ->
                "notice for undo " + Diffs.formatUndoId(verb.getFollowUp().getUndo());
            case CHANGE_SCRIPT -> ScriptSets.describeChange(verb.getChangeScript());
            case DELETE_MAILBOX -> "the mailbox and all its messages";
            case ADOPT_GUARDS -> "protection from an undo of an earlier release";
            case ACTION_NOT_SET -> "";
        };
    }

    /** Describes what a cutover did to the messages of one email, which can have any number of them. */
    static final class ChangeList {
        private static final int MAX_DESCRIPTION_CHARS = 2000;

        private final StringJoiner descriptions = new StringJoiner("; ");
        private int omittedCount;

        void addChange(ChangeRecord change) {
            if (descriptions.length() < MAX_DESCRIPTION_CHARS) {
                descriptions.add(describeChange(change));
            } else {
                omittedCount++;
            }
        }

        String describeChanges(long undo) {
            return "undo " + Diffs.formatUndoId(undo) + ": " + descriptions
                    + (omittedCount == 0 ? "" : "; and " + formatCount(omittedCount, "further change"));
        }
    }

    private static String describeChange(ChangeRecord change) {
        MessageImage before = change.getBefore();
        MessageImage after = change.getAfter();
        String effect = switch (change.getKind()) {
            case CHANGE_KIND_MOVED -> "moved from " + before.getFolder() + " to " + after.getFolder();
            case CHANGE_KIND_RESTORED -> "restored to " + after.getFolder();
            case CHANGE_KIND_REMOVED -> "removed from " + before.getFolder();
            case CHANGE_KIND_FLAGS, UNRECOGNIZED -> "kept in " + after.getFolder();
        };
        if (change.hasAfter() && !before.getFlags().equals(after.getFlags())) {
            effect += ", with flags " + formatFlags(after.getFlags())
                    + (change.hasBefore() ? " instead of " + formatFlags(before.getFlags()) : "");
        }
        String cause = switch (change.getReason()) {
            case CHANGE_REASON_FILTER -> "the repaired filter gives another verdict";
            case CHANGE_REASON_VERB_CANCELLED -> "the repair reverses an earlier action";
            case CHANGE_REASON_KEPT_SEEN -> "the repair would remove it, but a client has seen it";
            case CHANGE_REASON_DELETE_OVERRIDDEN -> "it was deleted while it was misfiled";
            case CHANGE_REASON_FOLDER_DELETED -> "its folder was deleted";
            case CHANGE_REASON_NOT_FORWARDED -> "a write to its old folder was not forwarded";
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change reason " + change.getReasonValue());
        };
        return effect + ", because " + cause + " (" + Diffs.getName(change.getReason()) + ")";
    }

    private static String formatFlags(FlagSet flags) {
        StringJoiner text = new StringJoiner(" ", "(", ")");
        List<String> names = Flags.toNames(flags);
        for (int index = 0; index < names.size(); index++) {
            if (text.length() > MAX_FLAG_LIST_CHARS) {
                return text.add("and " + (names.size() - index) + " more").toString();
            }
            text.add(names.get(index));
        }
        return text.toString();
    }

    private static String describeDelivery(Deliver deliver) {
        if (deliver.getFollowsRefusal()) {
            return "the relay refused a forward: " + (deliver.getDuplicate() ? "a copy was kept" : "to INBOX");
        }
        String outcome = deliver.getDuplicate()
                ? "a duplicate, not stored"
                : deliver.getFoldersCount() == 0 ? "discarded" : "to " + String.join(", ", deliver.getFoldersList());
        return "from <" + deliver.getEnvelope().getSender() + ">: " + outcome + " (filter version "
                + deliver.getFilterVersion() + describeUserFilter(deliver) + ")";
    }

    private static String describeUserFilter(Deliver deliver) {
        return deliver.hasUserFilter() && !deliver.getDuplicate()
                ? ", then " + describeRun(deliver.getUserFilter())
                : "";
    }

    static String describeRun(UserFilterRun run) {
        StringBuilder text = new StringBuilder("the user's script");
        if (!run.getError().isEmpty()) {
            text.append(", which failed: ").append(run.getError());
        }
        for (OutgoingAction action : run.getActionsList()) {
            text.append(
                            switch (action.getKind()) {
                                case OUTGOING_KIND_VACATION -> "; vacation reply to <";
                                case OUTGOING_KIND_REJECTION -> "; rejection to <";
                                case OUTGOING_KIND_FORWARD, UNRECOGNIZED -> "; forward to <";
                            })
                    .append(action.getRecipient())
                    .append('>');
        }
        return text.toString();
    }

    private static String describeFlags(SetFlags setFlags) {
        String sign = switch (setFlags.getOperation()) {
            case FLAG_OPERATION_ADD -> "+";
            case FLAG_OPERATION_REMOVE -> "-";
            case FLAG_OPERATION_REPLACE, UNRECOGNIZED -> "";
        };
        return sign + "FLAGS " + formatFlags(setFlags.getFlags());
    }

    private static String describeReturns(HistoryRecord record) {
        long count = record.getImagesList().stream()
                .filter(MessageImages::getReturned)
                .count();
        return count == 0 ? "" : " (" + count + " protected and returned)";
    }

    /** Counts the messages that a verb names. */
    private static final class MessageSummary {
        private final Set<String> folders = new LinkedHashSet<>();
        private int messageCount;
        private int skippedCount;

        void addMessage(NamedMessage named) {
            folders.add(named.getObservedFolder());
            messageCount++;
            skippedCount += named.getSkipped() ? 1 : 0;
        }

        String describeMessages() {
            return formatCount(messageCount, "message") + " in " + String.join(", ", folders)
                    + (skippedCount == 0 ? "" : " (" + skippedCount + " protected and skipped)");
        }
    }

    private static String formatCount(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
