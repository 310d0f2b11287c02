package org.mailrewind.backup.catalog;

import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.proto.ClusterDescriptor;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.shard.replica.ShardAccess;

/** The backup of one installation, under that installation's id. */
public record ClusterBackup(EncryptedStore store, String id) {
    /** How many small objects one task reads at once. */
    public static final int READ_CONCURRENCY = 16;

    /** Returns the backup {@code id}, or without one the store's only backup. */
    public static ClusterBackup selectBackup(EncryptedStore store, @Nullable String id) {
        List<ClusterBackup> backups = listBackups(store);
        List<ClusterBackup> selected = backups.stream()
                .filter(backup -> id == null || backup.id.equals(id))
                .toList();
        if (selected.size() == 1) {
            return selected.getFirst();
        }
        throw new BackupException(
                backups.isEmpty()
                        ? "backup.url holds no backup"
                        : backups.stream()
                                .map(ClusterBackup::describeBackup)
                                .collect(Collectors.joining(
                                        "; ", "select one of the backups at backup.url with --from: ", "")));
    }

    private static List<ClusterBackup> listBackups(EncryptedStore store) {
        return store.listRootDirectories()
                .filter(name -> name.matches("[0-9a-f-]{36}"))
                .map(name -> new ClusterBackup(store, name))
                .toList();
    }

    private String describeBackup() {
        try {
            List<TimeRange> ranges = listRestorableRanges();
            return id + " (nodes "
                    + String.join(
                            ", ",
                            readDescriptor().getNodeNamesList().stream()
                                    .limit(3)
                                    .toList())
                    + (ranges.isEmpty()
                            ? "; incomplete)"
                            : "; until " + Instant.ofEpochMilli(ranges.getLast().endMs()) + ")");
        } catch (BackupException.DamagedException e) {
            return id + " (" + e.getMessage() + ")";
        }
    }

    public GroupBackup getGroup(int group) {
        return new GroupBackup(
                store, id, group == Topologies.COORDINATOR_GROUP ? "coordinator" : ShardAccess.getGroupId(group));
    }

    /** Marks the store, and returns the marker's id for the topology's {@code backup_store_id}. */
    public String createStoreMarker() {
        // This read fails under another key, which would leave a backup that no single key can restore.
        if (!hasDescriptor()) {
            store.createRootDirectory(id);
        }
        String storeId = UUID.randomUUID().toString();
        store.putObject(getMarkerName(storeId), new byte[0]);
        return storeId;
    }

    /** Throws unless this node sees the marker {@code storeId}, and has its key. */
    public void checkStoreMarker(String storeId) {
        if (store.findObject(getMarkerName(storeId)).isEmpty()) {
            throw new BackupException("backup.url is not the cluster's store, since it lacks " + getMarkerName(storeId)
                    + "; mount the store on this node, or run `backup init` to start a new one");
        }
    }

    private String getMarkerName(String storeId) {
        return id + "/markers/" + storeId;
    }

    public boolean hasDescriptor() {
        return store.findObject(getDescriptorName()).isPresent();
    }

    public ClusterDescriptor readDescriptor() {
        ClusterDescriptor descriptor = GroupBackup.parseMessage(
                ClusterDescriptor.parser(),
                store.findObject(getDescriptorName())
                        .orElseThrow(() -> GroupBackup.createMissingError(getDescriptorName())));
        if (descriptor.getFeatureLevel() > FeatureLevel.LATEST.getNumber()) {
            throw new BackupException("the backup " + id + " has feature level " + descriptor.getFeatureLevel()
                    + "; run the release that wrote it or a later one");
        }
        return descriptor;
    }

    public void putDescriptor(ClusterDescriptor descriptor) {
        store.putObject(getDescriptorName(), descriptor.toByteArray());
    }

    private String getDescriptorName() {
        return id + "/cluster";
    }

    /** Returns the coordinator's and the shards' numbers. */
    public List<Integer> listGroups() {
        return IntStream.concat(
                        IntStream.of(Topologies.COORDINATOR_GROUP),
                        IntStream.range(0, readDescriptor().getShardCount()))
                .boxed()
                .toList();
    }

    /** Returns the instants that every group can restore. */
    public List<TimeRange> listRestorableRanges() {
        return listRestorableRanges(() -> Long.MAX_VALUE);
    }

    /**
     * Returns nothing while a group's range ends after {@code maxTimeMs}. After a step back of the clocks, such a range includes the present,
     * but lacks the latest mail.
     */
    public List<TimeRange> listRestorableRanges(LongSupplier maxTimeMs) {
        return listGroups().stream()
                .gather(Gatherers.mapConcurrent(READ_CONCURRENCY, group -> listGroupRanges(group, maxTimeMs)))
                .reduce(TimeRange::intersectRanges)
                .orElseThrow();
    }

    /** The latest run decides the end, even if the clocks were further ahead in an earlier one. */
    private List<TimeRange> listGroupRanges(int group, LongSupplier maxTimeMs) {
        List<TimeRange> ranges = getGroup(group).listRuns().stream()
                .flatMap(run -> TimeRange.findRestorable(run).stream())
                .toList();
        return ranges.isEmpty() || ranges.getLast().endMs() > maxTimeMs.getAsLong()
                ? List.of()
                : TimeRange.intersectRanges(
                        ranges,
                        List.of(new TimeRange(Long.MIN_VALUE, ranges.getLast().endMs())));
    }

    /** Selects the run and the checkpoint that restore {@code group} at {@code timeMs}, or else as late as possible. */
    public GroupSource selectSource(int group, OptionalLong timeMs) {
        GroupBackup backup = getGroup(group);
        List<Run> runs = backup.listRuns();
        Run run = timeMs.isPresent()
                ? selectRun(backup, runs, timeMs.getAsLong())
                : runs.reversed().stream()
                        .filter(candidate -> TimeRange.findRestorable(candidate).isPresent())
                        .findFirst()
                        .orElseThrow(() -> new BackupException(
                                "the backup " + id + " is incomplete: it has no checkpoint of " + backup.groupId()));
        if (timeMs.isEmpty()) {
            backup.checkNoRunMissing(run.getId());
        }
        return GroupSource.newBuilder()
                .setGroupId(backup.groupId())
                .setRun(run.toBuilder().clearCheckpoints())
                .setCheckpoint(run.getCheckpointsList().reversed().stream()
                        .filter(checkpoint -> checkpoint.getTimeMs() <= timeMs.orElse(run.getCompleteMs()))
                        .findFirst()
                        .orElseThrow())
                .setNewTerm(Epochs.createFirstTerm(
                        runs.stream().mapToLong(Run::getTerm).max().orElseThrow()))
                .build();
    }

    /** Runs overlap only after a step back of the clocks. Then the one counts in which they showed {@code timeMs}. */
    private static Run selectRun(GroupBackup backup, List<Run> runs, long timeMs) {
        List<Run> covering = runs.stream()
                .filter(run -> TimeRange.findRestorable(run)
                        .filter(range -> range.contains(timeMs))
                        .isPresent())
                .toList();
        if (covering.isEmpty()) {
            throw new BackupException("the backup of " + backup.groupId() + " does not cover "
                    + Instant.ofEpochMilli(timeMs) + "; see `backup status`");
        }
        List<Run> unpaused = covering.stream()
                .filter(run -> run.getPausesList().stream()
                        .noneMatch(pause -> pause.getStartMs() < timeMs && timeMs < pause.getEndMs()))
                .toList();
        if (unpaused.size() == 1) {
            return unpaused.getFirst();
        }
        if (runs.subList(0, runs.indexOf(covering.getLast())).stream()
                .anyMatch(earlier -> earlier.getCompleteMs() >= timeMs)) {
            throw new BackupException(
                    Instant.ofEpochMilli(timeMs)
                            + " is ambiguous, because the cluster's clock was set back across it; select an earlier or later instant");
        }
        return covering.getLast();
    }
}
