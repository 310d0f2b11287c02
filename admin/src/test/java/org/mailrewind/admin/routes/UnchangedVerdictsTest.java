package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.admin.routes.UnchangedVerdicts.Cursor;
import org.mailrewind.coordinator.proto.Undo;

final class UnchangedVerdictsTest {
    /** Of four shards, the third is half done and the fourth has not begun. */
    private static final Cursor CURSOR = new Cursor(
            7,
            2,
            List.of(
                    new PageToken(2, ByteString.fromHex("a0000000000000007fffffffffffffff")),
                    new PageToken(3, ByteString.EMPTY)));

    @Test
    void cursorBindsTheListingToItsRepair() {
        Cursor parsed = Cursor.parse(CURSOR.format());
        Undo.Builder undo = Undo.newBuilder().setId(7).setRepairRevision(2);

        assertThat(parsed).isEqualTo(CURSOR);
        parsed.checkSameRepair(undo.build());
        assertThatThrownBy(
                        () -> parsed.checkSameRepair(undo.setRepairRevision(3).build()))
                .hasMessageContaining("start it again");
    }

    @Test
    void progressCountsThePassedMailboxIds() {
        assertThat(CURSOR.computeProgress(4)).isEqualTo(0.625);
    }
}
