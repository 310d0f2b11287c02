package org.mailrewind.systemtests.property;

import java.util.HashMap;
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

    void add(FolderUid retiredUid, Forward forward) {
        forwards.put(retiredUid, forward);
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
