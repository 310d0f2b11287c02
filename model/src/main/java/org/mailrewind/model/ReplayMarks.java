package org.mailrewind.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The return folders (rule 4), surplus and spare messages (rule 1) and fallback messages (rule 2) of one timeline. The live timeline has none, so no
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

    /** The messages in a folder that their Deliver does not record, until a verb names them or a Cutover comes. */
    private final Map<EmailId, List<MessageId>> sparesByEmail = new HashMap<>();

    /** The missing messages that an earlier Cutover gave the live mailbox, with their folders there. */
    private final Map<EmailId, Map<MessageId, String>> fallbacksByEmail = new HashMap<>();

    /** Returns whether the message has a return folder, or is surplus, spare or a fallback. */
    public boolean isMarked(MessageId id) {
        return (!returnFolders.isEmpty() && returnFolders.containsKey(id))
                || isSurplus(id)
                || (!sparesByEmail.isEmpty()
                        && listSpares(getDeliveredEmailId(id)).contains(id))
                || (!fallbacksByEmail.isEmpty()
                        && fallbacksByEmail
                                .getOrDefault(getDeliveredEmailId(id), Map.of())
                                .containsKey(id));
    }

    /** Returns false if {@link #hasReinstatable} is false for every email. */
    public boolean hasAnyReinstatable() {
        return hasAnySurplus() || !fallbacksByEmail.isEmpty();
    }

    /** Returns whether deleting a message of the email reinstates another one. */
    public boolean hasReinstatable(EmailId emailId) {
        return hasSurplus(emailId) || (!fallbacksByEmail.isEmpty() && fallbacksByEmail.containsKey(emailId));
    }

    private boolean hasAnySurplus() {
        return !surplusByEmail.isEmpty();
    }

    boolean hasSurplus(EmailId emailId) {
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
        fallbacksByEmail.values().forEach(folders -> folders.keySet().removeIf(existsLive.negate()));
        fallbacksByEmail.values().removeIf(Map::isEmpty);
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

    void addFallback(MessageId id, String folder) {
        fallbacksByEmail
                .computeIfAbsent(getDeliveredEmailId(id), _ -> new LinkedHashMap<>(2))
                .put(id, folder);
    }

    void removeFallback(MessageId id) {
        Map<MessageId, String> folders =
                fallbacksByEmail.isEmpty() ? null : fallbacksByEmail.get(getDeliveredEmailId(id));
        if (folders != null && folders.remove(id) != null && folders.isEmpty()) {
            fallbacksByEmail.remove(getDeliveredEmailId(id));
        }
    }

    Map<MessageId, String> removeAllFallbacks(EmailId emailId) {
        return Objects.requireNonNullElse(fallbacksByEmail.remove(emailId), Map.of());
    }

    void addSpare(MessageId id) {
        sparesByEmail
                .computeIfAbsent(getDeliveredEmailId(id), _ -> new ArrayList<>(2))
                .add(id);
    }

    void removeSpare(MessageId id) {
        List<MessageId> spares = sparesByEmail.isEmpty() ? null : sparesByEmail.get(getDeliveredEmailId(id));
        if (spares != null && spares.remove(id) && spares.isEmpty()) {
            sparesByEmail.remove(getDeliveredEmailId(id));
        }
    }

    List<MessageId> listSpares(EmailId emailId) {
        return sparesByEmail.getOrDefault(emailId, List.of());
    }

    void clearSpares() {
        sparesByEmail.clear();
    }

    /** The position of a message that a Deliver created is its email's id. No other message is ever surplus, spare or a fallback. */
    private static EmailId getDeliveredEmailId(MessageId id) {
        return new EmailId(id.getPosition());
    }
}
