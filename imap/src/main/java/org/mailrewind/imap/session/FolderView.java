package org.mailrewind.imap.session;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.OpenedFolder;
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
    /** Keeps expunged UIDs, so that {@code $} is the same set in each command of a move. */
    private final UidBitmap savedResult = new UidBitmap();
    /** The UIDs whose expunge has been reported, and the retired ones that the session has moved or expunged. */
    private final UidBitmap expungedUids = new UidBitmap();
    /** The listed ranges of the session's earlier selections of this folder, oldest first. */
    private final List<ReportedExpunges.Listing> earlierListings = new ArrayList<>(0);
    /** Messages with this UID or a higher one have not been announced. */
    private long uidNext;
    /** One range, or none, that covers every UID whose absence a read may have shown to the client. */
    private UidSet listedRange = UidSet.EMPTY;

    FolderView(OpenedFolder folder) {
        folderId = folder.getStatus().getId();
        uidNext = Integer.toUnsignedLong(folder.getStatus().getUidNext());
        uids.addAll(UidSet.fromProto(folder.getUids()));
        uids.compact();
    }

    public long getFolderId() {
        return folderId;
    }

    long estimateBytes() {
        return UidBitmap.estimateBytes(uids, recentUids, savedResult, expungedUids);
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

    /** Returns the highest UID in the view, or zero if it is empty. */
    public long getLastUid() {
        return uids.getLast();
    }

    UidBitmap getExpungedUids() {
        return expungedUids;
    }

    UidSet getListedRange() {
        return listedRange;
    }

    List<ReportedExpunges.Listing> getEarlierListings() {
        return earlierListings;
    }

    /** Returns whether an earlier selection has shown the absence of {@code uid}, which left at {@code retiredModseq}. */
    boolean wasListedAsAbsent(long uid, long retiredModseq) {
        return earlierListings.stream()
                .anyMatch(listing ->
                        listing.modseq() >= retiredModseq && listing.range().contains(uid));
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

    /** Records that a response may tell the client which of {@code candidates} exist. */
    void markListed(UidSet candidates) {
        UidSet listed = listedRange.union(candidates);
        if (!listed.isEmpty()) {
            listedRange = UidSet.ofRange(listed.getFirst(0), listed.getLast(listed.getRangeCount() - 1));
        }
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

    /** Returns the single UIDs of {@code set}, and those of its other UIDs that the view holds. */
    public UidSet resolveForWrite(SequenceSet set, boolean byUid) {
        UidSet heldUids = uids.intersect(resolve(set, byUid));
        return byUid ? heldUids.union(set.singles()) : heldUids;
    }

    /** Returns the UIDs that {@code set} spans. For a UID set or {@code $}, no change of the view affects them. */
    public UidSet resolveAsWritten(SequenceSet set, boolean byUid) {
        UidSet result = byUid ? set.resolve(UidSet.MAX_UID) : convertToUids(set.resolve(getMessageCount()));
        return set.hasSavedResult() ? result.union(savedResult.toUidSet()) : result;
    }

    /** Records that the client has itself moved or expunged those of {@code candidates} that the view lacks. */
    public void markKnownAbsent(UidSet candidates) {
        UidSet announcedUids = candidates.between(1, uidNext - 1);
        expungedUids.addAll(announcedUids.subtract(uids.intersect(announcedUids)));
    }

    /** Returns those of {@code absentUids} that the client cannot know to be gone. */
    public UidSet removeKnownAbsentUids(UidSet absentUids) {
        return absentUids.subtract(listedRange).subtract(expungedUids.intersect(absentUids));
    }

    /**
     * Returns those of {@code ranges} that span one of {@code unknownUids}, or have an absent UID as a bound. UID 1 as a
     * lower bound only stands for the start of the folder.
     */
    public UidSet findRangesOfClientBehind(UidSet ranges, UidSet unknownUids) {
        return filterRanges(
                ranges,
                (first, last) -> !unknownUids.between(first, last).isEmpty()
                        || (first > 1 && !uids.contains(first))
                        || !uids.contains(last));
    }

    /**
     * Returns the UIDs in the ranges of the UID set {@code set} that the view lacks. A client can list a folder and still
     * send a queued range. A range up to {@code *} leaves out those that the session knows to be gone, unless it begins
     * with one other than UID 1.
     */
    public UidSet findSpannedUids(SequenceSet set) {
        UidSet ranges = set.ranges();
        if (!set.starBounds().isEmpty() && set.starBounds().getFirst(0) < uidNext) {
            long first = set.starBounds().getFirst(0);
            UidSet starRange = UidSet.ofRange(first, uidNext - 1);
            ranges = ranges.union(first > 1 && !uids.contains(first) ? starRange : removeKnownAbsentUids(starRange));
        }
        return ranges.subtract(uids.intersect(ranges));
    }

    /** Returns the reported expunges in those of {@code ranges} that begin or end with one, which the client has not read. */
    public UidSet findUnreadExpunges(UidSet ranges) {
        return expungedUids.intersect(
                filterRanges(ranges, (first, last) -> expungedUids.contains(first) || expungedUids.contains(last)));
    }

    /** Returns the UIDs whose presence or absence follows from those of the messages with the numbers {@code set}. */
    public UidSet findRevealedUids(SequenceSet set) {
        UidSet spannedUids = resolve(set, false);
        if (spannedUids.isEmpty()) {
            return spannedUids;
        }
        long first = spannedUids.getFirst(0);
        long last = spannedUids.getLast(spannedUids.getRangeCount() - 1);
        return UidSet.ofRange(uids.getRank(first) == 1 ? 1 : first, last == uids.getLast() ? UidSet.MAX_UID : last);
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
        expungedUids.addAll(removed);
    }

    public interface RangePredicate {
        boolean test(long first, long last);
    }

    public static UidSet filterRanges(UidSet ranges, RangePredicate predicate) {
        UidSet.Builder result = new UidSet.Builder();
        for (int i = 0; i < ranges.getRangeCount(); i++) {
            if (predicate.test(ranges.getFirst(i), ranges.getLast(i))) {
                result.addRange(ranges.getFirst(i), ranges.getLast(i));
            }
        }
        return result.build();
    }

    private UidSet resolve(SequenceSet set, boolean byUid) {
        UidSet result = byUid ? set.resolve(uids.getLast()) : convertToUids(set.resolve(getMessageCount()));
        return set.hasSavedResult() ? result.union(uids.intersect(savedResult.toUidSet())) : result;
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
