package org.mailrewind.shard.machine.legacy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** Finds a live message with the same email as a removed one, for a later page of a COPY without a stage. */
public final class ReplacementFinder {
    /** Bounds the lookups by id among the messages of a delivery. */
    private static final int MAX_CHECKED_ORDINAL_COUNT = 32;

    private final StoredMailbox mailbox;

    public ReplacementFinder(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Maps each of {@code removedIds} to its replacement, and omits those that have none. */
    public Map<MessageId, StoredMessage> findReplacements(List<MessageId> removedIds) {
        Map<MessageId, EmailId> emailIds = findEmailIds(Set.copyOf(removedIds));
        Map<EmailId, StoredMessage> messages = findMessages(Set.copyOf(emailIds.values()));
        Map<MessageId, StoredMessage> replacements = new HashMap<>();
        emailIds.forEach((removedId, emailId) -> {
            StoredMessage message = messages.get(emailId);
            if (message != null) {
                replacements.put(removedId, message);
            }
        });
        return replacements;
    }

    /** A message's position is its email's id, unless a Copy created it. Omits copies older than the history. */
    private Map<MessageId, EmailId> findEmailIds(Set<MessageId> messageIds) {
        Map<MessageId, EmailId> emailIds = new HashMap<>();
        Set<Long> copyPositions = new HashSet<>();
        for (MessageId id : messageIds) {
            EmailId emailId = new EmailId(id.getPosition());
            if (mailbox.getEmails().find(emailId) != null) {
                emailIds.put(id, emailId);
            } else {
                copyPositions.add(id.getPosition());
            }
        }
        for (long position : copyPositions) {
            HistoryRecord record = mailbox.getHistory().find(position);
            if (record == null) {
                continue;
            }
            for (MessageImages images : record.getImagesList()) {
                MessageId id = new MessageId(images.getMessageId());
                if (messageIds.contains(id)) {
                    emailIds.put(id, new EmailId(images.getEmailId()));
                }
            }
        }
        return emailIds;
    }

    /** No index leads from an email to its copies, so the emails that no lookup resolves share one scan of the mailbox. */
    private Map<EmailId, StoredMessage> findMessages(Set<EmailId> emailIds) {
        Map<EmailId, StoredMessage> messages = new HashMap<>();
        Set<EmailId> unresolvedIds = new HashSet<>();
        for (EmailId emailId : emailIds) {
            StoredEmail email = mailbox.getEmails().find(emailId);
            if (email == null || email.usage().messageCount() == 0) {
                continue;
            }
            StoredMessage message = email.usage().messageCount() == 1
                    ? mailbox.getMessages().find(new MessageId(email.usage().messageIdXor()))
                    : findDeliveredMessage(emailId);
            if (message != null) {
                messages.put(emailId, message);
            } else {
                unresolvedIds.add(emailId);
            }
        }
        if (unresolvedIds.isEmpty()) {
            return messages;
        }
        for (Folder folder : mailbox.getFolders().listAll()) {
            boolean continues = mailbox.getMessages().visit(folder.getId(), 1, Folder.MAX_UID, message -> {
                if (unresolvedIds.remove(message.emailId())) {
                    messages.put(message.emailId(), message);
                }
                return !unresolvedIds.isEmpty();
            });
            if (!continues) {
                break;
            }
        }
        return messages;
    }

    /** Prefers a message without \Deleted. */
    private @Nullable StoredMessage findDeliveredMessage(EmailId emailId) {
        return IntStream.range(0, MAX_CHECKED_ORDINAL_COUNT)
                .mapToObj(ordinal -> mailbox.getMessages().find(MessageId.of(emailId.value(), ordinal)))
                .filter(Objects::nonNull)
                .filter(message -> message.emailId().equals(emailId))
                .min(Comparator.comparing(message -> Flags.hasAny(message.flags(), Flags.DELETED)))
                .orElse(null);
    }
}
