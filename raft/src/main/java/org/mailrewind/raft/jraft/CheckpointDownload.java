package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.storage.snapshot.remote.Session;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the leader's checkpoint. It stops at the first failure and keeps the completed files for the next attempt.
 * It starts only if the {@link DownloadLimiter} admits it; otherwise the leader repeats its offer. Each file is verified
 * before the checkpoint replaces the local one.
 *
 * <p>It replaces the library's copier, which after one failure spends two seconds on each remaining file, and which
 * throws on every later attempt once it has kept a file that the next checkpoint lacks.
 */
final class CheckpointDownload extends SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);

    /** The rest of the replica. No method may block. */
    interface Listener {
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
    static final class Storage extends LocalSnapshotStorage {
        private final Path downloadDirectory;
        private final DownloadLimiter limiter;
        private final Listener listener;

        Storage(Path directory, RaftOptions options, DownloadLimiter limiter, Listener listener) {
            super(directory.toString(), null, options);
            this.limiter = limiter;
            this.listener = listener;
            downloadDirectory = directory.resolve("temp");
        }

        private boolean hasPartialDownload() throws IOException {
            try {
                Checkpoint.readLibraryListing(downloadDirectory);
                return true;
            } catch (Checkpoint.DamagedException _) {
                return false;
            }
        }

        @Override
        public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
            RemoteFileCopier source = new RemoteFileCopier();
            if (!source.init(uri, null, options)) {
                return null;
            }
            CheckpointDownload download = new CheckpointDownload(this, source, options.getRaftOptions());
            download.start();
            return download;
        }
    }

    private final Storage storage;
    private final RemoteFileCopier source;
    private final LocalSnapshotMetaTable remoteFiles;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean cancelled;
    private volatile @Nullable Session session;
    private @Nullable SnapshotReader reader;

    private CheckpointDownload(Storage storage, RemoteFileCopier source, RaftOptions options) {
        this.storage = storage;
        this.source = source;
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
            } catch (Checkpoint.DamagedException e) {
                LOG.warn("A downloaded checkpoint is damaged", e);
                setError(RaftError.EINTERNAL, "%s", e);
                storage.listener.onDamagedDownload();
            } catch (IOException | InterruptedException | RuntimeException e) {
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
        cancelled = true;
        Session current = session;
        if (current != null) {
            current.cancel();
        }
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

    private void downloadCheckpoint(DownloadLimiter.Permit permit) throws IOException, InterruptedException {
        ByteBufferCollector listing = ByteBufferCollector.allocate(0);
        try (Session copy = source.startCopy2IoBuffer(Snapshot.JRAFT_SNAPSHOT_META_FILE, listing, null)) {
            if (!awaitCopy(copy)) {
                return;
            }
            if (!remoteFiles.loadFromIoBufferAsRemote(listing.getBuffer()) || !remoteFiles.hasMeta()) {
                throw new IOException("the leader's list of checkpoint files is unreadable");
            }
        }
        LocalSnapshotWriter writer = openWriter();
        long localBytes = linkLocalFiles(writer);
        List<String> missingFiles = remoteFiles.listFiles().stream()
                .filter(name -> writer.getFileMeta(name) == null)
                .toList();
        long missingBytes =
                missingFiles.stream().mapToLong(this::getRemoteSizeBytes).sum();
        for (String name : missingFiles) {
            // Repeated for each file, because the node's other replicas go on writing.
            if (!permit.tryReserve(missingBytes)) {
                refuseForSpace(permit.computeShortageBytes(missingBytes), localBytes);
                return;
            }
            if (!fetchFile(name, writer)) {
                return;
            }
            missingBytes -= getRemoteSizeBytes(name);
        }
        new Checkpoint(storage.downloadDirectory).verifyLibraryListing();
        writer.close();
        reader = storage.open();
    }

    private long getRemoteSizeBytes(String name) {
        return Checkpoint.getSizeBytes(remoteFiles.getFileMeta(name));
    }

    private void refuseForSpace(long shortageBytes, long localBytes) throws IOException {
        setError(RaftError.EBUSY, "the disk has no space for the checkpoint");
        if (shortageBytes > 0) {
            FileUtils.deleteDirectory(storage.downloadDirectory.toFile());
            storage.listener.onSpaceShortage(shortageBytes, shortageBytes <= localBytes);
        }
    }

    /** Reuses the intact files that the local checkpoint shares with the remote one. Returns the size of its others. */
    private long linkLocalFiles(LocalSnapshotWriter writer) throws IOException {
        long unsharedBytes = 0;
        try (SnapshotReader previous = storage.open()) {
            if (previous == null) {
                return 0;
            }
            for (String name : previous.listFiles()) {
                if (!holdsRemoteFile(previous, name)) {
                    unsharedBytes += Checkpoint.getSizeBytes((LocalFileMeta) previous.getFileMeta(name));
                } else if (writer.getFileMeta(name) == null) {
                    linkIfIntact(Path.of(previous.getPath(), name), writer);
                }
            }
        }
        return unsharedBytes;
    }

    private void linkIfIntact(Path file, LocalSnapshotWriter writer) throws IOException {
        String name = file.getFileName().toString();
        try {
            Checkpoint.verifyFile(file, remoteFiles.getFileMeta(name));
            Files.createLink(Path.of(writer.getPath(), name), file);
            writer.addFile(name, remoteFiles.getFileMeta(name));
        } catch (Checkpoint.DamagedException e) {
            LOG.warn("Downloading {} again", name, e);
        }
    }

    /** Opens the download directory, which then holds only complete files of the remote checkpoint. */
    private LocalSnapshotWriter openWriter() throws IOException {
        LocalSnapshotWriter writer = (LocalSnapshotWriter) storage.create(!storage.hasPartialDownload());
        if (writer == null) {
            throw new IOException("cannot create the directory for a checkpoint");
        }
        Path directory = Path.of(writer.getPath());
        for (String name : List.copyOf(writer.listFiles())) {
            if (!holdsRemoteFile(writer, name)) {
                writer.removeFile(name);
            }
        }
        writer.saveMeta(remoteFiles.getMeta());
        syncListing(writer);
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (writer.getFileMeta(name) == null && !name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
                    Files.delete(file);
                }
            }
        }
        return writer;
    }

    private boolean holdsRemoteFile(Snapshot local, String name) {
        LocalFileMeta remote = remoteFiles.getFileMeta(name);
        return remote != null
                && remote.hasChecksum()
                && local.getFileMeta(name) instanceof LocalFileMeta file
                && file.getChecksum().equals(remote.getChecksum())
                && Files.exists(Path.of(local.getPath(), name));
    }

    /** Returns false, with this download's status set, if the transfer failed or was cancelled. */
    private boolean fetchFile(String name, LocalSnapshotWriter writer) throws IOException, InterruptedException {
        Path target = Path.of(writer.getPath(), name);
        if (!target.getFileName().toString().equals(name)) {
            throw new IOException("the leader's checkpoint has the invalid file name " + name);
        }
        try {
            try (Session copy = source.startCopyToFile(name, target.toString(), null)) {
                if (!awaitCopy(copy)) {
                    return false;
                }
            }
            if (remoteFiles.getFileMeta(name).hasChecksum()) {
                Checkpoint.verifyFile(target, remoteFiles.getFileMeta(name));
            }
            writer.addFile(name, remoteFiles.getFileMeta(name));
        } finally {
            if (writer.getFileMeta(name) == null) {
                Files.deleteIfExists(target);
            }
        }
        syncListing(writer);
        return true;
    }

    private boolean awaitCopy(Session copy) throws InterruptedException {
        session = copy;
        if (cancelled) {
            copy.cancel();
        }
        copy.join();
        if (!copy.status().isOk()) {
            // With the code EIO, which may be the leader's, the library would take this replica out of service.
            setError(RaftError.EINTERNAL, "%s", copy.status());
        }
        return isOk();
    }

    private static void syncListing(LocalSnapshotWriter writer) throws IOException {
        if (!writer.sync()) {
            throw new IOException("cannot write the list of files in " + writer.getPath());
        }
    }
}
