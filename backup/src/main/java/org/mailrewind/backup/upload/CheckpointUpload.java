package org.mailrewind.backup.upload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.CommittedData.CheckpointLinks;
import org.mailrewind.raft.proto.CheckpointManifest;

/** Uploads the blocks of a checkpoint that the store lacks. Body segments are equal on all replicas, so a new leader repeats none. */
final class CheckpointUpload {
    private static final int MAX_PENDING_BLOCK_COUNT = 4;

    private final GroupBackup backup;
    private final CheckpointLinks links;
    private final Runnable checkContinues;
    private final Set<String> storedBlockIds;
    private final Deque<CompletableFuture<Void>> pendingBlocks = new ArrayDeque<>();

    /** {@code checkContinues} runs before each block, and ends the upload by throwing. */
    CheckpointUpload(GroupBackup backup, CheckpointLinks links, Runnable checkContinues) {
        this.backup = backup;
        this.links = links;
        this.checkContinues = checkContinues;
        storedBlockIds = new HashSet<>(backup.listBlockIds());
    }

    /** A file that {@code previous} has with the same size and checksum is not read. */
    Manifest uploadFiles(Manifest previous) throws IOException {
        Manifest.Builder manifest = Manifest.newBuilder();
        for (CheckpointManifest.File file : links.listFiles()) {
            Optional<Manifest.File> known = previous.getFilesList().stream()
                    .filter(stored -> stored.getName().equals(file.getName())
                            && stored.getSizeBytes() == file.getSize()
                            && stored.getCrc32C() == file.getCrc32C()
                            && storedBlockIds.containsAll(stored.getBlockIdsList()))
                    .findFirst();
            Manifest.File uploaded = known.isPresent() ? known.get() : uploadFile(file);
            if (uploaded.getCrc32C() != file.getCrc32C()) {
                links.repairFile(file.getName());
                uploaded = uploadFile(file);
            }
            manifest.addFiles(uploaded);
        }
        pendingBlocks.forEach(CompletableFuture::join);
        List<String> blockIds = manifest.getFilesList().stream()
                .flatMap(file -> file.getBlockIdsList().stream())
                .toList();
        if (!backup.listBlockIds().containsAll(blockIds)) {
            throw new BackupException(
                    "blocks of " + backup.groupId() + " were deleted while its checkpoint was uploaded");
        }
        return manifest.build();
    }

    private Manifest.File uploadFile(CheckpointManifest.File file) throws IOException {
        Manifest.File.Builder result =
                Manifest.File.newBuilder().setName(file.getName()).setSizeBytes(file.getSize());
        CRC32C checksum = new CRC32C();
        try (InputStream input = Files.newInputStream(links.getDirectory().resolve(file.getName()))) {
            for (long offset = 0; offset < file.getSize(); offset += GroupBackup.BLOCK_BYTES) {
                checkContinues.run();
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
        String id = backup.store().computeDigest(block);
        if (storedBlockIds.add(id)) {
            if (pendingBlocks.size() == MAX_PENDING_BLOCK_COUNT) {
                pendingBlocks.remove().join();
            }
            pendingBlocks.add(CompletableFuture.runAsync(() -> backup.putBlock(id, block), Thread::startVirtualThread));
        }
        return id;
    }
}
