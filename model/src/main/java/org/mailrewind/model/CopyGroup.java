package org.mailrewind.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Rule 6: the source of a copy that got a return folder, that copy, and all later copies of the group's messages. */
final class CopyGroup {
    /** In order of creation, including removed messages. The first is the original. */
    final List<MessageId> messageIds = new ArrayList<>(2);

    /** The return folder of each copy that the user deleted while no other message of the group remained. */
    final SortedMap<MessageId, String> returnFoldersByDeletedCopy = new TreeMap<>();

    /** Those of these copies whose last verb was a skipped deletion, each as that deletion would have left it. */
    final Map<MessageId, Message> deletedCopiesById = new HashMap<>(0);

    /** Those of these copies that a verb has removed live. */
    final Set<MessageId> removedCopyIds = new HashSet<>(0);

    /** The messages that a cancelled verb has named. */
    final Set<MessageId> idsOfCancelledVerbs = new HashSet<>(0);

    CopyGroup(MessageId originalId) {
        messageIds.add(originalId);
    }

    boolean isOriginal(MessageId id) {
        return messageIds.getFirst().equals(id);
    }
}
