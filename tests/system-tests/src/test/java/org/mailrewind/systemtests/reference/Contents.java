package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Everything that an undo can change in a mailbox. */
public record Contents(Map<MessageKey, Placement> messages, Set<String> folders, Set<String> subscriptions) {
    public static final Contents DELETED = new Contents(Map.of(), Set.of(), Set.of());

    /** Returns the messages that differ from {@code after}. */
    public List<MessageKey> listChangedMessages(Contents after) {
        Set<MessageKey> keys = new TreeSet<>(messages.keySet());
        keys.addAll(after.messages.keySet());
        return keys.stream()
                .filter(key -> !messages.containsKey(key) || !messages.get(key).equals(after.messages.get(key)))
                .toList();
    }

    /** Returns the folder records, such as {@code Work created}, in ascending order. */
    public List<String> listFolderChanges(Contents after) {
        List<String> changes = new ArrayList<>();
        addMissing(after.folders, folders, "created", changes);
        addMissing(folders, after.folders, "removed", changes);
        addMissing(after.subscriptions, subscriptions, "subscribed", changes);
        addMissing(subscriptions, after.subscriptions, "unsubscribed", changes);
        return changes.stream().sorted().toList();
    }

    /** Returns the messages, folders and subscriptions that {@code other} lacks. */
    public Contents subtract(Contents other) {
        Contents difference =
                new Contents(new TreeMap<>(messages), new TreeSet<>(folders), new TreeSet<>(subscriptions));
        difference.messages.keySet().removeAll(other.messages.keySet());
        difference.folders.removeAll(other.folders);
        difference.subscriptions.removeAll(other.subscriptions);
        return difference;
    }

    private static void addMissing(Set<String> names, Set<String> others, String change, List<String> changes) {
        names.stream().filter(name -> !others.contains(name)).forEach(name -> changes.add(name + " " + change));
    }
}
