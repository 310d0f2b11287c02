package org.mailrewind.store.cutover;

import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * What one change record adds to a cutover's totals, so that it can be taken back when a live write revises the record.
 * A folder id is zero if the message is absent on that side. Both are zero if no index changes.
 *
 * @param kind the record's {@code ChangeKind}, or {@link #HIDDEN}
 */
record ChangeEffect(
        long messageId,
        long emailId,
        int kind,
        boolean isCompensation,
        long sourceFolderId,
        long sourceUid,
        long destinationFolderId,
        long destinationUid,
        int sizeBytes) {
    /** The kind of a record that the notice does not list. */
    static final int HIDDEN = -1;

    /** Returns whether the cutover has allocated {@link #destinationUid} in {@code folderId}. */
    boolean hasAllocatedUidIn(long folderId) {
        return destinationFolderId == folderId && sourceFolderId != folderId;
    }

    static ChangeEffect decode(Decoder in) {
        return new ChangeEffect(
                in.readVarint(),
                in.readVarint(),
                (int) in.readSigned(),
                in.readBoolean(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readInt());
    }

    void encode(Encoder out) {
        out.putVarint(messageId).putVarint(emailId).putSigned(kind).putBoolean(isCompensation);
        out.putVarint(sourceFolderId).putVarint(sourceUid);
        out.putVarint(destinationFolderId).putVarint(destinationUid).putVarint(sizeBytes);
    }
}
