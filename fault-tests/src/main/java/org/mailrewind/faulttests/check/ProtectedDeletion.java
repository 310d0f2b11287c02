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
 * cutover, to such a timeline, came between the listing of Junk and the deletion. A move that precedes a version 1
 * cutover gives no return folder, unless a version 3 undo repairs the email (rule 12).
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
    private static final Set<String> PERMANENT_FOLDERS = Set.of("INBOX", "Junk", "Trash", "Sent", "Drafts", "Archive");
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

    /** Returns whether the deletion may take effect on a timeline that files the email into INBOX. */
    boolean mayTakeEffect() {
        return mayHaveCutover(junkListing, deletion, this::mayRepair)
                || mayHaveCutover(getMove(), Repair.NEVER, ProtectedDeletion::usesVersion1)
                || streamDisplacedWrites()
                        .anyMatch(write -> (write.verb() == Write.Verb.COPY || mayOpen(write))
                                && !mustHaveCutover(write.interval(), getMove(), _ -> true));
    }

    /** Returns whether the removal may find the return folder that a version 3 cutover has left in the live mailbox. */
    boolean mayReturnAfterCutover() {
        return !PERMANENT_FOLDERS.contains(getFolder())
                && writes.stream().noneMatch(write -> write.verb() == Write.Verb.COPY)
                && mayHaveCutover(junkListing, deletion, undo -> undo.rulesVersion() >= 3 && mayRepair(undo));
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

    private boolean mayReturn() {
        return !mustHaveCutover(junkListing, deletion, this::mustRepair)
                && (!mustHaveCutover(getMove(), Repair.NEVER, ProtectedDeletion::usesVersion1) || hasVersion3Commit())
                && streamDisplacedWrites()
                        .noneMatch(write -> write.verb() == Write.Verb.COPY
                                && (writes.indexOf(write) > moveIndex
                                        || !mayHaveCutover(write.interval(), getMove(), _ -> true)));
    }

    private boolean hasVersion3Commit() {
        return hasCommit(_ -> true, undo -> undo.rulesVersion() >= 3);
    }

    /** Rule 6: the first fetch of the body, if it comes after {@code gain}, makes the message keep {@code \Seen}. */
    private boolean mayFetchBodyAfter(Write gain) {
        return hasVersion3Commit()
                && !hasBodyState(gain, Write.BodyState.FETCHED_ALONE)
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
        if (write.verb() != Write.Verb.ADD_FLAG || !write.argument().equals(SEEN) || write.targetCount() != 1) {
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
        return hasBodyState(write, Write.BodyState.FETCHED_ALONE)
                || (mayUseVersion2()
                        && next.getApplyInterval().endNanos() >= earliestNanos
                        && !hasBodyState(next, Write.BodyState.NOT_SHOWN));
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
