package org.mailrewind.shard.undo.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.CutoverOutcome;

/**
 * Logs a shard's parts, many to a command. Live requests queue behind a command on the apply thread, so commands are
 * small, and a {@link CommandWindow} limits their number in the log. Their rate follows that of the paced workers that build the parts.
 */
final class CutoverSequencer {
    private static final int MAX_COMMAND_ROW_COUNT = 1024;
    private static final int MAX_COMMAND_BYTES = 128 << 10;

    private final StepContext step;
    private final BiConsumer<MailboxId, CutoverOutcome> listener;
    private final BiConsumer<MailboxId, Throwable> failureListener;
    private final Deque<CutoverPart> waiting = new ArrayDeque<>();
    private final CommandWindow window = new CommandWindow();
    private long waitingRowCount;
    private long waitingBytes;
    private int pendingCommandCount;

    CutoverSequencer(
            StepContext step,
            BiConsumer<MailboxId, CutoverOutcome> listener,
            BiConsumer<MailboxId, Throwable> failureListener) {
        this.step = step;
        this.listener = listener;
        this.failureListener = failureListener;
    }

    void addPart(CutoverPart part) {
        waiting.add(part);
        waitingRowCount += part.getRowCount();
        waitingBytes += part.getSerializedSize();
    }

    /** Returns whether the next commands are full. Further parts would only wait, and be likelier to conflict. */
    boolean isFull() {
        return fillsCommands(CommandWindow.MIN_COMMAND_COUNT);
    }

    private boolean fillsCommands(long commandCount) {
        return waitingRowCount >= commandCount * MAX_COMMAND_ROW_COUNT
                || waitingBytes >= commandCount * MAX_COMMAND_BYTES;
    }

    /** Each command costs every replica as much as several parts, so only a full one follows a pending one. */
    void logWaitingParts() {
        while (pendingCommandCount == 0
                ? !waiting.isEmpty()
                : pendingCommandCount < window.getCommandCount() && fillsCommands(1)) {
            logParts(takeParts());
        }
    }

    private void logParts(List<CutoverPart> parts) {
        int pendingCount = ++pendingCommandCount;
        long startNanos = step.resources().pacer().getNanos();
        step.logCommand(
                CutoverApplier.createCommand(step.state().getRepair().getUndo(), parts),
                outcomes -> endCommand(parts, outcomes, startNanos, pendingCount),
                failure -> failCommand(parts, failure));
    }

    /** An exception rolls a whole command back, so its parts are logged alone to find the one that fails. */
    private void failCommand(List<CutoverPart> parts, Throwable failure) {
        pendingCommandCount--;
        if (parts.size() == 1) {
            failureListener.accept(new MailboxId(parts.getFirst().getMailbox()), failure);
        } else {
            parts.forEach(part -> logParts(List.of(part)));
        }
    }

    private List<CutoverPart> takeParts() {
        List<CutoverPart> parts = new ArrayList<>();
        long rowCount = 0;
        long sizeBytes = 0;
        do {
            CutoverPart part = waiting.removeFirst();
            parts.add(part);
            rowCount += part.getRowCount();
            sizeBytes += part.getSerializedSize();
        } while (!waiting.isEmpty()
                && rowCount + waiting.getFirst().getRowCount() <= MAX_COMMAND_ROW_COUNT
                && sizeBytes + waiting.getFirst().getSerializedSize() <= MAX_COMMAND_BYTES);
        waitingRowCount -= rowCount;
        waitingBytes -= sizeBytes;
        return parts;
    }

    private void endCommand(List<CutoverPart> parts, List<CutoverOutcome> outcomes, long startNanos, int pendingCount) {
        pendingCommandCount--;
        window.onCommandApplied(
                step.resources().pacer().getNanos() - startNanos,
                pendingCount,
                step.shard().hasRecentLongBatch());
        for (int index = 0; index < parts.size(); index++) {
            listener.accept(new MailboxId(parts.get(index).getMailbox()), outcomes.get(index));
        }
    }
}
