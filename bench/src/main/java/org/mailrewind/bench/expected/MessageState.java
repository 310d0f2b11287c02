package org.mailrewind.bench.expected;

import java.util.function.UnaryOperator;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;

/**
 * The replay rules for one message. No email keeps a second message, so messages are independent, and
 * applying each verb to both filters' timelines as it happens gives the result of any later undo without a history.
 *
 * @param liveFilter the filter whose timeline clients see
 * @param bodyShown whether a client has fetched the body since the message was last restored
 * @param cutOver whether the open undo has cut this message's mailbox over
 * @param uidRetired whether that cutover has retired the UID that the client knows
 */
public record MessageState(
        Placement faulty,
        Placement repaired,
        Filter liveFilter,
        boolean bodyShown,
        boolean cutOver,
        boolean uidRetired) {
    private static final int PLACEMENT_BITS = 13;
    private static final int LIVE_IS_REPAIRED = 1 << (2 * PLACEMENT_BITS);
    private static final int BODY_SHOWN = LIVE_IS_REPAIRED << 1;
    private static final int CUT_OVER = LIVE_IS_REPAIRED << 2;
    private static final int UID_RETIRED = LIVE_IS_REPAIRED << 3;

    /**
     * The message on one timeline.
     *
     * @param returnFolder see rule 4; usually {@link Folder#NONE}
     * @param marks what rule 6 has recorded since the last cutover
     */
    public record Placement(Folder folder, int flags, Folder returnFolder, int marks) {
        private static final int OPENED = 1;
        private static final int GAINED_SEEN = 2;
        private static final Placement MISSING = new Placement(Folder.NONE);

        private Placement(Folder folder) {
            this(folder, 0, Folder.NONE, 0);
        }

        private static Placement unpack(int bits) {
            return new Placement(
                    Folder.ofCode(bits & 7), (bits >> 3) & 15, Folder.ofCode((bits >> 7) & 7), (bits >> 10) & 7);
        }

        private int pack() {
            return folder.getCode() | flags << 3 | returnFolder.getCode() << 7 | marks << 10;
        }

        public boolean matches(Folder otherFolder, int otherFlags) {
            return folder == otherFolder && flags == otherFlags;
        }

        private boolean hasFlag(Flag flag) {
            return (flags & flag.getBit()) != 0;
        }

        private boolean hasMark(int mark) {
            return (marks & mark) != 0;
        }

        private Placement withFlags(int newFlags, int newMarks) {
            return new Placement(folder, newFlags, returnFolder, newMarks);
        }

        private Placement moveTo(Folder destination, Folder newReturnFolder) {
            return new Placement(destination, flags, newReturnFolder, marks);
        }

        private Placement removeFlag(Flag flag) {
            return withFlags(flags & ~flag.getBit(), flag == Flag.SEEN ? marks & ~GAINED_SEEN : marks);
        }

        /** Rule 2. */
        private Placement reinstate() {
            return folder == Folder.NONE ? new Placement(Folder.JUNK) : this;
        }

        private boolean isDisplaced(Folder observed) {
            return folder != observed || returnFolder != Folder.NONE;
        }

        private boolean isProtected(Folder observed) {
            return isDisplaced(observed) && observed != Folder.INBOX && !folder.isJunkOrTrash() && !hasMark(OPENED);
        }

        private Placement fetchBody(Folder observed) {
            return isDisplaced(observed) ? withFlags(flags, marks & ~GAINED_SEEN) : this;
        }

        private Placement markOpened() {
            return new Placement(folder, flags, Folder.NONE, OPENED);
        }

        /** A Cutover expires the marks, and clears the return folder of a message that it lists. */
        private Placement cutOver(boolean isListed) {
            return new Placement(folder, flags, isListed ? Folder.NONE : returnFolder, 0);
        }

        private Placement keepFromDeletion() {
            Placement returned = returnFolder == Folder.NONE ? this : moveTo(returnFolder, Folder.NONE);
            return hasMark(GAINED_SEEN) ? returned.removeFlag(Flag.SEEN) : returned;
        }
    }

    public static MessageState ofDelivery(MailKind kind, Filter liveFilter) {
        return new MessageState(
                new Placement(kind.getFolder(Filter.FAULTY)),
                new Placement(kind.getFolder(Filter.REPAIRED)),
                liveFilter,
                false,
                false,
                false);
    }

    static MessageState unpack(int bits) {
        return new MessageState(
                Placement.unpack(bits),
                Placement.unpack(bits >> PLACEMENT_BITS),
                (bits & LIVE_IS_REPAIRED) == 0 ? Filter.FAULTY : Filter.REPAIRED,
                (bits & BODY_SHOWN) != 0,
                (bits & CUT_OVER) != 0,
                (bits & UID_RETIRED) != 0);
    }

    int pack() {
        return faulty.pack()
                | repaired.pack() << PLACEMENT_BITS
                | (liveFilter == Filter.FAULTY ? 0 : LIVE_IS_REPAIRED)
                | (bodyShown ? BODY_SHOWN : 0)
                | (cutOver ? CUT_OVER : 0)
                | (uidRetired ? UID_RETIRED : 0);
    }

    public Placement getLive() {
        return liveFilter == Filter.FAULTY ? faulty : repaired;
    }

    public boolean differsBetweenTimelines() {
        return !faulty.matches(repaired.folder, repaired.flags);
    }

    public MessageState fetch(boolean body) {
        // Only the first fetch of a body is a verb.
        MessageState state = mapPlacements(placement ->
                body && !bodyShown ? placement.reinstate().fetchBody(getLive().folder) : placement.reinstate());
        return new MessageState(state.faulty, state.repaired, liveFilter, bodyShown || body, cutOver, false);
    }

    /** Adds a flag, without opening the message. */
    public MessageState addFlag(Folder observed, Flag flag) {
        // A forwarded deletion takes effect only as part of a move.
        boolean forwarded = uidRetired || getLive().folder != observed;
        return mapPlacements(before -> {
            Placement placement = before.reinstate();
            if (flag == Flag.DELETED && (forwarded || skipsDeletion(placement, observed))) {
                return placement.keepFromDeletion();
            }
            Placement flagged = placement.withFlags(placement.flags | flag.getBit(), placement.marks);
            boolean returns = placement.folder.isJunkOrTrash() && (flag == Flag.FLAGGED || flag == Flag.ANSWERED);
            return returns ? flagged.moveTo(observed, Folder.NONE) : flagged;
        });
    }

    /** Adds {@code \Seen} to this message alone, in a session that may have just fetched its body. */
    MessageState markSeen(Folder observed, boolean bodyFetched) {
        return mapPlacements(before -> {
            Placement placement = before.reinstate();
            int flags = placement.flags | Flag.SEEN.getBit();
            if (!placement.isDisplaced(observed)) {
                return placement.withFlags(flags, placement.marks);
            }
            int gainedSeen = placement.hasFlag(Flag.SEEN) ? 0 : Placement.GAINED_SEEN;
            Placement seen = placement.withFlags(flags, placement.marks | gainedSeen);
            return bodyFetched ? seen.markOpened() : seen;
        });
    }

    public MessageState removeFlag(Flag flag) {
        return mapPlacements(before -> before.reinstate().removeFlag(flag));
    }

    /** Rules 4 and 6. The response gives the client the current UID. */
    public MessageState move(Folder observed, Folder destination) {
        boolean forwarded = uidRetired || getLive().folder != observed;
        MessageState moved = mapPlacements(before -> {
            Placement placement = before.reinstate();
            if (destination.isJunkOrTrash() && skipsDeletion(placement, observed)) {
                return placement.keepFromDeletion();
            }
            Folder returnFolder =
                    placement.returnFolder != Folder.NONE || forwarded ? placement.returnFolder : placement.folder;
            boolean hasReturnFolder =
                    placement.isProtected(observed) && destination != Folder.INBOX && destination != returnFolder;
            return placement.moveTo(destination, hasReturnFolder ? returnFolder : Folder.NONE);
        });
        return new MessageState(moved.faulty, moved.repaired, liveFilter, bodyShown, cutOver, false);
    }

    /** Rule 7. The verb names the message only if it removed it live. */
    public MessageState expunge() {
        if (!getLive().hasFlag(Flag.DELETED)) {
            return this;
        }
        return mapPlacements(
                placement -> placement.hasFlag(Flag.DELETED) ? Placement.MISSING : placement.keepFromDeletion());
    }

    /** Applies the open undo's cutover to the timeline of {@code target}, unless it has been applied. */
    public MessageState applyCutover(Filter target) {
        if (cutOver) {
            return this;
        }
        boolean isListed = (target == Filter.FAULTY ? faulty : repaired).returnFolder != Folder.NONE;
        return new MessageState(
                faulty.cutOver(isListed),
                repaired.cutOver(isListed),
                target,
                bodyShown && getLive().folder != Folder.NONE,
                true,
                target != liveFilter && faulty.folder != repaired.folder);
    }

    /** Returns the state after the whole undo, ready for the next one. */
    public MessageState finishUndo(Filter target) {
        MessageState state = applyCutover(target);
        return new MessageState(state.faulty, state.repaired, target, state.bodyShown, false, false);
    }

    /** Rule 6. A message that is protected live was named by a forwarded UID, and every replay repeats that skip. */
    private boolean skipsDeletion(Placement placement, Folder observed) {
        return placement.isProtected(observed) || getLive().reinstate().isProtected(observed);
    }

    private MessageState mapPlacements(UnaryOperator<Placement> change) {
        return new MessageState(
                change.apply(faulty), change.apply(repaired), liveFilter, bodyShown, cutOver, uidRetired);
    }
}
