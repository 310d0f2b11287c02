package org.mailrewind.systemtests.reference;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The records that a cutover must give.
 *
 * @param redeliveredEmails those with a repeat since a client last named a changed message. Whether that message is
 *     still seen depends on the timeline that was live at the repeat.
 */
public record Outcome(Map<MessageKey, Change> changes, List<String> folderChanges, Set<Long> redeliveredEmails) {
    static Outcome compareContents(
            Contents before,
            Contents after,
            Repair repair,
            List<Entry> entries,
            Map<MessageKey, FamilyTimeline.Event> events) {
        List<Entry> cancelled = entries.stream().filter(repair::cancelsVerb).toList();
        long firstEventPosition = Collections.min(List.of(
                repair.filter() == null ? Long.MAX_VALUE : repair.getRangeStart() + 1,
                cancelled.isEmpty() ? Long.MAX_VALUE : cancelled.getFirst().position(),
                repair.getFirstRevertedPosition()));
        Outcome outcome = new Outcome(new TreeMap<>(), before.listFolderChanges(after), new TreeSet<>());
        for (MessageKey key : before.listChangedMessages(after)) {
            Placement to = after.messages().get(key);
            FamilyTimeline.Event event = events.get(key);
            String reason = "filter";
            if (to != null && event != null && event.position() >= firstEventPosition) {
                reason = event.reason();
            } else if (repair.filter() == null
                    || cancelled.stream().anyMatch(entry -> entry.namesOrCreatesMessage(key))) {
                reason = "verb-cancelled";
            }
            long seenPosition =
                    findLastPosition(entries, entry -> entry.client() != null && entry.namesOrCreatesMessage(key));
            outcome.changes.put(key, new Change(before.messages().get(key), to, reason, seenPosition != 0));
            if (seenPosition != 0
                    && findLastPosition(entries, entry -> entry.getEmailId() == key.position()) > seenPosition) {
                outcome.redeliveredEmails.add(key.position());
            }
        }
        return outcome;
    }

    public boolean needsNotice() {
        return !changes.isEmpty() || !folderChanges.isEmpty();
    }

    private static long findLastPosition(List<Entry> entries, Predicate<Entry> condition) {
        return entries.stream()
                .filter(condition)
                .mapToLong(Entry::position)
                .max()
                .orElse(0);
    }
}
