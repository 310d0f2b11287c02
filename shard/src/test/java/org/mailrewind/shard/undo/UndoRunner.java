package org.mailrewind.shard.undo;

import java.time.Duration;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.EmbeddedShard;

/** Directs an {@link EmbeddedShard} through an undo of its whole history that files every email into Junk. */
final class UndoRunner {
    final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setUndo(1)
            .setRewindPoint(Point.newBuilder().setFilterVersion(0))
            .setRepair(Repair.newBuilder().setFilterSource("require \"fileinto\"; fileinto \"Junk\";"))
            .setWaitMs(20);
    private final EmbeddedShard shard;

    UndoRunner(EmbeddedShard shard) {
        this.shard = shard;
    }

    /** Repeats a new directive until the step is done or blocked. A paused directive is sent once. */
    UndoProgress runStep(UndoStep step) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        UndoProgress progress;
        do {
            progress =
                    call(ControlRequest.newBuilder().setDirectUndo(directive)).getUndoProgress();
        } while (!progress.getDone() && !progress.getBlocked() && !directive.getPaused());
        return progress;
    }

    ControlResponse call(ControlRequest.Builder request) {
        return shard.call(request.build(), Duration.ofMinutes(2)).join();
    }
}
