package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TimelineFolder;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.shard.CappedHeap;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.ShardOptions;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** Runs {@link #main} in a process whose heap is smaller than what each case would need without a budget. */
class CappedHeapTest {
    private static final String SMALL_ADDRESS = "small@example.org";
    private static final int PAGE_SIZE = 256;

    enum Case {
        INSPECTION_OF_A_LONG_HISTORY,
        OVERSIZED_MAILBOX
    }

    @ParameterizedTest
    @EnumSource
    void processSurvives(Case testCase, @TempDir Path directory) throws IOException, InterruptedException {
        CappedHeap.runMain(getClass(), List.of("-Xmx96m"), testCase.name(), directory.toString());
    }

    static void main(String[] arguments) throws IOException {
        try (UndoService service = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
                EmbeddedShard shard = new EmbeddedShard(ShardOptions.defaults(Path.of(arguments[1])), service)) {
            for (String address : List.of(ADDRESS, SMALL_ADDRESS)) {
                shard.createMailbox(address, "", 0);
                execute(shard, Requests.deliver("offer").setAddress(address));
            }
            for (int count = 1; count < PAGE_SIZE; count *= 2) {
                execute(shard, Requests.copy(selectFirst(count), "INBOX"));
            }
            switch (Case.valueOf(arguments[0])) {
                case INSPECTION_OF_A_LONG_HISTORY -> inspectLongHistory(shard);
                case OVERSIZED_MAILBOX -> undoOversizedMailbox(shard);
            }
        }
    }

    private static void inspectLongHistory(EmbeddedShard shard) {
        for (int index = 0; index < 4800; index++) {
            FlagOperation operation =
                    index % 2 == 0 ? FlagOperation.FLAG_OPERATION_ADD : FlagOperation.FLAG_OPERATION_REMOVE;
            execute(shard, Requests.storeFlags(selectFirst(PAGE_SIZE), operation, "\\Draft"));
        }
        UndoRunner undo = new UndoRunner(shard);
        undo.directive.clearRepair();
        undo.runStep(UndoStep.UNDO_STEP_REWIND);

        UndoMailboxView view = inspectMailbox(undo);

        assertThat(view.getSnapshotList().stream()
                        .mapToLong(TimelineFolder::getMessageCount)
                        .sum())
                .isZero();
        assertThat(view.getLiveList().stream()
                        .mapToLong(TimelineFolder::getMessageCount)
                        .sum())
                .isEqualTo(PAGE_SIZE);
    }

    private static void undoOversizedMailbox(EmbeddedShard shard) {
        for (int index = 0; index < 1280; index++) {
            execute(shard, Requests.copy(selectFirst(PAGE_SIZE), "Archive"));
        }
        UndoRunner undo = new UndoRunner(shard);
        undo.directive.getRepairBuilder().addCancelledClients(Requests.start().getClientAddress());

        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getErrorsList())
                .singleElement()
                .satisfies(error -> {
                    assertThat(error.getAddress()).isEqualTo(ADDRESS);
                    assertThat(error.getMessage()).contains("MiB of memory");
                });
        assertThatThrownBy(() -> inspectMailbox(undo)).hasMessageContaining("MiB of memory");

        undo.directive.addSkippedAddresses(ADDRESS);
        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getDone()).isTrue();
        assertThat(undo.runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getChanges())
                .isEqualTo(1);
    }

    private static UndoMailboxView inspectMailbox(UndoRunner undo) {
        InspectUndo.Builder request =
                InspectUndo.newBuilder().setUndo(1).setAddress(ADDRESS).setIncludeTimelines(true);
        return undo.call(ControlRequest.newBuilder().setInspectUndo(request)).getUndoMailbox();
    }

    private static Selection.Builder selectFirst(int count) {
        return Requests.select(1, UidSet.ofRange(1, count));
    }

    private static void execute(EmbeddedShard shard, MailboxRequest.Builder request) {
        shard.call(request.build()).join();
    }
}
