package org.mailrewind.imap.session;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;

/**
 * The UID sets that a session has copied or marked as deleted, and not yet expunged. A client moves messages with COPY,
 * STORE \Deleted and EXPUNGE of one set. All three must name the same retired UIDs, although the view can lose those
 * in between: otherwise the move would duplicate a message, or delete one that it did not copy.
 */
public final class PendingMoves {
    private static final int MAX_MOVE_COUNT = 64;

    /** Identifies a UID set of a folder. It holds a digest, because a command's set can take megabytes. */
    public record Key(long folderId, String uidSetDigest) {
        public static Key of(long folderId, UidSet uids) {
            return new Key(folderId, DigestUtils.sha256Hex(uids.toProto().toByteArray()));
        }
    }

    private final SequencedMap<Key, UidBitmap> namedUidsByKey = new LinkedHashMap<>();

    /** Returns the UIDs that the earlier commands with {@code key} named, or null if there were none. */
    public @Nullable UidSet findNamedUids(Key key) {
        UidBitmap namedUids = namedUidsByKey.get(key);
        return namedUids == null ? null : namedUids.toUidSet();
    }

    /** Records a command that has succeeded. Beyond {@code MAX_MOVE_COUNT}, the oldest move is dropped. */
    public void putNamedUids(Key key, UidSet uids) {
        UidBitmap namedUids = new UidBitmap();
        namedUids.addAll(uids);
        namedUids.compact();
        namedUidsByKey.putLast(key, namedUids);
        if (namedUidsByKey.size() > MAX_MOVE_COUNT) {
            namedUidsByKey.pollFirstEntry();
        }
    }

    /** Drops the moves in a folder that named any of {@code uids}, or no UID at all. */
    public void removeOverlapping(long folderId, UidSet uids) {
        namedUidsByKey
                .entrySet()
                .removeIf(move -> move.getKey().folderId() == folderId
                        && (move.getValue().isEmpty()
                                || !move.getValue().intersect(uids).isEmpty()));
    }
}
