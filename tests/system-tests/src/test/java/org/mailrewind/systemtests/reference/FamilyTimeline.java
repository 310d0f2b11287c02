package org.mailrewind.systemtests.reference;

import static org.mailrewind.systemtests.reference.Placement.DELETED;
import static org.mailrewind.systemtests.reference.Placement.SEEN;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Entry.Named;

/** One family's state on one timeline, and the rules that return its messages (9 and 12). */
final class FamilyTimeline {
    static final String KEPT_SEEN = "kept-seen";
    static final String DELETE_OVERRIDDEN = "delete-overridden";
    static final String FOLDER_DELETED = "folder-deleted";

    /**
     * The last time that a rule gave a message a reason for its change record.
     *
     * @param mayPrecedeStart both timelines have been equal since, so the server's replay may start later
     */
    record Event(long position, String reason, boolean mayPrecedeStart) {}

    final NavigableMap<MessageKey, Placement> messages;
    final Map<MessageKey, Placement> savedImages = new TreeMap<>();

    /** The images whose messages an earlier cutover removed live. */
    final Set<MessageKey> removedImageKeys = new HashSet<>();

    final Map<MessageKey, Event> events = new HashMap<>();
    final Emails emails;

    @Nullable
    Guard guard;

    /** The message that rule 9 last sent home. */
    @Nullable
    MessageKey returnedKey;

    /** The position of the verb that is being applied. */
    long position;

    private final long familyId;
    private final Set<Rule> disabledRules;
    private Map.@Nullable Entry<MessageKey, Placement> lastRemoved;

    FamilyTimeline(long familyId, Family initial, Emails emails, Set<Rule> disabledRules) {
        this.familyId = familyId;
        this.emails = emails;
        this.disabledRules = disabledRules;
        messages = new TreeMap<>(initial.messages());
        guard = initial.guard();
    }

    /** The result shares {@link #messages}. */
    Family getState() {
        return new Family(messages, guard);
    }

    boolean isEnabled(Rule rule) {
        return !disabledRules.contains(rule);
    }

    boolean includesEmail(long emailId) {
        return emails.getFamilyId(emailId) == familyId;
    }

    boolean hasBytes(long emailId) {
        return messages.values().stream().anyMatch(message -> emails.haveEqualBytes(message.emailId(), emailId));
    }

    /** Returns whether the family has no message, and its return has the bytes of {@code emailId}. */
    boolean awaitsReturn(long emailId) {
        return messages.isEmpty()
                && guard != null
                && lastRemoved != null
                && emails.haveEqualBytes(lastRemoved.getValue().emailId(), emailId);
    }

    List<Named> listNamedMessages(Entry entry) {
        return entry.messages().stream()
                .filter(named -> includesEmail(named.emailId()))
                .filter(named ->
                        !(entry.verb() instanceof Verb.Append && entry.skipped().contains(named.key())))
                .toList();
    }

    void recordEvent(MessageKey key, String reason) {
        events.put(key, new Event(position, reason, false));
    }

    void putMessage(MessageKey key, Placement message, String reason) {
        messages.put(key, message);
        recordEvent(key, reason);
    }

    void removeMessage(MessageKey key) {
        lastRemoved = Map.entry(key, messages.remove(key));
    }

    void startGuardIfAbsent(Placement message, boolean isFromForwarding) {
        if (guard == null) {
            guard = new Guard(message.folder(), message.hasFlag(SEEN), isFromForwarding);
        }
    }

    /** Rule 9. */
    void returnMessage() {
        if (guard == null || getState().hasKeptMessage()) {
            return;
        }
        String home = guard.getHome();
        Map.Entry<MessageKey, Placement> candidate = messages.keySet().stream()
                .min(MessageKey.preferMatching(key -> messages.get(key).folder().equals(home)))
                .map(key -> Map.entry(key, messages.get(key)))
                .orElse(lastRemoved);
        restoreSavedImages();
        if (candidate != null && !getState().hasKeptMessage()) {
            Placement message = candidate.getValue().withFolder(home).withoutFlag(DELETED);
            returnedKey = candidate.getKey();
            putMessage(returnedKey, guard.hadSeenFlag() ? message : message.withoutFlag(SEEN), DELETE_OVERRIDDEN);
        }
    }

    /** Rule 12. */
    void restoreSavedImages() {
        savedImages.forEach((key, image) -> {
            if (!getState().isKept(key)) {
                putMessage(key, image, DELETE_OVERRIDDEN);
            }
        });
    }
}
