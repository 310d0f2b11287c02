package org.mailrewind.backup.catalog;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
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
    public static final String COORDINATOR_ID = "coordinator";

    // A listing ignores all other names, which are those of foreign files.
    static final String RUN_ID_REGEX = "\\d{16}\\.[0-9a-f]{8}";
    private static final Pattern MANIFEST_ID = Pattern.compile(RUN_ID_REGEX + "-\\d{16}(\\.[0-9a-f]{8})?");
    private static final Pattern BLOCK_ID = Pattern.compile("[0-9a-f]{40}(-\\d{1,16})?");
    private static final Pattern LOG_NAME = Pattern.compile("\\d{16}-\\d{16}");
    private static final Pattern LOG_BATCH_ID = Pattern.compile(RUN_ID_REGEX + "_" + LOG_NAME.pattern());

    /**
     * The objects that have a damage marker. One may have been replaced or deleted since.
     *
     * @param rangesByRunId those of damaged log batches, and of holes in the log
     */
    public record DamageMarkers(Set<String> blockIds, Map<String, Set<LogRange>> rangesByRunId) {
        public Set<LogRange> getRanges(String runId) {
            return rangesByRunId.getOrDefault(runId, Set.of());
        }
    }

    /** The indexes that a {@link LogBatch} covers. Those of two leaders can overlap. */
    public record LogRange(long firstIndex, long lastIndex) {}

    public RunCatalog readCatalog() {
        return RunCatalog.readCatalog(this);
    }

    /** Also marks the checkpoints without a manifest. A leader audits only its own run, and may prune without a new version. */
    RunCatalog readAuditedCatalog() {
        RunCatalog catalog = readCatalog();
        Set<String> manifestIds = Set.copyOf(listManifestIds());
        // A store may list new objects with a delay.
        return catalog.markIncomplete(
                id -> !manifestIds.contains(id) && findManifest(id).isEmpty());
    }

    List<RunVersion> listRunVersions() {
        List<RunVersion> versions = listVersions(false).toList();
        // A leader of release 0.4.0 deletes an expired run without its upgrade versions.
        Set<String> overwrittenRunIds = versions.stream()
                .filter(version -> version.sequence() == 0)
                .map(RunVersion::runId)
                .collect(Collectors.toSet());
        Stream<RunVersion> upgradeVersions = overwrittenRunIds.isEmpty()
                ? Stream.empty()
                : listVersions(true).filter(version -> overwrittenRunIds.contains(version.runId()));
        return Stream.concat(versions.stream(), upgradeVersions).sorted().toList();
    }

    private Stream<RunVersion> listVersions(boolean isUpgradeVersion) {
        return store.listObjects(getRunDirectory(isUpgradeVersion), "")
                .flatMap(name -> RunVersion.parseName(name, isUpgradeVersion).stream());
    }

    private String getRunDirectory(boolean isUpgradeVersion) {
        return resolveName(isUpgradeVersion ? "upgrade-runs" : "runs");
    }

    private String getRunName(RunVersion version) {
        return getRunDirectory(version.isUpgradeVersion()) + "/" + version.getName();
    }

    public Optional<Run> findRun(RunVersion version) {
        return store.findObject(getRunName(version)).map(content -> parseMessage(Run.parser(), content));
    }

    public void putRun(RunVersion version, Run run) {
        store.putObject(getRunName(version), run.toByteArray());
    }

    public void deleteRun(RunVersion version) {
        store.deleteObject(getRunName(version));
    }

    /** Returns the error for one of {@link RunCatalog#listLostRunIds}. */
    BackupException createLostRunError(RunCatalog catalog, String runId) {
        List<RunVersion> versions = catalog.listVersions(runId);
        return versions.isEmpty()
                ? createMissingError(resolveName("runs", runId))
                : new BackupException.DamagedException(getRunName(versions.getLast()) + " is damaged");
    }

    /**
     * Returns an id that sorts after all runs, also the missing ones; {@code timeMs} covers those of a store that is not mounted. The
     * random part keeps two leaders' runs apart.
     */
    public String createRunId(long timeMs) {
        long lastNumber = Stream.concat(listRunVersions().stream().map(RunVersion::runId), listManifestIds().stream())
                .mapToLong(GroupBackup::getStartMs)
                .reduce(timeMs, Math::max);
        return formatNumber(lastNumber + 1) + createRandomSuffix();
    }

    /** Returns the time in the id of a run, or of its manifest. */
    static long getStartMs(String id) {
        return Long.parseLong(id.substring(0, id.indexOf('.')));
    }

    public static String createRandomSuffix() {
        return "." + UUID.randomUUID().toString().substring(0, 8);
    }

    /** The ids sort by run, and then by time. */
    public static String getManifestId(Run run, CheckpointSummary checkpoint) {
        return run.getId() + "-" + formatNumber(checkpoint.getTimeMs()) + checkpoint.getManifestSuffix();
    }

    public static String getRunId(String manifestId) {
        return manifestId.substring(0, manifestId.indexOf('-'));
    }

    /** Returns them in order. */
    public List<String> listManifestIds() {
        return store.listObjects(resolveName("checkpoints"), "")
                .filter(MANIFEST_ID.asMatchPredicate())
                .sorted()
                .toList();
    }

    /** Returns nothing if it is missing or damaged. */
    public Optional<Manifest> findManifest(String id) {
        try {
            return Optional.of(readManifest(id));
        } catch (BackupException.DamagedException _) {
            return Optional.empty();
        }
    }

    public static Stream<String> listBlockIds(Manifest manifest) {
        return manifest.getFilesList().stream().flatMap(file -> file.getBlockIdsList().stream());
    }

    public static String formatBlockId(String digest, long generation) {
        return digest + "-" + generation;
    }

    public static String getBlockDigest(String blockId) {
        return blockId.contains("-") ? blockId.substring(0, blockId.indexOf('-')) : blockId;
    }

    public static long getBlockGeneration(String blockId) {
        return blockId.contains("-") ? Long.parseLong(blockId.substring(blockId.indexOf('-') + 1)) : 0;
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
        return store.listObjects(resolveName("blocks"), "")
                .filter(BLOCK_ID.asMatchPredicate())
                .collect(Collectors.toSet());
    }

    public DamageMarkers listDamageMarkers() {
        List<String> ids = store.listObjects(resolveName("damaged"), "").toList();
        return new DamageMarkers(
                ids.stream().filter(BLOCK_ID.asMatchPredicate()).collect(Collectors.toSet()),
                ids.stream()
                        .filter(LOG_BATCH_ID.asMatchPredicate())
                        .map(id -> id.split("_", 2))
                        .collect(Collectors.groupingBy(
                                parts -> parts[0],
                                Collectors.mapping(parts -> parseLogRange(parts[1]), Collectors.toSet()))));
    }

    /** Returns the id by which a damage marker names a log batch. */
    public static String formatLogBatchId(String runId, LogRange range) {
        return runId + "_" + formatLogRange(range);
    }

    /** {@code objectId} is that of a block or a log batch. */
    public void putDamageMarker(String objectId) {
        store.putObject(resolveName("damaged", objectId), new byte[0]);
    }

    public void deleteDamageMarker(String objectId) {
        store.deleteObject(resolveName("damaged", objectId));
    }

    /** Reads the block, and returns whether it exists but is unreadable. */
    public boolean isBlockDamaged(String id) {
        return isObjectDamaged(resolveName("blocks", id));
    }

    /** Like {@link #isBlockDamaged}. */
    public boolean isLogBatchDamaged(String runId, LogRange range) {
        return isObjectDamaged(getLogName(runId, range));
    }

    /** Deletes the damage marker of a log batch that reads intact again. */
    public void unmarkIfIntact(String runId, LogRange range) {
        try {
            readLogBatch(runId, range);
            deleteDamageMarker(formatLogBatchId(runId, range));
        } catch (BackupException.DamagedException _) {
            // The marker stays until the batch expires.
        }
    }

    private boolean isObjectDamaged(String name) {
        try {
            store.findObject(name);
            return false;
        } catch (BackupException.DamagedException _) {
            return true;
        }
    }

    /** A store may list new objects with a delay, so a block that {@code listedIds} lacks is read. */
    public boolean hasBlocks(Manifest manifest, Set<String> listedIds) {
        try {
            listBlockIds(manifest).filter(id -> !listedIds.contains(id)).forEach(this::readBlock);
            return true;
        } catch (BackupException.DamagedException _) {
            return false;
        }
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

    /** Returns the runs that have log batches, or have had some. */
    public List<String> listLogRunIds() {
        return store.listDirectories(resolveName("log"))
                .filter(name -> name.matches(RUN_ID_REGEX))
                .toList();
    }

    /** Returns the ranges that end after {@code index}, in any order. */
    public Stream<LogRange> listLogRanges(String runId, long index) {
        return store.listObjects(resolveName("log", runId), formatNumber(index + 1))
                .filter(LOG_NAME.asMatchPredicate())
                .map(GroupBackup::parseLogRange);
    }

    private static LogRange parseLogRange(String name) {
        String[] numbers = name.split("-", 2);
        return new LogRange(Long.parseLong(numbers[1]), Long.parseLong(numbers[0]));
    }

    private static String formatLogRange(LogRange range) {
        return formatNumber(range.lastIndex()) + "-" + formatNumber(range.firstIndex());
    }

    public LogBatch readLogBatch(String runId, LogRange range) {
        return parseMessage(LogBatch.parser(), readObject(getLogName(runId, range)));
    }

    public void putLogBatch(String runId, LogBatch batch) {
        store.putObject(
                getLogName(runId, new LogRange(batch.getFirstIndex(), batch.getLastIndex())), batch.toByteArray());
    }

    public void deleteLogBatch(String runId, LogRange range) {
        store.deleteObject(getLogName(runId, range));
    }

    private String getLogName(String runId, LogRange range) {
        return resolveName("log", runId, formatLogRange(range));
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
