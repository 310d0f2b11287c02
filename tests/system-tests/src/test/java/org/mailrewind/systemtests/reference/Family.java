package org.mailrewind.systemtests.reference;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One family's messages, oldest first, and its guard. */
record Family(
        NavigableMap<MessageKey, Placement> messages,
        @Nullable Guard guard) {
    static final Family EMPTY = new Family(Collections.emptyNavigableMap(), null);

    /** Returns the folder of each kept message, oldest first. */
    NavigableMap<MessageKey, String> getKeptFolders() {
        NavigableMap<MessageKey, String> folders = new TreeMap<>();
        messages.forEach((key, message) -> {
            if (message.isKept()) {
                folders.put(key, message.folder());
            }
        });
        return folders;
    }

    Family mergeWith(Family other) {
        NavigableMap<MessageKey, Placement> allMessages = new TreeMap<>(messages);
        allMessages.putAll(other.messages);
        return new Family(allMessages, guard != null ? guard : other.guard);
    }

    boolean hasKeptMessage() {
        return messages.values().stream().anyMatch(Placement::isKept);
    }

    boolean isKept(MessageKey key) {
        return messages.containsKey(key) && messages.get(key).isKept();
    }
}
