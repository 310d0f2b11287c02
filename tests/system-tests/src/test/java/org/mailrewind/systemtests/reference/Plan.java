package org.mailrewind.systemtests.reference;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rule 1: the part of a timeline that never depends on messages. */
final class Plan {
    final Set<String> folders = new TreeSet<>(Folders.PERMANENT);
    final Set<String> subscriptions = new TreeSet<>();
    boolean isMailboxDeleted;

    private final Set<Rule> disabledRules;
    private final Set<Long> filedEmailIds = new HashSet<>();
    private final Set<Long> discardedPositions = new HashSet<>();

    /** The delivery that tracks each {@code duplicate} id. */
    private final Map<Integer, Long> trackingPositionsByThread = new HashMap<>();

    /** On the live timeline: the undo whose cutover last changed which delivery tracks each id. */
    private final Map<Integer, Long> correctingUndosByThread = new HashMap<>();

    Plan(Set<Rule> disabledRules, boolean startsSubscribed) {
        this.disabledRules = disabledRules;
        if (startsSubscribed) {
            subscriptions.addAll(folders);
        }
    }

    /** Returns whether any verdict on the email was other than discard. */
    boolean isFiled(long emailId) {
        return filedEmailIds.contains(emailId);
    }

    /** Runs the active filter on the live timeline, and returns the verb that records its result. */
    Verb.Deliver createDelivery(long firstEmailId, Filter.Header header, long filterVersion, Filter filter) {
        Filter.Result result = runFilter(filter, header);
        boolean isIgnored = isFiled(firstEmailId);
        return new Verb.Deliver(
                firstEmailId,
                header,
                filterVersion,
                filter,
                new Filter.Result(result.verdict(), result.tracksThread() && !isIgnored, result.testedFolder()),
                Set.copyOf(folders),
                correctingUndosByThread.getOrDefault(header.thread(), 0L),
                trackingPositionsByThread.getOrDefault(header.thread(), 0L),
                isIgnored
                        ? List.of()
                        : List.copyOf(resolveTargets(result.verdict()).keySet()));
    }

    /** @param repairs null for a live verb */
    PlanStep applyVerb(Entry entry, @Nullable RepairsInForce repairs) {
        if (repairs != null && repairs.isCancelled(entry)) {
            return new PlanStep(Set.copyOf(folders), true, Map.of());
        }
        Map<MessageKey, Placement> deliveredMessages = Map.of();
        switch (entry.verb()) {
            case Verb.Deliver deliver
            when !isFiled(entry.getEmailId()) -> deliveredMessages = applyDelivery(entry, deliver, repairs);
            case Verb.Transfer transfer -> folders.add(transfer.destination());
            case Verb.CreateFolder(String name) -> folders.add(name);
            case Verb.DeleteFolder(String name) -> folders.remove(name);
            case Verb.RenameFolder(String source, String destination) -> {
                folders.remove(source);
                folders.add(destination);
            }
            case Verb.Subscribe(String name, boolean subscribed) when subscribed -> subscriptions.add(name);
            case Verb.Subscribe subscribe -> subscriptions.remove(subscribe.name());
            case Verb.DeleteMailbox _ -> isMailboxDeleted = true;
            default -> {}
        }
        return new PlanStep(Set.copyOf(folders), false, deliveredMessages);
    }

    /** Prepares this repaired plan to replace {@code live} at the cutover of {@code undo}. */
    void replaceLivePlan(Plan live, long undo) {
        if (!isEnabled(Rule.CUTOVER_ADOPTS_TRACKED_IDS)) {
            trackingPositionsByThread.clear();
            trackingPositionsByThread.putAll(live.trackingPositionsByThread);
        }
        trackingPositionsByThread.forEach((thread, position) -> correctingUndosByThread.put(
                thread,
                position.equals(live.trackingPositionsByThread.get(thread))
                        ? live.correctingUndosByThread.getOrDefault(thread, 0L)
                        : undo));
    }

    private Map<MessageKey, Placement> applyDelivery(
            Entry entry, Verb.Deliver deliver, @Nullable RepairsInForce repairs) {
        Filter.Result result = repairs == null ? deliver.liveResult() : filterAgain(entry.position(), deliver, repairs);
        if (result.tracksThread()) {
            trackingPositionsByThread.put(deliver.header().thread(), entry.position());
            correctingUndosByThread.remove(deliver.header().thread());
        }
        if (result.verdict().isEmpty() || (deliver.firstEmailId() != 0 && !isEnabled(Rule.REPEAT_OF_DISCARDED_EMAIL))) {
            discardedPositions.add(entry.position());
            return Map.of();
        }
        filedEmailIds.add(entry.getEmailId());
        SequencedMap<String, Set<String>> flagsByFolder = resolveTargets(result.verdict());
        folders.addAll(flagsByFolder.keySet());
        if (flagsByFolder.containsKey(Folders.INBOX) && isEnabled(Rule.INBOX_ORDINAL_FIRST)) {
            flagsByFolder.putFirst(Folders.INBOX, flagsByFolder.get(Folders.INBOX));
        }
        boolean keepsOrdinals = repairs == null || isEnabled(Rule.LIVE_ORDINALS);
        return assignOrdinals(
                entry.getEmailId(), flagsByFolder, keepsOrdinals ? deliver.foldersByOrdinal() : List.of());
    }

    private static Map<MessageKey, Placement> assignOrdinals(
            long emailId, Map<String, Set<String>> flagsByFolder, List<String> liveFolders) {
        PrimitiveIterator.OfInt freeOrdinals = IntStream.range(0, flagsByFolder.size())
                .filter(ordinal ->
                        ordinal >= liveFolders.size() || !flagsByFolder.containsKey(liveFolders.get(ordinal)))
                .iterator();
        Map<MessageKey, Placement> messages = new TreeMap<>();
        flagsByFolder.forEach((folder, flags) -> {
            int ordinal = liveFolders.contains(folder) ? liveFolders.indexOf(folder) : freeOrdinals.nextInt();
            messages.put(new MessageKey(emailId, ordinal), new Placement(emailId, folder, flags));
        });
        return messages;
    }

    /** Returns the flags of each resulting folder, in the order of the folders' first targets. */
    private SequencedMap<String, Set<String>> resolveTargets(List<Filter.Target> verdict) {
        Set<String> existingFolders = new HashSet<>(folders);
        verdict.stream().filter(Filter.Target::create).forEach(target -> existingFolders.add(target.folder()));
        SequencedMap<String, Set<String>> flagsByFolder = new LinkedHashMap<>();
        for (Filter.Target target : verdict) {
            Set<String> flags = Placement.normalizeFlags(target.flags());
            flags.remove(Placement.NOTICE);
            flagsByFolder.put(existingFolders.contains(target.folder()) ? target.folder() : Folders.INBOX, flags);
        }
        return flagsByFolder;
    }

    private Filter.Result filterAgain(long position, Verb.Deliver deliver, RepairsInForce repairs) {
        Repair repair = repairs.findFilterRepair(position).orElse(null);
        if (repair != null
                && deliver.filterVersion() <= repair.lastFilterVersion()
                && isEnabled(Rule.REPAIRED_FILTER)) {
            return runFilter(repair.filter(), deliver.header());
        }
        Filter.Result result = runFilter(deliver.filter(), deliver.header());
        boolean usesResult = repair != null
                || (hasChangedInput(deliver, result, repairs)
                        && !(result.verdict().isEmpty() && isEnabled(Rule.NO_DISCARD_OUTSIDE_RANGE)));
        return usesResult ? result : deliver.liveResult();
    }

    private boolean hasChangedInput(Verb.Deliver deliver, Filter.Result result, RepairsInForce repairs) {
        String folder = result.testedFolder();
        boolean isFolderChanged = folder != null
                && folders.contains(folder) != deliver.liveFolders().contains(folder);
        boolean isOriginalMissing = discardedPositions.contains(deliver.originalPosition())
                || (deliver.correctingUndo() != 0 && !repairs.containsUndo(deliver.correctingUndo()));
        return (isFolderChanged && isEnabled(Rule.CHANGED_FOLDER_TEST_RUNS_AGAIN))
                || (isOriginalMissing && result.tracksThread() && isEnabled(Rule.CORRECTED_DUPLICATE_RUNS_AGAIN));
    }

    private Filter.Result runFilter(Filter filter, Filter.Header header) {
        return filter.evaluate(header, folders, trackingPositionsByThread.keySet());
    }

    private boolean isEnabled(Rule rule) {
        return !disabledRules.contains(rule);
    }
}
