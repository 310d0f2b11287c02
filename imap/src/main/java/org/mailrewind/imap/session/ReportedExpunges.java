package org.mailrewind.imap.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.mailrewind.client.UidSet;

/** What a session knows of the expunges in the folders that it has unselected. A later SELECT restores it. */
final class ReportedExpunges {
    private static final int MAX_FOLDER_COUNT = 64;
    private static final int MAX_LISTING_COUNT = 8;
    private static final int BYTES_PER_LISTING = 128;

    /** The client knows which UIDs of {@code range} had left the folder at {@code modseq}. */
    record Listing(UidSet range, long modseq) {}

    private record SavedState(UidBitmap expungedUids, Deque<Listing> listings) {}

    private final SequencedMap<Long, SavedState> statesByFolderId = new LinkedHashMap<>();

    /** Saves the state of {@code view} at {@code modseq}. Beyond either limit, the oldest folder or listing is dropped. */
    void saveExpunges(FolderView view, long modseq) {
        Deque<Listing> listings = new ArrayDeque<>(view.getEarlierListings());
        UidSet range = view.getListedRange();
        if (!range.isEmpty()) {
            listings.removeIf(listing -> listing.range().subtract(range).isEmpty());
            listings.addLast(new Listing(range, modseq));
        }
        if (listings.size() > MAX_LISTING_COUNT) {
            listings.removeFirst();
        }
        UidBitmap uids = view.getExpungedUids();
        if (uids.isEmpty() && listings.isEmpty()) {
            return;
        }
        uids.compact();
        statesByFolderId.putLast(view.getFolderId(), new SavedState(uids, listings));
        if (statesByFolderId.size() > MAX_FOLDER_COUNT) {
            statesByFolderId.pollFirstEntry();
        }
    }

    /** Moves the saved state of the folder of {@code view} into that view. */
    void restoreExpunges(FolderView view) {
        SavedState state = statesByFolderId.remove(view.getFolderId());
        if (state != null) {
            view.getExpungedUids().addAll(state.expungedUids());
            view.getEarlierListings().addAll(state.listings());
        }
    }

    long estimateBytes() {
        return statesByFolderId.values().stream()
                .mapToLong(state -> UidBitmap.estimateBytes(state.expungedUids())
                        + (long) BYTES_PER_LISTING * state.listings().size())
                .sum();
    }
}
