package org.mailrewind.systemtests.steps;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;

/** Resolves a step's selector to messages. It tracks which UIDs a cutover has retired, and which ones clients have cached. */
final class Selections {
    private final Map<String, List<Named>> cachedByClient = new HashMap<>();
    private final Set<Named> retired = new LinkedHashSet<>();
    private Map<MessageKey, Placement> messages = Map.of();

    /** Returns the present messages, without notices. */
    Map<MessageKey, Placement> getMessages() {
        return messages;
    }

    /** @param selector a folder, {@code ~folder} or {@code $client}, and optionally {@code :index} for one message */
    List<Named> resolve(String selector) {
        String[] parts = selector.split(":", 2);
        String name = parts[0];
        Stream<Named> selected = switch (name.charAt(0)) {
            case '$' -> cachedByClient.getOrDefault(name, List.of()).stream();
            case '~' -> retired.stream().filter(named -> named.observedFolder().equals(name.substring(1)));
            default ->
                messages.keySet().stream()
                        .map(key -> nameMessage(key, false))
                        .filter(named -> named.observedFolder().equals(name));
        };
        List<Named> all = selected.sorted(Comparator.comparing(Named::key)).toList();
        return parts.length == 1 || all.isEmpty() ? all : List.of(all.get(Integer.parseInt(parts[1]) % all.size()));
    }

    void cacheUids(String client, List<Named> selection) {
        cachedByClient.put(client, new ArrayList<>(selection));
    }

    /** Forgets the retired and cached UIDs that match {@code condition}. */
    void invalidateUids(Predicate<Named> condition) {
        retired.removeIf(condition);
        cachedByClient.values().forEach(cached -> cached.removeIf(condition));
    }

    /** @param wasForwarded whether the verb named a message by a retired UID, which then stays forwarded */
    void recordVerb(Contents after, Predicate<MessageKey> wasForwarded) {
        invalidateUids(named -> !after.messages().containsKey(named.key())
                || (hasMoved(named.key(), after) && !(named.isForwarded() && wasForwarded.test(named.key()))));
        setMessages(after);
    }

    void recordCutover(Contents after) {
        invalidateUids(named -> !after.messages().containsKey(named.key()));
        for (MessageKey key : messages.keySet()) {
            if (after.messages().containsKey(key) && hasMoved(key, after)) {
                retired.add(nameMessage(key, true));
                cachedByClient
                        .values()
                        .forEach(cached ->
                                Collections.replaceAll(cached, nameMessage(key, false), nameMessage(key, true)));
            }
        }
        setMessages(after);
    }

    private boolean hasMoved(MessageKey key, Contents after) {
        return !after.messages().get(key).folder().equals(messages.get(key).folder());
    }

    private void setMessages(Contents contents) {
        messages = new TreeMap<>(contents.messages());
        messages.values().removeIf(message -> message.hasFlag(Placement.NOTICE));
    }

    private Named nameMessage(MessageKey key, boolean isForwarded) {
        return new Named(key, messages.get(key).emailId(), messages.get(key).folder(), isForwarded);
    }
}
