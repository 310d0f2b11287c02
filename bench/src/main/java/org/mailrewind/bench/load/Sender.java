package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.session.DeliverySession;

/** A sending mail server with one connection. Every delivery goes into the mailbox's record. Not thread-safe. */
record Sender(DeliverySession session, EmailGenerator emails) implements Closeable {
    /** Returns the email's index. */
    int deliver(MailboxRecord mailbox, MailKind kind) throws IOException {
        int index = mailbox.expected().addMessage(kind);
        mailbox.expected().observeEmailId(index, session.deliver(emails.generate(mailbox.index(), index, kind)));
        return index;
    }

    @Override
    public void close() throws IOException {
        session.close();
    }
}
