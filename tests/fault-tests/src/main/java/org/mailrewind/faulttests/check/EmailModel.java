package org.mailrewind.faulttests.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final Timelines timelines;
    private final Map<String, GuardedDeletion> deletionsBySubject = new HashMap<>();

    EmailModel(Timelines timelines) {
        this.timelines = timelines;
    }

    Timelines getTimelines() {
        return timelines;
    }

    /**
     * Returns whether {@code observation} accepts flags that the email's message in {@code folder} can have on the
     * timeline {@code generation}. Null stands for no message there.
     *
     * @param writeCount how many of the email's writes have applied
     * @param reinstated whether a client was shown the email, so that rule 5 keeps it from being discarded
     */
    boolean isPossible(
            Predicate<@Nullable Set<String>> observation,
            EmailHistory email,
            int writeCount,
            int generation,
            boolean reinstated,
            String folder) {
        if (GuardedDeletion.appliesTo(email, writeCount)) {
            return deletionsBySubject
                    .computeIfAbsent(email.subject(), _ -> new GuardedDeletion(email, timelines))
                    .listStates(writeCount, generation)
                    .stream()
                    .anyMatch(state -> {
                        Set<String> flags = findFlags(email, state, folder);
                        // Release 0.3.0 lets a returned message keep \Seen if its body was fetched afterwards.
                        return observation.test(flags)
                                || (flags != null
                                        && folder.equals("INBOX")
                                        && timelines.isOfEarlierRelease(generation)
                                        && flags.add("\\Seen")
                                        && observation.test(flags));
                    });
        }
        int cancellingGeneration = timelines.getCancellingGeneration(generation);
        for (int filter : timelines.listFilters(generation, email)) {
            if (observation.test(predictMessages(email, writeCount, filter, cancellingGeneration, reinstated)
                    .get(folder))) {
                return true;
            }
        }
        // Rule 5: a client may have been shown the message while its removal was cancelled.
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

    private static @Nullable Set<String> findFlags(EmailHistory email, GuardedDeletion.State state, String folder) {
        GuardedDeletion.Message message = state.getLiveMessage();
        if (message == null || !message.folder().equals(folder)) {
            return null;
        }
        Set<String> flags = new HashSet<>(message.flags());
        if (email.kind().hasGenerationKeyword() && !message.isReinstated()) {
            flags.add(EmailKind.getGenerationKeyword(state.filter()));
        }
        return flags;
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
