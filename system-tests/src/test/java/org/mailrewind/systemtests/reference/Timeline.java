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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter.Target;

/** A mailbox's state on one timeline, and rules 1 to 10. */
final class Timeline {
    private static final String INBOX = "INBOX";
    private static final Set<String> DISPOSAL_FOLDERS = Set.of("Junk", "Trash");

    /** The last time that rule 2, 6, 7, 8 or 10 affected a message. */
    record Event(long position, String reason) {}

    final Map<MessageKey, Placement> messages = new TreeMap<>();
    final Set<String> folders = new TreeSet<>(Set.of(INBOX, "Junk", "Trash", "Sent", "Drafts", "Archive"));
    final Map<MessageKey, Event> events = new HashMap<>();
    final Set<Long> discardedEmails = new HashSet<>();
    boolean deleted;

    private final Set<String> subscriptions = new TreeSet<>();
    private final Set<MessageKey> copiedWhileDisplaced = new HashSet<>();
    private final Set<MessageKey> openedWhileDisplaced = new HashSet<>();
    private final Set<Rule> disabledRules;

    Timeline(Set<Rule> disabledRules) {
        this.disabledRules = disabledRules;
    }

    Contents getContents() {
        return deleted
                ? Contents.DELETED
                : new Contents(new TreeMap<>(messages), new TreeSet<>(folders), new TreeSet<>(subscriptions));
    }

    /** Rule 1. Returns the ordinal that each folder got. */
    Map<String, Integer> applyDelivery(long position, Verb.Deliver deliver, List<Target> verdict) {
        boolean isRepeat = deliver.firstEmailId() != 0;
        long emailId = isRepeat ? deliver.firstEmailId() : position;
        if (isRepeat && !(discardedEmails.contains(emailId) && isEnabled(Rule.RULE_1_REPEATS))) {
            return Map.of();
        }
        if (verdict.isEmpty()) {
            discardedEmails.add(emailId);
        } else {
            discardedEmails.remove(emailId);
        }
        verdict.stream().filter(Target::create).forEach(target -> folders.add(target.folder()));
        Map<String, Set<String>> flagsByFolder = new LinkedHashMap<>();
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
        flagsByFolder.forEach((folder, flags) -> {
            for (int ordinal = 0; !ordinals.containsKey(folder); ordinal++) {
                if (!ordinals.containsValue(ordinal)) {
                    ordinals.put(folder, ordinal);
                }
            }
            messages.put(new MessageKey(emailId, ordinals.get(folder)), new Placement(emailId, folder, flags));
        });
        return ordinals;
    }

    /** Applies any verb but {@code Deliver}. Returns the messages that rule 6 skipped. */
    Set<MessageKey> applyVerb(Entry entry) {
        List<Named> named = entry.messages();
        Set<MessageKey> skipped = new TreeSet<>();
        switch (entry.verb()) {
            case Verb.Deliver _ -> throw new IllegalArgumentException("a Deliver needs applyDelivery");
            case Verb.Append(String folder, Set<String> flags) -> {
                reinstateMissing(entry).forEach(source -> applyToCopySource(source, folder));
                putMessage(new MessageKey(entry.position(), 0), new Placement(entry.position(), folder, flags));
            }
            case Verb.Fetch() -> reinstateMissing(entry);
            case Verb.SetFlags setFlags -> reinstateMissing(entry).forEach(m -> setFlags(entry, m, setFlags, skipped));
            case Verb.Copy(String destination) -> {
                for (Named source : reinstateMissing(entry)) {
                    Set<String> flags = isEnabled(Rule.RULE_5_COPY_FLAGS) || !isDisplaced(source)
                            ? getPlacement(source).flags()
                            : Set.of();
                    putMessage(
                            new MessageKey(entry.position(), named.indexOf(source)),
                            new Placement(source.emailId(), destination, flags));
                    applyToCopySource(source, destination);
                }
            }
            case Verb.Move(String destination) -> {
                for (Named message : reinstateMissing(entry)) {
                    boolean isSkipped = DISPOSAL_FOLDERS.contains(destination) && skipDeletion(entry, message, skipped);
                    if (!isSkipped && (isEnabled(Rule.RULE_4_MOVING) || !isDisplaced(message))) {
                        moveMessage(message.key(), destination);
                    }
                }
            }
            case Verb.Expunge() -> {
                for (Named message : listExisting(entry)) {
                    boolean hasDeleted = getPlacement(message).flags().contains(DELETED);
                    removeOrKeep(entry, message, hasDeleted || !isEnabled(Rule.RULE_7_EXPUNGING));
                }
            }
            case Verb.Purge() -> {
                for (Named message : listExisting(entry)) {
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
            case Verb.Cutover(long _, boolean hasNotice) -> {
                if (isEnabled(Rule.RULE_6_HANDLING_EXPIRES)) {
                    copiedWhileDisplaced.clear();
                    openedWhileDisplaced.clear();
                }
                if (hasNotice) {
                    addNotice(entry.position());
                }
            }
            case Verb.FollowUp(MessageKey previousNotice) -> {
                if (previousNotice != null) {
                    messages.remove(previousNotice);
                }
                addNotice(entry.position());
            }
        }
        return skipped;
    }

    List<MessageKey> listFolder(String folder) {
        return messages.keySet().stream()
                .filter(key -> messages.get(key).folder().equals(folder))
                .toList();
    }

    /** Rule 2. Returns the named messages that exist afterwards. */
    private List<Named> reinstateMissing(Entry entry) {
        for (Named message : entry.messages()) {
            if (!messages.containsKey(message.key()) && isEnabled(Rule.RULE_2_MISSING_MESSAGES)) {
                messages.put(message.key(), new Placement(message.emailId(), "Junk", Set.of()));
                discardedEmails.remove(message.emailId());
                events.put(message.key(), new Event(entry.position(), "kept-seen"));
            }
        }
        return listExisting(entry);
    }

    private List<Named> listExisting(Entry entry) {
        return entry.messages().stream()
                .filter(message -> messages.containsKey(message.key()))
                .toList();
    }

    /** Rules 3 and 6. */
    private void setFlags(Entry entry, Named message, Verb.SetFlags verb, Set<MessageKey> skipped) {
        Placement before = getPlacement(message);
        boolean displaced = isDisplaced(message);
        Set<String> added = verb.operation() == Verb.FlagOperation.REMOVE ? Set.of() : verb.flags();
        Set<String> flags = new TreeSet<>(verb.operation() == Verb.FlagOperation.REPLACE ? Set.of() : before.flags());
        flags.removeAll(verb.flags());
        flags.addAll(added);
        if (added.contains(DELETED)
                && skipDeletion(entry, message, skipped)
                && !before.flags().contains(DELETED)) {
            flags.remove(DELETED);
        }
        messages.put(message.key(), before.withFlags(flags));
        if (displaced && entry.messages().size() == 1 && added.contains(SEEN) && !added.contains(DELETED)) {
            openedWhileDisplaced.add(message.key());
        }
        if (displaced
                && (added.contains(FLAGGED) || added.contains(ANSWERED))
                && DISPOSAL_FOLDERS.contains(before.folder())
                && isEnabled(Rule.RULE_3_FLAGGING)) {
            moveMessage(message.key(), message.observedFolder());
        }
    }

    /** Rule 5, and the mark that rule 6 reads. */
    private void applyToCopySource(Named source, String destination) {
        if (!isDisplaced(source)) {
            return;
        }
        if (!DISPOSAL_FOLDERS.contains(destination)) {
            copiedWhileDisplaced.add(source.key());
        }
        if (getPlacement(source).folder().equals(destination) && isEnabled(Rule.RULE_5_COPY_SOURCE)) {
            moveMessage(source.key(), source.observedFolder());
        }
    }

    /** Rule 6. Returns whether the deletion skips {@code message}, and then also adds it to {@code skipped}. */
    private boolean skipDeletion(Entry entry, Named message, Set<MessageKey> skipped) {
        MessageKey key = message.key();
        boolean handled = (copiedWhileDisplaced.contains(key) && isEnabled(Rule.RULE_6_COPIED_IS_HANDLED))
                || (openedWhileDisplaced.contains(key)
                        && message.bodyShown()
                        && isEnabled(Rule.RULE_6_OPENED_IS_HANDLED));
        boolean isProtected = isDisplaced(message)
                && !message.observedFolder().equals(INBOX)
                && !DISPOSAL_FOLDERS.contains(getPlacement(message).folder())
                && !handled
                && isEnabled(Rule.RULE_6_DELETING);
        if (!isProtected && !(entry.skipped().contains(key) && isEnabled(Rule.RECORDED_SKIPS))) {
            return false;
        }
        skipped.add(key);
        events.put(key, new Event(entry.position(), "delete-overridden"));
        return true;
    }

    /** Rule 8. */
    private void deleteFolder(Entry entry, String name, Set<MessageKey> skipped) {
        for (Named message : listExisting(entry)) {
            if (!skipDeletion(entry, message, skipped)) {
                messages.remove(message.key());
            }
        }
        for (MessageKey key : listFolder(name)) {
            if (isEnabled(Rule.RULE_8_DELETING_FOLDER)) {
                moveMessage(key, INBOX);
                events.put(key, new Event(entry.position(), "folder-deleted"));
            } else {
                messages.remove(key);
            }
        }
        folders.remove(name);
    }

    private void removeOrKeep(Entry entry, Named message, boolean remove) {
        if (remove) {
            messages.remove(message.key());
        } else {
            events.put(message.key(), new Event(entry.position(), "delete-overridden"));
        }
    }

    private void addNotice(long position) {
        messages.put(new MessageKey(position, 0), new Placement(position, INBOX, Set.of(NOTICE)));
    }

    private void moveMessage(MessageKey key, String folder) {
        putMessage(key, messages.get(key).withFolder(folder));
    }

    /** Rule 9. */
    private void putMessage(MessageKey key, Placement placement) {
        if (isEnabled(Rule.RULE_9_FOLDERS)) {
            folders.add(placement.folder());
        }
        messages.put(key, folders.contains(placement.folder()) ? placement : placement.withFolder(INBOX));
    }

    private Placement getPlacement(Named message) {
        return messages.get(message.key());
    }

    private boolean isDisplaced(Named message) {
        return !getPlacement(message).folder().equals(message.observedFolder());
    }

    private boolean isEnabled(Rule rule) {
        return !disabledRules.contains(rule);
    }
}
