package org.mailrewind.server.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.rpc.NodeAddress;

/** One term of a Raft group. It stands in for consensus: an entry that applies is durable, and any other is lost. */
final class CrashingLeader<A, R> implements StateMachine<A, R> {
    private final StateMachine<A, R> machine;
    private final Function<A, CrashPlan.Fate> fateOfEntry;
    private final Consumer<ByteString> onCommit;
    private final Runnable onCrash;
    private final LocalRaftGroup<A, R> group;
    private boolean crashed;

    CrashingLeader(
            EventQueue events,
            StateMachine<A, R> machine,
            Function<A, CrashPlan.Fate> fateOfEntry,
            Consumer<ByteString> onCommit,
            Runnable onCrash) {
        this.machine = machine;
        this.fateOfEntry = fateOfEntry;
        this.onCommit = onCommit;
        this.onCrash = onCrash;
        group = new LocalRaftGroup<>(
                "simulated", new NodeAddress("simulated", 1), this, events.createOrderedExecutor(10));
        group.startLeadership();
    }

    RaftGroup<A, R> getGroup() {
        return group;
    }

    boolean isServing() {
        return group.isLeader() && !crashed;
    }

    @Override
    public R apply(long index, ByteString command, A attachment) {
        if (crashed) {
            throw new RaftException(RaftException.Reason.NOT_LEADER, "the leader has crashed");
        }
        CrashPlan.Fate fate = fateOfEntry.apply(attachment);
        R result = null;
        if (fate != CrashPlan.Fate.CRASHES_BEFORE_COMMIT) {
            result = machine.apply(index, command, attachment);
            try {
                machine.endBatch(index);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            onCommit.accept(command);
        }
        if (fate != CrashPlan.Fate.SURVIVES) {
            crashed = true;
            group.stopLeadership();
            onCrash.run();
            throw new RaftException(RaftException.Reason.OUTCOME_UNKNOWN, "the leader has crashed");
        }
        return result;
    }

    @Override
    public long getAppliedIndex() {
        return machine.getAppliedIndex();
    }

    @Override
    public void onLeaderStart(long term) {
        machine.onLeaderStart(term);
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException {
        return machine.writeCheckpoint(directory);
    }

    @Override
    public void installCheckpoint(Path directory) throws IOException {
        machine.installCheckpoint(directory);
    }

    @Override
    public void reset() throws IOException {
        machine.reset();
    }
}
