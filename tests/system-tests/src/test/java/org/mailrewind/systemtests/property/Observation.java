package org.mailrewind.systemtests.property;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.client.UidSet;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;

/** A mailbox as the store holds it at one instant. A deleted mailbox has nothing. */
record Observation(
        Contents contents,
        Map<String, FolderState> folders,
        Map<MessageKey, FolderUid> uids,
        Set<MessageKey> seenMessages,
        Map<MessageKey, Long> modseqs) {
    static final Observation DELETED = new Observation(Contents.DELETED, Map.of(), Map.of(), Set.of(), Map.of());

    record FolderState(long id, long objectId, long uidValidity, long uidNext, long highestModseq) {}

    record FolderUid(long folderId, long uid) {}

    static Observation read(StoredMailbox mailbox) {
        if (mailbox.isDeleted()) {
            return DELETED;
        }
        Map<MessageKey, Placement> messages = new TreeMap<>();
        Map<String, FolderState> folders = new TreeMap<>();
        Map<MessageKey, FolderUid> uids = new HashMap<>();
        Set<MessageKey> seenMessages = new HashSet<>();
        Map<MessageKey, Long> modseqs = new HashMap<>();
        for (Folder folder : mailbox.getFolders().listAll()) {
            folders.put(
                    folder.getName(),
                    new FolderState(
                            folder.getId(),
                            folder.getObjectId(),
                            folder.getUidValidity(),
                            folder.getUidNext(),
                            folder.getHighestModseq()));
            if (folder.getUidNext() == 1) {
                continue;
            }
            mailbox.getMessages().visit(folder.getId(), 1, UidSet.MAX_UID, message -> {
                var key =
                        new MessageKey(message.id().getPosition(), message.id().getOrdinal());
                if (uids.put(key, new FolderUid(folder.getId(), message.uid())) != null) {
                    throw new AssertionError("message " + key + " has two UIDs");
                }
                messages.put(key, toPlacement(message.emailId().value(), folder.getName(), message.flags()));
                modseqs.put(key, message.modseq());
                if (message.seen()) {
                    seenMessages.add(key);
                }
                return true;
            });
        }
        var subscriptions = new TreeSet<>(mailbox.getFolders().listSubscriptions());
        return new Observation(
                new Contents(messages, folders.keySet(), subscriptions), folders, uids, seenMessages, modseqs);
    }

    static Placement toPlacement(long emailId, String folder, FlagSet flags) {
        return new Placement(emailId, folder, Placement.normalizeFlags(Flags.toNames(flags)));
    }

    Optional<String> findFolderName(long folderId) {
        return folders.keySet().stream()
                .filter(name -> folders.get(name).id() == folderId)
                .findFirst();
    }

    /** Returns a folder's messages by UID. */
    TreeMap<Long, MessageKey> listFolder(long folderId) {
        TreeMap<Long, MessageKey> keys = new TreeMap<>();
        uids.forEach((key, location) -> {
            if (location.folderId() == folderId) {
                keys.put(location.uid(), key);
            }
        });
        return keys;
    }
}
