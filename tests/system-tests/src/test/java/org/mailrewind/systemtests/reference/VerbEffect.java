package org.mailrewind.systemtests.reference;

import static org.mailrewind.systemtests.reference.FamilyTimeline.DELETE_OVERRIDDEN;
import static org.mailrewind.systemtests.reference.Folders.DISPOSAL;
import static org.mailrewind.systemtests.reference.Folders.INBOX;
import static org.mailrewind.systemtests.reference.Folders.JUNK;
import static org.mailrewind.systemtests.reference.Placement.DELETED;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Entry.Named;

/**
 * Rules 4 to 6: one verb's effect on one family, live or in replay.
 *
 * @param live the live family before the verb
 */
record VerbEffect(FamilyTimeline timeline, Entry entry, PlanStep step, Family live) {
    void applyLive() {
        apply();
        boolean mayReturn = timeline.listNamedMessages(entry).stream()
                .anyMatch(named -> entry.verb().isRemoval() || named.isForwarded());
        if (mayReturn && timeline.isEnabled(Rule.RETURN_LIVE)) {
            timeline.returnMessage();
        }
    }

    void apply() {
        List<Named> named = new ArrayList<>(timeline.listNamedMessages(entry));
        for (Named item : named) {
            if (!timeline.messages.containsKey(item.key())) {
                supplyMissingMessage(item);
            }
        }
        named.removeIf(item -> !timeline.messages.containsKey(item.key()));
        GuardEnd guardEnd = new GuardEnd(timeline, entry, named, live);
        named.forEach(this::applyToMessage);
        createMessages();
        if (guardEnd.isReached()) {
            timeline.guard = null;
        }
        switch (entry.verb()) {
            case Verb.RenameFolder(String source, String destination) -> moveFolderContents(source, destination);
            case Verb.DeleteFolder(String name) -> moveFolderContents(name, null);
            case Verb.FollowUp(MessageKey previous)
            when previous != null && timeline.includesEmail(previous.position()) -> {
                timeline.messages.remove(previous);
                timeline.savedImages.remove(previous);
                timeline.guard = timeline.messages.isEmpty() ? null : timeline.guard;
            }
            default -> {}
        }
    }

    private void createMessages() {
        long emailId = entry.getEmailId();
        if (!timeline.includesEmail(emailId)) {
            return;
        }
        MessageKey key = new MessageKey(emailId, 0);
        switch (entry.verb()) {
            case Verb.Deliver _ -> {
                if (timeline.messages.values().stream().noneMatch(message -> message.emailId() == emailId)) {
                    timeline.messages.putAll(step.deliveredMessages());
                }
            }
            case Verb.Append(String folder, Set<String> flags) ->
                addMessage(key, new Placement(emailId, folder, flags));
            default -> timeline.messages.put(key, new Placement(emailId, INBOX, Set.of(Placement.NOTICE)));
        }
    }

    /** Rule 4. */
    private void applyToMessage(Named item) {
        MessageKey key = item.key();
        Placement message = timeline.messages.get(key);
        boolean isSkipped = entry.skipped().contains(key) && timeline.isEnabled(Rule.RECORDED_SKIP);
        if (!isSkipped) {
            timeline.savedImages.computeIfPresent(key, (_, image) -> dropsImage(item, image) ? null : image);
        }
        if (item.isForwarded()
                && entry.verb().isDeletion()
                && message.isKept()
                && timeline.isEnabled(Rule.GUARD_AT_FORWARDED_DELETION)) {
            timeline.startGuardIfAbsent(message, true);
        }
        switch (entry.verb()) {
            case Verb.SetFlags setFlags -> setFlags(item, message, setFlags, isSkipped);
            case Verb.Move(String destination) -> transferMessage(key, key, destination);
            case Verb.Copy(String destination) ->
                transferMessage(
                        key, new MessageKey(entry.position(), entry.messages().indexOf(item)), destination);
            case Verb.Expunge _
            when !message.hasFlag(DELETED) && timeline.isEnabled(Rule.EXPUNGE_NEEDS_FLAG) ->
                timeline.recordEvent(key, DELETE_OVERRIDDEN);
            case Verb.Purge _
            when !message.folder().equals(item.observedFolder()) && timeline.isEnabled(Rule.PURGE_NEEDS_FOLDER) ->
                timeline.recordEvent(key, DELETE_OVERRIDDEN);
            case Verb.Expunge _, Verb.Purge _, Verb.DeleteFolder _ -> {
                timeline.removeMessage(key);
                transferImage(item);
            }
            default -> {}
        }
    }

    /** Rule 12: completes a move by COPY or APPEND to a disposal folder. */
    private void transferImage(Named removed) {
        Placement image = timeline.savedImages.get(removed.key());
        if (image == null || !timeline.isEnabled(Rule.IMAGE_FOLLOWS_COPY)) {
            return;
        }
        streamEqualMessages(removed.emailId())
                .filter(key -> key.compareTo(removed.key()) > 0
                        && DISPOSAL.contains(timeline.messages.get(key).folder())
                        && !timeline.savedImages.containsKey(key)
                        && entry.messages().stream()
                                .noneMatch(item -> item.key().equals(key)))
                .max(MessageKey::compareTo)
                .ifPresent(key -> {
                    timeline.savedImages.remove(removed.key());
                    timeline.savedImages.put(
                            key, new Placement(timeline.messages.get(key).emailId(), image.folder(), image.flags()));
                    if (timeline.removedImageKeys.remove(removed.key())) {
                        timeline.removedImageKeys.add(key);
                    }
                });
    }

    /** Rule 12. */
    private boolean dropsImage(Named item, Placement image) {
        Verb verb = entry.verb();
        if (verb.isOpening()
                || (verb instanceof Verb.Transfer transfer && !DISPOSAL.contains(transfer.destination()))) {
            return true;
        }
        return verb.isDeletion()
                && !(verb instanceof Verb.Expunge)
                && ((item.isForwarded() && verb instanceof Verb.SetFlags)
                        || item.observedFolder().equals(image.folder())
                        || (item.observedFolder().equals(INBOX) && !timeline.removedImageKeys.contains(item.key())));
    }

    private void setFlags(Named item, Placement message, Verb.SetFlags verb, boolean isSkipped) {
        Placement result = message.withFlags(verb.applyTo(message.flags()));
        if (isSkipped) {
            result = message.hasFlag(DELETED) ? result : result.withoutFlag(DELETED);
            timeline.recordEvent(item.key(), DELETE_OVERRIDDEN);
        }
        if ((verb.addsFlag(Placement.FLAGGED) || verb.addsFlag(Placement.ANSWERED))
                && DISPOSAL.contains(message.folder())
                && timeline.isEnabled(Rule.FLAGGING_MOVES)) {
            result = result.withFolder(step.getFolderOrDefault(item.observedFolder(), INBOX));
        }
        timeline.messages.put(item.key(), result);
    }

    private void transferMessage(MessageKey sourceKey, MessageKey resultKey, String destination) {
        Placement result = timeline.messages.get(sourceKey).withFolder(destination);
        boolean clearsDeleted =
                !live.messages().get(sourceKey).hasFlag(DELETED) && timeline.isEnabled(Rule.TRANSFER_CLEARS_DELETED);
        timeline.messages.put(resultKey, clearsDeleted ? result.withoutFlag(DELETED) : result);
    }

    /** @param destination null if {@code source} is deleted */
    private void moveFolderContents(String source, @Nullable String destination) {
        timeline.messages.forEach((key, message) -> {
            if (destination == null && message.folder().equals(source)) {
                timeline.recordEvent(key, FamilyTimeline.FOLDER_DELETED);
            }
        });
        String folder = destination == null ? INBOX : destination;
        for (Map<MessageKey, Placement> messages : List.of(timeline.messages, timeline.savedImages)) {
            messages.replaceAll((_, message) -> message.folder().equals(source) ? message.withFolder(folder) : message);
        }
        if (timeline.guard != null && source.equals(timeline.guard.folder())) {
            timeline.guard = timeline.guard.withFolder(destination);
        }
    }

    /** Rule 5. */
    private void supplyMissingMessage(Named item) {
        Map<MessageKey, Placement> messages = timeline.messages;
        if (entry.verb().isRemoval()
                || (entry.verb() instanceof Verb.Fetch
                        && (timeline.hasBytes(item.emailId()) || timeline.awaitsReturn(item.emailId())))) {
            return;
        }
        if (!timeline.hasBytes(item.emailId())) {
            timeline.returnMessage();
        }
        boolean hasBytes = timeline.hasBytes(item.emailId());
        if (!messages.isEmpty() && !hasBytes) {
            if (!timeline.isEnabled(Rule.OTHER_BYTES_ARE_REINSTATED)) {
                return;
            }
            timeline.getState().getKeptFolders().forEach((key, folder) -> {
                if (!folder.equals(live.getKeptFolders().get(key))
                        && timeline.isEnabled(Rule.OTHER_BYTES_SAVE_IMAGES)) {
                    timeline.savedImages.put(key, messages.get(key));
                }
            });
        }
        MessageKey unmatchedKey = findUnmatchedMessage(item.emailId(), item.observedFolder());
        if (unmatchedKey != null && timeline.isEnabled(Rule.SUBSTITUTION)) {
            for (Map<MessageKey, Placement> images : List.of(messages, timeline.savedImages)) {
                Placement image = images.remove(unmatchedKey);
                if (image != null) {
                    images.put(item.key(), new Placement(item.emailId(), image.folder(), image.flags()));
                }
            }
            if (timeline.removedImageKeys.remove(unmatchedKey)) {
                timeline.removedImageKeys.add(item.key());
            }
        } else if (timeline.isEnabled(Rule.REINSTATEMENT)) {
            String folder = hasBytes ? step.getFolderOrDefault(item.observedFolder(), JUNK) : JUNK;
            Set<String> flags = new TreeSet<>(
                    live.messages().get(item.key()).withoutFlag(DELETED).flags());
            flags.removeIf(flag -> !timeline.isEnabled(Rule.REINSTATEMENT_KEEPS_FLAGS)
                    || streamEqualMessages(item.emailId())
                            .noneMatch(key -> messages.get(key).hasFlag(flag)));
            timeline.putMessage(item.key(), new Placement(item.emailId(), folder, flags), FamilyTimeline.KEPT_SEEN);
        }
        Placement supplied = messages.get(item.key());
        Placement liveMessage = live.messages().get(item.key());
        if (supplied != null && liveMessage != null && liveMessage.hasFlag(Placement.NOTICE)) {
            Set<String> flags = new TreeSet<>(supplied.flags());
            flags.add(Placement.NOTICE);
            messages.put(item.key(), supplied.withFlags(flags));
        }
    }

    /** Rule 6. */
    private void addMessage(MessageKey key, Placement message) {
        Set<String> flags = new TreeSet<>(message.flags());
        MessageKey unmatchedKey = findUnmatchedMessage(message.emailId(), message.folder());
        if (unmatchedKey != null && timeline.isEnabled(Rule.REPLACEMENT)) {
            flags.addAll(
                    timeline.messages.remove(unmatchedKey).withoutFlag(DELETED).flags());
            timeline.savedImages.remove(unmatchedKey);
        }
        timeline.messages.put(key, message.withFlags(flags));
    }

    private @Nullable MessageKey findUnmatchedMessage(long emailId, String preferredFolder) {
        return streamEqualMessages(emailId)
                .filter(key -> !live.messages().containsKey(key))
                .min(MessageKey.preferMatching(
                        key -> timeline.messages.get(key).folder().equals(preferredFolder)))
                .orElse(null);
    }

    private Stream<MessageKey> streamEqualMessages(long emailId) {
        return timeline.messages.keySet().stream()
                .filter(key -> timeline.emails.haveEqualBytes(
                        timeline.messages.get(key).emailId(), emailId));
    }
}
