package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;

class DormantMailboxTest {
    private static final List<String> NAMES = List.of("dormant", "active", "before-commit", "during-commit");

    private final UndoService service = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
    private ShardContext context;
    private EmbeddedShard shard;
    private UndoRunner undo;
    private int emailCount;

    @BeforeEach
    void beginFirstCommit(@TempDir Path directory) throws IOException {
        shard = new EmbeddedShard(ShardOptions.defaults(directory), replica -> {
            context = replica;
            return service.create(replica);
        });
        undo = new UndoRunner(shard);
        NAMES.forEach(name -> shard.createMailbox(name + "@example.org", "", 0));
        NAMES.forEach(this::deliverEmail);
        setRewindPoint(1);
        deliverEmail("active");
        undo.runStep(UndoStep.UNDO_STEP_REPLAY);
        deliverEmail("before-commit");
        undo.directive.setPaused(true);
        undo.runStep(UndoStep.UNDO_STEP_COMMIT);
        deliverEmail("during-commit");
        undo.directive.setPaused(false);
    }

    @AfterEach
    void closeShard() {
        shard.close();
        service.close();
    }

    @Test
    void onlyVerbsBeforeTheCommitsFirstDirectivePutAMailboxInScope() {
        UndoProgress progress = undo.runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(listCutOverNames(1)).containsExactly("active", "before-commit");
        assertThat(progress.getTotals().getChanges()).isEqualTo(2);
        assertThat(progress.getMailboxesDone()).isEqualTo(NAMES.size());
        assertThat(undo.runStep(UndoStep.UNDO_STEP_VERIFY).getTotals().getChanges())
                .isZero();
    }

    @Test
    void windowCountsFromTheReplaysRealStart() {
        undo.runStep(UndoStep.UNDO_STEP_COMMIT);
        setRewindPoint(2);
        undo.directive.setUndo(2).getRepairBuilder().clear().addRevertedUndos(1);
        undo.runStep(UndoStep.UNDO_STEP_REPLAY);

        assertThat(undo.runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getChanges())
                .isEqualTo(2);
        assertThat(listCutOverNames(2)).containsExactly("active", "before-commit", "during-commit");
    }

    private void setRewindPoint(long filterVersion) {
        undo.directive.getActiveFilterBuilder().setVersion(filterVersion).setSource("keep;");
        undo.call(ControlRequest.newBuilder().setActivateFilter(undo.directive.getActiveFilter()));
        undo.directive.getRewindPointBuilder().setFilterVersion(filterVersion);
    }

    private void deliverEmail(String name) {
        shard.call(Requests.deliver("email" + ++emailCount)
                        .setAddress(name + "@example.org")
                        .build())
                .join();
    }

    private List<String> listCutOverNames(long undoNumber) {
        try (ShardView view = context.openView()) {
            return NAMES.stream()
                    .filter(name -> view.findMailbox(MailboxId.of(new Address(name + "@example.org")))
                                    .getLastCutover()
                            == undoNumber)
                    .toList();
        }
    }
}
