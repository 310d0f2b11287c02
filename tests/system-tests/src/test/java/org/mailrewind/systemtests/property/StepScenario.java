package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.STORE_EQUALS_MODEL;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.systemtests.reference.Rule;
import org.mailrewind.systemtests.steps.Comparison;
import org.mailrewind.systemtests.steps.Invariant;
import org.mailrewind.systemtests.steps.MailboxDriver;
import org.mailrewind.systemtests.steps.ModelDriver;
import org.mailrewind.systemtests.steps.UidOrders;

/** A new shard that runs histories of steps one after the other, each in a mailbox of its own. */
final class StepScenario implements AutoCloseable {
    private static final int COMPARED_HISTORY_COUNT = 20;
    private static final int HISTORY_COUNT_PER_INVARIANT = 2;

    private final SteppedShard shard;
    private final Operator operator;
    private final UidOrders uidOrders = new UidOrders();

    StepScenario(Path directory, Statistics statistics) throws IOException {
        shard = new SteppedShard(directory, new UndoOptions(1, 64 << 20, 256), FeatureLevel.LATEST);
        operator = new Operator(shard, statistics);
    }

    MailboxDriver createMailbox() {
        uidOrders.clear();
        return new ShardDriver(shard, operator, uidOrders);
    }

    Comparison compareWithModel(Set<Rule> disabledRules) {
        return new Comparison(this::createMailbox, () -> new ModelDriver(disabledRules, uidOrders));
    }

    void compareHistories(long seed) {
        for (int index = 0; index < COMPARED_HISTORY_COUNT; index++) {
            Optional<String> mismatch = compareWithModel(Set.of())
                    .findMinimalMismatch(Comparison.generateHistory(seed * COMPARED_HISTORY_COUNT + index));
            STORE_EQUALS_MODEL.check(mismatch.isEmpty(), mismatch::orElseThrow);
        }
    }

    void checkInvariants(long seed) {
        for (Invariant invariant : Invariant.values()) {
            for (int index = 0; index < HISTORY_COUNT_PER_INVARIANT; index++) {
                invariant.check(seed * HISTORY_COUNT_PER_INVARIANT + index, this::createMailbox);
            }
        }
    }

    @Override
    public void close() {
        shard.close();
    }
}
