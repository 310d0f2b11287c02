package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.backup.upload.SimulatedGroup.GROUP;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;

/** A simulated group, whose leader writes to a store in memory through {@link #interceptor}. */
abstract class StoreFixture {
    static final Duration RETENTION = Duration.ofMinutes(10);
    static final Duration CHECKPOINT_INTERVAL = RETENTION.dividedBy(2);
    static final Duration CYCLE = Duration.ofSeconds(10);

    final MemoryStore store = new MemoryStore();
    final ClusterBackup backup = new ClusterBackup(new EncryptedStore(store, "key"), "cluster");
    MemoryStore.Interceptor interceptor = store.interceptor();
    Runnable checkDiskSpace = () -> {};
    SimulatedGroup group;
    GroupUploader uploader;

    @BeforeEach
    void createGroup(@TempDir Path directory) {
        group = new SimulatedGroup(directory, RETENTION);
        backup.putDescriptor(group.describeCluster());
        electLeader(0);
    }

    void electLeader(int node) {
        MemoryStore intercepted = new MemoryStore(
                store.objects(), (method, name, effect) -> interceptor.handleRequest(method, name, effect));
        uploader = group.electLeader(new ClusterBackup(new EncryptedStore(intercepted, "key"), backup.id()), node);
    }

    /** Runs the leader's tasks as {@link UploadService} does, and returns the time of the last upload. */
    long runCycles(Duration duration) throws IOException {
        for (long count = duration.dividedBy(CYCLE); count > 0; count--) {
            group.advanceTime(CYCLE.toMillis());
            group.commitCommand();
            try {
                uploader.uploadLog();
                uploader.uploadCheckpointIfDue(checkDiskSpace);
            } catch (BackupException _) {
                // The next cycle retries.
            }
            uploader.maintainStoreIfDue();
        }
        return group.nowMs;
    }

    long runCycles(int count) throws IOException {
        return runCycles(CYCLE.multipliedBy(count));
    }

    /** Ends the run with a gap. */
    void startNewRun() throws IOException {
        group.commitCommand();
        group.truncateLog();
        runCycles(2);
    }

    List<String> listProblems() {
        return Verification.verifyBackup(backup, _ -> {}).problems();
    }

    void assertRestores(long timeMs) throws IOException {
        assertThat(group.restoreCommands(backup, OptionalLong.of(timeMs)))
                .isNotEmpty()
                .isEqualTo(group.listCommands().stream()
                        .filter(command -> command < timeMs)
                        .toList());
    }

    void assertRestoresEverything() throws IOException {
        assertThat(group.restoreCommands(backup, OptionalLong.empty())).isEqualTo(group.listCommands());
    }

    long getStartMs() {
        return backup.listGroupRanges(GROUP, () -> Long.MAX_VALUE).getFirst().startMs();
    }
}
