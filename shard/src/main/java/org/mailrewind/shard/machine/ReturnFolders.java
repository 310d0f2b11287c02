package org.mailrewind.shard.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.InteractionFlags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.ReturnFolderTable;
import org.mailrewind.store.UidRedirect;

/**
 * Keeps misfiled, unopened mail from being lost after the cutover, in a folder that serves as a trash under any name.
 * The return is logged as ordinary verbs, so it holds on every timeline.
 */
final class ReturnFolders {
    private final VerbLog log;
    private final MailboxWriter mailbox;
    private final ReturnFolderTable table;

    ReturnFolders(VerbLog log) {
        this.log = log;
        this.mailbox = log.mailbox();
        this.table = new ReturnFolderTable(mailbox);
    }

    void recordOpening(EmailId emailId) {
        if (mayHaveRows()) {
            table.deleteRow(emailId);
        }
    }

    /** Must precede the Move or Copy of {@code selection}. A forwarded one takes mail out of its repaired folder. */
    void recordTransfer(List<Selected> selection, String destination) {
        if (!mayHaveRows() || !mayServeAsTrash(destination)) {
            return;
        }
        for (Selected selected : selection) {
            UidRedirect redirect = selected.redirect();
            if (redirect == null || selected.observedFolder().equals(FolderNames.INBOX)) {
                continue;
            }
            Message message = mailbox.toMessage(selected.message());
            if (!message.folder().equals(selected.observedFolder())
                    && !message.folder().equals(destination)
                    && !FolderNames.isJunkOrTrash(message.folder())
                    && InteractionFlags.isUnread(message, mailbox.getLastUndo())) {
                table.putRow(message.emailId(), new ReturnFolderTable.Row(redirect.undo(), 0, message.folder()));
            }
        }
    }

    /**
     * Applies {@code removal} to {@code selection}, apart from the last message of each email that has a return folder.
     * Those go there unread, and the follow-up notice lists them.
     */
    void applyRemoval(Verb.Builder removal, List<Selected> selection) {
        Map<MessageId, ReturnFolderTable.Row> returning = mayHaveRows() ? findReturning(selection) : Map.of();
        List<Selected> removed = selection;
        if (!returning.isEmpty()) {
            returnMessages(returning);
            removed = selection.stream()
                    .filter(selected ->
                            !returning.containsKey(selected.message().id()))
                    .toList();
        }
        if (!removed.isEmpty() || removal.hasDeleteFolder()) {
            log.apply(removal, removed);
        }
        FollowUps.reportReturned(log.shard(), mailbox, removal.build(), returning);
    }

    private Map<MessageId, ReturnFolderTable.Row> findReturning(List<Selected> selection) {
        Map<MessageId, ReturnFolderTable.Row> returning = new TreeMap<>();
        Map<EmailId, Integer> removedCounts = new HashMap<>();
        for (Selected selected : selection) {
            Message message = mailbox.toMessage(selected.message());
            int removedCount = removedCounts.merge(message.emailId(), 1, Integer::sum);
            ReturnFolderTable.Row row = mayServeAsTrash(message.folder()) ? table.findRow(message.emailId()) : null;
            if (row != null
                    && !row.folder().isEmpty()
                    && !row.folder().equals(message.folder())
                    && removedCount
                            == mailbox.getEmails()
                                    .get(message.emailId())
                                    .usage()
                                    .messageCount()) {
                returning.put(message.id(), row);
            }
        }
        return returning;
    }

    private void returnMessages(Map<MessageId, ReturnFolderTable.Row> returning) {
        List<Selected> selection =
                returning.keySet().stream().map(this::selectMessage).toList();
        SetFlags.Builder reset = SetFlags.newBuilder()
                .setOperation(FlagOperation.FLAG_OPERATION_REMOVE)
                .setFlags(Flags.of(Flags.DELETED | Flags.SEEN));
        log.apply(Verb.newBuilder().setSetFlags(reset), selection);
        selection.forEach(selected -> table.deleteRow(selected.message().emailId()));
        Map<String, List<Selected>> selectionsByFolder = new TreeMap<>();
        returning.forEach((id, row) -> selectionsByFolder
                .computeIfAbsent(
                        mailbox.getFolders().find(row.folder()) == null ? FolderNames.INBOX : row.folder(),
                        _ -> new ArrayList<>())
                .add(selectMessage(id)));
        selectionsByFolder.forEach((folder, messages) ->
                log.apply(Verb.newBuilder().setMove(Move.newBuilder().setDestination(folder)), messages));
    }

    private Selected selectMessage(MessageId id) {
        var message = Objects.requireNonNull(mailbox.findMessage(id));
        return new Selected(message, null, mailbox.toMessage(message).folder());
    }

    private boolean mayHaveRows() {
        return mailbox.getLastUndo() != 0 && log.isAtLevel3();
    }

    /** A permanent folder has another purpose, and a move to a disposal folder was itself the deletion. */
    private static boolean mayServeAsTrash(String folder) {
        return !FolderNames.isPermanent(folder) && !DisposalFolders.contains(folder, RulesVersion.V3);
    }
}
