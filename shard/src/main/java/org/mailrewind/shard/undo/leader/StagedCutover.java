package org.mailrewind.shard.undo.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.StageCutover;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.shard.undo.worker.StageBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * A cutover that is too large for one command.
 *
 * <p>It writes the diff and the notice as invisible rows while the mailbox keeps serving. Each further round stages only
 * what was touched during the previous one, so the rounds shrink. The last runs while writes are held, and ends with the
 * command that publishes the stage. Its tasks run one after another.
 */
final class StagedCutover {
    /** A round this short predicts a short hold. */
    private static final int MAX_COMMAND_COUNT_BEFORE_HOLD = 4;

    /** If the rounds have not shrunk by now, only holding the writes makes them. */
    private static final int MAX_UNHELD_ROUND_COUNT = 8;

    /** While writes wait, commands share their round trips. Otherwise each leaves a gap for the shard's clients. */
    private static final int MAX_HELD_COMMANDS_IN_FLIGHT = 8;

    private final StepLeader leader;
    private final StepContext step;
    private final MailboxReplayer replayer;
    private @Nullable StageBuilder stage;
    private int roundCount;
    private int lastRoundCommandCount;

    StagedCutover(StepLeader leader, MailboxReplayer replayer) {
        this.leader = leader;
        this.step = leader.step;
        this.replayer = replayer;
    }

    /** Completes when the mailbox is cut over. */
    CompletableFuture<Void> run() {
        boolean hold = stage != null
                && (lastRoundCommandCount <= MAX_COMMAND_COUNT_BEFORE_HOLD || roundCount % MAX_UNHELD_ROUND_COUNT == 0);
        Executor background = step.resources.background();
        CompletableFuture<CutoverOutcome> round = hold
                ? leader.runWithWritesHeld(replayer.getId(), () -> runRound(true))
                : completedFuture(null).thenComposeAsync(_ -> runRound(false), background);
        return round.thenComposeAsync(
                outcome -> {
                    if (outcome == CutoverOutcome.STAGE_LOST) {
                        stage = null;
                    }
                    return outcome == CutoverOutcome.APPLIED ? completedFuture(null) : run();
                },
                background);
    }

    /** Gives {@code APPLIED} once the mailbox is cut over, and {@code CONFLICT} if it needs another round. */
    private CompletableFuture<CutoverOutcome> runRound(boolean publish) {
        StageBuilder current;
        try (ShardView view = step.shard.openView()) {
            StoredMailbox mailbox = step.findUnskippedMailbox(view, replayer);
            if (mailbox == null) {
                return completedFuture(CutoverOutcome.APPLIED);
            }
            if (stage == null) {
                step.catchUp(replayer, mailbox);
                stage = new StageBuilder(step.plan.getUndo(), step.shard.getTimeMs(), replayer, mailbox);
            } else {
                step.catchUp(replayer, mailbox, stage::observe);
                if (!stage.update(mailbox)) {
                    return completedFuture(CutoverOutcome.STAGE_LOST);
                }
            }
            current = stage;
        }
        roundCount++;
        lastRoundCommandCount = current.getUnsentCommandCount();
        return sendCommands(current, publish);
    }

    private CompletableFuture<CutoverOutcome> sendCommands(StageBuilder current, boolean publish) {
        if (current.getUnsentCommandCount() == 0) {
            return publish
                    ? leader.proposeCutovers(List.of(current.buildCutover())).thenApply(List::getFirst)
                    : completedFuture(CutoverOutcome.CONFLICT);
        }
        List<StageCutover> commands;
        try (ShardView view = step.shard.openView()) {
            StoredMailbox mailbox = step.findUnskippedMailbox(view, replayer);
            if (mailbox == null) {
                return completedFuture(CutoverOutcome.APPLIED);
            }
            commands = current.takeCommands(mailbox, publish ? MAX_HELD_COMMANDS_IN_FLIGHT : 1);
        }
        return commands.stream()
                .map(command -> sendCommand(command, publish))
                .reduce((first, second) -> first.thenCombine(
                        second, (outcome, other) -> outcome == CutoverOutcome.APPLIED ? other : outcome))
                .orElseThrow()
                .thenComposeAsync(
                        outcome -> outcome == CutoverOutcome.APPLIED
                                ? sendCommands(current, publish)
                                : completedFuture(outcome),
                        publish ? step.resources.urgent() : step.resources.background());
    }

    private CompletableFuture<CutoverOutcome> sendCommand(StageCutover command, boolean held) {
        CompletableFuture<CutoverOutcome> sent = held
                ? leader.propose(UndoCommand.newBuilder().setStage(command)).thenApply(List::getFirst)
                : leader.sequencer.submit(command);
        return sent.thenCompose(outcome -> outcome == CutoverOutcome.BUSY
                ? leader.delayRetry().thenCompose(_ -> sendCommand(command, held))
                : completedFuture(outcome));
    }
}
