package org.mailrewind.shard.restore;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.Message;
import org.mailrewind.shard.machine.RestoreCommands;
import org.mailrewind.shard.restore.RemovalHistory.RemovedMessage;
import org.mailrewind.shard.restore.RemovalHistory.Restoration;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** What a restore adds from one {@link EmailWindow}: the last matching removal of each missing content, and the deleted folders. */
final class RestoreSelection {
    static final Comparator<RemovedMessage> NEWEST_FIRST = Comparator.comparingLong(
                    (RemovedMessage message) -> message.removal().getPosition())
            .thenComparingLong(RemovedMessage::arrival)
            .reversed();

    private static final int LIVE_MESSAGE_SIZE_BYTES = 300;

    /** An email with more live messages is omitted without reading them. */
    private static final int MAX_LIVE_MESSAGE_COUNT = 100_000;

    /** What two emails with equal bytes have in common. */
    private record ContentKey(long messageIdHash, int bodySizeBytes) {}

    /** Newest removal first. */
    final List<RemovedMessage> messages = new ArrayList<>();

    final Map<String, Removal> deletedFolders;
    final StoredMailbox mailbox;
    long sizeBytes;
    long existingCount;

    /** The emails that return to a second folder, and how many messages each gets. */
    final Map<EmailId, Integer> countsBySecondFolderEmail = new HashMap<>();

    final FamilyFinder finder;

    private final EmailWindow window;
    private final RestoreRequest request;
    private final long endPosition;
    private final Map<EmailId, StoredEmail> emailsById = new HashMap<>();
    private final Map<ContentKey, EmailId> firstIdsByKey = new HashMap<>();
    private final Map<ByteString, EmailId> firstIdsByDigest = new HashMap<>();
    private final Map<EmailId, EmailId> contentIdsByEmail = new HashMap<>();

    /** @param endPosition an email that has had a later removal is omitted, so that a restore never competes with the user */
    RestoreSelection(
            StoredMailbox mailbox,
            AppliedRepairs repairs,
            RestoreRequest request,
            EmailWindow window,
            long endPosition,
            MemoryMeter memory) {
        this.mailbox = mailbox;
        this.request = request;
        this.window = window;
        this.endPosition = endPosition;
        finder = new FamilyFinder(mailbox);
        RemovalHistory history = new RemovalHistory(mailbox, repairs, window, request, endPosition, memory);
        deletedFolders = history.folders.listDeletedFolders();
        deletedFolders
                .entrySet()
                .removeIf(entry -> !matchesRequest(entry.getKey(), entry.getValue()) || isExisting(entry.getKey()));
        addMissingMessages(history, memory);
    }

    String getDestination(RemovedMessage message) {
        return request.getDestination().isEmpty() ? message.folder().value : request.getDestination();
    }

    boolean isExisting(String folder) {
        return mailbox.getFolders().find(folder) != null;
    }

    int getSizeBytes(RemovedMessage message) {
        return getEmail(message.emailId()).sizeBytes();
    }

    long getLiveMessageCount(long emailId) {
        return getEmail(new EmailId(emailId)).usage().messageCount();
    }

    private void addMissingMessages(RemovalHistory history, MemoryMeter memory) {
        Map<EmailId, List<RemovedMessage>> removalsByContent = new HashMap<>();
        Set<EmailId> emailIds = new HashSet<>();
        for (RemovedMessage message : history.messages.reversed()) {
            if (findEmail(message.emailId()) != null
                    && getLiveMessageCount(message.emailId().value()) <= MAX_LIVE_MESSAGE_COUNT) {
                removalsByContent
                        .computeIfAbsent(getContentId(message.emailId()), _ -> new ArrayList<>(1))
                        .add(message);
                if (matchesRequest(message.folder().value, message.removal())) {
                    emailIds.add(message.emailId());
                }
            }
        }
        Map<EmailId, List<Restoration>> restorationsByContent = history.restorations.stream()
                .collect(Collectors.groupingBy(restoration -> getContentId(restoration.emailId())));
        // A missed message would be restored as a duplicate.
        Map<EmailId, List<StoredMessage>> families = finder.findCompleteFamilies(
                emailIds, live -> memory.accept(LIVE_MESSAGE_SIZE_BYTES + Flags.estimateKeywordBytes(live.flags())));
        removalsByContent.forEach((contentId, removals) ->
                selectRemovals(removals, restorationsByContent.getOrDefault(contentId, List.of()), families));
        messages.sort(NEWEST_FIRST);
    }

    /** Selects among the {@code removals} of one content, which are newest first. */
    private void selectRemovals(
            List<RemovedMessage> removals, List<Restoration> restorations, Map<EmailId, List<StoredMessage>> families) {
        // Only a Purge has an operation id. An earlier removal of the same email must not get around it.
        List<RemovedMessage> candidates = removals.stream()
                .takeWhile(message -> message.removal().getPosition() <= endPosition
                        && (message.removal().getOperationId() == 0 || request.getIncludesPurged()))
                .filter(message -> matchesRequest(message.folder().value, message.removal()))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        RemovedMessage last = candidates.getFirst();
        List<Message> live = RestoreCommands.listEqualMessages(
                mailbox, finder, last.emailId(), Objects.requireNonNull(families.get(last.emailId())));
        // A client can move a restored message to a disposal folder before the next selection, which would restore it
        // again.
        List<Restoration> ownRestorations = restorations.stream()
                .filter(restoration -> restoration.operationId() == request.getOperationId())
                .toList();
        boolean isRestored = ownRestorations.stream()
                .anyMatch(restoration -> restoration.destination().equals(getDestination(last))
                        || restoration.folder().value.equals(getDestination(last))
                        || !mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5));
        // An earlier page may have returned the email to a deleted folder.
        List<Message> earlierLive = live.stream()
                .filter(message -> message.folder().equals(getDestination(last))
                        || ownRestorations.stream()
                                .noneMatch(restoration ->
                                        restoration.position() == message.id().getPosition()))
                .toList();
        Map<String, RemovedMessage> selectedByFolder = new HashMap<>(2);
        if (!isRestored && !RestoreCommands.isPresent(earlierLive, getDestination(last), false)) {
            selectedByFolder.put(getDestination(last), last);
        }
        int firstFolderCount = selectedByFolder.size();
        if (request.getDestination().isEmpty()
                && removals.size() > 1
                && mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            Set<String> folders =
                    removals.stream().map(message -> message.folder().value).collect(Collectors.toSet());
            for (RemovedMessage message : candidates) {
                if (!selectedByFolder.containsKey(message.folder().value)
                        && lacksSecondMessage(message, folders, restorations, live)) {
                    selectedByFolder.put(message.folder().value, message);
                }
            }
        }
        for (RemovedMessage message : selectedByFolder.values()) {
            if (window.contains(message.emailId().value())) {
                messages.add(message);
                sizeBytes += getSizeBytes(message);
                if (selectedByFolder.size() > firstFolderCount || !ownRestorations.isEmpty()) {
                    countsBySecondFolderEmail.merge(message.emailId(), 1, Integer::sum);
                }
            }
        }
        if (selectedByFolder.isEmpty()
                && !isRestored
                && window.contains(last.emailId().value())) {
            existingCount++;
        }
    }

    /**
     * Returns whether {@code message} returns to its deleted folder, although restores return its email to other folders too.
     *
     * @param folders those from which the email was removed
     */
    private static boolean lacksSecondMessage(
            RemovedMessage message, Set<String> folders, List<Restoration> restorations, List<Message> live) {
        if (!message.isOfDeletedFolder() || RestoreCommands.isPresent(live, message.folder().value, true)) {
            return false;
        }
        Set<Long> restorePositions = new HashSet<>();
        for (Restoration restoration : restorations) {
            if (restoration.position() > message.removal().getPosition()) {
                String folder = restoration.folder().value;
                if (folder.equals(message.folder().value) || !folders.contains(folder)) {
                    return false;
                }
                restorePositions.add(restoration.position());
            }
        }
        return live.stream()
                .filter(Message::isKept)
                .allMatch(kept -> restorePositions.contains(kept.id().getPosition()));
    }

    private boolean matchesRequest(String folder, Removal removal) {
        return (request.getFolder().isEmpty()
                        || folder.equals(request.getFolder())
                        || FolderNames.isDescendant(folder, request.getFolder()))
                && (!request.hasUntilMs() || removal.getTimeMs() <= request.getUntilMs())
                && removal.getPosition() <= endPosition;
    }

    /** Returns an id that emails share if they have equal bytes and a Message-ID. */
    private EmailId getContentId(EmailId id) {
        return contentIdsByEmail.computeIfAbsent(id, this::findEqualEmail);
    }

    /** Reads the bytes only if another email has the same key. */
    private EmailId findEqualEmail(EmailId id) {
        StoredEmail email = findEmail(id);
        EmailId firstId = email == null || email.messageIdHash() == 0
                ? null
                : firstIdsByKey.putIfAbsent(
                        new ContentKey(email.messageIdHash(), email.sizeBytes() - email.headerSizeBytes()), id);
        if (firstId == null) {
            return id;
        }
        firstIdsByDigest.putIfAbsent(finder.getDigest(firstId), firstId);
        return firstIdsByDigest.computeIfAbsent(finder.getDigest(id), _ -> id);
    }

    private @Nullable StoredEmail findEmail(EmailId id) {
        return emailsById.computeIfAbsent(id, mailbox.getEmails()::find);
    }

    private StoredEmail getEmail(EmailId id) {
        return Objects.requireNonNull(findEmail(id));
    }
}
