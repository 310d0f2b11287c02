package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.mailrewind.model.EmailId;
import org.mailrewind.systemtests.reference.EmailBytes;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.ReferenceMailbox;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Verb;
import org.mailrewind.systemtests.undo.CycleUser.Write;
import org.mailrewind.systemtests.undo.ImapUser.Message;

/**
 * Feeds a {@link CycleUser}'s acknowledged actions to the reference model. The server's history supplies only what a
 * client cannot know: where the cutover and each filter activation fell among them, and which responses showed a message.
 */
final class CycleModel {
    private record UniqueEmail(int number) implements EmailBytes {}

    private static final String CLIENT = "127.0.0.1";
    private static final Pattern FILTER_VERSION = Pattern.compile("filter version (\\d+)");
    private static final Pattern UNDO = Pattern.compile("undo u(\\d+)");

    final CycleUser user;

    private final Set<Long> loggedEmailIds = new HashSet<>();
    private final ReferenceMailbox model;
    private final Set<String> retiredUids = new HashSet<>();

    /** The emails that had \Deleted before the last cutover. No retired UID expunges any other. */
    private final Set<Long> markedEmailIds = new HashSet<>();

    private long position;

    private int forwardedWriteCount;

    CycleModel(CycleUser user) {
        this.user = user;
        model = new ReferenceMailbox(_ -> position, Set.of(), true);
    }

    /** Returns the position of the last verb that the model has. */
    long getPosition() {
        return position;
    }

    int getForwardedWriteCount() {
        return forwardedWriteCount;
    }

    /** Applies the verbs of {@code history} that are new, and requires that they are all of the user's actions. */
    void catchUp(JsonNode history, Map<Long, Filter> filtersByVersion, Map<Long, Repair> repairsByUndo) {
        for (JsonNode entry : history) {
            if (entry.required("position").asLong() > position) {
                position = entry.required("position").asLong();
                applyEntry(entry, filtersByVersion, repairsByUndo);
            }
        }
        assertThat(user.writes).as("acknowledged writes without a verb").noneMatch(this::requiresVerb);
        user.writes.clear();
        assertThat(loggedEmailIds).isEqualTo(user.deliveredCategories.keySet());
    }

    void checkMessages(List<Message> actual) {
        assertThat(actual)
                .as("the messages of %s", user.address)
                .map(message ->
                        new Placement(message.emailId(), message.folder(), Placement.normalizeFlags(message.flags())))
                .containsExactlyInAnyOrderElementsOf(
                        model.getContents().messages().values());
    }

    private void applyEntry(JsonNode entry, Map<Long, Filter> filtersByVersion, Map<Long, Repair> repairsByUndo) {
        String verbName = entry.required("verb").asText();
        String description = entry.required("description").asText();
        List<MessageKey> keys = entry.required("email_ids")
                .valueStream()
                .map(id -> new MessageKey(EmailId.parse(id.asText()).value(), 0))
                .toList();
        switch (verbName) {
            case "Deliver" -> {
                long emailId = keys.getFirst().position();
                long version = Long.parseLong(ImapUser.findGroup(FILTER_VERSION, description));
                assertThat(user.deliveredCategories).containsKey(emailId);
                model.deliverEmail(
                        loggedEmailIds.add(emailId) ? 0 : emailId,
                        new UniqueEmail(Math.toIntExact(emailId)),
                        new Filter.Header(user.deliveredCategories.get(emailId), 0),
                        version,
                        filtersByVersion.get(version));
            }
            case "Fetch" -> model.showMessages(CLIENT, keys, description.startsWith("body"));
            case "Cutover" -> {
                markedEmailIds.clear();
                model.getContents().messages().values().stream()
                        .filter(message -> message.flags().contains(Placement.DELETED))
                        .forEach(message -> markedEmailIds.add(message.emailId()));
                model.cutOver(repairsByUndo.get(Long.valueOf(ImapUser.findGroup(UNDO, description))));
            }
            case "FollowUp" -> model.logFollowUp(Long.parseLong(ImapUser.findGroup(UNDO, description)));
            default -> applyNextWrite(verbName, keys.getFirst());
        }
    }

    private void applyNextWrite(String verbName, MessageKey key) {
        Write write = user.writes.remove();
        while (!write.verb().getName().equals(verbName) || write.emailId() != key.position()) {
            assertThat(requiresVerb(write)).as("%s lacks a verb", write).isFalse();
            write = user.writes.remove();
        }
        Placement message = model.findMessage(key);
        if (write.verb() instanceof Verb.Expunge) {
            assertThat(isExpungeable(write, message)).as("%s has a verb", write).isTrue();
        }
        if (!message.folder().equals(write.observedFolder())) {
            retiredUids.add(formatFolderUid(write));
            forwardedWriteCount++;
        }
        boolean isForwarded = isForwarded(write, message);
        var messages = List.of(model.nameMessage(key, write.observedFolder(), isForwarded));
        boolean addsDeleted = write.verb().addsFlag(Placement.DELETED);
        // The user makes no copies, so no forwarded deletion completes a move.
        model.logClientVerb(CLIENT, write.verb(), messages, isForwarded && addsDeleted ? Set.of(key) : Set.of());
    }

    private boolean requiresVerb(Write write) {
        Placement message = model.findMessage(new MessageKey(write.emailId(), 0));
        return write.acknowledged()
                && message != null
                && (!(write.verb() instanceof Verb.Expunge) || isExpungeable(write, message));
    }

    private boolean isExpungeable(Write write, Placement message) {
        return message.flags().contains(Placement.DELETED)
                && (!isForwarded(write, message) || markedEmailIds.contains(write.emailId()));
    }

    /** A UID stays retired when rule 4 or 9 returns its message to the same folder. */
    private boolean isForwarded(Write write, Placement message) {
        return !message.folder().equals(write.observedFolder()) || retiredUids.contains(formatFolderUid(write));
    }

    private static String formatFolderUid(Write write) {
        return write.observedFolder() + " " + write.uid();
    }
}
