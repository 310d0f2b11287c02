package org.mailrewind.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Rule 6: the source of a copy that got a return folder, that copy, and all later copies of the group's messages. */
final class CopyGroup {
    /** In order of creation, including removed messages. The first is the original. */
    final List<MessageId> messageIds = new ArrayList<>(2);

    /** The return folder of each copy that the user deleted while no other message of the group remained. */
    final Map<MessageId, String> returnFoldersByDeletedCopy = new HashMap<>(0);

    /** The entries that left {@link #returnFoldersByDeletedCopy} because a verb removed their copies live. */
    final SortedMap<MessageId, String> returnFoldersByRemovedCopy = new TreeMap<>();

    CopyGroup(MessageId originalId) {
        messageIds.add(originalId);
    }

    boolean isOriginal(MessageId id) {
        return messageIds.getFirst().equals(id);
    }
}
