package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** Follows the emails whose verdict the open repair changes, to explain those that end without a change record. */
final class ChangedVerdicts {
    static final class Entry {
        private String oldFolder;
        private final String newFolder;
        private final List<TrackedMessage> messages = new ArrayList<>(1);
        private boolean isOpened;
        private boolean isUnfilterable;

        /** A client has appended the email to another folder, which is how some clients move mail. */
        private boolean isAppendSource;

        private Entry(List<String> liveFolders, List<String> repairedFolders) {
            oldFolder = liveFolders.isEmpty() ? "" : liveFolders.getFirst();
            newFolder = repairedFolders.isEmpty() ? "" : repairedFolders.getFirst();
        }

        private void addMessage(TrackedMessage message) {
            if (message.changedVerdict == null) {
                message.changedVerdict = this;
                messages.add(message);
            }
        }
    }

    private final Long2ObjectMap<Entry> entriesByEmailId = new Long2ObjectOpenHashMap<>(0);

    /**
     * Adds the delivery that both timelines have just applied, unless its first target and its result are unchanged.
     *
     * @param isUnfilterable the open repair could not evaluate the delivery, which is then added in any case
     */
    void addDelivery(
            EmailId emailId, Deliver deliver, Verdict newVerdict, boolean isUnfilterable, Divergence divergence) {
        Entry entry = new Entry(deliver.getFoldersList(), divergence.getDeliveredFolders());
        entry.isUnfilterable = isUnfilterable;
        if (!isUnfilterable
                && entry.oldFolder.equals(entry.newFolder)
                && getFirstTarget(deliver.getVerdict()).equals(getFirstTarget(newVerdict))
                && !entriesByEmailId.containsKey(emailId.value())
                && divergence.getTouchedMessages().stream()
                        .allMatch(message -> message.isRedundant(divergence.getLastUndo()))) {
            return;
        }
        Entry earlier = entriesByEmailId.putIfAbsent(emailId.value(), entry);
        divergence.getTouchedMessages().forEach((earlier != null ? earlier : entry)::addMessage);
    }

    /** Adds a new message to its email's entry, if there is one. */
    void linkMessage(TrackedMessage message) {
        Entry entry = entriesByEmailId.get(message.emailId.value());
        if (entry != null) {
            entry.addMessage(message);
        }
    }

    /** Records what a verb did live to its messages, which are the first {@code imageCount} of {@code messages}. */
    void observeVerb(HistoryRecord record, List<TrackedMessage> messages, int imageCount) {
        Verb verb = record.getVerb();
        for (int index = 0; index < imageCount; index++) {
            TrackedMessage message = messages.get(index);
            if (message.changedVerdict == null) {
                linkMessage(message);
            }
            Entry entry = message.changedVerdict;
            if (entry == null) {
                continue;
            }
            entry.isAppendSource |= verb.hasAppend()
                    && verb.getMessagesList().stream().anyMatch(NamedMessage::getBodyShown)
                    && !verb.getAppend().getFolder().equals(FolderNames.TRASH);
            message.noChangeReason = switch (verb.getActionCase()) {
                case MOVE -> classifyDestination(verb.getMove().getDestination());
                case COPY ->
                    !record.getImages(index).hasBefore()
                            ? classifyDestination(verb.getCopy().getDestination())
                            : message.noChangeReason;
                case EXPUNGE, PURGE, DELETE_FOLDER -> NoChangeReason.DELETED;
                case CUTOVER -> NoChangeReason.EARLIER_UNDO;
                default -> message.noChangeReason;
            };
        }
    }

    /** An earlier undo has replaced the recorded verdicts, so an email's old folder is where that undo put it. */
    void observeCutover(MailboxDiff diff) {
        for (ChangeRecord change : diff.getChangesList()) {
            Entry entry = entriesByEmailId.get(change.getEmailId());
            if (entry != null
                    && !diff.getDeleted()
                    && change.getMessageId()
                            == MessageId.of(change.getEmailId(), 0).value()
                    && change.getKind() != ChangeKind.CHANGE_KIND_FLAGS
                    && change.getReason() != ChangeReason.CHANGE_REASON_KEPT_SEEN
                    && change.getReason() != ChangeReason.CHANGE_REASON_FOLDER_DELETED
                    // The row of a change that the earlier undo has already made shows that change.
                    && !change.getAfter().getFolder().equals(entry.newFolder)) {
                entry.oldFolder = change.getAfter().getFolder();
            }
        }
    }

    static void recordOpening(TrackedMessage message) {
        if (message.changedVerdict != null) {
            message.changedVerdict.isOpened = true;
        }
    }

    List<UnchangedEmail> listUnchanged(Divergence divergence, DiffBuilder diffBuilder) {
        if (entriesByEmailId.isEmpty()) {
            return List.of();
        }
        // An entry that a repeat added lacks the messages that diverged before it.
        for (TrackedMessage message : divergence.getTrackedMessages()) {
            if (message.changedVerdict == null) {
                linkMessage(message);
            }
        }
        boolean isMailboxDeleted = divergence.layout.liveDeleted || divergence.layout.repairedDeleted;
        Predicate<TrackedMessage> hasChangeRecord = message -> diffBuilder.classify(message) != null;
        // The new verdict may give such a message a keyword like $Junk, which must not hide it from the operator.
        Predicate<TrackedMessage> staysByFlagging = message -> message.noChangeReason == NoChangeReason.FLAGGED
                && !isMailboxDeleted
                && (!hasChangeRecord.test(message) || diffBuilder.classify(message) == ChangeKind.CHANGE_KIND_FLAGS);
        List<UnchangedEmail> emails = new ArrayList<>();
        for (Long2ObjectMap.Entry<Entry> entry : entriesByEmailId.long2ObjectEntrySet()) {
            if (!hasAnyMessage(entry.getValue(), hasChangeRecord) || hasAnyMessage(entry.getValue(), staysByFlagging)) {
                emails.add(describeEmail(new EmailId(entry.getLongKey()), entry.getValue(), isMailboxDeleted));
            }
        }
        emails.sort(Comparator.comparing(UnchangedEmail::emailId));
        return emails;
    }

    private static boolean hasAnyMessage(Entry entry, Predicate<TrackedMessage> predicate) {
        for (TrackedMessage message : entry.messages) {
            if (predicate.test(message)) {
                return true;
            }
        }
        return false;
    }

    private static UnchangedEmail describeEmail(EmailId emailId, Entry entry, boolean isMailboxDeleted) {
        if (isMailboxDeleted) {
            return new UnchangedEmail(
                    emailId, entry.oldFolder, entry.newFolder, NoChangeReason.MAILBOX_DELETED, List.of());
        }
        Set<NoChangeReason> reasons =
                EnumSet.of(entry.isAppendSource ? NoChangeReason.MOVED_BY_USER : NoChangeReason.SAME_RESULT);
        Set<String> folders = new TreeSet<>();
        for (TrackedMessage message : entry.messages) {
            reasons.add(message.noChangeReason);
            if (message.liveFolder != null) {
                folders.add(message.liveFolder.name);
            }
        }
        if (entry.isUnfilterable) {
            reasons.add(NoChangeReason.HEADER_TOO_LARGE);
        }
        if (entry.isOpened && reasons.contains(NoChangeReason.DELETED)) {
            reasons.add(NoChangeReason.DELETED_AFTER_READING);
        }
        return new UnchangedEmail(
                emailId, entry.oldFolder, entry.newFolder, reasons.iterator().next(), List.copyOf(folders));
    }

    private static NoChangeReason classifyDestination(String destination) {
        return destination.equals(FolderNames.TRASH) ? NoChangeReason.DELETED : NoChangeReason.MOVED_BY_USER;
    }

    private static String getFirstTarget(Verdict verdict) {
        return verdict.getTargetsCount() == 0 ? "" : verdict.getTargets(0).getFolder();
    }
}
