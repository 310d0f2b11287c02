package org.mailrewind.shard.restore;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeletedFolder;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.DeletedMessage;
import org.mailrewind.client.proto.ListDeletedMail;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.shard.restore.RemovalHistory.RemovedMessage;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredOperation;
import org.mailrewind.store.notice.EmailDescriptions;

/** Turns a {@link RestoreSelection} into log commands or a listing, off the apply thread. Each call reads the mailbox's whole history. */
public final class RestoreQuery {
    private static final int MAX_COMMAND_MESSAGE_COUNT = 500;
    private static final int MAX_COMMAND_SIZE_BYTES = 256 * 1024;
    private static final int MAX_PAGE_COMMAND_COUNT = 200;

    private RestoreQuery() {}

    /** Returns the first commands that the restore still needs, which keep the emails' order of arrival within a folder. */
    public static List<RestoreMessages> selectPage(ShardReader shard, RestoreRequest request) {
        StoredOperation operation = shard.getOperation(request.getOperationId());
        if (operation.finished()) {
            return List.of();
        }
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RestoreQuery.class)) {
            RestoreSelection selection =
                    new RestoreSelection(shard, request, operation.startPosition(), new MemoryMeter(memory));
            selection.checkQuota();
            Map<String, List<RemovedMessage>> messagesByDestination = selection.messages.stream()
                    .sorted(Comparator.comparing(RemovedMessage::emailId))
                    .collect(Collectors.groupingBy(selection::getDestination, TreeMap::new, Collectors.toList()));
            if (request.getDestination().isEmpty()) {
                selection.deletedFolders.keySet().forEach(name -> messagesByDestination.putIfAbsent(name, List.of()));
            }
            return messagesByDestination.entrySet().stream()
                    .flatMap(entry -> splitIntoVerbs(entry.getKey(), entry.getValue()).stream())
                    .limit(MAX_PAGE_COMMAND_COUNT)
                    .map(restore -> RestoreMessages.newBuilder()
                            .setMailboxId(selection.mailbox.getId().value())
                            .setOperationId(request.getOperationId())
                            .setLastCutover(selection.mailbox.getLastCutover())
                            .setRestore(restore)
                            .putAllMessageCounts(collectMessageCounts(selection, restore))
                            .build())
                    .toList();
        }
    }

    private static Map<Long, Long> collectMessageCounts(RestoreSelection selection, Restore.Builder restore) {
        return restore.getMessagesList().stream()
                .map(RestoredMessage::getEmailId)
                .filter(id -> selection.getLiveMessageCount(id) > 0)
                .collect(Collectors.toMap(id -> id, selection::getLiveMessageCount));
    }

    private static List<Restore.Builder> splitIntoVerbs(String destination, List<RemovedMessage> messages) {
        List<Restore.Builder> verbs =
                new ArrayList<>(List.of(Restore.newBuilder().setDestination(destination)));
        long sizeBytes = 0;
        for (RemovedMessage message : messages) {
            if (verbs.getLast().getMessagesCount() == MAX_COMMAND_MESSAGE_COUNT || sizeBytes > MAX_COMMAND_SIZE_BYTES) {
                verbs.add(Restore.newBuilder().setDestination(destination));
                sizeBytes = 0;
            }
            verbs.getLast()
                    .addMessages(RestoredMessage.newBuilder()
                            .setEmailId(message.emailId().value())
                            .setFlags(message.flags()));
            sizeBytes += message.flags().getSerializedSize();
        }
        return verbs;
    }

    public static ControlResponse listDeletedMail(ShardReader shard, ListDeletedMail request) {
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RestoreQuery.class)) {
            MemoryMeter meter = new MemoryMeter(memory);
            RestoreSelection selection = new RestoreSelection(shard, request.getSelection(), Long.MAX_VALUE, meter);
            DeletedMail.Builder listing = DeletedMail.newBuilder()
                    .setMessageCount(selection.messages.size())
                    .setSizeBytes(selection.sizeBytes)
                    .setExistingCount(selection.existingCount);
            summarizeFolders(selection).forEach(listing::addFolders);
            selection.messages.stream().limit(request.getLimit()).forEach(message -> {
                DeletedMessage described = describeMessage(selection, message);
                meter.accept(4L * described.getSerializedSize());
                listing.addMessages(described);
            });
            try {
                selection.checkQuota();
            } catch (RefusedException e) {
                listing.setQuotaError(e.getFailure().getMessage());
            }
            return ControlResponse.newBuilder().setDeletedMail(listing).build();
        }
    }

    private static Collection<DeletedFolder.Builder> summarizeFolders(RestoreSelection selection) {
        Map<String, DeletedFolder.Builder> foldersByName = new TreeMap<>();
        selection.deletedFolders.forEach(
                (name, removal) -> foldersByName.put(name, describeFolder(selection, name, removal)));
        for (RemovedMessage message : selection.messages) {
            DeletedFolder.Builder folder = foldersByName.computeIfAbsent(
                    message.folder().value, name -> describeFolder(selection, name, message.removal()));
            folder.setMessageCount(folder.getMessageCount() + 1)
                    .setSizeBytes(folder.getSizeBytes() + selection.getSizeBytes(message));
        }
        return foldersByName.values();
    }

    private static DeletedFolder.Builder describeFolder(RestoreSelection selection, String name, Removal removal) {
        return DeletedFolder.newBuilder()
                .setName(name)
                .setIsMissing(!selection.isExisting(name))
                .setRemoval(removal);
    }

    private static DeletedMessage describeMessage(RestoreSelection selection, RemovedMessage message) {
        StoredMailbox mailbox = selection.mailbox;
        EmailDescription email =
                EmailDescriptions.describe(HeaderBlock.of(mailbox.getEmails().readHeader(message.emailId())), 0);
        return DeletedMessage.newBuilder()
                .setEmailId(message.emailId().value())
                .setEmailIdSalt(
                        mailbox.getShard().getEmailIdSalt(message.emailId().value()))
                .setFolder(message.folder().value)
                .setSubject(email.getSubject())
                .setFrom(email.getSender())
                .setSizeBytes(selection.getSizeBytes(message))
                .setRemoval(message.removal())
                .build();
    }
}
