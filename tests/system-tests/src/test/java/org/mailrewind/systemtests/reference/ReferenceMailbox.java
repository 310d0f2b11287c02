package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.History.Replayed;
import org.mailrewind.systemtests.reference.RepairsInForce.AppliedRepair;

/** One mailbox: the verbs that each request logs, its live contents, and what each undo must do to it. */
public final class ReferenceMailbox {
    private final ToLongFunction<Verb> positionSource;
    private final Set<Rule> disabledRules;
    private final boolean startsSubscribed;
    private final History history;
    private final List<AppliedRepair> committedRepairs = new ArrayList<>();
    private final Set<MessageKey> metadataShown = new HashSet<>();
    private final Set<MessageKey> bodyShown = new HashSet<>();
    private final Set<MessageKey> copiedByForwarding = new HashSet<>();
    private final Map<Long, MessageKey> followUpNotices = new HashMap<>();
    private Plan plan;

    /** A deleted mailbox retains its contents, and no cutover changes them. */
    private Contents storedContents;

    /**
     * @param positionSource gives the position of each new verb, in ascending order
     * @param startsSubscribed false for a mailbox that release 0.1.0 created
     */
    public ReferenceMailbox(ToLongFunction<Verb> positionSource, Set<Rule> disabledRules, boolean startsSubscribed) {
        this.positionSource = positionSource;
        this.disabledRules = disabledRules;
        this.startsSubscribed = startsSubscribed;
        history = new History(disabledRules);
        plan = new Plan(disabledRules, startsSubscribed);
        storedContents = collectContents(plan, Map.of());
    }

    public Contents getContents() {
        return isDeleted() ? Contents.DELETED : storedContents;
    }

    public List<Entry> getHistory() {
        return history.getEntries();
    }

    public @Nullable Placement findMessage(MessageKey key) {
        return getContents().messages().get(key);
    }

    public boolean hasFolder(String name) {
        return plan.folders.contains(name);
    }

    public boolean isDeleted() {
        return plan.isMailboxDeleted;
    }

    /** Returns whether every verdict on the delivered email was discard. */
    public boolean isDiscarded(long emailId) {
        return !plan.isFiled(emailId);
    }

    /** Returns the first email with the bytes of {@code emailId}. */
    public long getContentId(long emailId) {
        return history.emails.getContentId(emailId);
    }

    /** Returns the most folders that any timeline's verdict has given the email, and at least 1. */
    public int getMaxTargetCount(long emailId) {
        return history.getMaxTargetCount(emailId);
    }

    public boolean isSeen(MessageKey key) {
        return getHistory().stream().anyMatch(entry -> entry.client() != null && entry.namesOrCreatesMessage(key));
    }

    public boolean isBodyShown(MessageKey key) {
        return bodyShown.contains(key);
    }

    /** Returns whether a forwarded {@code \Deleted} would complete a move. */
    public boolean isCopiedAndHasOtherMessage(MessageKey key, boolean isCopiedBySession) {
        long emailId = findMessage(key).emailId();
        return (isCopiedBySession || copiedByForwarding.contains(key))
                && storedContents.messages().values().stream()
                                .filter(message -> message.emailId() == emailId)
                                .count()
                        > 1;
    }

    /** Refers to a live message, as found by a client in {@code observedFolder}. */
    public Named nameMessage(MessageKey key, String observedFolder, boolean isForwarded) {
        return new Named(key, findMessage(key).emailId(), observedFolder, isForwarded);
    }

    public Named nameMessage(MessageKey key) {
        return nameMessage(key, findMessage(key).folder(), false);
    }

    /**
     * Logs a delivery, or a repeat if {@code firstEmailId} is nonzero, and returns the email's id.
     *
     * @param content stands for the email's bytes
     */
    public long deliverEmail(
            long firstEmailId, EmailBytes content, Filter.Header header, long filterVersion, Filter filter) {
        Entry entry = createEntry(null, 0, plan.createDelivery(firstEmailId, header, filterVersion, filter), List.of());
        history.emails.addEmail(entry.getEmailId(), content);
        return applyLive(entry).getEmailId();
    }

    /** Logs an {@code Append}, and returns the email's id. {@code sources} has at most one element. */
    public long appendEmail(String client, Verb.Append verb, EmailBytes content, List<Named> sources) {
        Set<MessageKey> unshownKeys = sources.stream()
                .map(Named::key)
                .filter(key -> !isBodyShown(key))
                .collect(Collectors.toSet());
        Entry entry = new Entry(positionSource.applyAsLong(verb), client, 0, verb, sources, unshownKeys);
        history.emails.addEmail(entry.position(), content);
        sources.stream()
                .filter(source -> isBodyShown(source.key()))
                .forEach(source -> history.linkEmails(source.emailId(), entry.position()));
        return applyLive(entry).position();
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
        return logClientVerb(client, verb, messages, Set.of());
    }

    public Entry logClientVerb(String client, Verb verb, List<Named> messages, Set<MessageKey> skipped) {
        if (verb instanceof Verb.Copy(String destination) && !Folders.DISPOSAL.contains(destination)) {
            messages.stream()
                    .filter(named -> !named.observedFolder()
                            .equals(findMessage(named.key()).folder()))
                    .forEach(named -> copiedByForwarding.add(named.key()));
        }
        return applyLive(new Entry(positionSource.applyAsLong(verb), client, 0, verb, messages, skipped));
    }

    public Entry logOperatorVerb(long operationId, Verb verb, List<Named> messages) {
        return applyLive(createEntry(null, operationId, verb, messages));
    }

    /** Returns the messages that the last verb returned (rule 9). */
    public Set<MessageKey> getReturnedMessages() {
        return history.getReturnedMessages();
    }

    /** Replaces the undo's follow-up notice, and returns the new one's email id. */
    public long logFollowUp(long undo) {
        MessageKey previousKey = followUpNotices.get(undo);
        Placement previous = previousKey == null ? null : findMessage(previousKey);
        MessageKey key = new MessageKey(
                logOperatorVerb(0, new Verb.FollowUp(previous == null ? null : previousKey), List.of())
                        .position(),
                0);
        followUpNotices.put(undo, key);
        Set<String> userFlags = new TreeSet<>(previous == null ? Set.of() : previous.flags());
        userFlags.removeAll(Set.of(Placement.SEEN, Placement.DELETED, Placement.NOTICE));
        if (!userFlags.isEmpty()) {
            logClientVerb("", new Verb.SetFlags(Verb.FlagOperation.ADD, userFlags, false), List.of(nameMessage(key)));
        }
        return key.position();
    }

    public Outcome previewUndo(Repair repair) {
        return compareWithLive(repair, replayHistory(repair));
    }

    public Outcome cutOver(Repair repair) {
        Replayed repaired = replayHistory(repair);
        Outcome outcome = compareWithLive(repair, repaired);
        outcome.changes().forEach((key, change) -> {
            if (change.from() == null) {
                metadataShown.remove(key);
                bodyShown.remove(key);
            }
        });
        copiedByForwarding.clear();
        if (repaired.plan().isMailboxDeleted) {
            plan.isMailboxDeleted = true;
        } else {
            repaired.plan().replaceLivePlan(plan, repair.undo());
            plan = repaired.plan();
        }
        Entry entry = createEntry(null, 0, new Verb.Cutover(outcome.needsNotice()), List.of());
        applyEntry(entry, isDeleted() ? history.getLiveFamilies() : repaired.families());
        committedRepairs.add(new AppliedRepair(repair, entry.position()));
        return outcome;
    }

    /** Returns the verbs that no committed repair in force cancels. */
    public List<Entry> listEffectiveVerbs() {
        RepairsInForce repairs = new RepairsInForce(committedRepairs, disabledRules);
        return getHistory().stream()
                .filter(entry -> !repairs.isCancelled(entry))
                .toList();
    }

    private Entry createEntry(@Nullable String client, long operationId, Verb verb, List<Named> messages) {
        return new Entry(positionSource.applyAsLong(verb), client, operationId, verb, messages, Set.of());
    }

    private Entry applyLive(Entry entry) {
        applyEntry(entry, history.getLiveFamilies());
        return entry;
    }

    private void applyEntry(Entry entry, Map<Long, Family> families) {
        history.appendEntry(entry, plan.applyVerb(entry, null), families);
        storedContents = collectContents(plan, history.getLiveFamilies());
        for (Set<MessageKey> shown : List.of(metadataShown, bodyShown)) {
            shown.retainAll(storedContents.messages().keySet());
            if (!disabledRules.contains(Rule.RETURNED_MESSAGE_IS_UNSHOWN)) {
                shown.removeAll(getReturnedMessages());
            }
        }
    }

    private Replayed replayHistory(Repair newRepair) {
        List<AppliedRepair> repairs = new ArrayList<>(committedRepairs);
        repairs.add(new AppliedRepair(newRepair, Long.MAX_VALUE));
        return history.replayAll(new Plan(disabledRules, startsSubscribed), new RepairsInForce(repairs, disabledRules));
    }

    private Outcome compareWithLive(Repair repair, Replayed repaired) {
        boolean endsDeleted = repaired.plan().isMailboxDeleted;
        Contents after = endsDeleted ? Contents.DELETED : collectContents(repaired.plan(), repaired.families());
        Contents before = isDeleted() && !endsDeleted ? storedContents.subtract(after) : getContents();
        return Outcome.compareContents(before, after, repair, history, repaired.events());
    }

    private static Contents collectContents(Plan plan, Map<Long, Family> families) {
        Map<MessageKey, Placement> messages = new TreeMap<>();
        families.values().forEach(family -> messages.putAll(family.messages()));
        return new Contents(messages, new TreeSet<>(plan.folders), new TreeSet<>(plan.subscriptions));
    }
}
