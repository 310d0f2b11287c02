package org.mailrewind.store;

import org.mailrewind.model.MessageId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A UID that a cutover retired.
 *
 * @param folder the folder's name at the cutover, which may have removed it
 * @param modseq the folder's MODSEQ after the cutover
 */
public record UidRedirect(long uid, long timeMs, MessageId messageId, long undo, String folder, long modseq) {
    /** Forwarding ends when a verb that was not forwarded moves the message. */
    public boolean leadsTo(StoredMessage message) {
        return message.forwardedSinceUndo() != 0 && message.forwardedSinceUndo() <= undo;
    }

    static UidRedirect decode(long uid, byte[] value) {
        Decoder in = new Decoder(value);
        return new UidRedirect(
                uid,
                in.readVarint(),
                new MessageId(in.readVarint()),
                in.readVarint(),
                in.readString(),
                in.readVarint());
    }

    byte[] encode() {
        return new Encoder()
                .putVarint(timeMs)
                .putVarint(messageId.value())
                .putVarint(undo)
                .putString(folder)
                .putVarint(modseq)
                .build();
    }
}
