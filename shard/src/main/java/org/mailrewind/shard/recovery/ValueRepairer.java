package org.mailrewind.shard.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.wal.WalEntry;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.machine.LostValues;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.SegmentValue;
import org.mailrewind.shard.proto.SegmentValue.State;
import org.mailrewind.shard.proto.SegmentValueReference;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces one damaged value of a segment file by a peer's copy, which is at the same offset of the same file. Its
 * methods block.
 *
 * @param startedGroup is empty while the group starts, during which it verifies its checkpoint
 */
public record ValueRepairer(
        ShardAccess replica,
        NodeAddress self,
        Supplier<Optional<RaftGroup<?, ?>>> startedGroup,
        NodeResources resources) {
    private static final Logger LOG = LoggerFactory.getLogger(ValueRepairer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int LOG_BATCH_BYTES = 4 << 20;
    private static final RpcMethod<SegmentValueReference, SegmentValue> READ_VALUE =
            RpcMethod.of("shard.ReadSegmentValue", SegmentValueReference.parser(), SegmentValue.parser());

    /** What one peer has shown about its copy. */
    private enum Answer {
        SUPPLIED,
        DAMAGED,
        ABSENT,
        UNKNOWN,
        SILENT
    }

    /** The result of asking every peer once. */
    enum Outcome {
        REPAIRED,
        /** Each peer has a damaged copy. It is also the result without peers. */
        DAMAGED_ON_PEERS,
        /** Some peers have a damaged copy and the others none, so a replica that one of those replaces may be intact. */
        DAMAGED_OR_ABSENT,
        /** No peer has the value, because they have moved or deleted it, or are empty. */
        ABSENT_ON_PEERS,
        /** Every peer that has answered has a damaged copy, and one or more have not answered. */
        PEER_SILENT,
        UNKNOWN
    }

    /** Serves the values of the node's replicas. */
    public static void registerMethod(RpcServer server, IntFunction<Optional<ValueRepairer>> repairers) {
        server.register(
                READ_VALUE,
                reference -> CompletableFuture.supplyAsync(
                        () -> repairers
                                .apply(reference.getShard())
                                .orElseThrow(() -> new IllegalStateException("no such replica"))
                                .readForPeer(LostValues.toPointer(reference)),
                        Thread::startVirtualThread));
    }

    private SegmentValue readForPeer(ValuePointer pointer) {
        SegmentValue.Builder response = SegmentValue.newBuilder();
        try {
            return response.setValue(UnsafeByteOperations.unsafeWrap(
                            replica.getDatabase().readSegmentValue(pointer)))
                    .build();
        } catch (StorageException e) {
            // The position is read first: the rows that are read afterwards are at least as recent.
            boolean isCurrent = hasAppliedLog();
            if (!isLive(pointer)) {
                return response.setState(isCurrent ? State.STATE_ABSENT : State.STATE_UNKNOWN)
                        .build();
            }
            replica.reportIfCorrupt(e);
            boolean isLost = e.getDamagedValue() != null && isDamagedInCheckpoint(pointer);
            return response.setState(isLost ? State.STATE_DAMAGED : State.STATE_UNKNOWN)
                    .build();
        }
    }

    private boolean hasAppliedLog() {
        GroupStatus status = startedGroup.get().map(RaftGroup::getStatus).orElse(null);
        return status != null && status.leader().isPresent() && status.appliedIndex() >= status.lastLogIndex();
    }

    /** Returns whether a row points to the value. */
    boolean isLive(ValuePointer pointer) {
        try (ShardView view = replica.openBulkView()) {
            return view.hasSegmentValue(pointer);
        }
    }

    /** Returns whether the latest checkpoint has the same damage, so that a rebuild from it and the log cannot help. */
    boolean isDamagedInCheckpoint(ValuePointer pointer) {
        RaftGroup<?, ?> group = startedGroup.get().orElse(null);
        if (group == null) {
            return false;
        }
        String fileName = BodySegmentFiles.getFileName(pointer.segmentNumber());
        try (CommittedData.CheckpointLinks checkpoint =
                group.getCommittedData().linkLatestCheckpoint().orElse(null)) {
            if (checkpoint != null
                    && checkpoint.listFiles().stream()
                            .anyMatch(file -> file.getName().equals(fileName) && file.getSize() > pointer.offset())) {
                var _ = new BodySegmentFiles(checkpoint.getDirectory(), Runnable::run).readValue(pointer);
            }
            return false;
        } catch (StorageException e) {
            return e.getDamagedValue() != null;
        } catch (IOException e) {
            LOG.warn("Shard {} cannot look for {} in its checkpoint", replica.getShard(), pointer, e);
            return false;
        }
    }

    /** Asks the peers in turn, until one supplies a value that {@code writer} accepts. */
    Outcome repairValue(ValuePointer pointer, Consumer<byte[]> writer) {
        List<NodeAddress> peers = new ArrayList<>(
                startedGroup.get().map(RaftGroup::listLastKnownReplicas).orElse(List.of()));
        boolean knowsAllPeers = peers.remove(self);
        List<Answer> answers = new ArrayList<>();
        for (NodeAddress peer : peers) {
            answers.add(askPeer(peer, pointer, writer));
            if (answers.getLast() == Answer.SUPPLIED) {
                LOG.error(
                        "Shard {} has repaired the damaged {} from a peer; check the disk",
                        replica.getShard(),
                        pointer);
                resources.corruptions.increment();
                return Outcome.REPAIRED;
            }
        }
        LOG.warn("Shard {} cannot repair {}: the answers of {} are {}", replica.getShard(), pointer, peers, answers);
        if (!knowsAllPeers || answers.contains(Answer.UNKNOWN)) {
            return Outcome.UNKNOWN;
        }
        if (answers.contains(Answer.SILENT)) {
            return answers.contains(Answer.ABSENT) ? Outcome.UNKNOWN : Outcome.PEER_SILENT;
        }
        if (!answers.contains(Answer.ABSENT)) {
            return Outcome.DAMAGED_ON_PEERS;
        }
        return answers.contains(Answer.DAMAGED) ? Outcome.DAMAGED_OR_ABSENT : Outcome.ABSENT_ON_PEERS;
    }

    /** Repairs the value if an entry of this replica's log has it, which reaches back beyond the latest checkpoint. */
    boolean repairFromLog(ValuePointer pointer) throws IOException {
        RaftGroup<?, ?> group = replica.getGroup();
        CommittedData log = group.getCommittedData();
        long lastIndex = group.getStatus().appliedIndex();
        for (long index = log.getFirstIndex(); index <= lastIndex; ) {
            List<WalEntry> entries = log.readEntries(index, lastIndex, LOG_BATCH_BYTES);
            for (WalEntry entry : entries) {
                byte[] value = entry.command()
                        ? findValue(
                                LogRecords.parseRecord(
                                        Entry.parser(), UnsafeByteOperations.unsafeWrap(entry.payload())),
                                pointer)
                        : null;
                if (value != null) {
                    replica.getDatabase().repairSegmentValue(pointer, value);
                    LOG.error(
                            "Shard {} has repaired the damaged {} from its log; check the disk",
                            replica.getShard(),
                            pointer);
                    resources.corruptions.increment();
                    return true;
                }
            }
            index += Math.max(1, entries.size());
        }
        return false;
    }

    /** The leader logs a body's rows as they are stored. */
    private static byte @Nullable [] findValue(Object field, ValuePointer pointer) {
        return switch (field) {
            case ByteString bytes
            when bytes.size() == pointer.sizeBytes() && pointer.matchesValue(bytes.toByteArray()) ->
                bytes.toByteArray();
            case Message message -> findValue(List.copyOf(message.getAllFields().values()), pointer);
            case List<?> elements ->
                elements.stream()
                        .map(element -> findValue(element, pointer))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            default -> null;
        };
    }

    private Answer askPeer(NodeAddress peer, ValuePointer pointer, Consumer<byte[]> writer) {
        SegmentValue response;
        try {
            response = resources
                    .rpcClient
                    .call(peer, READ_VALUE, LostValues.toReference(replica.getShard(), pointer), TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            return switch (RpcException.findPeerState(e)) {
                case STOPPED, SILENT, REJECTING -> Answer.SILENT;
                case UNKNOWN -> Answer.UNKNOWN;
            };
        }
        return switch (response.getState()) {
            case STATE_INTACT -> {
                writer.accept(response.getValue().toByteArray());
                yield Answer.SUPPLIED;
            }
            case STATE_DAMAGED -> Answer.DAMAGED;
            case STATE_ABSENT -> Answer.ABSENT;
            case STATE_UNKNOWN, UNRECOGNIZED -> Answer.UNKNOWN;
        };
    }
}
