package org.mailrewind.bench.expected;

import java.io.Serializable;
import org.mailrewind.bench.incident.Filter;

/** Everything that the generator keeps about one mailbox. */
public record MailboxRecord(int index, ExpectedMailbox expected, ClientView view) implements Serializable {
    public static MailboxRecord ofEmptyMailbox(int index, Filter activeFilter) {
        return new MailboxRecord(index, new ExpectedMailbox(activeFilter), new ClientView());
    }
}
