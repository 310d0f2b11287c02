package org.mailrewind.shard.restore;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeletedFolder;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.DeletedMessage;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.shard.restore.RemovalHistory.RemovedMessage;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredOperation;
import org.mailrewind.store.notice.EmailDescriptions;

/**
 * Turns a {@link RestoreSelection} into log commands or a listing, off the apply thread. It holds one {@link EmailWindow} at
 * a time, and reads the mailbox's history twice for each.
 */
public final class RestoreQuery {
    /** The removals of a window, with their live messages and restorations, take half of the largest reservation. */
    public static final int MAX_WINDOW_REMOVAL_COUNT = Math.clamp(
            MemoryBudget.PROCESS.getMaxReservationBytes() / (4L * RemovalHistory.ENTRY_SIZE_BYTES), 1_000, 250_000);

    private static final int MAX_COMMAND_MESSAGE_COUNT = 500;
    private static final int MAX_COMMAND_SIZE_BYTES = 256 * 1024;

    /** The apply thread hashes the emails that may equal a live one. */
    private static final long MAX_COMMAND_HASHED_BYTES = 16 << 20;

    private static final int MAX_PAGE_COMMAND_COUNT = 200;

    /**
     * One step of a restore.
     *
     * @param commands empty once the restore is complete
     * @param firstEmailId the start of the window in which the next page continues
     */
    public record Page(List<RestoreMessages> commands, long firstEmailId) {}

    private final ShardReader shard;
    private final RestoreRequest request;
    private final int maxWindowRemovalCount;

    public RestoreQuery(ShardReader shard, RestoreRequest request, int maxWindowRemovalCount) {
        this.shard = shard;
        this.request = request;
        this.maxWindowRemovalCount = maxWindowRemovalCount;
    }

    /**
     * Returns the first commands that the restore still needs. They keep the order of a folder's messages within a window.
     *
     * @param firstEmailId from the previous page, or zero
     */
    public Page selectPage(long firstEmailId) {
        StoredOperation operation = shard.getOperation(request.getOperationId());
        if (operation.finished()) {
            return new Page(List.of(), 0);
        }
        List<RestoreMessages> commands = new ArrayList<>();
        long[] sizeBytes = {0};
        long pageId = 0;
        // Before the first message returns, all windows must fit into the quota.
        boolean checksAllWindows = operation.removedCount() == 0;
        long windowId = firstEmailId;
        do {
            pageId = commands.isEmpty() ? windowId : pageId;
            windowId = visitWindow(windowId, operation.startPosition(), (selection, _) -> {
                sizeBytes[0] += selection.sizeBytes;
                if (commands.isEmpty()) {
                    commands.addAll(createCommands(selection));
                }
            });
        } while (windowId != 0 && (checksAllWindows || commands.isEmpty()));
        checkQuota(sizeBytes[0]);
        return new Page(commands, pageId);
    }

    /** Passes the window from {@code firstEmailId} to {@code visitor}, and returns the next one's first id, or zero. */
    private long visitWindow(long firstEmailId, long endPosition, BiConsumer<RestoreSelection, MemoryMeter> visitor) {
        StoredMailbox mailbox = getMailbox();
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RestoreQuery.class)) {
            MemoryMeter meter = new MemoryMeter(memory);
            EmailWindow window = new EmailWindow(mailbox, request.getSinceMs(), firstEmailId, maxWindowRemovalCount);
            visitor.accept(new RestoreSelection(mailbox, request, window, endPosition, meter), meter);
            return window.getNextFirstId();
        }
    }

    private StoredMailbox getMailbox() {
        return Refusals.requireMailbox(
                shard.findMailbox(MailboxId.of(new Address(request.getAddress()))), request.getAddress());
    }

    /** Throws {@link RefusedException} if {@code sizeBytes} do not fit. */
    private void checkQuota(long sizeBytes) {
        if (sizeBytes > 0) {
            Refusals.checkQuota(getMailbox(), sizeBytes, 0);
        }
    }

    private List<RestoreMessages> createCommands(RestoreSelection selection) {
        Map<String, List<RemovedMessage>> messagesByDestination = selection.messages.stream()
                .sorted(Comparator.comparingLong(RemovedMessage::arrival))
                .collect(Collectors.groupingBy(selection::getDestination, TreeMap::new, Collectors.toList()));
        if (request.getDestination().isEmpty()) {
            selection.deletedFolders.keySet().forEach(name -> messagesByDestination.putIfAbsent(name, List.of()));
        }
        return messagesByDestination.entrySet().stream()
                .flatMap(entry -> splitIntoVerbs(selection, entry.getKey(), entry.getValue()).stream())
                .limit(MAX_PAGE_COMMAND_COUNT)
                .map(restore -> createCommand(selection, restore))
                .toList();
    }

    private RestoreMessages createCommand(RestoreSelection selection, Restore.Builder restore) {
        RestoreMessages.Builder command = RestoreMessages.newBuilder()
                .setMailboxId(selection.mailbox.getId().value())
                .setOperationId(request.getOperationId())
                .setLastCutover(selection.mailbox.getLastCutover())
                .setRestore(restore);
        for (RestoredMessage message : restore.getMessagesList()) {
            long maxCount = selection.getLiveMessageCount(message.getEmailId());
            Integer restoredCount = selection.countsBySecondFolderEmail.get(new EmailId(message.getEmailId()));
            if (restoredCount != null) {
                command.addSecondFolderEmailIds(message.getEmailId());
                maxCount += restoredCount - 1;
            }
            if (maxCount > 0) {
                command.putMessageCounts(message.getEmailId(), maxCount);
            }
        }
        return command.build();
    }

    private static List<Restore.Builder> splitIntoVerbs(
            RestoreSelection selection, String destination, List<RemovedMessage> messages) {
        List<Restore.Builder> verbs =
                new ArrayList<>(List.of(Restore.newBuilder().setDestination(destination)));
        long sizeBytes = 0;
        long hashedBytes = 0;
        for (RemovedMessage message : messages) {
            if (verbs.getLast().getMessagesCount() == MAX_COMMAND_MESSAGE_COUNT
                    || sizeBytes > MAX_COMMAND_SIZE_BYTES
                    || hashedBytes > MAX_COMMAND_HASHED_BYTES) {
                verbs.add(Restore.newBuilder().setDestination(destination));
                sizeBytes = 0;
                hashedBytes = 0;
            }
            verbs.getLast()
                    .addMessages(RestoredMessage.newBuilder()
                            .setEmailId(message.emailId().value())
                            .setFlags(message.flags()));
            sizeBytes += message.flags().getSerializedSize();
            hashedBytes += selection.finder.countHashedBytes(message.emailId());
        }
        return verbs;
    }

    /** Lists what a restore would add, with the {@code limit} latest removals. */
    public DeletedMail listDeletedMail(int limit) {
        DeletedMail.Builder listing = DeletedMail.newBuilder();
        Map<String, DeletedFolder.Builder> foldersByName = new TreeMap<>();
        TreeMap<RemovedMessage, DeletedMessage> latestMessages =
                new TreeMap<>(RestoreSelection.NEWEST_FIRST.thenComparingLong(RemovedMessage::messageId));
        long windowId = 0;
        do {
            windowId = visitWindow(windowId, Long.MAX_VALUE, (selection, meter) -> {
                listing.setMessageCount(listing.getMessageCount() + selection.messages.size())
                        .setSizeBytes(listing.getSizeBytes() + selection.sizeBytes)
                        .setExistingCount(listing.getExistingCount() + selection.existingCount);
                addFolders(selection, foldersByName);
                selection.messages.stream().limit(limit).forEach(message -> {
                    DeletedMessage described = describeMessage(selection, message);
                    meter.accept(4L * described.getSerializedSize());
                    latestMessages.put(message, described);
                    if (latestMessages.size() > limit) {
                        latestMessages.pollLastEntry();
                    }
                });
            });
        } while (windowId != 0);
        foldersByName.values().forEach(listing::addFolders);
        try {
            checkQuota(listing.getSizeBytes());
        } catch (RefusedException e) {
            listing.setQuotaError(e.getFailure().getMessage());
        }
        return listing.addAllMessages(latestMessages.values()).build();
    }

    private static void addFolders(RestoreSelection selection, Map<String, DeletedFolder.Builder> foldersByName) {
        selection.deletedFolders.forEach(
                (name, removal) -> foldersByName.putIfAbsent(name, describeFolder(selection, name, removal)));
        for (RemovedMessage message : selection.messages) {
            DeletedFolder.Builder folder = foldersByName.computeIfAbsent(
                    message.folder().value, name -> describeFolder(selection, name, message.removal()));
            folder.setMessageCount(folder.getMessageCount() + 1)
                    .setSizeBytes(folder.getSizeBytes() + selection.getSizeBytes(message));
            if (message.removal().getPosition() > folder.getRemoval().getPosition()) {
                folder.setRemoval(message.removal());
            }
        }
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
