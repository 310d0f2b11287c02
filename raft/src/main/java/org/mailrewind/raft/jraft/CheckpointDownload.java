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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the leader's checkpoint. It stops at the first failure and keeps the completed files for the next attempt.
 *
 * <p>It replaces the library's copier, which after one failure spends two seconds on each remaining file, and which
 * throws on every later attempt once it has kept a file that the next checkpoint lacks.
 */
final class CheckpointDownload extends SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);

    /** The library's checkpoint directories, with this class for downloads. */
    static final class Storage extends LocalSnapshotStorage {
        private final Path downloadDirectory;

        Storage(Path directory, RaftOptions options) {
            super(directory.toString(), null, options);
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
            try {
                downloadCheckpoint();
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.warn("Failed to store a downloaded checkpoint", e);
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

    private void downloadCheckpoint() throws IOException, InterruptedException {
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
        try (SnapshotReader previous = storage.open()) {
            for (String name : remoteFiles.listFiles()) {
                if (writer.getFileMeta(name) == null && !fetchFile(name, writer, previous)) {
                    return;
                }
            }
        }
        writer.close();
        reader = storage.open();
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
    private boolean fetchFile(String name, LocalSnapshotWriter writer, @Nullable SnapshotReader previous)
            throws IOException, InterruptedException {
        Path target = Path.of(writer.getPath(), name);
        if (!target.getFileName().toString().equals(name)) {
            throw new IOException("the leader's checkpoint has the invalid file name " + name);
        }
        if (previous != null && holdsRemoteFile(previous, name)) {
            Files.createLink(target, Path.of(previous.getPath(), name));
        } else {
            try (Session copy = source.startCopyToFile(name, target.toString(), null)) {
                if (!awaitCopy(copy)) {
                    return false;
                }
            }
        }
        writer.addFile(name, remoteFiles.getFileMeta(name));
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
            setError(copy.status().getCode(), "%s", copy.status().getErrorMsg());
        }
        return isOk();
    }

    private static void syncListing(LocalSnapshotWriter writer) throws IOException {
        if (!writer.sync()) {
            throw new IOException("cannot write the list of files in " + writer.getPath());
        }
    }
}
