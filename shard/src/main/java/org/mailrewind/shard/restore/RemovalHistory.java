package org.mailrewind.shard.restore;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.model.Address;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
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
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.plan.ActiveRepairs;
import org.mailrewind.replay.plan.ActiveRepairs.BoundedRepair;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.restore.FolderTimeline.FolderName;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.StageRanges;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredMailbox;

/** The removals of one {@link EmailWindow} that no repair in force has cancelled or overridden, from one pass over the history. */
final class RemovalHistory {
    /** Covers an entry here, and those that a selection makes for it. */
    static final int ENTRY_SIZE_BYTES = 600;

    private static final int ID_ENTRY_SIZE_BYTES = 64;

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

    /** One message of a Restore that is in force. */
    record Restoration(EmailId emailId, long position, long operationId, FolderName folder) {}

    /** The folder of a message without the cancelled Move that the Cutover at {@code endPosition} takes back. */
    private record MoveSource(FolderName folder, long endPosition) {}

    /** Oldest first. */
    final List<RemovedMessage> messages = new ArrayList<>();

    final List<Restoration> restorations = new ArrayList<>();
    final FolderTimeline folders;

    private final StoredMailbox mailbox;
    private final EmailWindow window;
    private final MemoryMeter memory;
    private final long sinceMs;
    private final List<BoundedRepair> appliedRepairs = new ArrayList<>(0);
    private final ActiveRepairs repairs;
    private final RecordOutline outline = new RecordOutline();
    private final LongSet cancelledImportIds = new LongOpenHashSet(0);
    private final Long2LongMap arrivalsByMessage = new Long2LongOpenHashMap(0);

    private final Long2ObjectMap<MoveSource> sourcesByMessage = new Long2ObjectOpenHashMap<>(0);

    /** The last Cutover in force that restored each message. */
    private final Long2LongMap cutoverPositionsByMessage = new Long2LongOpenHashMap(0);

    /** @param sinceMs earlier removals are omitted */
    RemovalHistory(StoredMailbox mailbox, Address address, EmailWindow window, long sinceMs, MemoryMeter memory) {
        this.mailbox = mailbox;
        this.window = window;
        this.sinceMs = sinceMs;
        this.memory = memory;
        folders = new FolderTimeline(memory);
        long horizonPosition = mailbox.getHorizon().position();
        // The horizon crosses an undo only whole, so the Cutover and the repair outlast each verb that they cancel.
        mailbox.getHistory().visitLayoutEntries(horizonPosition, entry -> addRepair(entry, address), _ -> {});
        repairs = new ActiveRepairs(appliedRepairs);
        try (HistoryCursor history = mailbox.getHistory().openOutlines(horizonPosition)) {
            history.forEachRemaining(this::visitRecord);
        }
        messages.removeIf(message -> cutoverPositionsByMessage.get(message.messageId())
                > message.removal().getPosition());
    }

    private void addRepair(HistoryRecord entry, Address address) {
        if (entry.getVerb().hasCutover()) {
            ResolvedRepair repair = UndoRows.getAppliedRepair(
                    mailbox.getShard(), entry.getVerb().getCutover().getUndo());
            appliedRepairs.add(new BoundedRepair(
                    ShardPlan.toRepair(StageRanges.restrictToMailbox(repair, address)), entry.getPosition()));
        }
    }

    private void visitRecord(HistoryRecord record) {
        Verb verb = record.getVerb();
        long cutoverPosition = findCancellingCutover(record);
        if (verb.hasCutover()) {
            if (!repairs.isReverted(verb.getCutover().getUndo())) {
                mailbox.getHistory().visitChanges(record, change -> visitChange(change, record.getPosition()));
            }
            mailbox.getHistory().visitLayoutEvents(record, folders::followCutoverEvent);
            folders.removeAliases(record.getPosition());
        } else if (cutoverPosition != 0) {
            if (verb.hasAppend() && record.getOperationId() != 0 && window.isRelevant(record.getPosition())) {
                memory.accept(ID_ENTRY_SIZE_BYTES);
                cancelledImportIds.add(record.getPosition());
            }
            if (verb.hasMove()) {
                visitCancelledMove(record, cutoverPosition);
            }
            mailbox.getHistory()
                    .visitLayoutEvents(record, event -> folders.followCancelledEvent(event, cutoverPosition));
        } else {
            if (Verbs.isRemoval(verb) && record.getTimeMs() >= sinceMs) {
                visitRemoval(record);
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

    private void visitCancelledMove(HistoryRecord record, long cutoverPosition) {
        for (NamedMessage named : record.getVerb().getMessagesList()) {
            if (window.isRelevant(named.getEmailId())) {
                FolderName folder = findFolder(named.getMessageId(), named.getObservedFolder(), record.getPosition());
                if (sourcesByMessage.put(named.getMessageId(), new MoveSource(folder, cutoverPosition)) == null) {
                    memory.accept(ID_ENTRY_SIZE_BYTES);
                }
            }
        }
    }

    /** Returns the folder, without cancelled verbs, of a message that is live in {@code liveName} at {@code position}. */
    private FolderName findFolder(long messageId, String liveName, long position) {
        MoveSource source = sourcesByMessage.get(messageId);
        return source != null && position < source.endPosition() ? source.folder() : folders.getFolder(liveName);
    }

    /** Returns the position of the first Cutover in force that cancels {@code record}, or zero. */
    private long findCancellingCutover(HistoryRecord record) {
        if (appliedRepairs.isEmpty() || !Verbs.isCancellable(record.getVerb())) {
            return 0;
        }
        byte[] bytes = record.toByteArray();
        return repairs.findCancellingCutover(outline.read(bytes, 0, bytes.length));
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
        for (RestoredMessage message : record.getVerb().getRestore().getMessagesList()) {
            if (window.isRelevant(message.getEmailId())) {
                memory.accept(2L * ID_ENTRY_SIZE_BYTES);
                restorations.add(new Restoration(
                        new EmailId(message.getEmailId()),
                        record.getPosition(),
                        record.getOperationId(),
                        folders.getFolder(record.getVerb().getRestore().getDestination())));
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
                    && window.isRelevant(images.getEmailId())) {
                memory.accept(ENTRY_SIZE_BYTES + Flags.estimateKeywordBytes(flags));
                messages.add(new RemovedMessage(
                        images.getMessageId(),
                        new EmailId(images.getEmailId()),
                        findFolder(images.getMessageId(), images.getBefore().getFolder(), record.getPosition()),
                        flags,
                        removal,
                        arrivalsByMessage.getOrDefault(images.getMessageId(), images.getMessageId()),
                        verb.hasDeleteFolder()
                                && !Flags.hasAny(images.getBefore().getFlags(), Flags.DELETED)));
            }
        }
        if (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial()) {
            memory.accept(ENTRY_SIZE_BYTES);
            folders.addDeletion(verb.getDeleteFolder().getName(), removal);
        }
    }
}
