package org.mailrewind.faulttests.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.Write;

/**
 * The undo rules for one email, restricted to what the workload does: it deletes misfiled mail only after moving it,
 * copies an email at most once, and writes nothing to mail that it has removed or that a filter discards.
 */
final class EmailModel {
    private EmailModel() {}

    /**
     * Returns whether {@code observation} accepts flags that the email's message in {@code folder} can have on the
     * timeline {@code generation}. Null stands for no message there.
     *
     * @param writeCount how many of the email's writes have applied
     * @param reinstated whether a client was shown the email, so that rule 2 keeps it from being discarded
     */
    static boolean isPossible(
            Predicate<@Nullable Set<String>> observation,
            EmailHistory email,
            int writeCount,
            Timelines timelines,
            int generation,
            boolean reinstated,
            String folder) {
        int cancellingGeneration = timelines.getCancellingGeneration(generation);
        ProtectedDeletion deletion = ProtectedDeletion.find(email, writeCount, timelines, generation);
        for (int filter : timelines.listFilters(generation, email)) {
            IntFunction<Map<String, Set<String>>> predictor =
                    count -> predictMessages(email, count, filter, cancellingGeneration, reinstated);
            List<Map<String, Set<String>>> states = deletion == null
                    ? List.of(predictor.apply(writeCount))
                    : listStatesAfterDeletion(deletion, isFaulty(filter), writeCount, predictor);
            if (states.stream().anyMatch(flagsByFolder -> observation.test(flagsByFolder.get(folder)))) {
                return true;
            }
        }
        // Rule 2: a client may have been shown the message while its removal was cancelled.
        return folder.equals("Junk")
                && observation.test(Set.of())
                && email.writes().stream()
                        .limit(writeCount)
                        .anyMatch(write -> (write.verb() == Write.Verb.PURGE || write.verb() == Write.Verb.EXPUNGE)
                                && timelines.isReapplied(write, generation));
    }

    static boolean isFaulty(int filter) {
        return filter % 2 == 1;
    }

    /** @param predictor gives the email's flags by folder after a number of writes, if every deletion takes effect */
    private static List<Map<String, Set<String>>> listStatesAfterDeletion(
            ProtectedDeletion deletion,
            boolean faulty,
            int writeCount,
            IntFunction<Map<String, Set<String>>> predictor) {
        List<Map<String, Set<String>>> states = new ArrayList<>();
        Write last = List.copyOf(deletion.email().writes()).get(writeCount - 1);
        boolean isRemoval = last.verb() != Write.Verb.ADD_FLAG;
        boolean mustSurvive = isRemoval
                ? (faulty ? deletion.mustReturnLive(last.getApplyInterval()) : deletion.mustSurviveRemoval())
                : !faulty && !deletion.mayTakeEffect();
        if (!mustSurvive) {
            states.add(predictor.apply(writeCount));
        }
        Map<String, Set<String>> copies =
                new HashMap<>(predictor.apply(deletion.writes().size()));
        Set<String> flags = Objects.requireNonNull(copies.remove(deletion.getFolder()));
        boolean mayReturnInReplay = !faulty && deletion.mayTakeEffect() && deletion.mayHavePendingReturn();
        if (isRemoval && (mayReturnInReplay || deletion.mayReturnLive(last.getApplyInterval()))) {
            Set<String> unreadFlags = new HashSet<>(flags);
            unreadFlags.remove("\\Seen");
            states.add(addMessage(copies, "INBOX", unreadFlags));
        }
        if (!faulty) {
            deletion.listReturnedFlags(flags).forEach(returned -> states.add(addMessage(copies, "INBOX", returned)));
            return states;
        }
        // An EXPUNGE names no message that a cutover has returned, so it has no effect on any timeline.
        if (last.verb() == Write.Verb.EXPUNGE && deletion.mayHaveReturnedBefore(last.getApplyInterval())) {
            states.add(predictor.apply(writeCount - 1));
        }
        // Rule 2: a client may have been shown the message after a cutover restored it.
        if (isRemoval && !mustSurvive && deletion.mayBeRestoredByCutover(last.getApplyInterval())) {
            states.add(addMessage(predictor.apply(writeCount), "Junk", Set.of()));
        }
        return states;
    }

    private static Map<String, Set<String>> addMessage(
            Map<String, Set<String>> flagsByFolder, String folder, Set<String> flags) {
        Map<String, Set<String>> result = new HashMap<>(flagsByFolder);
        result.put(folder, flags);
        return result;
    }

    /** Returns the flags of the email's messages by folder, if every deletion takes effect. */
    private static Map<String, Set<String>> predictMessages(
            EmailHistory email, int writeCount, int filter, int cancellingGeneration, boolean reinstated) {
        if (writeCount == 0) {
            return Map.of();
        }
        boolean faulty = isFaulty(filter);
        if (faulty && email.kind() == EmailKind.DISCARDED) {
            return reinstated ? Map.of("Junk", Set.of()) : Map.of();
        }
        Map<String, Set<String>> copies = Map.of();
        String location =
                faulty && email.kind().isMisfiled() ? "Junk" : email.kind() == EmailKind.TRASHED ? "Trash" : "INBOX";
        Set<String> flags = new HashSet<>();
        if (email.kind().hasGenerationKeyword()) {
            flags.add(EmailKind.getGenerationKeyword(filter));
        }
        for (Write write : List.copyOf(email.writes()).subList(1, writeCount)) {
            if (!write.appliesIn(cancellingGeneration)) {
                continue;
            }
            switch (write.verb()) {
                case ADD_FLAG -> flags.add(write.argument());
                case REMOVE_FLAG -> flags.remove(write.argument());
                case MOVE, RENAME_FOLDER -> location = write.argument();
                case EXPUNGE, DELETE_FOLDER, PURGE -> location = "";
                case CREATE_FOLDER -> {}
                case COPY -> copies = Map.of(write.argument(), Set.copyOf(flags));
                case CREATE -> throw new IllegalArgumentException(email.subject() + " was created twice");
            }
        }
        return location.isEmpty() ? copies : addMessage(copies, location, flags);
    }

    /** Returns the name of the email's private folder, or nothing if it has none, on any timeline. */
    static Set<String> predictPrivateFolders(EmailHistory email, int writeCount) {
        Set<String> names = Set.of();
        for (Write write : List.copyOf(email.writes()).subList(0, writeCount)) {
            switch (write.verb()) {
                case CREATE_FOLDER, RENAME_FOLDER -> names = Set.of(write.argument());
                case DELETE_FOLDER -> names = Set.of();
                default -> {}
            }
        }
        return names;
    }
}
