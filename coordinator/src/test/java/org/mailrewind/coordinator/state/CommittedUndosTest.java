package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;

class CommittedUndosTest {
    private final List<Undo> undos = new ArrayList<>();
    private final Undo cancellation = addUndo(Repair.newBuilder().addCancelledOperations(1), UndoScope.newBuilder());

    @Test
    void revertEndsACancellationUntilItIsRevertedItself() {
        assertThat(listCancellingIds("")).containsExactly(1L);
        addUndo(Repair.newBuilder().addRevertedUndos(1), UndoScope.newBuilder());
        assertThat(listCancellingIds("")).isEmpty();
        assertThat(new CommittedUndos(undos).isInForce(cancellation)).isFalse();
        assertThat(new CommittedUndos(undos).listRevertingIds(cancellation)).containsExactly(2L);

        addUndo(Repair.newBuilder().addRevertedUndos(2), UndoScope.newBuilder());
        assertThat(listCancellingIds("")).containsExactly(1L);
        assertThat(new CommittedUndos(undos).listRevertingIds(cancellation)).isEmpty();
    }

    @Test
    void scopedRevertLeavesTheRepairInForceElsewhere() {
        addUndo(Repair.newBuilder().addRevertedUndos(1), UndoScope.newBuilder().addDomains("a.example"));
        assertThat(listCancellingIds("")).containsExactly(1L);
        assertThat(listCancellingIds("bob@b.example")).containsExactly(1L);
        assertThat(listCancellingIds("ann@a.example")).isEmpty();
        assertThat(new CommittedUndos(undos).listRevertingIds(cancellation)).containsExactly(2L);
    }

    @Test
    void repairIsNotInForceForASkippedMailboxUnlessTheSkipCameLate() {
        Undo.Builder skipping =
                cancellation.toBuilder().addAllSkippedAddresses(List.of("ann@a.example", "bob@a.example"));
        skipping.getSummaryBuilder().addLateSkipAddresses("bob@a.example");
        undos.set(0, skipping.build());

        assertThat(listCancellingIds("ann@a.example")).isEmpty();
        assertThat(listCancellingIds("bob@a.example")).containsExactly(1L);
    }

    @Test
    void globalPurgeIsNotCancelledUntilItsSkippedMailboxesAreRepaired() {
        undos.set(
                0, cancellation.toBuilder().addSkippedAddresses("ann@a.example").build());
        assertThat(listCancellingIds("")).isEmpty();
        assertThat(listIncompleteIds()).containsExactly(1L);

        addUndo(
                Repair.newBuilder().addCancelledOperations(1),
                UndoScope.newBuilder().addAddresses("ann@a.example"));
        assertThat(listCancellingIds("")).containsExactly(1L, 2L);
        assertThat(listIncompleteIds()).isEmpty();

        addUndo(Repair.newBuilder().addRevertedUndos(2), UndoScope.newBuilder());
        assertThat(listCancellingIds("")).isEmpty();
    }

    @Test
    void repairStaysInForceForAMailboxThatItsRevertSkipped() {
        Undo revert = addUndo(Repair.newBuilder().addRevertedUndos(1), UndoScope.newBuilder());
        undos.set(1, revert.toBuilder().addSkippedAddresses("ann@a.example").build());

        assertThat(listCancellingIds("ann@a.example")).containsExactly(1L);
        assertThat(new CommittedUndos(undos).isInForce(cancellation)).isTrue();
    }

    @Test
    void abortedRevertHasNoEffect() {
        Undo revert = addUndo(Repair.newBuilder().addRevertedUndos(1), UndoScope.newBuilder());
        undos.set(1, revert.toBuilder().setState(UndoState.UNDO_STATE_ABORTED).build());
        assertThat(listCancellingIds("")).containsExactly(1L);
    }

    private Undo addUndo(Repair.Builder repair, UndoScope.Builder scope) {
        undos.add(Undo.newBuilder()
                .setId(undos.size() + 1)
                .setState(UndoState.UNDO_STATE_COMMITTED)
                .setRepair(repair)
                .setScope(scope)
                .build());
        return undos.getLast();
    }

    private List<Long> listIncompleteIds() {
        return new CommittedUndos(undos)
                .listIncompleteCancellationIds(Operation.newBuilder()
                        .setId(1)
                        .setPurge(PurgeRequest.getDefaultInstance())
                        .build());
    }

    private List<Long> listCancellingIds(String purgedAddress) {
        return new CommittedUndos(undos)
                .listCancellingIds(Operation.newBuilder()
                        .setId(1)
                        .setPurge(PurgeRequest.newBuilder().setAddress(purgedAddress))
                        .build());
    }
}
