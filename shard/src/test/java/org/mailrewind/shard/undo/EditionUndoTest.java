package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.shard.machine.Requests;

/** A client has deleted one of two editions. Whether the other survives a repair depends on whether that deletion is in force. */
class EditionUndoTest extends UndoFixture {
    private static final String CLIENT = "203.0.113.9";
    private static final String DISCARD_FIRST =
            "if header \"Subject\" \"first\" { discard; } else { fileinto \"Archive\"; }";

    @BeforeEach
    void deleteSecondEdition() {
        activateFilter("if header \"Subject\" \"second\" { fileinto \"Archive\"; }");
        deliverEmail("first", "Message-ID: <a@example.org>");
        deliverEmail("second", "Message-ID: <a@example.org>");
        call(Requests.move(selectAll("Archive"), "Trash").setClientAddress(CLIENT));
    }

    @Test
    void cancellingTheDeletionEndsTheReliance() {
        runUndo(createFilterRepair(DISCARD_FIRST));
        assertThat(listMessages()).containsExactly("INBOX: first", "Trash: second");

        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(listMessages()).containsExactly("Archive: second");
    }

    @Test
    void revertingTheCancellationRestoresTheReliedEdition() {
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        runUndo(createFilterRepair(DISCARD_FIRST));
        assertThat(listMessages()).containsExactly("Archive: second");

        runUndo(Repair.newBuilder().addRevertedUndos(1));

        assertThat(listMessages()).containsExactly("INBOX: first", "Trash: second");
    }
}
