package org.mailrewind.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecordOrBuilder;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/**
 * Applies verbs to one mailbox. Live traffic (through {@link HistoryRecorder}) and replay both use this class, so a
 * verb means the same on every timeline. It is deterministic, and no verb fails: the shard refuses a request, for
 * quota or any other cause, before it becomes a verb.
 */
public final class VerbApplier {
    private static final FlagSet NOTICE_FLAGS =
            FlagSet.newBuilder().addKeywords(Flags.UNDO_NOTICE_KEYWORD).build();
    private static final SetFlags ADD_SEEN_IN_BULK = SetFlags.newBuilder()
            .setOperation(FlagOperation.FLAG_OPERATION_ADD)
            .setFlags(Flags.of(Flags.SEEN))
            .setSplit(true)
            .build();

    private final UndoRules rules;
    private final MailboxState state;
    private final RuleListener listener;
    private final LongPredicate isReverted;
    private final ReplayMarks marks = new ReplayMarks();
    private final Protection protection;

    /** The emails with surplus or fallback messages on which a deletion by the current verb has taken effect. */
    private final List<EmailId> deletedEmailIds = new ArrayList<>();

    /** The fallback messages that the current verb names and that a filter created beside another message. */
    private final Set<MessageId> namedSecondMessageIds = new HashSet<>();

    // Of the current verb.
    private long position;
    private RulesVersion verbVersion = RulesVersion.LATEST;
    private RulesVersion upgradedVersion = RulesVersion.LATEST;

    /** For the email that the current verb is dealing with. */
    private RulesVersion version = RulesVersion.LATEST;

    public VerbApplier(UndoRules rules, MailboxState state, RuleListener listener) {
        this(rules, state, listener, _ -> false);
    }

    /** @param isReverted whether a repair in force reverts the undo with a given number */
    public VerbApplier(UndoRules rules, MailboxState state, RuleListener listener, LongPredicate isReverted) {
        this.isReverted = isReverted;
        this.rules = rules;
        this.state = state;
        this.listener = listener;
        this.protection = new Protection(rules, state, listener, marks.returnFolders);
    }

    public ReplayMarks getMarks() {
        return marks;
    }

    /** Applies the verb of {@code record}. A Cutover's diff is not part of this: see {@link DiffApplier}. */
    public void apply(HistoryRecordOrBuilder record, RulesVersion rulesVersion) {
        apply(record, rulesVersion, rulesVersion);
    }

    /** Applies the verb under {@code upgradedRulesVersion} to the emails of {@link ReplayMarks#upgradeEmail}. */
    public void apply(HistoryRecordOrBuilder record, RulesVersion rulesVersion, RulesVersion upgradedRulesVersion) {
        beginVerb(record, rulesVersion, upgradedRulesVersion);
        marks.pendingReturns.applyVerb(
                position, record.getVerb(), this::findMessageWithoutReturnFolder, state.getLastUndo());
        namedSecondMessageIds.clear();
        for (NamedMessage named : record.getVerb().getMessagesList()) {
            MessageId id = new MessageId(named.getMessageId());
            marks.removeSpare(id);
            if (!record.getVerb().hasFetch()) {
                marks.clearSkippedDeletion(id);
            }
            selectVersion(new EmailId(named.getEmailId()));
            if (marks.removeFallback(id)
                    && version.isAtLeast(RulesVersion.V3)
                    && id.getPosition() == named.getEmailId()
                    && id.getOrdinal() > 0) {
                namedSecondMessageIds.add(id);
            }
        }
        VerbDefinition.of(record.getVerb().getActionCase()).effect.accept(this, record.getVerb());
        marks.listCopyGroups(record.getVerb().getMessagesList()).forEach(this::deleteRedundantCopies);
        reinstateSurplusMessages();
    }

    /** Applies the delivery of {@code record} with {@code verdict} instead of the recorded one. */
    public void applyDelivery(HistoryRecordOrBuilder record, Verdict verdict, RulesVersion rulesVersion) {
        beginVerb(record, rulesVersion, RulesVersion.LATEST);
        deliver(record.getVerb().getDeliver(), verdict);
    }

    /**
     * Rule 2: marks the messages that {@code cutover} placed live and this timeline lacks, since the user may rely on them.
     * It must follow each Cutover that an undo of rules version 3 replays. Only verbs of that version reinstate them.
     */
    public void markFallbacks(Cutover cutover) {
        for (ChangeRecord change : cutover.getDiff().getChangesList()) {
            MessageId id = new MessageId(change.getMessageId());
            EmailId emailId = new EmailId(change.getEmailId());
            if (change.hasAfter()
                    && id.getPosition() == change.getEmailId()
                    && state.getMessage(id) == null
                    && !marks.isSurplus(id)
                    && !state.isDiscarded(emailId)) {
                marks.addFallback(new ReplayMarks.Fallback(
                        id, emailId, emailId, change.getAfter().getFolder()));
            }
        }
    }

    /** Rule 2: notes a verb that a repair cancels. Whoever deletes the source of a cancelled copy may rely on that copy. */
    public void skipCancelled(HistoryRecordOrBuilder record, RulesVersion rulesVersion, long cancellingUndo) {
        Verb verb = record.getVerb();
        marks.pendingReturns.skipVerb(
                record.getPosition(), verb, this::findMessageWithoutReturnFolder, state.getLastUndo());
        for (int index = 0; index < verb.getMessagesCount(); index++) {
            NamedMessage named = verb.getMessages(index);
            marks.clearCopyDeletion(new MessageId(named.getMessageId()));
            if (verb.hasExpunge() || verb.hasDeleteFolder() || verb.hasPurge()) {
                marks.removeFallback(new MessageId(named.getMessageId()));
            } else if ((rulesVersion.isAtLeast(RulesVersion.V3) || marks.isUpgraded(new EmailId(named.getEmailId())))
                    && (verb.hasCopy() || (verb.hasAppend() && named.getBodyShown()))) {
                String folder = verb.hasCopy()
                        ? verb.getCopy().getDestination()
                        : verb.getAppend().getFolder();
                ReplayMarks.Fallback fallback = new ReplayMarks.Fallback(
                        Verbs.getCopyId(verb.getCopy(), record.getPosition(), index),
                        new EmailId(verb.hasCopy() ? named.getEmailId() : record.getPosition()),
                        new EmailId(named.getEmailId()),
                        state.hasFolder(folder) ? folder : FolderNames.JUNK);
                marks.addFallback(fallback);
                markCancelledCopy(fallback, named, cancellingUndo);
            }
        }
    }

    /** Rule 2: records the return folder that {@code copy} would have got from its source {@code named}. */
    private void markCancelledCopy(ReplayMarks.Fallback copy, NamedMessage named, long cancellingUndo) {
        Message source = state.getMessage(new MessageId(named.getMessageId()));
        inheritCancelledCopy(copy.id(), copy.emailId(), named);
        if (source != null && protection.isDisplaced(source, named) && !FolderNames.isJunkOrTrash(source.folder())) {
            PendingReturn entry = PendingReturn.newBuilder()
                    .setEmailId(copy.emailId().value())
                    .setGroupId(named.getEmailId())
                    .setFolder(marks.returnFolders.getOrDefault(source.id(), source.folder()))
                    .build();
            marks.cancelledCopiesById.putIfAbsent(copy.id(), new ReplayMarks.CancelledCopy(entry, cancellingUndo));
        }
    }

    private void inheritCancelledCopy(MessageId copyId, EmailId copyEmailId, NamedMessage source) {
        ReplayMarks.CancelledCopy mark = marks.cancelledCopiesById.get(new MessageId(source.getMessageId()));
        if (mark != null) {
            PendingReturn entry =
                    mark.entry().toBuilder().setEmailId(copyEmailId.value()).build();
            marks.cancelledCopiesById.put(copyId, new ReplayMarks.CancelledCopy(entry, mark.cancellingUndo()));
        }
    }

    /** Returns the message that the Cutover or FollowUp at {@code position} creates. */
    public static Message createNotice(long position) {
        return new Message(MessageId.of(position, 0), new EmailId(position), FolderNames.INBOX, NOTICE_FLAGS, false, 0);
    }

    private void beginVerb(
            HistoryRecordOrBuilder record, RulesVersion rulesVersion, RulesVersion upgradedRulesVersion) {
        position = record.getPosition();
        verbVersion = rulesVersion;
        upgradedVersion = upgradedRulesVersion;
        protection.beginVerb(record.getTimeMs());
    }

    /** A forwarded verb passes on a return folder, so it must not give the message another as its pending return. */
    private @Nullable Message findMessageWithoutReturnFolder(MessageId id) {
        return marks.returnFolders.containsKey(id) ? null : state.getMessage(id);
    }

    private void selectVersion(EmailId emailId) {
        version = marks.isUpgraded(emailId) ? upgradedVersion : verbVersion;
        protection.setVersion(version);
    }

    void deliverAsRecorded(Verb verb) {
        deliver(verb.getDeliver(), verb.getDeliver().getVerdict());
    }

    private void deliver(Deliver deliver, Verdict verdict) {
        EmailId emailId = Verbs.getEmailId(position, deliver);
        selectVersion(emailId);
        boolean isRepeat = deliver.getRepeatOf() != 0;
        if (isRepeat && !state.isDiscarded(emailId)) {
            // A message is surplus only beside another message of its email.
            if (marks.hasSurplus(emailId)
                    || IntStream.range(0, deliver.getFoldersCount())
                            .anyMatch(ordinal -> state.getMessage(MessageId.of(emailId.value(), ordinal)) != null)) {
                markSurplusMessages(emailId, deliver);
            }
            return;
        }
        List<String> folders = new ArrayList<>(verdict.getTargetsCount());
        List<FlagSet> flags = new ArrayList<>(verdict.getTargetsCount());
        for (Target target : verdict.getTargetsList()) {
            String folder = rules.resolveTarget(target, verdict, state);
            FlagSet targetFlags = Flags.remove(target.getFlags(), NOTICE_FLAGS);
            int index = folders.indexOf(folder);
            if (index < 0) {
                folders.add(folder);
                flags.add(targetFlags);
            } else {
                flags.set(index, targetFlags);
            }
        }
        boolean hasSpares = version.isAtLeast(RulesVersion.V3) && folders.size() > 1;
        List<String> orderedFolders = hasSpares ? sortInboxFirst(folders) : folders;
        int[] ordinals = rules.assignOrdinals(orderedFolders, deliver.getFoldersList());
        for (int index = 0; index < ordinals.length; index++) {
            String folder = folders.get(index);
            ensureFolder(folder);
            MessageId id = MessageId.of(emailId.value(), ordinals[orderedFolders.indexOf(folder)]);
            state.putMessage(new Message(id, emailId, folder, flags.get(index), false, 0));
            if (hasSpares && !deliver.getFoldersList().contains(folder)) {
                marks.addSpare(
                        id,
                        IntStream.range(0, folders.size())
                                .boxed()
                                .collect(Collectors.toUnmodifiableMap(folders::get, flags::get)));
            }
        }
        if (!folders.isEmpty() && folders.size() < deliver.getFoldersCount()) {
            markSurplusMessages(emailId, deliver);
        }
        if (folders.isEmpty() != isRepeat) {
            state.setDiscarded(emailId, folders.isEmpty());
        }
        listener.onDelivered(folders);
    }

    /** Rule 1: what a user did with a misfiled message concerns the one in INBOX, and not a filter's side copy. */
    private static List<String> sortInboxFirst(List<String> folders) {
        return folders.stream()
                .sorted(Comparator.comparing(folder -> !folder.equals(FolderNames.INBOX)))
                .toList();
    }

    /**
     * Rule 4: a displaced message that is about to join a spare message of its email trades folders with it, or the
     * destination would hold the email twice. The caller stores the result.
     */
    private Message swapWithSpare(Message message, NamedMessage named, String destination) {
        if (!UndoRules.isOutsideObservedFolder(message, named)
                || named.getForwarded()
                // Release 0.1.0 did not mark its forwarded verbs.
                || version == RulesVersion.V1
                || message.folder().equals(destination)
                || DisposalFolders.contains(destination, version)) {
            return message;
        }
        for (MessageId id : marks.listSpares(message.emailId())) {
            Message spare = state.getMessage(id);
            if (spare != null && spare.folder().equals(destination)) {
                FlagSet flags = marks.findTargetFlags(message.emailId(), message.folder());
                state.putMessage(spare.withFolder(message.folder()).withFlags(flags == null ? spare.flags() : flags));
                return message.withFolder(destination);
            }
        }
        return message;
    }

    /** Rule 1: the messages that {@code deliver} records and this timeline lacks are surplus. */
    private void markSurplusMessages(EmailId emailId, Deliver deliver) {
        if (version == RulesVersion.V1) {
            return;
        }
        for (int ordinal = 0; ordinal < deliver.getFoldersCount(); ordinal++) {
            MessageId id = MessageId.of(emailId.value(), ordinal);
            if (state.getMessage(id) == null) {
                marks.removeFallback(id);
                marks.addSurplus(id, deliver.getFolders(ordinal));
            }
        }
    }

    void append(Verb verb) {
        String destination = verb.getAppend().getFolder();
        Message appended = new Message(
                MessageId.of(position, 0),
                new EmailId(position),
                destination,
                verb.getAppend().getFlags(),
                true,
                0);
        for (NamedMessage named : verb.getMessagesList()) {
            Message source = loadOrReinstate(named);
            if (source == null) {
                continue;
            }
            // Earlier releases named a source by its Message-ID alone. A client cannot copy what it has not fetched.
            if (version.isAtLeast(RulesVersion.V3) && !named.getBodyShown() && protection.isDisplaced(source, named)) {
                state.putMessage(source);
            } else {
                appended = useAsCopySource(source, named, appended);
            }
        }
        state.putMessage(moveTo(appended, destination));
    }

    void fetch(Verb verb) {
        boolean isBodyAlone = verb.getMessagesCount() == 1 && verb.getFetch().getLevel() == ShownLevel.SHOWN_LEVEL_BODY;
        for (NamedMessage named : verb.getMessagesList()) {
            Message message = marks.isSurplus(new MessageId(named.getMessageId())) ? null : loadOrReinstate(named);
            if (message != null) {
                state.putMessage(isBodyAlone ? protection.recordBodyFetchedAlone(message, named) : message);
            }
        }
    }

    /** The logged verb has no messages. Replay adds the covered ones. */
    void confirmSeen(Verb verb) {
        setFlags(verb, ADD_SEEN_IN_BULK);
    }

    void setFlags(Verb verb) {
        setFlags(verb, verb.getSetFlags());
    }

    private void setFlags(Verb verb, SetFlags setFlags) {
        boolean isDeletion = UndoRules.addsAny(setFlags, Flags.DELETED);
        boolean mayOpen =
                verb.getMessagesCount() == 1 && !setFlags.getSplit() && UndoRules.addsAny(setFlags, Flags.SEEN);
        for (NamedMessage named : verb.getMessagesList()) {
            Message message = loadOrReinstate(named);
            if (message == null) {
                continue;
            }
            FlagSet flags = Flags.apply(message.flags(), setFlags.getOperation(), setFlags.getFlags());
            if (isDeletion) {
                message = addDeletedFlag(protection.decideOpening(message, named), named, flags);
            } else {
                message = protection.replaceFlags(message, named, flags);
                if (mayOpen && setFlags.getBodyFetched()) {
                    message = recordOpening(message, named);
                }
                if (mayOpen) {
                    message = protection.recordSeenAlone(message, named, setFlags.getBodyFetched());
                }
            }
            if (rules.returnsAfterSetFlags(message, named, setFlags)) {
                message = moveTo(message, named.getObservedFolder());
                listener.onReturnedByFlagging(message.id());
            }
            state.putMessage(message);
        }
    }

    /** Applies the effects that an opening has whether or not {@code message} is displaced. The caller stores the result. */
    private Message recordOpening(Message message, NamedMessage named) {
        marks.listCopyGroupIds(message.id()).forEach(marks.returnFolders::remove);
        Message opened =
                named.getUnderVersion3() ? InteractionFlags.remove(message, InteractionFlags.GAINED_SEEN) : message;
        return named.getHasRetiredUid()
                ? InteractionFlags.add(opened, state.getLastUndo(), InteractionFlags.OPENED_WITH_RETIRED_UID)
                : opened;
    }

    /** @param flags the message's flags after the verb, unless rule 6 skips it */
    private Message addDeletedFlag(Message loaded, NamedMessage named, FlagSet flags) {
        Message message = Flags.hasAny(loaded.flags(), Flags.DELETED) ? loaded : guardSource(loaded, named);
        if (!skipsDeletion(message, named)) {
            recordDeletion(message);
            return protection.replaceFlags(message, named, flags);
        }
        marks.recordSkippedDeletion(
                message.withFolder(named.getObservedFolder()).withFlags(flags), named);
        FlagSet keptFlags = Flags.hasAny(message.flags(), Flags.DELETED)
                ? flags
                : Flags.withSystemBits(flags, flags.getSystem() & ~Flags.DELETED);
        return keepFromDeletion(protection.replaceFlags(message, named, keptFlags));
    }

    /** Rule 6: a forwarded deletion finds {@code message} unhandled if it has a pending return and no copy remains. */
    private Message guardSource(Message message, NamedMessage named) {
        return !named.getSkipped()
                        && named.getLastInGroup()
                        && !marks.pendingReturns
                                .getEntry(message.id())
                                .getFolder()
                                .isEmpty()
                        && InteractionFlags.isCopied(message, state.getLastUndo())
                        && isLastInGroup(message, named)
                ? InteractionFlags.remove(message, InteractionFlags.COPIED)
                : message;
    }

    /** Rule 6. */
    private boolean skipsDeletion(Message message, NamedMessage named) {
        transferReturnFolder(message);
        return protection.skipsDeletion(message, named);
    }

    /** Rule 6: a deleted copy need not return while another message of its group remains. */
    private void transferReturnFolder(Message message) {
        String returnFolder = marks.returnFolders.get(message.id());
        CopyGroup group = marks.findCopyGroup(message.id());
        if (returnFolder == null || group == null || group.isOriginal(message.id())) {
            return;
        }
        if (protectRemainingMessage(group, message.id(), returnFolder)) {
            marks.returnFolders.remove(message.id());
        } else {
            group.returnFoldersByDeletedCopy.put(message.id(), returnFolder);
        }
    }

    /** Gives {@code returnFolder} to the newest message of {@code group} that remains beside {@code copyId}. Returns false if none does. */
    private boolean protectRemainingMessage(CopyGroup group, MessageId copyId, String returnFolder) {
        for (MessageId id : group.messageIds.reversed()) {
            Message other = id.equals(copyId) ? null : state.getMessage(id);
            if (other != null && !PendingReturns.isBeingDeleted(other, returnFolder)) {
                state.putMessage(protection.takeOverFromCopy(other, returnFolder));
                return true;
            }
        }
        return false;
    }

    /** Rule 6: deletes each copy that was kept as the last of a group in which another message remains again. */
    private void deleteRedundantCopies(CopyGroup group) {
        new TreeMap<>(group.returnFoldersByDeletedCopy).forEach((copyId, returnFolder) -> {
            boolean isRemoved = group.removedCopyIds.contains(copyId);
            Message deleted = group.deletedCopiesById.get(copyId);
            if ((isRemoved || deleted != null) && protectRemainingMessage(group, copyId, returnFolder)) {
                group.returnFoldersByDeletedCopy.remove(copyId);
                recordDeletion(Objects.requireNonNull(state.getMessage(copyId)));
                if (deleted == null) {
                    removeMessage(copyId);
                } else if (state.hasFolder(deleted.folder())) {
                    state.putMessage(Objects.requireNonNull(state.getMessage(copyId))
                            .withFolder(deleted.folder())
                            .withFlags(deleted.flags()));
                }
            }
        });
    }

    void copy(Verb verb) {
        String destination = verb.getCopy().getDestination();
        for (int ordinal = 0; ordinal < verb.getMessagesCount(); ordinal++) {
            NamedMessage named = verb.getMessages(ordinal);
            Message source = loadOrReinstate(named);
            if (source != null) {
                Message copy = new Message(
                        Verbs.getCopyId(verb.getCopy(), position, ordinal),
                        source.emailId(),
                        destination,
                        source.flags(),
                        true,
                        0);
                state.putMessage(moveTo(useAsCopySource(source, named, copy), destination));
            }
        }
    }

    /** Rule 5: stores the source, and returns {@code copy} with what it inherits. */
    private Message useAsCopySource(Message loaded, NamedMessage named, Message copy) {
        Message source = protection.decideOpening(swapWithSpare(loaded, named, copy.folder()), named);
        Message result = protection.inheritFromSource(copy, source, clearRevertedForwarding(source, named));
        inheritCancelledCopy(copy.id(), copy.emailId(), named);
        boolean joinsGroup = marks.findCopyGroup(source.id()) != null
                && !DisposalFolders.contains(copy.folder(), version)
                && (copy.emailId().equals(source.emailId()) || named.getBodyShown());
        if (version.isAtLeast(RulesVersion.V3) && (joinsGroup || marks.returnFolders.containsKey(copy.id()))) {
            marks.addCopy(copy.id(), source.id());
            if (marks.isUpgraded(source.emailId())) {
                marks.upgradeEmail(copy.emailId());
            }
        }
        source = protection.recordCopy(source, named, copy.folder());
        if (rules.returnsAfterCopy(source, named, copy.folder())) {
            source = moveTo(source, named.getObservedFolder());
        }
        state.putMessage(source);
        return result;
    }

    void move(Verb verb) {
        String destination = verb.getMove().getDestination();
        for (NamedMessage named : verb.getMessagesList()) {
            Message message = loadOrReinstate(named);
            if (message == null) {
                continue;
            }
            boolean isDeletion = DisposalFolders.contains(destination, version);
            message = protection.decideOpening(swapWithSpare(message, named, destination), named);
            message = isDeletion ? guardSource(message, named) : message;
            if (isDeletion && skipsDeletion(message, named)) {
                marks.recordSkippedDeletion(message.withFolder(destination), named);
                state.putMessage(keepFromDeletion(message));
                continue;
            }
            if (isDeletion) {
                recordDeletion(message);
            }
            protection.assignReturnFolder(message.id(), message, clearRevertedForwarding(message, named), destination);
            state.putMessage(moveTo(message, rules.chooseMoveDestination(message, named, destination)));
        }
    }

    /** Rule 4: a forwarded verb sets a return folder where this timeline cannot be its live one, because a later Cutover can list it. */
    private NamedMessage clearRevertedForwarding(Message message, NamedMessage named) {
        return named.getUnderVersion3()
                        && (named.getInObservedFolder() || isReverted.test(state.getLastUndo()))
                        && !InteractionFlags.hasAny(
                                message, state.getLastUndo(), InteractionFlags.OPENED_WITH_RETIRED_UID)
                ? named.toBuilder().clearForwarded().build()
                : named;
    }

    void expunge(Verb verb) {
        removeMessages(verb, (message, _) -> rules.isExpunged(message.flags()) || releaseExpungedCopy(message));
    }

    /** Rule 7: passes the return folder of {@code copy}, which lacks \Deleted, to a remaining message. Returns false if it cannot. */
    private boolean releaseExpungedCopy(Message copy) {
        CopyGroup group = marks.findCopyGroup(copy.id());
        if (group == null
                || group.idsOfCancelledVerbs.contains(copy.id())
                || !marks.returnFolders.containsKey(copy.id())) {
            return false;
        }
        transferReturnFolder(copy);
        return !marks.returnFolders.containsKey(copy.id());
    }

    void purge(Verb verb) {
        removeMessages(verb, (message, named) -> {
            transferReturnFolder(message);
            return rules.isPurged(protection.isDisplaced(message, named));
        });
    }

    void createFolder(Verb verb) {
        ensureFolder(verb.getCreateFolder().getName());
    }

    void renameFolder(Verb verb) {
        RenameFolder rename = verb.getRenameFolder();
        if (!state.hasFolder(rename.getSource())) {
            ensureFolder(rename.getDestination());
        } else if (!state.hasFolder(rename.getDestination())) {
            state.renameFolder(rename.getSource(), rename.getDestination());
        } else if (!rename.getSource().equals(rename.getDestination())) {
            state.mergeFolder(rename.getSource(), rename.getDestination());
        }
        protection.clearReachedReturnFolders();
    }

    void deleteFolder(Verb verb) {
        DeleteFolder delete = verb.getDeleteFolder();
        removeMessages(verb, (message, named) -> !skipsDeletion(message, named));
        // Reinstating a message after the merge could create the deleted folder again.
        reinstateSurplusMessages();
        if (!delete.getPartial() && state.hasFolder(delete.getName())) {
            state.mergeFolder(delete.getName(), rules.getOrphanDestination());
            protection.clearReachedReturnFolders();
        }
    }

    void subscribe(Verb verb) {
        state.setSubscribed(verb.getSubscribe().getName(), verb.getSubscribe().getSubscribed());
    }

    void deleteMailbox() {
        state.setDeleted(true);
    }

    void cutOver(Verb verb) {
        Cutover cutover = verb.getCutover();
        RulesVersion cutoverVersion =
                RulesVersion.fromStoredNumber(cutover.getDiff().getRulesVersion());
        List<MessageId> listedIds = cutoverVersion == RulesVersion.V1
                ? List.copyOf(marks.returnFolders.keySet())
                : cutover.getDiff().getReturnFolderMessageIdsList().stream()
                        .map(MessageId::new)
                        .toList();
        boolean hasPendingReturns = cutoverVersion.isAtLeast(RulesVersion.V3);
        if (hasPendingReturns) {
            marks.pendingReturns.recordCutover(cutover.getUndo());
            listedIds.forEach(id -> marks.addPendingReturn(marks.pendingReturns, id, state));
            listedIds.forEach(id -> marks.addPendingReturnOfCancelledCopy(id, cutover.getUndo()));
        }
        boolean keepsReturnFolders = hasPendingReturns && isReverted.test(cutover.getUndo());
        for (int index = 0; index < listedIds.size(); index++) {
            MessageId id = listedIds.get(index);
            if (!keepsReturnFolders
                    && hasListedReturnFolder(id, cutover.getDiff(), index)
                    && (hasPendingReturns
                            || !marks.isUpgraded(
                                    Objects.requireNonNull(state.getMessage(id)).emailId()))) {
                marks.returnFolders.remove(id);
            }
        }
        cutover.getDiff().getChangesList().forEach(change -> retainOpening(change, cutover.getUndo()));
        state.setLastUndo(cutover.getUndo());
        marks.clearAtCutover();
        if (cutover.getHasNotice()) {
            state.putMessage(createNotice(position));
        }
    }

    /** Returns whether message {@code id} has the return folder that {@code diff} lists at {@code index}. Before version 3, any counts. */
    private boolean hasListedReturnFolder(MessageId id, MailboxDiff diff, int index) {
        String folder = marks.returnFolders.get(id);
        return folder != null
                && (diff.getReturnFoldersCount() == 0
                        || folder.equals(diff.getReturnFolders(diff.getReturnFolderIndexes(index))));
    }

    /** Gives a moved message the opening that {@code change} records, if it was opened on this timeline too. */
    private void retainOpening(ChangeRecord change, long undo) {
        Message message = change.getAfter().getInteractionFlags() == 0
                ? null
                : state.getMessage(new MessageId(change.getMessageId()));
        if (message != null && InteractionFlags.hasAny(message, state.getLastUndo(), InteractionFlags.OPENED)) {
            state.putMessage(InteractionFlags.add(message, undo, InteractionFlags.OPENED_WITH_RETIRED_UID));
        }
    }

    void followUp(Verb verb) {
        if (verb.getFollowUp().getReplacedMessageId() != 0) {
            MessageId replacedId = new MessageId(verb.getFollowUp().getReplacedMessageId());
            if (state.getMessage(replacedId) != null) {
                removeMessage(replacedId);
            }
        }
        state.putMessage(createNotice(position));
    }

    /** Removes each named message that exists and satisfies {@code isRemoved}, and keeps the others. */
    private void removeMessages(Verb verb, BiPredicate<Message, NamedMessage> isRemoved) {
        for (NamedMessage named : verb.getMessagesList()) {
            MessageId id = new MessageId(named.getMessageId());
            Message message = loadMessage(named);
            if (message == null) {
                marks.removeSurplus(id);
                continue;
            }
            message = protection.decideOpening(message, named);
            if (isRemoved.test(message, named)) {
                if (!hasOverridingPendingReturn(message, named)) {
                    removeMessage(id);
                    recordDeletion(message);
                    continue;
                }
                message = applyPendingReturn(message);
            }
            state.putMessage(keepFromDeletion(Verbs.isClientVerb(verb) ? message.withClientObserved() : message));
            marks.recordRefusedRemoval(id);
            listener.onRemovalRefused(id);
        }
    }

    private boolean hasOverridingPendingReturn(Message message, NamedMessage named) {
        return named.getLastInGroup()
                && PendingReturns.overridesRemoval(marks.pendingReturns.getEntry(message.id()), message.folder())
                && isLastInGroup(message, named);
    }

    /** Returns whether {@code message}, which was the last of its group live, is the last on this timeline too. */
    private boolean isLastInGroup(Message message, NamedMessage named) {
        PendingReturn entry = marks.pendingReturns.getEntry(message.id());
        return Stream.concat(
                        named.getDeletedGroupMessageIdsList().stream().map(MessageId::new),
                        marks.streamOtherKeptCopyIds(message.id()))
                .map(state::getMessage)
                .allMatch(other -> other == null || PendingReturns.isBeingDeleted(other, entry.getFolder()));
    }

    /** Does what the shard would have logged instead of the removal, had this timeline been live. */
    private Message applyPendingReturn(Message message) {
        String folder = marks.pendingReturns.getEntry(message.id()).getFolder();
        marks.pendingReturns.clearFolder(message.id());
        marks.returnFolders.remove(message.id());
        return message.withFolder(state.hasFolder(folder) ? folder : FolderNames.INBOX)
                .withFlags(Flags.remove(message.flags(), PendingReturns.CLEARED_FLAGS));
    }

    private void removeMessage(MessageId id) {
        state.removeMessage(id);
        marks.returnFolders.remove(id);
    }

    private @Nullable Message loadMessage(NamedMessage named) {
        MessageId id = new MessageId(named.getMessageId());
        selectVersion(new EmailId(named.getEmailId()));
        if (version == RulesVersion.V1) {
            marks.returnFolders.remove(id);
        }
        return state.getMessage(id);
    }

    /** Rule 2: returns the named message, marked as observed by a client. The caller stores it. */
    private @Nullable Message loadOrReinstate(NamedMessage named) {
        MessageId id = new MessageId(named.getMessageId());
        Message message = loadMessage(named);
        if (message != null) {
            return message.withClientObserved();
        }
        if (!rules.reinstatesMissingMessage()) {
            return null;
        }
        String folder = marks.removeSurplus(id) || namedSecondMessageIds.contains(id)
                ? prepareDestination(named.getObservedFolder())
                : FolderNames.JUNK;
        EmailId emailId = new EmailId(named.getEmailId());
        state.setDiscarded(emailId, false);
        listener.onReinstated(id);
        return new Message(id, emailId, folder, Flags.NONE, true, 0);
    }

    private void recordDeletion(Message message) {
        if (marks.hasReinstatable(message.emailId())) {
            deletedEmailIds.add(message.emailId());
        }
    }

    /** Rule 2: a user who deleted one of an email's messages may have relied on the others. */
    private void reinstateSurplusMessages() {
        for (EmailId emailId : deletedEmailIds) {
            selectVersion(emailId);
            for (ReplayMarks.Surplus surplus : marks.removeAllSurplus(emailId)) {
                if (!surplus.isAbsentLive()) {
                    reinstateUnnamed(surplus.id(), emailId, surplus.folder());
                }
            }
            if (version.isAtLeast(RulesVersion.V3)) {
                marks.removeAllFallbacks(emailId)
                        .forEach(fallback -> reinstateUnnamed(fallback.id(), fallback.emailId(), fallback.folder()));
            }
        }
        deletedEmailIds.clear();
    }

    private void reinstateUnnamed(MessageId id, EmailId emailId, String folder) {
        state.putMessage(new Message(id, emailId, prepareDestination(folder), Flags.NONE, false, 0));
        listener.onReinstated(id);
    }

    /** Rules 6, 7 and 10: reverses the steps that led up to a deletion which does not take effect. */
    private Message keepFromDeletion(Message message) {
        String returnFolder = marks.returnFolders.remove(message.id());
        return protection.removeGainedSeen(returnFolder == null ? message : moveTo(message, returnFolder));
    }

    private Message moveTo(Message message, String destination) {
        return message.withFolder(prepareDestination(destination));
    }

    private String prepareDestination(String destination) {
        String folder = rules.resolveDestination(destination, state);
        ensureFolder(folder);
        return folder;
    }

    private void ensureFolder(String name) {
        if (!state.hasFolder(name)) {
            state.createFolder(name);
        }
    }
}
