package org.mailrewind.faulttests.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.Write;

/**
 * The undo rules for one email, restricted to what the workload does: it never deletes a message that an undo can
 * displace, copies an email at most once, and writes nothing to mail that a filter discards.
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
        for (int filter : timelines.listFilters(generation, email)) {
            if (observation.test(predictFlags(email, writeCount, filter, cancellingGeneration, reinstated, folder))) {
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

    private static @Nullable Set<String> predictFlags(
            EmailHistory email,
            int writeCount,
            int filter,
            int cancellingGeneration,
            boolean reinstated,
            String folder) {
        if (writeCount == 0) {
            return null;
        }
        boolean faulty = filter % 2 == 1;
        if (faulty && email.kind() == EmailKind.DISCARDED) {
            return reinstated && folder.equals("Junk") ? Set.of() : null;
        }
        String location = faulty && email.kind() == EmailKind.MISFILED
                ? "Junk"
                : email.kind() == EmailKind.TRASHED ? "Trash" : "INBOX";
        Set<String> flags = new HashSet<>();
        if (email.kind().isDelivered()) {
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
                case COPY -> {
                    if (write.argument().equals(folder)) {
                        return flags;
                    }
                }
                case CREATE -> throw new IllegalArgumentException(email.subject() + " was created twice");
            }
        }
        return location.equals(folder) ? flags : null;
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
