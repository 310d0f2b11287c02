package org.mailrewind.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The return folders (rule 4) and surplus messages (rule 1) of one timeline. The live timeline never has either, so no
 * store keeps them: they arise and end within a replay.
 */
public final class ReplayMarks {
    /**
     * @param folder the folder that the Deliver records
     * @param isAbsentLive the live mailbox lacked the message after the last Cutover since its delivery
     */
    record Surplus(MessageId id, String folder, boolean isAbsentLive) {}

    final Map<MessageId, String> returnFolders = new HashMap<>();
    private final Map<EmailId, List<Surplus>> surplusByEmail = new HashMap<>();

    /** Returns whether the message has a return folder or is surplus. */
    public boolean isMarked(MessageId id) {
        return (!returnFolders.isEmpty() && returnFolders.containsKey(id)) || isSurplus(id);
    }

    public boolean hasAnySurplus() {
        return !surplusByEmail.isEmpty();
    }

    public boolean hasSurplus(EmailId emailId) {
        return hasAnySurplus() && surplusByEmail.containsKey(emailId);
    }

    /** Returns the ids of the messages that have a return folder, in ascending order. */
    public List<Long> listReturnFolderMessageIds() {
        return returnFolders.isEmpty()
                ? List.of()
                : returnFolders.keySet().stream().map(MessageId::value).sorted().toList();
    }

    /** Must follow each replayed Cutover, with the messages that the live mailbox had just after it. */
    public void recordLiveMessages(Predicate<MessageId> existsLive) {
        surplusByEmail
                .values()
                .forEach(entries -> entries.replaceAll(
                        surplus -> new Surplus(surplus.id(), surplus.folder(), !existsLive.test(surplus.id()))));
    }

    boolean isSurplus(MessageId id) {
        return hasAnySurplus()
                && surplusByEmail.getOrDefault(getDeliveredEmailId(id), List.of()).stream()
                        .anyMatch(surplus -> surplus.id().equals(id));
    }

    void addSurplus(MessageId id, String folder) {
        removeSurplus(id);
        surplusByEmail
                .computeIfAbsent(getDeliveredEmailId(id), _ -> new ArrayList<>(1))
                .add(new Surplus(id, folder, false));
    }

    /** Returns whether the message was surplus. */
    boolean removeSurplus(MessageId id) {
        List<Surplus> entries = surplusByEmail.get(getDeliveredEmailId(id));
        if (entries == null || !entries.removeIf(surplus -> surplus.id().equals(id))) {
            return false;
        }
        if (entries.isEmpty()) {
            surplusByEmail.remove(getDeliveredEmailId(id));
        }
        return true;
    }

    List<Surplus> removeAllSurplus(EmailId emailId) {
        List<Surplus> entries = surplusByEmail.remove(emailId);
        return entries == null ? List.of() : entries;
    }

    /** The position of a message that a Deliver created is its email's id. No other message is ever surplus. */
    private static EmailId getDeliveredEmailId(MessageId id) {
        return new EmailId(id.getPosition());
    }
}
