package org.mailrewind.store;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;

/** Gives a changed message its UID and MODSEQ. Live verbs and staged cutovers differ only in where those come from. */
abstract class MessagePlacer {
    abstract long getFolderId(String name);

    abstract long allocateUid(long folderId);

    /** Returns the MODSEQ of this change in a folder. */
    abstract long getModseq(long folderId);

    /** Returns the undo whose cutover makes the change, or zero. */
    abstract long getCutoverUndo();

    /** Returns whether the verb names the message through a retired UID. */
    abstract boolean isForwarded(StoredMessage message);

    /** Records that the message's present UID leads to it from now on. */
    abstract void forwardUid(StoredMessage message);

    /** Returns the row of {@code message}, whose previous row is {@code before}. */
    final StoredMessage place(@Nullable StoredMessage before, Message message, EmailTable emails) {
        long folderId = getFolderId(message.folder());
        if (before == null) {
            return relocate(StoredMessage.create(message, emails.get(message.emailId())), folderId, 0);
        }
        if (before.folderId() != folderId) {
            return relocate(before.withState(message, 0), folderId, retireUid(before));
        }
        return before.withState(
                message, Flags.areEqual(before.flags(), message.flags()) ? before.modseq() : getModseq(folderId));
    }

    final StoredMessage relocate(StoredMessage message, long folderId, long forwardedSinceUndo) {
        long uid = allocateUid(folderId);
        if (uid > Folder.MAX_UID) {
            throw new IllegalStateException("the folder has used all its UIDs; move its messages to a new folder");
        }
        return message.withLocation(folderId, uid, getModseq(folderId), forwardedSinceUndo);
    }

    /** Returns the moved message's {@code forwardedSinceUndo}. */
    private long retireUid(StoredMessage message) {
        if (getCutoverUndo() == 0 || !message.isKnownToClients()) {
            return isForwarded(message) ? message.forwardedSinceUndo() : 0;
        }
        forwardUid(message);
        return message.forwardedSinceUndo() != 0 ? message.forwardedSinceUndo() : getCutoverUndo();
    }
}
