package org.mailrewind.shard.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.InteractionFlags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.GroupMessage;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.ReturnFolderTable;

/**
 * Keeps misfiled, unopened mail from being lost after the cutover, in a folder that serves as a trash under any name.
 * The return is logged as ordinary verbs, so it holds on every timeline.
 */
final class ReturnFolders {
    /** A selected message that has a row. */
    private record Candidate(MessageId id, PendingReturn row, boolean mayReturn) {}

    /** Bounds the size of the record of a removal or an opening. */
    private static final int MAX_RECORDED_GROUP_MESSAGE_COUNT = 32;

    private final VerbLog log;
    private final MailboxWriter mailbox;

    ReturnFolders(VerbLog log) {
        this.log = log;
        this.mailbox = log.mailbox();
    }

    /**
     * Applies {@code removal} to {@code selection}, apart from the last message of each group if it has a return folder.
     * Those go there unread, and the follow-up notice lists them.
     *
     * @return the number of removed messages
     */
    int applyRemoval(Verb.Builder removal, List<Selected> selection) {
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
            log.apply(removal, removed, groupFieldsById);
        }
        FollowUps.reportReturned(log.shard(), mailbox, removal.build(), returning);
        return removed.size();
    }

    /** Makes a forwarded move to a disposal folder skip each unopened source whose forwarded copies are all deleted. */
    List<Selected> guardMove(List<Selected> selection, String destination) {
        if (!DisposalFolders.contains(destination, RulesVersion.V3)) {
            return selection;
        }
        Set<MessageId> selectedIds = collectIds(selection);
        return selection.stream()
                .map(selected -> isSourceWithoutCopy(selected, selectedIds) ? selected.withSkippedDeletion() : selected)
                .toList();
    }

    /** Like {@link #guardMove}, for a forwarded write that adds \Deleted. */
    List<Selected> guardDeletedFlag(List<Selected> selection) {
        Set<MessageId> selectedIds = collectIds(selection);
        return selection.stream()
                .map(selected -> !Flags.hasAny(selected.message().flags(), Flags.DELETED)
                                && isSourceWithoutCopy(selected, selectedIds)
                        ? selected.withSkippedDeletion()
                        : selected)
                .toList();
    }

    /** Returns the fields with which replay repeats {@link #guardMove} and {@link #guardDeletedFlag} for message {@code id}. */
    NamedMessage describeGroup(MessageId id, PendingReturn row, Set<MessageId> selectedIds) {
        if (streamRemainingMessages(row, selectedIds).findAny().isPresent()) {
            return NamedMessage.getDefaultInstance();
        }
        return NamedMessage.newBuilder()
                .setLastInGroup(true)
                .addAllDeletedGroupMessageIds(listDeletedCopyIds(new Candidate(id, row, false), Set.of()))
                .build();
    }

    /** Returns the {@code group_messages} of message {@code messageId}, whose entry is {@code row}. */
    List<GroupMessage> listOtherMessages(PendingReturn row, MessageId messageId) {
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
                .setPendingReturn(Objects.requireNonNull(log.findPendingReturn(id)))
                .build();
    }

    private boolean isSourceWithoutCopy(Selected selected, Set<MessageId> selectedIds) {
        PendingReturn row = selected.redirect() == null
                ? null
                : log.findPendingReturn(selected.message().id());
        return row != null
                && !row.getFolder().isEmpty()
                && InteractionFlags.isCopied(mailbox.toMessage(selected.message()), mailbox.getLastCutover())
                && streamRemainingMessages(row, selectedIds).findAny().isEmpty();
    }

    static Set<MessageId> collectIds(List<Selected> selection) {
        return selection.stream().map(selected -> selected.message().id()).collect(Collectors.toSet());
    }

    /** Returns the last message of each group in {@code selection}, preferring one that may return. */
    private List<Candidate> listCandidates(List<Selected> selection) {
        Map<Long, Candidate> candidatesByGroup = new HashMap<>();
        for (Selected selected : selection) {
            PendingReturn row = log.findPendingReturn(selected.message().id());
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
        log.apply(
                Verb.newBuilder().setSetFlags(reset),
                returning.keySet().stream().map(this::selectMessage).toList());
        Map<String, List<Selected>> selectionsByFolder = new TreeMap<>();
        returning.forEach((id, row) -> selectionsByFolder
                .computeIfAbsent(
                        mailbox.getFolders().find(row.getFolder()) != null ? row.getFolder() : FolderNames.INBOX,
                        _ -> new ArrayList<>())
                .add(selectMessage(id)));
        selectionsByFolder.forEach((folder, messages) ->
                log.apply(Verb.newBuilder().setMove(Move.newBuilder().setDestination(folder)), messages));
    }

    private Selected selectMessage(MessageId id) {
        var message = Objects.requireNonNull(mailbox.findMessage(id));
        return new Selected(message, null, mailbox.toMessage(message).folder());
    }
}
