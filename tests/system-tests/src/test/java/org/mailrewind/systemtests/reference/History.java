package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.systemtests.reference.FamilyTimeline.Event;

/** A mailbox's verbs, each with every live family after it. The server derives the same from its message images. */
final class History {
    /** A timeline at the end of a replay. */
    record Replayed(Plan plan, Map<Long, Family> families, Map<MessageKey, Event> events) {}

    final Emails emails = new Emails();

    private final Set<Rule> disabledRules;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Map<Long, Family>> familiesAfterEntries = new ArrayList<>();

    private final Map<Long, Integer> maxTargetCounts = new HashMap<>();
    private Set<MessageKey> returnedMessages = Set.of();

    History(Set<Rule> disabledRules) {
        this.disabledRules = disabledRules;
    }

    List<Entry> getEntries() {
        return Collections.unmodifiableList(entries);
    }

    Map<Long, Family> getLiveFamilies() {
        return entries.isEmpty() ? Map.of() : familiesAfterEntries.getLast();
    }

    int getMaxTargetCount(long emailId) {
        return Math.max(1, maxTargetCounts.get(emailId));
    }

    Set<MessageKey> getReturnedMessages() {
        return returnedMessages;
    }

    /** Returns whether {@code entry} changed a live message or the guard of the email's family. */
    boolean changedFamily(Entry entry, long emailId) {
        int index = entries.indexOf(entry);
        long familyId = emails.getFamilyId(emailId);
        return index > 0
                && !Objects.equals(
                        familiesAfterEntries.get(index - 1).get(familyId),
                        familiesAfterEntries.get(index).get(familyId));
    }

    /** Makes the families of two emails one, throughout the history. */
    void linkEmails(long emailId, long otherEmailId) {
        long remainingId = Math.min(emails.getFamilyId(emailId), emails.getFamilyId(otherEmailId));
        long mergedId = Math.max(emails.getFamilyId(emailId), emails.getFamilyId(otherEmailId));
        emails.mergeFamilies(remainingId, mergedId);
        for (Map<Long, Family> families : familiesAfterEntries) {
            if (families.containsKey(mergedId)) {
                families.merge(remainingId, families.remove(mergedId), Family::mergeWith);
            }
        }
    }

    /** Applies {@code entry} to {@code before} as a live write, and logs it. */
    void appendEntry(Entry entry, PlanStep step, Map<Long, Family> before) {
        Map<Long, Family> families = new TreeMap<>(before);
        if (entry.getEmailId() != 0) {
            families.putIfAbsent(emails.getFamilyId(entry.getEmailId()), Family.EMPTY);
        }
        returnedMessages = new TreeSet<>();
        families.replaceAll((familyId, family) -> {
            FamilyTimeline timeline = new FamilyTimeline(familyId, family, emails, disabledRules);
            new VerbEffect(timeline, entry, step, family).applyLive();
            if (timeline.returnedKey != null) {
                returnedMessages.add(timeline.returnedKey);
            }
            return timeline.getState();
        });
        countTargets(entry, step);
        entries.add(entry);
        familiesAfterEntries.add(families);
    }

    /** Replays every family from the empty mailbox, whose plan is {@code plan}. */
    Replayed replayAll(Plan plan, RepairsInForce repairs) {
        List<PlanStep> steps = new ArrayList<>();
        for (Entry entry : entries) {
            steps.add(plan.applyVerb(entry, repairs));
            countTargets(entry, steps.getLast());
        }
        Replayed replayed = new Replayed(plan, new TreeMap<>(), new HashMap<>());
        for (long familyId : getLiveFamilies().keySet()) {
            FamilyTimeline timeline = new FamilyTimeline(familyId, Family.EMPTY, emails, disabledRules);
            FamilyReplay replay = new FamilyReplay(timeline);
            for (int index = 0; index < entries.size(); index++) {
                Family after = familiesAfterEntries.get(index).get(familyId);
                if (after != null) {
                    replay.replayRecord(entries.get(index), steps.get(index), after, namesKeptEdition(index, familyId));
                }
            }
            replay.finishReplay(plan.folders);
            replayed.families().put(familyId, timeline.getState());
            replayed.events().putAll(timeline.events);
        }
        return replayed;
    }

    /** Returns whether the entry at {@code index} names a message of another edition that was kept live. */
    private boolean namesKeptEdition(int index, long familyId) {
        return entries.get(index).messages().stream()
                .anyMatch(named -> emails.isOtherEdition(named.emailId(), familyId)
                        && familiesAfterEntries
                                .get(index - 1)
                                .get(emails.getFamilyId(named.emailId()))
                                .isKept(named.key()));
    }

    private void countTargets(Entry entry, PlanStep step) {
        maxTargetCounts.merge(entry.getEmailId(), step.deliveredMessages().size(), Math::max);
    }
}
