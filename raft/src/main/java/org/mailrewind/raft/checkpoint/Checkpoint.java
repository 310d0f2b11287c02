package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.GrowingFiles;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checkpoint directory: the state machine's files under a prefix, and a manifest with their checksums. The library
 * moves these directories into place, and when downloading one it skips the files whose checksums it already has.
 */
public record Checkpoint(Path directory) {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoint.class);

    static final String MANIFEST = "manifest";
    static final String FILE_PREFIX = "state.";

    /** An empty file with this prefix keeps the next checkpoint from taking over a file's checksum. */
    private static final String OUTDATED_CHECKSUM_PREFIX = "outdated-checksum.";

    /** The checkpoint differs from what was written. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        public DamagedException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /**
     * Moves the files of {@code staging} into {@code writer}'s directory, syncs them and describes them. Bytes shared
     * with {@code previous} through hard links are not read again.
     */
    public static void assemble(
            Path staging,
            SnapshotWriter writer,
            SnapshotMeta metadata,
            long commandIndex,
            Optional<Checkpoint> previous)
            throws IOException {
        Checkpoint checkpoint = new Checkpoint(Path.of(writer.getPath()));
        Map<String, CheckpointManifest.File> knownFiles =
                previous.map(Checkpoint::listFilesIfIntact).orElse(Map.of());
        CheckpointManifest.Builder manifest =
                CheckpointManifest.newBuilder().setCommandIndex(commandIndex).setRaftMetadata(metadata.toByteString());
        Map<String, Long> growingFileSizes = GrowingFiles.takeSizes(staging);
        try (Stream<Path> sources = Files.list(staging)) {
            for (Path source : sources.sorted().toList()) {
                String name = source.getFileName().toString();
                Path target = Files.move(source, checkpoint.resolveFile(name));
                long sizeBytes = growingFileSizes.getOrDefault(name, Files.size(target));
                CheckpointManifest.File known = knownFiles.get(name);
                boolean shared = known != null
                        && known.getSize() <= sizeBytes
                        && previous.orElseThrow().holdsSameFile(name, target)
                        && Files.notExists(previous.orElseThrow().resolveOutdatedChecksumMarker(name));
                FileChecksum checksum = known != null && shared ? FileChecksum.of(known) : FileChecksum.EMPTY;
                if (!shared || checksum.sizeBytes() < sizeBytes) {
                    DurableFiles.sync(target);
                    checksum = checksum.append(FileChecksum.compute(target, checksum.sizeBytes(), sizeBytes));
                }
                if (checksum.sizeBytes() != sizeBytes) {
                    throw new DamagedException(target + " has fewer than " + sizeBytes + " bytes", null);
                }
                manifest.addFilesBuilder().setName(name).setSize(sizeBytes).setCrc32C(checksum.crc());
                writer.addFile(FILE_PREFIX + name, checksum.toLibraryFile());
            }
        }
        checkpoint.writeManifest(manifest.build());
        writer.addFile(MANIFEST);
        Files.delete(staging);
    }

    private Path resolveFile(String name) {
        return directory.resolve(FILE_PREFIX + name);
    }

    private Path resolveOutdatedChecksumMarker(String name) {
        return directory.resolve(OUTDATED_CHECKSUM_PREFIX + name);
    }

    /** Records that the state machine's file {@code name} differs from the manifest without being damaged. */
    void markChecksumOutdated(String name) {
        try {
            Files.write(resolveOutdatedChecksumMarker(name), new byte[0]);
        } catch (IOException e) {
            LOG.warn("The next checkpoint keeps the outdated checksum of {}: {}", resolveFile(name), e.toString());
        }
    }

    private boolean holdsSameFile(String name, Path other) throws IOException {
        return Files.exists(resolveFile(name)) && Files.exists(other) && Files.isSameFile(resolveFile(name), other);
    }

    /** Returns, by name, the size in this checkpoint of each file that has a hard link in {@code otherDirectory}. */
    Map<String, Long> findSharedSizes(Path otherDirectory) throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        for (CheckpointManifest.File file : listFilesIfIntact().values()) {
            if (holdsSameFile(file.getName(), otherDirectory.resolve(file.getName()))) {
                sizes.put(file.getName(), file.getSize());
            }
        }
        return sizes;
    }

    private Map<String, CheckpointManifest.File> listFilesIfIntact() {
        try {
            return readManifest().getFilesList().stream()
                    .collect(Collectors.toMap(CheckpointManifest.File::getName, file -> file));
        } catch (IOException e) {
            return Map.of(); // Every checksum is computed afresh.
        }
    }

    /** Returns the size of the state machine's files, or zero if the manifest is unreadable. */
    long readSizeBytes() {
        return listFilesIfIntact().values().stream()
                .mapToLong(CheckpointManifest.File::getSize)
                .sum();
    }

    private void writeManifest(CheckpointManifest manifest) throws IOException {
        ChecksummedFiles.writeContent(directory.resolve(MANIFEST), manifest.toByteArray());
    }

    public CheckpointManifest readManifest() throws IOException {
        try {
            return CheckpointManifest.parseFrom(ChecksummedFiles.readContent(directory.resolve(MANIFEST))
                    .orElseThrow(() -> new DamagedException(
                            "the manifest of checkpoint " + directory + " fails its checksum", null)));
        } catch (NoSuchFileException e) {
            throw new DamagedException("checkpoint " + directory + " has no manifest", e);
        } catch (DamagedException | FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw createReadError(directory.resolve(MANIFEST), e);
        }
    }

    /** Reads the selected files, and throws {@link DamagedException} if one differs from the manifest. */
    void verifyChecksums(Predicate<String> isSelected) throws IOException {
        for (CheckpointManifest.File expected : readManifest().getFilesList()) {
            if (isSelected.test(expected.getName())) {
                verifyFile(resolveFile(expected.getName()), FileChecksum.of(expected));
            }
        }
    }

    /**
     * Reads the selected files, whose content is intact, and returns whether the checksum of any is outdated.
     *
     * @throws DamagedException if one is missing, truncated or unreadable
     */
    boolean markOutdatedChecksums(Predicate<String> isSelected) throws IOException {
        boolean outdated = false;
        for (CheckpointManifest.File file : readManifest().getFilesList()) {
            if (isSelected.test(file.getName())) {
                FileChecksum actual = computeChecksum(resolveFile(file.getName()), file.getSize());
                if (actual.sizeBytes() != file.getSize()) {
                    throw createMismatchError(resolveFile(file.getName()));
                }
                if (actual.crc() != file.getCrc32C()) {
                    markChecksumOutdated(file.getName());
                    outdated = true;
                }
            }
        }
        return outdated;
    }

    /** Throws {@link DamagedException} if {@code path} is missing, is unreadable or does not start with {@code expected}. */
    static void verifyFile(Path path, FileChecksum expected) throws IOException {
        if (!computeChecksum(path, expected.sizeBytes()).equals(expected)) {
            throw createMismatchError(path);
        }
    }

    private static FileChecksum computeChecksum(Path path, long sizeBytes) throws IOException {
        if (!Files.exists(path)) {
            throw createMismatchError(path);
        }
        try {
            return FileChecksum.compute(path, 0, sizeBytes);
        } catch (FileSystemException e) {
            throw e; // A failure to open, as for lack of file descriptors, says nothing about the content.
        } catch (IOException e) {
            throw createReadError(path, e);
        }
    }

    private static DamagedException createMismatchError(Path path) {
        return new DamagedException("checkpoint file " + path + " is missing or fails its checksum", null);
    }

    private static DamagedException createReadError(Path path, IOException cause) {
        return new DamagedException("checkpoint file " + path + " is unreadable: " + cause.getMessage(), cause);
    }

    /** Returns the term of the last included entry, from whichever of its two copies is readable. */
    public Optional<Long> findTerm() {
        try {
            return Optional.of(
                    SnapshotMeta.parseFrom(readManifest().getRaftMetadata()).getLastIncludedTerm());
        } catch (IOException _) {
            try {
                return Optional.of(readLibraryListing(directory).getMeta().getLastIncludedTerm());
            } catch (IOException _) {
                return Optional.empty();
            }
        }
    }

    /** Returns the index of the last entry that the checkpoint includes. It needs no intact file. */
    public long getIndex() {
        return Long.parseLong(directory.getFileName().toString().substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()));
    }

    /** The library keeps its own list of the files, without a checksum, and trusts it. This compares it to the manifest. */
    public void verifyLibraryListing() throws IOException {
        CheckpointManifest manifest = readManifest();
        Map<String, LocalFileMeta> expectedFiles = new HashMap<>(Map.of(MANIFEST, LocalFileMeta.getDefaultInstance()));
        manifest.getFilesList()
                .forEach(file -> expectedFiles.put(
                        FILE_PREFIX + file.getName(), FileChecksum.of(file).toLibraryFile()));
        LocalSnapshotPbMeta listing = readLibraryListing(directory);
        Map<String, LocalFileMeta> listedFiles = new HashMap<>();
        listing.getFilesList().forEach(file -> listedFiles.put(file.getName(), file.getMeta()));
        if (!listedFiles.equals(expectedFiles)
                || !listing.getMeta().toByteString().equals(manifest.getRaftMetadata())) {
            throw new DamagedException("the file list of checkpoint " + directory + " differs from its manifest", null);
        }
    }

    /** Parses {@code length | message type | length | message}. Unlike the library, it does not trust the lengths. */
    static LocalSnapshotPbMeta readLibraryListing(Path directory) throws IOException {
        try {
            ByteBuffer content =
                    ByteBuffer.wrap(Files.readAllBytes(directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE)));
            int typeLength = content.getInt();
            String type = ByteString.copyFrom(content.slice(), typeLength).toStringUtf8();
            content.position(content.position() + typeLength);
            if (!type.equals(LocalSnapshotPbMeta.getDescriptor().getFullName())
                    || content.getInt() != content.remaining()) {
                throw new InvalidProtocolBufferException("wrong message type or length");
            }
            return LocalSnapshotPbMeta.parseFrom(content);
        } catch (NoSuchFileException | InvalidProtocolBufferException | RuntimeException e) {
            throw new DamagedException("the file list of checkpoint " + directory + " is unreadable", e);
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw createReadError(directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE), e);
        }
    }

    /** Deletes the links in {@code staging} to the selected files that differ from the manifest. */
    public void unlinkDamagedFiles(Path staging, Predicate<String> isSelected) throws IOException {
        for (CheckpointManifest.File file : readManifest().getFilesList()) {
            if (isSelected.test(file.getName())) {
                try {
                    verifyFile(resolveFile(file.getName()), FileChecksum.of(file));
                } catch (DamagedException _) {
                    Files.deleteIfExists(staging.resolve(file.getName()));
                }
            }
        }
    }

    /** Creates {@code staging} with hard links to the state machine's existing files, under their original names. */
    public void linkFilesInto(Path staging) throws IOException {
        Files.createDirectory(staging);
        for (CheckpointManifest.File file : readManifest().getFilesList()) {
            if (Files.exists(resolveFile(file.getName()))) {
                Files.createLink(staging.resolve(file.getName()), resolveFile(file.getName()));
            }
        }
    }
}
