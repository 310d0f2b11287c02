package org.mailrewind.systemtests.property;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.rpc.NodeAddress;

/** Gives a shard a {@link LocalRaftGroup} that applies each entry on the thread that proposes it. */
final class SingleReplicaNode implements RaftNode {
    private final NodeAddress address;
    private final Queue<Runnable> applyTasks = new ArrayDeque<>();

    SingleReplicaNode(NodeAddress address) {
        this.address = address;
    }

    @Override
    public NodeAddress getAddress() {
        return address;
    }

    @Override
    public <A, R> RaftGroup<A, R> startGroup(String groupId, List<NodeAddress> voters, StateMachine<A, R> machine) {
        return new LocalRaftGroup<>(groupId, address, machine, this::runApplyTask);
    }

    /** A task that another task submits runs after that one has returned. */
    private synchronized void runApplyTask(Runnable task) {
        applyTasks.add(task);
        if (applyTasks.size() == 1) {
            for (; !applyTasks.isEmpty(); applyTasks.remove()) {
                applyTasks.element().run();
            }
        }
    }

    @Override
    public void stopGroup(String groupId) {}

    @Override
    public void deleteGroup(String groupId) {}

    @Override
    public Set<String> listGroups() {
        return Set.of();
    }

    @Override
    public void close() {}
}
