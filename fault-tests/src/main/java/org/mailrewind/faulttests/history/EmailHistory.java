package org.mailrewind.faulttests.history;

import java.util.List;

/**
 * One email and the writes to it, starting with its creation. The writes are sequential, and none follows one that was
 * not acknowledged, so the email's possible states are the prefixes of this list.
 */
public record EmailHistory(String subject, EmailKind kind, long bodyChecksum, List<Write> writes) {
    public Write getCreation() {
        return writes.getFirst();
    }
}
