package org.mailrewind.systemtests.reference;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replays one family's whole history. It has the rules that compare the two timelines: 7, 10 and 11. */
final class FamilyReplay {
    private record FolderContent(String folder, long contentId) {}

    private final FamilyTimeline timeline;
    private Map<FolderContent, Integer> limits = Map.of();

    /** The live family before the next record. */
    private Family live = Family.EMPTY;

    FamilyReplay(FamilyTimeline timeline) {
        this.timeline = timeline;
    }

    /** @param after the live family after {@code entry} */
    void replayRecord(Entry entry, PlanStep step, Family after, boolean namesKeptEdition) {
        boolean reliesOnEdition = namesKeptEdition
                && timeline.guard == null
                && live.hasKeptMessage()
                && timeline.isEnabled(Rule.RELIANCE_ON_EDITION);
        timeline.position = entry.position();
        Family previous = new Family(new TreeMap<>(timeline.messages), timeline.guard);
        if (entry.verb() instanceof Verb.Cutover) {
            timeline.restoreSavedImages();
            removeDuplicates(step.folders());
            timeline.savedImages
                    .keySet()
                    .removeIf(key -> Objects.equals(
                            timeline.messages.get(key), after.messages().get(key)));
        }
        if (!step.isCancelled()) {
            new VerbEffect(timeline, entry, step, live).apply();
        }
        timeline.removedImageKeys.retainAll(timeline.savedImages.keySet());
        if (mayStartGuard(entry, step)) {
            startGuard(entry, step, previous, after);
        }
        if (after.hasKeptMessage() && timeline.isEnabled(Rule.RETURN_IN_REPLAY)) {
            timeline.returnMessage();
        }
        if (entry.verb().isDeletion()
                && !step.isCancelled()
                && (reliesOnEdition || !timeline.listNamedMessages(entry).isEmpty())
                && timeline.isEnabled(Rule.RELIANCE)) {
            reinstateReliedMessage(entry, step, after, reliesOnEdition || previous.hasKeptMessage());
        }
        Map<FolderContent, Integer> newLimits = countMessages(after);
        countMessages(timeline.getState())
                .forEach((key, count) -> newLimits.merge(key, Math.min(count, limits.getOrDefault(key, 0)), Math::max));
        limits = newLimits;
        live = after;
        if (timeline.getState().equals(live)) {
            timeline.events.replaceAll((_, event) -> new FamilyTimeline.Event(event.position(), event.reason(), true));
        }
    }

    /** Applies the new cutover. */
    void finishReplay(Set<String> folders) {
        timeline.position = Long.MAX_VALUE;
        timeline.restoreSavedImages();
        removeDuplicates(folders);
        if (!timeline.getState().equals(live) && timeline.isEnabled(Rule.RETURN_AT_CUTOVER)) {
            timeline.returnMessage();
        }
    }

    private boolean mayStartGuard(Entry entry, PlanStep step) {
        return switch (entry.verb()) {
            case Verb.Cutover _ -> timeline.isEnabled(Rule.GUARD_AT_CUTOVER);
            case Verb.Deliver _ -> timeline.isEnabled(Rule.GUARD_AT_DELIVERY);
            default -> step.isCancelled() && timeline.isEnabled(Rule.GUARD_AT_CANCELLED_VERB);
        };
    }

    /** Rule 7. {@code previous} is this timeline's family before the record. */
    private void startGuard(Entry entry, PlanStep step, Family previous, Family after) {
        Map<MessageKey, String> liveFolders = after.getKeptFolders();
        if (live.getKeptFolders().equals(liveFolders)
                && previous.messages().keySet().containsAll(timeline.messages.keySet())) {
            return;
        }
        Map<MessageKey, String> keptFolders = timeline.getState().getKeptFolders();
        keptFolders.forEach((key, folder) -> {
            if (!folder.equals(liveFolders.get(key))) {
                timeline.startGuardIfAbsent(timeline.messages.get(key), false);
                boolean wasRemoved = entry.verb() instanceof Verb.Cutover
                        && live.messages().containsKey(key)
                        && !after.messages().containsKey(key)
                        && after.messages().keySet().stream().anyMatch(live.messages()::containsKey)
                        && timeline.isEnabled(Rule.IMAGE_OF_REMOVED_MESSAGE);
                boolean isOutsideHome = step.isCancelled()
                        && !folder.equals(timeline.guard.getHome())
                        && timeline.isEnabled(Rule.IMAGE_OUTSIDE_HOME);
                if (wasRemoved
                        || isOutsideHome
                        || (keptFolders.size() > 1 && timeline.isEnabled(Rule.SEVERAL_MESSAGES))) {
                    timeline.savedImages.put(key, timeline.messages.get(key));
                }
                if (wasRemoved) {
                    timeline.removedImageKeys.add(key);
                }
            }
        });
    }

    /** Rule 10. */
    private void reinstateReliedMessage(Entry entry, PlanStep step, Family after, boolean hadKeptMessage) {
        boolean includesKept = hadKeptMessage && timeline.isEnabled(Rule.RELIANCE_ON_KEPT_MESSAGE);
        if (timeline.guard == null && !timeline.getState().hasKeptMessage()) {
            reinstateLiveMessage(
                    entry,
                    step,
                    after,
                    key -> !timeline.messages.containsKey(key)
                            || (includesKept && live.isKept(key) && after.isKept(key)));
        }
        for (Entry.Named named : timeline.listNamedMessages(entry)) {
            if (!timeline.messages.isEmpty()
                    && !timeline.hasBytes(named.emailId())
                    && timeline.isEnabled(Rule.RELIANCE_ON_EQUAL_BYTES)) {
                reinstateLiveMessage(
                        entry,
                        step,
                        after,
                        key -> timeline.emails.haveEqualBytes(
                                after.messages().get(key).emailId(), named.emailId()));
            }
        }
    }

    private void reinstateLiveMessage(Entry entry, PlanStep step, Family after, Predicate<MessageKey> isLacking) {
        after.messages().keySet().stream()
                .filter(key -> !entry.namesMessage(key))
                .filter(isLacking)
                .min(MessageKey.preferMatching(after::isKept))
                .ifPresent(key -> {
                    Placement message = after.messages().get(key);
                    String folder = step.getFolderOrDefault(message.folder(), Folders.JUNK);
                    timeline.putMessage(key, message.withFolder(folder), FamilyTimeline.KEPT_SEEN);
                });
    }

    /** Rule 11. */
    private void removeDuplicates(Set<String> folders) {
        if (!timeline.isEnabled(Rule.DUPLICATE_LIMIT)) {
            return;
        }
        for (MessageKey key = findExcessMessage(); key != null; key = findExcessMessage()) {
            Placement message = timeline.messages.remove(key);
            Placement liveMessage = live.messages().get(key);
            if (liveMessage != null && folders.contains(liveMessage.folder())) {
                timeline.messages.put(key, message.withFolder(liveMessage.folder()));
            }
        }
    }

    private @Nullable MessageKey findExcessMessage() {
        return timeline.messages.keySet().stream()
                .filter(this::isExcess)
                .max(Comparator.comparing((MessageKey key) ->
                                !live.messages().containsKey(key) && timeline.isEnabled(Rule.EXCESS_PREFERS_UNMATCHED))
                        .thenComparing(Comparator.naturalOrder()))
                .orElse(null);
    }

    private boolean isExcess(MessageKey key) {
        FolderContent content = getFolderContent(timeline.messages.get(key));
        Placement liveMessage = live.messages().get(key);
        long otherCount = timeline.messages.keySet().stream()
                .filter(otherKey -> !otherKey.equals(key))
                .map(timeline.messages::get)
                .filter(other -> getFolderContent(other).equals(content) && !other.hasFlag(Placement.DELETED))
                .count();
        int limit = (timeline.isEnabled(Rule.LIMIT_KEEPS_EXISTING_DUPLICATES) ? limits : countMessages(live))
                .getOrDefault(content, 0);
        return otherCount >= Math.max(1, limit)
                && (liveMessage == null || !liveMessage.folder().equals(content.folder()));
    }

    private Map<FolderContent, Integer> countMessages(Family family) {
        Map<FolderContent, Integer> counts = new HashMap<>();
        family.messages().values().forEach(message -> counts.merge(getFolderContent(message), 1, Integer::sum));
        return counts;
    }

    private FolderContent getFolderContent(Placement message) {
        return new FolderContent(message.folder(), timeline.emails.getContentId(message.emailId()));
    }
}
