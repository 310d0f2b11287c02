package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.replay.UnchangedEmail;

/** Turns a family's result into change records. A deleted mailbox compares as having nothing, except for what its restoration removes. */
public record ChangeRecordBuilder(ChangeReasons reasons, boolean isLiveDeleted, boolean isRepairedDeleted) {
    /** Returns whether the message has a change record, reported or hidden. */
    public boolean hasRecord(FamilyResult result, MessageId id) {
        return classifyChange(result, id) != null || hasHiddenChange(result, id);
    }

    /** Adds the message's change record to {@code diff}, if it has one. */
    public void addRecord(FamilyResult result, MessageId id, MailboxDiff.Builder diff) {
        ChangeKind kind = classifyChange(result, id);
        if (kind != null) {
            diff.addChanges(createRecord(result, id, kind));
        } else if (hasHiddenChange(result, id)) {
            diff.addHiddenChanges(createRecord(result, id, ChangeKind.CHANGE_KIND_FLAGS));
        }
    }

    /** Returns null if the change records show the email's new verdict. */
    public @Nullable UnchangedEmail describeIfUnchanged(ChangedVerdicts.Entry entry, FamilyResult result) {
        boolean isMailboxDeleted = isLiveDeleted || isRepairedDeleted;
        boolean hasChange = false;
        // The new verdict may give such a message a keyword like $Junk, which must not hide it from the operator.
        boolean staysByFlagging = false;
        List<Message> messages = new ArrayList<>(2);
        result.visitMessages(messages::add);
        for (Message message : messages) {
            ChangeKind kind = classifyChange(result, message.id());
            hasChange |= kind != null && message.emailId().equals(entry.getEmailId());
            staysByFlagging |=
                    (kind == null || kind == ChangeKind.CHANGE_KIND_FLAGS) && entry.wasMovedByFlagging(message.id());
        }
        return !hasChange || (staysByFlagging && !isMailboxDeleted)
                ? entry.describeEmail(result.live(), isMailboxDeleted)
                : null;
    }

    /** Returns the kind of the message's reported change record, or null if it has none. */
    private @Nullable ChangeKind classifyChange(FamilyResult result, MessageId id) {
        Message before = result.live().findMessage(id);
        Message after = isRepairedDeleted ? null : result.repaired().findMessage(id);
        if (after == null) {
            return before == null || (isLiveDeleted && isRepairedDeleted) ? null : ChangeKind.CHANGE_KIND_REMOVED;
        }
        if (before == null || isLiveDeleted) {
            return ChangeKind.CHANGE_KIND_RESTORED;
        }
        if (!before.folder().equals(after.folder())) {
            return ChangeKind.CHANGE_KIND_MOVED;
        }
        return Flags.areEqual(before.flags(), after.flags()) ? null : ChangeKind.CHANGE_KIND_FLAGS;
    }

    private boolean hasHiddenChange(FamilyResult result, MessageId id) {
        Message before = result.live().findMessage(id);
        Message after = isRepairedDeleted ? null : result.findRepairedMessage(id);
        return before != null
                && after != null
                && (!Guard.areEquivalent(before.guard(), after.guard())
                        || Guard.getFamilyId(before) != Guard.getFamilyId(after));
    }

    private ChangeRecord createRecord(FamilyResult result, MessageId id, ChangeKind kind) {
        Message before = result.live().findMessage(id);
        Message after = kind == ChangeKind.CHANGE_KIND_REMOVED ? null : result.findRepairedMessage(id);
        boolean isSeen = reasons.isSeen(id, before);
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(id.value())
                .setKind(kind)
                .setReason(
                        after != null && result.returnedIds().contains(id)
                                ? ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN
                                : reasons.chooseReason(id, kind))
                .setCompensation(isSeen);
        if (before != null) {
            change.setEmailId(before.emailId().value()).setBefore(createImage(before, isSeen));
        }
        if (after != null) {
            change.setEmailId(after.emailId().value()).setAfter(createImage(after, isSeen));
        }
        return change.build();
    }

    private static MessageImage createImage(Message message, boolean isSeen) {
        return new Message(
                        message.id(), message.emailId(), message.folder(), message.flags(), isSeen, 0, message.guard())
                .toImage();
    }
}
