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
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
 * @param logSearches by value, the search of this replica's log that is running or has found nothing
 */
public record ValueRepairer(
        ShardAccess replica,
        NodeAddress self,
        Supplier<Optional<RaftGroup<?, ?>>> startedGroup,
        NodeResources resources,
        ConcurrentMap<ValuePointer, CompletableFuture<Boolean>> logSearches) {
    private static final Logger LOG = LoggerFactory.getLogger(ValueRepairer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long LOG_SEARCH_WAIT_MS = 500;
    private static final int LOG_BATCH_BYTES = 4 << 20;
    private static final RpcMethod<SegmentValueReference, SegmentValue> READ_VALUE =
            RpcMethod.of("shard.ReadSegmentValue", SegmentValueReference.parser(), SegmentValue.parser());

    /** What one peer has shown about its copy. */
    private enum Answer {
        SUPPLIED,
        DAMAGED,
        ABSENT,
        NO_REPLICA,
        UNKNOWN,
        SILENT
    }

    /** @param isDamagedOnLeader whether a leader that serves has confirmed the damage */
    record Result(Outcome outcome, boolean isDamagedOnLeader) {}

    /** {@code response} is empty unless the peer has answered. */
    private record Reply(Answer answer, SegmentValue response) {}

    /** The result of asking every peer once. */
    enum Outcome {
        REPAIRED,
        /** Each peer has a damaged copy. It is also the result without peers. */
        DAMAGED_ON_PEERS,
        /** Each peer has a damaged copy or none, but a replica that has moved may be intact. */
        DAMAGED_OR_ABSENT,
        /** No peer has the value, because they have moved or deleted it, or are empty. */
        ABSENT_ON_PEERS,
        /** Every peer that has answered has a damaged copy, and one or more have not answered. */
        PEER_SILENT,
        UNKNOWN
    }

    /** Serves the values of the node's replicas. {@code isStored} holds for the shards that have data on the node. */
    public static void registerMethod(
            RpcServer server, IntFunction<Optional<ValueRepairer>> repairers, IntPredicate isStored) {
        server.register(
                READ_VALUE,
                reference -> CompletableFuture.supplyAsync(
                        () -> repairers
                                .apply(reference.getShard())
                                .map(repairer -> repairer.readForPeer(LostValues.toPointer(reference)))
                                .orElseGet(() -> SegmentValue.newBuilder()
                                        .setState(
                                                isStored.test(reference.getShard())
                                                        ? State.STATE_UNKNOWN
                                                        : State.STATE_NO_REPLICA)
                                        .build()),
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
            if (e.getDamagedValue() == null || !isDamagedInCheckpoint(pointer)) {
                return response.setState(State.STATE_UNKNOWN).build();
            }
            new ValueOffers(resources).markDamagedValue(replica.getShard(), pointer);
            // A longer search continues, and the peer asks again.
            if (searchLog(pointer)
                    .copy()
                    .completeOnTimeout(true, LOG_SEARCH_WAIT_MS, TimeUnit.MILLISECONDS)
                    .join()) {
                return findOwnValue(pointer)
                        .map(value -> response.setValue(UnsafeByteOperations.unsafeWrap(value)))
                        .orElseGet(() -> response.setState(State.STATE_UNKNOWN))
                        .build();
            }
            return response.setState(State.STATE_DAMAGED)
                    .setDamagedValue(UnsafeByteOperations.unsafeWrap(
                            replica.getDatabase().readUnverifiedSegmentValue(pointer)))
                    .setIsServing(replica.isLeading())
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

    /** Asks the peers in turn, and then the other storage nodes, until one supplies a value that {@code writer} accepts. */
    Result repairValue(ValuePointer pointer, Consumer<byte[]> writer) {
        List<NodeAddress> peers = new ArrayList<>(
                startedGroup.get().map(RaftGroup::listLastKnownReplicas).orElse(List.of()));
        boolean knowsAllPeers = peers.remove(self);
        List<NodeAddress> nodes = Stream.concat(peers.stream(), resources.storageNodes.get().stream())
                .filter(node -> !node.equals(self))
                .distinct()
                .toList();
        List<Answer> answers = new ArrayList<>();
        List<SegmentValue> damagedCopies = new ArrayList<>();
        for (NodeAddress node : nodes) {
            Reply reply = askPeer(node, pointer);
            if (reply.answer() == Answer.SUPPLIED) {
                writeValue(pointer, reply.response().getValue().toByteArray(), writer, "a peer");
                return new Result(Outcome.REPAIRED, false);
            }
            answers.add(reply.answer());
            if (reply.answer() == Answer.DAMAGED) {
                damagedCopies.add(reply.response());
            }
        }
        Optional<byte[]> merged = mergeCopies(pointer, damagedCopies);
        if (merged.isPresent()) {
            writeValue(pointer, merged.get(), writer, "the intact bytes of three copies");
            return new Result(Outcome.REPAIRED, false);
        }
        LOG.warn("Shard {} cannot repair {}: the answers of {} are {}", replica.getShard(), pointer, nodes, answers);
        Outcome outcome = classifyAnswers(answers.subList(0, peers.size()), knowsAllPeers);
        boolean mayOtherNodeSupply = answers.subList(peers.size(), answers.size()).stream()
                .anyMatch(answer -> answer == Answer.SILENT || answer == Answer.UNKNOWN);
        return new Result(
                outcome == Outcome.DAMAGED_ON_PEERS && mayOtherNodeSupply ? Outcome.DAMAGED_OR_ABSENT : outcome,
                damagedCopies.stream().anyMatch(SegmentValue::getIsServing));
    }

    /** Takes each bit from the majority of this replica's copy and two others. */
    private Optional<byte[]> mergeCopies(ValuePointer pointer, List<SegmentValue> damagedCopies) {
        if (damagedCopies.size() < 2 || !isDamagedInCheckpoint(pointer) || !isLive(pointer)) {
            return Optional.empty();
        }
        byte[] merged = replica.getDatabase().readUnverifiedSegmentValue(pointer);
        byte[] second = damagedCopies.get(0).getDamagedValue().toByteArray();
        byte[] third = damagedCopies.get(1).getDamagedValue().toByteArray();
        for (int index = 0; index < merged.length; index++) {
            merged[index] = (byte) ((merged[index] & (second[index] | third[index])) | (second[index] & third[index]));
        }
        return Optional.of(merged).filter(pointer::matchesValue);
    }

    private void writeValue(ValuePointer pointer, byte[] value, Consumer<byte[]> writer, String source) {
        writer.accept(value);
        LOG.error("Shard {} has repaired the damaged {} from {}; check the disk", replica.getShard(), pointer, source);
        resources.corruptions.increment();
    }

    /** Overwrites the value in this replica's database. */
    void writeValue(ValuePointer pointer, byte[] value, String source) {
        writeValue(pointer, value, intact -> replica.getDatabase().repairSegmentValue(pointer, intact), source);
    }

    /** Returns the value if this replica's files have it intact, even if no row points to it. */
    Optional<byte[]> findOwnValue(ValuePointer pointer) {
        try {
            return Optional.of(replica.getDatabase().readSegmentValue(pointer));
        } catch (StorageException _) {
            return Optional.empty();
        }
    }

    boolean repairFromBackup(ValuePointer pointer) {
        Optional<byte[]> value = resources.backupValues.apply(replica.getShard(), pointer);
        value.ifPresent(intact -> writeValue(pointer, intact, "the backup"));
        return value.isPresent();
    }

    private static Outcome classifyAnswers(List<Answer> answers, boolean knowsAllPeers) {
        if (!knowsAllPeers || answers.contains(Answer.UNKNOWN) || answers.contains(Answer.NO_REPLICA)) {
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
    CompletableFuture<Boolean> searchLog(ValuePointer pointer) {
        CompletableFuture<Boolean> search = new CompletableFuture<>();
        CompletableFuture<Boolean> earlier = logSearches.putIfAbsent(pointer, search);
        if (earlier != null) {
            return earlier;
        }
        Thread.startVirtualThread(() -> {
            try {
                boolean isRepaired = repairFromLog(pointer);
                if (isRepaired) {
                    logSearches.remove(pointer);
                }
                search.complete(isRepaired);
            } catch (IOException | RuntimeException e) {
                logSearches.remove(pointer);
                search.completeExceptionally(e);
            }
        });
        return search;
    }

    private boolean repairFromLog(ValuePointer pointer) throws IOException {
        RaftGroup<?, ?> group = replica.getGroup();
        CommittedData log = group.getCommittedData();
        long lastIndex = group.getStatus().appliedIndex();
        for (long index = log.getFirstIndex(); index <= lastIndex; ) {
            List<WalEntry> entries = log.readEntries(index, lastIndex, LOG_BATCH_BYTES);
            for (WalEntry entry : entries) {
                byte[] value = entry.command()
                        ? findLoggedValue(UnsafeByteOperations.unsafeWrap(entry.payload()), pointer)
                        : null;
                if (value != null) {
                    writeValue(pointer, value, "its log");
                    return true;
                }
            }
            index += Math.max(1, entries.size());
        }
        return false;
    }

    /** Returns the value if the log entry with {@code payload} has it. The leader logs a body's rows as they are stored. */
    public static byte @Nullable [] findLoggedValue(ByteString payload, ValuePointer pointer) {
        return findValue(LogRecords.parseRecord(Entry.parser(), payload), pointer);
    }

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

    private Reply askPeer(NodeAddress peer, ValuePointer pointer) {
        SegmentValue response;
        try {
            response = resources
                    .rpcClient
                    .call(peer, READ_VALUE, LostValues.toReference(replica.getShard(), pointer), TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            Answer answer = switch (RpcException.findPeerState(e)) {
                case STOPPED, SILENT, REJECTING -> Answer.SILENT;
                case UNKNOWN -> Answer.UNKNOWN;
            };
            return new Reply(answer, SegmentValue.getDefaultInstance());
        }
        Answer answer = switch (response.getState()) {
            case STATE_INTACT -> Answer.SUPPLIED;
            case STATE_DAMAGED -> Answer.DAMAGED;
            case STATE_ABSENT -> Answer.ABSENT;
            case STATE_NO_REPLICA -> Answer.NO_REPLICA;
            case STATE_UNKNOWN, UNRECOGNIZED -> Answer.UNKNOWN;
        };
        return new Reply(answer, response);
    }
}
