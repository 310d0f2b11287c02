package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.State;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import org.mailrewind.raft.election.Elector;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.wal.LogWriter;
import org.mailrewind.rpc.NodeAddress;

class CampaignTest {
    /**
     * The library releases its lock while a campaign waits for the log to be synced. A step-down in that interval
     * leaves a follower that the first campaign then tries to make the leader.
     */
    @Test
    void secondCampaignDoesNotInterruptOneThatWaitsForTheLog(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3, TestCluster.NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            cluster.nodes.forEach(Node::kill);
            // Without its peers, the replica starts no campaign by itself.
            Node replica = cluster.nodes.getFirst();
            replica.start();
            PatchedNodeImpl node = (PatchedNodeImpl)
                    NodeManager.getInstance().get(TestCluster.GROUP, Membership.toPeerId(replica.address));
            long term = node.getTerm();

            CompletableFuture<Void> resumeLog = pauseLogWriter(replica);
            FutureTask<Void> first = new FutureTask<>(() -> node.campaignAfter(term), null);
            FutureTask<Void> second = new FutureTask<>(() -> node.campaignAfter(term + 1), null);
            try {
                runUntilBlocked(first);
                assertThat(node.getNodeState()).isEqualTo(State.STATE_CANDIDATE);
                runUntilBlocked(second);
                assertThat(node.getNodeState()).isEqualTo(State.STATE_CANDIDATE);
                assertThat(node.getTerm()).isEqualTo(term + 1);
            } finally {
                resumeLog.complete(null);
            }
            first.get();
            second.get();
            assertThat(node.getTerm()).isEqualTo(term + 2);
        }
    }

    @Test
    void voterDefersItsCampaignOnceForAReadyCandidate(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3, TestCluster.NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            List<NodeAddress> voters = cluster.waitForLeader().group.getStatus().voters();
            cluster.nodes.forEach(Node::kill);
            Node last = cluster.nodes.stream()
                    .filter(node -> node.address.equals(voters.getLast()))
                    .findFirst()
                    .orElseThrow();
            last.start();
            Incarnation<?, ?> replica = findIncarnation(last);
            Elector elector = replica.elector;
            ProbeRequest probe = Elector.createProbeRequest(
                            voters.getFirst(), TestCluster.GROUP, replica.node.getLastEntry())
                    .setReadyToCampaign(true)
                    .build();
            TestCluster.waitUntil("a due campaign", elector::isCampaignDue);

            // The monitor keeps the node's own ticks out.
            synchronized (elector) {
                int deferredTickCount = 0;
                elector.onProbe(probe);
                while (!elector.isCampaignDue() && deferredTickCount < 100) {
                    elector.onTick();
                    elector.onProbe(probe);
                    deferredTickCount++;
                }
                assertThat(deferredTickCount).isBetween(1, 99);
            }
        }
    }

    private static Incarnation<?, ?> findIncarnation(Node node) throws Exception {
        Map<?, ?> supervisors = (Map<?, ?>)
                ReflectionSupport.tryToReadFieldValue(JRaftNode.class.getDeclaredField("replicas"), node.raft)
                        .get();
        return ((ReplicaSupervisor<?, ?>) supervisors.get(TestCluster.GROUP)).getRunning();
    }

    /** Returns when the campaign waits for the log or for another campaign, and not for a briefly held lock. */
    private static void runUntilBlocked(Runnable campaign) {
        Thread thread = Thread.ofPlatform().start(campaign);
        TestCluster.waitUntil("the campaign is blocked", () -> {
            StackTraceElement[] stack = thread.getStackTrace();
            boolean waitsForCampaign = thread.getState() == Thread.State.BLOCKED
                    && stack.length > 0
                    && stack[0].getMethodName().equals("campaignAfter");
            return waitsForCampaign
                    || Arrays.stream(stack)
                            .anyMatch(frame -> frame.getMethodName().equals("getLastLogId")
                                    && thread.getState() == Thread.State.WAITING);
        });
    }

    private static CompletableFuture<Void> pauseLogWriter(Node replica) throws Exception {
        NodeContext context = (NodeContext)
                ReflectionSupport.tryToReadFieldValue(JRaftNode.class.getDeclaredField("context"), replica.raft)
                        .get();
        CompletableFuture<Void> resume = new CompletableFuture<>();
        context.logWriter().submit(new LogWriter.Change() {
            @Override
            public void write() {
                resume.join();
            }

            @Override
            public void complete(Exception failure) {}
        });
        return resume;
    }
}
