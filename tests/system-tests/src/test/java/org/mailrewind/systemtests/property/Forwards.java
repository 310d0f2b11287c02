package org.mailrewind.systemtests.property;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.reference.MessageKey;

/** The model of one mailbox's forwarded UIDs. */
final class Forwards {
    /** @param folder the name that the UID's folder had before the cutover */
    record Forward(MessageKey message, String folder, long undo) {}

    private final Map<FolderUid, Forward> forwards = new HashMap<>();

    /** Also holds the UIDs whose forwarding has ended. */
    private final Map<FolderUid, Forward> allForwards = new HashMap<>();

    private final Set<FolderUid> removedUids = new HashSet<>();
    private final Set<FolderUid> uidsMarkedDeleted = new HashSet<>();
    /** The last undo at the time when a message gained \Deleted under its own UID. */
    private final Map<MessageKey, Long> localDeletionUndos = new HashMap<>();

    private long lastUndo;

    void add(FolderUid retiredUid, Forward forward) {
        forwards.put(retiredUid, forward);
        allForwards.put(retiredUid, forward);
    }

    void recordCutover(long undo) {
        lastUndo = undo;
    }

    /** Records that a cutover has removed a message that a client had seen under {@code uid}. */
    void addRemoved(FolderUid uid) {
        removedUids.add(uid);
    }

    /** Returns whether a copy or move of {@code uid} is refused, because a cutover may have removed its message. */
    boolean refusesTransfer(FolderUid uid, Set<MessageKey> existingMessages) {
        Forward forward = allForwards.get(uid);
        return removedUids.contains(uid)
                || (forward != null && forward.undo() < lastUndo && !existingMessages.contains(forward.message()));
    }

    void markDeleted(FolderUid uid) {
        uidsMarkedDeleted.add(uid);
    }

    void markDeletedByForwarding(FolderUid uid) {
        markDeleted(uid);
        localDeletionUndos.remove(allForwards.get(uid).message());
    }

    void markDeletedLocally(MessageKey message) {
        localDeletionUndos.put(message, lastUndo);
    }

    /** Returns whether the message got \Deleted under {@code uid}, and not in its new folder. */
    boolean isMarkedDeleted(FolderUid uid) {
        Forward forward = allForwards.get(uid);
        return uidsMarkedDeleted.contains(uid)
                && localDeletionUndos.getOrDefault(forward.message(), 0L) < forward.undo();
    }

    @Nullable
    Forward find(long folderId, long uid) {
        return forwards.get(new FolderUid(folderId, uid));
    }

    /** Returns the folder of each forwarded UID, in ascending order. */
    List<Long> listFolderIds() {
        return forwards.keySet().stream().map(FolderUid::folderId).sorted().toList();
    }

    void remove(MessageKey message) {
        forwards.values().removeIf(forward -> forward.message().equals(message));
    }

    void removeIfMissing(Set<MessageKey> existingMessages) {
        forwards.values().removeIf(forward -> !existingMessages.contains(forward.message()));
    }
}
