package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoMailboxView;

class InspectionTest extends UndoFixture {
    @Test
    void deletedMailboxThatTheUndoSkipsStaysDeleted() {
        deliverEmail("invoice");
        call(ControlRequest.newBuilder()
                .setDeleteMailbox(
                        DeleteMailboxRequest.newBuilder().setAddress(ADDRESS).setOperationId(1)));
        directive.addSkippedAddresses(ADDRESS);
        replayUndo(Repair.newBuilder().addCancelledOperations(1));

        UndoMailboxView view = call(ControlRequest.newBuilder()
                        .setInspectUndo(InspectUndo.newBuilder()
                                .setUndo(1)
                                .setAddress(ADDRESS)
                                .setIncludeTimelines(true)))
                .getUndoMailbox();

        assertThat(view.getSnapshotList()).isNotEmpty();
        assertThat(view.getRepairedList()).isEmpty();
    }
}
