package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.replication.OutboundMessages;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;

/** Two races in the library's promotion of a learner. */
class PromotionTest {
    @TempDir
    Path root;

    @Test
    void idleGroupPromotesALearnerWhoseLastResponseCameEarly() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1, TestCluster.NO_DEMOTION)) {
            cluster.append("a");
            Node leader = cluster.waitForLeader();
            Object node = NodeManager.getInstance().get(TestCluster.GROUP, Membership.toPeerId(leader.address));
            Field field = NodeImpl.class.getDeclaredField("replicatorGroup");
            field.setAccessible(true);
            Object replicators = field.get(node);
            AtomicInteger waitCount = new AtomicInteger();
            field.set(
                    node,
                    Proxy.newProxyInstance(
                            getClass().getClassLoader(),
                            new Class<?>[] {ReplicatorGroup.class},
                            (_, method, arguments) -> {
                                if (method.getName().equals("waitCaughtUp")) {
                                    waitCount.incrementAndGet();
                                    Thread.sleep(300);
                                }
                                return method.invoke(replicators, arguments);
                            }));

            cluster.addNode().start();
            leader.group
                    .changeReplicas(TestCluster.listAddresses(cluster.nodes))
                    .get(60, TimeUnit.SECONDS);
            assertThat(waitCount).hasPositiveValue();
            assertThat(leader.group.getStatus().voters()).hasSize(2);
        }
    }

    @Test
    void secondReplicatorDoesNotInterruptADownload() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1, TestCluster.NO_DEMOTION)) {
            NodeAddress peer = cluster.addNode().address;
            try (RpcServer server = cluster.network.newServer(peer)) {
                AtomicInteger offerCount = new AtomicInteger();
                CompletableFuture<InstallSnapshotResponse> download = new CompletableFuture<>();
                server.register(LibraryProtocol.INSTALL_CHECKPOINT, _ -> {
                    offerCount.incrementAndGet();
                    return download;
                });
                NodeContext context = (NodeContext) ReflectionSupport.tryToReadFieldValue(
                                JRaftNode.class.getDeclaredField("context"), cluster.nodes.getFirst().raft)
                        .get();
                // An offer uses neither the executor nor the pacer.
                OutboundMessages outbound = new OutboundMessages(context, null, null);

                CompletableFuture<Object> first = offerCheckpoint(outbound, peer);
                TestCluster.waitUntil("the first offer", () -> offerCount.get() == 1);
                assertThat(offerCheckpoint(outbound, peer).get(30, TimeUnit.SECONDS))
                        .isInstanceOfSatisfying(
                                ErrorResponse.class,
                                error -> assertThat(error.getErrorCode()).isEqualTo(RaftError.EBUSY.getNumber()));
                assertThat(offerCount).hasValue(1);

                download.complete(InstallSnapshotResponse.newBuilder()
                        .setTerm(1)
                        .setSuccess(true)
                        .build());
                assertThat(first.join()).isEqualTo(download.join());
                assertThat(offerCheckpoint(outbound, peer).join()).isEqualTo(download.join());
            }
        }
    }

    private static CompletableFuture<Object> offerCheckpoint(OutboundMessages outbound, NodeAddress peer) {
        InstallSnapshotRequest request = InstallSnapshotRequest.newBuilder()
                .setGroupId(TestCluster.GROUP)
                .setServerId("leader:1")
                .setPeerId(peer.toString())
                .setTerm(1)
                .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(1).setLastIncludedTerm(1))
                .setUri("remote://leader:1/1")
                .build();
        CompletableFuture<Object> result = new CompletableFuture<>();
        outbound.send(
                Membership.toPeerId(peer).getEndpoint(),
                request,
                (response, failure) -> result.complete(response != null ? response : failure),
                Duration.ofMinutes(2));
        return result;
    }
}
