package org.mailrewind.smtp;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Remembers the mailboxes whose quota refused an email that had other recipients. SMTP has one reply for them all, so
 * the sender repeats the transaction, and only a refusal of that mailbox at RCPT lets the others finish. Thread-safe.
 */
final class QuotaDeferrals {
    private static final int MAX_ENTRY_COUNT = 4096;

    private record Key(String sender, String envelopeAddress) {}

    private final SequencedSet<Key> keys = new LinkedHashSet<>();

    synchronized void addDeferral(String sender, String envelopeAddress) {
        keys.addLast(new Key(sender, envelopeAddress));
        if (keys.size() > MAX_ENTRY_COUNT) {
            keys.removeFirst();
        }
    }

    /** Returns whether this RCPT must be deferred. The next one is checked as usual. */
    synchronized boolean takeDeferral(String sender, String envelopeAddress) {
        return !keys.isEmpty() && keys.remove(new Key(sender, envelopeAddress));
    }
}
