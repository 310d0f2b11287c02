package org.mailrewind.systemtests.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.systemtests.reference.Entry.Named;

/** The return folders that outlast a cutover, on one timeline. */
public final class PendingReturns {
    private static final Set<String> DISPOSAL_FOLDERS = Set.of("Junk", "Trash", "Bin");

    /**
     * One message's pending return.
     *
     * @param undo the undo whose follow-up notice reports it; meaningful on the live timeline only
     */
    public record Return(long undo, String folder) {}

    final Map<MessageKey, Return> returns = new HashMap<>();
    final Map<MessageKey, Long> groupIds = new HashMap<>();
    private final Timeline timeline;

    PendingReturns(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Must precede the verb's effect on the messages. */
    void applyVerb(Entry entry) {
        entry.openedGroup().forEach(returns::remove);
        entry.successors()
                .forEach((removed, successor) -> returns.computeIfAbsent(successor, _ -> returns.get(removed)));
        for (Named message : entry.messages()) {
            MessageKey copyKey =
                    new MessageKey(entry.position(), entry.messages().indexOf(message));
            switch (entry.verb()) {
                case Verb.Move(String destination) -> applyTransfer(message, destination);
                case Verb.Copy(String destination) -> applyCopy(message, destination, copyKey);
                case Verb.Append append -> applyCopy(message, append.folder(), copyKey);
                case Verb.SetFlags write when write.isOpening() -> returns.remove(message.key());
                default -> {}
            }
        }
    }

    /** Makes this the live timeline's state, in place of {@code previous}. */
    void replaceLive(PendingReturns previous, long undo) {
        groupIds.putAll(previous.groupIds);
        returns.replaceAll((key, pending) -> {
            Return earlier = previous.returns.get(key);
            return earlier != null && earlier.folder().equals(pending.folder())
                    ? earlier
                    : new Return(undo, pending.folder());
        });
    }

    boolean mayReturn(MessageKey key) {
        return returns.containsKey(key)
                && !List.of("INBOX", "Junk", "Trash", returns.get(key).folder())
                        .contains(timeline.messages.get(key).folder());
    }

    /** Returns the one of {@code removed}, for each group, that no remaining message stands in for. */
    Set<MessageKey> findLastInGroups(List<MessageKey> removed) {
        Set<MessageKey> keys = chooseOnePerGroup(removed);
        keys.removeIf(key -> hasRemainingMessage(listOthersInGroup(key, removed), key));
        return keys;
    }

    /** Returns the newest remaining message for one of {@code removed} per group, unless one remains where it belongs. */
    Map<MessageKey, MessageKey> findSuccessors(List<MessageKey> removed) {
        Map<MessageKey, MessageKey> successors = new HashMap<>();
        for (MessageKey key : chooseOnePerGroup(removed)) {
            List<String> returnFolders =
                    List.of("INBOX", returns.containsKey(key) ? returns.get(key).folder() : "INBOX");
            List<MessageKey> remaining = listOthersInGroup(key, removed).stream()
                    .filter(other -> hasRemainingMessage(List.of(other), key))
                    .sorted()
                    .toList();
            if (!remaining.isEmpty()
                    && remaining.stream()
                            .noneMatch(other -> returnFolders.contains(
                                    timeline.messages.get(other).folder()))) {
                successors.put(key, remaining.getLast());
            }
        }
        return successors;
    }

    private Set<MessageKey> chooseOnePerGroup(List<MessageKey> removed) {
        Map<Long, MessageKey> lastByGroup = new HashMap<>();
        removed.stream().filter(groupIds::containsKey).forEach(key -> lastByGroup.put(groupIds.get(key), key));
        removed.stream().filter(this::mayReturn).forEach(key -> lastByGroup.put(groupIds.get(key), key));
        return new TreeSet<>(lastByGroup.values());
    }

    /** Returns whether one of {@code others} stands in for {@code key}. */
    boolean hasRemainingMessage(List<MessageKey> others, MessageKey key) {
        Return pending = returns.get(key);
        return others.stream()
                .map(timeline.messages::get)
                .anyMatch(other -> other != null
                        && !other.flags().contains(Placement.DELETED)
                        && (!DISPOSAL_FOLDERS.contains(other.folder())
                                || (pending != null && pending.folder().equals(other.folder()))));
    }

    /** Returns the group's other messages that are missing or {@code removed}, have \Deleted, or are in Junk or Trash. */
    List<MessageKey> listDeletedInGroup(MessageKey key, List<MessageKey> removed) {
        return listOthersInGroup(key, List.of(key)).stream()
                .filter(otherKey -> {
                    Placement other = timeline.messages.get(otherKey);
                    return other == null
                            || removed.contains(otherKey)
                            || other.flags().contains(Placement.DELETED)
                            || List.of("Junk", "Trash").contains(other.folder());
                })
                .toList();
    }

    List<MessageKey> listExistingInGroup(MessageKey key) {
        return listOthersInGroup(key, List.of()).stream()
                .filter(timeline.messages::containsKey)
                .toList();
    }

    /** Returns the sources of forwarded copies that a live deletion of {@code messages} skips, because no copy remains. */
    List<MessageKey> listSkippedSources(List<Named> messages, Verb verb) {
        List<MessageKey> moved = messages.stream().map(Named::key).toList();
        return messages.stream()
                .filter(message -> message.forwardingVersion() >= 3 && isNewDeletion(verb, message.key()))
                .map(Named::key)
                .filter(key -> returns.containsKey(key)
                        && timeline.isCopiedWhileDisplaced(key)
                        && !hasRemainingMessage(listOthersInGroup(key, moved), key))
                .toList();
    }

    /** Records the forwarded messages of {@code entry} beside which no message of their group remains. */
    void recordLastInGroups(Entry entry) {
        List<MessageKey> keys = entry.messages().stream().map(Named::key).toList();
        entry.messages().stream()
                .filter(message -> message.forwardingVersion() >= 3)
                .map(Named::key)
                .filter(key -> groupIds.containsKey(key) && !hasRemainingMessage(listOthersInGroup(key, keys), key))
                .forEach(key -> entry.lastInGroups().put(key, listDeletedInGroup(key, List.of())));
    }

    /** Gives the message of a cancelled copy what it would have inherited, and leaves {@code source} as it is. */
    void skipCopy(Verb verb, Named source, MessageKey copyKey) {
        boolean isTransferred = source.forwardingVersion() >= 3 && !returns.containsKey(source.key());
        if (isTransferred) {
            applyTransfer(source, ((Verb.Copy) verb).destination());
        }
        inheritReturn(source.key(), copyKey);
        if (isTransferred) {
            returns.remove(source.key());
        }
    }

    private boolean isNewDeletion(Verb verb, MessageKey key) {
        return switch (verb) {
            case Verb.Move(String destination) -> DISPOSAL_FOLDERS.contains(destination);
            case Verb.SetFlags write ->
                write.operation() != Verb.FlagOperation.REMOVE
                        && write.flags().contains(Placement.DELETED)
                        && !timeline.messages.get(key).flags().contains(Placement.DELETED);
            default -> false;
        };
    }

    private void inheritReturn(MessageKey sourceKey, MessageKey copyKey) {
        groupIds.compute(copyKey, (_, _) -> groupIds.get(sourceKey));
        returns.compute(copyKey, (_, _) -> returns.get(sourceKey));
    }

    private List<MessageKey> listOthersInGroup(MessageKey key, List<MessageKey> excluded) {
        return groupIds.keySet().stream()
                .filter(other -> groupIds.get(other).equals(groupIds.get(key)) && !excluded.contains(other))
                .toList();
    }

    private void applyCopy(Named source, String destination, MessageKey copyKey) {
        applyTransfer(source, destination);
        if (source.forwardingVersion() < 3
                || !DISPOSAL_FOLDERS.contains(destination)
                || returns.containsKey(source.key())) {
            inheritReturn(source.key(), copyKey);
        }
    }

    private void applyTransfer(Named message, String destination) {
        MessageKey key = message.key();
        Placement placement = timeline.messages.get(key);
        if (message.forwardingVersion() >= 3) {
            groupIds.putIfAbsent(key, message.emailId());
            if (placement != null
                    && !timeline.returnFolders.containsKey(key)
                    && !DISPOSAL_FOLDERS.contains(destination)
                    && !message.observedFolder().equals("INBOX")
                    && !List.of(message.observedFolder(), "Junk", "Trash").contains(placement.folder())
                    && !timeline.isOpenedBeforeForwarding(key)) {
                returns.putIfAbsent(key, new Return(timeline.lastUndo, placement.folder()));
            }
        } else if (DISPOSAL_FOLDERS.contains(destination)) {
            returns.remove(key);
        } else {
            endIfReached(key, message.observedFolder());
        }
        endIfReached(key, destination);
    }

    private void endIfReached(MessageKey key, String folder) {
        returns.computeIfPresent(
                key, (_, pending) -> folder.equals("INBOX") || folder.equals(pending.folder()) ? null : pending);
    }
}
