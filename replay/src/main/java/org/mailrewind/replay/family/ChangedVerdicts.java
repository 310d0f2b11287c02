package org.mailrewind.replay.family;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.Family;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.model.rules.RuleContext.Event;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.replay.plan.ChangedDelivery;

/** Follows the emails whose verdict the open repair changes, to explain those that end without a change record. */
public final class ChangedVerdicts {
    /** What is known about one such email. */
    public static final class Entry {
        private final EmailId emailId;
        private final String newFolder;
        private final @Nullable NoChangeReason failure;
        private String oldFolder;
        private boolean isOpened;

        /** A client has appended the email to another folder, which is how some clients move mail. */
        private boolean isAppendSource;

        /** The last event of the message with ordinal 0, which is the only one of most emails. */
        private NoChangeReason firstReason = NoChangeReason.SAME_RESULT;

        private @Nullable Long2ObjectMap<NoChangeReason> otherReasons;

        private Entry(EmailId emailId, ChangedDelivery change) {
            this.emailId = emailId;
            oldFolder = change.oldFolder();
            newFolder = change.newFolder();
            failure = change.failure();
        }

        public EmailId getEmailId() {
            return emailId;
        }

        /** Returns whether the message's last event is that rule 4 moved it out of a disposal folder. */
        public boolean wasMovedByFlagging(MessageId id) {
            return (isFirst(id.value()) ? firstReason : otherReasons == null ? null : otherReasons.get(id.value()))
                    == NoChangeReason.FLAGGED;
        }

        /** Describes the email, whose family is {@code live} in the live mailbox. */
        public UnchangedEmail describeEmail(Family live, boolean isMailboxDeleted) {
            if (isMailboxDeleted) {
                return new UnchangedEmail(emailId, oldFolder, newFolder, NoChangeReason.MAILBOX_DELETED, List.of());
            }
            Set<NoChangeReason> reasons =
                    EnumSet.of(firstReason, isAppendSource ? NoChangeReason.MOVED_BY_USER : NoChangeReason.SAME_RESULT);
            if (otherReasons != null) {
                reasons.addAll(otherReasons.values());
            }
            if (failure != null) {
                reasons.add(failure);
            }
            if (isOpened && reasons.contains(NoChangeReason.DELETED)) {
                reasons.add(NoChangeReason.DELETED_AFTER_READING);
            }
            List<String> folders = live.listMessages().stream()
                    .filter(message -> message.emailId().equals(emailId))
                    .map(Message::folder)
                    .distinct()
                    .sorted()
                    .toList();
            return new UnchangedEmail(
                    emailId, oldFolder, newFolder, reasons.iterator().next(), folders);
        }

        private void setReason(long messageId, NoChangeReason reason) {
            if (isFirst(messageId)) {
                firstReason = reason;
            } else {
                otherReasons = otherReasons == null ? new Long2ObjectOpenHashMap<>(1) : otherReasons;
                otherReasons.put(messageId, reason);
            }
        }

        private boolean isFirst(long messageId) {
            return messageId == MessageId.of(emailId.value(), 0).value();
        }
    }

    private Long2ObjectMap<Entry> entriesByEmailId = Long2ObjectMaps.emptyMap();

    public Collection<Entry> getEntries() {
        return entriesByEmailId.values();
    }

    void addDelivery(EmailId emailId, ChangedDelivery change) {
        entriesByEmailId = makeMutable(entriesByEmailId);
        entriesByEmailId.putIfAbsent(emailId.value(), new Entry(emailId, change));
    }

    /** Records what {@code verb} did live to one message. */
    void observeImages(MessageImages images, Verb verb) {
        Entry entry = entriesByEmailId.get(images.getEmailId());
        if (entry == null) {
            return;
        }
        boolean isToTrash = FolderNames.TRASH.equals(Verbs.findDestination(verb));
        boolean changesFolder = !images.getUnchanged()
                && !images.getBefore().getFolder().equals(images.getAfter().getFolder());
        entry.isOpened |= Verbs.isOpening(verb);
        entry.isAppendSource |= verb.hasAppend() && FamilyVerb.hasSource(verb) && !isToTrash;
        if ((verb.hasMove() || verb.hasCopy()) && changesFolder) {
            entry.setReason(images.getMessageId(), isToTrash ? NoChangeReason.DELETED : NoChangeReason.MOVED_BY_USER);
        } else if (Verbs.isRemoval(verb) && changesFolder) {
            entry.setReason(images.getMessageId(), NoChangeReason.DELETED);
        } else if (verb.hasCutover()
                && (changesFolder
                        || !images.getBefore()
                                .getFlags()
                                .equals(images.getAfter().getFlags()))) {
            entry.setReason(images.getMessageId(), NoChangeReason.EARLIER_UNDO);
        }
    }

    void recordEvent(Message message, Event event) {
        Entry entry = entriesByEmailId.get(message.emailId().value());
        if (entry != null && (event == Event.REINSTATED || event == Event.MOVED_BY_FLAGGING)) {
            entry.setReason(
                    message.id().value(),
                    event == Event.REINSTATED ? NoChangeReason.KEPT_SEEN : NoChangeReason.FLAGGED);
        }
    }

    /** An earlier undo has replaced the recorded verdicts, so an email's old folder is where that undo put it. */
    void observeCutover(MailboxDiff diff) {
        for (ChangeRecord change : diff.getChangesList()) {
            Entry entry = entriesByEmailId.get(change.getEmailId());
            if (entry != null
                    && !diff.getDeleted()
                    && entry.isFirst(change.getMessageId())
                    && change.getKind() != ChangeKind.CHANGE_KIND_FLAGS
                    && change.getReason() != ChangeReason.CHANGE_REASON_KEPT_SEEN
                    && change.getReason() != ChangeReason.CHANGE_REASON_FOLDER_DELETED
                    // The row of a change that the earlier undo has already made shows that change.
                    && !change.getAfter().getFolder().equals(entry.newFolder)) {
                entry.oldFolder = change.getAfter().getFolder();
            }
        }
    }
}
