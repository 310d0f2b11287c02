package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.checkpoint.RemoteCheckpoint.TransferException;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.DownloadLimiter;
import org.mailrewind.raft.wal.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads what the replica lacks of the leader's checkpoint. It stops at the first failure and keeps the completed files for the next attempt.
 * It starts only if the {@link DownloadLimiter} admits it; otherwise the leader repeats its offer. The checksums and the content
 * of the files are verified before the checkpoint replaces the local one.
 *
 * <p>It replaces the library's copier, which after one failure spends two seconds on each remaining file, and which
 * throws on every later attempt once it has kept a file that the next checkpoint lacks.
 */
public final class CheckpointDownload extends SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);

    /** The rest of the replica. No method may block. */
    public interface Listener {
        /** A file from the leader fails its checksum. */
        void onDamagedDownload();

        /**
         * The checkpoint needs {@code shortageBytes} more free space, even without other downloads.
         *
         * @param fitsWithoutLocalCopy whether discarding the replica's outdated data would free enough
         */
        void onSpaceShortage(long shortageBytes, boolean fitsWithoutLocalCopy);
    }

    /** The library's checkpoint directories, with this class for downloads. */
    public static final class Storage extends LocalSnapshotStorage {
        private final Path downloadDirectory;
        private final DownloadLimiter limiter;
        private final Listener listener;
        private final CheckpointVerifier verifier;
        private volatile @Nullable SnapshotReader latestDownload;
        /** Set once a download has had damage in an unknown file, which may have been a reused one. */
        private volatile boolean localFilesSuspect;

        public Storage(CheckpointVerifier verifier, RaftOptions options, DownloadLimiter limiter, Listener listener) {
            super(verifier.directory().getCheckpointRoot().toString(), null, options);
            this.verifier = verifier;
            this.limiter = limiter;
            this.listener = listener;
            downloadDirectory = verifier.directory().getCheckpointRoot().resolve(GroupDirectory.DOWNLOAD_DIRECTORY);
        }

        private boolean isRepairedInPlace(String name) {
            return name.startsWith(Checkpoint.FILE_PREFIX)
                    && verifier.stateMachine().isRepairedInPlace(name.substring(Checkpoint.FILE_PREFIX.length()));
        }

        /**
         * Returns a reader that does not keep the latest checkpoint on disk, because the library never closes the reader of
         * a download. It writes no other checkpoint before it has loaded that one.
         */
        private SnapshotReader openWithoutReference(RaftOptions options) throws IOException {
            Checkpoint latest = verifier.directory().findLatestCheckpoint().orElseThrow();
            SnapshotReader reader = new LocalSnapshotReader(
                    this, null, null, options, latest.directory().toString()) {
                @Override
                public void close() {}
            };
            if (!reader.init(null)) {
                throw new IOException("cannot open " + latest);
            }
            return reader;
        }

        private void deleteListingIfDamaged() throws IOException {
            try {
                Checkpoint.readLibraryListing(downloadDirectory);
            } catch (Checkpoint.DamagedException _) {
                Files.deleteIfExists(downloadDirectory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
            }
        }

        @Override
        public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
            RemoteCheckpoint source = new RemoteCheckpoint(uri, options.getRaftClientService());
            CheckpointDownload download = new CheckpointDownload(this, source, options.getRaftOptions());
            download.start();
            return download;
        }

        /** Returns whether {@code checkpoint} is the result of the latest download, and so needs no verification. */
        public boolean isLatestDownload(SnapshotReader checkpoint) {
            return checkpoint.equals(latestDownload);
        }
    }

    private final Storage storage;
    private final RemoteCheckpoint source;
    private final RaftOptions options;
    private final LocalSnapshotMetaTable remoteFiles;
    private final CountDownLatch ended = new CountDownLatch(1);
    private @Nullable SnapshotReader reader;

    private CheckpointDownload(Storage storage, RemoteCheckpoint source, RaftOptions options) {
        this.storage = storage;
        this.source = source;
        this.options = options;
        remoteFiles = new LocalSnapshotMetaTable(options);
    }

    @Override
    public void start() {
        Workers.runBlocking(() -> {
            try (DownloadLimiter.Permit permit = storage.limiter.tryAcquire()) {
                if (permit == null) {
                    setError(RaftError.EBUSY, "the node is downloading other checkpoints");
                } else {
                    downloadCheckpoint(permit);
                }
            } catch (TransferException | CancellationException e) {
                // With the code EIO, which may be the leader's, the library would take this replica out of service.
                setError(RaftError.EINTERNAL, "%s", e.getMessage());
            } catch (Checkpoint.DamagedException e) {
                LOG.warn("A downloaded checkpoint is damaged", e);
                setError(RaftError.EINTERNAL, "%s", e);
                storage.listener.onDamagedDownload();
            } catch (IOException | RuntimeException e) {
                LOG.warn("Failed to store a checkpoint in {}: {}", storage.downloadDirectory, e.toString());
                FileUtils.deleteQuietly(storage.downloadDirectory.toFile());
                setError(RaftError.EINTERNAL, "%s", e);
            } finally {
                ended.countDown();
            }
        });
    }

    @Override
    public void cancel() {
        source.cancel();
    }

    /** Returns only when the download has stopped writing, since the next one uses the same directory. */
    @Override
    public void join() throws InterruptedException {
        ended.await();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
        return reader;
    }

    @Override
    public void close() {
        cancel();
    }

    private void downloadCheckpoint(DownloadLimiter.Permit permit) throws IOException, TransferException {
        byte[] listing = source.readFile(Snapshot.JRAFT_SNAPSHOT_META_FILE).toByteArray();
        if (!remoteFiles.loadFromIoBufferAsRemote(ByteBuffer.wrap(listing)) || !remoteFiles.hasMeta()) {
            throw new IOException("the leader's list of checkpoint files is unreadable");
        }
        LocalSnapshotWriter writer = openWriter();
        try (SnapshotReader previous = storage.open()) {
            adoptUnlistedFiles(writer);
            long localBytes = previous == null ? 0 : linkLocalFiles(previous, writer);
            List<String> missingFiles = remoteFiles.listFiles().stream()
                    .filter(name -> writer.getFileMeta(name) == null)
                    .toList();
            long missingBytes = missingFiles.stream()
                    .mapToLong(name -> getRemoteChecksum(name).sizeBytes())
                    .sum();
            for (String name : missingFiles) {
                // Repeated for each file, because the node's other replicas go on writing.
                if (!permit.tryReserve(missingBytes)) {
                    syncListing(writer);
                    refuseForSpace(permit.computeShortageBytes(missingBytes), localBytes);
                    return;
                }
                fetchFile(name, previous, writer);
                missingBytes -= getRemoteChecksum(name).sizeBytes();
            }
            syncListing(writer);
            verifyDownload(previous, writer);
        } catch (TransferException | Checkpoint.DamagedException e) {
            // The next attempt need not read the listed files.
            syncListing(writer);
            throw e;
        }
        writer.close();
        reader = storage.openWithoutReference(options);
        storage.latestDownload = reader;
    }

    /** Deletes the files that may be damaged, so that the next attempt fetches them again. */
    private void verifyDownload(@Nullable SnapshotReader previous, LocalSnapshotWriter writer) throws IOException {
        Checkpoint download = new Checkpoint(storage.downloadDirectory);
        download.verifyLibraryListing();
        try {
            storage.verifier.verifyContent(
                    download,
                    Optional.ofNullable(previous).map(local -> new Checkpoint(Path.of(local.getPath()))),
                    source::isCancelled);
        } catch (Checkpoint.DamagedException e) {
            String damagedName =
                    e.getCause() instanceof CorruptCheckpointException corruption ? corruption.getFileName() : null;
            if (damagedName == null) {
                storage.localFilesSuspect = true;
            }
            for (String name : List.copyOf(writer.listFiles())) {
                if (damagedName == null
                        ? !storage.isRepairedInPlace(name)
                        : name.equals(Checkpoint.FILE_PREFIX + damagedName)) {
                    writer.removeFile(name);
                    Files.deleteIfExists(Path.of(writer.getPath(), name));
                }
            }
            throw e;
        }
    }

    private FileChecksum getRemoteChecksum(String name) {
        return FileChecksum.of(remoteFiles.getFileMeta(name));
    }

    private void refuseForSpace(long shortageBytes, long localBytes) throws IOException {
        setError(RaftError.EBUSY, "the disk has no space for the checkpoint");
        if (shortageBytes > 0) {
            FileUtils.deleteDirectory(storage.downloadDirectory.toFile());
            storage.listener.onSpaceShortage(shortageBytes, shortageBytes <= localBytes);
        }
    }

    /**
     * Reuses the files that the local checkpoint shares with the remote one, without reading them: the scrub covers them
     * as before. Returns the size of its other files.
     */
    private long linkLocalFiles(SnapshotReader previous, LocalSnapshotWriter writer) throws IOException {
        long unsharedBytes = 0;
        for (String name : previous.listFiles()) {
            if (!holdsRemoteFile(previous, name) || (storage.localFilesSuspect && !storage.isRepairedInPlace(name))) {
                unsharedBytes += FileChecksum.of((LocalFileMeta) previous.getFileMeta(name))
                        .sizeBytes();
            } else if (writer.getFileMeta(name) == null) {
                Files.createLink(Path.of(writer.getPath(), name), Path.of(previous.getPath(), name));
                writer.addFile(name, remoteFiles.getFileMeta(name));
            }
        }
        return unsharedBytes;
    }

    /** Keeps those files of a crashed download or a discarded checkpoint that prove equal to the remote ones. */
    private void adoptUnlistedFiles(LocalSnapshotWriter writer) throws IOException, TransferException {
        try (Stream<Path> files = Files.list(storage.downloadDirectory)) {
            for (Path file : files.toList()) {
                source.checkNotCancelled();
                String name = file.getFileName().toString();
                if (writer.getFileMeta(name) != null || name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
                    continue;
                }
                LocalFileMeta remote = remoteFiles.getFileMeta(name);
                if (remote != null && remote.hasChecksum() && startsWith(file, FileChecksum.of(remote))) {
                    removeSuffix(file, FileChecksum.of(remote).sizeBytes());
                    DurableFiles.sync(file);
                    writer.addFile(name, remote);
                } else {
                    Files.delete(file);
                }
            }
        }
    }

    /**
     * Shortens {@code file} to {@code sizeBytes}, because the state machine would read the later bytes too. It makes a
     * copy, since other hard links may need those bytes.
     */
    private static void removeSuffix(Path file, long sizeBytes) throws IOException {
        if (Files.size(file) > sizeBytes) {
            try (InputStream longer = Files.newInputStream(file)) {
                DurableFiles.replaceFile(
                        file,
                        (_, channel) -> IOUtils.copyLarge(longer, Channels.newOutputStream(channel), 0, sizeBytes));
            }
        }
    }

    private static boolean startsWith(Path file, FileChecksum expected) throws IOException {
        try {
            Checkpoint.verifyFile(file, expected);
            return true;
        } catch (Checkpoint.DamagedException _) {
            return false;
        }
    }

    /** Opens the download directory, whose listing then has only complete files of the remote checkpoint. */
    private LocalSnapshotWriter openWriter() throws IOException {
        storage.deleteListingIfDamaged();
        LocalSnapshotWriter writer = (LocalSnapshotWriter) storage.create(false);
        if (writer == null) {
            throw new IOException("cannot create the directory for a checkpoint");
        }
        for (String name : List.copyOf(writer.listFiles())) {
            if (!holdsRemoteFile(writer, name)) {
                writer.removeFile(name);
            }
        }
        writer.saveMeta(remoteFiles.getMeta());
        syncListing(writer);
        return writer;
    }

    private boolean holdsRemoteFile(Snapshot local, String name) {
        LocalFileMeta remote = remoteFiles.getFileMeta(name);
        return remote != null
                && remote.hasChecksum()
                && local.getFileMeta(name) instanceof LocalFileMeta file
                && file.getChecksum().equals(remote.getChecksum())
                && Files.exists(Path.of(local.getPath(), name))
                && Path.of(local.getPath(), name).toFile().length()
                        >= FileChecksum.of(remote).sizeBytes();
    }

    private void fetchFile(String name, @Nullable SnapshotReader previous, LocalSnapshotWriter writer)
            throws IOException, TransferException {
        Path target = Path.of(writer.getPath(), name);
        if (!target.getFileName().toString().equals(name)) {
            throw new IOException("the leader's checkpoint has the invalid file name " + name);
        }
        DurableFiles.<TransferException>replaceFile(target, (temporaryFile, channel) -> {
            if (name.equals(Checkpoint.MANIFEST)) {
                source.readFile(name).writeTo(Channels.newOutputStream(channel));
            } else {
                fetchContent(name, previous, temporaryFile, channel);
            }
        });
        writer.addFile(name, remoteFiles.getFileMeta(name));
    }

    /** A shorter local file of the same name is copied instead of fetched, if its checksum shows that it is a prefix. */
    private void fetchContent(String name, @Nullable SnapshotReader previous, Path target, FileChannel channel)
            throws IOException, TransferException {
        FileChecksum expected = getRemoteChecksum(name);
        FileChecksum local = previous != null && previous.getFileMeta(name) instanceof LocalFileMeta file
                ? FileChecksum.of(file)
                : FileChecksum.EMPTY;
        long prefixBytes = local.sizeBytes() < expected.sizeBytes() ? local.sizeBytes() : 0;
        FileChecksum suffix = source.copyRange(name, prefixBytes, expected.sizeBytes(), channel);
        boolean copied = previous != null
                && prefixBytes > 0
                && local.append(suffix).equals(expected)
                && tryCopyPrefix(Path.of(previous.getPath(), name), prefixBytes, channel)
                && startsWith(target, local);
        FileChecksum actual = copied
                ? expected
                : source.copyRange(name, 0, prefixBytes, channel).append(suffix);
        if (actual.equals(expected)) {
            return;
        }
        if (actual.sizeBytes() != expected.sizeBytes() || !storage.isRepairedInPlace(name)) {
            throw new Checkpoint.DamagedException("the leader's checkpoint file " + name + " fails its checksum", null);
        }
        // Either the file or the leader's checksum is wrong. The content decides, on both nodes.
        new Checkpoint(storage.downloadDirectory).markChecksumOutdated(name.substring(Checkpoint.FILE_PREFIX.length()));
        storage.listener.onDamagedDownload();
    }

    private static boolean tryCopyPrefix(Path file, long prefixBytes, FileChannel target) {
        try (FileChannel channel = FileChannel.open(file)) {
            return target.transferFrom(channel, 0, prefixBytes) == prefixBytes;
        } catch (IOException e) {
            LOG.warn("Downloading the content of {} again: {}", file, e.toString());
            return false;
        }
    }

    private static void syncListing(LocalSnapshotWriter writer) throws IOException {
        DurableFiles.sync(Path.of(writer.getPath()));
        if (!writer.sync()) {
            throw new IOException("cannot write the list of files in " + writer.getPath());
        }
    }
}
