package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Entry.Named;

/** One mailbox: its whole history, its live timeline, and what each undo must do to it. */
public final class ReferenceMailbox {
    /**
     * What a cutover must do.
     *
     * @param redeliveredEmails those with a changed message for which {@link #findCompensation} is null
     */
    public record Outcome(Map<MessageKey, Change> changes, List<String> folderChanges, Set<Long> redeliveredEmails) {
        public boolean needsNotice() {
            return !changes.isEmpty() || !folderChanges.isEmpty();
        }
    }

    /** A repair, and the position at which it ends in this mailbox. */
    private record AppliedRepair(Repair repair, long cutoverPosition, int rulesVersion) {}

    private final Function<Verb, Entry.Stamp> stampSource;
    private final Set<Rule> disabledRules;
    private final boolean startsSubscribed;
    private final List<Entry> history = new ArrayList<>();
    private final List<AppliedRepair> committedRepairs = new ArrayList<>();
    private final Set<MessageKey> metadataShown = new HashSet<>();
    private final Set<MessageKey> bodyShown = new HashSet<>();
    private final Map<Long, Integer> maxTargetCounts = new HashMap<>();
    private final Map<Long, MessageKey> followUpNotices = new HashMap<>();
    private final Map<MessageKey, Long> lastRepeatPositions = new HashMap<>();

    /** By the position of a repeat: the messages that any timeline had just before it. */
    private final Map<Long, Set<MessageKey>> messagesBeforeRepeats = new HashMap<>();

    private Timeline live;
    private boolean overQuota;
    private int rulesVersion = 3;
    /** The position of the last Cutover of each rules version. */
    private final Map<Integer, Long> lastCutoverPositions = new HashMap<>();

    /** What the store holds while the mailbox is deleted, which no cutover changes. */
    private Contents hiddenContents = Contents.DELETED;

    /**
     * @param stampSource gives the position and time of each new verb; positions ascend
     * @param startsSubscribed false for a mailbox that release 0.1.0 created
     */
    public ReferenceMailbox(
            Function<Verb, Entry.Stamp> stampSource, Set<Rule> disabledRules, boolean startsSubscribed) {
        this.startsSubscribed = startsSubscribed;
        this.stampSource = stampSource;
        this.disabledRules = disabledRules;
        live = new Timeline(disabledRules, startsSubscribed);
    }

    public Contents getContents() {
        return live.getContents();
    }

    public List<Entry> getHistory() {
        return Collections.unmodifiableList(history);
    }

    public @Nullable Placement findMessage(MessageKey key) {
        return live.deleted ? null : live.messages.get(key);
    }

    public List<MessageKey> listFolder(String folder) {
        return live.listFolder(folder);
    }

    public boolean hasFolder(String name) {
        return live.folders.contains(name);
    }

    public boolean isDeleted() {
        return live.deleted;
    }

    public boolean isDiscarded(long emailId) {
        return live.discardedEmails.contains(emailId);
    }

    public boolean isSeen(MessageKey key) {
        return history.stream().anyMatch(entry -> entry.client() != null && entry.namesOrCreatesMessage(key));
    }

    /**
     * Returns whether a repeat has created the message again, on any timeline, since a client last named it. It then
     * counts as seen only if the other timeline still had it, which depends on the timeline that was live at the time.
     */
    public boolean mayHaveBecomeUnseen(MessageKey key) {
        long repeatPosition = lastRepeatPositions.getOrDefault(key, 0L);
        return repeatPosition != 0
                && isSeen(key)
                && history.stream()
                        .noneMatch(entry ->
                                entry.position() > repeatPosition && entry.client() != null && entry.namesMessage(key));
    }

    /**
     * Returns whether a change of the message is a compensation, or null if that depends on the timeline that was live
     * at a repeat: some timeline had the message just before it, and another created it again.
     */
    private @Nullable Boolean findCompensation(MessageKey key) {
        if (!mayHaveBecomeUnseen(key)) {
            return isSeen(key);
        }
        return messagesBeforeRepeats
                        .getOrDefault(lastRepeatPositions.get(key), Set.of())
                        .contains(key)
                ? null
                : Boolean.FALSE;
    }

    /** Returns the most targets that any timeline's verdict has given the email, or 1 if it was not delivered. */
    public int getMaxTargetCount(long emailId) {
        return maxTargetCounts.getOrDefault(emailId, 1);
    }

    public void setOverQuota(boolean isOverQuota) {
        overQuota = isOverQuota;
    }

    /** Sets the version of the undos and the forwarded verbs from now on. It only rises once the mailbox has a history. */
    public void setRulesVersion(int version) {
        rulesVersion = version;
    }

    /** Rule 12: the version of a live verb that is not forwarded. */
    private int getLiveVersion() {
        return Math.min(rulesVersion, 2);
    }

    public int getRulesVersion() {
        return rulesVersion;
    }

    /** Refers to a live message, as found by a client in {@code observedFolder}. */
    public Named nameMessage(MessageKey key, String observedFolder, boolean forwarded) {
        boolean isRecognized =
                rulesVersion >= 2 || !live.messages.get(key).folder().equals(observedFolder);
        return new Named(
                key,
                live.messages.get(key).emailId(),
                observedFolder,
                bodyShown.contains(key),
                forwarded && isRecognized ? rulesVersion : 0,
                live.messages.get(key).folder());
    }

    public Named nameMessage(MessageKey key) {
        return nameMessage(key, live.messages.get(key).folder(), false);
    }

    /** Logs a delivery, or a repeat if {@code firstEmailId} is nonzero, and returns the email's id. */
    public long deliverEmail(long firstEmailId, Filter.Header header, long filterVersion, Filter filter) {
        Filter.Result result = filter.evaluate(header, live);
        if (firstEmailId != 0 && !isDiscarded(firstEmailId)) {
            result = new Filter.Result(result.verdict(), false, result.testedFolder());
        }
        var verb = new Verb.Deliver(
                firstEmailId,
                header,
                filterVersion,
                filter,
                result,
                Set.copyOf(live.folders),
                live.correctingUndosByThread.getOrDefault(header.thread(), 0L),
                live.trackingPositionsByThread.getOrDefault(header.thread(), 0L),
                new HashMap<>());
        long position = addEntry(null, 0, verb, List.of()).position();
        live.rulesVersion = getLiveVersion();
        verb.liveOrdinals().putAll(applyDelivery(live, position, verb, result));
        return firstEmailId != 0 ? firstEmailId : position;
    }

    /** Logs a {@code Fetch} of those live messages that have not yet been shown at this level. */
    public void showMessages(String client, List<MessageKey> keys, boolean includeBody) {
        Set<MessageKey> shown = includeBody ? bodyShown : metadataShown;
        List<Named> named = keys.stream()
                .filter(key -> !shown.contains(key))
                .map(this::nameMessage)
                .toList();
        if (!named.isEmpty()) {
            logClientVerb(client, new Verb.Fetch(includeBody), named);
        }
        shown.addAll(keys);
        metadataShown.addAll(keys);
    }

    public Entry logClientVerb(String client, Verb verb, List<Named> messages) {
        return applyLive(addEntry(client, 0, verb, messages));
    }

    /** Logs a verb whose deletion skips {@code skipped}, as well as the messages that rule 6 protects. */
    public Entry logClientVerb(String client, Verb verb, List<Named> messages, Set<MessageKey> skipped) {
        Entry entry = addEntry(client, 0, verb, messages);
        entry.skipped().addAll(skipped);
        entry.skipped().addAll(live.pendingReturns.listSkippedSources(messages, verb));
        live.pendingReturns.recordLastInGroups(entry);
        return applyLive(entry);
    }

    /**
     * Logs a removal by {@code client} or by operation {@code operationId}, after the verbs that return some of
     * {@code messages} instead. Returns those.
     */
    public Map<MessageKey, PendingReturns.Return> logRemoval(
            @Nullable String client, long operationId, Verb verb, List<Named> messages) {
        PendingReturns pendingReturns = live.pendingReturns;
        List<MessageKey> keys = messages.stream().map(Named::key).toList();
        Set<MessageKey> lastInGroups = pendingReturns.findLastInGroups(keys);
        Map<MessageKey, MessageKey> successors = pendingReturns.findSuccessors(keys);
        Map<MessageKey, PendingReturns.Return> returning = new TreeMap<>();
        lastInGroups.stream()
                .filter(pendingReturns::mayReturn)
                .forEach(key -> returning.put(key, pendingReturns.returns.get(key)));
        if (!returning.isEmpty()) {
            applyLive(addEntry(
                    client,
                    operationId,
                    new Verb.SetFlags(Verb.FlagOperation.REMOVE, Set.of(Placement.SEEN, Placement.DELETED), false),
                    returning.keySet().stream().map(this::nameMessage).toList()));
        }
        Map<String, List<Named>> messagesByFolder = new TreeMap<>();
        returning.forEach((key, pending) -> messagesByFolder
                .computeIfAbsent(hasFolder(pending.folder()) ? pending.folder() : "INBOX", _ -> new ArrayList<>())
                .add(nameMessage(key)));
        messagesByFolder.forEach(
                (folder, moved) -> applyLive(addEntry(client, operationId, new Verb.Move(folder), moved)));
        List<Named> removed = messages.stream()
                .filter(message -> !returning.containsKey(message.key()))
                .toList();
        if (!removed.isEmpty() || verb instanceof Verb.DeleteFolder) {
            Entry entry = addEntry(client, operationId, verb, removed);
            entry.successors().putAll(successors);
            lastInGroups.forEach(key -> entry.lastInGroups().put(key, pendingReturns.listDeletedInGroup(key, keys)));
            applyLive(entry);
        }
        return returning;
    }

    /** Returns whether a forwarded \Deleted would complete a move. */
    public boolean isCopiedAndHasOtherMessage(MessageKey key, boolean isCopiedBySession) {
        long emailId = live.messages.get(key).emailId();
        return (isCopiedBySession || live.isCopiedWhileDisplaced(key))
                && live.messages.values().stream()
                                .filter(message -> message.emailId() == emailId)
                                .count()
                        > 1;
    }

    public void logOperatorVerb(long operationId, Verb verb, List<Named> messages) {
        applyLive(addEntry(null, operationId, verb, messages));
        if (verb instanceof Verb.DeleteMailbox) {
            hiddenContents = live.getStoredContents();
        }
    }

    /** Replaces the undo's follow-up notice, and returns the new one's email id. */
    public long logFollowUp(long undo) {
        MessageKey previousKey = followUpNotices.get(undo);
        Placement previous = previousKey == null ? null : findMessage(previousKey);
        Entry entry = applyLive(addEntry(null, 0, new Verb.FollowUp(previousKey), List.of()));
        followUpNotices.put(undo, new MessageKey(entry.position(), 0));
        Set<String> userFlags = new TreeSet<>(previous == null ? Set.of() : previous.flags());
        userFlags.removeAll(Set.of(Placement.SEEN, Placement.DELETED, Placement.NOTICE));
        if (!userFlags.isEmpty() && rulesVersion >= 3) {
            logClientVerb(
                    "",
                    new Verb.SetFlags(Verb.FlagOperation.ADD, userFlags, false),
                    List.of(nameMessage(followUpNotices.get(undo))));
        }
        return entry.position();
    }

    public Outcome previewUndo(Repair repair) {
        return compareWithLive(repair, replayHistory(repair));
    }

    public Outcome cutOver(Repair repair) {
        Timeline repaired = replayHistory(repair);
        Outcome outcome = compareWithLive(repair, repaired);
        outcome.changes().forEach((key, change) -> {
            if (change.from() == null) {
                metadataShown.remove(key);
                bodyShown.remove(key);
            }
        });
        if (repaired.deleted && !live.deleted) {
            hiddenContents = live.getStoredContents();
        }
        if (disabledRules.contains(Rule.RULE_1_CUTOVER_ADOPTS_TRACKED_IDS)) {
            repaired.trackingPositionsByThread.clear();
            repaired.trackingPositionsByThread.putAll(live.trackingPositionsByThread);
        }
        repaired.trackingPositionsByThread.forEach((thread, position) -> repaired.correctingUndosByThread.put(
                thread,
                position.equals(live.trackingPositionsByThread.get(thread))
                        ? live.correctingUndosByThread.getOrDefault(thread, 0L)
                        : repair.undo()));
        PendingReturns previousReturns = live.pendingReturns;
        repaired.upgradedEmails.clear();
        live = repaired;
        var cutover = new Verb.Cutover(
                repair.undo(),
                outcome.needsNotice(),
                rulesVersion,
                Map.copyOf(repaired.returnFolders),
                outcome.changes().keySet().stream()
                        .filter(key -> outcome.changes().get(key).getKind().equals("moved")
                                && repaired.isOpenedWhileDisplaced(key))
                        .collect(Collectors.toSet()),
                Set.copyOf((repaired.deleted ? hiddenContents.messages() : repaired.messages).keySet()),
                outcome.changes().entrySet().stream()
                        .filter(change -> change.getValue().to() != null)
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, change -> change.getValue().to())));
        Entry entry = applyLive(addEntry(null, 0, cutover, List.of()));
        live.pendingReturns.replaceLive(previousReturns, repair.undo());
        if (!disabledRules.contains(Rule.RULE_12_VERSIONS)) {
            lastCutoverPositions.put(rulesVersion, entry.position());
        }
        committedRepairs.add(new AppliedRepair(repair, entry.position(), rulesVersion));
        return outcome;
    }

    /** Returns the verbs that no committed repair in force cancels. */
    public List<Entry> listEffectiveVerbs() {
        List<AppliedRepair> repairs = listRepairsInForce(committedRepairs);
        return history.stream().filter(entry -> !isCancelled(entry, repairs)).toList();
    }

    private Entry addEntry(@Nullable String client, long operationId, Verb verb, List<Named> messages) {
        Entry.Stamp stamp = stampSource.apply(verb);
        history.add(new Entry(
                stamp.position(),
                stamp.timeMs(),
                client,
                operationId,
                rulesVersion,
                verb,
                messages,
                new TreeSet<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                verb instanceof Verb.SetFlags write && write.isOpening()
                        ? live.pendingReturns.listExistingInGroup(
                                messages.getFirst().key())
                        : List.of()));
        return history.getLast();
    }

    private Entry applyLive(Entry entry) {
        live.rulesVersion = entry.getRulesVersion(getLiveVersion());
        entry.skipped().addAll(live.applyVerb(entry));
        return entry;
    }

    private Map<String, Integer> applyDelivery(
            Timeline timeline, long position, Verb.Deliver deliver, Filter.Result result) {
        long emailId = deliver.firstEmailId() != 0 ? deliver.firstEmailId() : position;
        List<Filter.Target> verdict = result.verdict();
        if (result.tracksThread() && (emailId == position || timeline.discardedEmails.contains(emailId))) {
            timeline.trackingPositionsByThread.put(deliver.header().thread(), position);
            timeline.correctingUndosByThread.remove(deliver.header().thread());
        }
        maxTargetCounts.merge(emailId, verdict.size(), Math::max);
        if (emailId != position) {
            messagesBeforeRepeats
                    .computeIfAbsent(position, _ -> new HashSet<>())
                    .addAll(timeline.messages.keySet());
        }
        Map<String, Integer> ordinals = timeline.applyDelivery(position, deliver, verdict);
        if (emailId != position) {
            ordinals.values()
                    .forEach(ordinal ->
                            lastRepeatPositions.merge(new MessageKey(emailId, ordinal), position, Math::max));
        }
        return ordinals;
    }

    private Timeline replayHistory(Repair newRepair) {
        List<AppliedRepair> candidates = new ArrayList<>(committedRepairs);
        candidates.add(new AppliedRepair(newRepair, Long.MAX_VALUE, rulesVersion));
        List<AppliedRepair> repairs = listRepairsInForce(candidates);
        boolean enforcesQuota = overQuota && disabledRules.contains(Rule.RULE_11_LIMITS);
        Timeline timeline = new Timeline(disabledRules, startsSubscribed);
        candidates.stream()
                .filter(applied -> !repairs.contains(applied))
                .forEach(applied -> timeline.revertedUndos.add(applied.repair().undo()));
        List<AppliedRepair> oldRepairs = listOldRepairs(repairs);
        List<AppliedRepair> formerRepairs = listRepairsInForce(listOldRepairs(candidates));
        List<AppliedRepair> toggledRepairs = candidates.stream()
                .filter(applied -> oldRepairs.contains(applied) != formerRepairs.contains(applied))
                .toList();
        for (Entry entry : history) {
            int version = findRulesVersion(entry.position());
            boolean mayUpgrade = version < 3 && !disabledRules.contains(Rule.RULE_12_UPGRADED_EMAILS);
            if (mayUpgrade
                    && (isCancelled(entry, repairs) != isCancelled(entry, oldRepairs)
                            || isCancelled(entry, toggledRepairs))) {
                entry.messages().forEach(named -> timeline.upgradedEmails.add(named.emailId()));
                if (entry.verb() instanceof Verb.Append) {
                    timeline.upgradedEmails.add(entry.position());
                }
            }
            if (isCancelled(entry, repairs)) {
                long cancellingUndo = repairs.stream()
                        .filter(applied -> isCancelled(entry, List.of(applied)))
                        .findFirst()
                        .orElseThrow()
                        .repair()
                        .undo();
                timeline.skipCancelled(entry, version, cancellingUndo);
                continue;
            }
            if (enforcesQuota && entry.verb() instanceof Verb.Copy) {
                continue;
            }
            timeline.rulesVersion =
                    disabledRules.contains(Rule.RULE_12_FORWARDED_VERBS) ? version : entry.getRulesVersion(version);
            timeline.upgradedVersion = entry.getRulesVersion(3);
            if (entry.verb() instanceof Verb.Deliver deliver) {
                Filter.Result result = filterDelivery(timeline, entry.position(), deliver, repairs);
                boolean takesEffect =
                        deliver.firstEmailId() == 0 || timeline.discardedEmails.contains(deliver.firstEmailId());
                if (mayUpgrade && takesEffect) {
                    Filter.Result oldResult = filterDelivery(timeline, entry.position(), deliver, oldRepairs);
                    if (!timeline.resolveFolders(result.verdict()).equals(timeline.resolveFolders(oldResult.verdict()))
                            || findCovering(entry.position(), toggledRepairs) != null) {
                        timeline.upgradedEmails.add(
                                deliver.firstEmailId() != 0 ? deliver.firstEmailId() : entry.position());
                    }
                }
                if (takesEffect && result.verdict().isEmpty()) {
                    timeline.discardedPositions.add(entry.position());
                }
                applyDelivery(timeline, entry.position(), deliver, result);
            } else {
                timeline.applyVerb(entry);
            }
            if (entry.verb() instanceof Verb.Cutover cutover && rulesVersion >= 3) {
                timeline.markFallbacks(cutover);
            }
        }
        return timeline;
    }

    /** Rule 12. */
    private int findRulesVersion(long position) {
        return lastCutoverPositions.keySet().stream()
                .filter(candidate -> position <= lastCutoverPositions.get(candidate))
                .reduce(rulesVersion, Math::min);
    }

    /** Rule 1. */
    private Filter.Result filterDelivery(
            Timeline timeline, long position, Verb.Deliver deliver, List<AppliedRepair> repairs) {
        AppliedRepair covering = findCovering(position, repairs);
        if (covering != null && deliver.filterVersion() <= covering.repair().lastFilterVersion()) {
            return covering.repair().filter().evaluate(deliver.header(), timeline);
        }
        Filter.Result result = deliver.filter().evaluate(deliver.header(), timeline);
        String folder = result.testedFolder();
        boolean runsAgain = covering != null
                ? covering.rulesVersion() >= 3 && !disabledRules.contains(Rule.RULE_1_SUPERSEDING_FILTER_RUNS_AGAIN)
                : timeline.rulesVersion >= 3
                        && folder != null
                        && timeline.folders.contains(folder)
                                != deliver.liveFolders().contains(folder)
                        && !result.verdict().isEmpty()
                        && !disabledRules.contains(Rule.RULE_1_CHANGED_FOLDER_TEST_RUNS_AGAIN);
        boolean isCorrectionReverted = deliver.correctingUndo() != 0
                && repairs.stream().noneMatch(applied -> applied.repair().undo() == deliver.correctingUndo());
        runsAgain |= covering == null
                && (isCorrectionReverted || timeline.discardedPositions.contains(deliver.originalPosition()))
                && result.tracksThread()
                && !result.verdict().isEmpty()
                && !disabledRules.contains(Rule.RULE_1_CORRECTED_DUPLICATE_RUNS_AGAIN);
        return runsAgain ? result : deliver.liveResult();
    }

    private @Nullable AppliedRepair findCovering(long position, List<AppliedRepair> repairs) {
        return repairs.stream()
                .filter(applied -> position < applied.cutoverPosition()
                        && applied.repair().coversDelivery(position)
                        && !disabledRules.contains(Rule.RULE_1_DELIVERIES))
                .findFirst()
                .orElse(null);
    }

    private static List<AppliedRepair> listOldRepairs(List<AppliedRepair> repairs) {
        return repairs.stream().filter(applied -> applied.rulesVersion() < 3).toList();
    }

    /** Returns the latest repair first. */
    private List<AppliedRepair> listRepairsInForce(List<AppliedRepair> oldestFirst) {
        List<AppliedRepair> inForce = new ArrayList<>();
        for (AppliedRepair applied : oldestFirst.reversed()) {
            long undo = applied.repair().undo();
            if (disabledRules.contains(Rule.REVERTS)
                    || inForce.stream().noneMatch(later -> later.repair().revertsUndo(undo))) {
                inForce.add(applied);
            }
        }
        return inForce;
    }

    private static boolean isCancelled(Entry entry, List<AppliedRepair> repairs) {
        return repairs.stream()
                .anyMatch(applied -> entry.position() < applied.cutoverPosition()
                        && applied.repair().cancelsVerb(entry));
    }

    private Outcome compareWithLive(Repair repair, Timeline repaired) {
        boolean reportsHiddenContents = live.deleted && !repaired.deleted && rulesVersion >= 3;
        Contents before = reportsHiddenContents ? hiddenContents.subtract(repaired.getContents()) : live.getContents();
        Contents after = repaired.getContents();
        List<Entry> cancelled = history.stream().filter(repair::cancelsVerb).toList();
        long firstEventPosition = Math.min(
                Math.min(
                        repair.filter() == null ? Long.MAX_VALUE : repair.getRangeStart() + 1,
                        cancelled.isEmpty()
                                ? Long.MAX_VALUE
                                : cancelled.getFirst().position()),
                repair.getFirstRevertedPosition());
        Map<MessageKey, Change> changes = new TreeMap<>();
        for (MessageKey key : before.listChangedMessages(after)) {
            Placement to = after.messages().get(key);
            Timeline.Event event = repaired.events.get(key);
            String reason;
            if (to != null && event != null && event.position() >= firstEventPosition) {
                reason = event.reason();
            } else if (repair.filter() == null || cancelled.stream().anyMatch(e -> e.namesOrCreatesMessage(key))) {
                reason = "verb-cancelled";
            } else {
                reason = "filter";
            }
            changes.put(
                    key,
                    new Change(before.messages().get(key), to, reason, Boolean.TRUE.equals(findCompensation(key))));
        }
        Set<Long> redeliveredEmails = changes.keySet().stream()
                .filter(key -> findCompensation(key) == null)
                .map(MessageKey::position)
                .collect(Collectors.toSet());
        return new Outcome(changes, before.listFolderChanges(after), redeliveredEmails);
    }
}
