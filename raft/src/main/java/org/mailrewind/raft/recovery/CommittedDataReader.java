package org.mailrewind.raft.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.WalEntry;

/** Reads the files of a replica that may be running. It passes their damage to {@code onDamage}, and also throws it. */
public record CommittedDataReader(ReplicaStorage storage, Consumer<IOException> onDamage) implements CommittedData {
    private interface Read<T> {
        T run() throws IOException;
    }

    private <T> T reportDamage(Read<T> read) throws IOException {
        try {
            return read.run();
        } catch (DamagedLogException | Checkpoint.DamagedException | CorruptCheckpointException e) {
            onDamage.accept(e);
            throw e;
        }
    }

    private record Links(CommittedDataReader reader, long index, Path directory, CheckpointManifest manifest)
            implements CheckpointLinks {
        @Override
        public long getIndex() {
            return index;
        }

        @Override
        public Path getDirectory() {
            return directory;
        }

        @Override
        public List<CheckpointManifest.File> listFiles() {
            return manifest.getFilesList();
        }

        @Override
        public void repairFile(String name) throws IOException {
            reader.reportDamage(() -> {
                StateMachine<?, ?> stateMachine = reader.storage().stateMachine();
                if (!stateMachine.isRepairedInPlace(name)) {
                    throw new Checkpoint.DamagedException("checkpoint file " + name + " fails its checksum", null);
                }
                Map<String, Long> otherSizes = listFiles().stream()
                        .filter(file -> !file.getName().equals(name))
                        .collect(Collectors.toMap(CheckpointManifest.File::getName, CheckpointManifest.File::getSize));
                stateMachine.verifyCheckpoint(directory, otherSizes, () -> false);
                return name;
            });
        }

        @Override
        public void close() throws IOException {
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    @Override
    public long getFirstIndex() {
        return storage.log().getFirstIndex();
    }

    @Override
    public List<WalEntry> readEntries(long firstIndex, long lastIndex, int maxBytes) throws IOException {
        long writtenIndex = Math.min(lastIndex, storage.log().getLastIndex());
        storage.log().sync();
        List<WalEntry> entries = new ArrayList<>();
        for (long index = firstIndex, sizeBytes = 0; index <= writtenIndex && sizeBytes < maxBytes; index++) {
            long entryIndex = index;
            WalEntry entry = reportDamage(
                            () -> Optional.ofNullable(storage.log().read(entryIndex)))
                    .orElse(null);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            sizeBytes += entry.payload().remaining();
        }
        return entries;
    }

    @Override
    public Optional<CheckpointLinks> linkLatestCheckpoint() throws IOException {
        Optional<Checkpoint> latest = storage.directory().findLatestCheckpoint();
        if (latest.isEmpty()) {
            return Optional.empty();
        }
        Links links = new Links(
                this,
                latest.get().getIndex(),
                storage.directory().createVerificationPath(),
                reportDamage(latest.get()::readManifest));
        try {
            latest.get().linkFilesInto(links.directory());
        } catch (IOException e) {
            links.close();
            throw e;
        }
        return Optional.of(links);
    }
}
