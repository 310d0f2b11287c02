package org.mailrewind.shard.restore;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedCollection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.restore.FolderTimeline.FolderName;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;

/** The removals of one {@link EmailWindow} that no repair in force has cancelled or overridden, from one pass over the history. */
final class RemovalHistory {
    /** Covers an entry here, and those that a selection makes for it. */
    static final int ENTRY_SIZE_BYTES = 600;

    private static final int ID_ENTRY_SIZE_BYTES = 64;
    private static final int DISCARD_MARK_SIZE_BYTES = 32;

    /**
     * @param flags without \Deleted
     * @param arrival orders the messages of a folder as their UIDs did
     * @param isOfDeletedFolder whether the deletion of its folder removed it, and it lacked \Deleted
     */
    record RemovedMessage(
            long messageId,
            EmailId emailId,
            FolderName folder,
            FlagSet flags,
            Removal removal,
            long arrival,
            boolean isOfDeletedFolder) {}

    /** One message of a Restore that is in force. {@code destination} is the name that {@code folder} had then. */
    record Restoration(EmailId emailId, long position, long operationId, FolderName folder, String destination) {}

    /** The folder of a message without the cancelled transfer that the Cutover at {@code endPosition} takes back. */
    private record MoveSource(FolderName folder, long endPosition) {}

    /** Of the removals that agree in this, a selection needs only the last. */
    private record RemovalKey(
            long emailId,
            FolderName folder,
            boolean isOfDeletedFolder,
            boolean isPurge,
            boolean isInRange,
            boolean isLate) {}

    /** Oldest first. */
    final SequencedCollection<RemovedMessage> messages;

    final List<Restoration> restorations = new ArrayList<>();
    final FolderTimeline folders;

    private final StoredMailbox mailbox;
    private final EmailWindow window;
    private final MemoryMeter memory;
    private final RestoreRequest request;
    private final long endPosition;
    private final AppliedRepairs repairs;
    private final LinkedHashMap<RemovalKey, RemovedMessage> messagesByKey = new LinkedHashMap<>();
    private final LongSet cancelledImportIds = new LongOpenHashSet(0);
    private final Long2LongMap arrivalsByMessage = new Long2LongOpenHashMap(0);

    private final Long2ObjectMap<MoveSource> sourcesByMessage = new Long2ObjectOpenHashMap<>(0);

    /** By email, the Cutover that cancels its Append, unless that copied a source unaltered. */
    private final Long2LongMap uploadCutoversByEmail = new Long2LongOpenHashMap(0);

    /** The emails that a verb in force has named other than to remove them. An undo keeps such an email in Junk. */
    private final LongSet usedEmailIds = new LongOpenHashSet(0);

    /** The messages of an email that a client has moved before a Cutover. */
    private final LongSet movedMessageIds = new LongOpenHashSet(0);

    /** The emails that a client has moved or copied before a Cutover. */
    private final LongSet transferredEmailIds = new LongOpenHashSet(0);

    /** The messages that a Restore has created of other emails than those. */
    private final LongSet restoredMessageIds = new LongOpenHashSet(0);

    private @Nullable LongSet cancelledRemovalHashes;

    /** By Cutover position and email, the discard marks that the Cutover changed. Read on demand. */
    private final Long2ObjectMap<Long2ObjectMap<Boolean>> discardMarksByCutover = new Long2ObjectOpenHashMap<>(0);

    /** The last Cutover in force that restored each message. */
    private final Long2LongMap cutoverPositionsByMessage = new Long2LongOpenHashMap(0);

    /** @param endPosition see {@link RestoreSelection} */
    RemovalHistory(
            StoredMailbox mailbox,
            AppliedRepairs repairs,
            EmailWindow window,
            RestoreRequest request,
            long endPosition,
            MemoryMeter memory) {
        this.mailbox = mailbox;
        this.repairs = repairs;
        this.window = window;
        this.request = request;
        this.endPosition = endPosition;
        this.memory = memory;
        folders = new FolderTimeline(memory);
        for (long position : repairs.listCutoversInForce()) {
            try (HistoryCursor history = mailbox.getHistory().openOutlines(position - 1)) {
                mailbox.getHistory().visitChanges(history.next(), change -> visitChange(change, position));
            }
        }
        visitHistory(this::visitRecord);
        messages = messagesByKey.sequencedValues();
    }

    private void visitHistory(Consumer<HistoryRecord> visitor) {
        try (HistoryCursor history =
                mailbox.getHistory().openOutlines(mailbox.getHorizon().position())) {
            history.forEachRemaining(visitor);
        }
    }

    private void visitRecord(HistoryRecord record) {
        Verb verb = record.getVerb();
        long cutoverPosition = repairs.findCancellingCutover(record);
        if (verb.hasCutover()) {
            mailbox.getHistory().visitLayoutEvents(record, folders::followCutoverEvent);
            folders.removeAliases(record.getPosition());
        } else if (cutoverPosition != 0) {
            if (verb.hasAppend() && record.getOperationId() != 0 && window.isRelevant(record.getPosition())) {
                memory.accept(ID_ENTRY_SIZE_BYTES);
                cancelledImportIds.add(record.getPosition());
            }
            if (verb.hasMove() || verb.hasCopy()) {
                visitCancelledTransfer(record, cutoverPosition);
            } else if (verb.hasAppend() && record.getOperationId() == 0 && window.isRelevant(record.getPosition())) {
                visitCancelledUpload(record, cutoverPosition);
            }
            mailbox.getHistory()
                    .visitLayoutEvents(record, event -> folders.followCancelledEvent(event, cutoverPosition));
        } else {
            if (Verbs.isRemoval(verb) && record.getTimeMs() >= request.getSinceMs()) {
                visitRemoval(record);
            }
            if (repairs.hasLaterCutover(record.getPosition())) {
                visitUse(verb);
            }
            mailbox.getHistory().visitLayoutEvents(record, folders::followEvent);
            for (int index = 0; verb.hasMove() && index < verb.getMessagesCount(); index++) {
                sourcesByMessage.remove(verb.getMessages(index).getMessageId());
                if (window.contains(verb.getMessages(index).getEmailId())) {
                    putEntry(
                            arrivalsByMessage,
                            verb.getMessages(index).getMessageId(),
                            MessageId.of(record.getPosition(), index).value());
                }
            }
            if (HistoryRecords.isImportConfirmation(record)) {
                verb.getMessagesList().forEach(named -> cancelledImportIds.remove(named.getEmailId()));
            }
            visitRestore(record);
        }
    }

    private void visitCancelledUpload(HistoryRecord record, long cutoverPosition) {
        EmailId emailId = new EmailId(record.getPosition());
        for (NamedMessage source : record.getVerb().getMessagesList()) {
            EmailId sourceId = new EmailId(source.getEmailId());
            if (mailbox.getEmails().find(emailId) != null
                    && mailbox.getEmails().find(sourceId) != null
                    && new FamilyFinder(mailbox).haveEqualContent(emailId, sourceId)) {
                visitCancelledTransfer(record, cutoverPosition);
                return;
            }
            // The user's deletion of an altered copy can have reached its source, so the copy is never omitted.
            memory.accept(usedEmailIds.add(emailId.value()) ? ID_ENTRY_SIZE_BYTES : 0);
        }
        putEntry(uploadCutoversByEmail, emailId.value(), cutoverPosition);
    }

    /** A cancelled copy or upload stands for its source, whose own removal may be cancelled too. */
    private void visitCancelledTransfer(HistoryRecord record, long cutoverPosition) {
        Verb verb = record.getVerb();
        for (int index = 0; index < verb.getMessagesCount(); index++) {
            NamedMessage named = verb.getMessages(index);
            if (window.isRelevant(verb.hasAppend() ? record.getPosition() : named.getEmailId())) {
                long resultId = verb.hasMove()
                        ? named.getMessageId()
                        : verb.hasCopy()
                                ? Verbs.getCopyId(verb.getCopy(), record.getPosition(), index)
                                        .value()
                                : MessageId.of(record.getPosition(), 0).value();
                FolderName folder = findFolder(named.getMessageId(), named.getObservedFolder(), record.getPosition());
                if (sourcesByMessage.put(resultId, new MoveSource(folder, cutoverPosition)) == null) {
                    memory.accept(ID_ENTRY_SIZE_BYTES);
                }
            }
        }
    }

    private void visitUse(Verb verb) {
        if (Verbs.isRemoval(verb) || Verbs.addsAny(verb.getSetFlags(), Flags.DELETED)) {
            return;
        }
        for (NamedMessage named : verb.getMessagesList()) {
            if (window.isRelevant(named.getEmailId())) {
                memory.accept(usedEmailIds.add(named.getEmailId()) ? ID_ENTRY_SIZE_BYTES : 0);
                memory.accept(verb.hasMove() && movedMessageIds.add(named.getMessageId()) ? ID_ENTRY_SIZE_BYTES : 0);
                boolean isTransfer = verb.hasMove() || verb.hasCopy();
                memory.accept(isTransfer && transferredEmailIds.add(named.getEmailId()) ? ID_ENTRY_SIZE_BYTES : 0);
            }
        }
    }

    /**
     * Returns the folder from which the repaired timeline has lost the message. It is null if that timeline never has the email,
     * which the user has only deleted.
     */
    private @Nullable FolderName findRepairedFolder(MessageImages images, long position) {
        long emailId = images.getEmailId();
        FolderName folder = findFolder(images.getMessageId(), images.getBefore().getFolder(), position);
        boolean isCancelledUpload = position < uploadCutoversByEmail.get(emailId);
        if (!isCancelledUpload && !isDiscardedAfter(emailId, position)) {
            return folder;
        }
        if (emailId > mailbox.getHorizon().position()
                && !usedEmailIds.contains(emailId)
                && !(isCancelledUpload && mayReplaceOriginal(emailId))) {
            return null;
        }
        boolean isPlacedByUser = movedMessageIds.contains(images.getMessageId())
                || (new MessageId(images.getMessageId()).getPosition() != emailId
                        && !restoredMessageIds.contains(images.getMessageId())
                        && !sourcesByMessage.containsKey(images.getMessageId()));
        return isPlacedByUser ? folder : folders.getFolder(FolderNames.JUNK);
    }

    /**
     * Returns whether the email is discarded now, and was not at {@code position}. Every Cutover updates the mark in the email's
     * row, also without a live message, and records each change of it.
     */
    private boolean isDiscardedAfter(long emailId, long position) {
        StoredEmail email =
                repairs.hasLaterCutover(position) ? mailbox.getEmails().find(new EmailId(emailId)) : null;
        if (email == null || !email.usage().discarded()) {
            return false;
        }
        for (long cutoverPosition : repairs.listCutoversAfter(position)) {
            Long2ObjectMap<Boolean> marksByEmail =
                    discardMarksByCutover.computeIfAbsent(cutoverPosition, this::readDiscardMarks);
            Boolean isDiscarded = marksByEmail.get(emailId);
            if (isDiscarded != null) {
                return isDiscarded;
            }
        }
        return false;
    }

    private Long2ObjectMap<Boolean> readDiscardMarks(long cutoverPosition) {
        Long2ObjectMap<Boolean> marksByEmail = new Long2ObjectOpenHashMap<>(0);
        try (HistoryCursor history = mailbox.getHistory().openOutlines(cutoverPosition - 1)) {
            mailbox.getHistory().visitDiffPieces(history.next(), piece -> {
                putDiscardMarks(marksByEmail, piece.getDiscardedEmailsList(), true);
                putDiscardMarks(marksByEmail, piece.getUndiscardedEmailsList(), false);
            });
        }
        return marksByEmail;
    }

    private void putDiscardMarks(Long2ObjectMap<Boolean> marksByEmail, List<Long> emailIds, boolean isDiscarded) {
        for (long emailId : emailIds) {
            if (window.isRelevant(emailId)) {
                memory.accept(DISCARD_MARK_SIZE_BYTES);
                marksByEmail.put(emailId, Boolean.valueOf(isDiscarded));
            }
        }
    }

    /** The user's deletion of an upload can have reached an original, which has no removal in force and so would not return. */
    private boolean mayReplaceOriginal(long emailId) {
        if (cancelledRemovalHashes == null) {
            LongSet hashes = new LongOpenHashSet();
            visitHistory(record -> {
                if (Verbs.isRemoval(record.getVerb()) && repairs.findCancellingCutover(record) != 0) {
                    for (MessageImages images : record.getImagesList()) {
                        memory.accept(hashes.add(window.findMessageIdHash(images.getEmailId())) ? 2 * Long.BYTES : 0);
                    }
                }
            });
            cancelledRemovalHashes = hashes;
        }
        return cancelledRemovalHashes.contains(window.findMessageIdHash(emailId));
    }

    /** Returns the folder, without cancelled verbs, of a message that is live in {@code liveName} at {@code position}. */
    private FolderName findFolder(long messageId, String liveName, long position) {
        MoveSource source = sourcesByMessage.get(messageId);
        return source != null && position < source.endPosition() ? source.folder() : folders.getFolder(liveName);
    }

    private void visitChange(ChangeRecord change, long position) {
        if (change.getKind() == ChangeKind.CHANGE_KIND_RESTORED && window.isRelevant(change.getEmailId())) {
            putEntry(cutoverPositionsByMessage, change.getMessageId(), position);
        }
    }

    private void putEntry(Long2LongMap valuesByMessage, long messageId, long value) {
        if (valuesByMessage.put(messageId, value) == 0) {
            memory.accept(ID_ENTRY_SIZE_BYTES);
        }
    }

    private void visitRestore(HistoryRecord record) {
        for (int ordinal = 0; ordinal < record.getVerb().getRestore().getMessagesCount(); ordinal++) {
            RestoredMessage message = record.getVerb().getRestore().getMessages(ordinal);
            if (window.isRelevant(message.getEmailId())) {
                if (repairs.hasLaterCutover(record.getPosition())
                        && !transferredEmailIds.contains(message.getEmailId())) {
                    memory.accept(ID_ENTRY_SIZE_BYTES);
                    restoredMessageIds.add(
                            MessageId.of(record.getPosition(), ordinal).value());
                }
                memory.accept(2L * ID_ENTRY_SIZE_BYTES);
                restorations.add(new Restoration(
                        new EmailId(message.getEmailId()),
                        record.getPosition(),
                        record.getOperationId(),
                        folders.getFolder(record.getVerb().getRestore().getDestination()),
                        record.getVerb().getRestore().getDestination()));
            }
        }
    }

    private void visitRemoval(HistoryRecord record) {
        Verb verb = record.getVerb();
        Removal removal = Removal.newBuilder()
                .setPosition(record.getPosition())
                .setTimeMs(record.getTimeMs())
                .setVerb(Verbs.getName(verb))
                .setClientAddress(ClientAddresses.format(record.getClientAddress()))
                .setOperationId(record.getOperationId())
                .build();
        for (MessageImages images : record.getImagesList()) {
            FlagSet flags = Flags.remove(images.getBefore().getFlags(), Flags.of(Flags.DELETED));
            if (!images.hasAfter()
                    && !images.getUnchanged()
                    && !Flags.hasKeyword(flags, Flags.UNDO_NOTICE_KEYWORD)
                    && !cancelledImportIds.contains(images.getEmailId())
                    && cutoverPositionsByMessage.get(images.getMessageId()) <= record.getPosition()
                    && window.isRelevant(images.getEmailId())) {
                addMessage(images, flags, removal, verb.hasDeleteFolder());
            }
        }
        if (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial()) {
            memory.accept(ENTRY_SIZE_BYTES);
            folders.addDeletion(verb.getDeleteFolder().getName(), removal);
        }
    }

    private void addMessage(MessageImages images, FlagSet flags, Removal removal, boolean isFolderDeletion) {
        FolderName folder = findRepairedFolder(images, removal.getPosition());
        if (folder == null) {
            return;
        }
        RemovedMessage message = new RemovedMessage(
                images.getMessageId(),
                new EmailId(images.getEmailId()),
                folder,
                flags,
                removal,
                arrivalsByMessage.getOrDefault(images.getMessageId(), images.getMessageId()),
                isFolderDeletion
                        && !Flags.hasAny(images.getBefore().getFlags(), Flags.DELETED)
                        && !folder.value.equals(FolderNames.JUNK));
        RemovalKey key = new RemovalKey(
                images.getEmailId(),
                folder,
                message.isOfDeletedFolder(),
                removal.getOperationId() != 0,
                !request.hasUntilMs() || removal.getTimeMs() <= request.getUntilMs(),
                removal.getPosition() > endPosition);
        RemovedMessage replaced = messagesByKey.putLast(key, message);
        memory.accept(Flags.estimateKeywordBytes(flags)
                + (replaced == null ? ENTRY_SIZE_BYTES : -Flags.estimateKeywordBytes(replaced.flags())));
    }
}
