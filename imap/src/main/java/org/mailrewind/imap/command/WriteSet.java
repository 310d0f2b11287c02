package org.mailrewind.imap.command;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.PendingMoves;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.SequenceSet;
import org.mailrewind.model.FeatureLevel;

/**
 * Decides which UIDs a write names, and so which retired UIDs the shard forwards (docs/design/undo-rules.md, "Clients that are
 * behind"). Clients write {@code 1:3} for the UIDs 1 and 3 once they know that 2 is gone, so a range normally names only
 * the UIDs that the view holds.
 */
final class WriteSet {
    private final SelectedFolder folder;
    private final FolderView view;
    private final PendingMoves moves;
    private final MessageSet messages;
    private final boolean shardGuardsDeletion;
    private final boolean canListRetiredUids;

    /** The UIDs of the command's set that it can name although the view lacks them. A sequence number has none. */
    private final UidSet writtenUids;

    /** The single UIDs, and the others that the view holds. */
    private final UidSet namedUids;

    WriteSet(Session session, MessageSet messages) {
        this.messages = messages;
        folder = session.getSelectedFolder();
        view = folder.getView();
        moves = session.getPendingMoves();
        FeatureLevel level = session.getServices().client().getFeatureLevel();
        shardGuardsDeletion = level.isAtLeast(FeatureLevel.RELEASE_0_3);
        canListRetiredUids = level.isAtLeast(FeatureLevel.RELEASE_0_4);
        writtenUids = messages.byUid() || messages.set().hasSavedResult()
                ? view.resolveAsWritten(messages.set(), messages.byUid())
                : UidSet.EMPTY;
        namedUids = view.resolveForWrite(messages.set(), messages.byUid());
    }

    /** For a change of flags other than \Deleted, which may also follow a range that the client built offline. */
    Selection selectWithUnlistedRanges() {
        return createSelection(namedUids)
                .setUnlistedRanges(view.findUnlistedRanges(getUidRanges()).toProto())
                .build();
    }

    /** A sequence number always stands for a message, so a COPY or MOVE by numbers is all or nothing (RFC 2180 4.4). */
    Selection selectForTransfer(boolean isMove) {
        UidSet uids = (isMove ? namedUids : addMovedUids().union(findMarkedUids())).union(findQueuedUids());
        if (!isMove && moves.hasForwardedCopy(view.getFolderId())) {
            // The reply to the first of several queued COPY commands reports the expunges of them all.
            uids = uids.union(view.findUnreadExpunges(getUidRanges()));
        }
        return createSelection(uids, messages.set())
                .setRequireAll(!messages.byUid() && !messages.set().hasSavedResult())
                .build();
    }

    /**
     * Returns the retired UIDs of the ranges that were built before a cutover. Such a range begins or ends with a retired
     * UID, which a client that knows it to be gone would not write, and each of its UIDs exists or is forwarded.
     */
    private UidSet findQueuedUids() {
        UidSet ranges = FolderView.findRangesWithBound(
                view.findUnlistedRanges(getUidRanges()), uid -> uid < view.getUidNext() && !view.contains(uid));
        if (ranges.isEmpty() || !canListRetiredUids) {
            return UidSet.EMPTY;
        }
        UidSet absentUids = ranges.subtract(view.intersect(ranges));
        UidSet forwardedUids = folder.findForwardedUids(absentUids);
        UidSet missingUids = absentUids.subtract(forwardedUids);
        UidSet.Builder gaplessRanges = new UidSet.Builder();
        for (int i = 0; i < ranges.getRangeCount(); i++) {
            if (missingUids.between(ranges.getFirst(i), ranges.getLast(i)).isEmpty()) {
                gaplessRanges.addRange(ranges.getFirst(i), ranges.getLast(i));
            }
        }
        return forwardedUids.intersect(gaplessRanges.build());
    }

    /** For adding \Deleted. */
    Selection selectForDeletion() {
        UidSet uids = addMovedUids();
        UidSet copiedUids = findCopiedUids(uids);
        if (!shardGuardsDeletion) {
            // A shard below level 3 would delete a retired UID that a COPY's range has missed.
            UidSet missedUids =
                    moves.getSpannedUids(view.getFolderId()).intersect(uids).subtract(copiedUids);
            uids = uids.subtract(folder.findAbsentUids(missedUids));
        }
        Selection.Builder selection = createSelection(uids);
        return (copiedUids.isEmpty() ? selection : selection.setCopiedUids(copiedUids.toProto())).build();
    }

    /** For removing \Deleted, which also reaches the retired UIDs that this session has marked itself. */
    Selection selectForUndeletion() {
        return createSelection(namedUids.union(findMarkedUids())).build();
    }

    Selection selectForExpunge() {
        return createSelection(addMovedUids().union(findMarkedUids()))
                .clearSpannedUids()
                .build();
    }

    /** Records that {@code uids} were copied. Call it before their expunges are reported. */
    void recordCopy(UidSet uids) {
        moves.addCopy(
                view.getFolderId(),
                uids,
                folder.findAbsentUids(uids),
                shardGuardsDeletion ? UidSet.EMPTY : writtenUids.between(1, view.getUidNext() - 1));
    }

    /** Records that {@code uids} have left the folder, so that no later range names them. */
    void endMoves(UidSet uids) {
        moves.removeUids(view.getFolderId(), uids);
        folder.getUidsMarkedDeleted().removeAll(uids);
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
