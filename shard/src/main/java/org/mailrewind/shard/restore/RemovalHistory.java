package org.mailrewind.shard.restore;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredMailbox;

/** What one pass over a mailbox's retained history says of its removed messages and folders. */
final class RemovalHistory {
    /** Covers an entry here, and those that a selection makes for it. */
    private static final int ENTRY_SIZE_BYTES = 600;

    /** Follows the renames of a folder. */
    static final class FolderName {
        String value;

        FolderName(String value) {
            this.value = value;
        }
    }

    /** @param flags without \Deleted */
    record RemovedMessage(EmailId emailId, FolderName folder, FlagSet flags, Removal removal) {}

    /** Oldest first. */
    final List<RemovedMessage> messages = new ArrayList<>();

    /** The emails that the restore with {@code operationId} has already brought back. */
    final LongList restoredEmailIds = new LongArrayList();

    private final StoredMailbox mailbox;
    private final MemoryMeter memory;
    private final long sinceMs;
    private final long operationId;
    private final Map<String, FolderName> namesByValue = new HashMap<>();
    private final Map<String, Removal> deletionsByFolder = new TreeMap<>();
    private final Set<String> recreatedFolders = new HashSet<>();
    private final Map<EmailId, EmailId> firstIdsByEmail = new HashMap<>();
    private final Long2LongMap importIdsByEmail = new Long2LongOpenHashMap();
    private final NavigableSet<Long> undos = new TreeSet<>();
    private final Set<Long> cancelledOperations = new HashSet<>();

    /** @param sinceMs earlier removals are omitted, which bounds the memory */
    RemovalHistory(StoredMailbox mailbox, long sinceMs, long operationId, MemoryMeter memory) {
        this.operationId = operationId;
        this.sinceMs = sinceMs;
        this.mailbox = mailbox;
        this.memory = memory;
        try (HistoryCursor history =
                mailbox.getHistory().openOutlines(mailbox.getHorizon().position())) {
            history.forEachRemaining(this::visitRecord);
        }
        collectCancelledOperations();
    }

    /** Returns the last deletion of each folder that has not returned, by name. */
    Map<String, Removal> listDeletedFolders() {
        Map<String, Removal> deletions = new TreeMap<>(deletionsByFolder);
        deletions.keySet().removeAll(recreatedFolders);
        return deletions;
    }

    /** Returns the first email of the chain of Append sources that leads to {@code id}, or {@code id} itself. */
    EmailId getFirstId(EmailId id) {
        return firstIdsByEmail.getOrDefault(id, id);
    }

    /** Returns the emails that were appended with a source. */
    Set<EmailId> getLinkedIds() {
        return firstIdsByEmail.keySet();
    }

    boolean isImportCancelled(EmailId id) {
        return cancelledOperations.contains(importIdsByEmail.get(id.value()));
    }

    private void visitRecord(HistoryRecord record) {
        Verb verb = record.getVerb();
        if (Verbs.isRemoval(verb) && record.getTimeMs() >= sinceMs) {
            visitRemoval(record);
        } else if (verb.hasAppend() && record.getOperationId() != 0) {
            memory.accept(4 * Long.BYTES);
            importIdsByEmail.put(record.getPosition(), record.getOperationId());
        } else if (verb.hasAppend() && FamilyVerb.hasSource(verb)) {
            memory.accept(ENTRY_SIZE_BYTES);
            firstIdsByEmail.put(
                    new EmailId(record.getPosition()),
                    getFirstId(new EmailId(verb.getMessages(0).getEmailId())));
        } else if (verb.hasRestore() && record.getOperationId() == operationId) {
            memory.accept(2L * Long.BYTES * verb.getRestore().getMessagesCount());
            verb.getRestore().getMessagesList().forEach(message -> restoredEmailIds.add(message.getEmailId()));
        } else if (verb.hasCutover()) {
            undos.add(verb.getCutover().getUndo());
        }
        mailbox.getHistory().visitLayoutEvents(record, event -> visitLayoutEvent(event, verb));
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
            if (!images.hasAfter() && !images.getUnchanged() && !Flags.hasKeyword(flags, Flags.UNDO_NOTICE_KEYWORD)) {
                memory.accept(ENTRY_SIZE_BYTES + Flags.estimateKeywordBytes(flags));
                FolderName folder =
                        namesByValue.computeIfAbsent(images.getBefore().getFolder(), FolderName::new);
                messages.add(new RemovedMessage(new EmailId(images.getEmailId()), folder, flags, removal));
            }
        }
        if (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial()) {
            memory.accept(ENTRY_SIZE_BYTES + verb.getSerializedSize() / (1 + verb.getMessagesCount()));
            deletionsByFolder.put(verb.getDeleteFolder().getName(), removal);
            recreatedFolders.remove(verb.getDeleteFolder().getName());
        }
    }

    private void visitLayoutEvent(LayoutEvent event, Verb verb) {
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> recreatedFolders.add(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> {
                namesByValue.remove(event.getName());
                if (verb.hasCutover()) {
                    recreatedFolders.remove(event.getName());
                }
            }
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> {
                recreatedFolders.add(event.getNewName());
                FolderName name = namesByValue.remove(event.getName());
                if (name != null) {
                    name.value = event.getNewName();
                    namesByValue.put(name.value, name);
                }
            }
            default -> {}
        }
    }

    /** The horizon crosses an undo only whole, so the Cutover and the repair outlast each verb that they cancel. */
    private void collectCancelledOperations() {
        Set<Long> revertedUndos = new HashSet<>();
        for (long undo : undos.reversed()) {
            if (!revertedUndos.contains(undo)) {
                Repair repair =
                        UndoRows.getAppliedRepair(mailbox.getShard(), undo).getRepair();
                revertedUndos.addAll(repair.getRevertedUndosList());
                cancelledOperations.addAll(repair.getCancelledOperationsList());
            }
        }
    }
}
