package org.mailrewind.model.rules;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb.Operand;
import org.mailrewind.model.rules.RuleContext.Event;

/**
 * Rules 4 and 6: what a verb does to a family that has all of its operands.
 *
 * @param live the live family before the verb
 */
record VerbEffects(FamilyTimeline timeline, FamilyVerb verb, Family live, RuleContext context) {
    private static final FlagSet DELETED = Flags.of(Flags.DELETED);

    void applyVerb() {
        for (Operand operand : verb.operands()) {
            applyToMessage(operand, Objects.requireNonNull(timeline.family.findMessage(operand.id())));
        }
        Verb action = verb.verb();
        if (action.getFollowUp().getReplacedMessageId() != 0) {
            removeNotice(new MessageId(action.getFollowUp().getReplacedMessageId()));
        }
        for (int ordinal : verb.restoredOrdinals()) {
            restoreMessage(action.getRestore(), ordinal);
        }
        if (verb.createsEmail()) {
            switch (action.getActionCase()) {
                case DELIVER -> deliverEmail(action.getDeliver());
                case APPEND ->
                    addAgain(new Message(
                            MessageId.of(verb.position(), 0),
                            new EmailId(verb.position()),
                            action.getAppend().getFolder(),
                            action.getAppend().getFlags(),
                            true,
                            0));
                case CUTOVER, FOLLOW_UP -> putMessage(HistoryRecords.createNotice(verb.position()));
                default -> throw new IllegalArgumentException(Verbs.getName(action) + " creates no email");
            }
        }
    }

    /** Applies a RenameFolder or DeleteFolder to the unnamed messages, the home and the saved images. */
    static void followFolderVerb(FamilyTimeline timeline, Verb verb, RuleContext context) {
        if (verb.hasRenameFolder()) {
            RenameFolder rename = verb.getRenameFolder();
            timeline.family.renameFolder(rename.getSource(), rename.getDestination());
            if (timeline.savedImages != null) {
                timeline.savedImages.renameFolder(rename.getSource(), rename.getDestination());
            }
        } else if (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial()) {
            DeleteFolder delete = verb.getDeleteFolder();
            for (Message message : timeline.family.listMessages()) {
                if (message.folder().equals(delete.getName())) {
                    context.reportEvent(message.id(), Event.MOVED_BY_FOLDER_DELETION);
                }
            }
            timeline.family.deleteFolder(delete.getName(), delete.getFolderId());
            if (timeline.savedImages != null) {
                timeline.savedImages.deleteFolder(delete.getName(), delete.getFolderId());
            }
        }
    }

    private void applyToMessage(Operand operand, Message message) {
        Verb action = verb.verb();
        switch (action.getActionCase()) {
            case SET_FLAGS -> setFlags(operand, message, action.getSetFlags());
            case CONFIRM_SEEN -> putMessage(message.withFlags(Flags.add(message.flags(), Flags.of(Flags.SEEN))));
            case COPY ->
                putMessage(new Message(
                        verb.getCopyId(operand),
                        message.emailId(),
                        action.getCopy().getDestination(),
                        computeTransferredFlags(message),
                        true,
                        0));
            case MOVE -> moveMessage(operand, message, action.getMove().getDestination());
            case EXPUNGE -> removeIf(message.hasDeletedFlag(), message);
            case PURGE -> removeIf(message.folder().equals(operand.observedFolder()), message);
            case DELETE_FOLDER -> removeIf(!operand.isSkipped(), message);
            default -> {}
        }
    }

    private void setFlags(Operand operand, Message message, SetFlags setFlags) {
        FlagSet flags = Flags.apply(message.flags(), setFlags.getOperation(), setFlags.getFlags());
        if (operand.isSkipped()) {
            flags = message.hasDeletedFlag() ? flags : Flags.remove(flags, DELETED);
            context.reportEvent(message.id(), Event.DELETION_IGNORED);
        }
        Message result = message.withFlags(flags);
        if (isMovedByFlagging(setFlags, operand, message)) {
            result = result.withFolder(
                    context.hasFolder(operand.observedFolder()) ? operand.observedFolder() : FolderNames.INBOX);
            context.reportEvent(message.id(), Event.MOVED_BY_FLAGGING);
        }
        putMessage(result);
    }

    static boolean isMovedByFlagging(SetFlags setFlags, Operand operand, Message message) {
        return Verbs.addsAny(setFlags, Flags.FLAGGED | Flags.ANSWERED)
                && !message.folder().equals(operand.observedFolder())
                && DisposalFolders.contains(message.folder());
    }

    private void moveMessage(Operand operand, Message message, String destination) {
        if (operand.isSkipped()) {
            context.reportEvent(message.id(), Event.DELETION_IGNORED);
        } else {
            putMessage(message.withFolder(destination).withFlags(computeTransferredFlags(message)));
        }
    }

    /** A user who moves or copies a message without \Deleted does not expect the next expunge to remove it. */
    private FlagSet computeTransferredFlags(Message source) {
        return Objects.requireNonNull(live.findMessage(source.id())).hasDeletedFlag()
                ? source.flags()
                : Flags.remove(source.flags(), DELETED);
    }

    private void removeIf(boolean isRemoved, Message message) {
        if (isRemoved) {
            timeline.family.removeMessage(message.id());
            timeline.lastRemoved = message;
        } else {
            context.reportEvent(message.id(), Event.DELETION_IGNORED);
        }
    }

    /** A replaced follow-up notice never comes back. */
    private void removeNotice(MessageId id) {
        timeline.family.removeMessage(id);
        SavedImages.dropImage(timeline, id);
        if (timeline.family.isEmpty()) {
            timeline.family.setGuard(null);
        }
    }

    /**
     * A folder that got a message live keeps its ordinal, so that later verbs name the same message. The others take the
     * lowest free ordinals, INBOX first: what a user did with misfiled mail concerns that message, and not a side copy.
     */
    private void deliverEmail(Deliver deliver) {
        EmailId emailId = Verbs.getEmailId(verb.position(), deliver);
        if (deliver.hasUnsentMail()) {
            Fallbacks.prepareMessage(timeline, deliver, verb.placements(), live).ifPresent(this::putMessage);
            return;
        }
        if (!timeline.family.isEmpty()
                && timeline.family.listMessages().stream()
                        .anyMatch(message -> message.emailId().equals(emailId))) {
            return;
        }
        List<Placement> placements = verb.placements();
        if (placements.size() > 1) {
            placements = placements.stream()
                    .sorted(Comparator.comparing(
                            placement -> !placement.folder().equals(FolderNames.INBOX)))
                    .toList();
        }
        List<String> liveFolders = deliver.getFoldersList();
        int freeOrdinal = 0;
        for (Placement placement : placements) {
            int ordinal = liveFolders.indexOf(placement.folder());
            if (ordinal < 0) {
                while (freeOrdinal < liveFolders.size()
                        && Deliveries.findIndex(placements, liveFolders.get(freeOrdinal)) >= 0) {
                    freeOrdinal++;
                }
                ordinal = freeOrdinal++;
            }
            putMessage(new Message(
                    MessageId.of(emailId.value(), ordinal), emailId, placement.folder(), placement.flags(), false, 0));
        }
    }

    private void restoreMessage(Restore restore, int ordinal) {
        RestoredMessage restored = restore.getMessages(ordinal);
        EmailId emailId = new EmailId(restored.getEmailId());
        if (!timeline.isRevoked(emailId)) {
            addAgain(new Message(
                    MessageId.of(verb.position(), ordinal),
                    emailId,
                    restore.getDestination(),
                    restored.getFlags(),
                    false,
                    0));
        }
    }

    /** Rule 6: {@code message} replaces one that the live mailbox had lost. */
    private void addAgain(Message message) {
        Message replaced = MissingMessages.findUnmatched(
                timeline.family, message.emailId(), message.folder(), live, verb.position(), context);
        if (replaced == null) {
            putMessage(message);
            return;
        }
        timeline.family.removeMessage(replaced.id());
        SavedImages.dropImage(timeline, replaced.id());
        putMessage(message.withFlags(Flags.add(message.flags(), Flags.remove(replaced.flags(), DELETED))));
    }

    private void putMessage(Message message) {
        timeline.family.putMessage(
                message.flags().getKeywordsCount() == 0
                        ? message
                        : message.withFlags(context.internFlags(message.flags())));
    }
}
