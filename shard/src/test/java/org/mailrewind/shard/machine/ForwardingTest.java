package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.fetch;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.JUNK;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.DeliverFollowUp;
import org.mailrewind.store.PendingTask;
import org.mailrewind.store.body.Verification;

class ForwardingTest extends ShardFixture {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeToARetiredUidAppliesWhereTheMessageIs(boolean staged) {
        misfileAndRepair(1, "Junk", staged);
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Flagged"));

        assertThat(shard.listMessages("INBOX").getFirst().flags().getSystem()).isEqualTo(Flags.FLAGGED);
        assertThat(shard.listHistory().getLast().getVerb().getMessages(0).getObservedFolder())
                .isEqualTo("Junk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uidsOfAFolderThatTheCutoverRemovedAreForwarded(boolean staged) {
        long folderId = misfileAndRepair(1, "Quarantine", staged);
        shard.write(move(select(folderId, UidSet.of(1)), "Archive"));

        assertThat(shard.listMessages("Archive")).hasSize(1);
    }

    @Test
    void emptyingJunkSkipsProtectedMessagesAndKeepsOneFollowUpNotice() {
        misfileAndRepair(2, "Junk", false);
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Deleted"));
        shard.write(expunge(select(JUNK, UidSet.of(1))));
        shard.write(move(select(JUNK, UidSet.of(2)), "Trash"));

        List<Message> inbox = shard.listMessages("INBOX");
        assertThat(inbox)
                .extracting(message -> Flags.toNames(message.flags()))
                .containsExactly(List.of(), List.of(), List.of(Flags.UNDO_NOTICE_KEYWORD));
        assertThat(readText(inbox.getLast())).contains("X-Mailrewind-Undo: u1", "m0", "m1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeCanNameTheFollowUpNoticeThatItReplaces(boolean isMove) {
        misfileAndRepair(2, "Junk", false);
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Deleted"));
        shard.write(move(select(INBOX, UidSet.of(3)), "Junk"));

        Selection.Builder retiredUidAndNotice = select(JUNK, UidSet.of(2, 3));
        shard.write(isMove ? move(retiredUidAndNotice, "Trash") : addFlags(retiredUidAndNotice, "\\Deleted"));

        assertThat(shard.listMessages("Junk")).isEmpty();
        assertThat(shard.listMessages("Trash")).isEmpty();
        assertThat(readText(shard.listMessages("INBOX").getLast())).contains("m0", "m1");
    }

    @Test
    void longFollowUpNoticeIsLeftToTheLeader() {
        misfileAndRepair(300, "Junk", false);
        shard.write(addFlags(select(JUNK, UidSet.ofRange(1, 300)), "\\Deleted"));
        assertThat(listPendingTasks()).containsExactly(new PendingTask(MAILBOX, 1));

        DeliverFollowUp.Builder command = DeliverFollowUp.newBuilder()
                .setMailboxId(MAILBOX.value())
                .setUndo(1)
                .setRevision(300);
        ByteString notice = shard.read(view -> FollowUps.writeNotice(view, view.findMailbox(MAILBOX), 1));
        command.getNoticeBuilder().setData(notice);

        assertThat(shard.apply(Command.newBuilder().setFollowUp(command))).isEqualTo(true);
        assertThat(shard.apply(Command.newBuilder().setFollowUp(command))).isEqualTo(false);
        assertThat(shard.listMessages("INBOX")).hasSize(301);
        assertThat(listPendingTasks()).isEmpty();
    }

    @Test
    void longFollowUpNoticeOutlastsACancelledMailboxDeletion() {
        misfileAndRepair(300, "Junk", false);
        shard.write(addFlags(select(JUNK, UidSet.ofRange(1, 300)), "\\Deleted"));
        shard.control(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setOperationId(1)));
        shard.apply(Command.newBuilder()
                .setFollowUp(DeliverFollowUp.newBuilder()
                        .setMailboxId(MAILBOX.value())
                        .setUndo(1)));
        assertThat(listPendingTasks()).isEmpty();

        new FixedDiff(MailboxDiff.getDefaultInstance()).cutOver(shard, 2, 4096);

        assertThat(listPendingTasks()).containsExactly(new PendingTask(MAILBOX, 1));
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_2, 0", "RELEASE_0_3, 2"})
    void openingARetiredUidPermitsOnlyItsMoveToTrashSinceRelease03(FeatureLevel level, int expectedCount)
            throws IOException {
        startShardAt(level);
        misfileAndRepair(1, "Junk", false);
        shard.write(fetch(INBOX, UidSet.of(1), ShownLevel.SHOWN_LEVEL_BODY));
        var opening = addFlags(select(JUNK, UidSet.of(1)), "\\Seen");
        opening.getStoreFlagsBuilder().setBodyFetched(true);
        shard.write(opening);
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Deleted"));
        shard.write(expunge(select(JUNK, UidSet.of(1))));

        // The message and the follow-up notice.
        assertThat(shard.listMessages("INBOX")).hasSize(expectedCount);
        shard.write(move(select(JUNK, UidSet.of(1)), "Trash"));
        assertThat(shard.listMessages("Trash")).hasSize(expectedCount / 2);
    }

    @Test
    void uidThatWasMarkedAndRetiredBeforeLevel3IsExpunged() throws IOException {
        startShardAt(FeatureLevel.RELEASE_0_2);
        shard.deliverMany(1, "Junk");
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Deleted"));
        moveToInbox("Junk", false);
        shard.featureLevel = FeatureLevel.RELEASE_0_3;

        shard.write(expunge(select(JUNK, UidSet.of(1))));

        assertThat(shard.read(view -> view.getFeatureLevel()).getNumber()).isEqualTo(3);
        assertThat(shard.listMessages("INBOX")).isEmpty();
    }

    @Test
    void forwardingEndsWhenAnOrdinaryVerbMovesTheMessage() {
        misfileAndRepair(1, "Junk", false);
        shard.write(move(select(INBOX, UidSet.of(1)), "Archive"));
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Flagged"));

        assertThat(shard.listMessages("Archive").getFirst().flags()).isEqualTo(Flags.NONE);
    }

    @Test
    void rangeNamesRetiredUidsOnlyAsAStaleClientsCompressedList() {
        misfileAndRepair(3, "Junk", false);
        long modseqAfterCutover = shard.getFolder("Junk").getHighestModseq();

        assertThat(flagRange(1, 4, 0)).isZero();
        assertThat(flagRange(1, 3, modseqAfterCutover)).isZero();
        assertThat(flagRange(1, 3, modseqAfterCutover - 1)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_1, false, 0", "RELEASE_0_1, true, 0", "RELEASE_0_2, false, 1", "RELEASE_0_2, true, 1"})
    void messageThatWasNeverFetchedIsForwardedSinceRelease02(FeatureLevel level, boolean staged, int expectedCount)
            throws IOException {
        startShardAt(level);
        shard.deliverMany(1, "Junk");
        moveToInbox("Junk", staged);

        shard.write(move(select(JUNK, UidSet.of(1)), "Archive"));

        assertThat(shard.listMessages("Archive")).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_1, false", "RELEASE_0_2, true"})
    void verbRecordsForwardingAndBodyFetchSinceRelease02(FeatureLevel level, boolean expected) throws IOException {
        startShardAt(level);
        misfileAndRepair(1, "Junk", false);
        MailboxRequest.Builder request = addFlags(select(JUNK, UidSet.of(1)), "\\Seen");
        request.getStoreFlagsBuilder().setBodyFetched(true);

        shard.write(request);

        Verb verb = shard.listHistory().getLast().getVerb();
        assertThat(verb.getMessages(0).getForwarded()).isEqualTo(expected);
        assertThat(verb.getSetFlags().getBodyFetched()).isEqualTo(expected);
    }

    /** Returns the number of flagged messages afterwards. */
    private long flagRange(long first, long last, long listedModseq) {
        Selection.Builder selection = select(JUNK, UidSet.EMPTY)
                .setUnlistedRanges(UidSet.ofRange(first, last).toProto())
                .setListedModseq(listedModseq);
        shard.write(addFlags(selection, "\\Flagged"));
        return shard.listMessages("INBOX").stream()
                .filter(message -> Flags.hasAny(message.flags(), Flags.FLAGGED))
                .count();
    }

    /** Files and shows emails in a folder, moves them to INBOX in a cutover, and returns the folder's id. */
    private long misfileAndRepair(int count, String folder, boolean staged) {
        shard.deliverMany(count, folder);
        long folderId = shard.getFolder(folder).getId();
        shard.write(fetch(folderId, UidSet.ALL, ShownLevel.SHOWN_LEVEL_METADATA));
        moveToInbox(folder, staged);
        return folderId;
    }

    /** The cutover also removes the folder, unless that is Junk. */
    private void moveToInbox(String folder, boolean staged) {
        MailboxDiff.Builder changes = MailboxDiff.newBuilder();
        shard.listMessages(folder).forEach(message -> changes.addChanges(describeMove(message, "INBOX")));
        MailboxDiff.Builder rest = MailboxDiff.newBuilder();
        if (!folder.equals("Junk")) {
            rest.addFolders(
                    FolderRecord.newBuilder().setName(folder).setKind(FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED));
        }
        new FixedDiff(rest.mergeFrom(changes.build()).build()).cutOver(shard, 1, staged ? 0 : 4096);
        // The cases count the messages of INBOX without the notice.
        Selection.Builder notice =
                select(TestShard.INBOX, UidSet.of(shard.getFolder("INBOX").getUidNext() - 1));
        shard.write(Requests.move(notice, "Drafts"));
    }

    private List<PendingTask> listPendingTasks() {
        return shard.read(view -> view.listPendingTasks(9));
    }

    private String readText(Message message) {
        return shard.readMailbox(mailbox -> mailbox.getEmails()
                .readWhole(message.emailId(), Verification.REQUIRED)
                .toStringUtf8());
    }
}
