package org.mailrewind.bench.expected;

import java.io.Serializable;
import java.util.List;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;

/** Everything that the generator keeps about one mailbox. */
public record MailboxRecord(int index, ExpectedMailbox expected, ClientView view) implements Serializable {
    public static MailboxRecord ofEmptyMailbox(int index, Filter activeFilter) {
        return new MailboxRecord(index, new ExpectedMailbox(activeFilter), new ClientView());
    }

    /** Returns the mailboxes that are not dormant. */
    public static List<MailboxRecord> selectActive(List<MailboxRecord> mailboxes, Incident incident) {
        int activeCount = incident.countActiveMailboxes();
        return mailboxes.stream().filter(mailbox -> mailbox.index < activeCount).toList();
    }
}
