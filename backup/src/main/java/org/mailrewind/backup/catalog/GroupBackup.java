package org.mailrewind.backup.catalog;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;

/** The names and types of one group's objects. A read of a missing object throws {@link BackupException.DamagedException}. */
public record GroupBackup(EncryptedStore store, String clusterId, String groupId) {
    public static final int BLOCK_BYTES = 4 << 20;

    /** The indexes that a {@link LogBatch} covers. Those of two leaders can overlap. */
    public record LogRange(long firstIndex, long lastIndex) {}

    /** Returns the runs, oldest first. */
    public List<Run> listRuns() {
        return store.listObjects(resolveName("runs"), "")
                .flatMap(id -> findRun(id).stream())
                .toList();
    }

    public Optional<Run> findRun(String id) {
        return store.findObject(resolveName("runs", id)).map(content -> parseMessage(Run.parser(), content));
    }

    public void putRun(Run run) {
        store.putObject(resolveName("runs", run.getId()), run.toByteArray());
    }

    public void deleteRun(Run run) {
        store.deleteObject(resolveName("runs", run.getId()));
    }

    /** Checks the runs after {@code earlierRunId}. Without a run's object, a restore would silently end at an earlier one. */
    void checkNoRunMissing(String earlierRunId) {
        List<String> manifestIds = listManifestIds();
        Set<String> runIds = store.listObjects(resolveName("runs"), "").collect(Collectors.toSet());
        for (String manifestId : manifestIds) {
            String runId = manifestId.substring(0, Math.max(0, manifestId.lastIndexOf('-')));
            if (runId.compareTo(earlierRunId) > 0 && !runIds.contains(runId)) {
                throw createMissingError(resolveName("runs", runId));
            }
        }
    }

    /**
     * Returns an id that sorts after all runs, also the missing ones; {@code timeMs} covers those of a store that is not mounted. The
     * random part keeps two leaders' runs apart.
     */
    public String createRunId(long timeMs) {
        long lastNumber = Stream.concat(store.listObjects(resolveName("runs"), ""), listManifestIds().stream())
                .filter(id -> id.matches("\\d{16}\\..*"))
                .mapToLong(id -> Long.parseLong(id.substring(0, id.indexOf('.'))))
                .reduce(timeMs, Math::max);
        return formatNumber(lastNumber + 1) + "." + UUID.randomUUID().toString().substring(0, 8);
    }

    public static String getManifestId(Run run, CheckpointSummary checkpoint) {
        return run.getId() + "-" + formatNumber(checkpoint.getTimeMs());
    }

    public List<String> listManifestIds() {
        return store.listObjects(resolveName("checkpoints"), "").toList();
    }

    public Manifest readManifest(String id) {
        return parseMessage(Manifest.parser(), readObject(resolveName("checkpoints", id)));
    }

    public void putManifest(String id, Manifest manifest) {
        store.putObject(resolveName("checkpoints", id), manifest.toByteArray());
    }

    public void deleteManifest(String id) {
        store.deleteObject(resolveName("checkpoints", id));
    }

    public Set<String> listBlockIds() {
        return store.listObjects(resolveName("blocks"), "").collect(Collectors.toSet());
    }

    public byte[] readBlock(String id) {
        return readObject(resolveName("blocks", id));
    }

    public void putBlock(String id, byte[] content) {
        store.putObject(resolveName("blocks", id), content);
    }

    public void deleteBlock(String id) {
        store.deleteObject(resolveName("blocks", id));
    }

    /** Returns the ranges that end after {@code index}, ordered by their ends. */
    public Stream<LogRange> listLogRanges(Run run, long index) {
        return store.listObjects(resolveName("log", run.getId()), formatNumber(index + 1))
                .filter(name -> name.matches("\\d{16}-\\d{16}"))
                .map(name -> name.split("-", 2))
                .map(numbers -> new LogRange(Long.parseLong(numbers[1]), Long.parseLong(numbers[0])));
    }

    public LogBatch readLogBatch(Run run, LogRange range) {
        return parseMessage(LogBatch.parser(), readObject(getLogName(run, range)));
    }

    public void putLogBatch(Run run, LogBatch batch) {
        store.putObject(
                getLogName(run, new LogRange(batch.getFirstIndex(), batch.getLastIndex())), batch.toByteArray());
    }

    public void deleteLogBatch(Run run, LogRange range) {
        store.deleteObject(getLogName(run, range));
    }

    private String getLogName(Run run, LogRange range) {
        return resolveName(
                "log", run.getId(), formatNumber(range.lastIndex()) + "-" + formatNumber(range.firstIndex()));
    }

    /** The results sort like the numbers. */
    public static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%016d", number);
    }

    private String resolveName(String... parts) {
        return clusterId + "/" + groupId + "/" + String.join("/", parts);
    }

    private byte[] readObject(String name) {
        return store.findObject(name).orElseThrow(() -> createMissingError(name));
    }

    static BackupException createMissingError(String name) {
        return new BackupException.DamagedException(name + " is missing");
    }

    static <T> T parseMessage(Parser<T> parser, byte[] content) {
        try {
            return parser.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new BackupException("an object of the backup has an unknown format", e);
        }
    }
}
