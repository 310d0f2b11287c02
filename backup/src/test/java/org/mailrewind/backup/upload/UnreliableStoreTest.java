package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.backup.upload.SimulatedGroup.GROUP;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.backup.upload.MemoryStore.Method;
import org.mailrewind.raft.disk.DiskOperation;

/**
 * Runs uploads, pruning and changes of leader against a store that fails, delays, repeats and reorders requests. A task can pause at any
 * request while others run. Each instant that the status has ever shown must restore exactly, until it leaves the retention.
 * {@code -Dbackup.seeds=N} runs more seeds.
 */
final class UnreliableStoreTest {
    private static final Duration RETENTION = Duration.ofMinutes(2);
    private static final int STEP_COUNT = 1200;
    private static final int MAX_PAUSE_DEPTH = 3;

    private enum TaskKind {
        LOG,
        CHECKPOINT,
        MAINTENANCE
    }

    private record Task(GroupUploader uploader, TaskKind kind) {}

    @TempDir
    private Path directory;

    private final MemoryStore store = new MemoryStore();
    private final ClusterBackup backup = new ClusterBackup(new EncryptedStore(store, "key"), "cluster");
    private final ClusterBackup unreliableBackup = new ClusterBackup(
            new EncryptedStore(new MemoryStore(store.objects(), this::handleRequest), "key"), "cluster");
    private final List<GroupUploader> leaders = new ArrayList<>();
    private final Set<Task> pausedTasks = new HashSet<>();
    private final List<Runnable> delayedEffects = new ArrayList<>();
    private final Set<String> writtenNames = new HashSet<>();
    private final NavigableSet<Long> confirmedTimesMs = new TreeSet<>();
    private SimulatedGroup group;
    private Random random;
    private int faultPercent;
    private int stepCount;
    private int lateEffectCount;
    private int restoreCount;

    /** In seeds 41 and 85, a deposed leader stores a retention clock that is ahead of its successors'. */
    static LongStream listSeeds() {
        return LongStream.concat(LongStream.range(0, Long.getLong("backup.seeds", 12)), LongStream.of(41, 85));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void confirmedInstantsRestoreExactly(long seed) throws IOException {
        random = new Random(seed * 7919);
        group = new SimulatedGroup(directory, RETENTION);
        backup.putDescriptor(group.describeCluster());
        electLeader();
        faultPercent = 2 + random.nextInt(8);
        while (stepCount < STEP_COUNT) {
            runStep();
        }
        faultPercent = 0;
        runCycles(Duration.ofSeconds(30));
        while (!delayedEffects.isEmpty()) {
            applyDelayedEffect();
            checkConfirmedInstants();
        }
        assertThat(lateEffectCount).isPositive();
        assertThat(restoreCount).isPositive();

        Set<String> earlierNames = new HashSet<>(store.objects().keySet());
        runCycles(RETENTION.multipliedBy(2));
        assertThat(group.restoreCommands(backup, OptionalLong.empty())).isEqualTo(group.listCommands());
        assertThat(Verification.verifyBackup(backup, _ -> {}).problems()).isEmpty();
        assertThat(store.listNames("/log/")).doesNotContainAnyElementsOf(earlierNames);
        GroupBackup objects = backup.getGroup(GROUP);
        assertThat(objects.listBlockIds())
                .as("the blocks after all earlier ones have expired")
                .hasSizeLessThan(8);
        assertThat(store.listNames("/checkpoints/")).doesNotContainAnyElementsOf(earlierNames);
    }

    private void runCycles(Duration duration) {
        for (long endMs = group.nowMs + duration.toMillis(); group.nowMs < endMs; group.advanceTime(6000)) {
            group.commitCommand();
            for (TaskKind kind : TaskKind.values()) {
                runTask(new Task(leaders.getLast(), kind));
            }
        }
    }

    private void runStep() {
        stepCount++;
        int choice = random.nextInt(100);
        if (choice < 20) {
            group.commitCommand();
        } else if (choice < 35) {
            group.advanceTime(random.nextInt(12_000));
        } else if (choice < 39) {
            electLeader();
        } else if (choice < 40) {
            group.truncateLog();
        } else if (choice < 48) {
            applyDelayedEffect();
        } else {
            int age = random.nextInt(6) == 0 ? random.nextInt(Math.min(3, leaders.size())) : 0;
            runTask(new Task(leaders.get(leaders.size() - 1 - age), TaskKind.values()[random.nextInt(4) % 3]));
        }
        checkConfirmedInstants();
    }

    private void electLeader() {
        group.advanceTime(1);
        leaders.add(group.electLeader(unreliableBackup, random.nextInt(3)));
    }

    private void applyDelayedEffect() {
        if (!delayedEffects.isEmpty()) {
            lateEffectCount++;
            delayedEffects.remove(random.nextInt(delayedEffects.size())).run();
        }
    }

    private void runTask(Task task) {
        GroupUploader uploader = task.uploader();
        DiskOperation operation = switch (task.kind()) {
            case LOG -> uploader::uploadLog;
            case CHECKPOINT -> () -> uploader.uploadCheckpointIfDue(() -> {});
            case MAINTENANCE -> uploader::maintainStoreIfDue;
        };
        if (pausedTasks.add(task)) {
            try {
                operation.run();
            } catch (BackupException _) {
                // UploadService would retry.
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(BackupException.class);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                pausedTasks.remove(task);
            }
        }
    }

    private void handleRequest(Method method, String name, Runnable effect) {
        if (method == Method.PUT && name.matches(".*/(runs|checkpoints)/.*")) {
            assertThat(writtenNames.add(name)).as("%s is written once", name).isTrue();
        }
        // The rarer requests are those whose races matter most.
        int percent = faultPercent * (method == Method.READ ? 1 : name.matches(".*/(blocks|checkpoints)/.*") ? 4 : 2);
        pauseRandomly(percent);
        boolean fails = random.nextInt(200) < percent;
        if (method != Method.READ && random.nextInt(100) < (fails ? 70 : percent)) {
            delayedEffects.add(effect);
        }
        if (!fails || random.nextInt(4) == 0) {
            effect.run();
        }
        if (method != Method.READ) {
            checkConfirmedInstants();
            pauseRandomly(percent);
        }
        if (fails) {
            throw new BackupException.TransientException("cannot access " + name, null);
        }
    }

    private void pauseRandomly(int percent) {
        if (pausedTasks.size() <= MAX_PAUSE_DEPTH && stepCount < STEP_COUNT && random.nextInt(300) < percent) {
            if (random.nextBoolean()) {
                electLeader();
            }
            for (int count = random.nextInt(40); count > 0; count--) {
                runStep();
            }
        }
    }

    /** Checks the objects of the oldest and the latest instant after every change, and replays a random one now and then. */
    private void checkConfirmedInstants() {
        backup.listGroupRanges(GROUP, () -> Long.MAX_VALUE).forEach(range -> {
            confirmedTimesMs.add(range.startMs());
            confirmedTimesMs.add(range.endMs());
        });
        if (confirmedTimesMs.isEmpty()) {
            return;
        }
        long latestMs = confirmedTimesMs.last();
        confirmedTimesMs
                .headSet(Math.min(latestMs, group.nowMs - RETENTION.toMillis() + 1))
                .clear();
        List<Long> timesMs = List.copyOf(confirmedTimesMs);
        long randomMs = timesMs.get(random.nextInt(timesMs.size()));
        checkObjectsExist(OptionalLong.empty(), latestMs);
        if (latestMs > group.nowMs - RETENTION.toMillis()) {
            checkObjectsExist(OptionalLong.of(timesMs.getFirst()), timesMs.getFirst());
            checkObjectsExist(OptionalLong.of(randomMs), randomMs);
            if (random.nextInt(100) == 0) {
                checkRestore(randomMs);
            }
        }
    }

    private void checkObjectsExist(OptionalLong requestedMs, long timeMs) {
        GroupBackup objects = backup.getGroup(GROUP);
        GroupSource source = backup.listSources(GROUP, requestedMs).getFirst();
        assertThat(source.getRun().getLastIndex())
                .isGreaterThanOrEqualTo(listCommandsUntil(timeMs).size());
        String manifestId = GroupBackup.getManifestId(source.getRun(), source.getCheckpoint());
        assertThat(RunAudit.isCheckpointComplete(objects, manifestId, objects.listBlockIds()))
                .as("the objects of %s", manifestId)
                .isTrue();
        assertThat(objects.listLogRanges(source.getRun().getId(), 0)
                        .toList()
                        .containsAll(LogCoverage.listRanges(
                                objects, source.getRun(), source.getCheckpoint().getIndex())))
                .as("the log after %s", manifestId)
                .isTrue();
    }

    private void checkRestore(long timeMs) {
        restoreCount++;
        try {
            assertThat(group.restoreCommands(backup, OptionalLong.of(timeMs))).isEqualTo(listCommandsUntil(timeMs));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Long> listCommandsUntil(long timeMs) {
        return group.listCommands().stream().filter(command -> command < timeMs).toList();
    }
}
