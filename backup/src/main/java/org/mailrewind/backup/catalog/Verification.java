package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;

/** Reads and decrypts every object that a restorable instant needs. */
public final class Verification {
    private static final int MAX_PROBLEM_COUNT = 1000;
    private static final int BLOCK_CONCURRENCY = 8;

    /** {@code problems} names the missing and damaged objects, up to a limit. */
    public record Result(long objectCount, long sizeBytes, List<String> problems) {}

    private final LongConsumer progress;
    private final AtomicLong objectCount = new AtomicLong();
    private final AtomicLong sizeBytes = new AtomicLong();
    private final List<String> problems = new ArrayList<>();

    private Verification(LongConsumer progress) {
        this.progress = progress;
    }

    /** {@code progress} receives the number of bytes read so far. */
    public static Result verifyBackup(ClusterBackup backup, LongConsumer progress) {
        Verification verification = new Verification(progress);
        backup.listGroups().forEach(group -> verification.verifyGroup(backup.getGroup(group)));
        return new Result(verification.objectCount.get(), verification.sizeBytes.get(), verification.problems);
    }

    private void verifyGroup(GroupBackup group) {
        int previousProblemCount = problems.size();
        verifyObject(() -> {
            group.checkNoRunMissing("");
            List<String> manifestIds = verifyRuns(group);
            // The retention may have deleted what the first pass still saw in a run.
            if (problems.size() > previousProblemCount
                    && !listManifestIds(group.listRuns()).containsAll(manifestIds)) {
                problems.subList(previousProblemCount, problems.size()).clear();
                verifyRuns(group);
            }
            return 0;
        });
    }

    private static List<String> listManifestIds(List<Run> runs) {
        return runs.stream()
                .flatMap(run ->
                        run.getCheckpointsList().stream().map(checkpoint -> GroupBackup.getManifestId(run, checkpoint)))
                .toList();
    }

    private List<String> verifyRuns(GroupBackup group) {
        List<Run> runs = group.listRuns().stream()
                .filter(run -> TimeRange.findRestorable(run).isPresent())
                .toList();
        if (runs.isEmpty()) {
            addProblem(group.clusterId() + "/" + group.groupId() + " has no complete checkpoint");
        }
        List<String> manifestIds = listManifestIds(runs);
        Set<String> blockIds = new HashSet<>();
        for (String manifestId : manifestIds) {
            verifyObject(() -> {
                Manifest manifest = group.readManifest(manifestId);
                manifest.getFilesList().forEach(file -> blockIds.addAll(file.getBlockIdsList()));
                return manifest.getSerializedSize();
            });
        }
        verifyObjects(blockIds.stream(), id -> group.readBlock(id).length);
        runs.forEach(run -> verifyLog(group, run, run.getCheckpoints(0)));
        return manifestIds;
    }

    private void verifyLog(GroupBackup group, Run run, CheckpointSummary firstCheckpoint) {
        verifyObjects(
                LogCoverage.listRanges(group, run, firstCheckpoint.getIndex()).stream(),
                range -> group.readLogBatch(run, range).getSerializedSize());
    }

    private <T> void verifyObjects(Stream<T> objects, ToLongFunction<T> reader) {
        objects.gather(Gatherers.mapConcurrent(
                        BLOCK_CONCURRENCY, object -> verifyObject(() -> reader.applyAsLong(object))))
                .forEach(progress::accept);
    }

    /** {@code reader} returns the object's size, or zero if it has only checked others. Returns the total size so far. */
    private long verifyObject(LongSupplier reader) {
        try {
            long objectBytes = reader.getAsLong();
            objectCount.addAndGet(Long.signum(objectBytes));
            return sizeBytes.addAndGet(objectBytes);
        } catch (BackupException.DamagedException e) {
            addProblem(String.valueOf(e.getMessage()));
            return sizeBytes.get();
        }
    }

    private synchronized void addProblem(String problem) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add(problem);
        }
    }
}
