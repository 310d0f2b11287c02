package org.mailrewind.imap.command;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.PendingMoves;
import org.mailrewind.imap.session.UidBitmap;

/**
 * Decides which UIDs a write names, and so which retired UIDs the shard forwards (docs/undo-rules.md, "Clients that are
 * behind"). Clients write {@code 1:3} for the UIDs 1 and 3 once they know that 2 is gone, so a range normally names only
 * the UIDs that the view holds.
 */
final class WriteSet {
    private final FolderView view;
    private final PendingMoves moves;
    private final MessageSet messages;
    /** Every UID that the command's set includes, whether or not it exists. */
    private final UidSet writtenUids;
    /** The single UIDs, and the others that the view holds. */
    private final UidSet namedUids;

    WriteSet(FolderView view, PendingMoves moves, MessageSet messages) {
        this.view = view;
        this.moves = moves;
        this.messages = messages;
        writtenUids = view.resolveAsWritten(messages.set(), messages.byUid());
        namedUids = view.resolveForWrite(messages.set(), messages.byUid());
    }

    /** Returns the selection of a write that does not depend on earlier commands. */
    Selection selectNamed() {
        return createSelection(namedUids).build();
    }

    /** For a change of flags other than \Deleted, which may also follow a range that the client built offline. */
    Selection selectWithUnlistedRanges() {
        UidSet ranges =
                messages.byUid() ? view.findUnlistedRanges(messages.set().ranges()) : UidSet.EMPTY;
        return createSelection(namedUids).setUnlistedRanges(ranges.toProto()).build();
    }

    /** For COPY, which also names the UIDs that the view has lost since a pending move of this set named them. */
    Selection selectForCopy() {
        UidSet movedUids = findMovedUids();
        return createSelection(movedUids == null ? namedUids : namedUids.union(movedUids))
                .build();
    }

    /** For EXPUNGE and for adding \Deleted. During a move, they name exactly the retired UIDs that it named. */
    Selection selectForDeletion() {
        UidSet movedUids = findMovedUids();
        if (movedUids == null) {
            return selectNamed();
        }
        UidSet currentUids = view.intersect(namedUids).union(namedUids.startingAt(view.getUidNext()));
        return createSelection(currentUids.union(movedUids)).build();
    }

    /** For removing \Deleted, which also reaches the retired UIDs that this session has marked itself. */
    Selection selectForUndeletion(UidBitmap uidsMarkedDeleted) {
        return canNameUidsOutsideView()
                ? createSelection(namedUids.union(uidsMarkedDeleted.intersect(writtenUids)))
                        .build()
                : selectNamed();
    }

    /** Records that {@code selection} was copied or marked as deleted. */
    void recordMoveStep(Selection selection) {
        moves.putNamedUids(createMoveKey(), UidSet.fromProto(selection.getUids()));
    }

    /** Records that {@code selection} was expunged, undeleted or moved by MOVE. */
    void endMoves(Selection selection) {
        moves.removeOverlapping(view.getFolderId(), UidSet.fromProto(selection.getUids()));
    }

    /** A sequence number cannot name a message that has left the view. */
    private boolean canNameUidsOutsideView() {
        return messages.byUid() || messages.set().hasSavedResult();
    }

    private @Nullable UidSet findMovedUids() {
        UidSet uids = canNameUidsOutsideView() ? moves.findNamedUids(createMoveKey()) : null;
        // The intersection drops the message that was `*` for the earlier command.
        return uids == null ? null : uids.intersect(writtenUids);
    }

    private PendingMoves.Key createMoveKey() {
        return PendingMoves.Key.of(view.getFolderId(), writtenUids);
    }

    private Selection.Builder createSelection(UidSet uids) {
        return Selection.newBuilder().setFolderId(view.getFolderId()).setUids(uids.toProto());
    }
}
