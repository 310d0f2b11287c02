package org.mailrewind.imap;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.function.UnaryOperator;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.CutoverBatch;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Logs the commands of paused undos, so that a test can apply a cutover between any two requests. */
final class ManualCutovers implements ShardUndo.Factory {
    private volatile ShardContext context;
    private long undo;

    /** Applies a cutover, without a notice, that changes {@code uids} by {@code repair}. Its null removes a message. */
    synchronized void changeMessages(MailboxId id, String source, UidSet uids, UnaryOperator<Message> repair) {
        undo++;
        logDirective(UndoStep.UNDO_STEP_REPLAY, 2 * undo);
        logDirective(UndoStep.UNDO_STEP_COMMIT, 2 * undo + 1);
        try (ShardView view = context.openView()) {
            StoredMailbox mailbox = view.findMailbox(id);
            long folderId = mailbox.getFolders().find(source).getId();
            MailboxDiff.Builder diff = MailboxDiff.newBuilder();
            uids.stream().forEach(uid -> {
                Message message = mailbox.toMessage(mailbox.getMessages().find(folderId, uid));
                Message repaired = repair.apply(message);
                ChangeRecord.Builder change = diff.addChangesBuilder()
                        .setKind(ChangeKind.CHANGE_KIND_REMOVED)
                        .setMessageId(message.id().value())
                        .setEmailId(message.emailId().value())
                        .setBefore(message.toImage());
                if (repaired != null) {
                    change.setAfter(repaired.toImage())
                            .setKind(
                                    repaired.folder().equals(source)
                                            ? ChangeKind.CHANGE_KIND_FLAGS
                                            : ChangeKind.CHANGE_KIND_MOVED);
                }
            });
            MailboxCutover.Builder cutover = MailboxCutover.newBuilder()
                    .setMailbox(id.value())
                    .setVersion(mailbox.getVersion())
                    .setDiff(diff);
            logCommand(UndoCommand.newBuilder()
                    .setCutovers(CutoverBatch.newBuilder().setUndo(undo).addCutovers(cutover)));
        }
        logCommand(UndoCommand.newBuilder().setFinish(FinishStep.newBuilder().setStepId(2 * undo + 1)));
    }

    void refuseWrites(MailboxId id) {
        context.setWritesRefused(id, true);
    }

    /** Returns an engine that applies commands and runs no task. */
    @Override
    public ShardUndo create(ShardContext shardContext) {
        context = shardContext;
        return new UndoService(UndoOptions.defaults(), _ -> {}, new SimpleMeterRegistry()).create(shardContext);
    }

    private void logDirective(UndoStep step, long sequence) {
        logCommand(UndoCommand.newBuilder()
                .setDirective(UndoDirective.newBuilder()
                        .setUndo(undo)
                        .setSequence(sequence)
                        .setStep(step)
                        .setPaused(true)
                        .setRewindPoint(Point.newBuilder().setTimeMs(context.getTimeMs()))));
    }

    private void logCommand(UndoCommand.Builder command) {
        context.propose(command.build().toByteString()).join();
    }
}
