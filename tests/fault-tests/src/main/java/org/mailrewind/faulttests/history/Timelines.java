package org.mailrewind.faulttests.history;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The filter generation that a round's mailboxes started with, that round's undos, and all forced recoveries, oldest first. */
public record Timelines(int initialGeneration, List<UndoHistory> undos, List<Interval> forcedRecoveries) {
    /** Returns the timelines of one mailbox, in which an undo that must not change it counts as aborted. */
    public Timelines restrictTo(String address) {
        return new Timelines(
                initialGeneration,
                undos.stream().map(undo -> undo.restrictTo(address)).toList(),
                forcedRecoveries);
    }

    /**
     * Returns the filters that may decide {@code email} on the timeline {@code generation}. There are several only if
     * its delivery overlaps a boundary of a repair.
     */
    public Set<Integer> listFilters(int generation, EmailHistory email) {
        UndoHistory undo = findUndo(generation);
        if (undo == null || undo.commit() == null || undo.repair().kind() == Repair.Kind.FULL) {
            return Set.of(generation);
        }
        Repair repair = undo.repair();
        if (repair.kind() == Repair.Kind.REVERT) {
            // Mail that arrived while the reverted undo's filter was active keeps its verdict.
            UndoHistory reverted = requireNonNull(findUndo(getPreviousGeneration(generation)));
            return listFiltersAroundRange(
                    reverted.generation(), requireNonNull(reverted.commit()), undo.commit(), email);
        }
        return listFiltersAroundRange(
                generation,
                repair.since(),
                repair.kind() == Repair.Kind.SCOPED ? undo.commit() : repair.until(),
                email);
    }

    /** Returns the newest generation whose cancellations are in force on the timeline {@code generation}. */
    public int getCancellingGeneration(int generation) {
        UndoHistory undo = findUndo(generation);
        if (undo == null || undo.repair().kind() == Repair.Kind.FULL) {
            return generation;
        }
        int previous = getPreviousGeneration(generation);
        return getCancellingGeneration(
                undo.repair().kind() == Repair.Kind.REVERT ? getPreviousGeneration(previous) : previous);
    }

    /** Returns whether {@code write} applies on the timeline {@code generation} after an earlier one cancelled it. */
    public boolean isReapplied(Write write, int generation) {
        return write.cancellingGeneration() < generation
                && write.appliesIn(getCancellingGeneration(generation))
                && undos.stream()
                        .anyMatch(undo -> undo.repair().kind() == Repair.Kind.REVERT
                                && undo.generation() <= generation
                                && !write.appliesIn(undo.generation()));
    }

    /** Returns the timeline that was live before the undo of {@code generation}. */
    public int getPreviousGeneration(int generation) {
        int previous = initialGeneration;
        for (UndoHistory undo : undos) {
            if (undo.commit() != null && undo.generation() < generation) {
                previous = undo.generation();
            }
        }
        return previous;
    }

    /** Returns the newest generation whose commit the operator had seen finish before {@code read} started. */
    public int getLowestGeneration(Interval read) {
        return findNewestGeneration(commit -> commit.precedes(read));
    }

    /** Returns the newest generation whose commit may have started before {@code read} ended. */
    public int getHighestGeneration(Interval read) {
        return findNewestGeneration(commit -> !read.precedes(commit));
    }

    /** Returns whether a release before 0.4.0 computed the timeline {@code generation}. */
    public boolean isOfEarlierRelease(int generation) {
        UndoHistory undo = findUndo(generation);
        return undo != null && undo.rulesVersion() < 4;
    }

    public boolean isAborted(int generation) {
        UndoHistory undo = findUndo(generation);
        return undo != null && undo.commit() == null;
    }

    public Optional<UndoHistory> findUndo(String id) {
        return undos.stream().filter(undo -> undo.id().equals(id)).findFirst();
    }

    public @Nullable UndoHistory findUndo(int generation) {
        for (UndoHistory undo : undos) {
            if (undo.generation() == generation) {
                return undo;
            }
        }
        return null;
    }

    public int getLastGeneration() {
        return undos.isEmpty() ? initialGeneration : undos.getLast().generation();
    }

    private Set<Integer> listFiltersAroundRange(int generation, Interval since, Interval until, EmailHistory email) {
        Interval delivery = email.getFilteringPeriod();
        Set<Integer> filters = new HashSet<>();
        if (!delivery.precedes(since) && !until.precedes(delivery)) {
            filters.add(generation);
        }
        if (!since.precedes(delivery) || !delivery.precedes(until)) {
            filters.addAll(listFilters(getPreviousGeneration(generation), email));
        }
        return filters;
    }

    private int findNewestGeneration(Predicate<Interval> condition) {
        int generation = initialGeneration;
        for (UndoHistory undo : undos) {
            if (undo.commit() != null && condition.test(undo.commit())) {
                generation = undo.generation();
            }
        }
        return generation;
    }
}
