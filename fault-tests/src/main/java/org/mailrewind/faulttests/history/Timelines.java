package org.mailrewind.faulttests.history;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The filter generation that a round's mailboxes started with, and the undos of that round, oldest first. */
public record Timelines(int initialGeneration, List<UndoHistory> undos) {
    /** Returns the newest generation whose commit the operator had seen finish before {@code read} started. */
    public int getLowestGeneration(Interval read) {
        return findNewestGeneration(commit -> commit.precedes(read));
    }

    /** Returns the newest generation whose commit may have started before {@code read} ended. */
    public int getHighestGeneration(Interval read) {
        return findNewestGeneration(commit -> !read.precedes(commit));
    }

    public boolean isAborted(int generation) {
        return undos.stream().anyMatch(undo -> undo.generation() == generation && undo.commit() == null);
    }

    public Optional<UndoHistory> findUndo(String id) {
        return undos.stream().filter(undo -> undo.id().equals(id)).findFirst();
    }

    public int getLastGeneration() {
        return undos.isEmpty() ? initialGeneration : undos.getLast().generation();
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
