package org.mailrewind.shard.undo.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.store.ShardView;

/**
 * The COMMIT step. Most mailboxes are idle, so their cutovers are proposed optimistically, many to a command. One that
 * conflicts is cut over alone while its writes are held, and one that is too large for a command is staged. A follower
 * prepares the cutovers of the mailboxes that it has replayed; those that do not apply return to the queue as the
 * leader's own.
 */
final class CutoverProcessor implements StepProcessor {
    /** Enough to prepare the next round while one is in the log. More would only make conflicts likelier. */
    private static final int MAX_CONCURRENT_BATCH_COUNT = 8;

    private static final int BATCH_MAILBOX_COUNT = 16;

    /** The longer a batch takes to prepare, the likelier its first mailboxes are to conflict. */
    private static final int BATCH_VERB_COUNT = 4096;

    /** @param retry runs if the cutover does not apply */
    private record Prepared(CutoverPart cutover, Function<CutoverOutcome, CompletableFuture<Void>> retry) {}

    private final StepLeader leader;
    private final StepContext step;
    private final ReplayCache cache;

    CutoverProcessor(StepLeader leader, ReplayCache cache) {
        this.leader = leader;
        this.step = leader.step;
        this.cache = cache;
    }

    @Override
    public int getMaxConcurrentBatchCount() {
        return MAX_CONCURRENT_BATCH_COUNT;
    }

    @Override
    public CompletableFuture<Void> startBatch() {
        return completedFuture(null).thenComposeAsync(_ -> prepareBatch(), step.resources.background());
    }

    @Override
    public @Nullable StepResults getUnloggedResults() {
        return null;
    }

    private CompletableFuture<Void> prepareBatch() {
        MailboxQueue.Entry first = step.pollMailbox();
        if (first == null) {
            return completedFuture(null);
        }
        NodeAddress holder = cache.findHolder(first.id());
        List<MailboxQueue.Entry> entries = new ArrayList<>(List.of(first));
        entries.addAll(step.queue.pollWhile(
                entry -> Objects.equals(holder, cache.findHolder(entry.id())), BATCH_MAILBOX_COUNT - 1));
        if (holder == null) {
            return prepareLocally(entries);
        }
        cache.clearHolder(entries);
        return leader.callFollower(holder, entries).thenCompose(result -> {
            if (!result.getCompleted()) {
                cache.clearHolder(holder);
            }
            return proposeFollowerCutovers(entries, result);
        });
    }

    private CompletableFuture<Void> prepareLocally(List<MailboxQueue.Entry> entries) {
        List<Prepared> batch = new ArrayList<>();
        CompletableFuture<Void> staged = completedFuture(null);
        int index = 0;
        try (ShardView view = step.shard.openView()) {
            long verbCount = 0;
            while (index < entries.size() && verbCount < BATCH_VERB_COUNT) {
                MailboxQueue.Entry entry = entries.get(index++);
                StepContext.Preparation preparation = step.prepareCutover(cache, view, entry);
                if (preparation == null) {
                    continue;
                }
                MailboxCutoverTask task = new MailboxCutoverTask(leader, preparation.replayer(), preparation.builder());
                CutoverPart part = preparation.part();
                if (part == null) {
                    staged = recordFailure(entry, task.continueAfter(CutoverOutcome.CONTINUE));
                    break;
                }
                verbCount += preparation.verbCount();
                batch.add(new Prepared(part, outcome -> recordFailure(entry, task.continueAfter(outcome))));
            }
        }
        step.queue.putBack(entries.subList(index, entries.size()));
        return CompletableFuture.allOf(propose(batch), staged);
    }

    private CompletableFuture<Void> proposeFollowerCutovers(List<MailboxQueue.Entry> entries, FollowerResult result) {
        Map<Long, MailboxQueue.Entry> unprepared = new LinkedHashMap<>();
        entries.forEach(entry -> unprepared.put(entry.id().value(), entry));
        List<Prepared> batch = new ArrayList<>();
        for (CutoverPart cutover : result.getPartsList()) {
            MailboxQueue.Entry entry = Objects.requireNonNull(unprepared.remove(cutover.getMailbox()));
            batch.add(new Prepared(cutover, _ -> {
                step.queue.putBack(List.of(entry));
                return completedFuture(null);
            }));
        }
        step.queue.putBack(List.copyOf(unprepared.values()));
        return propose(batch);
    }

    /** An exception rolls a whole command back, so its mailboxes are retried alone to find the one that fails. */
    private CompletableFuture<Void> propose(List<Prepared> batch) {
        List<CompletableFuture<CutoverOutcome>> outcomes =
                leader.sequencer.submit(batch.stream().map(Prepared::cutover).toList());
        return CompletableFuture.allOf(IntStream.range(0, batch.size())
                .mapToObj(index -> outcomes.get(index)
                        .exceptionally(_ -> CutoverOutcome.CONFLICT)
                        .thenCompose(outcome -> outcome == CutoverOutcome.DONE
                                ? completedFuture(null)
                                : batch.get(index).retry().apply(outcome)))
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> recordFailure(MailboxQueue.Entry entry, CompletableFuture<Void> cutover) {
        return cutover.exceptionally(failure -> {
            step.recordFailure(entry, failure);
            return null;
        });
    }
}
