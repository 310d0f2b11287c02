package org.mailrewind.faulttests.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/**
 * Rules 4 and 6 for misfiled mail that a user moved out of Junk and then deleted. On a timeline that files it into
 * INBOX, the move gives it that return folder. It returns there, unless the user handled it or a <em>repairing</em>
 * cutover, to such a timeline, came between the listing of Junk and the deletion. Under rules version 3, such a
 * cutover leaves a <em>pending return</em> instead, which overrides the removal. A move that precedes a version 1
 * cutover gives no return folder, unless a version 3 undo has upgraded the email (rule 12).
 *
 * <p>The record bounds each cutover by an interval only, so both results are possible where the order is unknown.
 *
 * @param writes those before the deletion
 * @param moveIndex that of the first move among {@code writes}
 * @param junkListing gave that move its UID
 */
record ProtectedDeletion(
        EmailHistory email,
        Timelines timelines,
        int generation,
        List<Write> writes,
        int moveIndex,
        Interval junkListing,
        Interval deletion) {
    private static final String SEEN = "\\Seen";
    private static final String DELETED = "\\Deleted";
    private static final Duration MIN_READING_TIME = Duration.ofSeconds(2);

    /** Two leaders' readings of the cluster's time differ by the round trips of their clock samples. */
    private static final Duration MAX_CLUSTER_TIME_ERROR = Duration.ofMillis(100);

    /** Returns null unless the first {@code writeCount} writes move the email out of Junk and delete it. */
    static @Nullable ProtectedDeletion find(EmailHistory email, int writeCount, Timelines timelines, int generation) {
        if (!email.kind().isMisfiled()) {
            return null;
        }
        List<Write> writes = List.copyOf(email.writes());
        int moveIndex = -1;
        for (int index = 0; index < writeCount; index++) {
            Write write = writes.get(index);
            if (moveIndex < 0 && write.verb() == Write.Verb.MOVE) {
                moveIndex = index;
            } else if (moveIndex >= 0 && isDeletion(write)) {
                Interval junkListing = findJunkListing(writes.get(moveIndex));
                return junkListing == null
                        ? null
                        : new ProtectedDeletion(
                                email,
                                timelines,
                                generation,
                                writes.subList(0, index),
                                moveIndex,
                                junkListing,
                                write.getApplyInterval());
            }
        }
        return null;
    }

    /** Returns the folder in which the user deleted the message. */
    String getFolder() {
        return writes.reversed().stream()
                .filter(write -> write.verb() == Write.Verb.MOVE || write.verb() == Write.Verb.RENAME_FOLDER)
                .findFirst()
                .orElseThrow()
                .argument();
    }

    /** Returns whether rule 6 may permit the deletion on a timeline that files the email into INBOX. */
    boolean mayTakeEffect() {
        return mayLoseReturnFolder()
                || streamDisplacedWrites()
                        .anyMatch(write -> (write.verb() == Write.Verb.COPY || mayOpen(write))
                                && !mustHaveCutover(write.interval(), getMove(), _ -> true));
    }

    /** Returns whether the removal may find a pending return on a timeline that files the email into INBOX. */
    boolean mayHavePendingReturn() {
        boolean mayBeListed = !mustBeForwarded()
                && !mustBeClearedByEarlierVersion()
                && mayHaveCutover(getMove(), deletion, undo -> usesVersion3(undo) && mayRepair(undo));
        return !mustBeHandled() && (mayBeListed || (mayBeForwarded() && mayForwardedMoveProtect()));
    }

    /** Returns whether a return folder or a pending return keeps the message on a timeline that files it into INBOX. */
    boolean mustSurviveRemoval() {
        if (!mayTakeEffect()) {
            return true;
        }
        boolean mayBeForwardedWithoutReturn =
                mayBeForwarded() && mayHaveCutover(junkListing, getMove(), undo -> !usesVersion3(undo));
        return !mayBeForwardedWithoutReturn
                && !mayBeClearedByEarlierVersion()
                && writes.stream().noneMatch(write -> write.verb() == Write.Verb.COPY)
                && streamDisplacedWrites().noneMatch(this::mayOpen);
    }

    /** Returns whether the server may have logged a return instead of {@code removal}. That holds on every timeline. */
    boolean mayReturnLive(Interval removal) {
        return mayHavePendingReturn() && streamLiveFilters(removal).anyMatch(filter -> !EmailModel.isFaulty(filter));
    }

    boolean mustReturnLive(Interval removal) {
        return mustLoseReturnFolder(removal)
                && mustSurviveRemoval()
                && writes.stream().noneMatch(this::mayCopyIntoGroup)
                && streamLiveFilters(removal).noneMatch(EmailModel::isFaulty);
    }

    /** Returns whether the follow-up notice of {@code undo} may list the return that replaced {@code removal}. */
    boolean mayBeReportedBy(UndoHistory undo, Interval removal) {
        return mayHaveCutover(junkListing, removal, undo::equals) && mayRepair(undo);
    }

    /** Returns the flags with which the message may return to INBOX, given those that its writes alone give it. */
    List<Set<String>> listReturnedFlags(Set<String> writtenFlags) {
        List<Set<String>> results = new ArrayList<>();
        if (!mayReturn()) {
            return results;
        }
        Set<String> flags = new HashSet<>(writtenFlags);
        flags.remove(DELETED);
        Write gain = findDisplacedGainOfSeen();
        if (gain == null || mayHaveCutover(gain.interval(), deletion, _ -> true) || mayFetchBodyAfter(gain)) {
            results.add(Set.copyOf(flags));
        }
        if (gain != null && !mustHaveCutover(gain.interval(), deletion, _ -> true)) {
            flags.remove(SEEN);
            results.add(flags);
        }
        return results;
    }

    /** Returns whether a cutover may have returned the message to INBOX before {@code end}. */
    boolean mayHaveReturnedBefore(Interval end) {
        return mayReturn() && mayHaveCutover(deletion, end, this::mayRepair);
    }

    /** Returns whether a cutover may have overridden the deletion, or the {@code removal} that followed it. */
    boolean mayBeRestoredByCutover(Interval removal) {
        return mayHaveReturnedBefore(Repair.NEVER)
                || (mayHavePendingReturn() && mayHaveCutover(removal, Repair.NEVER, this::mayRepair));
    }

    /**
     * A copy of a source in Junk, or of one that has left Junk, joins its group, and then lets the live removal take effect. A copy in
     * Drafts remains, because the workload writes to no message there.
     */
    private boolean mayCopyIntoGroup(Write write) {
        Write.Source source = write.source();
        return write.verb() == Write.Verb.COPY
                && write.argument().equals("Drafts")
                && (streamDisplacedWrites().anyMatch(write::equals)
                        || (source != null
                                && mayHaveCutover(source.listing(), write.interval(), undo -> !mustRepair(undo))));
    }

    private boolean mayReturn() {
        return !mustLoseReturnFolder(Repair.NEVER) && !mustBeHandled();
    }

    private boolean mustBeHandled() {
        return streamDisplacedWrites()
                .anyMatch(write -> (write.verb() == Write.Verb.COPY || mustOpen(write))
                        && (writes.indexOf(write) > moveIndex
                                || !mayHaveCutover(write.interval(), getMove(), _ -> true)));
    }

    private boolean mayLoseReturnFolder() {
        return mayHaveCutover(
                        junkListing,
                        getMove(),
                        undo -> mayRepair(undo) && (mayBeLastBeforeMove(undo) || !usesVersion3(undo)))
                || mayBeClearedByEarlierVersion()
                || mayHaveCutover(
                        junkListing,
                        deletion,
                        undo -> usesVersion3(undo) && mayRepair(undo) && !mayBeRevertedBefore(undo, Repair.NEVER));
    }

    /** @param end a revert after this interval does not count */
    private boolean mustLoseReturnFolder(Interval end) {
        return (mustBeForwarded() && !mayForwardedMoveSetReturnFolder(timelines.initialGeneration(), end))
                || mustBeClearedByEarlierVersion()
                || mustHaveCutover(
                        junkListing,
                        deletion,
                        undo -> usesVersion3(undo)
                                && mustRepair(undo)
                                && !mayBeRevertedBefore(undo, end)
                                && !mayForwardedMoveSetReturnFolder(undo.generation(), end));
    }

    /** Returns whether the last undo before the move may follow {@code earlierGeneration}, and misfile the email or be reverted. */
    private boolean mayForwardedMoveSetReturnFolder(int earlierGeneration, Interval end) {
        return mayForwardedMoveProtect()
                && mayHaveCutover(
                        junkListing,
                        getMove(),
                        undo -> undo.generation() > earlierGeneration
                                && mayBeLastBeforeMove(undo)
                                && (!mustRepair(undo) || mayBeRevertedBefore(undo, end)));
    }

    private boolean mayBeLastBeforeMove(UndoHistory undo) {
        return timelines.getLowestGeneration(getMove()) <= undo.generation();
    }

    /** A forwarded move protects no message that was opened before the last cutover moved it. */
    private boolean mayForwardedMoveProtect() {
        return mayMoveUnderVersion3()
                && writes.subList(0, moveIndex).stream()
                        .noneMatch(write -> mustOpen(write) && hasAtMostOneCutoverBeforeMove(write));
    }

    /** Returns whether {@code write} got its UID in Junk, and at most one cutover lies between that listing and the move. */
    private boolean hasAtMostOneCutoverBeforeMove(Write write) {
        Interval listing = findJunkListing(write);
        return listing != null
                && !mayHaveCutover(
                        listing, getMove(), undo -> undo.generation() != timelines.getHighestGeneration(getMove()));
    }

    /** Rule 4: the cutover of a reverted undo leaves the return folder as it is. */
    private boolean mayBeRevertedBefore(UndoHistory undo, Interval end) {
        return hasCommit(
                commit -> !end.precedes(commit),
                later -> later.repair().kind() == Repair.Kind.REVERT
                        && timelines.getPreviousGeneration(later.generation()) == undo.generation());
    }

    private boolean mayBeForwarded() {
        return mayHaveCutover(junkListing, getMove(), this::mayRepair);
    }

    private boolean mustBeForwarded() {
        return mustHaveCutover(junkListing, getMove(), this::mustRepair);
    }

    /** A cutover of version 1 or 2 ends the return folder without a pending return, unless the email is upgraded. */
    private boolean mayBeClearedByEarlierVersion() {
        return (mayHaveCutover(getMove(), Repair.NEVER, ProtectedDeletion::usesVersion1)
                        || mayHaveCutover(junkListing, deletion, undo -> !usesVersion3(undo) && mayRepair(undo)))
                && !isUpgraded(undo -> !mayRepair(undo));
    }

    private boolean mustBeClearedByEarlierVersion() {
        return (mustHaveCutover(getMove(), Repair.NEVER, ProtectedDeletion::usesVersion1)
                        || mustHaveCutover(junkListing, deletion, undo -> !usesVersion3(undo) && mustRepair(undo)))
                && !isUpgraded(undo -> !mustRepair(undo));
    }

    /**
     * Rule 12, on a timeline that files the email into INBOX: a version 3 undo has reverted the last undo of an earlier
     * version, or has changed the folder that the email had after it.
     *
     * @param isMisfiledBy whether an undo's timeline files the email into Junk
     */
    private boolean isUpgraded(Predicate<UndoHistory> isMisfiledBy) {
        return hasCommit(_ -> true, undo -> {
            UndoHistory previous = timelines.findUndo(timelines.getPreviousGeneration(undo.generation()));
            return usesVersion3(undo)
                    && previous != null
                    && !usesVersion3(previous)
                    && (undo.repair().kind() == Repair.Kind.REVERT || isMisfiledBy.test(previous));
        });
    }

    /** The feature level rises at an unknown time between the last undo of an earlier version and the next undo. */
    private boolean mayMoveUnderVersion3() {
        return timelines.undos().stream().anyMatch(ProtectedDeletion::usesVersion3)
                && timelines.undos().stream()
                        .noneMatch(undo -> !usesVersion3(undo) && getMove().precedes(undo.interval()));
    }

    /** Returns the filters that may decide the email on the timeline that is live during {@code write}. */
    private Stream<Integer> streamLiveFilters(Interval write) {
        return IntStream.rangeClosed(timelines.getLowestGeneration(write), timelines.getHighestGeneration(write))
                .filter(live -> live <= generation && !timelines.isAborted(live))
                .boxed()
                .flatMap(live -> timelines.listFilters(live, email).stream());
    }

    private boolean hasVersion3Commit() {
        return hasCommit(_ -> true, ProtectedDeletion::usesVersion3);
    }

    /** Rule 6: the first fetch of the body, if it comes after {@code gain}, makes the message keep {@code \Seen}. */
    private boolean mayFetchBodyAfter(Write gain) {
        return hasVersion3Commit()
                && !mayFollowBodyFetch(gain)
                && !hasBodyState(List.copyOf(email.writes()).get(writes.size()), Write.BodyState.NOT_SHOWN);
    }

    /** Returns the write that gave the message its present {@code \Seen}, if it found the message displaced. */
    private @Nullable Write findDisplacedGainOfSeen() {
        Write gain = null;
        for (Write write : writes) {
            if (write.argument().equals(SEEN) && (gain == null || write.verb() == Write.Verb.REMOVE_FLAG)) {
                gain = write.verb() == Write.Verb.ADD_FLAG ? write : null;
            }
        }
        return gain != null && streamDisplacedWrites().anyMatch(gain::equals) ? gain : null;
    }

    /** Returns whether {@code write} may open the message, as rule 6 defines it. */
    private boolean mayOpen(Write write) {
        if (!addsSeenAlone(write)) {
            return false;
        }
        Write next = email.writes().stream()
                .skip(writes.indexOf(write) + 1L)
                .filter(later ->
                        later.verb() == Write.Verb.MOVE || later.verb() == Write.Verb.COPY || isDeletion(later))
                .findFirst()
                .orElseThrow();
        long earliestNanos = write.interval().startNanos()
                + MIN_READING_TIME.minus(MAX_CLUSTER_TIME_ERROR).toNanos();
        return mayFollowBodyFetch(write)
                || (mayUseVersion2()
                        && next.getApplyInterval().endNanos() >= earliestNanos
                        && !hasBodyState(next, Write.BodyState.NOT_SHOWN));
    }

    /** Only an earlier cutover proves that the cluster had rules version 3 at {@code write}. */
    private boolean mustOpen(Write write) {
        return addsSeenAlone(write)
                && hasBodyState(write, Write.BodyState.JUST_FETCHED_ALONE)
                && hasCommit(commit -> commit.precedes(write.interval()), ProtectedDeletion::usesVersion3);
    }

    private static boolean addsSeenAlone(Write write) {
        return write.verb() == Write.Verb.ADD_FLAG && write.argument().equals(SEEN) && write.targetCount() == 1;
    }

    private static boolean mayFollowBodyFetch(Write write) {
        return hasBodyState(write, Write.BodyState.FETCHED_ALONE)
                || hasBodyState(write, Write.BodyState.JUST_FETCHED_ALONE);
    }

    /** Rule 12: the time until the deletion counts only in version 2, which no verb has unless an undo had it. */
    private boolean mayUseVersion2() {
        return timelines.undos().stream().anyMatch(undo -> undo.rulesVersion() == 2);
    }

    private static boolean hasBodyState(Write write, Write.BodyState state) {
        Write.Source source = write.source();
        return source != null && source.bodyState() == state;
    }

    private static boolean isDeletion(Write write) {
        return write.verb() == Write.Verb.DELETE_FOLDER || write.argument().equals(DELETED);
    }

    private static boolean usesVersion1(UndoHistory undo) {
        return undo.rulesVersion() == 1;
    }

    private static boolean usesVersion3(UndoHistory undo) {
        return undo.rulesVersion() >= 3;
    }

    private Stream<Write> streamDisplacedWrites() {
        return IntStream.range(0, writes.size())
                .filter(index -> index > moveIndex || findJunkListing(writes.get(index)) != null)
                .mapToObj(writes::get);
    }

    private static @Nullable Interval findJunkListing(Write write) {
        Write.Source source = write.source();
        return source != null && source.folder().equals("Junk") ? source.listing() : null;
    }

    private Interval getMove() {
        return writes.get(moveIndex).interval();
    }

    private boolean mayRepair(UndoHistory undo) {
        return timelines.listFilters(undo.generation(), email).stream()
                .anyMatch(filter -> !EmailModel.isFaulty(filter));
    }

    private boolean mustRepair(UndoHistory undo) {
        return timelines.listFilters(undo.generation(), email).stream().noneMatch(EmailModel::isFaulty);
    }

    private boolean mayHaveCutover(Interval start, Interval end, Predicate<UndoHistory> condition) {
        return hasCommit(commit -> !commit.precedes(start) && !end.precedes(commit), condition);
    }

    private boolean mustHaveCutover(Interval start, Interval end, Predicate<UndoHistory> condition) {
        return hasCommit(commit -> start.precedes(commit) && commit.precedes(end), condition);
    }

    private boolean hasCommit(Predicate<Interval> isInRange, Predicate<UndoHistory> condition) {
        return timelines.undos().stream()
                .anyMatch(undo -> undo.generation() <= generation
                        && undo.commit() != null
                        && isInRange.test(undo.commit())
                        && condition.test(undo));
    }
}
