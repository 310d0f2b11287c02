package org.mailrewind.replay.mailbox;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
import org.mailrewind.replay.family.ChangedVerdicts;
import org.mailrewind.replay.family.Families;
import org.mailrewind.replay.family.FamilyResult;
import org.mailrewind.replay.plan.Planner;

/** Turns the families' results into change records. A deleted mailbox compares as having nothing, except for what its restoration removes. */
final class DiffBuilder {
    private final Planner planner;
    private final Families families;

    /** For each listed message whose id does not begin with its email's id. */
    private final Long2LongMap emailIdsByCopy = new Long2LongOpenHashMap(0);

    DiffBuilder(Planner planner, Families families) {
        this.planner = planner;
        this.families = families;
    }

    /** Returns the ids of the messages that have a change record, reported or hidden, in ascending order. */
    long[] listChangedIds() {
        LongList ids = new LongArrayList();
        families.visitResults(result -> result.visitMessages(message -> {
            if (classifyChange(result, message.id()) != null || hasHiddenChange(result, message.id())) {
                ids.add(message.id().value());
                addMessage(message.id().value(), message.emailId().value());
            }
        }));
        long[] sorted = ids.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    /** Lets {@link #buildChanges} find a message that {@link #listChangedIds} has not listed. */
    void addMessage(long messageId, long emailId) {
        if (new MessageId(messageId).getPosition() != emailId) {
            emailIdsByCopy.put(messageId, emailId);
        }
    }

    /** Returns a diff with only {@code deleted} and the change records of {@code messageIds}. */
    MailboxDiff buildChanges(long[] messageIds) {
        MailboxDiff.Builder diff =
                MailboxDiff.newBuilder().setDeleted(planner.getNewPlan().isDeleted());
        for (long messageId : messageIds) {
            MessageId id = new MessageId(messageId);
            FamilyResult result = families.findResult(emailIdsByCopy.getOrDefault(messageId, id.getPosition()));
            if (result == null) {
                continue;
            }
            ChangeKind kind = classifyChange(result, id);
            if (kind != null) {
                diff.addChanges(createRecord(result, id, kind));
            } else if (hasHiddenChange(result, id)) {
                diff.addHiddenChanges(createRecord(result, id, ChangeKind.CHANGE_KIND_FLAGS));
            }
        }
        return diff.build();
    }

    /** See {@link MailboxReplay#listUnchangedEmails}. */
    List<UnchangedEmail> listUnchangedEmails() {
        boolean isMailboxDeleted =
                planner.getLiveLayout().isDeleted() || planner.getNewPlan().isDeleted();
        List<UnchangedEmail> emails = new ArrayList<>();
        List<Message> messages = new ArrayList<>();
        for (ChangedVerdicts.Entry entry : families.getChangedVerdicts().getEntries()) {
            FamilyResult result = Objects.requireNonNull(
                    families.findResult(entry.getEmailId().value()));
            boolean hasChange = false;
            // The new verdict may give such a message a keyword like $Junk, which must not hide it from the operator.
            boolean staysByFlagging = false;
            messages.clear();
            result.visitMessages(messages::add);
            for (Message message : messages) {
                ChangeKind kind = classifyChange(result, message.id());
                hasChange |= kind != null && message.emailId().equals(entry.getEmailId());
                staysByFlagging |= (kind == null || kind == ChangeKind.CHANGE_KIND_FLAGS)
                        && entry.wasMovedByFlagging(message.id());
            }
            if (!hasChange || (staysByFlagging && !isMailboxDeleted)) {
                emails.add(entry.describeEmail(result.live(), isMailboxDeleted));
            }
        }
        emails.sort(Comparator.comparing(UnchangedEmail::emailId));
        return emails;
    }

    /** Returns the kind of the message's reported change record, or null if it has none. */
    private @Nullable ChangeKind classifyChange(FamilyResult result, MessageId id) {
        boolean isLiveDeleted = planner.getLiveLayout().isDeleted();
        boolean isRepairedDeleted = planner.getNewPlan().isDeleted();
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
        Message after = planner.getNewPlan().isDeleted() ? null : result.findRepairedMessage(id);
        return before != null
                && after != null
                && (!Guard.areEquivalent(before.guard(), after.guard())
                        || Guard.getFamilyId(before) != Guard.getFamilyId(after));
    }

    private ChangeRecord createRecord(FamilyResult result, MessageId id, ChangeKind kind) {
        Message before = result.live().findMessage(id);
        Message after = kind == ChangeKind.CHANGE_KIND_REMOVED ? null : result.findRepairedMessage(id);
        boolean isSeen = families.getReasons().isSeen(id, before);
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(id.value())
                .setKind(kind)
                .setReason(
                        after != null && result.returnedIds().contains(id)
                                ? ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN
                                : families.getReasons().chooseReason(id, kind))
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
