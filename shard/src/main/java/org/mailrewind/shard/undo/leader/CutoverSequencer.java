package org.mailrewind.shard.undo.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.undo.pacing.CutoverPacer;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.UndoResources;

/**
 * Logs one shard's prepared cutovers and stage parts in rounds. Live requests queue behind them on the apply thread, so
 * one round is in the log at a time, and {@link CutoverPacer} and {@link ApplyBudget} decide its size and start.
 * Commands for a mailbox whose writes are held do not wait here. Thread-safe.
 */
final class CutoverSequencer {
    private record Item(CutoverPart part, CompletableFuture<CutoverOutcome> outcome) {
        int getSizeBytes() {
            return part.getSerializedSize();
        }
    }

    private final StepLeader leader;
    private final CutoverPacer pacer = new CutoverPacer();
    private final Deque<Item> waiting = new ArrayDeque<>();
    private boolean running;

    CutoverSequencer(StepLeader leader) {
        this.leader = leader;
    }

    /** Returns each cutover's outcome. One fails if any cutover that shares its command throws. */
    List<CompletableFuture<CutoverOutcome>> submit(List<CutoverPart> cutovers) {
        List<Item> items = cutovers.stream()
                .map(cutover -> new Item(cutover, new CompletableFuture<>()))
                .toList();
        enqueue(items);
        return items.stream().map(Item::outcome).toList();
    }

    private void enqueue(List<Item> items) {
        synchronized (this) {
            waiting.addAll(items);
            if (running) {
                return;
            }
            running = true;
        }
        runRound();
    }

    private synchronized List<Item> takeRound() {
        List<Item> round = new ArrayList<>();
        int remainingBytes = pacer.getMaxRoundSizeBytes();
        while (!waiting.isEmpty() && (round.isEmpty() || waiting.getFirst().getSizeBytes() <= remainingBytes)) {
            round.add(waiting.removeFirst());
            remainingBytes -= round.getLast().getSizeBytes();
        }
        running = !round.isEmpty();
        return round;
    }

    private void runRound() {
        List<Item> round = takeRound();
        if (round.isEmpty()) {
            return;
        }
        UndoResources resources = leader.step.resources;
        long startNanos = resources.nanoClock().getAsLong();
        propose(round).whenComplete((_, _) -> {
            long nowNanos = resources.nanoClock().getAsLong();
            long applyNanos = leader.getApplyTimer().takeNanos();
            int sizeBytes = round.stream().mapToInt(Item::getSizeBytes).sum();
            pacer.recordRound(sizeBytes, applyNanos, nowNanos - startNanos);
            long delayNanos = resources.applyBudget().charge(sizeBytes, applyNanos, startNanos, nowNanos);
            if (delayNanos == 0) {
                resources.urgent().execute(this::runRound);
            } else {
                CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, resources.urgent())
                        .execute(this::runRound);
            }
        });
    }

    private CompletableFuture<Void> propose(List<Item> round) {
        completeAll(round, leader.proposeCutovers(round.stream().map(Item::part).toList()));
        return CompletableFuture.allOf(round.stream().map(Item::outcome).toArray(CompletableFuture[]::new));
    }

    private static void completeAll(List<Item> items, CompletableFuture<List<CutoverOutcome>> command) {
        command.whenComplete((outcomes, failure) -> {
            for (int index = 0; index < items.size(); index++) {
                if (failure == null) {
                    items.get(index).outcome().complete(outcomes.get(index));
                } else {
                    items.get(index).outcome().completeExceptionally(failure);
                }
            }
        });
    }
}
