package org.mailrewind.raft.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.GrowingFiles;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.disk.DiskMonitor;
import org.mailrewind.raft.disk.DownloadLimiter;
import org.mailrewind.raft.jraft.LibrarySetup;

class CheckpointDownloadTest implements CheckpointDownload.Listener {
    private static final long RESERVE_BYTES = 1000;
    private static final int FILE_BYTES = "state.a".length();

    @TempDir
    Path root;

    private volatile long freeBytes = Long.MAX_VALUE;
    private final DownloadLimiter limiter = new DownloadLimiter(new DiskMonitor(() -> freeBytes, RESERVE_BYTES));
    private final List<String> events = new CopyOnWriteArrayList<>();
    private final List<String> requestedFiles = new CopyOnWriteArrayList<>();
    private final List<Long> requestedOffsets = new CopyOnWriteArrayList<>();
    private final List<String> prematurelyNamedFiles = new CopyOnWriteArrayList<>();
    private CheckpointDownload.Storage leader;
    private CheckpointDownload.Storage follower;

    @BeforeEach
    void createStorages() {
        LibrarySetup.initialize();
        leader = createStorage(new GroupDirectory(root.resolve("leader")));
        follower = createStorage(new GroupDirectory(root.resolve("follower")));
        leader.setServerAddr(new Endpoint("leader", 1));
        assertThat(leader.init(null) && follower.init(null)).isTrue();
    }

    /** A file whose name starts with "checked" is intact if its content starts with "state.". */
    private static final class NamedFiles implements StateMachine<Void, Void> {
        @Override
        public void verifyCheckpoint(Path directory, Map<String, Long> verifiedSizes, BooleanSupplier isCancelled)
                throws IOException {
            for (String name : directory.toFile().list((_, file) -> file.startsWith("checked"))) {
                if (!Files.readString(directory.resolve(name)).startsWith("state.")) {
                    throw new CorruptCheckpointException(name, new IOException(name + " is damaged"));
                }
            }
        }

        @Override
        public boolean isRepairedInPlace(String fileName) {
            return fileName.equals("checked-repairable");
        }

        @Override
        public long getAppliedIndex() {
            return 0;
        }

        @Override
        public Void apply(long index, ByteString command, Void attachment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> writeCheckpoint(Path directory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void installCheckpoint(Path directory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void reset() {
            throw new UnsupportedOperationException();
        }
    }

    /** Writes what release 0.2.0 wrote after damage: a manifest with the checksum of the damaged bytes. */
    private Path writeCheckpointThatCertifiesDamage(String name) throws IOException {
        Path staging = Files.createDirectory(root.resolve("staging"));
        Files.writeString(staging.resolve("a"), "state.a");
        Files.writeString(staging.resolve(name), "XXXXX." + name);
        assembleCheckpoint(1, staging);
        return root.resolve("leader/checkpoints/snapshot_1/state." + name);
    }

    private boolean verifyLeader(long index) throws IOException {
        return new CheckpointVerifier(new NamedFiles(), new GroupDirectory(root.resolve("leader")))
                .verifyCheckpoint(new Checkpoint(root.resolve("leader/checkpoints/snapshot_" + index)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"checked-table", "checked-repairable"})
    void damageWithAMatchingChecksumIsNeitherDownloadedNorAProof(String name) throws Exception {
        writeCheckpointThatCertifiesDamage(name);

        assertThat(download(Integer.MAX_VALUE).isOk()).isFalse();
        assertThat(events).containsExactly("damage");
        assertThat(root.resolve("follower/checkpoints/snapshot_1")).doesNotExist();
        assertThatThrownBy(() -> verifyLeader(1)).isInstanceOf(Checkpoint.DamagedException.class);
    }

    @Test
    void repairedFileIsIntactAndTheNextCheckpointRecomputesItsChecksum() throws Exception {
        Path file = writeCheckpointThatCertifiesDamage("checked-repairable");
        assertThat(download(Integer.MAX_VALUE).isOk()).isFalse();
        Files.writeString(file, "state.checked-repairable");

        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.checked-repairable");
        assertThat(requestedFiles).containsExactly("state.checked-repairable");
        assertThat(verifyLeader(1)).isFalse();

        Path staging = Files.createDirectory(root.resolve("staging"));
        Files.createLink(staging.resolve("checked-repairable"), file);
        assembleCheckpoint(2, staging);
        assertThat(verifyLeader(2)).isTrue();
    }

    private CheckpointDownload.Storage createStorage(GroupDirectory directory) {
        return new CheckpointDownload.Storage(
                new CheckpointVerifier(new NamedFiles(), directory), new RaftOptions(), limiter, this);
    }

    @Test
    void downloadIsDeletedByTheNextCheckpointAlthoughItsReaderIsNeverClosed() throws Exception {
        writeCheckpoint(1, "state.a");
        assertThat(download(Integer.MAX_VALUE).getReader().load()).isNotNull();
        assertThat(root.resolve("follower/checkpoints/snapshot_1")).exists();

        writeCheckpoint(2, "state.b");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.b");
        assertThat(root.resolve("follower/checkpoints/snapshot_1")).doesNotExist();
        assertThat(root.resolve("follower/checkpoints/snapshot_2")).exists();
    }

    @Test
    void stopsAtTheFirstFailureAndResumesWithTheMissingFiles() throws Exception {
        writeCheckpoint(1, "state.a", "state.b", "state.c", "state.d");
        assertThat(download(2).isOk()).isFalse();
        assertThat(requestedFiles).hasSize(3);
        assertThat(root.resolve("follower/checkpoints/temp").resolve(requestedFiles.getLast()))
                .doesNotExist();

        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.b", "state.c", "state.d");
        assertThat(requestedFiles).hasSize(2);
    }

    @Test
    void dropsKeptFilesThatTheNextCheckpointLacks() throws Exception {
        writeCheckpoint(1, "state.a", "state.b", "state.c", "state.d");
        assertThat(download(3).isOk()).isFalse();

        writeCheckpoint(2, "state.e");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.e");
    }

    @Test
    void reusesTheFilesOfItsPreviousCheckpoint() throws Exception {
        writeCheckpoint(1, "state.a");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a");

        writeCheckpoint(2, "state.a", "state.b");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.b");
        assertThat(requestedFiles).containsExactly("state.b");
    }

    @Test
    void fetchesOnlyWhatAGrowingFileHasGained() throws Exception {
        byte[] content = writeGrowingFile(1, 7_000_000);
        writeGrowingCheckpoint(1, 1_500_000);
        assertHoldsPrefix(download(Integer.MAX_VALUE), content, 1_500_000);

        writeGrowingCheckpoint(2, 6_900_000);
        assertHoldsPrefix(download(Integer.MAX_VALUE), content, 6_900_000);
        assertThat(requestedOffsets).hasSize(6).startsWith(1_500_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchesThePrefixTooIfTheLocalOneDiffers(boolean damaged) throws Exception {
        writeGrowingFile(1, 3000);
        writeGrowingCheckpoint(1, 1000);
        download(Integer.MAX_VALUE).getReader().close();
        if (damaged) {
            Files.write(root.resolve("follower/checkpoints/snapshot_1/state.growing"), new byte[1000]);
        }

        byte[] content = writeGrowingFile(damaged ? 1 : 2, 3000);
        writeGrowingCheckpoint(2, 2000);
        assertHoldsPrefix(download(Integer.MAX_VALUE), content, 2000);
        assertThat(requestedOffsets).containsExactly(1000L, 0L);
    }

    @Test
    void reusesTheIntactFilesOfADiscardedCheckpoint() throws Exception {
        GroupDirectory directory = new GroupDirectory(root.resolve("group"));
        follower = createStorage(directory);
        writeCheckpoint(1, "state.a", "state.b", "state.c");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.b", "state.c");
        Files.writeString(directory.getCheckpointRoot().resolve("snapshot_1/state.b"), "damaged");

        directory.recycleCheckpoints();
        assertThat(directory.findLatestCheckpoint()).isEmpty();
        follower = createStorage(directory);
        writeCheckpoint(2, "state.a", "state.b");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.b");
        assertThat(requestedFiles).containsExactly("state.b");
    }

    @Test
    void reusesOnlyThePrefixOfALongerDiscardedFile() throws Exception {
        byte[] content = writeGrowingFile(1, 3000);
        writeGrowingCheckpoint(1, 1000);
        Path otherLink = Files.write(root.resolve("live"), content);
        Files.createLink(
                Files.createDirectories(root.resolve("follower/checkpoints/temp"))
                        .resolve("state.growing"),
                otherLink);

        assertHoldsPrefix(download(Integer.MAX_VALUE), content, 1000);
        assertThat(requestedFiles).isEmpty();
        assertThat(otherLink).hasBinaryContent(content);
    }

    /** With {@code -Dfiles=N}, it is the benchmark of journal/design/body-segments.md. */
    @Test
    void fetchesEachOfManySmallFilesOnce() throws Exception {
        String[] names = IntStream.range(0, Integer.getInteger("files", 100))
                .mapToObj(index -> "state." + index)
                .toArray(String[]::new);
        writeCheckpoint(1, names);
        long startNanos = System.nanoTime();
        SnapshotCopier download = download(Integer.MAX_VALUE);
        System.out.printf("Downloaded %d files in %d ms%n", names.length, (System.nanoTime() - startNanos) / 1_000_000);

        assertHoldsFiles(download, names);
        assertThat(requestedFiles).hasSameSizeAs(names);
    }

    @Test
    void truncatedFileOfTheLeaderIsDamage() throws Exception {
        writeCheckpoint(1, "state.a");
        Files.writeString(root.resolve("leader/checkpoints/snapshot_1/state.a"), "state");

        assertThat(download(Integer.MAX_VALUE).isOk()).isFalse();
        assertThat(events).containsExactly("damage");
    }

    private byte[] writeGrowingFile(int seed, int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        new Random(seed).nextBytes(content);
        Files.deleteIfExists(root.resolve("growing"));
        Files.write(root.resolve("growing"), content);
        return content;
    }

    private void writeGrowingCheckpoint(long index, long sizeBytes) throws IOException {
        Path staging = Files.createDirectory(root.resolve("staging"));
        Files.createLink(staging.resolve("growing"), root.resolve("growing"));
        GrowingFiles.writeSizes(staging, Map.of("growing", sizeBytes));
        assembleCheckpoint(index, staging);
    }

    private static void assertHoldsPrefix(SnapshotCopier download, byte[] content, int sizeBytes) throws IOException {
        assertThat(download.isOk()).as(download.toString()).isTrue();
        try (SnapshotReader checkpoint = download.getReader()) {
            assertThat(Files.readAllBytes(Path.of(checkpoint.getPath(), "state.growing")))
                    .isEqualTo(Arrays.copyOf(content, sizeBytes));
        }
    }

    @Test
    void waitsWhileOtherDownloadsHoldAllPermits() throws Exception {
        writeCheckpoint(1, "state.a");
        List<DownloadLimiter.Permit> permits = Stream.generate(limiter::tryAcquire)
                .limit(DownloadLimiter.MAX_DOWNLOAD_COUNT)
                .toList();
        assertThat(download(Integer.MAX_VALUE).getRaftError()).isEqualTo(RaftError.EBUSY);
        assertThat(requestedFiles).isEmpty();

        permits.getFirst().close();
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a");
    }

    @Test
    void waitsWhileAnotherDownloadHasReservedTheSpace() throws Exception {
        writeCheckpoint(1, "state.a", "state.b");
        freeBytes = RESERVE_BYTES + 2L * FILE_BYTES;
        try (DownloadLimiter.Permit other = limiter.tryAcquire()) {
            assertThat(other.tryReserve(1)).isTrue();
            assertThat(download(Integer.MAX_VALUE).getRaftError()).isEqualTo(RaftError.EBUSY);
            assertThat(requestedFiles).isEmpty();
            assertThat(events).isEmpty();
        }
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a", "state.b");
    }

    /** After a crash, the next download adopts a file by its name and checksum, which the page cache can satisfy. */
    @Test
    void fileGetsItsNameOnlyAfterItsSync() throws Exception {
        writeCheckpoint(1, "state.a");

        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a");
        assertThat(prematurelyNamedFiles).isEmpty();
    }

    @Test
    void removesKeptFilesIfTheRestCannotFit() throws Exception {
        writeCheckpoint(1, "state.a", "state.b", "state.c");
        assertThat(download(1).isOk()).isFalse();
        freeBytes = RESERVE_BYTES + FILE_BYTES;

        assertThat(download(Integer.MAX_VALUE).isOk()).isFalse();
        assertThat(root.resolve("follower/checkpoints/temp")).doesNotExist();
        assertThat(events).containsExactly("shortage of " + FILE_BYTES);
    }

    @Test
    void damagedDownloadDoesNotReplaceTheLocalCheckpoint() throws Exception {
        writeCheckpoint(1, "state.a");
        assertHoldsFiles(download(Integer.MAX_VALUE), "state.a");
        writeCheckpoint(2, "state.b");
        Files.writeString(root.resolve("leader/checkpoints/snapshot_2/state.b"), "damaged");

        assertThat(download(Integer.MAX_VALUE).isOk()).isFalse();
        assertThat(events).containsExactly("damage");
        assertThat(root.resolve("follower/checkpoints/snapshot_1/state.a")).exists();
    }

    @Override
    public void onDamagedDownload() {
        events.add("damage");
    }

    @Override
    public void onSpaceShortage(long shortageBytes, boolean fitsWithoutLocalCopy) {
        events.add("shortage of " + shortageBytes);
    }

    private void writeCheckpoint(long index, String... names) throws IOException {
        Path staging = Files.createDirectory(root.resolve("staging"));
        for (String name : names) {
            Files.writeString(staging.resolve(name.substring("state.".length())), name);
        }
        assembleCheckpoint(index, staging);
    }

    private void assembleCheckpoint(long index, Path staging) throws IOException {
        Checkpoint previous = new Checkpoint(root.resolve("leader/checkpoints/snapshot_" + (index - 1)));
        try (SnapshotWriter writer = leader.create()) {
            SnapshotMeta metadata = SnapshotMeta.newBuilder()
                    .setLastIncludedIndex(index)
                    .setLastIncludedTerm(1)
                    .build();
            writer.saveMeta(metadata);
            Checkpoint.assemble(staging, writer, metadata, index, Optional.of(previous));
        }
    }

    /** Downloads from a leader that fails after serving {@code servedFileCount} state files. */
    private SnapshotCopier download(int servedFileCount) throws IOException, InterruptedException {
        requestedFiles.clear();
        requestedOffsets.clear();
        SnapshotCopierOptions options = new SnapshotCopierOptions();
        options.setRaftOptions(new RaftOptions());
        options.setRaftClientService(new DefaultRaftClientService(null) {
            @Override
            public boolean connect(Endpoint endpoint) {
                return true;
            }

            @Override
            public Future<Message> getFile(
                    Endpoint endpoint,
                    GetFileRequest request,
                    int timeoutMs,
                    RpcResponseClosure<GetFileResponse> done) {
                if (request.getFilename().startsWith("state.")) {
                    requestedFiles.add(request.getFilename());
                    requestedOffsets.add(request.getOffset());
                    if (Files.exists(root.resolve("follower/checkpoints/temp").resolve(request.getFilename()))) {
                        prematurelyNamedFiles.add(request.getFilename());
                    }
                }
                done.setResponse((GetFileResponse) FileService.getInstance().handleGetFile(request, null));
                done.run(
                        requestedFiles.size() > servedFileCount
                                ? new Status(RaftError.ECANCELED, "failed")
                                : Status.OK());
                return CompletableFuture.completedFuture(null);
            }
        });
        try (SnapshotReader offered = leader.open()) {
            SnapshotCopier download = follower.startToCopyFrom(offered.generateURIForCopy(), options);
            download.join();
            return download;
        }
    }

    private static void assertHoldsFiles(SnapshotCopier download, String... names) throws IOException {
        assertThat(download.isOk()).as(download.toString()).isTrue();
        try (SnapshotReader checkpoint = download.getReader()) {
            assertThat(Path.of(checkpoint.getPath()).toFile().list((_, name) -> name.startsWith("state.")))
                    .containsExactlyInAnyOrder(names);
            for (String name : names) {
                assertThat(Path.of(checkpoint.getPath(), name)).hasContent(name);
            }
        }
    }
}
