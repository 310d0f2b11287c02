package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that a cutover must give.
 *
 * @param alternatives for a record, the others that the specification also allows in its place
 */
public record Outcome(
        Map<MessageKey, Change> changes, List<String> folderChanges, Map<MessageKey, Set<Change>> alternatives) {
    static Outcome compareContents(
            Contents before,
            Contents after,
            Repair repair,
            History history,
            Map<MessageKey, FamilyTimeline.Event> events) {
        Outcome outcome = new Outcome(new TreeMap<>(), before.listFolderChanges(after), new TreeMap<>());
        for (MessageKey key : before.listChangedMessages(after)) {
            Placement from = before.messages().get(key);
            Placement to = after.messages().get(key);
            List<Change> records = new ArrayList<>();
            for (String reason : listReasons(
                    key, (to == null ? from : to).emailId(), to == null ? null : events.get(key), repair, history)) {
                listCompensationValues(key, history.getEntries())
                        .forEach(value -> records.add(new Change(from, to, reason, value)));
            }
            outcome.changes.put(key, records.removeFirst());
            outcome.alternatives.put(key, Set.copyOf(records));
        }
        return outcome;
    }

    public boolean needsNotice() {
        return !changes.isEmpty() || !folderChanges.isEmpty();
    }

    private static List<String> listReasons(
            MessageKey key, long emailId, FamilyTimeline.@Nullable Event event, Repair repair, History history) {
        List<Entry> cancelled =
                history.getEntries().stream().filter(repair::cancelsVerb).toList();
        long firstEventPosition = Collections.min(List.of(
                repair.filter() == null ? Long.MAX_VALUE : repair.getRangeStart() + 1,
                cancelled.isEmpty() ? Long.MAX_VALUE : cancelled.getFirst().position(),
                repair.getFirstRevertedPosition()));
        List<String> reasons = new ArrayList<>();
        if (event != null && event.position() >= firstEventPosition) {
            reasons.add(event.reason());
            if (!event.mayPrecedeStart()) {
                return reasons;
            }
        }
        long cancelledPosition = findLastPosition(cancelled, entry -> entry.namesOrCreatesMessage(key));
        boolean isCancelled = repair.filter() == null || cancelledPosition != 0;
        // A verb that an earlier undo has already cancelled can precede the family start.
        if (repair.filter() != null
                && cancelledPosition
                        <= findLastPosition(history.getEntries(), entry -> entry.verb() instanceof Verb.Cutover)) {
            reasons.add("filter");
        }
        if (isCancelled || cancelled.stream().anyMatch(entry -> history.changedFamily(entry, emailId))) {
            reasons.add("verb-cancelled");
        }
        return reasons;
    }

    /** Whether a message is still seen after a repeat depends on the timeline that was live then. */
    private static List<Boolean> listCompensationValues(MessageKey key, List<Entry> entries) {
        long seenPosition =
                findLastPosition(entries, entry -> entry.client() != null && entry.namesOrCreatesMessage(key));
        boolean hasLaterRepeat =
                findLastPosition(entries, entry -> entry.getEmailId() == key.position()) > seenPosition;
        return seenPosition != 0 && hasLaterRepeat ? List.of(true, false) : List.of(seenPosition != 0);
    }

    private static long findLastPosition(List<Entry> entries, Predicate<Entry> condition) {
        return entries.stream()
                .filter(condition)
                .mapToLong(Entry::position)
                .max()
                .orElse(0);
    }
}
