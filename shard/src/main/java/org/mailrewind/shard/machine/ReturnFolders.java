package org.mailrewind.shard.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.Move;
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
        Set<MessageId> lastIds = new HashSet<>();
        for (Candidate last : listLastInGroups(selection)) {
            lastIds.add(last.id());
            if (last.mayReturn()) {
                returning.put(last.id(), last.row());
            }
        }
        if (!returning.isEmpty()) {
            returnMessages(returning);
        }
        List<Selected> removed = selection.stream()
                .filter(selected -> !returning.containsKey(selected.message().id()))
                .toList();
        if (!removed.isEmpty() || removal.hasDeleteFolder()) {
            log.apply(removal, removed, lastIds);
        }
        FollowUps.reportReturned(log.shard(), mailbox, removal.build(), returning);
        return removed.size();
    }

    /** Returns one message of each group that has none left without {@code selection}, other than those being deleted. */
    private List<Candidate> listLastInGroups(List<Selected> selection) {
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
        if (candidatesByGroup.isEmpty()) {
            return List.of();
        }
        Set<MessageId> selectedIds =
                selection.stream().map(selected -> selected.message().id()).collect(Collectors.toSet());
        return candidatesByGroup.values().stream()
                .filter(candidate -> !hasRemainingCopy(candidate.row(), selectedIds))
                .toList();
    }

    private boolean hasRemainingCopy(PendingReturn row, Set<MessageId> removedIds) {
        return new ReturnFolderTable(mailbox)
                .listGroup(row.getGroupId()).stream()
                        .filter(id -> !removedIds.contains(id))
                        .map(mailbox::getMessage)
                        .anyMatch(copy -> copy != null && !PendingReturns.isBeingDeleted(copy, row.getFolder()));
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
