package org.mailrewind.model.legacy;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Append;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecordOrBuilder;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;

/** Applies one live verb under rules version 1, 2 or 3. The order of its reads decides the order of the record's images. */
final class VerbApplier {
    private final MailboxState state;
    private final Verb verb;
    private final long position;
    private final RulesVersion version;
    private final Protection protection;
    private final PendingReturns pendingReturns = new PendingReturns();
    private final Set<MessageId> skippedIds = new HashSet<>();

    VerbApplier(MailboxState state, HistoryRecordOrBuilder record, RulesVersion version) {
        this.state = state;
        this.verb = record.getVerb();
        this.position = record.getPosition();
        this.version = version;
        this.protection = new Protection(version, state.getLastUndo(), record.getTimeMs());
    }

    /** Returns the verb with its results. A Cutover's diff must already be applied. */
    Verb applyVerb() {
        pendingReturns.applyVerb(position, verb, state::getMessage, state.getLastUndo());
        switch (verb.getActionCase()) {
            case DELIVER -> {
                return Deliveries.applyLive(state, position, verb.getDeliver(), true);
            }
            case APPEND -> appendEmail(verb.getAppend());
            case FETCH -> verb.getMessagesList().forEach(this::fetchMessage);
            case SET_FLAGS -> verb.getMessagesList().forEach(this::setFlags);
            case CONFIRM_SEEN -> {}
            case COPY -> copyMessages(verb.getCopy().getDestination());
            case MOVE -> verb.getMessagesList().forEach(this::moveMessage);
            case EXPUNGE -> removeMessages((message, _) -> message.hasDeletedFlag());
            case PURGE -> removeMessages((message, named) -> !Protection.isDisplaced(message, named));
            case CREATE_FOLDER -> state.ensureFolder(verb.getCreateFolder().getName());
            case RENAME_FOLDER ->
                state.renameOrMergeFolder(
                        verb.getRenameFolder().getSource(),
                        verb.getRenameFolder().getDestination());
            case DELETE_FOLDER -> deleteFolder(verb.getDeleteFolder());
            case SUBSCRIBE ->
                state.setSubscribed(
                        verb.getSubscribe().getName(), verb.getSubscribe().getSubscribed());
            case DELETE_MAILBOX -> state.setDeleted(true);
            case CUTOVER -> applyCutover(verb.getCutover());
            case FOLLOW_UP -> replaceNotice(verb.getFollowUp().getReplacedMessageId());
            default -> throw new IllegalArgumentException("a verb has no action of feature levels 1 to 3: " + verb);
        }
        return skippedIds.isEmpty() ? verb : markSkippedMessages();
    }

    private Verb markSkippedMessages() {
        Verb.Builder completed = verb.toBuilder();
        for (NamedMessage.Builder named : completed.getMessagesBuilderList()) {
            if (skippedIds.contains(new MessageId(named.getMessageId()))) {
                named.setSkipped(true);
            }
        }
        return completed.build();
    }

    private void appendEmail(Append append) {
        Message appended = new Message(
                MessageId.of(position, 0), new EmailId(position), append.getFolder(), append.getFlags(), true, 0);
        for (NamedMessage named : verb.getMessagesList()) {
            Message source = loadObserved(named);
            if (version.isAtLeast(RulesVersion.V3) && !named.getBodyShown() && Protection.isDisplaced(source, named)) {
                state.putMessage(source);
            } else {
                appended = useAsCopySource(source, named, appended);
            }
        }
        state.putMessage(moveTo(appended, append.getFolder()));
    }

    private void fetchMessage(NamedMessage named) {
        boolean isBodyAlone = verb.getMessagesCount() == 1 && verb.getFetch().getLevel() == ShownLevel.SHOWN_LEVEL_BODY;
        Message message = loadObserved(named);
        state.putMessage(isBodyAlone ? protection.recordBodyFetchedAlone(message, named) : message);
    }

    private void setFlags(NamedMessage named) {
        SetFlags setFlags = verb.getSetFlags();
        Message message = loadObserved(named);
        FlagSet flags = Flags.apply(message.flags(), setFlags.getOperation(), setFlags.getFlags());
        if (Verbs.addsAny(setFlags, Flags.DELETED)) {
            message = addDeletedFlag(protection.decideOpening(message, named), named, flags);
        } else {
            message = protection.replaceFlags(message, named, flags);
            if (verb.getMessagesCount() == 1 && !setFlags.getSplit() && Verbs.addsAny(setFlags, Flags.SEEN)) {
                message = setFlags.getBodyFetched() ? protection.recordOpening(message, named) : message;
                message = protection.recordSeenAlone(message, named, setFlags.getBodyFetched());
            }
        }
        if (Verbs.addsAny(setFlags, Flags.FLAGGED | Flags.ANSWERED)
                && Protection.isDisplaced(message, named)
                && FolderNames.isJunkOrTrash(message.folder())) {
            message = moveTo(message, named.getObservedFolder());
        }
        state.putMessage(message);
    }

    /** @param flags the message's flags after the verb, unless rule 6 skips it */
    private Message addDeletedFlag(Message loaded, NamedMessage named, FlagSet flags) {
        Message message = loaded.hasDeletedFlag() ? loaded : clearCopiedIfLast(loaded, named);
        if (!skipsDeletion(message, named)) {
            return protection.replaceFlags(message, named, flags);
        }
        FlagSet keptFlags = message.hasDeletedFlag() ? flags : Flags.remove(flags, Flags.of(Flags.DELETED));
        return protection.removeGainedSeen(protection.replaceFlags(message, named, keptFlags));
    }

    /** Rule 6: a forwarded deletion finds {@code message} unhandled if it has a pending return and no copy remains. */
    private Message clearCopiedIfLast(Message message, NamedMessage named) {
        return !named.getSkipped()
                        && named.getLastInGroup()
                        && !pendingReturns.getEntry(message.id()).getFolder().isEmpty()
                        && InteractionFlags.isCopied(message, state.getLastUndo())
                        && isLastInGroup(message, named)
                ? InteractionFlags.remove(message, InteractionFlags.COPIED)
                : message;
    }

    private boolean skipsDeletion(Message message, NamedMessage named) {
        boolean isSkipped = named.getSkipped() || protection.isProtected(message, named);
        if (isSkipped) {
            skippedIds.add(message.id());
        }
        return isSkipped;
    }

    private void copyMessages(String destination) {
        for (int ordinal = 0; ordinal < verb.getMessagesCount(); ordinal++) {
            NamedMessage named = verb.getMessages(ordinal);
            Message source = loadObserved(named);
            Message copy = new Message(
                    MessageId.of(position, ordinal), source.emailId(), destination, source.flags(), true, 0);
            state.putMessage(moveTo(useAsCopySource(source, named, copy), destination));
        }
    }

    /** Rule 5: stores the source, and returns {@code copy} with what it inherits. */
    private Message useAsCopySource(Message loaded, NamedMessage named, Message copy) {
        Message source = protection.decideOpening(loaded, named);
        Message result = protection.inheritFromSource(copy, source);
        source = protection.recordCopy(source, named, copy.folder());
        if (!named.getForwarded()
                && Protection.isDisplaced(source, named)
                && source.folder().equals(copy.folder())) {
            source = moveTo(source, named.getObservedFolder());
        }
        state.putMessage(source);
        return result;
    }

    private void moveMessage(NamedMessage named) {
        String destination = verb.getMove().getDestination();
        boolean isDeletion = DisposalFolders.contains(destination, version);
        Message message = protection.decideOpening(loadObserved(named), named);
        message = isDeletion ? clearCopiedIfLast(message, named) : message;
        state.putMessage(
                isDeletion && skipsDeletion(message, named)
                        ? protection.removeGainedSeen(message)
                        : moveTo(message, destination));
    }

    private void deleteFolder(DeleteFolder delete) {
        removeMessages((message, named) -> !skipsDeletion(message, named));
        if (!delete.getPartial() && state.hasFolder(delete.getName())) {
            state.mergeFolder(delete.getName(), FolderNames.INBOX);
        }
    }

    private void applyCutover(Cutover cutover) {
        state.setLastUndo(cutover.getUndo());
        if (cutover.getHasNotice()) {
            state.putMessage(HistoryRecords.createNotice(position));
        }
    }

    private void replaceNotice(long replacedId) {
        if (replacedId != 0 && state.getMessage(new MessageId(replacedId)) != null) {
            state.removeMessage(new MessageId(replacedId));
        }
        state.putMessage(HistoryRecords.createNotice(position));
    }

    /** Removes each named message that satisfies {@code isRemoved}, and keeps the others. */
    private void removeMessages(BiPredicate<Message, NamedMessage> isRemoved) {
        for (NamedMessage named : verb.getMessagesList()) {
            Message message = protection.decideOpening(loadMessage(named), named);
            if (isRemoved.test(message, named)) {
                if (!hasOverridingPendingReturn(message, named)) {
                    state.removeMessage(message.id());
                    continue;
                }
                message = applyPendingReturn(message);
            }
            state.putMessage(
                    protection.removeGainedSeen(Verbs.isClientVerb(verb) ? message.withClientObserved() : message));
        }
    }

    private boolean hasOverridingPendingReturn(Message message, NamedMessage named) {
        return named.getLastInGroup()
                && PendingReturns.overridesRemoval(pendingReturns.getEntry(message.id()), message.folder())
                && isLastInGroup(message, named);
    }

    private boolean isLastInGroup(Message message, NamedMessage named) {
        PendingReturn entry = pendingReturns.getEntry(message.id());
        return named.getDeletedGroupMessageIdsList().stream()
                .map(MessageId::new)
                .map(state::getMessage)
                .allMatch(other -> other == null || PendingReturns.isBeingDeleted(other, entry.getFolder()));
    }

    private Message applyPendingReturn(Message message) {
        String folder = pendingReturns.getEntry(message.id()).getFolder();
        pendingReturns.clearFolder(message.id());
        return message.withFolder(state.hasFolder(folder) ? folder : FolderNames.INBOX)
                .withFlags(Flags.remove(message.flags(), PendingReturns.CLEARED_FLAGS));
    }

    private Message loadMessage(NamedMessage named) {
        return Objects.requireNonNull(state.getMessage(new MessageId(named.getMessageId())));
    }

    private Message loadObserved(NamedMessage named) {
        return loadMessage(named).withClientObserved();
    }

    private Message moveTo(Message message, String destination) {
        state.ensureFolder(destination);
        return message.withFolder(destination);
    }
}
