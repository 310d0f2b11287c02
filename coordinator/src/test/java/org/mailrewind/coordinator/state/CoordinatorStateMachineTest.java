package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.HaltException;

class CoordinatorStateMachineTest implements CoordinatorStateMachine.Listener {
    private static final UnknownFieldSet FIELD_999 =
            UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();

    private final CoordinatorStateMachine machine = new CoordinatorStateMachine(this);

    @Test
    void unknownCommandFieldOrLevelHaltsTheReplica() {
        for (Command.Builder command : List.of(
                Command.newBuilder().setUnknownFields(FIELD_999),
                Command.newBuilder().setOpenUndo(OpenUndo.newBuilder().setUnknownFields(FIELD_999)),
                Command.newBuilder().setChangeUndo(ChangeUndo.newBuilder().setActionValue(999)),
                Command.newBuilder()
                        .setBootstrap(Topology.newBuilder().setEpoch(1).setFeatureLevel(999)))) {
            assertThatThrownBy(() -> applyCommand(command))
                    .isInstanceOf(HaltException.class)
                    .hasMessageContaining("999");
        }
        assertThat(machine.getState()).isEqualTo(CoordinatorState.getDefaultInstance());
    }

    @Test
    void riseToAnUnknownLevelHaltsTheReplica() {
        applyCommand(Command.newBuilder()
                .setBootstrap(Topology.newBuilder().setEpoch(1).setRequiredPeerLevel(999)));

        assertThatThrownBy(() -> applyCommand(Command.newBuilder().setRaiseFeatureLevel(1)))
                .isInstanceOf(HaltException.class);
    }

    @Test
    void throwingCommandIsRefusedAndCounted() {
        applyCommand(Command.newBuilder().setBootstrap(Topology.newBuilder().setEpoch(1)));
        CoordinatorState before = machine.getState();
        PlacementUpdate.Builder missingShard =
                PlacementUpdate.newBuilder().setEpoch(1).putPlacements(7, Placement.getDefaultInstance());

        CoordinatorResponse response = applyCommand(Command.newBuilder().setUpdatePlacement(missingShard));

        assertThat(response.getFailure().getMessage()).contains("changed nothing", "IndexOutOfBoundsException");
        assertThat(machine.getState()).isEqualTo(before);
        assertThat(machine.getFailedCommandCount()).isEqualTo(1);
        assertThat(applyCommand(Command.newBuilder().setSetFilter("keep;")).getId())
                .isEqualTo(1);
    }

    @Test
    void digestShowsADifferentStateAtTheSameIndex() {
        StateDigest digest = computeDigestWithFilter("keep;");

        assertThat(digest.getIndex()).isOne();
        assertThat(computeDigestWithFilter("keep;")).isEqualTo(digest);
        assertThat(computeDigestWithFilter("stop;").getSha256()).isNotEqualTo(digest.getSha256());
    }

    @Test
    void backupRestoreStopsTheOperationsThatRemoveMail() {
        Origin origin = Origin.newBuilder().setTimeMs(1000).build();
        applyCommand(Command.newBuilder().setBootstrap(Topology.newBuilder().setEpoch(1)));
        applyCommand(Command.newBuilder()
                .setOrigin(origin)
                .setPurge(PurgeRequest.newBuilder().setFolder("INBOX")));
        applyCommand(Command.newBuilder()
                .setOrigin(origin)
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder().setAddress("ann@example.com")));

        machine.moveToCluster(Topology.newBuilder().setEpoch(2).build(), origin, "from a backup");

        assertThat(machine.getState().getOperationsList()).hasSize(2).allSatisfy(operation -> {
            assertThat(operation.getCompletedMs()).isPositive();
            assertThat(operation.getError()).isEqualTo(Operations.STOPPED_BY_RESTORE);
        });
    }

    private StateDigest computeDigestWithFilter(String source) {
        machine.reset();
        applyCommand(Command.newBuilder().setBootstrap(Topology.newBuilder().setEpoch(1)));
        applyCommand(Command.newBuilder().setSetFilter(source));
        return machine.computeDigest(0);
    }

    private CoordinatorResponse applyCommand(Command.Builder command) {
        return machine.apply(1, command.build().toByteString(), null);
    }

    @Override
    public void onStateChange() {}

    @Override
    public void onLeaderStart() {}

    @Override
    public void onLeaderStop() {}
}
