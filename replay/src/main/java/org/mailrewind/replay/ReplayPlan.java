package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** What one shard replays for an open undo. It is immutable, and shared by the replays of all its mailboxes. */
public final class ReplayPlan {
    private final Map<Long, Repair> committedByUndo;
    private final Repair open;
    private final boolean isVerification;
    private final long startPosition;
    private final long reasonStartPosition;

    /**
     * @param committed the repairs of all earlier undos whose history is retained, in any order
     * @param isVerification whether to replay every family that the rules can, and not only the affected ones
     * @throws IllegalArgumentException if a needed repair reverts an undo that is not in {@code committed}
     */
    public ReplayPlan(List<Repair> committed, Repair open, boolean isVerification) {
        committedByUndo = new HashMap<>();
        for (Repair repair : committed) {
            if (repair.undo() == open.undo()) {
                throw new IllegalArgumentException("undo " + repair.undo() + " is both open and committed");
            }
            committedByUndo.put(repair.undo(), repair);
        }
        this.open = open;
        this.isVerification = isVerification;

        long revertedStart = findRevertedStart(open);
        // Where both ranges exist, they start at the same position.
        PositionRange filterRange = open.filterRange() != null
                ? open.filterRange()
                : open.rescanRange() != null ? open.rescanRange() : open.userFilterRange();
        reasonStartPosition = filterRange == null
                ? revertedStart
                : Math.min(revertedStart, Math.max(open.rewindPosition(), filterRange.after()));

        // One pass from the undo that ended last reaches the fixed point.
        List<Repair> latestFirst = new ArrayList<>(committed);
        latestFirst.sort(Comparator.comparingLong(Repair::cutoverEndPosition)
                .thenComparingLong(Repair::undo)
                .reversed());
        long start = Math.min(open.rewindPosition(), revertedStart);
        for (Repair repair : latestFirst) {
            if (repair.cutoverEndPosition() > start) {
                start = Math.min(start, findSpanStart(repair));
            }
        }
        startPosition = start;
    }

    private ReplayPlan(ReplayPlan plan, long startPosition) {
        committedByUndo = plan.committedByUndo;
        open = plan.open;
        isVerification = plan.isVerification;
        reasonStartPosition = plan.reasonStartPosition;
        this.startPosition = startPosition;
    }

    /**
     * Returns the plan of a mailbox whose history is complete only after {@code horizonPosition}. The shard's plan also covers
     * the spans of other mailboxes' undos.
     */
    public ReplayPlan limitToHorizon(long horizonPosition) {
        return horizonPosition <= startPosition ? this : new ReplayPlan(this, horizonPosition);
    }

    /**
     * Returns the position after which replay needs the history. It precedes the open repair's rewind position if the
     * state there still belongs to a timeline that an earlier undo replaced, or if the repair reverts an earlier undo.
     */
    public long getStartPosition() {
        return startPosition;
    }

    public Repair getOpenRepair() {
        return open;
    }

    public Collection<Repair> listCommittedRepairs() {
        return Collections.unmodifiableCollection(committedByUndo.values());
    }

    public Repair getCommittedRepair(long undo) {
        Repair repair = committedByUndo.get(undo);
        if (repair == null) {
            throw new IllegalArgumentException("undo " + undo + " is not among the committed undos of the replay plan");
        }
        return repair;
    }

    public boolean isVerification() {
        return isVerification;
    }

    /** Returns the position after which the span of {@code repair} starts. */
    public long findSpanStart(Repair repair) {
        return Math.min(repair.rewindPosition(), findRevertedStart(repair));
    }

    /** Returns the position after which rules count as reasons, unless the repair cancels an earlier verb. */
    public long getReasonStartPosition() {
        return reasonStartPosition;
    }

    /** Returns the earliest rewind position of the undos that the repair reverts, directly or through another. */
    private long findRevertedStart(Repair repair) {
        long start = Long.MAX_VALUE;
        // Reverts form a DAG. Taking the latest first visits each undo once.
        TreeSet<Long> pending = new TreeSet<>(repair.revertedUndos());
        while (!pending.isEmpty()) {
            Repair reverted = getCommittedRepair(pending.removeLast());
            start = Math.min(start, reverted.rewindPosition());
            pending.addAll(reverted.revertedUndos());
        }
        return start;
    }
}
