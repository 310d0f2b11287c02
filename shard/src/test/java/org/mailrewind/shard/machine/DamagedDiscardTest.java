package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.EmailSummary;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.store.body.PackedBody;

class DamagedDiscardTest extends ShardFixture {
    @ParameterizedTest
    @CsvSource({"none, false, 1", "header, false, 0", "body, false, 0", "none, true, 1", "body, true, 0"})
    void repairDiscardsOnlyOnVerifiedBytes(String damagedPart, boolean isUserFilter, int expectedChangeCount) {
        Command.Builder delivery = TestShard.prepare(Requests.deliver("contract"), "INBOX");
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
        String script = "require \"body\"; if not body :raw :contains \"absent\" { discard; }";
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder().setUndo(1);
        if (isUserFilter) {
            repair.getRepairBuilder().setUserFilterSource(script);
        } else {
            repair.getRepairBuilder().setFilterSource(script);
        }

        assertThat(shard.listMessages("INBOX")).hasSize(1);
        assertThat(new ManualCommit(shard, repair, 10).computeDiff().getChangesCount())
                .isEqualTo(expectedChangeCount);
    }
}
