package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;

/** Reads and decrypts every object that a restorable instant needs. */
public final class Verification {
    private static final int MAX_PROBLEM_COUNT = 100_000;
    private static final int MAX_PASS_COUNT = 3;
    private static final int BLOCK_CONCURRENCY = 8;

    /** {@code problems} names the missing and damaged objects, up to a limit. */
    public record Result(long objectCount, long sizeBytes, List<String> problems) {}

    private final BiConsumer<GroupBackup, String> damageListener;
    private final LongConsumer progress;
    private final AtomicLong objectCount = new AtomicLong();
    private final AtomicLong sizeBytes = new AtomicLong();
    private final List<String> problems = new ArrayList<>();

    private Verification(BiConsumer<GroupBackup, String> damageListener, LongConsumer progress) {
        this.damageListener = damageListener;
        this.progress = progress;
    }

    /** {@code progress} receives the number of bytes read so far. */
    public static Result verifyBackup(ClusterBackup backup, LongConsumer progress) {
        return verifyBackup(backup, (_, _) -> {}, progress);
    }

    /** Passes the id of each damaged block, and of each damaged or missing log batch, to {@code damageListener}. */
    public static Result verifyBackup(
            ClusterBackup backup, BiConsumer<GroupBackup, String> damageListener, LongConsumer progress) {
        Verification verification = new Verification(damageListener, progress);
        List<Integer> groups = backup.listGroups();
        verification.verifyObject(() -> backup.readDescriptorObject().getSerializedSize());
        verification.verifyObjects(
                backup.listMarkerNames().stream(),
                name -> backup.store()
                        .findObject(name)
                        .map(content -> content.length)
                        .orElse(0));
        groups.forEach(group -> verification.verifyGroup(backup.getGroup(group)));
        List<String> problems = verification.problems;
        if (problems.size() == MAX_PROBLEM_COUNT) {
            problems.add("the list ends after " + MAX_PROBLEM_COUNT + " objects");
        }
        return new Result(verification.objectCount.get(), verification.sizeBytes.get(), problems);
    }

    private void verifyGroup(GroupBackup group) {
        int previousProblemCount = problems.size();
        List<String> manifestIds = verifyRuns(group);
        // The retention may have deleted what a pass still saw in a run.
        for (int passCount = 1;
                passCount < MAX_PASS_COUNT
                        && problems.size() > previousProblemCount
                        && !group.readCatalog().listManifestIds().containsAll(manifestIds);
                passCount++) {
            problems.subList(previousProblemCount, problems.size()).clear();
            manifestIds = verifyRuns(group);
        }
    }

    /** Returns the manifests that the runs name. */
    private List<String> verifyRuns(GroupBackup group) {
        List<String> storedManifestIds = group.listManifestIds();
        RunCatalog catalog = group.readCatalog();
        verifyObjects(
                catalog.versions().stream().filter(version -> !catalog.isRunExpired(version.runId())),
                version -> group.findRun(version).map(Run::getSerializedSize).orElse(0));
        List<String> lostRunIds = catalog.listLostRunIds(storedManifestIds);
        lostRunIds.stream()
                .filter(id -> catalog.listVersions(id).isEmpty())
                .forEach(id -> addProblem(group.createLostRunError(catalog, id)));
        List<Run> runs = catalog.runs().stream()
                .filter(run -> run.getCheckpointsCount() > 0)
                .toList();
        if (runs.stream().allMatch(run -> TimeRange.findUploaded(run).isEmpty())) {
            addProblem(new BackupException(group.clusterId() + "/" + group.groupId() + " has no complete checkpoint"));
        }
        verifyCheckpoints(
                group,
                Stream.concat(
                        catalog.listManifestIds().stream(),
                        storedManifestIds.stream().filter(id -> lostRunIds.contains(GroupBackup.getRunId(id)))));
        for (Run run : runs) {
            verifyObjects(
                    LogCoverage.listRanges(group, run, LogCoverage.getStartIndex(run)).stream(),
                    range -> verifyLogBatch(group, run.getId(), range));
        }
        return catalog.listManifestIds();
    }

    private void verifyCheckpoints(GroupBackup group, Stream<String> manifestIds) {
        Set<String> blockIds = new HashSet<>();
        manifestIds.forEach(manifestId -> verifyObject(() -> {
            Manifest manifest = group.readManifest(manifestId);
            GroupBackup.listBlockIds(manifest).forEach(blockIds::add);
            return manifest.getSerializedSize();
        }));
        verifyObjects(blockIds.stream(), id -> verifyBlock(group, id));
    }

    private int verifyBlock(GroupBackup group, String id) {
        try {
            return group.readBlock(id).length;
        } catch (BackupException.DamagedException e) {
            addProblem(e);
            if (group.isBlockDamaged(id)) {
                damageListener.accept(group, id);
            }
            return 0;
        }
    }

    private int verifyLogBatch(GroupBackup group, String runId, LogRange range) {
        try {
            return group.readLogBatch(runId, range).getSerializedSize();
        } catch (BackupException.DamagedException e) {
            addProblem(e);
            damageListener.accept(group, GroupBackup.formatLogBatchId(runId, range));
            return 0;
        }
    }

    private <T> void verifyObjects(Stream<T> objects, ToLongFunction<T> reader) {
        objects.gather(Gatherers.mapConcurrent(
                        BLOCK_CONCURRENCY, object -> verifyObject(() -> reader.applyAsLong(object))))
                .forEach(progress::accept);
    }

    /** {@code reader} returns the object's size, or zero if it is empty or obsolete. Returns the total size so far. */
    private long verifyObject(LongSupplier reader) {
        try {
            long objectBytes = reader.getAsLong();
            objectCount.addAndGet(Long.signum(objectBytes));
            return sizeBytes.addAndGet(objectBytes);
        } catch (BackupException.TransientException e) {
            throw e;
        } catch (BackupException e) {
            addProblem(e);
            return sizeBytes.get();
        }
    }

    private synchronized void addProblem(BackupException problem) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add(BackupException.describeFailure(problem));
        }
    }
}
