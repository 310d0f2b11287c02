package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMessage;

/** Finds the messages that an operator's purge removes, off the apply thread. */
public final class PurgeQuery {
    private static final int PURGE_COMMAND_MESSAGE_COUNT = 500;

    /** The commands of one page of a purge. */
    public record PurgePage(List<PurgeMessages> commands, ByteString nextPage) {}

    private PurgeQuery() {}

    /** Selects the messages of one page of a purge. */
    public static PurgePage selectPage(ShardReader shard, PurgeRequest request, ByteString page) {
        if (shard.getOperation(request.getOperationId()).finished()) {
            return new PurgePage(List.of(), ByteString.EMPTY);
        }
        if (!request.getAddress().isEmpty()) {
            Refusals.requireMailbox(
                    shard.findMailbox(MailboxId.of(new Address(request.getAddress()))), request.getAddress());
        }
        PurgeBounds bounds = new PurgeBounds(shard, request);
        List<PurgeMessages> commands = new ArrayList<>();
        MailboxScan scan = new MailboxScan(shard);
        ByteString nextPage = scan.run(request.getAddress(), page, (_, mailbox, offset) -> {
            Folder folder = mailbox.getFolders().find(FolderNames.normalize(request.getFolder()));
            if (mailbox.isDeleted() || folder == null || folder.getMessageCount() == 0) {
                return PageToken.MAILBOX_END;
            }
            Predicate<StoredMessage> isPurged = bounds.createPredicate(mailbox, folder, scan);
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
        return new PurgePage(commands, nextPage);
    }

    /** Counts the messages that {@link #selectPage} selects. */
    public static ControlResponse countPage(ShardReader shard, PurgeRequest request, ByteString pageToken) {
        PurgePage page = selectPage(shard, request, pageToken);
        return ControlResponse.newBuilder()
                .setCount(page.commands().stream()
                        .mapToLong(
                                command -> UidSet.fromProto(command.getUids()).size())
                        .sum())
                .setNextPage(page.nextPage())
                .build();
    }
}
