package org.mailrewind.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;
import static org.mailrewind.shard.machine.Requests.openFolder;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;

class ShardReplicaTest extends EmbeddedShard.LocalRaftNode {
    private static final int MAX_REQUEST_THREAD_COUNT = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    private Path directory;

    private StateMachine<?, ?> stateMachine;

    @Override
    public <A, R> RaftGroup<A, R> startGroup(String groupId, List<NodeAddress> voters, StateMachine<A, R> machine) {
        stateMachine = machine;
        return super.startGroup(groupId, voters, machine);
    }

    /** The answer from the emptied database would be NO_SUCH_MAILBOX, for which SMTP refuses mail permanently. */
    @Test
    void queuedReadIsNotAnsweredFromAStateThatIsBeingRebuilt() throws IOException {
        runWithReplica((replica, pool) -> {
            CompletableFuture<Void> poolReleased = blockPool(pool);
            CompletableFuture<MailboxResponse> read;
            try {
                read = readInbox(replica);
                replica.readBarrier().join();
                ((LocalRaftGroup<?, ?>) replica.getGroup()).stopLeadership().join();
                stateMachine.reset();
            } finally {
                poolReleased.complete(null);
            }
            assertThat(read.handle((_, failure) -> Failures.classify(failure).getCode())
                            .join())
                    .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);

            replica.getGroup().forceRecover().join();
            createMailbox(replica);
            assertThat(readInbox(replica).join().hasOpenedFolder()).isTrue();
        });
    }

    @Test
    void cachedReadNeedsLeadership() throws IOException {
        runWithReplica((replica, _) -> {
            MailboxResponse expected = readInbox(replica).join();
            assertThat(readInbox(replica)).succeedsWithin(TIMEOUT).isEqualTo(expected);
            ((LocalRaftGroup<?, ?>) replica.getGroup()).stopLeadership().join();
            assertThat(readInbox(replica))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(RaftException.class);
        });
    }

    private interface Scenario {
        void run(ShardReplica replica, WorkerPool requestPool) throws IOException;
    }

    /** Runs {@code scenario} on a leader that has one mailbox. */
    private void runWithReplica(Scenario scenario) throws IOException {
        InMemoryNetwork network = new InMemoryNetwork();
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        try (RpcClient client = network.newClient(getAddress());
                UndoService undo = new UndoService(UndoOptions.defaults(), registry);
                NodeResources resources = new NodeResources(
                        ShardOptions.defaults(directory), network.newServer(getAddress()), client, registry);
                ShardReplica replica = new ShardReplica(0, directory, resources, this, undo)) {
            replica.start(List.of(getAddress()));
            replica.getGroup().forceRecover().join();
            createMailbox(replica);
            scenario.run(replica, resources.requestPool);
        }
    }

    /** Occupies every thread of {@code pool} until the returned future completes. */
    private static CompletableFuture<Void> blockPool(WorkerPool pool) {
        CompletableFuture<Void> released = new CompletableFuture<>();
        for (int i = 0; i < MAX_REQUEST_THREAD_COUNT; i++) {
            pool.execute(released::join);
        }
        return released;
    }

    private static void createMailbox(ShardReplica replica) {
        CreateMailboxes.Builder mailboxes =
                CreateMailboxes.newBuilder().addAccounts(Account.newBuilder().setAddress(ADDRESS));
        replica.getControlService()
                .handle(ControlRequest.newBuilder()
                        .setCreateMailboxes(mailboxes)
                        .build())
                .join();
    }

    private static CompletableFuture<MailboxResponse> readInbox(ShardReplica replica) {
        return replica.getMailboxService()
                .handle(MailboxId.of(new Address(ADDRESS)), openFolder("INBOX").build());
    }
}
