package org.mailrewind.imap.session;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The expunges that a session knows of in the folders that it has unselected. A later SELECT restores them. */
final class ReportedExpunges {
    private static final int MAX_FOLDER_COUNT = 64;

    private final SequencedMap<Long, UidBitmap> uidsByFolderId = new LinkedHashMap<>();

    /** Saves the expunged UIDs of {@code view}. Beyond {@code MAX_FOLDER_COUNT}, the oldest folder is dropped. */
    void saveExpunges(FolderView view) {
        UidBitmap uids = view.getExpungedUids();
        if (uids.isEmpty()) {
            return;
        }
        uids.compact();
        uidsByFolderId.putLast(view.getFolderId(), uids);
        if (uidsByFolderId.size() > MAX_FOLDER_COUNT) {
            uidsByFolderId.pollFirstEntry();
        }
    }

    /** Moves the saved UIDs of the folder of {@code view} into that view. */
    void restoreExpunges(FolderView view) {
        UidBitmap uids = uidsByFolderId.remove(view.getFolderId());
        if (uids != null) {
            view.getExpungedUids().addAll(uids);
        }
    }

    long estimateBytes() {
        return UidBitmap.estimateBytes(uidsByFolderId.values().toArray(UidBitmap[]::new));
    }
}
