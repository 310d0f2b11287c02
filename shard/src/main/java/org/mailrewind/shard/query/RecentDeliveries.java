package org.mailrewind.shard.query;

import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.RecentDeliveryTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/**
 * Finds the delivery that an RCPT may repeat. A repeat needs no quota, and its sender would otherwise bounce an email that the
 * mailbox has. Only the email's bytes identify a repeat, so the delivery checks the quota of a false match.
 */
final class RecentDeliveries {
    /** Bounds the cost of an RCPT. With more records, the delivery decides. */
    private static final int MAX_RECORD_COUNT = 10_000;

    /** The stored size includes the trace fields, and an MTA's declared size is an estimate. */
    private static final int SIZE_TOLERANCE_BYTES = 4096;

    private record SizeRange(long minBytes, long maxBytes) {
        static SizeRange of(CheckRecipient check) {
            long declaredBytes = Math.min(check.getSizeBytes(), Integer.MAX_VALUE);
            // size_bytes is 1 for a transaction without SIZE.
            return declaredBytes <= 1
                    ? new SizeRange(0, Integer.MAX_VALUE)
                    : new SizeRange(
                            Math.max(0, declaredBytes - SIZE_TOLERANCE_BYTES), declaredBytes + SIZE_TOLERANCE_BYTES);
        }
    }

    private RecentDeliveries() {}

    static boolean mayBeRepeat(StoredMailbox mailbox, CheckRecipient check) {
        // Below that level the delivery checks no quota. A check without a key, as of the socketmap, has no
        // transaction.
        if (check.getDeferralKey().isEmpty() || !mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return false;
        }
        SizeRange sizes = SizeRange.of(check);
        return new RecentDeliveryTable(mailbox).mayHaveDelivery(check.getSender(), sizes.minBytes(), sizes.maxBytes())
                || mayRepeatUnindexedDelivery(mailbox, check.getSender(), sizes);
    }

    /** Searches the history from before feature level 4. */
    private static boolean mayRepeatUnindexedDelivery(StoredMailbox mailbox, String sender, SizeRange sizes) {
        ShardReader shard = mailbox.getShard();
        long minPosition = shard.getPositionBefore(shard.getTimeMs() - shard.getDuplicateWindowMs());
        long maxPosition = Math.min(mailbox.getVersion(), shard.getLastPositionBelowLevel4());
        int recordCount = 0;
        // A cursor only moves forward, so growing ranges of positions put the latest records first.
        for (long endPosition = maxPosition, span = 1; endPosition > minPosition; span *= 4) {
            long startPosition = Math.max(minPosition, endPosition - span);
            try (HistoryCursor records = mailbox.getHistory().openOutlines(startPosition)) {
                while (records.hasNext()) {
                    HistoryRecord record = records.next();
                    if (record.getPosition() > endPosition) {
                        break;
                    }
                    if (record.getVerb().hasDeliver()
                            && matchesCheck(record.getVerb().getDeliver(), sender, sizes)) {
                        return true;
                    }
                    if (++recordCount == MAX_RECORD_COUNT) {
                        return true;
                    }
                }
            }
            endPosition = startPosition;
        }
        return false;
    }

    /** Ignores the recipient, because a delivery to several names of one mailbox logs only the first. */
    private static boolean matchesCheck(Deliver deliver, String sender, SizeRange sizes) {
        int receivedBytes = RecentDeliveryTable.getReceivedBytes(deliver);
        return receivedBytes >= sizes.minBytes()
                && receivedBytes <= sizes.maxBytes()
                && sender.equals(deliver.getEnvelope().getSender());
    }
}
