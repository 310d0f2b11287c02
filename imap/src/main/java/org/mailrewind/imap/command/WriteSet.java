package org.mailrewind.imap.command;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.PendingMoves;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.SequenceSet;

/**
 * Decides which UIDs a write names, and so which retired UIDs the shard forwards (docs/design/undo-rules.md, "Clients that are
 * behind"). Clients write {@code 1:3} for the UIDs 1 and 3 once they know that 2 is gone, so a range names a UID
 * that the view lacks only if the client is behind.
 */
final class WriteSet {
    private final SelectedFolder folder;
    private final FolderView view;
    private final PendingMoves moves;
    private final MessageSet messages;

    /** The UIDs of the command's set that it can name although the view lacks them. A sequence number has none. */
    private final UidSet writtenUids;

    /** The single UIDs, and the others that the view holds. */
    private final UidSet namedUids;

    WriteSet(Session session, MessageSet messages) {
        this.messages = messages;
        folder = session.getSelectedFolder();
        if (messages.byUid() && namesInheritedUid(messages.set(), folder.getLastInheritedUid())) {
            throw ImapException.no("[EXPUNGEISSUED] A repair has restored this folder, and its messages have new UIDs;"
                    + " fetch the folder's UIDs");
        }
        view = folder.getView();
        moves = session.getPendingMoves();
        writtenUids = messages.byUid() || messages.set().hasSavedResult()
                ? view.resolveAsWritten(messages.set(), messages.byUid())
                : UidSet.EMPTY;
        namedUids = view.resolveForWrite(
                hasRetiredStar() ? messages.set().withoutStar() : messages.set(), messages.byUid());
    }

    /** A range from UID 1 to {@code *} or beyond {@code lastInheritedUid} stands for the folder's present messages. */
    private static boolean namesInheritedUid(SequenceSet set, long lastInheritedUid) {
        if (lastInheritedUid == 0) {
            return false;
        }
        UidSet ranges = FolderView.filterRanges(set.ranges(), (first, last) -> first > 1 || last <= lastInheritedUid);
        return !set.singles()
                .union(ranges)
                .union(set.starBounds().startingAt(2))
                .between(1, lastInheritedUid)
                .isEmpty();
    }

    /** Returns whether {@code N:*} would reach a message below N only because a cutover has moved the later ones. */
    private boolean hasRetiredStar() {
        UidSet starBounds = messages.set().starBounds();
        if (!messages.byUid() || starBounds.isEmpty() || starBounds.getFirst(0) <= view.getLastUid()) {
            return false;
        }
        UidSet laterUids = UidSet.ALL.between(starBounds.getFirst(0), folder.getReceivedUidNext() - 1);
        return !laterUids.isEmpty()
                && !folder.findForwardedUids(laterUids).uids().isEmpty();
    }

    /** For a change of flags other than \Deleted, which may also follow a range that the client built offline. */
    Selection selectWithUnlistedRanges() {
        return createSelection(addQueuedUids(namedUids, getQueuedStoreRanges())).build();
    }

    /** A sequence number always stands for a message, so a COPY or MOVE by numbers is all or nothing (RFC 2180 4.4). */
    Selection selectForTransfer(boolean isMove) {
        UidSet uids = isMove ? namedUids : addMovedUids().union(findMarkedUids());
        if (!isMove && moves.hasForwardedCopy(view.getFolderId())) {
            // The reply to the first of several queued COPY commands reports the expunges of them all.
            uids = uids.union(view.findUnreadExpunges(getUidRanges()));
        }
        return createSelection(addQueuedUids(uids, getUidRanges()), messages.set())
                .setRequireAll(!messages.byUid() && !messages.set().hasSavedResult())
                .build();
    }

    /**
     * Returns {@code uids} and the retired UIDs of each of {@code ranges} that was built before a cutover. That holds if each UID of
     * the range exists or is forwarded, and the client cannot know that one is gone or has used it as a bound.
     *
     * @throws ImapException if another range spans a retired UID that the client cannot know to be gone
     */
    private UidSet addQueuedUids(UidSet uids, UidSet ranges) {
        if (!messages.byUid()) {
            return uids;
        }
        UidSet closedRanges = FolderView.filterRanges(ranges, (_, last) -> last < folder.getReceivedUidNext());
        UidSet candidates =
                view.findRangesOfClientBehind(closedRanges, view.removeKnownAbsentUids(subtractView(closedRanges)));
        UidSet absentUids = subtractView(candidates).union(view.removeKnownAbsentUids(subtractView(getOpenRanges())));
        if (absentUids.isEmpty()) {
            return uids;
        }
        SelectedFolder.ForwardedUids retired = folder.findForwardedUids(absentUids);
        UidSet gaps = absentUids.subtract(retired.uids());
        UidSet queuedRanges = FolderView.filterRanges(
                view.findRangesOfClientBehind(candidates, retired.unknownUids()),
                (first, last) -> gaps.between(first, last).isEmpty());
        UidSet result = uids.union(retired.uids().intersect(queuedRanges));
        if (!retired.unknownUids().subtract(result).isEmpty()) {
            throw ImapException.no("[EXPUNGEISSUED] A repair has moved messages of a UID range out of this folder;"
                    + " fetch the folder's UIDs, or name single UIDs");
        }
        return result;
    }

    /** A client that has listed the folder marks all of it with the range from 1 to UIDNEXT - 1, whose bound names no message. */
    private UidSet getQueuedStoreRanges() {
        UidSet allUids = UidSet.ALL.between(1, folder.getReceivedUidNext() - 1);
        return FolderView.filterRanges(
                getUidRanges(),
                (first, last) -> first > 1
                        || last != folder.getReceivedUidNext() - 1
                        || !view.removeKnownAbsentUids(subtractView(allUids)).isEmpty());
    }

    /** Returns the assigned UIDs of the ranges that end with {@code *} or beyond UIDNEXT. One from UID 1 stands for the whole folder. */
    private UidSet getOpenRanges() {
        long uidNext = folder.getReceivedUidNext();
        UidSet ranges = FolderView.filterRanges(getUidRanges(), (first, last) -> first > 1 && last >= uidNext);
        UidSet starBounds = messages.set().starBounds().startingAt(2);
        return ranges.union(starBounds.isEmpty() ? starBounds : UidSet.ALL.startingAt(starBounds.getFirst(0)))
                .between(1, uidNext - 1);
    }

    private UidSet subtractView(UidSet uids) {
        return uids.subtract(view.intersect(uids));
    }

    /** For adding \Deleted. */
    Selection selectForDeletion() {
        // No range adds a retired UID to a deletion, but an open one can be refused.
        UidSet uids = addQueuedUids(addMovedUids(), UidSet.EMPTY);
        UidSet copiedUids = findCopiedUids(uids);
        Selection.Builder selection = createSelection(uids);
        return (copiedUids.isEmpty() ? selection : selection.setCopiedUids(copiedUids.toProto())).build();
    }

    /** For removing \Deleted, which also reaches the retired UIDs that this session has marked itself. */
    Selection selectForUndeletion() {
        return createSelection(addQueuedUids(namedUids.union(findMarkedUids()), getQueuedStoreRanges()))
                .build();
    }

    Selection selectForExpunge() {
        return createSelection(addMovedUids().union(findMarkedUids()))
                .clearSpannedUids()
                .build();
    }

    /** Records that {@code uids} were copied. Call it before their expunges are reported. */
    void recordCopy(UidSet uids) {
        moves.addCopy(view.getFolderId(), uids, folder.findAbsentUids(uids));
    }

    /** Records that {@code uids} have left the folder, so that no later range names them. */
    void endMoves(UidSet uids) {
        moves.removeUids(view.getFolderId(), uids);
        folder.getUidsMarkedDeleted().removeAll(uids);
        view.markKnownAbsent(uids.intersect(writtenUids));
    }

    /**
     * Returns the named UIDs and, if the command continues a move, the copied ones that the view has lost. It does not
     * continue one if it names a message between or before those that the session has copied.
     */
    private UidSet addMovedUids() {
        UidSet copiedUids = findCopiedUids(writtenUids);
        if (copiedUids.isEmpty()) {
            return namedUids;
        }
        UidSet heldUids = view.intersect(namedUids.between(1, copiedUids.getLast(copiedUids.getRangeCount() - 1)));
        return heldUids.subtract(copiedUids).isEmpty() ? namedUids.union(copiedUids) : namedUids;
    }

    private UidSet findCopiedUids(UidSet candidates) {
        return moves.findCopiedUids(view.getFolderId(), candidates);
    }

    private UidSet findMarkedUids() {
        return folder.getUidsMarkedDeleted().intersect(writtenUids);
    }

    private UidSet getUidRanges() {
        return messages.byUid() ? messages.set().ranges() : UidSet.EMPTY;
    }

    /** Clients empty a folder or mark it read with {@code 1:*}, which then means no retired UID. */
    private Selection.Builder createSelection(UidSet uids) {
        SequenceSet set = messages.set();
        return createSelection(uids, set.starBounds().contains(1) ? set.withoutStar() : set);
    }

    /** @param spanningSet the part of the command's set by which the client may have meant retired UIDs */
    private Selection.Builder createSelection(UidSet uids, SequenceSet spanningSet) {
        Selection.Builder selection =
                Selection.newBuilder().setFolderId(view.getFolderId()).setUids(uids.toProto());
        UidSet spannedUids =
                messages.byUid() ? view.findSpannedUids(spanningSet).subtract(uids) : UidSet.EMPTY;
        return spannedUids.isEmpty() ? selection : selection.setSpannedUids(spannedUids.toProto());
    }
}
