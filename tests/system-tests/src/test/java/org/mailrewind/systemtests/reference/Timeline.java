package org.mailrewind.systemtests.reference;

import static org.mailrewind.systemtests.reference.Placement.ANSWERED;
import static org.mailrewind.systemtests.reference.Placement.DELETED;
import static org.mailrewind.systemtests.reference.Placement.FLAGGED;
import static org.mailrewind.systemtests.reference.Placement.NOTICE;
import static org.mailrewind.systemtests.reference.Placement.SEEN;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter.Target;

/** A mailbox's state on one timeline, and rules 1 to 10. */
final class Timeline {
    private static final String INBOX = "INBOX";
    private static final Set<String> DISPOSAL_FOLDERS = Set.of("Junk", "Trash");

    /** The last time that rule 2, 6, 7, 8 or 10 affected a message. */
    record Event(long position, String reason) {}

    /** A missing message that a deletion on the email {@code originalEmailId} reinstates. */
    private record Fallback(long emailId, long originalEmailId, String folder) {}

    private record CancelledCopy(long sourceEmailId, String returnFolder, long cancellingUndo) {}

    final Map<MessageKey, Placement> messages = new TreeMap<>();
    final Set<String> folders = new TreeSet<>(Set.of(INBOX, "Junk", "Trash", "Sent", "Drafts", "Archive"));
    final Map<MessageKey, Event> events = new HashMap<>();
    final Set<Long> discardedEmails = new HashSet<>();

    /** The deliveries that this replay has discarded. */
    final Set<Long> discardedPositions = new HashSet<>();

    /** The delivery that last tracked each thread. */
    final Map<Integer, Long> trackingPositionsByThread = new HashMap<>();

    /** On the live timeline: the undo whose cutover last changed which delivery tracks each thread. */
    final Map<Integer, Long> correctingUndosByThread = new HashMap<>();

    final Map<MessageKey, String> returnFolders = new HashMap<>();

    final PendingReturns pendingReturns = new PendingReturns(this);

    long lastUndo;
    boolean deleted;

    /** The version under which the next verb applies. */
    int rulesVersion = 3;

    /** Replaces {@link #rulesVersion} for {@link #upgradedEmails}. */
    int upgradedVersion = 3;

    /** Rule 12: the emails that a repair of version 3 has affected. */
    final Set<Long> upgradedEmails = new HashSet<>();

    final Set<Long> revertedUndos = new HashSet<>();

    private final Set<String> subscriptions = new TreeSet<>();
    private final Set<MessageKey> copiedWhileDisplaced = new HashSet<>();
    private final Set<MessageKey> openedWhileDisplaced = new HashSet<>();

    /** Opened in any folder since the last cutover, or while displaced before that cutover moved them. */
    private final Set<MessageKey> openedBeforeForwarding = new HashSet<>();

    private final Set<MessageKey> markedSeenUnderVersion1 = new HashSet<>();
    private final Set<MessageKey> gainedSeen = new HashSet<>();
    private final Map<MessageKey, Long> undecidedSeenTimesMs = new HashMap<>();

    /** Each surplus message, and the folder that its delivery records. */
    private final Map<MessageKey, String> surplus = new TreeMap<>();

    /** The original of each message's group (rule 6), in order of creation. */
    private final SequencedMap<MessageKey, MessageKey> originals = new TreeMap<>();

    /** The return folder of each copy that was deleted as the last of its group since the last cutover. */
    private final Map<MessageKey, String> deletedLastCopies = new TreeMap<>();

    /** Those of {@link #deletedLastCopies} whose last verb was a skipped deletion, as it would have left them. */
    private final Map<MessageKey, Placement> skippedPlacements = new HashMap<>();

    /** Those of {@link #deletedLastCopies} that a removal has named and not removed. */
    private final Set<MessageKey> removedLastCopies = new TreeSet<>();

    /** The fallback messages with an ordinal above zero that the current verb names. */
    private final Set<MessageKey> namedSecondMessages = new HashSet<>();

    private final Set<MessageKey> spares = new TreeSet<>();
    private final Map<Long, Map<String, Set<String>>> targetFlagsByEmail = new HashMap<>();

    private final Map<MessageKey, Fallback> fallbacks = new TreeMap<>();

    /** The cancelled copies of displaced messages, and their copies. */
    private final Map<MessageKey, CancelledCopy> cancelledCopies = new HashMap<>();

    /** The messages that a cancelled verb has named since they joined their group. */
    private final Set<MessageKey> groupMessagesOfCancelledVerbs = new HashSet<>();

    private final Set<MessageKey> surplusAbsentLive = new HashSet<>();

    /** The emails on which a deletion by the current verb has taken effect. */
    private final Set<Long> deletedEmails = new HashSet<>();

    private final Set<Rule> disabledRules;

    Timeline(Set<Rule> disabledRules, boolean startsSubscribed) {
        this.disabledRules = disabledRules;
        if (startsSubscribed) {
            subscriptions.addAll(folders);
        }
    }

    Contents getContents() {
        return deleted ? Contents.DELETED : getStoredContents();
    }

    Contents getStoredContents() {
        return new Contents(new TreeMap<>(messages), new TreeSet<>(folders), new TreeSet<>(subscriptions));
    }

    /** Rule 1. Returns the ordinal that each folder got. */
    Map<String, Integer> applyDelivery(long position, Verb.Deliver deliver, List<Target> verdict) {
        boolean isRepeat = deliver.firstEmailId() != 0;
        long emailId = isRepeat ? deliver.firstEmailId() : position;
        if (isRepeat && !(discardedEmails.contains(emailId) && isEnabled(Rule.RULE_1_REPEATS))) {
            if (surplus.keySet().stream().anyMatch(key -> key.position() == emailId)
                    || deliver.liveOrdinals().values().stream()
                            .anyMatch(ordinal -> messages.containsKey(new MessageKey(emailId, ordinal)))) {
                markSurplus(emailId, deliver);
            }
            return Map.of();
        }
        if (verdict.isEmpty()) {
            discardedEmails.add(emailId);
        } else {
            discardedEmails.remove(emailId);
        }
        verdict.stream().filter(Target::create).forEach(target -> folders.add(target.folder()));
        SequencedMap<String, Set<String>> flagsByFolder = new LinkedHashMap<>();
        for (Target target : verdict) {
            Set<String> flags = Placement.normalizeFlags(target.flags());
            flags.remove(NOTICE);
            flagsByFolder.put(folders.contains(target.folder()) ? target.folder() : INBOX, flags);
        }
        Map<String, Integer> ordinals = new HashMap<>();
        if (isEnabled(Rule.RULE_1_ORDINALS)) {
            ordinals.putAll(deliver.liveOrdinals());
            ordinals.keySet().retainAll(flagsByFolder.keySet());
        }
        if (getVersion(emailId) >= 3 && flagsByFolder.containsKey(INBOX) && isEnabled(Rule.RULE_1_INBOX_FIRST)) {
            flagsByFolder.putFirst(INBOX, flagsByFolder.get(INBOX));
        }
        flagsByFolder.forEach((folder, flags) -> {
            for (int ordinal = 0; !ordinals.containsKey(folder); ordinal++) {
                if (!ordinals.containsValue(ordinal)) {
                    ordinals.put(folder, ordinal);
                }
            }
            messages.put(new MessageKey(emailId, ordinals.get(folder)), new Placement(emailId, folder, flags));
            if (getVersion(emailId) >= 3
                    && flagsByFolder.size() > 1
                    && !deliver.liveOrdinals().containsKey(folder)) {
                spares.add(new MessageKey(emailId, ordinals.get(folder)));
                targetFlagsByEmail.put(emailId, flagsByFolder);
            }
        });
        if (!verdict.isEmpty()) {
            markSurplus(emailId, deliver);
        }
        return ordinals;
    }

    private void markSurplus(long emailId, Verb.Deliver deliver) {
        deliver.liveOrdinals().forEach((folder, ordinal) -> {
            MessageKey key = new MessageKey(emailId, ordinal);
            if (!messages.containsKey(key) && getVersion(emailId) >= 2 && isEnabled(Rule.RULE_1_SURPLUS)) {
                fallbacks.remove(key);
                surplus.put(key, folder);
                surplusAbsentLive.remove(key);
            }
        });
    }

    /** Applies any verb but {@code Deliver}. Returns the messages that rule 6 skipped. */
    Set<MessageKey> applyVerb(Entry entry) {
        List<Named> named = entry.messages();
        Set<MessageKey> skipped = new TreeSet<>();
        pendingReturns.applyVerb(entry);
        named.forEach(message -> spares.remove(message.key()));
        if (!(entry.verb() instanceof Verb.Fetch)) {
            named.forEach(message -> skippedPlacements.remove(message.key()));
        }
        namedSecondMessages.clear();
        for (Named message : named) {
            MessageKey key = message.key();
            if (fallbacks.remove(key) != null
                    && getVersion(message) >= 3
                    && key.position() == message.emailId()
                    && key.ordinal() > 0) {
                namedSecondMessages.add(key);
            }
        }
        switch (entry.verb()) {
            case Verb.Deliver _ -> throw new IllegalArgumentException("a Deliver needs applyDelivery");
            case Verb.Append(String folder, Set<String> flags) -> {
                MessageKey key = new MessageKey(entry.position(), 0);
                putMessage(key, new Placement(entry.position(), folder, flags));
                reinstateMissing(entry).stream()
                        .filter(source -> getVersion(source) < 3 || source.bodyShown() || !isDisplaced(source))
                        .forEach(source -> applyToCopySource(entry, source, key));
            }
            case Verb.Fetch(boolean includesBody) ->
                reinstateMissing(entry).stream()
                        .filter(message ->
                                includesBody && named.size() == 1 && getVersion(message) >= 3 && isDisplaced(message))
                        .forEach(message -> gainedSeen.remove(message.key()));
            case Verb.SetFlags setFlags -> reinstateMissing(entry).forEach(m -> setFlags(entry, m, setFlags, skipped));
            case Verb.Copy(String destination) -> {
                for (Named source : reinstateMissing(entry)) {
                    Set<String> flags = isEnabled(Rule.RULE_5_COPY_FLAGS) || !isDisplaced(source)
                            ? getPlacement(source).flags()
                            : Set.of();
                    MessageKey key = new MessageKey(entry.position(), named.indexOf(source));
                    putMessage(key, new Placement(source.emailId(), destination, flags));
                    applyToCopySource(entry, source, key);
                }
            }
            case Verb.Move(String destination) -> {
                for (Named message : reinstateMissing(entry)) {
                    swapWithSpare(message, destination);
                    decideOpening(entry, message);
                    boolean isSkipped = isDisposalFolder(destination, getVersion(message))
                            && skipDeletion(entry, message, skipped, true);
                    if (!isSkipped && (isEnabled(Rule.RULE_4_MOVING) || !isDisplaced(message))) {
                        setReturnFolder(message.key(), message, destination);
                        moveMessage(message.key(), destination);
                    }
                }
            }
            case Verb.Expunge() -> {
                for (Named message : listExisting(entry)) {
                    decideOpening(entry, message);
                    boolean hasDeleted = getPlacement(message).flags().contains(DELETED);
                    removeOrKeep(
                            entry,
                            message,
                            hasDeleted || !isEnabled(Rule.RULE_7_EXPUNGING) || releaseExpungedCopy(message.key()));
                }
            }
            case Verb.Purge() -> {
                for (Named message : listExisting(entry)) {
                    decideOpening(entry, message);
                    passProtectionToSource(message.key());
                    removeOrKeep(entry, message, !isDisplaced(message) || !isEnabled(Rule.RULE_10_PURGING));
                }
            }
            case Verb.CreateFolder(String name) -> folders.add(name);
            case Verb.RenameFolder(String source, String destination) -> {
                folders.add(destination);
                listFolder(source).forEach(key -> moveMessage(key, destination));
                folders.remove(source);
            }
            case Verb.DeleteFolder(String name) -> deleteFolder(entry, name, skipped);
            case Verb.Subscribe(String name, boolean subscribed) -> {
                if (subscribed) {
                    subscriptions.add(name);
                } else {
                    subscriptions.remove(name);
                }
            }
            case Verb.DeleteMailbox() -> deleted = true;
            case Verb.Cutover cutover -> cutOver(entry.position(), cutover);
            case Verb.FollowUp(MessageKey previousNotice) -> {
                if (previousNotice != null) {
                    removeMessage(previousNotice);
                }
                addNotice(entry.position());
            }
        }
        List.copyOf(deletedLastCopies.keySet()).forEach(key -> deleteIfRedundant(entry, key));
        reinstateSurplus(entry);
        return skipped;
    }

    /** Rule 6: a kept copy is deleted after all if another message of its group remains after {@code entry}. */
    private void deleteIfRedundant(Entry entry, MessageKey key) {
        Placement placement = skippedPlacements.get(key);
        if ((placement != null || removedLastCopies.contains(key))
                && listGroup(key).stream().anyMatch(entry::namesMessage)
                && protectOtherMessage(key, deletedLastCopies.get(key))) {
            deletedLastCopies.remove(key);
            deletedEmails.add(messages.get(key).emailId());
            if (placement == null) {
                removeMessage(key);
            } else if (folders.contains(placement.folder())) {
                messages.put(key, placement);
            }
        }
    }

    private void cutOver(long position, Verb.Cutover cutover) {
        lastUndo = cutover.undo();
        Set<MessageKey> cleared = cutover.rulesVersion() >= 3 && revertedUndos.contains(lastUndo)
                ? Set.of()
                : cutover.returningMessages().keySet().stream()
                        .filter(key -> cutover.rulesVersion() < 3
                                || cutover.returningMessages().get(key).equals(returnFolders.get(key)))
                        .collect(Collectors.toSet());
        if (cutover.rulesVersion() >= 3 && isEnabled(Rule.RETURN_AFTER_CUTOVER)) {
            cutover.returningMessages().keySet().stream()
                    .sorted()
                    .filter(returnFolders::containsKey)
                    .forEach(this::addPendingReturn);
            cancelledCopies.forEach((key, copy) -> {
                if (cutover.returningMessages().containsKey(key) && lastUndo < copy.cancellingUndo()) {
                    pendingReturns.groupIds.putIfAbsent(key, copy.sourceEmailId());
                    pendingReturns.returns.putIfAbsent(key, new PendingReturns.Return(lastUndo, copy.returnFolder()));
                }
            });
        }
        List<MessageKey> openedAndMoved = cutover.openedMessages().stream()
                .filter(key -> cutover.rulesVersion() >= 3 && openedWhileDisplaced.contains(key))
                .toList();
        if (isEnabled(Rule.RULE_6_HANDLING_EXPIRES)) {
            listExpiringMarks().forEach(Set::clear);
        }
        openedBeforeForwarding.addAll(openedAndMoved);
        if (!isEnabled(Rule.RULE_4_CUTOVER_KEEPS_UNLISTED)) {
            returnFolders.clear();
        } else if (cutover.rulesVersion() == 1) {
            returnFolders
                    .keySet()
                    .removeIf(key -> !upgradedEmails.contains(messages.get(key).emailId()));
        } else if (isEnabled(Rule.RULE_4_CUTOVER_CLEARS_LISTED)) {
            returnFolders
                    .keySet()
                    .removeIf(key -> cleared.contains(key)
                            && (cutover.rulesVersion() >= 3
                                    || !upgradedEmails.contains(
                                            messages.get(key).emailId())));
        }
        spares.removeAll(cutover.liveMessages());
        originals
                .values()
                .retainAll(returnFolders.keySet().stream().map(originals::get).collect(Collectors.toSet()));
        deletedLastCopies.clear();
        groupMessagesOfCancelledVerbs.retainAll(originals.keySet());
        skippedPlacements.clear();
        removedLastCopies.clear();
        fallbacks.keySet().retainAll(cutover.liveMessages());
        surplusAbsentLive.addAll(surplus.keySet());
        surplusAbsentLive.removeAll(cutover.liveMessages());
        if (cutover.hasNotice()) {
            addNotice(position);
        }
    }

    private void addPendingReturn(MessageKey listedKey) {
        var pending = new PendingReturns.Return(lastUndo, returnFolders.get(listedKey));
        List<MessageKey> group = (isGroupCopy(listedKey) ? listGroup(listedKey) : List.of(listedKey))
                .stream().filter(messages::containsKey).toList();
        long groupId = group.stream()
                .map(pendingReturns.groupIds::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(messages.get(group.getLast()).emailId());
        pendingReturns.returns.putIfAbsent(listedKey, pending);
        for (MessageKey key : group) {
            pendingReturns.groupIds.putIfAbsent(key, groupId);
            if (!openedWhileDisplaced.contains(key)
                    && !endsReturnFolder(pending.folder(), messages.get(key).folder())) {
                pendingReturns.returns.putIfAbsent(key, pending);
            }
        }
    }

    private boolean isLastInGroup(Entry entry, MessageKey key) {
        return entry.lastInGroups().containsKey(key)
                && !pendingReturns.hasRemainingMessage(entry.lastInGroups().get(key), key)
                && !pendingReturns.hasRemainingMessage(
                        listGroup(key).stream()
                                .filter(other -> !other.equals(key) && deletedLastCopies.containsKey(other))
                                .toList(),
                        key);
    }

    private boolean isSourceWithoutCopy(Entry entry, MessageKey key) {
        return pendingReturns.returns.containsKey(key)
                && copiedWhileDisplaced.contains(key)
                && isLastInGroup(entry, key);
    }

    /** Returns whether the pending return of {@code key} has overridden its removal by {@code entry}. */
    private boolean applyPendingReturn(Entry entry, MessageKey key) {
        if (!isLastInGroup(entry, key) || !pendingReturns.mayReturn(key) || !isEnabled(Rule.RETURN_IN_REPLAY)) {
            return false;
        }
        String folder = pendingReturns.returns.remove(key).folder();
        returnFolders.remove(key);
        moveMessage(key, folders.contains(folder) ? folder : INBOX);
        removeFlag(key, SEEN);
        removeFlag(key, DELETED);
        keepMessage(entry, key);
        return true;
    }

    /** Rule 2, after each Cutover that an undo of version 3 replays. */
    void markFallbacks(Verb.Cutover cutover) {
        cutover.placedMessages().forEach((key, placement) -> {
            if (key.position() == placement.emailId()
                    && !messages.containsKey(key)
                    && !surplus.containsKey(key)
                    && !discardedEmails.contains(placement.emailId())
                    && isEnabled(Rule.RULE_2_DELETION_REINSTATES_FALLBACK)) {
                fallbacks.put(key, new Fallback(key.position(), key.position(), placement.folder()));
            }
        });
    }

    /** Rule 2, for a verb that a repair cancels and whose position has rules version {@code version}. */
    void skipCancelled(Entry entry, int version, long cancellingUndo) {
        for (Named named : entry.messages()) {
            MessageKey copyKey =
                    new MessageKey(entry.position(), entry.messages().indexOf(named));
            if (entry.verb() instanceof Verb.Copy || entry.verb() instanceof Verb.Append) {
                pendingReturns.skipCopy(entry.verb(), named, copyKey);
            }
            deletedLastCopies.remove(named.key());
            if (originals.containsKey(named.key())) {
                groupMessagesOfCancelledVerbs.add(named.key());
            }
            boolean marksCopy = (version >= 3 || upgradedEmails.contains(named.emailId()))
                    && isEnabled(Rule.RULE_2_CANCELLED_COPY_IS_FALLBACK);
            switch (entry.verb()) {
                case Verb.Expunge _, Verb.DeleteFolder _, Verb.Purge _ -> fallbacks.remove(named.key());
                case Verb.Copy(String folder)
                when marksCopy ->
                    fallbacks.put(copyKey, new Fallback(named.emailId(), named.emailId(), getFolderOrJunk(folder)));
                case Verb.Append append
                when marksCopy && named.bodyShown() ->
                    fallbacks.put(
                            copyKey, new Fallback(entry.position(), named.emailId(), getFolderOrJunk(append.folder())));
                default -> {}
            }
            if (fallbacks.containsKey(copyKey)) {
                cancelledCopies.compute(copyKey, (_, _) -> cancelledCopies.get(named.key()));
                Placement source = getPlacement(named);
                if (source != null && isDisplaced(named) && !DISPOSAL_FOLDERS.contains(source.folder())) {
                    String folder = returnFolders.getOrDefault(named.key(), source.folder());
                    cancelledCopies.putIfAbsent(copyKey, new CancelledCopy(named.emailId(), folder, cancellingUndo));
                }
            }
        }
    }

    private String getFolderOrJunk(String folder) {
        return folders.contains(folder) ? folder : "Junk";
    }

    /** Rule 4. */
    private void swapWithSpare(Named message, String destination) {
        Placement placement = getPlacement(message);
        if (placement.folder().equals(message.observedFolder())
                || message.forwardingVersion() != 0
                || isDisposalFolder(destination, getVersion(message))
                || !isEnabled(Rule.RULE_4_SWAP_WITH_SPARE)) {
            return;
        }
        spares.stream()
                .filter(key -> key.position() == placement.emailId()
                        && messages.get(key).folder().equals(destination))
                .findFirst()
                .ifPresent(key -> {
                    Set<String> flags = targetFlagsByEmail
                            .get(key.position())
                            .getOrDefault(placement.folder(), messages.get(key).flags());
                    messages.put(key, new Placement(placement.emailId(), placement.folder(), flags));
                    messages.put(message.key(), placement.withFolder(destination));
                });
    }

    /** Of the further names in rule 6, the histories use one. */
    private boolean isDisposalFolder(String destination, int version) {
        return DISPOSAL_FOLDERS.contains(destination)
                || (destination.equals("Bin") && version >= 3 && isEnabled(Rule.RULE_6_DISPOSAL_FOLDER_NAMES));
    }

    private List<Set<MessageKey>> listExpiringMarks() {
        return List.of(
                copiedWhileDisplaced,
                openedWhileDisplaced,
                openedBeforeForwarding,
                markedSeenUnderVersion1,
                gainedSeen,
                undecidedSeenTimesMs.keySet());
    }

    List<MessageKey> listFolder(String folder) {
        return messages.keySet().stream()
                .filter(key -> messages.get(key).folder().equals(folder))
                .toList();
    }

    /** Rule 2. Returns the named messages that exist afterwards. */
    private List<Named> reinstateMissing(Entry entry) {
        for (Named message : entry.messages()) {
            MessageKey key = message.key();
            boolean isIgnored = surplus.containsKey(key)
                    && entry.verb() instanceof Verb.Fetch
                    && isEnabled(Rule.RULE_2_FETCH_IGNORES_SURPLUS);
            if (!messages.containsKey(key) && !isIgnored && isEnabled(Rule.RULE_2_MISSING_MESSAGES)) {
                String folder = (surplus.remove(key) != null && isEnabled(Rule.RULE_2_SURPLUS_GOES_TO_OBSERVED_FOLDER))
                                || namedSecondMessages.contains(key)
                        ? message.observedFolder()
                        : "Junk";
                reinstateMessage(entry, key, message.emailId(), folder);
            }
        }
        return listExisting(entry);
    }

    /** The last part of rule 2. */
    private void reinstateSurplus(Entry entry) {
        for (MessageKey key : List.copyOf(surplus.keySet())) {
            if (deletedEmails.contains(key.position()) && isEnabled(Rule.RULE_2_DELETION_REINSTATES_SURPLUS)) {
                String folder = surplus.remove(key);
                if (!surplusAbsentLive.contains(key) || !isEnabled(Rule.RULE_2_REMOVED_SURPLUS_STAYS_REMOVED)) {
                    reinstateMessage(entry, key, key.position(), folder);
                }
            }
        }
        for (MessageKey key : List.copyOf(fallbacks.keySet())) {
            long originalEmailId = fallbacks.get(key).originalEmailId();
            if (getVersion(originalEmailId) >= 3 && deletedEmails.contains(originalEmailId)) {
                Fallback fallback = fallbacks.remove(key);
                reinstateMessage(entry, key, fallback.emailId(), fallback.folder());
            }
        }
        deletedEmails.clear();
    }

    private void reinstateMessage(Entry entry, MessageKey key, long emailId, String folder) {
        putMessage(key, new Placement(emailId, folder, Set.of()));
        discardedEmails.remove(emailId);
        events.put(key, new Event(entry.position(), "kept-seen"));
    }

    /** Returns the named messages that exist, after ending the marks that being named ends. */
    private List<Named> listExisting(Entry entry) {
        for (Named message : entry.messages()) {
            if (!(entry.verb() instanceof Verb.Fetch)) {
                surplus.remove(message.key());
            }
            if (getVersion(message) == 1) {
                returnFolders.remove(message.key());
            }
        }
        return entry.messages().stream()
                .filter(message -> messages.containsKey(message.key()))
                .toList();
    }

    /** Rules 3 and 6. */
    private void setFlags(Entry entry, Named message, Verb.SetFlags verb, Set<MessageKey> skipped) {
        MessageKey key = message.key();
        Set<String> added = verb.operation() == Verb.FlagOperation.REMOVE ? Set.of() : verb.flags();
        if (added.contains(DELETED)) {
            decideOpening(entry, message);
        }
        Placement before = getPlacement(message);
        boolean displaced = isDisplaced(message);
        Set<String> flags = new TreeSet<>(verb.operation() == Verb.FlagOperation.REPLACE ? Set.of() : before.flags());
        flags.removeAll(verb.flags());
        flags.addAll(added);
        messages.put(key, before.withFlags(flags));
        if (!flags.contains(SEEN)) {
            gainedSeen.remove(key);
        } else if (displaced && !before.flags().contains(SEEN) && getVersion(message) >= 2) {
            gainedSeen.add(key);
        }
        if (added.contains(DELETED)
                && skipDeletion(entry, message, skipped, !before.flags().contains(DELETED))
                && !before.flags().contains(DELETED)) {
            removeFlag(key, DELETED);
        }
        if (verb.isOpening()) {
            listGroup(key).forEach(returnFolders::remove);
        }
        if (verb.isOpening() && entry.serverVersion() >= 3) {
            openedBeforeForwarding.add(key);
            gainedSeen.remove(key);
        }
        if (displaced
                && entry.messages().size() == 1
                && !verb.split()
                && added.contains(SEEN)
                && !added.contains(DELETED)) {
            if (getVersion(message) == 1) {
                markedSeenUnderVersion1.add(key);
            } else if (verb.bodyFetched() && isEnabled(Rule.RULE_6_OPENING_AFTER_BODY_FETCH)) {
                openMessage(key);
            } else if (getVersion(message) == 2 && isEnabled(Rule.RULE_6_OPENING_BY_TIME)) {
                undecidedSeenTimesMs.putIfAbsent(key, entry.timeMs());
            }
        }
        if (displaced
                && (added.contains(FLAGGED) || added.contains(ANSWERED))
                && DISPOSAL_FOLDERS.contains(before.folder())
                && isEnabled(Rule.RULE_3_FLAGGING)) {
            moveMessage(key, message.observedFolder());
        }
    }

    /** Rule 6: {@code entry} is a move, copy or deletion of the message. */
    private void decideOpening(Entry entry, Named message) {
        Long seenTimeMs = getVersion(message) == 1 ? null : undecidedSeenTimesMs.remove(message.key());
        if (seenTimeMs != null
                && (entry.timeMs() - seenTimeMs >= 2000 || !isEnabled(Rule.RULE_6_OPENING_NEEDS_TWO_SECONDS))
                && (message.bodyShown() || !isEnabled(Rule.RULE_6_OPENING_NEEDS_SHOWN_BODY))) {
            openMessage(message.key());
        }
    }

    private void openMessage(MessageKey key) {
        gainedSeen.remove(key);
        undecidedSeenTimesMs.remove(key);
        markHandled(key, openedWhileDisplaced);
    }

    boolean isOpenedWhileDisplaced(MessageKey key) {
        return openedWhileDisplaced.contains(key);
    }

    boolean isOpenedBeforeForwarding(MessageKey key) {
        return openedWhileDisplaced.contains(key) || openedBeforeForwarding.contains(key);
    }

    boolean isCopiedWhileDisplaced(MessageKey key) {
        return copiedWhileDisplaced.contains(key);
    }

    private void markHandled(MessageKey key, Set<MessageKey> marks) {
        marks.add(key);
        if (isEnabled(Rule.RULE_4_HANDLING_ENDS_RETURN_FOLDER)) {
            returnFolders.remove(key);
        }
    }

    /** Rule 4: gives {@code key} the return folder that results from moving {@code source} to {@code destination}. */
    private void setReturnFolder(MessageKey key, Named source, String destination) {
        boolean setsNone = source.forwardingVersion() >= 2
                && !(source.forwardingVersion() >= 3
                        && (revertedUndos.contains(lastUndo)
                                || source.liveFolder().equals(source.observedFolder()))
                        && !openedBeforeForwarding.contains(source.key()))
                && isEnabled(Rule.FORWARDED_MOVE_SETS_NO_RETURN_FOLDER);
        String folder = returnFolders.getOrDefault(
                source.key(), setsNone ? null : getPlacement(source).folder());
        if (folder != null
                && getVersion(source) >= 2
                && isProtected(source)
                && !isDisposalFolder(destination, getVersion(source))
                && !endsReturnFolder(folder, destination)
                && isEnabled(Rule.RULE_4_RETURN_FOLDER)) {
            returnFolders.put(key, folder);
        } else {
            returnFolders.remove(key);
        }
    }

    private boolean endsReturnFolder(String returnFolder, String destination) {
        return destination.equals(returnFolder)
                || (destination.equals(INBOX) && isEnabled(Rule.RULE_4_INBOX_ENDS_RETURN_FOLDER));
    }

    /** Rule 5, and the marks that rule 6 reads. */
    private void applyToCopySource(Entry entry, Named source, MessageKey copyKey) {
        Placement copy = messages.get(copyKey);
        cancelledCopies.compute(copyKey, (_, _) -> cancelledCopies.get(source.key()));
        swapWithSpare(source, copy.folder());
        decideOpening(entry, source);
        if (gainedSeen.contains(source.key()) && copy.flags().contains(SEEN) && getVersion(source) >= 2) {
            gainedSeen.add(copyKey);
        }
        if (originals.containsKey(source.key())
                && !isDisposalFolder(copy.folder(), 3)
                && (entry.verb() instanceof Verb.Copy || source.bodyShown())) {
            joinGroup(copyKey, source);
        }
        if (!isDisplaced(source)) {
            return;
        }
        if (!isDisposalFolder(copy.folder(), getVersion(source))) {
            if (isEnabled(Rule.RULE_5_COPY_RETURN_FOLDER)) {
                setReturnFolder(copyKey, source, copy.folder());
            }
            if (returnFolders.containsKey(copyKey)) {
                joinGroup(copyKey, source);
            }
            markHandled(source.key(), copiedWhileDisplaced);
        }
        boolean stays = source.forwardingVersion() >= 2 && isEnabled(Rule.FORWARDED_COPY_LEAVES_SOURCE);
        if (getPlacement(source).folder().equals(copy.folder()) && !stays && isEnabled(Rule.RULE_5_COPY_SOURCE)) {
            moveMessage(source.key(), source.observedFolder());
        }
    }

    private void joinGroup(MessageKey copyKey, Named source) {
        if (getVersion(source) >= 3) {
            originals.putIfAbsent(source.key(), source.key());
            originals.put(copyKey, originals.get(source.key()));
            if (upgradedEmails.contains(source.emailId())) {
                upgradedEmails.add(messages.get(copyKey).emailId());
            }
        }
    }

    private boolean isGroupCopy(MessageKey key) {
        return !originals.getOrDefault(key, key).equals(key);
    }

    /** Returns the group of {@code key}, newest first. */
    private List<MessageKey> listGroup(MessageKey key) {
        return originals.reversed().keySet().stream()
                .filter(other -> originals.get(other).equals(originals.get(key)))
                .toList();
    }

    private boolean isProtected(Named message) {
        MessageKey key = message.key();
        boolean opened =
                openedWhileDisplaced.contains(key) || (markedSeenUnderVersion1.contains(key) && message.bodyShown());
        boolean handled = (copiedWhileDisplaced.contains(key) && isEnabled(Rule.RULE_6_COPIED_IS_HANDLED))
                || (opened && isEnabled(Rule.RULE_6_OPENED_IS_HANDLED));
        return isDisplaced(message)
                && !message.observedFolder().equals(INBOX)
                && !DISPOSAL_FOLDERS.contains(getPlacement(message).folder())
                && !handled
                && isEnabled(Rule.RULE_6_DELETING);
    }

    /** Rule 6. Returns whether the deletion skips {@code message}, and then also keeps it and adds it to {@code skipped}. */
    private boolean skipDeletion(Entry entry, Named message, Set<MessageKey> skipped, boolean isNewDeletion) {
        Placement placement = getPlacement(message)
                .withFolder(entry.verb() instanceof Verb.Move(String folder) ? folder : message.observedFolder());
        if (isNewDeletion && !entry.skipped().contains(message.key()) && isSourceWithoutCopy(entry, message.key())) {
            copiedWhileDisplaced.remove(message.key());
        }
        boolean isSkipped = skipIfProtected(entry, message, skipped);
        if (!isSkipped) {
            deletedEmails.add(message.emailId());
        } else if (deletedLastCopies.containsKey(message.key()) && message.forwardingVersion() < 2) {
            skippedPlacements.put(message.key(), placement);
        }
        return isSkipped;
    }

    private boolean skipIfProtected(Entry entry, Named message, Set<MessageKey> skipped) {
        passProtectionToSource(message.key());
        if (!isProtected(message) && !(entry.skipped().contains(message.key()) && isEnabled(Rule.RECORDED_SKIPS))) {
            return false;
        }
        skipped.add(message.key());
        keepMessage(entry, message.key());
        return true;
    }

    /** Rule 7: returns whether another message has taken over the return folder of {@code copyKey}. */
    private boolean releaseExpungedCopy(MessageKey copyKey) {
        if (!returnFolders.containsKey(copyKey) || groupMessagesOfCancelledVerbs.contains(copyKey)) {
            return false;
        }
        passProtectionToSource(copyKey);
        return !returnFolders.containsKey(copyKey);
    }

    private void passProtectionToSource(MessageKey copyKey) {
        if (!returnFolders.containsKey(copyKey) || !isGroupCopy(copyKey)) {
            return;
        }
        if (protectOtherMessage(copyKey, returnFolders.get(copyKey))) {
            returnFolders.remove(copyKey);
        } else {
            deletedLastCopies.put(copyKey, returnFolders.get(copyKey));
        }
    }

    /** Returns whether another message of the group of {@code copyKey} remains. The newest takes over {@code returnFolder}. */
    private boolean protectOtherMessage(MessageKey copyKey, String returnFolder) {
        for (MessageKey key : listGroup(copyKey)) {
            Placement other = messages.get(key);
            if (other != null
                    && !key.equals(copyKey)
                    && !other.flags().contains(DELETED)
                    && (other.folder().equals(returnFolder) || !isDisposalFolder(other.folder(), 3))) {
                copiedWhileDisplaced.remove(key);
                if (!openedWhileDisplaced.contains(key) && !endsReturnFolder(returnFolder, other.folder())) {
                    returnFolders.putIfAbsent(key, returnFolder);
                }
                return true;
            }
        }
        return false;
    }

    /** The last part of rule 6. */
    private void keepMessage(Entry entry, MessageKey key) {
        events.put(key, new Event(entry.position(), "delete-overridden"));
        if (returnFolders.containsKey(key)) {
            moveMessage(key, returnFolders.get(key));
        }
        if (getVersion(messages.get(key).emailId()) >= 2
                && gainedSeen.remove(key)
                && isEnabled(Rule.RULE_6_GAINED_SEEN_IS_REMOVED)) {
            removeFlag(key, SEEN);
        }
    }

    private void removeFlag(MessageKey key, String flag) {
        Set<String> flags = new TreeSet<>(messages.get(key).flags());
        flags.remove(flag);
        messages.put(key, messages.get(key).withFlags(flags));
    }

    private void removeMessage(MessageKey key) {
        messages.remove(key);
        returnFolders.remove(key);
        listExpiringMarks().forEach(marks -> marks.remove(key));
    }

    /** Rule 8. */
    private void deleteFolder(Entry entry, String name, Set<MessageKey> skipped) {
        for (Named message : listExisting(entry)) {
            decideOpening(entry, message);
            if (!skipIfProtected(entry, message, skipped)) {
                removeOrKeep(entry, message, true);
            }
        }
        reinstateSurplus(entry);
        for (MessageKey key : listFolder(name)) {
            if (isEnabled(Rule.RULE_8_DELETING_FOLDER)) {
                moveMessage(key, INBOX);
                events.put(key, new Event(entry.position(), "folder-deleted"));
            } else {
                removeMessage(key);
            }
        }
        folders.remove(name);
    }

    private void removeOrKeep(Entry entry, Named message, boolean remove) {
        if (!remove) {
            keepMessage(entry, message.key());
        } else if (!applyPendingReturn(entry, message.key())) {
            removeMessage(message.key());
            deletedEmails.add(message.emailId());
            return;
        }
        if (deletedLastCopies.containsKey(message.key())) {
            removedLastCopies.add(message.key());
        }
    }

    private void addNotice(long position) {
        messages.put(new MessageKey(position, 0), new Placement(position, INBOX, Set.of(NOTICE)));
    }

    private void moveMessage(MessageKey key, String folder) {
        putMessage(key, messages.get(key).withFolder(folder));
        if (endsReturnFolder(returnFolders.get(key), folder)) {
            returnFolders.remove(key);
        }
    }

    /** Rule 9. */
    private void putMessage(MessageKey key, Placement placement) {
        if (isEnabled(Rule.RULE_9_FOLDERS)) {
            folders.add(placement.folder());
        }
        messages.put(key, folders.contains(placement.folder()) ? placement : placement.withFolder(INBOX));
    }

    /** Rule 1: returns the folders that get a message. */
    Set<String> resolveFolders(List<Target> verdict) {
        Set<String> existing = new HashSet<>(folders);
        verdict.stream().filter(Target::create).forEach(target -> existing.add(target.folder()));
        return verdict.stream()
                .map(target -> existing.contains(target.folder()) ? target.folder() : INBOX)
                .collect(Collectors.toSet());
    }

    private int getVersion(Named message) {
        return getVersion(message.emailId());
    }

    private int getVersion(long emailId) {
        return upgradedEmails.contains(emailId) ? upgradedVersion : rulesVersion;
    }

    private Placement getPlacement(Named message) {
        return messages.get(message.key());
    }

    private boolean isDisplaced(Named message) {
        return !getPlacement(message).folder().equals(message.observedFolder())
                || returnFolders.containsKey(message.key());
    }

    private boolean isEnabled(Rule rule) {
        return !disabledRules.contains(rule);
    }
}
