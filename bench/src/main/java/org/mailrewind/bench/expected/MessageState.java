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
 * @param bodyShown whether a client has fetched the body since the message was last restored or returned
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
    private static final int PLACEMENT_BITS = 12;
    private static final int LIVE_IS_REPAIRED = 1 << (2 * PLACEMENT_BITS);
    private static final int BODY_SHOWN = LIVE_IS_REPAIRED << 1;
    private static final int CUT_OVER = LIVE_IS_REPAIRED << 2;
    private static final int UID_RETIRED = LIVE_IS_REPAIRED << 3;

    public static MessageState ofDelivery(MailKind kind, Filter liveFilter) {
        Placement live = Placement.ofFolder(kind.getFolder(liveFilter));
        return new MessageState(
                Placement.ofFolder(kind.getFolder(Filter.FAULTY)).guardIfDisplaced(live),
                Placement.ofFolder(kind.getFolder(Filter.REPAIRED)).guardIfDisplaced(live),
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
        return getPlacement(liveFilter);
    }

    /** Returns whether a cutover to {@code target} changes what clients see. */
    boolean isChangedBy(Filter target) {
        Placement after = applyCutover(target).getLive();
        return !getLive().matches(after.folder(), after.flags());
    }

    boolean isGuardedOnAnyTimeline() {
        return faulty.isGuarded() || repaired.isGuarded();
    }

    public MessageState fetch(boolean body) {
        MessageState state =
                applyVerb(placement -> placement.isGuarded() ? placement : placement.supplyIfMissing(), false);
        return new MessageState(state.faulty, state.repaired, liveFilter, bodyShown || body, cutOver, false);
    }

    /** Adds a flag, without opening the message. */
    public MessageState addFlag(Folder observed, Flag flag) {
        boolean forwarded = isForwarded(observed);
        return applyWrite(observed, placement -> switch (flag) {
            // A forwarded deletion takes effect only as part of a move.
            case DELETED ->
                forwarded
                        ? placement.startGuard(placement, true)
                        : placement.addFlag(flag).endGuardIf(placement.isInboxOrHome(observed));
            case FLAGGED, ANSWERED ->
                placement.addFlag(flag).moveTo(placement.folder().isJunkOrTrash() ? observed : placement.folder());
            case SEEN -> placement.addFlag(flag);
        });
    }

    /** Adds {@code \Seen} to this message alone, in a session that may have just fetched its body. */
    MessageState markSeen(Folder observed, boolean bodyFetched) {
        boolean opens = bodyFetched && !isForwarded(observed);
        return applyWrite(observed, placement -> placement.addFlag(Flag.SEEN).endGuardIf(opens && placement.isKept()));
    }

    public MessageState removeFlag(Folder observed, Flag flag) {
        return applyWrite(observed, placement -> placement.removeFlag(flag));
    }

    /** The response gives the client the current UID. */
    public MessageState move(Folder observed, Folder destination) {
        MessageState moved = applyWrite(observed, source -> {
            Placement placement = getLive().hasFlag(Flag.DELETED) ? source : source.removeFlag(Flag.DELETED);
            if (isForwarded(observed)) {
                return (destination.isJunkOrTrash() ? placement.startGuard(source, true) : placement)
                        .moveTo(destination);
            }
            return placement
                    .moveTo(destination)
                    .endGuardIf(placement.isGuardEndedByMove(observed, destination, getLive()));
        });
        return new MessageState(moved.faulty, moved.repaired, liveFilter, moved.bodyShown, cutOver, false);
    }

    /** As {@link #move}, but a forwarded deletion of the source guards the copy. */
    MessageState moveByCopy(Folder observed, Folder destination) {
        MessageState moved = move(observed, destination);
        return isForwarded(observed)
                ? moved.withPlacements(moved.faulty.startGuard(faulty, true), moved.repaired.startGuard(repaired, true))
                : moved;
    }

    /** As {@link #moveByCopy}, with the cutover to {@code target} between the copy and the deletion. */
    MessageState moveByCopyAcrossCutover(Folder observed, Folder destination, Filter target) {
        MessageState moved = moveByCopy(observed, destination).applyCutover(target);
        return cutOver || !applyCutover(target).uidRetired
                ? moved
                : moved.withPlacements(
                        moved.faulty.startGuard(faulty, target == Filter.FAULTY),
                        moved.repaired.startGuard(repaired, target == Filter.REPAIRED));
    }

    /** The verb names the message only if it has {@code \Deleted} live. */
    MessageState expunge() {
        return getLive().hasFlag(Flag.DELETED) ? applyVerb(Placement::expunge, true) : this;
    }

    /** Applies the open undo's cutover to the timeline of {@code target}, unless it has been applied. */
    public MessageState applyCutover(Filter target) {
        if (cutOver) {
            return this;
        }
        Placement before = getLive();
        Placement after = getPlacement(target).equals(before)
                ? before
                : getPlacement(target).returnHome();
        Placement other = getPlacement(target.getOpposite());
        other = before.getKeptFolder() == after.getKeptFolder() ? other : other.guardIfDisplaced(after);
        other = after.isKept() ? other.returnHome() : other;
        return new MessageState(
                target == Filter.FAULTY ? after : other,
                target == Filter.FAULTY ? other : after,
                target,
                bodyShown && before.folder() != Folder.NONE,
                true,
                before.folder() != after.folder());
    }

    /** Returns the state after the whole undo, ready for the next one. */
    public MessageState finishUndo(Filter target) {
        MessageState state = applyCutover(target);
        return new MessageState(state.faulty, state.repaired, target, state.bodyShown, false, false);
    }

    private Placement getPlacement(Filter filter) {
        return filter == Filter.FAULTY ? faulty : repaired;
    }

    private boolean isForwarded(Folder observed) {
        return uidRetired || getLive().folder() != observed;
    }

    private MessageState applyWrite(Folder observed, UnaryOperator<Placement> effect) {
        return applyVerb(placement -> effect.apply(placement.supplyIfMissing()), isForwarded(observed));
    }

    /** Applies {@code effect} and then rule 9 to both timelines. */
    private MessageState applyVerb(UnaryOperator<Placement> effect, boolean returnsLive) {
        MessageState state = withPlacements(effect.apply(faulty), effect.apply(repaired));
        Placement live = state.getLive();
        return live.isKept() || (returnsLive && live.isGuarded())
                ? withPlacements(state.faulty.returnHome(), state.repaired.returnHome())
                : state;
    }

    private MessageState withPlacements(Placement newFaulty, Placement newRepaired) {
        return new MessageState(newFaulty, newRepaired, liveFilter, bodyShown, cutOver, uidRetired);
    }
}
