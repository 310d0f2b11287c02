package org.mailrewind.imap.session;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;

/**
 * The UIDs that a session has copied and not yet expunged. A client moves messages with COPY, STORE \Deleted and EXPUNGE.
 * The view can lose a retired UID in between, and the later commands must still name it, or the move would duplicate its
 * message.
 */
public final class PendingMoves {
    private static final int MAX_FOLDER_COUNT = 64;

    /** A deletion that comes later than this after the folder's last COPY is no part of a move. */
    private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(10);

    private static final class Copies {
        final UidBitmap uids = new UidBitmap();

        /** Those that had left the folder before their COPY, which shows that the client is behind the cutover. */
        final UidBitmap forwardedUids = new UidBitmap();

        long lastCopyNanos;
    }

    private final SequencedMap<Long, Copies> copiesByFolderId = new LinkedHashMap<>();

    /** Returns those of {@code candidates} that have been copied from the folder. */
    public UidSet findCopiedUids(long folderId, UidSet candidates) {
        Copies copies = findCopies(folderId);
        return copies == null ? UidSet.EMPTY : copies.uids.intersect(candidates);
    }

    /** Returns whether an unfinished move has copied a UID that had left the folder. */
    public boolean hasForwardedCopy(long folderId) {
        Copies copies = findCopies(folderId);
        return copies != null && !copies.forwardedUids.isEmpty();
    }

    /** Records a COPY that has succeeded. Beyond {@code MAX_FOLDER_COUNT}, the oldest folder is dropped. */
    public void addCopy(long folderId, UidSet uids, UidSet forwardedUids) {
        Copies copies = findCopies(folderId);
        if (copies == null) {
            copies = new Copies();
        }
        copies.uids.addAll(uids);
        copies.uids.compact();
        copies.forwardedUids.addAll(forwardedUids);
        copies.lastCopyNanos = System.nanoTime();
        copiesByFolderId.putLast(folderId, copies);
        if (copiesByFolderId.size() > MAX_FOLDER_COUNT) {
            copiesByFolderId.pollFirstEntry();
        }
    }

    public void removeUids(long folderId, UidSet uids) {
        Copies copies = findCopies(folderId);
        if (copies != null) {
            copies.uids.removeAll(uids);
            copies.forwardedUids.removeAll(uids);
            if (copies.uids.isEmpty()) {
                copiesByFolderId.remove(folderId);
            }
        }
    }

    /** A client that lists {@code listedUids} learns which are gone, and its later ranges no longer mean those. */
    void recordListing(FolderView view, UidSet listedUids) {
        Copies copies = findCopies(view.getFolderId());
        if (copies != null) {
            UidSet uids = copies.uids.intersect(listedUids);
            removeUids(
                    view.getFolderId(),
                    uids.subtract(view.intersect(uids)).subtract(copies.forwardedUids.intersect(uids)));
        }
    }

    /** A forwarded UID outlasts one SELECT, because a client may look at the destination before it deletes. */
    void recordSelect(FolderView view) {
        recordListing(view, UidSet.ALL);
        Copies copies = findCopies(view.getFolderId());
        if (copies != null) {
            copies.forwardedUids.clear();
        }
    }

    long estimateBytes() {
        return copiesByFolderId.values().stream()
                .mapToLong(copies -> UidBitmap.estimateBytes(copies.uids, copies.forwardedUids))
                .sum();
    }

    private @Nullable Copies findCopies(long folderId) {
        return copiesByFolderId.computeIfPresent(
                folderId,
                (_, copies) -> System.nanoTime() - copies.lastCopyNanos < MOVE_TIMEOUT.toNanos() ? copies : null);
    }
}
