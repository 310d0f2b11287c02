package org.mailrewind.raft.wal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's synced position, and the groups whose fence is lifted, in the machine's memory. The record outlives the process
 * but is part of no disk backup, so until the next boot it tells a restored data directory from a current one. Thread-safe.
 */
public final class RuntimeRecord implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RuntimeRecord.class);
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    private static final String POSITION_FILE = "position";
    private static final String UNFENCED_DIRECTORY = "unfenced";
    private static final String LONG_STOP_SUFFIX = " long-stop";
    /** After a longer stop, the node may have run on another machine meanwhile. */
    private static final Duration MAX_DOWNTIME = Duration.ofMinutes(5);
    /** The wall clock and the monotonic clock diverge if the machine is suspended or reverted, or its clock is set. */
    private static final Duration MAX_CLOCK_DIVERGENCE = Duration.ofSeconds(1);

    /** How the log that a process finds relates to the one that its predecessor left. */
    public enum Verdict {
        UNKNOWN,
        CURRENT,
        /** The log is the recorded one, but the node has been stopped for over {@link #MAX_DOWNTIME}. */
        LONG_STOPPED,
        RESTORED
    }

    private final @Nullable Path root;
    private final String nodeName;
    private final RecordedTimes recordedTimes = new RecordedTimes();
    private @Nullable Path directory;
    private @Nullable PositionFile positionFile;
    private @Nullable SyncedPosition position;
    private Verdict verdict = Verdict.UNKNOWN;
    private volatile long recordedTimeMs;

    /** With a null {@code root}, nothing is recorded. */
    public RuntimeRecord(@Nullable Path root, NodeAddress address) {
        this.root = root;
        this.nodeName = address.toString();
    }

    /** Returns a record in a directory of shared memory that only this user can write, if the system has one. */
    public static RuntimeRecord createInSharedMemory(NodeAddress address) {
        try {
            if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
                throw new IOException(SHARED_MEMORY + " is not a tmpfs");
            }
            long userId = new UnixSystem().getUid();
            Path root = Files.createDirectories(
                    SHARED_MEMORY.resolve("mailrewind-" + userId), PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            if (!Files.getAttribute(root, "unix:uid", NOFOLLOW_LINKS).equals((int) userId)
                    || !Files.getPosixFilePermissions(root, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
                throw new IOException(root + " is not private to user " + userId);
            }
            return new RuntimeRecord(root, address);
        } catch (IOException e) {
            logUnavailability(e);
            return new RuntimeRecord(null, address);
        }
    }

    private static void logUnavailability(IOException cause) {
        LOG.warn("The next process cannot tell whether this node's disk is current: {}", cause.toString());
    }

    /** Receives the verdict before the evidence is replaced, after which the next process would find the log current. */
    @FunctionalInterface
    public interface VerdictListener {
        void onVerdict(Verdict verdict) throws IOException;
    }

    /**
     * Compares the log in {@code logDirectory} with the previous process's record. Call it once, before the other methods.
     *
     * @param logEnd the highest position that the log's files show
     * @param intact whether the log holds every record before {@code logEnd}
     */
    synchronized void attachLog(Path logDirectory, SyncedPosition logEnd, boolean intact, VerdictListener listener)
            throws IOException {
        if (root == null) {
            listener.onVerdict(verdict);
            return;
        }
        Path idFile = logDirectory.resolve("id");
        Optional<Path> previous = readId(idFile).map(root::resolve);
        // It names the last log that has run at this address, whose promises any other log lacks.
        Path nodeLink = root.resolve(nodeName);
        if (previous.isPresent()) {
            boolean ranLast = Files.isSymbolicLink(nodeLink)
                    && Files.readSymbolicLink(nodeLink).equals(previous.get());
            verdict = judgeLog(previous.get(), logEnd, intact && ranLast);
        }
        Files.deleteIfExists(nodeLink);
        if (keepsMarkers()) {
            timestampMarkers(previous.orElseThrow());
        }
        if (!keepsMarkers() && previous.isPresent()) {
            FileUtils.deleteDirectory(previous.get().resolve(UNFENCED_DIRECTORY).toFile());
        }
        listener.onVerdict(verdict);
        try {
            // A copy gets its own record, so that the original does not look restored if it is put back.
            Path next = previous.isPresent() && verdict != Verdict.RESTORED
                    ? previous.get()
                    : root.resolve(createId(idFile));
            Files.createDirectories(next.resolve(UNFENCED_DIRECTORY));
            Files.createSymbolicLink(nodeLink, next);
            directory = next;
            positionFile = new PositionFile(next.resolve(POSITION_FILE));
        } catch (IOException e) {
            logUnavailability(e);
        }
    }

    private boolean keepsMarkers() {
        return verdict == Verdict.CURRENT || verdict == Verdict.LONG_STOPPED;
    }

    private static Optional<String> readId(Path idFile) throws IOException {
        return Files.exists(idFile)
                ? ChecksummedFiles.readContent(idFile)
                        .map(content -> US_ASCII.decode(content).toString())
                : Optional.empty();
    }

    private static String createId(Path idFile) throws IOException {
        String id = UUID.randomUUID().toString();
        ChecksummedFiles.writeContent(idFile, id.getBytes(US_ASCII));
        return id;
    }

    /** Writes the previous process's last time, and a long stop, into its markers, where a further restart does not change them. */
    private void timestampMarkers(Path recordDirectory) {
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(recordDirectory.resolve(UNFENCED_DIRECTORY))) {
            for (Path marker : markers) {
                if (Files.size(marker) == 0) {
                    Files.writeString(marker, Long.toString(recordedTimeMs));
                }
                if (verdict == Verdict.LONG_STOPPED && !Files.readString(marker).endsWith(LONG_STOP_SUFFIX)) {
                    Files.writeString(marker, LONG_STOP_SUFFIX, StandardOpenOption.APPEND);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot use the previous process's record in {}: {}", recordDirectory, e.toString());
            verdict = Verdict.UNKNOWN;
        }
    }

    private Verdict judgeLog(Path recordDirectory, SyncedPosition logEnd, boolean mayBeCurrent) {
        Optional<ByteBuffer> content = new PositionFile(recordDirectory.resolve(POSITION_FILE)).readContent();
        if (content.isEmpty()) {
            return Verdict.UNKNOWN;
        }
        SyncedPosition recorded = SyncedPosition.decode(content.get());
        recordedTimeMs = content.get().getLong();
        Duration downtime = Duration.ofMillis(System.currentTimeMillis() - recordedTimeMs);
        // Release 0.3.0 recorded no monotonic time. On Linux, all processes share that clock.
        Duration monotonicDowntime = content.get().hasRemaining()
                ? Duration.ofNanos(System.nanoTime() - content.get().getLong())
                : downtime;
        if (recorded.isAfter(logEnd.sequence(), logEnd.offset())) {
            return Verdict.RESTORED;
        }
        if (!mayBeCurrent
                || recorded.sequence() != logEnd.sequence()
                || downtime.minus(monotonicDowntime).abs().compareTo(MAX_CLOCK_DIVERGENCE) >= 0) {
            return Verdict.UNKNOWN;
        }
        return downtime.abs().compareTo(MAX_DOWNTIME) < 0 ? Verdict.CURRENT : Verdict.LONG_STOPPED;
    }

    public synchronized Verdict getVerdict() {
        return verdict;
    }

    /** Call it after each sync, before the records are acknowledged. */
    synchronized void recordPosition(SyncedPosition synced) {
        position = synced;
        refreshTime();
    }

    /** Records that the process still runs. Call it periodically. */
    public synchronized void refreshTime() {
        if (positionFile != null && position != null) {
            long timeMs = System.currentTimeMillis();
            ByteBuffer content = ByteBuffer.allocate(SyncedPosition.SIZE_BYTES + 2 * Long.BYTES);
            positionFile.writeContent(position.encode(content)
                    .putLong(timeMs)
                    .putLong(System.nanoTime())
                    .array());
            recordedTimes.addTime(timeMs);
            recordedTimeMs = timeMs;
        }
    }

    /** Returns the time that the record holds. A peer that has seen a later one proves that the record was restored. */
    public long getRecordedTimeMs() {
        return recordedTimeMs;
    }

    /** See {@link RecordedTimes#isUnrecorded}. */
    public boolean isUnrecordedTime(long timeMs) {
        return recordedTimes.isUnrecorded(timeMs);
    }

    /**
     * Returns the last recorded time of the process that called {@link #markUnfenced} for the group and the same, current
     * log, or {@link Long#MAX_VALUE} if this process did.
     */
    public synchronized OptionalLong findUnfencedTimeMs(String groupId) {
        try {
            return readMarker(groupId).stream()
                    .map(content -> content.replace(LONG_STOP_SUFFIX, ""))
                    .mapToLong(time -> time.isEmpty() ? Long.MAX_VALUE : Long.parseLong(time))
                    .findAny();
        } catch (NumberFormatException _) {
            return OptionalLong.empty();
        }
    }

    /** Returns whether the node has been {@link Verdict#LONG_STOPPED} since {@link #markUnfenced} was called for the group. */
    public synchronized boolean isAfterLongStop(String groupId) {
        return readMarker(groupId)
                .map(content -> content.endsWith(LONG_STOP_SUFFIX))
                .orElse(true);
    }

    private Optional<String> readMarker(String groupId) {
        try {
            return directory == null ? Optional.empty() : Optional.of(Files.readString(getMarker(directory, groupId)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Records that the log holds all that the group's replica has promised. A failure only loses that knowledge. */
    public synchronized void markUnfenced(String groupId) {
        try {
            if (directory != null) {
                Files.write(getMarker(directory, groupId), new byte[0]);
            }
        } catch (IOException e) {
            LOG.debug("Cannot record that group {} is unfenced", groupId, e);
        }
    }

    public synchronized void clearUnfenced(String groupId) throws IOException {
        if (directory != null) {
            Files.deleteIfExists(getMarker(directory, groupId));
        }
    }

    private static Path getMarker(Path recordDirectory, String groupId) {
        return recordDirectory.resolve(UNFENCED_DIRECTORY).resolve(groupId);
    }

    @Override
    public synchronized void close() throws IOException {
        if (positionFile != null) {
            positionFile.close();
            positionFile = null;
        }
    }
}
