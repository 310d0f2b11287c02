package org.mailrewind.store;

import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The stored form of a {@link Guard}, in the row of each message of its family.
 *
 * @param homeFolderId an id, so that renaming or deleting the home writes no message
 * @param undo the undo whose follow-up notice lists a return
 */
public record StoredGuard(long homeFolderId, boolean hadSeenFlag, boolean isFromForwarding, long familyId, long undo) {
    private static final int HAD_SEEN_FLAG = 1;
    private static final int IS_FROM_FORWARDING = 2;
    private static final int HAS_HOME_ID = 4;
    private static final int HAS_FAMILY_ID = 8;

    Guard toGuard(FolderTable folders) {
        Folder home = folders.find(homeFolderId);
        return home == null
                ? new Guard(FolderNames.INBOX, hadSeenFlag, true, isFromForwarding, familyId, homeFolderId)
                : new Guard(home.name, hadSeenFlag, false, isFromForwarding, familyId, 0);
    }

    /** @param folderId the folder of the message */
    static StoredGuard decode(Decoder in, long folderId) {
        int bits = in.readByte();
        return new StoredGuard(
                (bits & HAS_HOME_ID) != 0 ? in.readVarint() : folderId,
                (bits & HAD_SEEN_FLAG) != 0,
                (bits & IS_FROM_FORWARDING) != 0,
                (bits & HAS_FAMILY_ID) != 0 ? in.readVarint() : 0,
                in.readVarint());
    }

    void encode(Encoder out, long folderId) {
        out.putByte((hadSeenFlag ? HAD_SEEN_FLAG : 0)
                | (isFromForwarding ? IS_FROM_FORWARDING : 0)
                | (homeFolderId != folderId ? HAS_HOME_ID : 0)
                | (familyId != 0 ? HAS_FAMILY_ID : 0));
        if (homeFolderId != folderId) {
            out.putVarint(homeFolderId);
        }
        if (familyId != 0) {
            out.putVarint(familyId);
        }
        out.putVarint(undo);
    }
}
