package org.mailrewind.raft.integrity;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.mailrewind.raft.proto.IndexesByNode;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.raft.wal.PositionFile;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each replica of a group, a committed index that it has synced. The leader collects them, and every replica stores
 * them, so a peer can tell a restored log from one that only lags. An outdated version proves less. Thread-safe.
 */
public final class StoredIndexes {
    private static final Logger LOG = LoggerFactory.getLogger(StoredIndexes.class);
    private static final int CONTENT_BYTES = 4000;

    private final PositionFile file;
    private volatile IndexesByNode indexes = IndexesByNode.getDefaultInstance();
    private IndexesByNode writtenIndexes = indexes;

    /** Reads {@code path}, if it exists and is intact. */
    public StoredIndexes(Path path) {
        file = new PositionFile(path);
        file.readContent().ifPresent(this::decodeContent);
    }

    private void decodeContent(ByteBuffer content) {
        try {
            indexes = IndexesByNode.parseFrom(
                    CodedInputStream.newInstance(content).readBytes());
            writtenIndexes = indexes;
        } catch (IOException e) {
            LOG.warn("Ignoring unreadable stored indexes", e);
        }
    }

    public static Map<NodeAddress, Long> parseIndexes(IndexesByNode message) {
        return message.getIndexesMap().entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(entry -> NodeAddress.parse(entry.getKey()), Map.Entry::getValue));
    }

    public IndexesByNode getIndexes() {
        return indexes;
    }

    /** Returns what a replica in {@code term} that holds {@code indexes} has seen of the node with {@code address}. */
    public static WitnessedState findWitnessedState(IndexesByNode indexes, String address, long term) {
        return WitnessedState.newBuilder()
                .setStoredIndex(indexes.getIndexesOrDefault(address, 0))
                .setRecordedTimeMs(indexes.getRecordedTimesMsOrDefault(address, 0))
                .setTerm(term)
                .build();
    }

    /** Takes the leader's indexes. Does not block. */
    public void replaceIndexes(IndexesByNode newIndexes) {
        indexes = newIndexes;
    }

    /** As the leader, takes the {@code reported} indexes and the times, and keeps those of the other {@code members}. Does not block. */
    public void mergeIndexes(
            Collection<NodeAddress> members, Map<NodeAddress, Long> reported, Map<NodeAddress, Long> recordedTimesMs) {
        Map<NodeAddress, Long> merged = new HashMap<>(parseIndexes(indexes));
        merged.putAll(reported);
        merged.keySet().retainAll(members);
        IndexesByNode.Builder message = IndexesByNode.newBuilder();
        merged.forEach((node, index) -> message.putIndexes(node.toString(), index));
        for (NodeAddress member : members) {
            long knownTimeMs = indexes.getRecordedTimesMsOrDefault(member.toString(), 0);
            message.putRecordedTimesMs(member.toString(), recordedTimesMs.getOrDefault(member, knownTimeMs));
        }
        indexes = message.build();
    }

    /** Writes the indexes without a sync, if they have changed and the replica has not left service. */
    public synchronized void writeIndexes(BooleanSupplier inService) {
        // The times change even in an idle group, and matter only while this replica stays unfenced.
        IndexesByNode current = indexes.toBuilder().clearRecordedTimesMs().build();
        if (current.equals(writtenIndexes) || !inService.getAsBoolean()) {
            return;
        }
        writtenIndexes = current;
        byte[] content = new byte[CONTENT_BYTES];
        try {
            CodedOutputStream.newInstance(content).writeMessageNoTag(current);
            file.writeContent(content);
        } catch (IOException e) {
            LOG.debug("The stored indexes exceed {} bytes", CONTENT_BYTES, e);
        }
    }

    /** Forgets all indexes durably, because the replica abandons the history that they belong to. */
    public synchronized void clearIndexes() throws IOException {
        file.deleteFile();
        indexes = IndexesByNode.getDefaultInstance();
        writtenIndexes = indexes;
    }

    /** The next write opens the file again. */
    public synchronized void closeFile() throws IOException {
        file.close();
    }
}
