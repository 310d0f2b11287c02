package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;

/**
 * One search for the live messages of some emails. No index leads from an email to its copies, but its row has their
 * number and the exclusive or of their ids. That identifies the last unknown message; only two or more need a scan.
 */
final class EmailMessageSearch {
    /** Bounds the lookups by id among the messages that a delivery can have created. */
    private static final int MAX_CHECKED_ORDINAL_COUNT = 32;

    /** The messages of one email that have not been found. */
    private record Remainder(long count, long idXor) {}

    private final StoredMailbox mailbox;
    private final Comparator<Folder> scanOrder;
    private final Map<EmailId, Remainder> remainders = new HashMap<>();
    private final LongSet foundIds = new LongOpenHashSet();
    private Consumer<StoredMessage> visitor = _ -> {};
    private long remainingRowCount;

    EmailMessageSearch(StoredMailbox mailbox, Set<EmailId> emailIds) {
        this(mailbox, emailIds, (_, _) -> 0);
    }

    /** {@code scanOrder} decides which messages a bounded scan finds, so it must not change for existing log entries. */
    EmailMessageSearch(StoredMailbox mailbox, Set<EmailId> emailIds, Comparator<Folder> scanOrder) {
        this.mailbox = mailbox;
        this.scanOrder = scanOrder;
        for (EmailId emailId : emailIds) {
            StoredEmail email = mailbox.emails.find(emailId);
            if (email != null && email.usage().messageCount() > 0) {
                remainders.put(
                        emailId,
                        new Remainder(
                                email.usage().messageCount(), email.usage().messageIdXor()));
            }
        }
    }

    /** Returns the messages, oldest first. Some are missing if the scan ends after {@code maxScannedRowCount} rows. */
    List<StoredMessage> findMessages(Collection<StoredMessage> knownMessages, long maxScannedRowCount) {
        List<StoredMessage> messages = new ArrayList<>();
        visitMessages(knownMessages, maxScannedRowCount, messages::add);
        messages.sort(Comparator.comparing(StoredMessage::id));
        return messages;
    }

    /** Like {@link #findMessages}, in any order and without retaining a message. */
    void visitMessages(
            Collection<StoredMessage> knownMessages, long maxScannedRowCount, Consumer<StoredMessage> messageVisitor) {
        visitor = messageVisitor;
        knownMessages.forEach(this::addMessage);
        List.copyOf(remainders.keySet()).forEach(this::findByIds);
        remainingRowCount = maxScannedRowCount;
        if (remainders.isEmpty()) {
            return;
        }
        for (Folder folder :
                mailbox.folders.listAll().stream().sorted(scanOrder).toList()) {
            if (folder.getMessageCount() > 0
                    && !mailbox.messages.visit(folder.id, 1, Folder.MAX_UID, this::visitMessage)) {
                break;
            }
        }
    }

    private void findByIds(EmailId emailId) {
        long ordinalCount = Math.min(countUnknownMessages(emailId), MAX_CHECKED_ORDINAL_COUNT);
        for (int ordinal = 0; ordinal < ordinalCount && countUnknownMessages(emailId) > 1; ordinal++) {
            addMessage(mailbox.messages.find(MessageId.of(emailId.value(), ordinal)));
        }
        findLastMessage(emailId);
    }

    private long countUnknownMessages(EmailId emailId) {
        Remainder remainder = remainders.get(emailId);
        return remainder == null ? 0 : remainder.count();
    }

    /** Returns whether the scan continues. */
    private boolean visitMessage(StoredMessage message) {
        addMessage(message);
        findLastMessage(message.emailId());
        return !remainders.isEmpty() && --remainingRowCount > 0;
    }

    private void findLastMessage(EmailId emailId) {
        Remainder remainder = remainders.get(emailId);
        if (remainder != null && remainder.count() == 1) {
            addMessage(mailbox.messages.find(new MessageId(remainder.idXor())));
        }
    }

    private void addMessage(@Nullable StoredMessage message) {
        if (message != null
                && remainders.containsKey(message.emailId())
                && foundIds.add(message.id().value())) {
            visitor.accept(message);
            remainders.computeIfPresent(
                    message.emailId(),
                    (_, remainder) -> remainder.count() == 1
                            ? null
                            : new Remainder(
                                    remainder.count() - 1,
                                    remainder.idXor() ^ message.id().value()));
        }
    }
}
