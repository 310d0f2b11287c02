package org.mailrewind.store;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;

/** Gives a changed message its UID and MODSEQ. Live verbs and cutovers differ only in where those come from. */
public abstract class MessagePlacer {
    private final ShardReader shard;

    public MessagePlacer(ShardReader shard) {
        this.shard = shard;
    }

    protected abstract long getFolderId(String name);

    protected abstract long allocateUid(long folderId);

    /** Returns the MODSEQ of this change in a folder. */
    protected abstract long getModseq(long folderId);

    /** Returns the arrival of a message that this change puts into a folder. */
    protected abstract Arrival getArrival();

    /** Returns the number of the cutover that makes the change, or zero. */
    protected abstract long getCutoverNumber();

    /** Returns the {@link StoredGuard#undo} of the family that includes {@code emailId}. */
    protected abstract long getGuardUndo(EmailId emailId);

    /** Returns whether the verb names the message through a retired UID. */
    protected abstract boolean isForwarded(StoredMessage message);

    /** Records that the message's present UID leads to it from now on. */
    protected abstract void forwardUid(StoredMessage message, UidRedirect.State state);

    /** Returns the row of {@code message}, whose previous row is {@code before}. */
    public final StoredMessage place(@Nullable StoredMessage before, Message message, EmailTable emails) {
        long folderId = getFolderId(message.folder());
        StoredGuard guard = toStoredGuard(message);
        if (before == null) {
            return relocate(StoredMessage.create(message, emails.get(message.emailId()), guard), folderId, 0);
        }
        if (before.folderId() != folderId) {
            return relocate(before.withState(message, guard, 0), folderId, retireUid(before, message));
        }
        return before.withState(
                message,
                guard,
                Flags.areEqual(before.flags(), message.flags()) ? before.modseq() : getModseq(folderId));
    }

    private @Nullable StoredGuard toStoredGuard(Message message) {
        Guard guard = message.guard();
        return guard == null
                ? null
                : new StoredGuard(
                        guard.isHomeDeleted() ? guard.deletedHomeId() : getFolderId(guard.home()),
                        guard.hadSeenFlag(),
                        guard.isFromForwarding(),
                        guard.familyId(),
                        getGuardUndo(guard.familyId() == 0 ? message.emailId() : new EmailId(guard.familyId())));
    }

    /** Returns {@link UidRedirect#isLegacy} for the redirects of this change. */
    protected final boolean isLegacy() {
        return !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
    }

    /** Lets the shard refuse to copy or move a message that a cutover removes, if a client can know its UID. */
    public final void recordRemoval(StoredMessage message) {
        if (getCutoverNumber() != 0 && storesRedirectState() && message.isKnownToClients()) {
            forwardUid(message, UidRedirect.State.REMOVED);
        }
    }

    final StoredMessage relocate(StoredMessage message, long folderId, long forwardedSinceCutover) {
        long uid = checkUid(allocateUid(folderId));
        return message.withLocation(folderId, uid, getModseq(folderId), forwardedSinceCutover, getArrival());
    }

    public static long checkUid(long uid) {
        if (uid > Folder.MAX_UID) {
            throw new IllegalStateException("the folder has used all its UIDs; move its messages to a new folder");
        }
        return uid;
    }

    /** A session can name any message by its sequence number. Release 0.1.0 forwards only the UIDs that it has shown. */
    private boolean needsRedirect(StoredMessage message) {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2) || message.isKnownToClients();
    }

    private boolean storesRedirectState() {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
    }

    /** Returns the moved message's {@code forwardedSinceCutover}. */
    private long retireUid(StoredMessage message, Message moved) {
        if (getCutoverNumber() == 0 || !needsRedirect(message)) {
            return isForwarded(message) ? message.forwardedSinceCutover() : 0;
        }
        boolean keepsDeleted =
                Flags.hasAny(message.flags(), Flags.DELETED) && Flags.hasAny(moved.flags(), Flags.DELETED);
        UidRedirect.State state = keepsDeleted ? UidRedirect.State.MARKED_DELETED : UidRedirect.State.MOVED;
        forwardUid(message, storesRedirectState() ? state : UidRedirect.State.UNKNOWN);
        return message.forwardedSinceCutover() != 0 ? message.forwardedSinceCutover() : getCutoverNumber();
    }
}
