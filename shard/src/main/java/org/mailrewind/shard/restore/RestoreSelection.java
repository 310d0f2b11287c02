package org.mailrewind.shard.restore;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.RestoreCommands;
import org.mailrewind.shard.restore.RemovalHistory.RemovedMessage;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** What a restore adds to one mailbox: each missing family's last matching removal, and the deleted folders. */
final class RestoreSelection {
    private static final int LIVE_MESSAGE_SIZE_BYTES = 300;

    /** What two emails with equal bytes have in common. */
    private record ContentKey(long messageIdHash, int bodySizeBytes) {}

    /** Newest removal first. */
    final List<RemovedMessage> messages = new ArrayList<>();

    final Map<String, Removal> deletedFolders;
    final StoredMailbox mailbox;
    long sizeBytes;
    long existingCount;

    private final RestoreRequest request;
    private final long endPosition;
    private final FamilyFinder finder;
    private final RemovalHistory history;
    private final Map<EmailId, StoredEmail> emailsById = new HashMap<>();
    private final Map<ContentKey, EmailId> firstIdsByKey = new HashMap<>();
    private final Map<ByteString, EmailId> firstIdsByDigest = new HashMap<>();
    private final Map<EmailId, EmailId> familyIdsByEmail = new HashMap<>();

    /** @param endPosition a family that has had a later removal is omitted, so that a restore never competes with the user */
    RestoreSelection(ShardReader shard, RestoreRequest request, long endPosition, MemoryMeter memory) {
        this.request = request;
        this.endPosition = endPosition;
        mailbox = Refusals.requireMailbox(
                shard.findMailbox(MailboxId.of(new Address(request.getAddress()))), request.getAddress());
        finder = new FamilyFinder(mailbox);
        history = new RemovalHistory(mailbox, request.getSinceMs(), request.getOperationId(), memory);
        deletedFolders = history.listDeletedFolders();
        deletedFolders
                .entrySet()
                .removeIf(entry -> !matchesRequest(entry.getKey(), entry.getValue()) || isExisting(entry.getKey()));
        addMissingMessages(selectLastRemovals(), memory);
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

    /** Throws {@link RefusedException} if the messages do not fit. */
    void checkQuota() {
        if (sizeBytes > 0) {
            Refusals.checkQuota(mailbox, sizeBytes, 0);
        }
    }

    private List<RemovedMessage> selectLastRemovals() {
        List<RemovedMessage> selected = new ArrayList<>();
        Set<EmailId> decidedIds = new HashSet<>();
        // A client can move a restored message to a disposal folder before the next selection, which would restore it
        // again.
        history.restoredEmailIds.forEach(id -> decidedIds.add(getFamilyId(new EmailId(id))));
        for (RemovedMessage message : history.messages.reversed()) {
            if (history.isImportCancelled(message.emailId())) {
                continue;
            }
            // Only a Purge has an operation id. An earlier removal of the same email must not get around it.
            boolean isExcluded = message.removal().getPosition() > endPosition
                    || (message.removal().getOperationId() != 0 && !request.getIncludesPurged());
            if (isExcluded) {
                decidedIds.add(getFamilyId(message.emailId()));
            } else if (matchesRequest(message.folder().value, message.removal())
                    && decidedIds.add(getFamilyId(message.emailId()))) {
                selected.add(message);
            }
        }
        return selected;
    }

    private void addMissingMessages(List<RemovedMessage> selected, MemoryMeter memory) {
        Set<EmailId> emailIds = new HashSet<>(history.getLinkedIds());
        history.getLinkedIds().forEach(id -> emailIds.add(history.getFirstId(id)));
        selected.forEach(message -> emailIds.add(message.emailId()));
        emailIds.removeIf(id -> findEmail(id) == null);
        Map<EmailId, List<StoredMessage>> liveMessagesByFamily = new HashMap<>();
        // A missed message would be restored as a duplicate.
        Map<EmailId, List<StoredMessage>> families = finder.findCompleteFamilies(
                emailIds, live -> memory.accept(LIVE_MESSAGE_SIZE_BYTES + Flags.estimateKeywordBytes(live.flags())));
        families.forEach((id, live) -> {
            if (!live.isEmpty()) {
                liveMessagesByFamily
                        .computeIfAbsent(getFamilyId(id), _ -> new ArrayList<>(1))
                        .addAll(live);
            }
        });
        for (RemovedMessage message : selected) {
            List<StoredMessage> live = liveMessagesByFamily.getOrDefault(getFamilyId(message.emailId()), List.of());
            if (RestoreCommands.isPresent(mailbox, live, getDestination(message))) {
                existingCount++;
            } else if (emailIds.contains(message.emailId())) {
                messages.add(message);
                sizeBytes += getSizeBytes(message);
            }
        }
    }

    private boolean matchesRequest(String folder, Removal removal) {
        return (request.getFolder().isEmpty()
                        || folder.equals(request.getFolder())
                        || FolderNames.isDescendant(folder, request.getFolder()))
                && (!request.hasUntilMs() || removal.getTimeMs() <= request.getUntilMs())
                && removal.getPosition() <= endPosition;
    }

    /** Returns an id that emails share if Append sources link them, or if they have equal bytes and a Message-ID. */
    private EmailId getFamilyId(EmailId id) {
        return familyIdsByEmail.computeIfAbsent(history.getFirstId(id), this::findEqualEmail);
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
