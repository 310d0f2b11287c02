package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ReturnFolderTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** Finds the messages that an operator's purge removes, off the apply thread. */
public final class PurgeQuery {
    private static final int PURGE_COMMAND_MESSAGE_COUNT = 500;

    /** The commands of one page of a purge. */
    public record PurgePage(List<PurgeMessages> commands, ByteString nextPage, boolean lacksFolder) {}

    private PurgeQuery() {}

    /** Selects the messages of one page of a purge. */
    public static PurgePage selectPage(ShardReader shard, PurgeRequest request, ByteString page) {
        return selectPage(shard, request, page, false);
    }

    private static PurgePage selectPage(
            ShardReader shard, PurgeRequest request, ByteString page, boolean omitsReturning) {
        if (shard.getOperation(request.getOperationId()).finished()) {
            return new PurgePage(List.of(), ByteString.EMPTY, false);
        }
        if (!request.getAddress().isEmpty()) {
            Refusals.requireMailbox(
                    shard.findMailbox(MailboxId.of(new Address(request.getAddress()))), request.getAddress());
        }
        PurgeBounds bounds = new PurgeBounds(shard, request);
        List<PurgeMessages> commands = new ArrayList<>();
        AtomicBoolean lacksFolder = new AtomicBoolean(true);
        MailboxScan scan = new MailboxScan(shard);
        ByteString nextPage = scan.run(request.getAddress(), page, (_, mailbox, offset) -> {
            Folder folder = mailbox.getFolders().find(FolderNames.normalize(request.getFolder()));
            if (mailbox.isDeleted() || folder == null) {
                return PageToken.MAILBOX_END;
            }
            lacksFolder.set(false);
            if (folder.getMessageCount() == 0) {
                return PageToken.MAILBOX_END;
            }
            Predicate<StoredMessage> isInBounds = bounds.createPredicate(mailbox, folder, scan);
            Predicate<StoredMessage> isPurged = omitsReturning && mailbox.getLastUndo() != 0
                    ? excludeReturning(mailbox, folder, isInBounds, scan)
                    : isInBounds;
            List<Long> uids = new ArrayList<>();
            long resumeUid = MessageScan.run(mailbox, folder.getId(), UidSet.ALL.startingAt(offset), message -> {
                scan.charge(1);
                return !isPurged.test(message)
                        || (uids.size() < PURGE_COMMAND_MESSAGE_COUNT && uids.add(message.uid()));
            });
            if (!uids.isEmpty()) {
                // A page's commands apply together, so it holds no more than about two full ones.
                scan.charge(200L * uids.size());
                commands.add(PurgeMessages.newBuilder()
                        .setMailboxId(mailbox.getId().value())
                        .setOperationId(request.getOperationId())
                        .setFolderId(folder.getId())
                        .setUids(UidSet.of(
                                        uids.stream().mapToLong(Long::longValue).toArray())
                                .toProto())
                        .build());
            }
            return resumeUid == 0 ? PageToken.MAILBOX_END : resumeUid;
        });
        return new PurgePage(commands, nextPage, lacksFolder.get());
    }

    /** Restricts {@code isInBounds} to the messages that {@code ReturnFolders.applyRemoval} does not return. */
    private static Predicate<StoredMessage> excludeReturning(
            StoredMailbox mailbox, Folder folder, Predicate<StoredMessage> isInBounds, MailboxScan scan) {
        ReturnFolderTable table = new ReturnFolderTable(mailbox);
        Map<Long, List<StoredMessage>> messagesByGroup = new HashMap<>();
        Predicate<StoredMessage> isSelected =
                message -> message.folderId() == folder.getId() && isInBounds.test(message);
        Predicate<StoredMessage> mayReturn = isSelected.and(message -> {
            PendingReturn row = table.findRow(message.id());
            return row != null && PendingReturns.overridesRemoval(row, folder.getName());
        });
        Predicate<StoredMessage> isReturning = mayReturn.and(message -> {
            PendingReturn row = Objects.requireNonNull(table.findRow(message.id()));
            List<StoredMessage> group = messagesByGroup.computeIfAbsent(row.getGroupId(), groupId -> {
                List<MessageId> ids = table.listGroup(groupId);
                scan.charge(ids.size());
                return ids.stream()
                        .map(mailbox.getMessages()::find)
                        .filter(Objects::nonNull)
                        .toList();
            });
            // A group can span pages and returns one message, so only its first candidate counts.
            return group.stream()
                            .filter(mayReturn)
                            .findFirst()
                            .orElseThrow()
                            .id()
                            .equals(message.id())
                    && group.stream()
                            .allMatch(other -> isSelected.test(other)
                                    || PendingReturns.isBeingDeleted(mailbox.toMessage(other), row.getFolder()));
        });
        return isInBounds.and(isReturning.negate());
    }

    /** Counts the messages that one page of a purge removes, without those that go to their return folders. */
    public static ControlResponse countPage(ShardReader shard, PurgeRequest request, ByteString pageToken) {
        PurgePage page = selectPage(shard, request, pageToken, true);
        return ControlResponse.newBuilder()
                .setCount(page.commands().stream()
                        .mapToLong(
                                command -> UidSet.fromProto(command.getUids()).size())
                        .sum())
                .setNextPage(page.nextPage())
                .setLacksFolder(page.lacksFolder())
                .build();
    }
}
