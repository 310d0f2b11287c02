package org.mailrewind.shard.query;

import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.mime.ScanRecordField;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.DuplicateRecord;
import org.mailrewind.store.HistoryCursor;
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

    private RecentDeliveries() {}

    static boolean mayBeRepeat(StoredMailbox mailbox, CheckRecipient check) {
        // Below that level the delivery checks no quota. From it on, no delivery exceeds the quota.
        if (!mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                || mailbox.getUsedBytes() > mailbox.getQuotaBytes()) {
            return false;
        }
        ShardReader shard = mailbox.getShard();
        long minPosition = shard.getPositionBefore(shard.getTimeMs() - DuplicateRecord.WINDOW_MS);
        int recordCount = 0;
        // A cursor only moves forward, so growing ranges of positions put the latest records first.
        for (long endPosition = mailbox.getVersion(), span = 1; endPosition > minPosition; span *= 4) {
            long startPosition = Math.max(minPosition, endPosition - span);
            try (HistoryCursor records = mailbox.getHistory().openOutlines(startPosition)) {
                while (records.hasNext()) {
                    HistoryRecord record = records.next();
                    if (record.getPosition() > endPosition) {
                        break;
                    }
                    if (record.getVerb().hasDeliver()
                            && matchesCheck(record.getVerb().getDeliver(), check)) {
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
    private static boolean matchesCheck(Deliver deliver, CheckRecipient check) {
        // size_bytes is 1 for a transaction without SIZE.
        long declaredSizeBytes = check.getSizeBytes() == 1 ? 0 : check.getSizeBytes();
        int receivedBytes = deliver.getSizeBytes()
                + ScanRecordField.estimateFieldBytes(deliver.getScanRecord().size());
        return (declaredSizeBytes == 0 || Math.abs(receivedBytes - declaredSizeBytes) <= SIZE_TOLERANCE_BYTES)
                && check.getSender().equals(deliver.getEnvelope().getSender());
    }
}
