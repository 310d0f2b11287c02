package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Purge;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.LiveVerbs;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.Folder;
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
            Predicate<StoredMessage> isPurged = omitsReturning && mailbox.getLastCutover() != 0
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

    /** Restricts {@code isInBounds} to the messages that do not return to their homes. */
    private static Predicate<StoredMessage> excludeReturning(
            StoredMailbox mailbox, Folder folder, Predicate<StoredMessage> isInBounds, MailboxScan scan) {
        Map<MessageId, Boolean> returnsById = new HashMap<>();
        return isInBounds.and(message -> {
            if (message.guard() != null && !returnsById.containsKey(message.id())) {
                List<StoredMessage> family = new FamilyFinder(mailbox).listGuardedFamily(message);
                scan.charge(family.size());
                simulatePurge(mailbox, family, member -> member.folderId() == folder.getId() && isInBounds.test(member))
                        .getImagesList()
                        .forEach(images -> returnsById.put(new MessageId(images.getMessageId()), images.getReturned()));
            }
            return !returnsById.getOrDefault(message.id(), false);
        });
    }

    /** Applies a Purge to a copy of {@code family}. One verb stands for all pages, of which only the last can cause a return. */
    private static HistoryRecord simulatePurge(
            StoredMailbox mailbox, List<StoredMessage> family, Predicate<StoredMessage> isSelected) {
        InMemoryMailbox copy = new InMemoryMailbox(_ -> family.getFirst().emailId());
        Verb.Builder purge = Verb.newBuilder().setPurge(Purge.getDefaultInstance());
        for (StoredMessage member : family) {
            Message message = mailbox.toMessage(member);
            copy.ensureFolder(message.folder());
            copy.putMessage(message);
            if (isSelected.test(member)) {
                purge.addMessages(message.toNamedMessage(false));
            }
        }
        return LiveVerbs.apply(
                copy,
                HistoryRecord.newBuilder().setPosition(mailbox.getVersion() + 1).setVerb(purge));
    }

    /** Counts the messages that one page of a purge removes, without those that return to their homes. */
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
