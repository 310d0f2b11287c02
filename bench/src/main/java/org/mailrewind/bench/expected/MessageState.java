package org.mailrewind.bench.expected;

import java.util.function.UnaryOperator;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;

/**
 * The replay rules for one message. The incident has no copies and no folder verbs, so messages are independent, and
 * applying each verb to both filters' timelines as it happens gives the result of any later undo without a history.
 *
 * @param liveFilter the filter whose timeline clients see
 * @param bodyShown whether a client has fetched the body since the message was last restored
 * @param cutOver whether the open undo has cut this message's mailbox over
 */
public record MessageState(
        Placement faulty, Placement repaired, Filter liveFilter, boolean bodyShown, boolean cutOver) {
    /**
     * The message on one timeline.
     *
     * @param opened whether it was marked seen on its own while displaced, since the last cutover
     */
    public record Placement(Folder folder, int flags, boolean opened) {
        private static final Placement MISSING = new Placement(Folder.NONE, 0, false);

        private static Placement unpack(int bits) {
            return new Placement(Folder.ofCode(bits & 7), (bits >> 3) & 15, (bits & 128) != 0);
        }

        private int pack() {
            return folder.getCode() | flags << 3 | (opened ? 128 : 0);
        }

        public boolean matches(Folder otherFolder, int otherFlags) {
            return folder == otherFolder && flags == otherFlags;
        }

        private boolean hasFlag(Flag flag) {
            return (flags & flag.getBit()) != 0;
        }

        /** Rule 2. */
        private Placement reinstate() {
            return folder == Folder.NONE ? new Placement(Folder.JUNK, 0, false) : this;
        }
    }

    public static MessageState ofDelivery(MailKind kind, Filter liveFilter) {
        return new MessageState(
                new Placement(kind.getFolder(Filter.FAULTY), 0, false),
                new Placement(kind.getFolder(Filter.REPAIRED), 0, false),
                liveFilter,
                false,
                false);
    }

    static MessageState unpack(int bits) {
        return new MessageState(
                Placement.unpack(bits),
                Placement.unpack(bits >> 8),
                (bits & (1 << 16)) == 0 ? Filter.FAULTY : Filter.REPAIRED,
                (bits & (1 << 17)) != 0,
                (bits & (1 << 18)) != 0);
    }

    int pack() {
        return faulty.pack()
                | repaired.pack() << 8
                | (liveFilter == Filter.FAULTY ? 0 : 1 << 16)
                | (bodyShown ? 1 << 17 : 0)
                | (cutOver ? 1 << 18 : 0);
    }

    public Placement getLive() {
        return liveFilter == Filter.FAULTY ? faulty : repaired;
    }

    public boolean differsBetweenTimelines() {
        return !faulty.matches(repaired.folder, repaired.flags);
    }

    public MessageState fetch(boolean body) {
        return new MessageState(faulty.reinstate(), repaired.reinstate(), liveFilter, bodyShown || body, cutOver);
    }

    /** Adds a flag. Only {@code \Deleted} is ever added to several messages by one verb. */
    public MessageState addFlag(Folder observed, Flag flag) {
        return mapPlacements(before -> {
            Placement placement = before.reinstate();
            if (flag == Flag.DELETED && skipsDeletion(placement, observed)) {
                return placement;
            }
            boolean displaced = placement.folder != observed;
            boolean returns = placement.folder.isJunkOrTrash() && (flag == Flag.FLAGGED || flag == Flag.ANSWERED);
            return new Placement(
                    returns ? observed : placement.folder,
                    placement.flags | flag.getBit(),
                    placement.opened || (displaced && flag == Flag.SEEN));
        });
    }

    public MessageState removeFlag(Flag flag) {
        return mapPlacements(before -> {
            Placement placement = before.reinstate();
            return new Placement(placement.folder, placement.flags & ~flag.getBit(), placement.opened);
        });
    }

    public MessageState move(Folder observed, Folder destination) {
        return mapPlacements(before -> {
            Placement placement = before.reinstate();
            return destination.isJunkOrTrash() && skipsDeletion(placement, observed)
                    ? placement
                    : new Placement(destination, placement.flags, placement.opened);
        });
    }

    /** Rule 7. The verb names the message only if it removed it live. */
    public MessageState expunge() {
        if (!getLive().hasFlag(Flag.DELETED)) {
            return this;
        }
        return mapPlacements(placement -> placement.hasFlag(Flag.DELETED) ? Placement.MISSING : placement);
    }

    /** Applies the open undo's cutover to the timeline of {@code target}, unless it has been applied. */
    public MessageState applyCutover(Filter target) {
        if (cutOver) {
            return this;
        }
        return new MessageState(
                new Placement(faulty.folder, faulty.flags, false),
                new Placement(repaired.folder, repaired.flags, false),
                target,
                bodyShown && getLive().folder != Folder.NONE,
                true);
    }

    /** Returns the state after the whole undo, ready for the next one. */
    public MessageState finishUndo(Filter target) {
        MessageState state = applyCutover(target);
        return new MessageState(state.faulty, state.repaired, target, state.bodyShown, false);
    }

    /** Rule 6. A message that is protected live was named by a forwarded UID, and every replay repeats that skip. */
    private boolean skipsDeletion(Placement placement, Folder observed) {
        return isProtected(placement, observed) || isProtected(getLive().reinstate(), observed);
    }

    private boolean isProtected(Placement placement, Folder observed) {
        return placement.folder != observed
                && observed != Folder.INBOX
                && !placement.folder.isJunkOrTrash()
                && !(placement.opened && bodyShown);
    }

    private MessageState mapPlacements(UnaryOperator<Placement> change) {
        return new MessageState(change.apply(faulty), change.apply(repaired), liveFilter, bodyShown, cutOver);
    }
}
