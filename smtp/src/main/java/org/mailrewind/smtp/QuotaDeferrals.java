package org.mailrewind.smtp;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Remembers the mailboxes whose quota refused an email that had other recipients. SMTP has one reply for them all, so
 * the sender repeats the transaction, and only a refusal of that mailbox at RCPT lets the others finish. A deferral lasts
 * until they have, because RCPT cannot tell the retry from another email of that sender and declared size. Thread-safe.
 */
final class QuotaDeferrals {
    private static final int MAX_ENTRY_COUNT = 4096;

    /** Exceeds the interval between an MTA's early retries. */
    private static final Duration TIMEOUT = Duration.ofHours(2);

    private record Key(String sender, long declaredSizeBytes, String envelopeAddress) {
        static Key of(MailTransaction transaction, String envelopeAddress) {
            return new Key(transaction.getSender(), transaction.getDeclaredSizeBytes(), envelopeAddress);
        }
    }

    private record Deferral(ByteString fingerprint, long startNanos) {}

    private final SequencedMap<Key, Deferral> deferrals = new LinkedHashMap<>();

    synchronized void addDeferral(MailTransaction transaction, String envelopeAddress) {
        deferrals.putLast(
                Key.of(transaction, envelopeAddress), new Deferral(getFingerprint(transaction), System.nanoTime()));
        if (deferrals.size() > MAX_ENTRY_COUNT) {
            deferrals.pollFirstEntry();
        }
    }

    synchronized boolean isDeferred(MailTransaction transaction, String envelopeAddress) {
        Deferral deferral = deferrals.get(Key.of(transaction, envelopeAddress));
        return deferral != null && System.nanoTime() - deferral.startNanos() < TIMEOUT.toNanos();
    }

    /** Call it when the other recipients of the transaction's email get their 250. */
    synchronized void endDeferrals(MailTransaction transaction) {
        ByteString fingerprint = getFingerprint(transaction);
        deferrals.values().removeIf(deferral -> deferral.fingerprint().equals(fingerprint));
    }

    private static ByteString getFingerprint(MailTransaction transaction) {
        return transaction.getEmail().identity().stableFingerprint();
    }
}
