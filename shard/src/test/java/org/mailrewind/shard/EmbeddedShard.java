package org.mailrewind.shard;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.ControlClient;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.shard.maintenance.PasswordHashWrapper;
import org.mailrewind.shard.outbox.OutboxService;
import org.mailrewind.shard.outbox.RelayOptions;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.ShardUndo;

/**
 * A real shard in this process, without replication or sockets, for the tests of the modules above. It owns every
 * address. A call is never retried, and any failure is a {@link RefusedException}.
 */
public final class EmbeddedShard implements MailboxClient, ControlClient, AutoCloseable {
    private static final NodeAddress ADDRESS = NodeAddress.parse("embedded:1");
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final LocalRaftNode raftNode = new LocalRaftNode();
    private final RpcClient rpc;
    private final ShardHost host;

    public EmbeddedShard(ShardOptions options, ShardUndo.Factory undoFactory) throws IOException {
        InMemoryNetwork network = new InMemoryNetwork();
        rpc = network.newClient(ADDRESS);
        host = new ShardHost(
                options, raftNode, network.newServer(ADDRESS), rpc, undoFactory, new SimpleMeterRegistry());
        host.startReplica(0, List.of(ADDRESS)).forceRecover().join();
    }

    /** Logs a command as the leader's own background work does, and waits until it has applied. */
    public void submitCommand(Command.Builder command) {
        host.getReplica(0).getProposer().submit(command).join();
    }

    /** Starts a leadership in a new epoch, as a lossy forced recovery does, and applies its gap if the feature level allows. */
    public void forceRecovery() {
        forceRecovery(0);
    }

    /** Like {@link #forceRecovery()}, after the coordinator has accepted the filter {@code precedingFilterVersion}. */
    public void forceRecovery(long precedingFilterVersion) {
        LocalRaftGroup<?, ?> group = Objects.requireNonNull(raftNode.group);
        host.stopMaintenanceTimer();
        group.stopLeadership().join();
        host.prepareRecovery(0, false, precedingFilterVersion);
        group.startLeadership(Epochs.createFirstTerm(group.getTerm())).join();
        host.startMaintenance();
        group.readBarrier().join();
    }

    PasswordHashWrapper createHashWrapper(UnaryOperator<String> wrapIfWeak) {
        return host.createHashWrapper(wrapIfWeak);
    }

    /** Creates a mailbox and waits for it. A {@code quotaBytes} of zero means no limit. */
    public void createMailbox(String address, String passwordHash, long quotaBytes) {
        Account.Builder account = Account.newBuilder()
                .setAddress(address)
                .setPasswordHash(passwordHash)
                .setQuotaBytes(quotaBytes);
        ControlRequest.Builder request = ControlRequest.newBuilder()
                .setCreateMailboxes(CreateMailboxes.newBuilder().addAccounts(account));
        call(request.build(), TIMEOUT).join();
    }

    @Override
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        return rpc.call(ADDRESS, ShardMethods.MAILBOX, request, TIMEOUT).thenApply(response -> {
            if (response.hasFailure()) {
                throw new RefusedException(response.getFailure());
            }
            return response;
        });
    }

    @Override
    public CompletableFuture<ControlResponse> call(ControlRequest request, Duration timeout) {
        return rpc.call(ADDRESS, ShardMethods.CONTROL, request, timeout).thenApply(response -> {
            if (response.hasFailure()) {
                throw new RefusedException(response.getFailure());
            }
            return response;
        });
    }

    public OutboxService startOutbox(RelayOptions options) {
        return startOutbox(options, this);
    }

    public OutboxService startOutbox(RelayOptions options, MailboxClient client) {
        return new OutboxService(options, host.getReplicas(), client, new SimpleMeterRegistry());
    }

    List<String> listRecentAlerts() {
        return host.listRecentAlerts();
    }

    @Override
    public void close() {
        host.close();
        rpc.close();
    }

    static class LocalRaftNode implements RaftNode {
        private final ExecutorService applyThread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("embedded-shard").daemon().factory());
        private @Nullable LocalRaftGroup<?, ?> group;

        @Override
        public NodeAddress getAddress() {
            return ADDRESS;
        }

        @Override
        public <A, R> RaftGroup<A, R> startGroup(String groupId, List<NodeAddress> voters, StateMachine<A, R> machine) {
            LocalRaftGroup<A, R> started = new LocalRaftGroup<>(groupId, ADDRESS, machine, applyThread);
            group = started;
            return started;
        }

        @Override
        public void stopGroup(String groupId) {
            if (group != null) {
                group.stopLeadership().join();
                group = null;
            }
            close();
        }

        @Override
        public void deleteGroup(String groupId) {
            stopGroup(groupId);
        }

        @Override
        public Set<String> listGroups() {
            return group == null ? Set.of() : Set.of(group.getId());
        }

        @Override
        public void close() {
            applyThread.close();
        }
    }
}
