package org.mailrewind.systemtests.property;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.reference.MessageKey;

/** The model of one mailbox's forwarded UIDs. */
final class Forwards {
    record Forward(MessageKey message, long undo) {}

    private final Map<FolderUid, Forward> forwards = new HashMap<>();

    void add(FolderUid retiredUid, MessageKey message, long undo) {
        forwards.put(retiredUid, new Forward(message, undo));
    }

    @Nullable
    Forward find(long folderId, long uid) {
        return forwards.get(new FolderUid(folderId, uid));
    }

    boolean hasAny(long folderId) {
        return forwards.keySet().stream().anyMatch(uid -> uid.folderId() == folderId);
    }

    void remove(MessageKey message) {
        forwards.values().removeIf(forward -> forward.message().equals(message));
    }

    void removeIfMissing(Set<MessageKey> existingMessages) {
        forwards.values().removeIf(forward -> !existingMessages.contains(forward.message()));
    }
}
