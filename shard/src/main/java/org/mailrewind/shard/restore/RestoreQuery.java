package org.mailrewind.shard.restore;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeletedFolder;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.DeletedMessage;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.shard.restore.RemovalHistory.RemovedMessage;
import org.mailrewind.store.ShardView;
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
    private static final long PAGE_ENTRY_SIZE_BYTES = 150;

    /** A selected message, without its window. {@code maxLiveCount} is its value of {@code message_counts}. */
    private record PageEntry(
            String destination,
            long arrival,
            RestoredMessage message,
            long maxLiveCount,
            boolean hasSecondFolder,
            long hashedBytes) {}

    private static final Comparator<PageEntry> PAGE_ORDER =
            Comparator.comparing(PageEntry::destination).thenComparingLong(PageEntry::arrival);

    private final ShardView shard;
    private final RestoreRequest request;
    private final int maxWindowRemovalCount;
    private @Nullable AppliedRepairs repairs;

    public RestoreQuery(ShardView shard, RestoreRequest request, int maxWindowRemovalCount) {
        this.shard = shard;
        this.request = request;
        this.maxWindowRemovalCount = maxWindowRemovalCount;
    }

    /**
     * Returns the first commands that the restore still needs, or none once it is complete. They have at most a window's number of
     * messages, the first ones of all windows, so that each folder keeps its order.
     */
    public List<RestoreMessages> selectPage() {
        StoredOperation operation = shard.getOperation(request.getOperationId());
        if (operation.finished()) {
            return List.of();
        }
        int maxEntryCount = Math.min(maxWindowRemovalCount, MAX_PAGE_COMMAND_COUNT * MAX_COMMAND_MESSAGE_COUNT);
        PriorityQueue<PageEntry> entries = new PriorityQueue<>(PAGE_ORDER.reversed());
        Map<String, List<PageEntry>> entriesByDestination = new TreeMap<>();
        long[] sizeBytes = {0};
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RestoreQuery.class)) {
            MemoryMeter meter = new MemoryMeter(memory);
            long windowId = 0;
            do {
                windowId = visitWindow(windowId, operation.startPosition(), (selection, _) -> {
                    sizeBytes[0] += selection.sizeBytes;
                    if (request.getDestination().isEmpty()) {
                        selection
                                .deletedFolders
                                .keySet()
                                .forEach(name -> entriesByDestination.put(name, new ArrayList<>()));
                    }
                    for (RemovedMessage message : selection.messages) {
                        PageEntry entry = createEntry(selection, message);
                        meter.accept(estimateSizeBytes(entry));
                        entries.add(entry);
                        if (entries.size() > maxEntryCount) {
                            meter.accept(-estimateSizeBytes(entries.remove()));
                        }
                    }
                });
            } while (windowId != 0);
            checkQuota(sizeBytes[0]);
            entries.stream()
                    .sorted(PAGE_ORDER)
                    .forEachOrdered(entry -> entriesByDestination
                            .computeIfAbsent(entry.destination(), _ -> new ArrayList<>())
                            .add(entry));
            return entriesByDestination.entrySet().stream()
                    .flatMap(folder -> createCommands(folder.getKey(), folder.getValue()).stream())
                    .limit(MAX_PAGE_COMMAND_COUNT)
                    .map(RestoreMessages.Builder::build)
                    .toList();
        }
    }

    private static long estimateSizeBytes(PageEntry entry) {
        return PAGE_ENTRY_SIZE_BYTES
                + Flags.estimateKeywordBytes(entry.message().getFlags());
    }

    /** Passes the window from {@code firstEmailId} to {@code visitor}, and returns the next one's first id, or zero. */
    private long visitWindow(long firstEmailId, long endPosition, BiConsumer<RestoreSelection, MemoryMeter> visitor) {
        StoredMailbox mailbox = getMailbox();
        if (repairs == null) {
            repairs = new AppliedRepairs(shard, new Address(request.getAddress()), mailbox);
        }
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RestoreQuery.class)) {
            MemoryMeter meter = new MemoryMeter(memory);
            EmailWindow window = new EmailWindow(mailbox, request.getSinceMs(), firstEmailId, maxWindowRemovalCount);
            visitor.accept(new RestoreSelection(mailbox, repairs, request, window, endPosition, meter), meter);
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

    private static PageEntry createEntry(RestoreSelection selection, RemovedMessage message) {
        int restoredCount = selection.countsBySecondFolderEmail.getOrDefault(message.emailId(), 0);
        return new PageEntry(
                selection.getDestination(message),
                message.arrival(),
                RestoredMessage.newBuilder()
                        .setEmailId(message.emailId().value())
                        .setFlags(message.flags())
                        .build(),
                selection.getLiveMessageCount(message.emailId().value()) + Math.max(0, restoredCount - 1),
                restoredCount > 0,
                selection.finder.countHashedBytes(message.emailId()));
    }

    /** Without {@code entries}, the one command creates the folder. */
    private List<RestoreMessages.Builder> createCommands(String destination, List<PageEntry> entries) {
        StoredMailbox mailbox = getMailbox();
        RestoreMessages empty = RestoreMessages.newBuilder()
                .setMailboxId(mailbox.getId().value())
                .setOperationId(request.getOperationId())
                .setLastCutover(mailbox.getLastCutover())
                .setRestore(Restore.newBuilder().setDestination(destination))
                .build();
        List<RestoreMessages.Builder> commands = new ArrayList<>(List.of(empty.toBuilder()));
        long sizeBytes = 0;
        long hashedBytes = 0;
        for (PageEntry entry : entries) {
            if (commands.getLast().getRestoreBuilder().getMessagesCount() == MAX_COMMAND_MESSAGE_COUNT
                    || sizeBytes > MAX_COMMAND_SIZE_BYTES
                    || hashedBytes > MAX_COMMAND_HASHED_BYTES) {
                commands.add(empty.toBuilder());
                sizeBytes = 0;
                hashedBytes = 0;
            }
            RestoreMessages.Builder command = commands.getLast();
            command.getRestoreBuilder().addMessages(entry.message());
            if (entry.hasSecondFolder()) {
                command.addSecondFolderEmailIds(entry.message().getEmailId()).setSelectedVersion(mailbox.getVersion());
            }
            if (entry.maxLiveCount() > 0) {
                command.putMessageCounts(entry.message().getEmailId(), entry.maxLiveCount());
            }
            sizeBytes += entry.message().getFlags().getSerializedSize();
            hashedBytes += entry.hashedBytes();
        }
        return commands;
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
