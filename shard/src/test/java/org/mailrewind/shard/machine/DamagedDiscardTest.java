package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.model.Address;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.EmailSummary;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.PackedBody;

class DamagedDiscardTest extends ShardFixture {
    @ParameterizedTest
    @CsvSource({"none, false, 1", "header, false, 0", "body, false, 0", "none, true, 1", "body, true, 0"})
    void repairDiscardsOnlyOnVerifiedBytes(String damagedPart, boolean isUserFilter, int expectedChangeCount) {
        deliver(TestShard.prepare(Requests.deliver("contract"), "INBOX"), damagedPart);

        assertThat(countChanges(1, isUserFilter)).isEqualTo(expectedChangeCount);
    }

    @ParameterizedTest
    @CsvSource({"none, 1", "body, 0"})
    void emailThatAnUndoRestoredIsVerifiedToo(String damagedPart, int expectedChangeCount) {
        deliver(TestShard.prepare(Requests.deliver("contract")), damagedPart);
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder().setUndo(1);
        repair.getRepairBuilder().setFilterSource("keep;");
        ManualCommit first = new ManualCommit(shard, repair, 10);
        shard.execute(transaction -> UndoRows.writeCommitted(transaction, repair.build()));
        while (!first.isFinished()) {
            first.applyPart(first.buildPart());
        }

        assertThat(countChanges(2, false)).isEqualTo(expectedChangeCount);
    }

    @ParameterizedTest
    @CsvSource({"none, 1", "header, 0"})
    void segmentHasOnlyVerifiedFields(String damagedPart, int expectedChangeCount) throws IOException {
        deliver(TestShard.prepare(Requests.deliver("contract"), "INBOX"), damagedPart);
        shard.updateSegments(Long.MAX_VALUE);
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder()
                .setUndo(1)
                .setLastFilterVersion(Long.MAX_VALUE)
                .setRulesVersion(RulesVersion.LATEST.getStoredNumber());
        repair.getRepairBuilder().setFilterSource("if exists \"Subject\" { discard; }");

        try (ShardView view = shard.openReplayView()) {
            StoredMailbox mailbox = view.findMailbox(TestShard.MAILBOX);
            MailboxReplayer replayer = new MailboxReplayer(
                    ShardPlan.createForRepair(view, repair.build()), new Address(Requests.ADDRESS), mailbox);
            replayer.catchUp(mailbox, () -> false);

            assertThat(replayer.computeDiff(mailbox).getChangesList()).hasSize(expectedChangeCount);
        }
    }

    private void deliver(Command.Builder delivery, String damagedPart) {
        byte[] bytes = Requests.createEmail("contract").getData().toByteArray();
        int headerSizeBytes =
                Requests.createEmail("contract").getData().toStringUtf8().indexOf("About");
        byte[] bodyRow = PackedBody.pack(bytes, headerSizeBytes, true).bodyRow().toByteArray();
        EmailSummary.Builder summary = delivery.getMailboxBuilder().getEmailBuilder();
        switch (damagedPart) {
            case "header" -> summary.setHeaderDigest(1);
            case "body" -> bodyRow[bodyRow.length - 4] ^= 1;
            default -> {}
        }
        summary.getPackedBodyBuilder().setBodyRow(ByteString.copyFrom(bodyRow));
        delivery.getMailboxBuilder()
                .getRequestBuilder()
                .getDeliverBuilder()
                .getContentBuilder()
                .setData(ByteString.copyFrom(bytes, 0, headerSizeBytes));
        shard.apply(delivery);
    }

    private int countChanges(long undo, boolean isUserFilter) {
        String script = "require \"body\"; if not body :raw :contains \"absent\" { discard; }";
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder().setUndo(undo);
        if (isUserFilter) {
            repair.getRepairBuilder().setUserFilterSource(script);
        } else {
            repair.getRepairBuilder().setFilterSource(script);
        }

        assertThat(shard.listMessages("INBOX")).isNotEmpty();
        return new ManualCommit(shard, repair, 10).computeDiff().getChangesCount();
    }
}
