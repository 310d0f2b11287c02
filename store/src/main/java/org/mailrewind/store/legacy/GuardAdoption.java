package org.mailrewind.store.legacy;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Guard;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.legacy.InteractionFlags;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.rules.Family;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.Keys;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.Selected;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.kv.Decoder;

/**
 * Turns what undos of earlier releases left into guards, from feature level 4. A group of pending returns is converted by
 * the first of: a verb that names one of its messages, the mailbox's next cutover, and the retention sweep.
 */
public final class GuardAdoption {
    /** The rows with which one part of a cutover starts. */
    public static final int BATCH_ROW_COUNT = 500;

    /** The further rows of a larger group are converted as another group. */
    private static final int MAX_GROUP_ROW_COUNT = 2048;

    /** The live messages of a group, with its oldest entry that has a folder. */
    private record Group(List<StoredMessage> messages, PendingReturn entry) {}

    private final MailboxWriter mailbox;
    private final ReturnFolderTable table;
    private final Map<Long, List<Message>> messagesByUndo = new TreeMap<>();
    private final Set<MessageId> adoptedIds = new HashSet<>();

    private GuardAdoption(MailboxWriter mailbox) {
        this.mailbox = mailbox;
        table = new ReturnFolderTable(mailbox);
    }

    public static boolean hasUnconvertedRows(StoredMailbox mailbox) {
        return mayAdopt(mailbox)
                && !new ReturnFolderTable(mailbox).listMessageIds(1).isEmpty();
    }

    public static void adoptNextGroups(MailboxWriter mailbox) {
        adoptGroups(mailbox, new ReturnFolderTable(mailbox).listMessageIds(BATCH_ROW_COUNT));
    }

    /** Converts the groups of the pending returns among the candidates of a {@link RetentionSweep}. */
    public static void adoptSweptGroups(ShardWriter shard, List<ByteString> candidates) {
        Map<MailboxId, List<MessageId>> idsByMailbox = new LinkedHashMap<>();
        for (ByteString candidate : candidates) {
            byte[] key = RetentionSweep.getKey(candidate);
            if (RetentionSweep.getFamily(candidate) == STATE && key[Long.BYTES] == Keys.RETURN_FOLDER) {
                idsByMailbox
                        .computeIfAbsent(new MailboxId(new Decoder(key).readFixed()), _ -> new ArrayList<>())
                        .add(ReturnFolderTable.decodeMessageId(key));
            }
        }
        idsByMailbox.forEach((id, messageIds) -> {
            MailboxWriter mailbox = shard.findMailboxWriter(id);
            if (mailbox != null) {
                adoptGroups(mailbox, messageIds);
            }
        });
    }

    /** Must precede a verb that names {@code selection}. It can log a verb, and so change the selected rows. */
    public static void adoptSelection(MailboxWriter mailbox, List<Selected> selection) {
        if (mayAdopt(mailbox)) {
            adoptGroups(
                    mailbox,
                    selection.stream().map(selected -> selected.message().id()).toList());
            List<Selected> forwarded = selection.stream()
                    .filter(selected ->
                            selected.redirect() != null && selected.redirect().isLegacy())
                    .toList();
            if (!forwarded.isEmpty()) {
                new GuardAdoption(mailbox).guardForwardedMessages(forwarded);
            }
        }
    }

    /** A shard that has had no verb below level 4 has no pending returns. */
    private static boolean mayAdopt(StoredMailbox mailbox) {
        return mailbox.getLastCutover() != 0
                && mailbox.getShard().getLastPositionBelowLevel4() != 0
                && mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
    }

    private static void adoptGroups(MailboxWriter mailbox, List<MessageId> memberIds) {
        if (mayAdopt(mailbox)) {
            new GuardAdoption(mailbox).convertGroups(memberIds);
        }
    }

    private void convertGroups(List<MessageId> memberIds) {
        List<Group> groups = memberIds.stream()
                .map(this::removeGroup)
                .filter(Objects::nonNull)
                .toList();
        if (groups.isEmpty()) {
            return;
        }
        Map<EmailId, List<StoredMessage>> families = new FamilyFinder(mailbox)
                .findFamilies(groups.stream()
                        .flatMap(group -> group.messages().stream())
                        .toList());
        for (Group group : groups) {
            String home = group.entry().getFolder();
            Guard guard = new Guard(home, false, false, false, 0, 0);
            addFamily(
                    group.messages().stream()
                            .map(StoredMessage::emailId)
                            .distinct()
                            .flatMap(emailId -> Objects.requireNonNull(families.get(emailId)).stream())
                            .toList(),
                    mailbox.getFolders().find(home) == null ? guard.withDeletedHome(0) : guard,
                    group.entry().getUndo());
        }
        logVerb();
    }

    /** Deletes the rows of the group of message {@code memberId}. Returns null if there are none, or none with a folder. */
    private @Nullable Group removeGroup(MessageId memberId) {
        PendingReturn memberRow = table.findRow(memberId);
        if (memberRow == null) {
            return null;
        }
        Set<MessageId> ids = new TreeSet<>(table.listIds(memberRow.getGroupId(), MAX_GROUP_ROW_COUNT));
        ids.add(memberId);
        List<StoredMessage> messages = new ArrayList<>();
        PendingReturn entry = null;
        for (MessageId id : ids) {
            PendingReturn row = table.findRow(id);
            StoredMessage message = mailbox.findMessage(id);
            // The row of a removed message keeps its folder, even if the user has since ended the return.
            if (message != null) {
                messages.add(message);
                entry = entry == null && row != null && !row.getFolder().isEmpty() ? row : entry;
            }
            table.deleteRow(id, memberRow.getGroupId());
        }
        return entry == null ? null : new Group(messages, entry);
    }

    /** An earlier release's cutover gave a message that it moved no pending return, but a write to the old UID did. */
    private void guardForwardedMessages(List<Selected> forwarded) {
        Map<StoredMessage, Long> undosByMessage = new LinkedHashMap<>();
        for (Selected selected : forwarded) {
            StoredMessage stored = mailbox.refreshMessage(selected.message());
            Message message = mailbox.toMessage(stored);
            if (message.guard() == null
                    && message.isKept()
                    && !InteractionFlags.isOpened(message, mailbox.getLastCutover())) {
                undosByMessage.put(
                        stored, Objects.requireNonNull(selected.redirect()).undo());
            }
        }
        Map<EmailId, List<StoredMessage>> families = new FamilyFinder(mailbox).findFamilies(undosByMessage.keySet());
        undosByMessage.forEach((message, undo) -> addFamily(
                Objects.requireNonNull(families.get(message.emailId())),
                Guard.startAt(mailbox.toMessage(message), false),
                undo));
        logVerb();
    }

    /** A guard that one of {@code members} has already takes precedence over {@code guard}. */
    private void addFamily(List<StoredMessage> members, Guard guard, long undo) {
        Family family = new Family(members.stream()
                .filter(member -> adoptedIds.add(member.id()))
                .map(mailbox::toMessage)
                .toList());
        family.setGuard(Objects.requireNonNullElse(family.getGuard(), guard));
        Guard storedGuard = family.computeStoredGuard();
        for (Message member : family.listMessages()) {
            messagesByUndo.computeIfAbsent(undo, _ -> new ArrayList<>()).add(member.withGuard(storedGuard));
        }
    }

    private void logVerb() {
        if (!messagesByUndo.isEmpty()) {
            mailbox.adoptGuards(messagesByUndo);
        }
    }
}
