package org.mailrewind.faulttests.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/**
 * Rules 7 to 9 for a misfiled email that a user moved and then deleted, and that has no copy. Only a timeline that files
 * it into INBOX guards it, so each state holds that timeline and one that files it into Junk.
 *
 * <p>The record bounds each cutover by an interval only, so this computes the states of every possible order of the
 * cutovers and the writes.
 */
final class GuardedDeletion {
    private static final String SEEN = "\\Seen";
    private static final String DELETED = "\\Deleted";

    enum Guard {
        NONE,
        WITHOUT_SEEN,
        WITH_SEEN
    }

    /** @param flags without the filter's keyword */
    record Message(String folder, Set<String> flags, boolean isReinstated) {
        /** Rule 5. */
        static final Message REINSTATED = new Message("Junk", Set.of(), true);

        @Nullable
        Message applyWrite(Write write) {
            Set<String> newFlags = new HashSet<>(flags);
            switch (write.verb()) {
                case ADD_FLAG -> newFlags.add(write.argument());
                case REMOVE_FLAG -> newFlags.remove(write.argument());
                default -> {}
            }
            return switch (write.verb()) {
                case EXPUNGE, DELETE_FOLDER -> null;
                case MOVE, RENAME_FOLDER -> new Message(write.argument(), flags, false);
                default -> new Message(folder, newFlags, false);
            };
        }
    }

    /**
     * The email on both timelines.
     *
     * @param filter decides the email on the live timeline
     * @param repaired the message's last image on the timeline that files it into INBOX
     * @param isRemoved that timeline lacks the message
     * @param movingGeneration the last cutover that retired the message's UID, or 0
     * @param returningGeneration the timeline that was live when a removal returned the message, or 0
     */
    record State(
            int filter,
            @Nullable Message faulty,
            Message repaired,
            boolean isRemoved,
            Guard guard,
            int movingGeneration,
            int returningGeneration) {
        static State ofDelivery(int filter) {
            Guard guard = EmailModel.isFaulty(filter) ? Guard.WITHOUT_SEEN : Guard.NONE;
            return new State(
                    filter,
                    new Message("Junk", Set.of(), false),
                    new Message("INBOX", Set.of(), false),
                    false,
                    guard,
                    0,
                    0);
        }

        @Nullable
        Message getLiveMessage() {
            return EmailModel.isFaulty(filter) ? faulty : isRemoved ? null : repaired;
        }

        private boolean awaitsReturn() {
            return guard != Guard.NONE && (isRemoved || repaired.flags().contains(DELETED));
        }

        /** Rule 9. */
        private State returnMessage(int newReturningGeneration) {
            Set<String> flags = new HashSet<>(repaired.flags());
            flags.removeAll(guard == Guard.WITH_SEEN ? Set.of(DELETED) : Set.of(DELETED, SEEN));
            return new State(
                    filter,
                    faulty,
                    new Message("INBOX", flags, false),
                    false,
                    guard,
                    movingGeneration,
                    newReturningGeneration);
        }
    }

    private record Point(int writeCount, int generation) {}

    private final EmailHistory email;
    private final List<Write> writes;
    private final Timelines timelines;
    private final Map<Point, Set<State>> statesByPoint = new HashMap<>();

    GuardedDeletion(EmailHistory email, Timelines timelines) {
        this.email = email;
        this.timelines = timelines;
        writes = List.copyOf(email.writes());
    }

    /** Otherwise each write has its literal effect: a copy stays kept, because the workload writes to none. */
    static boolean appliesTo(EmailHistory email, int writeCount) {
        return email.kind().isMisfiled()
                && email.writes().stream()
                        .limit(writeCount)
                        .anyMatch(write -> write.verb() == Write.Verb.DELETE_FOLDER
                                || write.argument().equals(DELETED))
                && email.writes().stream()
                        .noneMatch(write -> write.verb() == Write.Verb.COPY
                                && write.argument().equals("Drafts"));
    }

    /** Returns the possible states after {@code writeCount} writes and the cutover to {@code generation}. */
    Set<State> listStates(int writeCount, int generation) {
        if (timelines.isAborted(generation)) {
            return listStates(writeCount, timelines.getPreviousGeneration(generation));
        }
        Point point = new Point(writeCount, generation);
        Set<State> states = statesByPoint.get(point);
        if (states == null) {
            states = computeStates(writeCount, generation);
            statesByPoint.put(point, states);
        }
        return states;
    }

    private Set<State> computeStates(int writeCount, int generation) {
        Set<State> states = new HashSet<>();
        Write write = writes.get(writeCount - 1);
        Set<Integer> filters = timelines.listFilters(generation, email);
        UndoHistory undo = timelines.findUndo(generation);
        Interval commit = undo == null ? null : undo.commit();
        if (commit == null || !write.getApplyInterval().precedes(commit)) {
            (writeCount == 1
                            ? filters.stream().map(State::ofDelivery)
                            : listStates(writeCount - 1, generation).stream()
                                    .flatMap(state -> applyWrite(state, write, generation)))
                    .forEach(states::add);
        }
        if (commit != null && !commit.precedes(write.interval())) {
            for (State state : listStates(writeCount, timelines.getPreviousGeneration(generation))) {
                filters.forEach(
                        filter -> applyCutover(state, filter, generation).forEach(states::add));
            }
        }
        return states;
    }

    private Stream<State> applyCutover(State state, int filter, int generation) {
        boolean changesFolder = EmailModel.isFaulty(filter) != EmailModel.isFaulty(state.filter());
        boolean movesMessage = changesFolder && state.repaired().folder().equals("INBOX");
        Guard guard = state.guard();
        if (guard == Guard.NONE && movesMessage && EmailModel.isFaulty(filter)) {
            guard = state.repaired().flags().contains(SEEN) ? Guard.WITH_SEEN : Guard.WITHOUT_SEEN;
        }
        int movingGeneration = movesMessage ? generation : state.movingGeneration();
        State next = new State(
                filter,
                state.faulty(),
                state.repaired(),
                state.isRemoved(),
                guard,
                movingGeneration,
                state.returningGeneration());
        boolean differs =
                changesFolder || (filter != state.filter() && email.kind().hasGenerationKeyword());
        if (differs && !EmailModel.isFaulty(filter) && next.awaitsReturn()) {
            return Stream.of(next.returnMessage(state.returningGeneration()));
        }
        // A client may have been shown the message since its return.
        return state.faulty() == null && !state.isRemoved()
                ? Stream.of(
                        next,
                        new State(
                                filter,
                                Message.REINSTATED,
                                state.repaired(),
                                false,
                                guard,
                                movingGeneration,
                                state.returningGeneration()))
                : Stream.of(next);
    }

    private Stream<State> applyWrite(State state, Write write, int generation) {
        Message live = requireNonNull(state.getLiveMessage());
        if (write.verb() == Write.Verb.EXPUNGE && !live.flags().contains(DELETED)) {
            // It names no message that a cutover has returned, so it has no effect on any timeline.
            return Stream.of(state);
        }
        if (state.repaired().applyWrite(write) == null
                && state.repaired().folder().equals("INBOX")) {
            // Another cutover has taken back the return. The retired UID has lost its \Deleted, and the new one has it.
            UndoHistory undo = timelines.findUndo(state.movingGeneration());
            Interval commit = undo == null ? null : undo.commit();
            Interval listing = write.source() == null ? null : write.source().listing();
            if (commit == null || listing == null || listing.precedes(commit) || !EmailModel.isFaulty(state.filter())) {
                return Stream.of(state);
            }
            Stream<State> removals = applyEffect(state, write, live, generation);
            return commit.precedes(listing) ? removals : Stream.concat(Stream.of(state), removals);
        }
        return applyEffect(state, write, live, generation);
    }

    private Stream<State> applyEffect(State state, Write write, Message live, int generation) {
        Message faulty = requireNonNull(state.faulty()).applyWrite(write);
        Message repaired = state.repaired().applyWrite(write);
        return listGuardsAfter(state, write, live.folder()).stream()
                .map(guard -> new State(
                        state.filter(),
                        faulty,
                        repaired == null ? state.repaired() : repaired,
                        repaired == null,
                        guard,
                        write.verb() == Write.Verb.MOVE ? 0 : state.movingGeneration(),
                        0))
                .flatMap(next -> next.isRemoved() && next.awaitsReturn() && !EmailModel.isFaulty(next.filter())
                        ? returnLive(next, generation)
                        : Stream.of(next));
    }

    /** Until the upgrade, a return is logged as verbs that every timeline repeats, and a forwarded opening prevents it. */
    private Stream<State> returnLive(State state, int generation) {
        State returned = state.returnMessage(generation);
        if (!timelines.isOfEarlierRelease(generation)) {
            return Stream.of(returned);
        }
        State logged =
                new State(state.filter(), returned.repaired(), returned.repaired(), false, Guard.NONE, 0, generation);
        return writes.stream().anyMatch(GuardedDeletion::mayOpen)
                ? Stream.of(returned, logged, state)
                : Stream.of(returned, logged);
    }

    private static boolean mayOpen(Write write) {
        Write.Source source = write.source();
        return write.verb() == Write.Verb.ADD_FLAG
                && write.argument().equals(SEEN)
                && write.targetCount() == 1
                && source != null
                && source.bodyState() != Write.BodyState.NOT_FETCHED_ALONE;
    }

    /** Rule 8: an opening, or a move out of INBOX, ends the guard unless it is forwarded. */
    private List<Guard> listGuardsAfter(State state, Write write, String liveFolder) {
        Write.Source source = write.source();
        if (source == null
                || !source.folder().equals(liveFolder)
                || timelines.getHighestGeneration(source.listing()) < state.movingGeneration()) {
            return List.of(state.guard());
        }
        boolean movesOutOfHome = write.verb() == Write.Verb.MOVE && liveFolder.equals("INBOX");
        boolean mustEnd =
                movesOutOfHome || (mayOpen(write) && source.bodyState() == Write.BodyState.JUST_FETCHED_ALONE);
        boolean mayEnd = movesOutOfHome || mayOpen(write);
        // The message is in its listed folder, so its UID is retired only if two cutovers have moved it since.
        boolean mayBeForwarded = timelines.getLowestGeneration(source.listing())
                < timelines.getPreviousGeneration(state.movingGeneration());
        return mustEnd && !mayBeForwarded
                ? List.of(Guard.NONE)
                : mayEnd ? List.of(Guard.NONE, state.guard()) : List.of(state.guard());
    }
}
