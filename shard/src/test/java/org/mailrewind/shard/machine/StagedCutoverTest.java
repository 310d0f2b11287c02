package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.JUNK;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.MessageList;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.query.ChangeQuery;
import org.mailrewind.shard.query.FetchPage;

/** What sessions learn of a staged cutover, whose history row lists no UIDs. */
class StagedCutoverTest extends ShardFixture {

    @Test
    void clientThatIsBehindSeesThePublishedChanges() {
        shard.write(deliver("a"), "Junk");
        FolderSync sync = FolderSync.newBuilder()
                .setFolderId(JUNK)
                .setModseq(shard.getFolder("Junk").getHighestModseq())
                .build();
        publishMoveToInbox(1);

        FolderChanges changes = shard.readMailbox(mailbox -> ChangeQuery.read(mailbox, sync));
        assertThat(changes.hasExisting()).isTrue();
        assertThat(UidSet.fromProto(changes.getExisting())).isEqualTo(UidSet.EMPTY);
    }

    @Test
    void changesAcrossAStageNeedOnePageWhateverTheFolderSize() {
        shard.deliverMany(21_000, "INBOX");
        shard.deliverMany(5000, "Junk");
        long modseq = shard.getFolder("INBOX").getHighestModseq();
        shard.write(addFlags(select(INBOX, UidSet.of(3)), "before"));
        List<Message> inbox = shard.listMessages("INBOX");
        MailboxDiff.Builder part = MailboxDiff.newBuilder()
                .addChanges(describeMove(inbox.get(9), "Trash"))
                .addChanges(describeFlagging(inbox.get(1022)))
                .addChanges(describeFlagging(inbox.get(2047)));
        shard.listMessages("Junk").forEach(message -> part.addChanges(describeMove(message, "INBOX")));
        new FixedDiff(part.build()).cutOver(shard, 1, 2048);
        long noticeUid = shard.getFolder("INBOX").getUidNext() - 1;
        shard.write(addFlags(select(INBOX, UidSet.of(20_000)), "after"));
        shard.write(move(select(INBOX, UidSet.of(noticeUid - 1)), "Trash"));

        FolderChanges changes = readInboxChanges(modseq);
        UidSet addedUids = UidSet.ofRange(noticeUid - 5000, noticeUid - 2).union(UidSet.of(noticeUid));
        UidSet changedUids = UidSet.of(3, 1023, 2048, 20_000);
        assertThat(changes.hasNextPage()).isFalse();
        assertThat(UidSet.fromProto(changes.getAdded())).isEqualTo(addedUids);
        assertThat(toUidSet(changes.getMessagesList())).isEqualTo(changedUids);
        assertThat(UidSet.fromProto(changes.getExisting()))
                .isEqualTo(UidSet.ofRange(1, 21_000)
                        .subtract(UidSet.of(10))
                        .union(addedUids)
                        .union(changedUids));

        FetchMessages request = FetchMessages.newBuilder()
                .setFolderId(INBOX)
                .setUids(UidSet.ofRange(1, addedUids.getFirst(0)).toProto())
                .setChangedSince(modseq)
                .build();
        MessageList fetched = shard.readMailbox(mailbox ->
                FetchPage.select(mailbox, request).toResponse(mailbox).getMessages());
        assertThat(fetched.getLastUndo()).isEqualTo(1);
        assertThat(toUidSet(fetched.getMessagesList()))
                .isEqualTo(UidSet.of(3, 1023, 2048, 20_000, addedUids.getFirst(0)));
    }

    @Test
    void clientBehindTwoStagesReceivesTheMessagesOfBoth() {
        long modseq = shard.getFolder("INBOX").getHighestModseq();
        shard.write(deliver("a"), "Junk");
        publishMoveToInbox(1);
        shard.settleStage();
        shard.write(deliver("b"), "Junk");
        publishMoveToInbox(2);

        FolderChanges changes = readInboxChanges(modseq);
        assertThat(changes.getMessagesList()).as("two messages and two notices").hasSize(4);
        assertThat(toUidSet(changes.getMessagesList())).isEqualTo(UidSet.fromProto(changes.getExisting()));
    }

    private FolderChanges readInboxChanges(long modseq) {
        FolderSync sync =
                FolderSync.newBuilder().setFolderId(INBOX).setModseq(modseq).build();
        return shard.readMailbox(mailbox -> ChangeQuery.read(mailbox, sync));
    }

    private static UidSet toUidSet(List<MessageInfo> messages) {
        return UidSet.of(messages.stream().mapToLong(MessageInfo::getUid).toArray());
    }

    private static ChangeRecord describeFlagging(Message message) {
        ChangeRecord.Builder change = describeMove(message, message.folder()).toBuilder();
        change.setKind(ChangeKind.CHANGE_KIND_FLAGS).getAfterBuilder().setFlags(Flags.of(Flags.FLAGGED));
        return change.build();
    }

    private void publishMoveToInbox(long undo) {
        Message message = shard.listMessages("Junk").getFirst();
        new FixedDiff(MailboxDiff.newBuilder()
                        .addChanges(describeMove(message, "INBOX"))
                        .build())
                .cutOver(shard, undo, 0);
    }
}
