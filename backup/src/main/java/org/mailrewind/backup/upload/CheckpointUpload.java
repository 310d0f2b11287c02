package org.mailrewind.backup.upload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.CommittedData.CheckpointLinks;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to add a checkpoint to a run. It reuses the blocks of the latest checkpoint and of failed attempts since, which no pruner
 * deletes. Body segments are equal on all replicas, so a new leader repeats none.
 */
final class CheckpointUpload {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointUpload.class);
    private static final int MAX_PENDING_BLOCK_COUNT = 4;
    private static final long MIN_LOG_BYTES_PER_CHECKPOINT = 256 << 20;

    private final LeaderTerm leader;
    private final OpenRun open;
    private final GroupBackup backup;
    private final Runnable checkDiskSpace;
    private final Map<String, String> blockIdsByDigest = new HashMap<>();
    private final Deque<CompletableFuture<Void>> pendingBlocks = new ArrayDeque<>();
    private Map<String, List<String>> damagedIdsByDigest = Map.of();
    private long generation;

    /** {@code checkDiskSpace} ends the upload by throwing, unless nothing can be restored without this checkpoint. */
    CheckpointUpload(LeaderTerm leader, OpenRun open, Runnable checkDiskSpace) {
        this.leader = leader;
        this.open = open;
        backup = leader.backup();
        this.checkDiskSpace = open.getRun().getCheckpointsList().stream().allMatch(CheckpointSummary::getIsIncomplete)
                ? () -> {}
                : checkDiskSpace;
    }

    /** A restore then replays at most as many bytes as the checkpoint has, and the log of one interval. */
    boolean isDue() {
        Run run = open.getRun();
        if (run.getCheckpointsCount() == 0) {
            return true;
        }
        CheckpointSummary last = run.getCheckpointsList().getLast();
        return last.getIsIncomplete()
                || run.getLogBytes() - last.getLogBytes() > Math.max(MIN_LOG_BYTES_PER_CHECKPOINT, last.getSizeBytes())
                || (leader.retentionClock().readTimeMs() - last.getRetentionClockMs()
                                > leader.options().getCheckpointIntervalMs()
                        && run.getLastIndex() > last.getIndex());
    }

    void uploadCheckpoint() throws IOException {
        checkDiskSpace.run();
        try (CheckpointLinks links = linkNewCheckpoint()) {
            // The run's log may begin after an older checkpoint of this replica, if another one began the run.
            if (links.getIndex() < open.getMinCheckpointIndex()) {
                return;
            }
            CheckpointSummary.Builder builder = CheckpointSummary.newBuilder()
                    .setIndex(links.getIndex())
                    .setTimeMs(Math.max(leader.readTimeMs(), open.getLatestTimeMs() + 1))
                    .setRetentionClockMs(leader.retentionClock().readTimeMs())
                    .setLogBytes(open.getRun().getLogBytes())
                    .setManifestSuffix(leader.options().isUpgradeFinished() ? GroupBackup.createRandomSuffix() : "");
            Manifest files = uploadFiles(links);
            CheckpointSummary summary = builder.setGeneration(generation)
                    .setSizeBytes(files.getFilesList().stream()
                            .mapToLong(Manifest.File::getSizeBytes)
                            .sum())
                    .build();
            leader.confirmLeadership();
            if (open.isAbandoned()) {
                return;
            }
            backup.putManifest(
                    GroupBackup.getManifestId(open.getRun(), summary),
                    files.toBuilder().setSummary(summary).build());
            // A version may name only a manifest that the next leader will see.
            leader.confirmLeadership();
            open.updateRun(run -> run.addCheckpoints(summary).setFinishedGeneration(generation));
        }
    }

    /** A new checkpoint removes the entries up to the previous one, so none is written while those await their upload. */
    private CheckpointLinks linkNewCheckpoint() throws IOException {
        CommittedData data = leader.group().getCommittedData();
        Optional<CheckpointLinks> latest = data.linkLatestCheckpoint();
        if (latest.isPresent()) {
            if (latest.get().getIndex() > open.getRun().getLastIndex()) {
                return latest.get();
            }
            latest.get().close();
        }
        // A checkpoint that is being written, or that would equal the latest, makes this call fail.
        leader.group().writeCheckpoint().exceptionally(_ -> null).join();
        return data.linkLatestCheckpoint().orElseThrow();
    }

    /** A file that the latest manifest has with the same size and checksum is not read. */
    private Manifest uploadFiles(CheckpointLinks links) throws IOException {
        Set<String> storedBlockIds = backup.listBlockIds();
        leader.checkLeading();
        generation = selectGeneration(storedBlockIds);
        Manifest previous = Optional.of(open.getLatestManifestId())
                .filter(id -> !id.isEmpty())
                .flatMap(backup::findManifest)
                .orElse(Manifest.getDefaultInstance());
        Set<String> damagedIds = findDamagedBlocks(previous);
        damagedIdsByDigest = damagedIds.stream().collect(Collectors.groupingBy(GroupBackup::getBlockDigest));
        Set<String> intactBlockIds = BlockScrub.excludeBlocks(storedBlockIds, damagedIds);
        Stream.concat(
                        intactBlockIds.stream().filter(id -> GroupBackup.getBlockGeneration(id) == generation),
                        GroupBackup.listBlockIds(previous).filter(intactBlockIds::contains))
                .forEach(id -> blockIdsByDigest.put(GroupBackup.getBlockDigest(id), id));
        Manifest.Builder manifest = Manifest.newBuilder();
        for (CheckpointManifest.File file : links.listFiles()) {
            Optional<Manifest.File> known = previous.getFilesList().stream()
                    .filter(stored -> stored.getName().equals(file.getName())
                            && stored.getSizeBytes() == file.getSize()
                            && stored.getCrc32C() == file.getCrc32C()
                            && intactBlockIds.containsAll(stored.getBlockIdsList()))
                    .findFirst();
            Manifest.File uploaded = known.isPresent() ? known.get() : uploadFile(links, file);
            if (uploaded.getCrc32C() != file.getCrc32C()) {
                links.repairFile(file.getName());
                uploaded = uploadFile(links, file);
            }
            manifest.addFiles(uploaded);
        }
        pendingBlocks.forEach(CompletableFuture::join);
        if (!backup.hasBlocks(manifest.build(), backup.listBlockIds())) {
            throw new BackupException(
                    "blocks of " + backup.groupId() + " were deleted while its checkpoint was uploaded");
        }
        return manifest.build();
    }

    /** A fault of the store seldom damages only one block, so the others of a damaged checkpoint are read before they are reused. */
    private Set<String> findDamagedBlocks(Manifest previous) {
        Set<String> damagedIds = new HashSet<>(backup.listDamageMarkers().blockIds());
        if (GroupBackup.listBlockIds(previous).anyMatch(damagedIds::contains)) {
            damagedIds.addAll(BlockScrub.markDamagedBlocks(
                    leader, GroupBackup.listBlockIds(previous).distinct().filter(id -> {
                        leader.checkLeading();
                        checkDiskSpace.run();
                        return !damagedIds.contains(id);
                    })));
        }
        return damagedIds;
    }

    /** Blocks beyond the next generation belong to a run that is missing, and may be awaiting their deletion. */
    private long selectGeneration(Set<String> storedBlockIds) {
        long highest = storedBlockIds.stream()
                .mapToLong(GroupBackup::getBlockGeneration)
                .reduce(0, Math::max);
        return open.updateRun(run ->
                                highest > run.getFinishedGeneration() + 1 ? run.setFinishedGeneration(highest) : run)
                        .getFinishedGeneration()
                + 1;
    }

    private Manifest.File uploadFile(CheckpointLinks links, CheckpointManifest.File file) throws IOException {
        Manifest.File.Builder result =
                Manifest.File.newBuilder().setName(file.getName()).setSizeBytes(file.getSize());
        CRC32C checksum = new CRC32C();
        try (InputStream input = Files.newInputStream(links.getDirectory().resolve(file.getName()))) {
            for (long offset = 0; offset < file.getSize(); offset += GroupBackup.BLOCK_BYTES) {
                leader.checkLeading();
                checkDiskSpace.run();
                byte[] block = new byte[(int) Math.min(GroupBackup.BLOCK_BYTES, file.getSize() - offset)];
                if (input.readNBytes(block, 0, block.length) < block.length) {
                    throw new IOException(
                            "checkpoint file " + file.getName() + " has fewer than " + file.getSize() + " bytes");
                }
                checksum.update(block);
                result.addBlockIds(uploadBlock(block));
            }
        }
        return result.setCrc32C((int) checksum.getValue()).build();
    }

    private String uploadBlock(byte[] block) {
        return blockIdsByDigest.computeIfAbsent(backup.store().computeDigest(block), digest -> {
            if (pendingBlocks.size() == MAX_PENDING_BLOCK_COUNT) {
                pendingBlocks.remove().join();
            }
            String id = GroupBackup.formatBlockId(digest, generation);
            pendingBlocks.add(CompletableFuture.runAsync(
                    () -> {
                        backup.putBlock(id, block);
                        damagedIdsByDigest
                                .getOrDefault(digest, List.of())
                                .forEach(damagedId -> repairBlock(damagedId, block));
                    },
                    leader.options().blockExecutor()));
            return id;
        });
    }

    /** Only earlier checkpoints need this, so a store that refuses to overwrite an object does not fail the upload. */
    private void repairBlock(String id, byte[] block) {
        try {
            backup.putBlock(id, block);
            backup.deleteDamageMarker(id);
        } catch (BackupException e) {
            LOG.warn("Cannot repair block {} of the backup of {}: {}", id, backup.groupId(), e.getMessage());
        }
    }
}
