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
        for (Named message : entry.messages()) {
            MessageKey copyKey =
                    new MessageKey(entry.position(), entry.messages().indexOf(message));
            switch (entry.verb()) {
                case Verb.Move(String destination) -> applyTransfer(message, destination);
                case Verb.Copy(String destination) -> applyCopy(message, destination, copyKey);
                case Verb.Append append -> applyCopy(message, append.folder(), copyKey);
                case Verb.SetFlags write
                when write.bodyFetched()
                        && write.operation() != Verb.FlagOperation.REMOVE
                        && write.flags().contains(Placement.SEEN)
                        && !write.flags().contains(Placement.DELETED) -> returns.remove(message.key());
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
        Map<Long, MessageKey> lastByGroup = new HashMap<>();
        removed.stream().filter(groupIds::containsKey).forEach(key -> lastByGroup.put(groupIds.get(key), key));
        removed.stream().filter(this::mayReturn).forEach(key -> lastByGroup.put(groupIds.get(key), key));
        timeline.messages.forEach((key, other) -> {
            Return pending = returns.get(lastByGroup.get(groupIds.get(key)));
            if (!removed.contains(key)
                    && !other.flags().contains(Placement.DELETED)
                    && (!DISPOSAL_FOLDERS.contains(other.folder())
                            || (pending != null && pending.folder().equals(other.folder())))) {
                lastByGroup.remove(groupIds.get(key));
            }
        });
        return new TreeSet<>(lastByGroup.values());
    }

    private void applyCopy(Named source, String destination, MessageKey copyKey) {
        applyTransfer(source, destination);
        groupIds.compute(copyKey, (_, _) -> groupIds.get(source.key()));
        returns.compute(copyKey, (_, _) -> returns.get(source.key()));
    }

    private void applyTransfer(Named message, String destination) {
        MessageKey key = message.key();
        Placement placement = timeline.messages.get(key);
        if (message.forwardingVersion() >= 3) {
            groupIds.putIfAbsent(key, message.emailId());
            if (placement != null
                    && !DISPOSAL_FOLDERS.contains(destination)
                    && !message.observedFolder().equals("INBOX")
                    && !List.of(message.observedFolder(), "Junk", "Trash").contains(placement.folder())
                    && timeline.isUnread(key)) {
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
