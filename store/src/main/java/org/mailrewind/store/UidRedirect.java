package org.mailrewind.store;

import java.time.Duration;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A UID that a cutover retired.
 *
 * @param cutover the {@linkplain AppliedUndos number} of the cutover of {@code undo}
 * @param folder the folder's name at the cutover, which may have removed it
 * @param modseq the folder's MODSEQ after the cutover
 * @param state always {@code UNKNOWN} below the feature level {@code RELEASE_0_3}
 * @param isLegacy the cutover ran below {@code RELEASE_0_4}, so it wrote no guards, and its number is {@code undo}
 */
public record UidRedirect(
        long uid,
        long timeMs,
        MessageId messageId,
        long undo,
        long cutover,
        String folder,
        long modseq,
        State state,
        boolean isLegacy) {
    /** However short the retention window is, forwarding outlasts the connections that have not heard of the cutover. */
    public static final long MIN_LIFETIME_MS = Duration.ofDays(1).toMillis();

    /** Stored by ordinal, and {@code UNKNOWN} as an absent byte. */
    public enum State {
        /** Moved, with or without \Deleted. */
        UNKNOWN,
        MOVED,
        /** Moved, and given \Deleted under this UID, before the cutover or through forwarding. */
        MARKED_DELETED,
        /** The cutover removed the message. */
        REMOVED
    }

    UidRedirect withState(State newState) {
        return new UidRedirect(uid, timeMs, messageId, undo, cutover, folder, modseq, newState, isLegacy);
    }

    /** Forwarding ends when a verb that was not forwarded moves the message. */
    public boolean leadsTo(StoredMessage message) {
        return message.forwardedSinceCutover() != 0 && message.forwardedSinceCutover() <= cutover;
    }

    @SuppressWarnings("EnumOrdinal")
    static UidRedirect decode(long uid, byte[] value) {
        Decoder in = new Decoder(value);
        long timeMs = in.readVarint();
        MessageId messageId = new MessageId(in.readVarint());
        long undo = in.readVarint();
        String folder = in.readString();
        long modseq = in.readVarint();
        State state = in.hasRemaining() ? State.values()[in.readByte()] : State.UNKNOWN;
        boolean isLegacy = !in.hasRemaining();
        return new UidRedirect(
                uid, timeMs, messageId, undo, isLegacy ? undo : in.readVarint(), folder, modseq, state, isLegacy);
    }

    @SuppressWarnings("EnumOrdinal")
    byte[] encode() {
        Encoder out = new Encoder()
                .putVarint(timeMs)
                .putVarint(messageId.value())
                .putVarint(undo)
                .putString(folder)
                .putVarint(modseq);
        if (state != State.UNKNOWN || !isLegacy) {
            out.putByte(state.ordinal());
        }
        return (isLegacy ? out : out.putVarint(cutover)).build();
    }
}
