package org.mailrewind.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A live message. It repeats its email's sizes and date, so that a FETCH of metadata is one range scan.
 *
 * @param forwardedSinceCutover the number of the earliest cutover whose retired UIDs still lead to this message, or zero
 */
public record StoredMessage(
        long folderId,
        long uid,
        MessageId id,
        EmailId emailId,
        FlagSet flags,
        long modseq,
        ShownLevel shown,
        boolean seen,
        long handling,
        long forwardedSinceCutover,
        int sizeBytes,
        int headerSizeBytes,
        long internalDateMs,
        int zoneMinutes,
        Arrival arrival,
        @Nullable StoredGuard guard) {
    // Bits in the byte of the shown level.
    private static final int HAS_GUARD = 0x20;
    private static final int HAS_ZONE = 0x40;

    /** Returns a message that has not been shown, and has no UID yet. */
    public static StoredMessage create(Message message, StoredEmail email, @Nullable StoredGuard guard) {
        return new StoredMessage(
                0,
                0,
                message.id(),
                message.emailId(),
                message.flags(),
                0,
                ShownLevel.SHOWN_LEVEL_NONE,
                message.isClientObserved(),
                message.interactionFlags(),
                0,
                email.sizeBytes(),
                email.headerSizeBytes(),
                email.internalDateMs(),
                email.zoneMinutes(),
                Arrival.UNKNOWN,
                guard);
    }

    Message toMessage(FolderTable folders) {
        return new Message(
                id,
                emailId,
                folders.get(folderId).name,
                flags,
                seen,
                handling,
                guard == null ? null : guard.toGuard(folders));
    }

    /** Returns the key under which the family index lists this message, or zero if it does not. */
    public long getFamilyId() {
        return guard == null ? 0 : guard.familyId();
    }

    /** Returns whether a client may know the UID, which a cutover must then forward. */
    boolean isKnownToClients() {
        return seen || shown != ShownLevel.SHOWN_LEVEL_NONE;
    }

    StoredMessage withState(Message message, @Nullable StoredGuard newGuard, long newModseq) {
        return new StoredMessage(
                folderId,
                uid,
                id,
                emailId,
                message.flags(),
                newModseq,
                shown,
                message.isClientObserved(),
                message.interactionFlags(),
                forwardedSinceCutover,
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                arrival,
                newGuard);
    }

    public StoredMessage withLocation(
            long newFolderId, long newUid, long newModseq, long newForwardedSinceCutover, Arrival newArrival) {
        return new StoredMessage(
                newFolderId,
                newUid,
                id,
                emailId,
                flags,
                newModseq,
                shown,
                seen,
                handling,
                newForwardedSinceCutover,
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                newArrival,
                guard);
    }

    public StoredMessage withShown(ShownLevel level) {
        return new StoredMessage(
                folderId,
                uid,
                id,
                emailId,
                flags,
                modseq,
                level,
                seen,
                handling,
                forwardedSinceCutover,
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                arrival,
                guard);
    }

    static StoredMessage decode(long folderId, long uid, byte[] value) {
        Decoder in = new Decoder(value);
        long emailId = in.readVarint();
        MessageId id = MessageId.of(emailId + in.readVarint(), in.readInt());
        FlagSet flags = Flags.of(in.readInt());
        int keywordCount = in.readInt();
        if (keywordCount > 0) {
            FlagSet.Builder builder = flags.toBuilder();
            for (int i = 0; i < keywordCount; i++) {
                builder.addKeywords(in.readString());
            }
            flags = builder.build();
        }
        long modseq = in.readVarint();
        int bits = in.readByte();
        ShownLevel shown = Objects.requireNonNull(ShownLevel.forNumber(bits & ~(HAS_GUARD | HAS_ZONE)));
        boolean seen = in.readBoolean();
        long handling = in.readVarint();
        long forwardedSinceCutover = in.readVarint();
        int sizeBytes = in.readInt();
        int headerSizeBytes = in.readInt();
        long internalDateMs = in.readSigned();
        int zoneMinutes = (bits & HAS_ZONE) != 0 ? (int) in.readSigned() : 0;
        StoredGuard guard = (bits & HAS_GUARD) != 0 ? StoredGuard.decode(in, folderId) : null;
        Arrival arrival = in.hasRemaining()
                ? new Arrival(id.getPosition() + in.readSigned(), internalDateMs + in.readSigned())
                : Arrival.UNKNOWN;
        return new StoredMessage(
                folderId,
                uid,
                id,
                new EmailId(emailId),
                flags,
                modseq,
                shown,
                seen,
                handling,
                forwardedSinceCutover,
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                arrival,
                guard);
    }

    byte[] encode() {
        Encoder out = new Encoder(64)
                .putVarint(emailId.value())
                .putVarint(id.getPosition() - emailId.value())
                .putVarint(id.getOrdinal())
                .putVarint(flags.getSystem())
                .putVarint(flags.getKeywordsCount());
        flags.getKeywordsList().forEach(out::putString);
        out.putVarint(modseq)
                .putByte(shown.getNumber() | (guard != null ? HAS_GUARD : 0) | (zoneMinutes != 0 ? HAS_ZONE : 0))
                .putBoolean(seen)
                .putVarint(handling)
                .putVarint(forwardedSinceCutover)
                .putVarint(sizeBytes)
                .putVarint(headerSizeBytes)
                .putSigned(internalDateMs);
        if (zoneMinutes != 0) {
            out.putSigned(zoneMinutes);
        }
        if (guard != null) {
            guard.encode(out, folderId);
        }
        if (arrival.isKnown()) {
            // Both differences are zero, and take a byte each, for a message that is still where it was delivered.
            out.putSigned(arrival.position() - id.getPosition()).putSigned(arrival.timeMs() - internalDateMs);
        }
        return out.build();
    }
}
