package org.mailrewind.store.cutover;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderTable;
import org.mailrewind.store.FormerFolders;
import org.mailrewind.store.MailboxHead;
import org.mailrewind.store.StoredMailbox;

/** What a cutover does to a mailbox's folders and subscriptions. */
final class CutoverFolders {
    /** The folder ids and UIDVALIDITY values that a staged cutover leaves to live writes. */
    private static final int RESERVED_FOLDER_COUNT = 4096;

    private final boolean isStaged;
    private final long timeMs;
    private final Map<Long, FolderDelta> deltas = new LinkedHashMap<>();
    private final Map<String, Long> newFolderIds = new HashMap<>();
    private final Map<Long, String> newFolderNames = new HashMap<>();
    private final Map<String, Long> destinationIds = new HashMap<>();
    private long firstNewFolderId;
    private long reservedUidValidity;

    CutoverFolders(boolean isStaged, long timeMs) {
        this.isStaged = isStaged;
        this.timeMs = timeMs;
    }

    /** Returns the id of the folder that has {@code name} after the cutover. */
    long resolveDestination(StoredMailbox mailbox, String name) {
        long folderId = resolveName(mailbox, name);
        if (isStaged) {
            destinationIds.put(name, folderId);
        }
        return folderId;
    }

    /** Returns whether {@link #resolveDestination} now gives another result for any name than it last did. */
    boolean removeStaleDestinations(StoredMailbox mailbox) {
        return destinationIds.entrySet().removeIf(entry -> resolveName(mailbox, entry.getKey()) != entry.getValue());
    }

    FolderDelta getDelta(StoredMailbox mailbox, long folderId) {
        FolderDelta delta = deltas.get(folderId);
        if (delta == null) {
            Folder folder = findBaseFolder(mailbox, folderId);
            delta = new FolderDelta(folder != null ? folder : new Folder(folderId, "", 0), isStaged);
            deltas.put(folderId, delta);
        }
        return delta;
    }

    /** Returns whether live writes have reached a folder id, UID or MODSEQ of the staged rows. */
    boolean isOvertakenBy(StoredMailbox mailbox) {
        if (!newFolderIds.isEmpty() && mailbox.head.nextFolderId > firstNewFolderId) {
            return true;
        }
        return deltas.entrySet().stream().anyMatch(entry -> {
            Folder folder = findBaseFolder(mailbox, entry.getKey());
            return folder != null && entry.getValue().isOvertakenBy(folder);
        });
    }

    /** Returns the folder whose UIDs and MODSEQs the cutover continues under {@code folderId}, or null. */
    private @Nullable Folder findBaseFolder(StoredMailbox mailbox, long folderId) {
        Folder folder = mailbox.folders.find(folderId);
        String name = folder == null ? newFolderNames.get(folderId) : null;
        return name == null ? folder : new FormerFolders(mailbox).createSuccessor(folderId, name);
    }

    /**
     * Applies the deltas and the folder records of {@code diff} to {@code draft}, in the order of {@code DiffApplier}, and
     * adds the layout events to {@code record}.
     *
     * @return the folders that the Cutover's history row links, whose rows are not written
     */
    List<CutoverSeal.LinkedFolder> applyTo(StoredMailbox draft, MailboxDiff diff, HistoryRecord.Builder record) {
        if (draft.head.deleted != diff.getDeleted()) {
            draft.head.deleted = diff.getDeleted();
            addEvent(
                    record,
                    diff.getDeleted()
                            ? LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_DELETED
                            : LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_RESTORED,
                    "");
        }
        // A deleted mailbox's contents stay as they are.
        List<FolderRecord> folderRecords = new ArrayList<>(0);
        if (!diff.getDeleted()) {
            folderRecords.addAll(diff.getHiddenFoldersList());
            folderRecords.addAll(diff.getFoldersList());
        }
        FormerFolders formerFolders = new FormerFolders(draft);
        createFolders(draft, folderRecords, folder -> formerFolders.continueFolder(folder, diff, timeMs), record);
        List<Folder> changedFolders = applyDeltas(draft);
        for (FolderRecord folderRecord : folderRecords) {
            applyRemovalOrSubscription(draft.folders, formerFolders, folderRecord, record);
        }
        List<CutoverSeal.LinkedFolder> linkedFolders = new ArrayList<>(changedFolders.size());
        for (Folder folder : changedFolders) {
            linkedFolders.add(new CutoverSeal.LinkedFolder(
                    folder.id,
                    folder.encode(),
                    !draft.folders.unmarkDirty(folder),
                    getDelta(draft, folder.id).listChangedUids()));
        }
        draft.folders.flush();
        return linkedFolders;
    }

    private long resolveName(StoredMailbox mailbox, String name) {
        Folder folder = mailbox.folders.find(name);
        if (folder != null) {
            return folder.id;
        }
        if (newFolderIds.isEmpty()) {
            firstNewFolderId = mailbox.head.nextFolderId + (isStaged ? RESERVED_FOLDER_COUNT : 0);
        }
        long nextFolderId = firstNewFolderId + newFolderIds.size();
        long folderId = newFolderIds.computeIfAbsent(name, _ -> nextFolderId);
        newFolderNames.put(folderId, name);
        return folderId;
    }

    private void createFolders(
            StoredMailbox draft,
            List<FolderRecord> folderRecords,
            Consumer<Folder> onCreation,
            HistoryRecord.Builder record) {
        MailboxHead head = draft.head;
        if (isStaged && head.lastUidValidity > reservedUidValidity) {
            // The gap keeps a live CREATE from changing the row of every staged folder.
            reservedUidValidity = Math.max(head.lastUidValidity, timeMs / 1000) + RESERVED_FOLDER_COUNT;
        }
        for (FolderRecord folderRecord : folderRecords) {
            String name = folderRecord.getName();
            if (folderRecord.getKind() == FolderChangeKind.FOLDER_CHANGE_KIND_CREATED
                    && draft.folders.find(name) == null) {
                long folderId = resolveName(draft, name);
                head.nextFolderId = Math.max(head.nextFolderId, folderId + 1);
                head.lastUidValidity = Math.max(head.lastUidValidity, reservedUidValidity);
                onCreation.accept(draft.folders.create(folderId, name, timeMs));
                addEvent(record, LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_CREATED, name);
            }
        }
    }

    /** Returns the folders to link. */
    private List<Folder> applyDeltas(StoredMailbox draft) {
        List<Folder> linkedFolders = new ArrayList<>(0);
        for (Map.Entry<Long, FolderDelta> entry : deltas.entrySet()) {
            FolderDelta delta = entry.getValue();
            if (delta.isEmpty()) {
                continue;
            }
            Folder folder = draft.folders.get(entry.getKey());
            long previousModseq = folder.highestModseq;
            delta.applyTo(draft, folder);
            if (isStaged) {
                folder.lastStage = delta.summarizeStage(folder, previousModseq);
            } else {
                linkedFolders.add(folder);
            }
        }
        return linkedFolders;
    }

    private void applyRemovalOrSubscription(
            FolderTable folders, FormerFolders formerFolders, FolderRecord folderRecord, HistoryRecord.Builder record) {
        String name = folderRecord.getName();
        FolderChangeKind kind = folderRecord.getKind();
        boolean subscribes = kind == FolderChangeKind.FOLDER_CHANGE_KIND_SUBSCRIBED;
        if (kind == FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED) {
            formerFolders.recordName(folders.get(name), timeMs);
            folders.remove(folders.get(name));
            addEvent(record, LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_REMOVED, name);
        } else if (kind != FolderChangeKind.FOLDER_CHANGE_KIND_CREATED && folders.isSubscribed(name) != subscribes) {
            folders.setSubscribed(name, subscribes);
            addEvent(
                    record,
                    subscribes
                            ? LayoutEventKind.LAYOUT_EVENT_KIND_SUBSCRIBED
                            : LayoutEventKind.LAYOUT_EVENT_KIND_UNSUBSCRIBED,
                    name);
        }
    }

    private static void addEvent(HistoryRecord.Builder record, LayoutEventKind kind, String name) {
        record.addLayoutEvents(LayoutEvent.newBuilder().setKind(kind).setName(name));
    }
}
