package org.mailrewind.systemtests.reference;

import static org.mailrewind.systemtests.reference.Folders.DISPOSAL;
import static org.mailrewind.systemtests.reference.Folders.INBOX;

import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.systemtests.reference.Entry.Named;

/** Rule 8 for one verb. It is created before the verb's effect, and evaluated after it. */
final class GuardEnd {
    private final FamilyTimeline timeline;
    private final Verb verb;
    private final List<Named> named;
    private final Family live;
    private final boolean namesAllKeptMessages;

    /**
     * @param named the family's named messages that exist on {@code timeline}
     * @param live the live family before the verb
     */
    GuardEnd(FamilyTimeline timeline, Entry entry, List<Named> named, Family live) {
        this.timeline = timeline;
        this.named = named;
        this.live = live;
        verb = entry.verb();
        namesAllKeptMessages = Stream.of(live, timeline.getState())
                .flatMap(family -> family.getKeptFolders().keySet().stream())
                .allMatch(named.stream().map(Named::key).toList()::contains);
    }

    boolean isReached() {
        Guard guard = timeline.guard;
        if (guard == null
                || named.isEmpty()
                || (named.stream().anyMatch(Named::isForwarded) && timeline.isEnabled(Rule.END_NEEDS_CURRENT_UID))) {
            return false;
        }
        if (verb.isOpening()) {
            return timeline.isEnabled(Rule.END_BY_OPENING)
                    && (timeline.getState().hasKeptMessage() || !timeline.isEnabled(Rule.OPENING_NEEDS_KEPT_MESSAGE));
        }
        String destination = verb instanceof Verb.Transfer transfer ? transfer.destination() : "";
        if (List.of(INBOX, guard.getHome()).contains(destination) && timeline.isEnabled(Rule.END_BY_RESCUE)) {
            return named.stream()
                            .anyMatch(item -> !timeline.messages.get(item.key()).hasFlag(Placement.DELETED))
                    || !timeline.isEnabled(Rule.RESCUE_NEEDS_UNDELETED_MESSAGE);
        }
        boolean isDisposal = DISPOSAL.contains(destination);
        if ((isDisposal && verb instanceof Verb.Append && timeline.isEnabled(Rule.APPEND_IS_NO_DISPOSAL))
                || (!namesAllKeptMessages && timeline.isEnabled(Rule.END_NEEDS_LAST_MESSAGE))) {
            return false;
        }
        return isDecisionAtHome(guard)
                ? timeline.isEnabled(Rule.END_AT_HOME)
                : isDisposal && guard.hasSameHome(live.guard()) && timeline.isEnabled(Rule.END_BY_DISPOSAL);
    }

    private boolean isDecisionAtHome(Guard guard) {
        String folder = named.getFirst().observedFolder();
        if (verb instanceof Verb.Append
                && timeline.isEnabled(Rule.APPEND_NEEDS_SOURCE_AT_HOME)
                && !List.of(INBOX, guard.getHome())
                        .contains(timeline.messages.get(named.getFirst().key()).folder())) {
            return false;
        }
        return (folder.equals(guard.getHome()) || (folder.equals(INBOX) && !(verb instanceof Verb.Purge)))
                && (verb instanceof Verb.Transfer || (verb.isDeletion() && !(verb instanceof Verb.Expunge)));
    }
}
