package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.rpc.NodeAddress;

/** The library's settings for one replica, and its link to the adapter's storage and transport. */
public final class LibraryOptions extends NodeOptions {
    /** Per replica; at this bound the 24 replicas of a typical node take at most 3/8 of the heap. */
    public static final long MAX_UNAPPLIED_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 32L << 20);

    /** Above {@code Proposals.MAX_PENDING_COUNT}, so that publishing to the library's queues never blocks. */
    private static final int QUEUE_CAPACITY = 2048;
    /** The library's heartbeats only carry the commit index to idle followers and pace its retries. */
    private static final int HEARTBEAT_INTERVAL_MILLIS = 312;

    /** Enough for every entry that a shard proposes during one round trip to leave at once. */
    private static final int MAX_APPENDS_IN_FLIGHT = 8;

    private static final Duration CHECKPOINT_TRANSFER_TIMEOUT = Duration.ofHours(24);

    private final MessageSender outbound;
    private final Path checkpointDirectory;

    public LibraryOptions(
            List<NodeAddress> initialVoters,
            Duration electionTimeout,
            StateMachine driver,
            Runnable installLogManager,
            RaftMetaStorage voteStorage,
            MessageSender outbound,
            Path checkpointDirectory,
            SnapshotStorage checkpointStorage) {
        this.outbound = outbound;
        this.checkpointDirectory = checkpointDirectory;
        setInitialConf(Membership.of(initialVoters, List.of()).toConfiguration());
        setFsm(driver);
        setElectionTimeoutMs(
                Math.clamp(3 * electionTimeout.toMillis(), PatchedNodeImpl.TIMEOUT_MILLIS, Integer.MAX_VALUE));
        setSnapshotIntervalSecs(0);
        setFilterBeforeCopyRemote(true);
        setRpcInstallSnapshotTimeout((int) CHECKPOINT_TRANSFER_TIMEOUT.toMillis());
        setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public @Nullable LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return null;
            }

            // The library's only call between creating its log manager and initializing it.
            @Override
            public LogEntryCodecFactory createLogEntryCodecFactory() {
                installLogManager.run();
                return super.createLogEntryCodecFactory();
            }

            @Override
            public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
                return voteStorage;
            }

            @Override
            public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
                return checkpointStorage;
            }
        });
        RaftOptions options = getRaftOptions();
        options.setElectionHeartbeatFactor(getElectionTimeoutMs() / HEARTBEAT_INTERVAL_MILLIS);
        options.setDisruptorBufferSize(QUEUE_CAPACITY);

        options.setMaxReplicatorInflightMsgs(MAX_APPENDS_IN_FLIGHT);
        options.setMaxByteCountPerRpc(LibrarySetup.TRANSFER_CHUNK_BYTES);
    }

    /** Overridden because the setter needs the library's default transport on the class path. */
    @Override
    public String getSnapshotUri() {
        return checkpointDirectory.toString();
    }

    MessageSender getMessageSender() {
        return outbound;
    }
}
