package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.session.DeliverySession;

/** A sending mail server with one connection. Every delivery goes into the mailbox's record. Not thread-safe. */
record Sender(DeliverySession session, EmailGenerator emails) implements Closeable {
    /** Returns the email's index. */
    int deliver(MailboxRecord mailbox, MailKind kind) throws IOException {
        int index = mailbox.expected().addMessage(kind);
        mailbox.expected().observeEmailId(index, session.deliver(emails.generate(mailbox.index(), index, kind))[0]);
        return index;
    }

    void deliver(Transaction transaction) throws IOException {
        List<MailboxRecord> recipients = transaction.recipients();
        MailboxRecord first = recipients.getFirst();
        int[] indexes = new int[recipients.size()];
        indexes[0] =
                first.expected().addMessage(transaction.kind(), index -> Email.buildSharedKey(first.index(), index));
        long key = first.expected().getKey(indexes[0]);
        for (int slot = 1; slot < indexes.length; slot++) {
            indexes[slot] = recipients.get(slot).expected().addMessage(transaction.kind(), _ -> key);
        }
        List<String> addresses = recipients.stream()
                .map(mailbox -> emails.getIncident().getAddress(mailbox.index()))
                .toList();
        long[] emailIds = session.deliver(
                emails.generate(first.index(), key, transaction.kind()).withRecipients(addresses));
        for (int slot = 0; slot < indexes.length; slot++) {
            recipients.get(slot).expected().observeEmailId(indexes[slot], emailIds[slot]);
        }
    }

    @Override
    public void close() throws IOException {
        session.close();
    }
}
