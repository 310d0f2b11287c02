package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.STATE;

import org.mailrewind.mime.ScanRecordField;
import org.mailrewind.model.ContentDigest;
import org.mailrewind.model.proto.DeliverOrBuilder;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * From feature level 4: a mailbox's deliveries by envelope sender and received size, which is all that an RCPT knows of a
 * retry. The rows last as long as the duplicate records, whatever the retention window.
 */
public final class RecentDeliveryTable {
    /** Bounds the cost of an RCPT. */
    private static final int MAX_EXPIRED_ROW_COUNT = 10_000;

    /** Sizes share a row per step of this size, so a sender's similar emails add no rows. */
    private static final int SIZE_STEP_BYTES = 256;

    private final StoredMailbox mailbox;

    public RecentDeliveryTable(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    public void putDelivery(DeliverOrBuilder deliver) {
        mailbox.rows.put(
                STATE,
                getKey(deliver.getEnvelope().getSender(), getReceivedBytes(deliver)),
                new Encoder().putVarint(mailbox.getShard().getTimeMs()).build());
    }

    /** Returns false only if the duplicate window has no delivery of {@code sender} with a size in the inclusive range. */
    public boolean mayHaveDelivery(String sender, long minSizeBytes, long maxSizeBytes) {
        long expiredTimeMs = mailbox.getShard().getTimeMs() - mailbox.getShard().getDuplicateWindowMs();
        try (Cursor cursor = mailbox.rows.scan(
                STATE, getKey(sender, minSizeBytes), getKey(sender, maxSizeBytes + SIZE_STEP_BYTES))) {
            for (int expiredCount = 0; cursor.next(); expiredCount++) {
                if (new Decoder(cursor.getValue()).readVarint() > expiredTimeMs
                        || expiredCount == MAX_EXPIRED_ROW_COUNT) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Includes the header field that carried the scan record, which the stored email lacks. */
    public static int getReceivedBytes(DeliverOrBuilder deliver) {
        return deliver.getSizeBytes()
                + ScanRecordField.estimateFieldBytes(deliver.getScanRecord().size());
    }

    private byte[] getKey(String sender, long sizeBytes) {
        return Keys.of(
                mailbox.getId(),
                Keys.RECENT_DELIVERY,
                ContentDigest.computeDigest(sender.getBytes(UTF_8)),
                sizeBytes / SIZE_STEP_BYTES);
    }
}
