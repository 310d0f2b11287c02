package org.mailrewind.model;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;

/**
 * The return folders that outlast a Cutover, on one timeline. Each verb records the live state of its messages, so the
 * shard and replay run the same transitions, and replay can start anywhere.
 */
public final class PendingReturns {
    /** The flags that a message loses when it returns. */
    public static final FlagSet CLEARED_FLAGS = Flags.of(Flags.DELETED | Flags.SEEN);

    private final Map<MessageId, PendingReturn> entries = new HashMap<>();
    private long firstReplayedUndo = Long.MAX_VALUE;

    /** Returns whether {@code entry} overrides the removal of its group's last message from {@code folder}. */
    public static boolean overridesRemoval(PendingReturn entry, String folder) {
        return !entry.getFolder().isEmpty()
                && !UndoRules.endsReturnFolder(entry.getFolder(), folder)
                && !FolderNames.isJunkOrTrash(folder);
    }

    /** Rule 6: returns whether {@code copy} cannot stand in for a message that has {@code returnFolder}. */
    public static boolean isBeingDeleted(Message copy, String returnFolder) {
        return Flags.hasAny(copy.flags(), Flags.DELETED)
                || (DisposalFolders.contains(copy.folder(), RulesVersion.V3)
                        && !copy.folder().equals(returnFolder));
    }

    /** Returns the entries of the messages that the applied verbs have named, created or listed. */
    public Map<MessageId, PendingReturn> getEntries() {
        return Collections.unmodifiableMap(entries);
    }

    public boolean containsMessage(long messageId) {
        return !entries.isEmpty() && entries.containsKey(new MessageId(messageId));
    }

    /** Returns false if {@link #isRecomputed} is false for every entry. */
    public boolean hasReplayedCutover() {
        return firstReplayedUndo != Long.MAX_VALUE;
    }

    /** Returns whether {@code liveEntry} got its folder within the replayed history, so that it is void on this timeline. */
    public boolean isRecomputed(PendingReturn liveEntry) {
        return liveEntry.getUndo() >= firstReplayedUndo;
    }

    /** Applies the verb at {@code position}. {@code findMessage} reads the mailbox before that verb. */
    public void applyVerb(long position, Verb verb, Function<MessageId, @Nullable Message> findMessage, long lastUndo) {
        loadRecordedEntries(verb);
        for (int index = 0; index < verb.getMessagesCount() && !entries.isEmpty(); index++) {
            NamedMessage named = verb.getMessages(index);
            MessageId id = new MessageId(named.getMessageId());
            if (!entries.containsKey(id)) {
                continue;
            }
            if (verb.hasMove()) {
                applyTransfer(named, verb.getMove().getDestination(), findMessage, lastUndo);
            } else if (verb.hasCopy() || verb.hasAppend()) {
                String destination = verb.hasCopy()
                        ? verb.getCopy().getDestination()
                        : verb.getAppend().getFolder();
                PendingReturn source = applyTransfer(named, destination, findMessage, lastUndo);
                if (!isUnprotectedForwardedCopy(named, source, destination)) {
                    putCopy(position, index, verb, source);
                }
            } else if (verb.hasExpunge() || verb.hasDeleteFolder() || verb.hasPurge()) {
                named.getGroupMessagesList()
                        .forEach(other -> inheritFolder(new MessageId(other.getMessageId()), getEntry(id)));
            } else if (verb.hasSetFlags() && isOpening(verb.getSetFlags())) {
                clearFolder(id);
                named.getGroupMessagesList().forEach(other -> clearFolder(new MessageId(other.getMessageId())));
            }
        }
    }

    /** Notes a cancelled verb. Its copies inherit their sources' entries, because rule 2 can reinstate them. */
    void skipVerb(long position, Verb verb, Function<MessageId, @Nullable Message> findMessage, long lastUndo) {
        loadRecordedEntries(verb);
        for (int index = 0; index < verb.getMessagesCount() && (verb.hasCopy() || verb.hasAppend()); index++) {
            NamedMessage named = verb.getMessages(index);
            MessageId sourceId = new MessageId(named.getMessageId());
            PendingReturn source = entries.get(sourceId);
            if (source != null) {
                PendingReturn copy = named.getForwarded() && source.getFolder().isEmpty()
                        ? applyTransfer(named, verb.getCopy().getDestination(), findMessage, lastUndo)
                        : source;
                putCopy(position, index, verb, copy);
                entries.put(sourceId, source);
            }
        }
    }

    /** Adds the entries that {@code verb} records, unless this timeline has its own. */
    private void loadRecordedEntries(Verb verb) {
        for (NamedMessage named : verb.getMessagesList()) {
            if (named.hasPendingReturn()) {
                loadRecordedEntry(named.getMessageId(), named.getPendingReturn());
                named.getGroupMessagesList()
                        .forEach(other -> loadRecordedEntry(other.getMessageId(), other.getPendingReturn()));
            }
        }
    }

    private void loadRecordedEntry(long messageId, PendingReturn recorded) {
        entries.putIfAbsent(new MessageId(messageId), isRecomputed(recorded) ? withFolder(recorded, "") : recorded);
    }

    void recordCutover(long undo) {
        firstReplayedUndo = Math.min(firstReplayedUndo, undo);
    }

    /** Puts {@code messages} into one group. Those that have a group keep it. */
    void addGroup(List<Message> messages) {
        long groupId = messages.stream()
                .map(message -> entries.get(message.id()))
                .filter(Objects::nonNull)
                .map(PendingReturn::getGroupId)
                .findFirst()
                .orElse(messages.getLast().emailId().value());
        for (Message message : messages) {
            entries.putIfAbsent(
                    message.id(),
                    PendingReturn.newBuilder()
                            .setEmailId(message.emailId().value())
                            .setGroupId(groupId)
                            .build());
        }
    }

    /** Gives message {@code id} the folder of {@code entry}, unless it has one. */
    void addEntry(MessageId id, PendingReturn entry) {
        entries.merge(id, entry, (old, _) -> old.getFolder().isEmpty() ? withFolder(old, entry.getFolder()) : old);
    }

    PendingReturn getEntry(MessageId id) {
        return entries.getOrDefault(id, PendingReturn.getDefaultInstance());
    }

    void setFolder(MessageId id, String folder) {
        entries.computeIfPresent(id, (_, entry) -> withFolder(entry, folder));
    }

    void clearFolder(MessageId id) {
        setFolder(id, "");
    }

    PendingReturns createCopy() {
        PendingReturns copy = new PendingReturns();
        copy.entries.putAll(entries);
        copy.firstReplayedUndo = firstReplayedUndo;
        return copy;
    }

    /** Updates and returns the entry of a message that is moved or copied to {@code destination}. */
    private PendingReturn applyTransfer(
            NamedMessage named, String destination, Function<MessageId, @Nullable Message> findMessage, long lastUndo) {
        MessageId id = new MessageId(named.getMessageId());
        boolean isDeletion = DisposalFolders.contains(destination, RulesVersion.V3);
        if (UndoRules.endsReturnFolder(getEntry(id).getFolder(), named.getObservedFolder()) && !named.getForwarded()) {
            // The client found the message where it belongs, as after a forwarded copy.
            clearFolder(id);
        }
        if (named.getForwarded() && !isDeletion && getEntry(id).getFolder().isEmpty()) {
            Message message = findMessage.apply(id);
            if (message != null && isMisfiledAndUnopened(message, named, lastUndo)) {
                entries.put(
                        id,
                        getEntry(id).toBuilder()
                                .setFolder(message.folder())
                                .setUndo(lastUndo)
                                .build());
            }
        }
        // Rule 6 decides about a forwarded deletion, and may skip it.
        if ((isDeletion && !named.getForwarded())
                || UndoRules.endsReturnFolder(getEntry(id).getFolder(), destination)) {
            clearFolder(id);
        }
        return getEntry(id);
    }

    /** Such a copy joins no group, or it would stand in for a source that gets a return folder later. */
    private static boolean isUnprotectedForwardedCopy(NamedMessage named, PendingReturn source, String destination) {
        return named.getForwarded()
                && DisposalFolders.contains(destination, RulesVersion.V3)
                && source.getFolder().isEmpty()
                // Otherwise the copy has a live row, which this timeline must overwrite.
                && named.getPendingReturn().getFolder().isEmpty();
    }

    private void inheritFolder(MessageId id, PendingReturn removed) {
        if (getEntry(id).getFolder().isEmpty() && !removed.getFolder().isEmpty()) {
            entries.put(
                    id,
                    getEntry(id).toBuilder()
                            .setFolder(removed.getFolder())
                            .setUndo(removed.getUndo())
                            .build());
        }
    }

    private void putCopy(long position, int ordinal, Verb verb, PendingReturn source) {
        entries.put(
                Verbs.getCopyId(verb.getCopy(), position, ordinal),
                verb.hasAppend() ? source.toBuilder().setEmailId(position).build() : source);
    }

    private static boolean isMisfiledAndUnopened(Message message, NamedMessage named, long lastUndo) {
        return UndoRules.isOutsideObservedFolder(message, named)
                && !named.getObservedFolder().equals(FolderNames.INBOX)
                && !FolderNames.isJunkOrTrash(message.folder())
                && !InteractionFlags.hasAny(
                        message, lastUndo, InteractionFlags.OPENED | InteractionFlags.OPENED_WITH_RETIRED_UID);
    }

    private static boolean isOpening(SetFlags setFlags) {
        return setFlags.getBodyFetched()
                && UndoRules.addsAny(setFlags, Flags.SEEN)
                && !UndoRules.addsAny(setFlags, Flags.DELETED);
    }

    private static PendingReturn withFolder(PendingReturn entry, String folder) {
        return entry.toBuilder().setFolder(folder).build();
    }
}
