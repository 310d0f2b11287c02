package org.mailrewind.shard.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.legacy.InteractionFlags;
import org.mailrewind.model.legacy.PendingReturns;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.GroupMessage;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.Selected;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.legacy.ReturnFolderTable;

/**
 * Below feature level 4, names the messages of verbs and keeps misfiled, unopened mail from being lost after the cutover, in a folder that serves as a trash under any name.
 * The return is logged as ordinary verbs, so it holds on every timeline.
 */
public final class ReturnFolders {
    /** A selected message that has a row. */
    private record Candidate(MessageId id, PendingReturn row, boolean mayReturn) {}

    /** Bounds the size of the record of a removal or an opening. */
    private static final int MAX_RECORDED_GROUP_MESSAGE_COUNT = 32;

    /** Logs a verb whose messages correspond to {@code selection} by index. */
    @FunctionalInterface
    public interface VerbSink {
        HistoryRecord logVerb(Verb.Builder verb, List<Selected> selection);
    }

    private final MailboxWriter mailbox;
    private final VerbSink sink;

    public ReturnFolders(MailboxWriter mailbox, VerbSink sink) {
        this.mailbox = mailbox;
        this.sink = sink;
    }

    /** Returns whether a Copy below feature level 4 has named {@code message} through a retired UID since the last cutover. */
    public boolean isCopied(StoredMessage message) {
        return InteractionFlags.isCopied(mailbox.toMessage(message), mailbox.getLastCutover());
    }

    public HistoryRecord applyVerb(Verb.Builder verb, List<Selected> selection) {
        return applyVerb(verb, selection, Map.of());
    }

    /** @param groupFieldsById the fields of each named message that describe its group, for a removal */
    private HistoryRecord applyVerb(
            Verb.Builder verb, List<Selected> selection, Map<MessageId, NamedMessage> groupFieldsById) {
        boolean hasPendingReturns = false;
        Set<MessageId> selectedIds =
                selection.stream().anyMatch(selected -> selected.redirect() != null) ? collectIds(selection) : Set.of();
        for (Selected selected : selection) {
            NamedMessage named = mailbox.nameMessage(selected.message());
            if (selected.redirect() != null) {
                named = named.toBuilder()
                        .setObservedFolder(selected.observedFolder())
                        .setForwarded(mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2))
                        .setUnderVersion3(isAtLevel3())
                        .setInObservedFolder(
                                isAtLevel3() && named.getObservedFolder().equals(selected.observedFolder()))
                        .setSkipped(selected.skipsDeletion())
                        .build();
            }
            if (verb.getSetFlags().getBodyFetched() && isAtLevel3()) {
                named = named.toBuilder()
                        .setUnderVersion3(true)
                        .setHasRetiredUid(selected.message().forwardedSinceCutover() != 0)
                        .build();
            }
            PendingReturn entry = findPendingReturn(selected.message().id());
            if (entry != null && named.getForwarded() && isFlagOrMoveDeletion(verb)) {
                named = named.toBuilder()
                        .mergeFrom(describeGroup(selected.message().id(), entry, selectedIds))
                        .build();
            }
            if (entry == null && named.getUnderVersion3() && (verb.hasMove() || verb.hasCopy())) {
                // A forwarded transfer can give the message a return folder, on this timeline or on a later one.
                entry = PendingReturn.newBuilder()
                        .setEmailId(named.getEmailId())
                        .setGroupId(named.getEmailId())
                        .build();
            }
            if (entry != null) {
                hasPendingReturns = true;
                named = named.toBuilder()
                        .setPendingReturn(entry)
                        .mergeFrom(groupFieldsById.getOrDefault(
                                selected.message().id(), NamedMessage.getDefaultInstance()))
                        .addAllGroupMessages(
                                verb.getSetFlags().getBodyFetched()
                                        ? listOtherMessages(
                                                entry, selected.message().id())
                                        : List.of())
                        .build();
            }
            verb.addMessages(named);
        }
        if (hasPendingReturns) {
            PendingReturns pendingReturns = new PendingReturns();
            pendingReturns.applyVerb(
                    mailbox.getNextEmailId().value(), verb.build(), mailbox::getMessage, mailbox.getLastCutover());
            new TreeMap<>(pendingReturns.getEntries()).forEach(new ReturnFolderTable(mailbox)::putRow);
        }
        return sink.logVerb(verb, selection);
    }

    private boolean isAtLevel3() {
        return mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
    }

    private static boolean isFlagOrMoveDeletion(Verb.Builder verb) {
        return verb.hasMove()
                ? DisposalFolders.contains(verb.getMove().getDestination(), RulesVersion.V3)
                : verb.hasSetFlags() && Verbs.addsAny(verb.getSetFlags(), Flags.DELETED);
    }

    private @Nullable PendingReturn findPendingReturn(MessageId id) {
        return mailbox.getLastCutover() != 0 && isAtLevel3() ? new ReturnFolderTable(mailbox).findRow(id) : null;
    }

    /**
     * Applies {@code removal} to {@code selection}, apart from the last message of each group if it has a return folder.
     * Those go there unread.
     *
     * @return the entries of the returned messages, which the follow-up notice must list
     */
    public Map<MessageId, PendingReturn> applyRemoval(Verb.Builder removal, List<Selected> selection) {
        Map<MessageId, PendingReturn> returning = new TreeMap<>();
        Map<MessageId, NamedMessage> groupFieldsById = new HashMap<>();
        Set<MessageId> selectedIds = collectIds(selection);
        for (Candidate candidate : listCandidates(selection)) {
            List<Message> remaining =
                    streamRemainingMessages(candidate.row(), selectedIds).toList();
            NamedMessage.Builder fields = NamedMessage.newBuilder();
            if (remaining.isEmpty() && candidate.mayReturn()) {
                returning.put(candidate.id(), candidate.row());
            } else if (remaining.isEmpty()) {
                fields.setLastInGroup(true).addAllDeletedGroupMessageIds(listDeletedCopyIds(candidate, selectedIds));
            } else if (remaining.stream()
                    .map(Message::folder)
                    .noneMatch(List.of(FolderNames.INBOX, candidate.row().getFolder())::contains)) {
                fields.addGroupMessages(createGroupMessage(remaining.getLast().id()));
            }
            groupFieldsById.put(candidate.id(), fields.build());
        }
        if (!returning.isEmpty()) {
            returnMessages(returning);
        }
        List<Selected> removed = selection.stream()
                .filter(selected -> !returning.containsKey(selected.message().id()))
                .toList();
        if (!removed.isEmpty() || removal.hasDeleteFolder()) {
            applyVerb(removal, removed, groupFieldsById);
        }
        return returning;
    }

    /** Makes a forwarded move to a disposal folder skip each unopened source whose forwarded copies are all deleted. */
    public List<Selected> guardMove(List<Selected> selection, String destination) {
        if (!DisposalFolders.contains(destination, RulesVersion.V3)) {
            return selection;
        }
        Set<MessageId> selectedIds = collectIds(selection);
        return selection.stream()
                .map(selected -> isSourceWithoutCopy(selected, selectedIds) ? selected.withSkippedDeletion() : selected)
                .toList();
    }

    /** Like {@link #guardMove}, for a forwarded write that adds \Deleted. */
    public List<Selected> guardDeletedFlag(List<Selected> selection) {
        Set<MessageId> selectedIds = collectIds(selection);
        return selection.stream()
                .map(selected -> !Flags.hasAny(selected.message().flags(), Flags.DELETED)
                                && isSourceWithoutCopy(selected, selectedIds)
                        ? selected.withSkippedDeletion()
                        : selected)
                .toList();
    }

    /** Returns the fields with which replay repeats {@link #guardMove} and {@link #guardDeletedFlag} for message {@code id}. */
    private NamedMessage describeGroup(MessageId id, PendingReturn row, Set<MessageId> selectedIds) {
        if (streamRemainingMessages(row, selectedIds).findAny().isPresent()) {
            return NamedMessage.getDefaultInstance();
        }
        return NamedMessage.newBuilder()
                .setLastInGroup(true)
                .addAllDeletedGroupMessageIds(listDeletedCopyIds(new Candidate(id, row, false), Set.of()))
                .build();
    }

    /** Returns the {@code group_messages} of message {@code messageId}, whose entry is {@code row}. */
    private List<GroupMessage> listOtherMessages(PendingReturn row, MessageId messageId) {
        ReturnFolderTable table = new ReturnFolderTable(mailbox);
        return table.listGroup(row.getGroupId()).stream()
                .filter(id -> !id.equals(messageId) && mailbox.getMessage(id) != null)
                .limit(MAX_RECORDED_GROUP_MESSAGE_COUNT)
                .map(this::createGroupMessage)
                .toList();
    }

    private GroupMessage createGroupMessage(MessageId id) {
        return GroupMessage.newBuilder()
                .setMessageId(id.value())
                .setPendingReturn(Objects.requireNonNull(findPendingReturn(id)))
                .build();
    }

    private boolean isSourceWithoutCopy(Selected selected, Set<MessageId> selectedIds) {
        PendingReturn row = selected.redirect() == null
                ? null
                : findPendingReturn(selected.message().id());
        return row != null
                && !row.getFolder().isEmpty()
                && isCopied(selected.message())
                && streamRemainingMessages(row, selectedIds).findAny().isEmpty();
    }

    private static Set<MessageId> collectIds(List<Selected> selection) {
        return selection.stream().map(selected -> selected.message().id()).collect(Collectors.toSet());
    }

    /** Returns the last message of each group in {@code selection}, preferring one that may return. */
    private List<Candidate> listCandidates(List<Selected> selection) {
        Map<Long, Candidate> candidatesByGroup = new HashMap<>();
        for (Selected selected : selection) {
            PendingReturn row = findPendingReturn(selected.message().id());
            if (row != null) {
                String folder = mailbox.toMessage(selected.message()).folder();
                candidatesByGroup.merge(
                        row.getGroupId(),
                        new Candidate(selected.message().id(), row, PendingReturns.overridesRemoval(row, folder)),
                        (earlier, later) -> earlier.mayReturn() && !later.mayReturn() ? earlier : later);
            }
        }
        return List.copyOf(candidatesByGroup.values());
    }

    private Stream<Message> streamRemainingMessages(PendingReturn row, Set<MessageId> removedIds) {
        return new ReturnFolderTable(mailbox)
                .listGroup(row.getGroupId()).stream()
                        .filter(id -> !removedIds.contains(id))
                        .map(mailbox::getMessage)
                        .filter(copy -> copy != null && !PendingReturns.isBeingDeleted(copy, row.getFolder()))
                        .limit(MAX_RECORDED_GROUP_MESSAGE_COUNT);
    }

    /** Replay tracks each of these messages if it remains on its timeline, since it then differs from the live one. */
    private List<Long> listDeletedCopyIds(Candidate last, Set<MessageId> removedIds) {
        return new ReturnFolderTable(mailbox)
                .listGroup(last.row().getGroupId()).stream()
                        .filter(id -> !id.equals(last.id()) && (removedIds.contains(id) || isDeleted(id)))
                        .limit(MAX_RECORDED_GROUP_MESSAGE_COUNT)
                        .map(MessageId::value)
                        .toList();
    }

    private boolean isDeleted(MessageId id) {
        Message message = mailbox.getMessage(id);
        return message == null
                || Flags.hasAny(message.flags(), Flags.DELETED)
                || FolderNames.isJunkOrTrash(message.folder());
    }

    private void returnMessages(Map<MessageId, PendingReturn> returning) {
        SetFlags.Builder reset = SetFlags.newBuilder()
                .setOperation(FlagOperation.FLAG_OPERATION_REMOVE)
                .setFlags(PendingReturns.CLEARED_FLAGS);
        applyVerb(
                Verb.newBuilder().setSetFlags(reset),
                returning.keySet().stream().map(this::selectMessage).toList());
        Map<String, List<Selected>> selectionsByFolder = new TreeMap<>();
        returning.forEach((id, row) -> selectionsByFolder
                .computeIfAbsent(
                        mailbox.getFolders().find(row.getFolder()) != null ? row.getFolder() : FolderNames.INBOX,
                        _ -> new ArrayList<>())
                .add(selectMessage(id)));
        selectionsByFolder.forEach((folder, messages) ->
                applyVerb(Verb.newBuilder().setMove(Move.newBuilder().setDestination(folder)), messages));
    }

    private Selected selectMessage(MessageId id) {
        var message = Objects.requireNonNull(mailbox.findMessage(id));
        return new Selected(message, null, mailbox.toMessage(message).folder());
    }
}
