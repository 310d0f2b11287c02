package org.mailrewind.backup.catalog;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.proto.CheckpointSummary;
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

    private static final String UUID_REGEX = "[0-9a-f-]{36}";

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
        return store.listDirectories("")
                .filter(name -> name.matches(UUID_REGEX))
                .sorted()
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
                store,
                id,
                group == Topologies.COORDINATOR_GROUP ? GroupBackup.COORDINATOR_ID : ShardAccess.getGroupId(group));
    }

    /** See {@link EncryptedStore#withRetries}. A store that fails from the start is reported at once. */
    public ClusterBackup withRetries() {
        readDescriptor();
        return new ClusterBackup(store.withRetries(), id);
    }

    /** Marks the store, and returns the marker's id for the topology's {@code backup_store_id}. */
    public String createStoreMarker() {
        // This read fails under another key, which would leave a backup that no single key can restore.
        if (findDescriptor().isEmpty()) {
            store.createRootDirectory(id);
        }
        String storeId = UUID.randomUUID().toString();
        store.putObject(getMarkerName(storeId), new byte[0]);
        return storeId;
    }

    /** Call it once the topology names a new marker. */
    public void deleteDamagedMarkers() {
        for (String name : listMarkerNames()) {
            try {
                store.findObject(name);
            } catch (BackupException.DamagedException _) {
                store.deleteObject(name);
            }
        }
    }

    List<String> listMarkerNames() {
        return store.listObjects(id + "/markers", "")
                .filter(name -> name.matches(UUID_REGEX))
                .map(this::getMarkerName)
                .toList();
    }

    /** Throws unless this node sees the marker {@code storeId}, and has its key. */
    public void checkStoreMarker(String storeId) {
        try {
            if (store.findObject(getMarkerName(storeId)).isEmpty()) {
                throw new BackupException(
                        "backup.url is not the cluster's store, since it lacks " + getMarkerName(storeId)
                                + "; mount the store on this node, or run `backup init` to start a new one");
            }
        } catch (BackupException.DamagedException e) {
            // The marker exists, and any other object shows that the key is right.
            if (findDescriptor().isEmpty()) {
                throw e;
            }
        }
    }

    private String getMarkerName(String storeId) {
        return id + "/markers/" + storeId;
    }

    /** Reads the {@code cluster} object, and not its copies. */
    public ClusterDescriptor readDescriptorObject() {
        return findDescriptorObject().orElseThrow(() -> GroupBackup.createMissingError(getDescriptorName()));
    }

    private Optional<ClusterDescriptor> findDescriptorObject() {
        return store.findObject(getDescriptorName())
                .map(content -> GroupBackup.parseMessage(ClusterDescriptor.parser(), content));
    }

    /** Falls back to the copy in the coordinator's runs. */
    public Optional<ClusterDescriptor> findDescriptor() {
        try {
            return findDescriptorObject().or(this::findDescriptorCopy);
        } catch (BackupException.DamagedException e) {
            return Optional.of(findDescriptorCopy().orElseThrow(() -> e));
        }
    }

    private Optional<ClusterDescriptor> findDescriptorCopy() {
        if (store.listDirectories("").noneMatch(id::equals)) {
            return Optional.empty();
        }
        return getGroup(Topologies.COORDINATOR_GROUP).readCatalog().runs().reversed().stream()
                .filter(Run::hasCluster)
                .map(Run::getCluster)
                .findFirst();
    }

    public ClusterDescriptor readDescriptor() {
        ClusterDescriptor descriptor =
                findDescriptor().orElseThrow(() -> GroupBackup.createMissingError(getDescriptorName()));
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
                .gather(Gatherers.mapConcurrent(
                        READ_CONCURRENCY, group -> selectRanges(getGroup(group).readAuditedCatalog(), maxTimeMs)))
                .reduce(TimeRange::intersectRanges)
                .orElseThrow();
    }

    /** Returns the instants that the runs of {@code group} claim, which can begin with deleted ones. */
    public List<TimeRange> listGroupRanges(int group, LongSupplier maxTimeMs) {
        return selectRanges(getGroup(group).readCatalog(), maxTimeMs);
    }

    /** The latest run decides the end, even if the clocks were further ahead in an earlier one. */
    private static List<TimeRange> selectRanges(RunCatalog catalog, LongSupplier maxTimeMs) {
        List<TimeRange> ranges = catalog.listRestorableRanges();
        return ranges.isEmpty() || ranges.getLast().endMs() > maxTimeMs.getAsLong()
                ? List.of()
                : TimeRange.intersectRanges(
                        ranges,
                        List.of(new TimeRange(Long.MIN_VALUE, ranges.getLast().endMs())));
    }

    /**
     * Returns the sources that restore {@code group} at {@code timeMs}, or else as late as possible. They differ only in their
     * checkpoint, and each is the fallback of the one before it.
     */
    public List<GroupSource> listSources(int group, OptionalLong timeMs) {
        GroupBackup backup = getGroup(group);
        List<String> manifestIds = backup.listManifestIds();
        RunCatalog catalog = backup.readCatalog();
        List<Run> runs = catalog.listValidRuns();
        Optional<Run> selected = timeMs.isPresent()
                ? selectRun(runs, timeMs.getAsLong())
                : runs.reversed().stream()
                        .filter(candidate -> TimeRange.findUploaded(candidate).isPresent())
                        .findFirst();
        for (String lostId : catalog.listLostRunIds(manifestIds)) {
            // Without this check, a restore would silently end at an earlier run.
            if (timeMs.isPresent()
                    ? selected.isEmpty() && GroupBackup.getStartMs(lostId) <= timeMs.getAsLong()
                    : lostId.compareTo(selected.map(Run::getId).orElse("")) > 0) {
                throw backup.createLostRunError(catalog, lostId);
            }
        }
        Run run = selected.orElseThrow(() -> new BackupException(
                timeMs.isPresent()
                        ? "the backup of " + backup.groupId() + " does not cover "
                                + Instant.ofEpochMilli(timeMs.getAsLong()) + "; see `backup status`"
                        : "the backup " + id + " is incomplete: it has no checkpoint of " + backup.groupId()));
        GroupSource.Builder source = GroupSource.newBuilder()
                .setGroupId(backup.groupId())
                .setRun((timeMs.isPresent() ? run : LogCoverage.appendLaterBatches(backup, run))
                        .toBuilder().clearCheckpoints())
                .setNewTerm(Epochs.createFirstTerm(
                        runs.stream().mapToLong(Run::getTerm).max().orElseThrow()));
        return run.getCheckpointsList().reversed().stream()
                .filter(checkpoint -> checkpoint.getTimeMs() <= timeMs.orElse(run.getCompleteMs()))
                .sorted(Comparator.comparing(CheckpointSummary::getIsIncomplete))
                .map(checkpoint -> source.setCheckpoint(checkpoint).build())
                .toList();
    }

    /** Runs overlap only after a step back of the clocks. Then the one counts in which they showed {@code timeMs}. */
    private static Optional<Run> selectRun(List<Run> runs, long timeMs) {
        List<Run> covering = runs.stream()
                .filter(run -> TimeRange.findUploaded(run)
                        .filter(range -> range.contains(timeMs))
                        .isPresent())
                .toList();
        if (covering.isEmpty()) {
            return Optional.empty();
        }
        List<Run> unpaused = covering.stream()
                .filter(run -> run.getPausesList().stream()
                        .noneMatch(pause -> pause.getStartMs() < timeMs && timeMs < pause.getEndMs()))
                .toList();
        if (unpaused.size() == 1) {
            return Optional.of(unpaused.getFirst());
        }
        if (runs.subList(0, runs.indexOf(covering.getLast())).stream()
                .anyMatch(earlier -> earlier.getCompleteMs() >= timeMs)) {
            throw new BackupException(
                    Instant.ofEpochMilli(timeMs)
                            + " is ambiguous, because the cluster's clock was set back across it; select an earlier or later instant");
        }
        return Optional.of(covering.getLast());
    }
}
