package org.mailrewind.shard.maintenance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.ContentScrub;
import org.mailrewind.store.database.ChecksumScan;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.RangeDigest;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all data of a node's replicas at a bounded rate, so that corruption which no client would find, on a follower
 * or in old mail, is repaired while the other copies are intact. One thread at a time uses an instance.
 *
 * <p>A replica that has just started, or whose rows have been replaced, goes first, and faster: its files have been
 * through a crash, an outage or a rebuild, and the cluster counts on it as soon as it votes. It first
 * finishes the pass that its stop interrupted, since a pass can take longer than a process runs.
 */
public final class Scrubber {
    public static final Duration SLICE_INTERVAL = Duration.ofMillis(200);
    static final long PASS_INTERVAL_SLICES = Duration.ofHours(1).dividedBy(SLICE_INTERVAL);
    static final int START_RATE_FACTOR = 4;

    /** Bounds the higher rate, because a first pass over a full disk takes days. */
    static final long START_DURATION_SLICES = Duration.ofMinutes(2).dividedBy(SLICE_INTERVAL);

    static final long SAVE_INTERVAL_SLICES = Duration.ofSeconds(10).dividedBy(SLICE_INTERVAL);

    private static final long RETRY_DELAY_SLICES = Duration.ofMinutes(1).dividedBy(SLICE_INTERVAL);
    private static final long MAX_REPAIR_DELAY_SLICES = Duration.ofSeconds(3).dividedBy(SLICE_INTERVAL);
    private static final String PASS_END_FILE = "scrub-completed";
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final Comparator<Progress> PRIORITY = Comparator.comparing(
                    (Progress progress) -> !progress.firstPass)
            .thenComparingLong(progress -> progress.dueSlice);

    /** What a scrub needs of a replica. */
    public interface Target {
        Database getDatabase();

        void reportIfCorrupt(Throwable failure);
    }

    private static final class Progress {
        final Path generationDirectory;
        final long startSlice;
        ChecksumScan scan;
        /** The scan began after the first row, so a whole pass follows at once. */
        boolean resumed;

        long dueSlice;
        long savedSlice;
        boolean firstPass = true;

        @Nullable
        ValuePointer lastDamagedValue;

        long repairDelaySlices;

        /** The pass has gone on beyond a value that was not repaired, so it does not count, and another follows at once. */
        boolean hasSkippedRow;

        Progress(Path generationDirectory, long startSlice) {
            this.generationDirectory = generationDirectory;
            this.startSlice = startSlice;
            dueSlice = startSlice;
            savedSlice = startSlice;
            RangeDigest.Start start = readPosition();
            scan = new ChecksumScan(start);
            resumed = !start.equals(RangeDigest.Start.FIRST);
        }

        private Path getPositionFile() {
            return generationDirectory.resolve("scrub-position");
        }

        private RangeDigest.Start readPosition() {
            try {
                return RangeDigest.Start.parse(Files.readString(getPositionFile(), ISO_8859_1));
            } catch (IOException _) {
                return RangeDigest.Start.FIRST;
            }
        }

        /** A repair takes milliseconds, so the delay starts at one slice, and doubles until the value is skipped. */
        void scheduleRetry(ValuePointer damagedValue, long slice) {
            repairDelaySlices = damagedValue.equals(lastDamagedValue)
                    ? Math.min(2 * repairDelaySlices, MAX_REPAIR_DELAY_SLICES)
                    : 1;
            lastDamagedValue = damagedValue;
            dueSlice = slice + repairDelaySlices;
            if (repairDelaySlices == MAX_REPAIR_DELAY_SLICES) {
                scan.skipRow();
                hasSkippedRow = true;
                // The end of the pass takes a slice.
                dueSlice--;
            }
        }

        void saveEndTime() {
            try {
                // Only the modification time counts, which a concurrent reader never finds half written.
                Files.write(generationDirectory.resolve(PASS_END_FILE), new byte[1]);
            } catch (IOException e) {
                LOG.debug("Cannot record the end of the scrub's pass in {}", generationDirectory, e);
            }
        }

        void savePosition(long slice) {
            savedSlice = slice;
            try {
                Files.writeString(getPositionFile(), scan.getPosition().toString(), ISO_8859_1);
            } catch (IOException e) {
                LOG.debug("Cannot save the scrub's position in {}", generationDirectory, e);
            }
        }
    }

    private final Collection<? extends Target> replicas;
    private final long sliceBytes;
    private final Map<Target, Progress> progressByReplica = new LinkedHashMap<>();
    private long slice;

    /** Takes a live view of the node's {@code replicas}. */
    public Scrubber(Collection<? extends Target> replicas, long bytesPerSecond) {
        this.replicas = replicas;
        sliceBytes = bytesPerSecond / Duration.ofSeconds(1).dividedBy(SLICE_INTERVAL);
    }

    /**
     * Returns the longest time since one of {@code replicas} completed a pass, or nothing if one has completed none with its
     * present files. Any thread may call this.
     */
    public static Optional<Duration> findOldestPassAge(Collection<? extends Target> replicas) {
        return replicas.stream()
                .map(replica -> replica.getDatabase()
                        .getGenerationDirectory()
                        .resolve(PASS_END_FILE)
                        .toFile()
                        .lastModified())
                .min(Comparator.naturalOrder())
                .filter(endTimeMs -> endTimeMs > 0)
                .map(endTimeMs -> Duration.ofMillis(Math.max(0, System.currentTimeMillis() - endTimeMs)));
    }

    /** Call it once per {@link #SLICE_INTERVAL}. */
    public void verifyNextSlice() {
        slice++;
        progressByReplica.keySet().retainAll(replicas);
        for (Target replica : replicas) {
            Path generationDirectory = replica.getDatabase().getGenerationDirectory();
            Progress progress = progressByReplica.get(replica);
            if (progress == null || !progress.generationDirectory.equals(generationDirectory)) {
                progressByReplica.put(replica, new Progress(generationDirectory, slice));
            }
        }
        progressByReplica.entrySet().stream()
                .filter(entry -> entry.getValue().dueSlice <= slice)
                .min(Map.Entry.comparingByValue(PRIORITY))
                .ifPresent(entry -> advance(entry.getKey(), entry.getValue()));
    }

    private void advance(Target replica, Progress progress) {
        boolean starting = progress.firstPass && slice - progress.startSlice < START_DURATION_SLICES;
        try {
            if (!progress.scan.advance(
                    replica.getDatabase(),
                    starting ? START_RATE_FACTOR * sliceBytes : sliceBytes,
                    new ContentScrub(replica::reportIfCorrupt))) {
                if (slice - progress.savedSlice >= SAVE_INTERVAL_SLICES) {
                    progress.savePosition(slice);
                }
                return;
            }
            if (!progress.hasSkippedRow) {
                progress.saveEndTime();
            }
        } catch (StorageException e) {
            if (e.getKind() == StorageException.Kind.IO) {
                LOG.warn("The scrub cannot read a replica's files, and continues at the same row later", e);
                progress.dueSlice = slice + RETRY_DELAY_SLICES;
                return;
            }
            replica.reportIfCorrupt(e);
            ValuePointer damagedValue = e.getDamagedValue();
            if (damagedValue != null) {
                // The pass continues at the same row, because the values near a damaged one are often damaged too.
                progress.scheduleRetry(damagedValue, slice);
                return;
            }
        }
        progress.scan = new ChecksumScan();
        progress.savePosition(slice);
        if (progress.resumed || progress.hasSkippedRow) {
            progress.resumed = false;
            progress.hasSkippedRow = false;
            return;
        }
        progress.firstPass = false;
        progress.dueSlice = slice + PASS_INTERVAL_SLICES;
    }
}
