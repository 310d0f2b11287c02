package org.mailrewind.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;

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

    /**
     * A message that the live mailbox has and this timeline lacks.
     *
     * @param originalEmailId the email on which a deletion reinstates it: its own, or that of its Append's source
     */
    record Fallback(MessageId id, EmailId emailId, EmailId originalEmailId, String folder) {}

    /**
     * The pending return that a cancelled copy, or a copy of it, gets from a Cutover that lists it.
     *
     * @param cancellingUndo only earlier Cutovers count, because a replay can start after the Cutover of this undo
     */
    record CancelledCopy(PendingReturn entry, long cancellingUndo) {}

    /** The heap size of a pending return, in marks. */
    private static final int PENDING_RETURN_MARK_COUNT = 3;

    final Map<MessageId, String> returnFolders = new HashMap<>();
    final PendingReturns pendingReturns = new PendingReturns();
    final Map<MessageId, CancelledCopy> cancelledCopiesById = new HashMap<>();
    private final Map<EmailId, List<Surplus>> surplusByEmail = new HashMap<>();

    /** The messages in a folder that their Deliver does not record, until a verb names them or they exist live after a Cutover. */
    private final Map<EmailId, List<MessageId>> sparesByEmail = new HashMap<>();

    private final Map<EmailId, Map<String, FlagSet>> targetFlagsByEmail = new HashMap<>();

    private final Map<MessageId, CopyGroup> copyGroupsByMessage = new HashMap<>();
    private final Set<EmailId> upgradedEmailIds = new HashSet<>();
    private final Map<MessageId, Fallback> fallbacksById = new HashMap<>();

    /** By {@link Fallback#originalEmailId}. */
    private final Map<EmailId, Set<MessageId>> fallbackIdsByEmail = new HashMap<>();

    /** Returns whether the message has a return folder, or is surplus, spare, a fallback, a cancelled copy or in a {@link CopyGroup}. */
    public boolean isMarked(MessageId id) {
        return (!returnFolders.isEmpty() && returnFolders.containsKey(id))
                || isSurplus(id)
                || isSpare(id)
                || findCopyGroup(id) != null
                || (!cancelledCopiesById.isEmpty() && cancelledCopiesById.containsKey(id))
                || (!fallbacksById.isEmpty() && fallbacksById.containsKey(id));
    }

    /** Returns false if {@link #hasReinstatable} is false for every email. */
    public boolean hasAnyReinstatable() {
        return hasAnySurplus() || !fallbacksById.isEmpty();
    }

    /** Returns whether deleting a message of the email reinstates another one. */
    public boolean hasReinstatable(EmailId emailId) {
        return hasSurplus(emailId) || (!fallbacksById.isEmpty() && fallbackIdsByEmail.containsKey(emailId));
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

    /** Adds the return folder of each message of {@link #listReturnFolderMessageIds} to {@code diff}. */
    public void addReturnFolders(MailboxDiff.Builder diff) {
        Map<String, Integer> indexesByFolder = new LinkedHashMap<>();
        for (long id : listReturnFolderMessageIds()) {
            diff.addReturnFolderIndexes(
                    indexesByFolder.computeIfAbsent(returnFolders.get(new MessageId(id)), _ -> indexesByFolder.size()));
        }
        diff.addAllReturnFolders(indexesByFolder.keySet());
    }

    /** Gives message {@code id}, which the Cutover of {@code undo} lists, the entry of its {@link CancelledCopy}, if any. */
    void addPendingReturnOfCancelledCopy(MessageId id, long undo) {
        CancelledCopy copy = cancelledCopiesById.get(id);
        if (copy != null && undo < copy.cancellingUndo()) {
            pendingReturns.addEntry(id, copy.entry());
        }
    }

    public boolean hasPendingReturn(long messageId) {
        return pendingReturns.containsMessage(messageId);
    }

    /** Returns the pending returns after a Cutover at this point. {@code state} is this timeline. */
    public PendingReturns computePendingReturns(MailboxState state) {
        PendingReturns result = pendingReturns.createCopy();
        listReturnFolderMessageIds().forEach(id -> addPendingReturn(result, new MessageId(id), state));
        return result;
    }

    /** Gives {@code target} the return folder of message {@code id}, if any, also for the messages that could take it over. */
    void addPendingReturn(PendingReturns target, MessageId id, MailboxState state) {
        String folder = returnFolders.get(id);
        if (folder == null) {
            return;
        }
        CopyGroup copyGroup = findCopyGroup(id);
        List<MessageId> ids =
                copyGroup == null || copyGroup.isOriginal(id) ? List.of(id) : copyGroup.messageIds.reversed();
        List<Message> group =
                ids.stream().map(state::getMessage).filter(Objects::nonNull).toList();
        target.addGroup(group);
        if (target.getEntry(id).getFolder().isEmpty()) {
            target.setFolder(id, folder);
        }
        for (Message source : group) {
            if (target.getEntry(source.id()).getFolder().isEmpty()
                    && Protection.canTakeOver(source, folder, state.getLastUndo())) {
                target.setFolder(source.id(), folder);
            }
        }
    }

    /** Must follow each replayed Cutover, with the messages that the live mailbox had just after it. */
    public void recordLiveMessages(Predicate<MessageId> existsLive) {
        surplusByEmail
                .values()
                .forEach(entries -> entries.replaceAll(
                        surplus -> new Surplus(surplus.id(), surplus.folder(), !existsLive.test(surplus.id()))));
        List.copyOf(fallbacksById.keySet()).stream().filter(existsLive.negate()).forEach(this::removeFallback);
        sparesByEmail.values().forEach(ids -> ids.removeIf(existsLive));
        sparesByEmail.values().removeIf(List::isEmpty);
        targetFlagsByEmail.keySet().retainAll(sparesByEmail.keySet());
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

    void addFallback(Fallback fallback) {
        removeFallback(fallback.id());
        fallbacksById.put(fallback.id(), fallback);
        fallbackIdsByEmail
                .computeIfAbsent(fallback.originalEmailId(), _ -> new LinkedHashSet<>(2))
                .add(fallback.id());
    }

    /** Returns whether the message was a fallback. */
    boolean removeFallback(MessageId id) {
        Fallback fallback = fallbacksById.isEmpty() ? null : fallbacksById.remove(id);
        if (fallback != null) {
            fallbackIdsByEmail.computeIfPresent(
                    fallback.originalEmailId(), (_, ids) -> ids.remove(id) && ids.isEmpty() ? null : ids);
        }
        return fallback != null;
    }

    List<Fallback> removeAllFallbacks(EmailId originalEmailId) {
        Set<MessageId> ids = fallbackIdsByEmail.remove(originalEmailId);
        return ids == null ? List.of() : ids.stream().map(fallbacksById::remove).toList();
    }

    public boolean isSpare(MessageId id) {
        return !sparesByEmail.isEmpty() && listSpares(getDeliveredEmailId(id)).contains(id);
    }

    /** Returns the flags that the verdict of an email with a spare message gives {@code folder}, or null. */
    @Nullable
    FlagSet findTargetFlags(EmailId emailId, String folder) {
        return targetFlagsByEmail.getOrDefault(emailId, Map.of()).get(folder);
    }

    void addSpare(MessageId id, Map<String, FlagSet> targetFlagsByFolder) {
        targetFlagsByEmail.put(getDeliveredEmailId(id), targetFlagsByFolder);
        sparesByEmail
                .computeIfAbsent(getDeliveredEmailId(id), _ -> new ArrayList<>(2))
                .add(id);
    }

    void removeSpare(MessageId id) {
        List<MessageId> spares = sparesByEmail.isEmpty() ? null : sparesByEmail.get(getDeliveredEmailId(id));
        if (spares != null && spares.remove(id) && spares.isEmpty()) {
            sparesByEmail.remove(getDeliveredEmailId(id));
            targetFlagsByEmail.remove(getDeliveredEmailId(id));
        }
    }

    List<MessageId> listSpares(EmailId emailId) {
        return sparesByEmail.getOrDefault(emailId, List.of());
    }

    void addCopy(MessageId copyId, MessageId sourceId) {
        CopyGroup group = copyGroupsByMessage.computeIfAbsent(sourceId, CopyGroup::new);
        group.messageIds.add(copyId);
        copyGroupsByMessage.put(copyId, group);
    }

    @Nullable
    CopyGroup findCopyGroup(MessageId id) {
        return copyGroupsByMessage.isEmpty() ? null : copyGroupsByMessage.get(id);
    }

    List<CopyGroup> listCopyGroups(List<NamedMessage> messages) {
        return copyGroupsByMessage.isEmpty()
                ? List.of()
                : messages.stream()
                        .map(named -> findCopyGroup(new MessageId(named.getMessageId())))
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
    }

    /** @param deleted the message as the skipped deletion would have left it */
    void recordSkippedDeletion(Message deleted, NamedMessage named) {
        CopyGroup group = findCopyGroup(deleted.id());
        if (group != null && group.returnFoldersByDeletedCopy.containsKey(deleted.id()) && !named.getForwarded()) {
            group.deletedCopiesById.put(deleted.id(), deleted);
        }
    }

    /** Returns the other copies in the group of message {@code id} that were deleted as its last message. */
    Stream<MessageId> streamOtherKeptCopyIds(MessageId id) {
        CopyGroup group = findCopyGroup(id);
        return group == null
                ? Stream.empty()
                : group.returnFoldersByDeletedCopy.keySet().stream().filter(other -> !other.equals(id));
    }

    void clearSkippedDeletion(MessageId id) {
        CopyGroup group = findCopyGroup(id);
        if (group != null) {
            group.deletedCopiesById.remove(id);
        }
    }

    void recordRefusedRemoval(MessageId id) {
        CopyGroup group = findCopyGroup(id);
        if (group != null && group.returnFoldersByDeletedCopy.containsKey(id)) {
            group.removedCopyIds.add(id);
        }
    }

    /** For each message of a cancelled verb: a later removal may be due to that verb, and not to the user's deletion. */
    void clearCopyDeletion(MessageId id) {
        CopyGroup group = findCopyGroup(id);
        if (group != null) {
            group.returnFoldersByDeletedCopy.remove(id);
            group.idsOfCancelledVerbs.add(id);
        }
    }

    /** Returns the messages of the {@link CopyGroup} that has message {@code id}, or none. */
    public List<MessageId> listCopyGroupIds(MessageId id) {
        CopyGroup group = findCopyGroup(id);
        return group == null ? List.of() : Collections.unmodifiableList(group.messageIds);
    }

    /**
     * Forgets the groups that a replay which starts after a Cutover could not know. Only a replay that starts before it
     * can have a return folder left. The Cutover may have restored a deleted copy live, so such a copy stays from now on.
     */
    void clearAtCutover() {
        Set<CopyGroup> retained = returnFolders.keySet().stream()
                .map(copyGroupsByMessage::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        copyGroupsByMessage.values().retainAll(retained);
        for (CopyGroup group : retained) {
            group.returnFoldersByDeletedCopy.clear();
            group.deletedCopiesById.clear();
            group.removedCopyIds.clear();
        }
    }

    /** Rule 12: makes the email's later verbs replay under version 3, even before a Cutover of an earlier version. */
    public void upgradeEmail(EmailId emailId) {
        upgradedEmailIds.add(emailId);
    }

    boolean isUpgraded(EmailId emailId) {
        return !upgradedEmailIds.isEmpty() && upgradedEmailIds.contains(emailId);
    }

    /** Returns the number of marks that outlast the tracking of their messages. */
    public int getUntrackedMarkCount() {
        return upgradedEmailIds.size()
                + PENDING_RETURN_MARK_COUNT * pendingReturns.getEntries().size();
    }

    /** The position of a message that a Deliver created is its email's id. No other message is ever surplus or spare. */
    private static EmailId getDeliveredEmailId(MessageId id) {
        return new EmailId(id.getPosition());
    }
}
