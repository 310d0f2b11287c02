package org.mailrewind.backup.upload;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.proto.ClusterDescriptor;
import org.mailrewind.backup.restore.GroupReplay;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.wal.WalEntry;

/**
 * The coordinator's group of a cluster without shards. A command is the time of its commit, and the state is the list of them. A deposed
 * leader believes that it leads until it asks a quorum.
 */
final class SimulatedGroup {
    static final int GROUP = Topologies.COORDINATOR_GROUP;

    long nowMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    long monotonicMs;
    long term;
    Map<String, String> segmentsByName = Map.of();
    FeatureLevel featureLevel = FeatureLevel.LATEST;

    private final Path directory;
    private final Duration retention;
    private final List<Long> commands = new ArrayList<>();
    private long firstIndex = 1;
    private int checkpointIndex;

    SimulatedGroup(Path directory, Duration retention) {
        this.directory = directory;
        this.retention = retention;
    }

    void advanceTime(long durationMs) {
        nowMs += durationMs;
        monotonicMs += durationMs;
    }

    void commitCommand() {
        advanceTime(1);
        commands.add(nowMs);
        advanceTime(1);
    }

    /** Writes a checkpoint, and removes the whole log. */
    void truncateLog() {
        checkpointIndex = commands.size();
        firstIndex = checkpointIndex + 1L;
    }

    List<Long> listCommands() {
        return List.copyOf(commands);
    }

    ClusterDescriptor describeCluster() {
        return ClusterDescriptor.newBuilder()
                .setFeatureLevel(featureLevel.getNumber())
                .build();
    }

    /** Starts a new term. Each {@code node} has its own table file, which never changes. */
    GroupUploader electLeader(ClusterBackup backup, int node) {
        long ownTerm = ++term;
        boolean[] isLeader = {true};
        RaftGroup<?, ?> group = (RaftGroup<?, ?>) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftGroup.class},
                (_, method, _) -> switch (method.getName()) {
                    case "isLeader" -> isLeader[0];
                    case "getTerm" -> ownTerm;
                    case "readBarrier" -> {
                        isLeader[0] = ownTerm == term;
                        yield CompletableFuture.completedFuture(null);
                    }
                    case "writeCheckpoint" -> {
                        checkpointIndex = commands.size();
                        yield CompletableFuture.completedFuture(null);
                    }
                    case "getCommittedData" -> new Replica(node);
                    case "getStatus" -> createStatus();
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new GroupUploader(group, backup.getGroup(GROUP), createOptions());
    }

    UploadOptions createOptions() {
        return new UploadOptions(
                retention, () -> Instant.ofEpochMilli(nowMs), () -> monotonicMs, this::describeCluster, Runnable::run);
    }

    private GroupStatus createStatus() {
        return new GroupStatus(
                "coordinator",
                GroupStatus.Role.LEADER,
                term,
                Optional.empty(),
                false,
                List.of(),
                List.of(),
                List.of(),
                firstIndex,
                commands.size(),
                commands.size(),
                commands.size(),
                List.of());
    }

    /** Returns the commands that a restore of {@code timeMs} yields, or throws {@link BackupException}. */
    List<Long> restoreCommands(ClusterBackup backup, OptionalLong timeMs) throws IOException {
        RestoredState state = new RestoredState();
        GroupReplay.replayWithFallback(
                backup.listSources(GROUP, timeMs),
                source -> new GroupReplay(backup, source, timeMs, _ -> {})
                        .replayInto(
                                state,
                                payload -> Long.parseLong(payload.toStringUtf8()),
                                directory.resolve("download")));
        return state.values;
    }

    private final class Replica implements CommittedData {
        private final int node;

        Replica(int node) {
            this.node = node;
        }

        @Override
        public long getFirstIndex() {
            return firstIndex;
        }

        /** Returns at most three, so that an upload has several batches. */
        @Override
        public List<WalEntry> readEntries(long index, long lastIndex, int maxBytes) {
            return LongStream.rangeClosed(index, lastIndex)
                    .takeWhile(next -> next >= firstIndex)
                    .limit(3)
                    .mapToObj(next -> new WalEntry(
                            next,
                            1,
                            true,
                            ByteBuffer.wrap(
                                    commands.get((int) next - 1).toString().getBytes(StandardCharsets.UTF_8))))
                    .toList();
        }

        @Override
        public Optional<CheckpointLinks> linkLatestCheckpoint() throws IOException {
            Path links = Files.createTempDirectory(directory, "links");
            String state = commands.subList(0, checkpointIndex).stream()
                    .map(command -> command + "\n")
                    .collect(Collectors.joining());
            List<CheckpointManifest.File> files = new ArrayList<>();
            Map<String, String> contentsByName = new TreeMap<>(Map.of("state", state, "table", "node " + node));
            contentsByName.putAll(segmentsByName);
            for (Map.Entry<String, String> file : contentsByName.entrySet()) {
                byte[] content = file.getValue().getBytes(StandardCharsets.UTF_8);
                Files.write(links.resolve(file.getKey()), content);
                CRC32C checksum = new CRC32C();
                checksum.update(content);
                files.add(CheckpointManifest.File.newBuilder()
                        .setName(file.getKey())
                        .setSize(content.length)
                        .setCrc32C((int) checksum.getValue())
                        .build());
            }
            return Optional.of(new Links(checkpointIndex, links, files));
        }
    }

    private record Links(long getIndex, Path getDirectory, List<CheckpointManifest.File> listFiles)
            implements CommittedData.CheckpointLinks {
        @Override
        public void repairFile(String name) {
            throw new UnsupportedOperationException(name);
        }

        @Override
        public void close() throws IOException {
            FileUtils.deleteDirectory(getDirectory.toFile());
        }
    }

    private static final class RestoredState implements StateMachine<Void, Boolean> {
        private final List<Long> values = new ArrayList<>();

        @Override
        public long getAppliedIndex() {
            return values.size();
        }

        @Override
        public Boolean apply(long index, ByteString command, Void attachment) {
            return values.add(Long.parseLong(command.toStringUtf8()));
        }

        @Override
        public CompletableFuture<Void> writeCheckpoint(Path checkpoint) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void installCheckpoint(Path checkpoint) throws IOException {
            reset();
            Files.readAllLines(checkpoint.resolve("state")).forEach(line -> values.add(Long.parseLong(line)));
        }

        @Override
        public void reset() {
            values.clear();
        }
    }
}
