package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.mailrewind.client.UidSet;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.Folder;
import org.mailrewind.store.Keys;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidIndex;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

/** Checks that the counters, UID indexes and id index of the test mailbox agree with its message rows. */
public final class IndexChecker {
    private IndexChecker() {}

    /** Returns every message row, by id. */
    public static Map<MessageId, StoredMessage> check(StoredMailbox mailbox) {
        Map<MessageId, StoredMessage> all = new TreeMap<>();
        for (Folder folder : mailbox.getFolders().listAll()) {
            List<StoredMessage> messages = new ArrayList<>();
            mailbox.getMessages().visit(folder.getId(), 1, Folder.MAX_UID, messages::add);
            checkIndex(mailbox, folder, UidIndex.PRESENT, folder.getMessageCount(), messages);
            checkIndex(
                    mailbox,
                    folder,
                    UidIndex.UNSEEN,
                    folder.getUnseenCount(),
                    messages.stream()
                            .filter(message -> !Flags.hasAny(message.flags(), Flags.SEEN))
                            .toList());
            checkIndex(
                    mailbox,
                    folder,
                    UidIndex.DELETED,
                    folder.getDeletedCount(),
                    messages.stream()
                            .filter(message -> Flags.hasAny(message.flags(), Flags.DELETED))
                            .toList());
            assertThat(folder.getSizeBytes())
                    .isEqualTo(messages.stream()
                            .mapToLong(StoredMessage::sizeBytes)
                            .sum());
            assertThat(messages)
                    .filteredOn(message -> message.uid() >= folder.getFirstRecentUid())
                    .hasSize(folder.getRecentCount());
            for (StoredMessage message : messages) {
                assertThat(message.uid() < folder.getUidNext() && message.modseq() <= folder.getHighestModseq())
                        .isTrue();
                assertThat(mailbox.getMessages().find(message.id())).isEqualTo(message);
                assertThat(all.put(message.id(), message)).isNull();
            }
        }
        assertThat(mailbox.getMessageCount()).isEqualTo(all.size());
        assertThat(mailbox.getUsedBytes())
                .isEqualTo(all.values().stream()
                        .mapToLong(StoredMessage::sizeBytes)
                        .sum());
        Map<EmailId, Long> messageCounts = new HashMap<>();
        all.values().forEach(message -> messageCounts.merge(message.emailId(), 1L, Long::sum));
        messageCounts.forEach((id, count) ->
                assertThat(mailbox.getEmails().get(id).usage().messageCount()).isEqualTo(count));
        checkFamilies(mailbox, all.values());
        return all;
    }

    /** The family index lists exactly the messages with a family id, and those of one family have one guard. */
    private static void checkFamilies(StoredMailbox mailbox, Collection<StoredMessage> messages) {
        Map<Long, List<StoredMessage>> families = messages.stream()
                .filter(message -> message.getFamilyId() != 0)
                .collect(Collectors.groupingBy(StoredMessage::getFamilyId));
        families.forEach((familyId, members) -> {
            assertThat(mailbox.listFamilyMessageIds(familyId))
                    .isEqualTo(members.stream().map(StoredMessage::id).toList());
            assertThat(members.stream()
                            .map(member -> mailbox.toMessage(member).guard())
                            .distinct())
                    .hasSize(1);
        });
        int rowCount = 0;
        try (Cursor cursor = mailbox.rows.scanPrefix(Family.STATE, Keys.of(mailbox.getId(), Keys.FAMILY_MEMBER))) {
            while (cursor.next()) {
                rowCount++;
            }
        }
        assertThat(rowCount)
                .isEqualTo(families.values().stream().mapToInt(List::size).sum());
    }

    private static void checkIndex(
            StoredMailbox mailbox, Folder folder, UidIndex index, int count, List<StoredMessage> expected) {
        UidSet.Builder uids = new UidSet.Builder();
        mailbox.getFolders().visitUids(folder, index, 1, (first, last) -> uids.addRange(first, last) != null);
        assertThat(uids.build())
                .isEqualTo(UidSet.of(
                        expected.stream().mapToLong(StoredMessage::uid).toArray()));
        assertThat(count).isEqualTo(expected.size());
    }
}
