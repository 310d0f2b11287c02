package org.mailrewind.imap.session;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.SequenceSet;

/**
 * The messages of the selected folder as the client knows them, which defines sequence numbers. It trails the shard:
 * an expunged message stays until its EXPUNGE response may be sent.
 */
public final class FolderView {
    private final long folderId;
    private final UidBitmap uids = new UidBitmap();
    private final UidBitmap recentUids = new UidBitmap();
    private final UidBitmap savedResult = new UidBitmap();
    /** Messages with this UID or a higher one have not been announced. */
    private long uidNext;
    /** The folder's MODSEQ when the client last learned all of its UIDs, or zero. */
    private long listedModseq;

    FolderView(OpenedFolder folder) {
        folderId = folder.getStatus().getId();
        uidNext = Integer.toUnsignedLong(folder.getStatus().getUidNext());
        uids.addAll(UidSet.fromProto(folder.getUids()));
        uids.compact();
    }

    public long getFolderId() {
        return folderId;
    }

    public int getMessageCount() {
        return uids.size();
    }

    public int getRecentCount() {
        return recentUids.size();
    }

    public long getUidNext() {
        return uidNext;
    }

    public boolean contains(long uid) {
        return uids.contains(uid);
    }

    public boolean isRecent(long uid) {
        return recentUids.contains(uid);
    }

    public long getSequenceNumber(long uid) {
        return uids.getRank(uid);
    }

    /** Returns the sequence numbers of those of {@code candidates} that the view holds. */
    public UidSet convertToSequenceNumbers(UidSet candidates) {
        UidSet.Builder numbers = new UidSet.Builder();
        for (int i = 0; i < candidates.getRangeCount(); i++) {
            long first = uids.getRank(candidates.getFirst(i) - 1) + 1;
            long last = uids.getRank(candidates.getLast(i));
            if (first <= last) {
                numbers.addRange(first, last);
            }
        }
        return numbers.build();
    }

    public UidSet intersect(UidSet candidates) {
        return uids.intersect(candidates);
    }

    /** Sets the value of {@code $}. */
    public void saveResult(UidSet result) {
        savedResult.clear();
        savedResult.addAll(result);
    }

    /** Returns whether {@code candidates} span the whole view, so that their results list the folder. */
    public boolean isCoveredBy(UidSet candidates) {
        return uids.isEmpty()
                || UidSet.ofRange(uids.getUid(1), uids.getLast())
                        .subtract(candidates)
                        .isEmpty();
    }

    public void setListedModseq(long modseq) {
        listedModseq = modseq;
    }

    /** Throws BAD if {@code set} has a sequence number that no message has (RFC 9051 section 9, seq-number). */
    public void checkSequenceNumbers(SequenceSet set) {
        int count = getMessageCount();
        if (!set.resolve(count).startingAt(count + 1L).isEmpty() || (set.hasStar() && count == 0)) {
            throw ImapException.bad("Sequence number out of range: the folder has " + count + " messages");
        }
    }

    /**
     * Returns the UIDs to read for {@code set}, in no more ranges than it has: the gaps of the view hold no message.
     * A UID range up to {@code *} includes the messages that have not been announced yet.
     */
    public UidSet resolveForRead(SequenceSet set, boolean byUid) {
        UidSet result = resolve(set, byUid);
        if (byUid && !set.starBounds().isEmpty()) {
            return result.union(
                    UidSet.ALL.startingAt(Math.max(uidNext, set.starBounds().getFirst(0))));
        }
        return result;
    }

    /**
     * Returns the messages that a write names. A gap of the view may hold a UID that a cutover forwards, so a range
     * names only the UIDs that the view holds, and the shard decides whether it is a stale client's compressed list.
     */
    public Selection resolveForWrite(SequenceSet set, boolean byUid) {
        UidSet named = uids.intersect(resolve(set, byUid));
        UidSet.Builder unlistedRanges = new UidSet.Builder();
        if (byUid) {
            named = named.union(set.singles());
            UidSet ranges = set.ranges();
            for (int i = 0; i < ranges.getRangeCount(); i++) {
                long first = ranges.getFirst(i);
                long last = ranges.getLast(i);
                if (uids.getRank(last) - uids.getRank(first - 1) <= last - first) {
                    unlistedRanges.addRange(first, last);
                }
            }
        }
        return Selection.newBuilder()
                .setFolderId(folderId)
                .setUids(named.toProto())
                .setUnlistedRanges(unlistedRanges.build().toProto())
                .setListedModseq(listedModseq)
                .build();
    }

    void addAll(UidSet added) {
        uids.addAll(added);
        uidNext = Math.max(uidNext, uids.getLast() + 1);
    }

    void markRecent(UidSet candidates) {
        recentUids.addAll(uids.intersect(candidates));
    }

    void removeAll(UidSet removed) {
        uids.removeAll(removed);
        recentUids.removeAll(removed);
        savedResult.removeAll(removed);
    }

    private UidSet resolve(SequenceSet set, boolean byUid) {
        UidSet result = byUid ? set.resolve(uids.getLast()) : convertToUids(set.resolve(getMessageCount()));
        return set.hasSavedResult() ? result.union(savedResult.toUidSet()) : result;
    }

    private UidSet convertToUids(UidSet sequenceNumbers) {
        UidSet existing = sequenceNumbers.intersect(UidSet.ofRange(1, getMessageCount()));
        UidSet.Builder result = new UidSet.Builder();
        for (int i = 0; i < existing.getRangeCount(); i++) {
            result.addRange(uids.getUid(existing.getFirst(i)), uids.getUid(existing.getLast(i)));
        }
        return result.build();
    }
}
