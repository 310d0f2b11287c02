package org.mailrewind.backup.upload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.proto.Run;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each block once per scrub period, because checkpoints reuse a block for as long as its data exists, and each log batch once. */
final class BlockScrub {
    private static final Logger LOG = LoggerFactory.getLogger(BlockScrub.class);
    private static final int MAX_BLOCK_COUNT_PER_AUDIT = 64;
    private static final int MAX_BATCH_COUNT_PER_SCRUB = 256;
    private static final int READ_CONCURRENCY = 4;
    private static final int PHASE_DIGIT_COUNT = 12;

    private BlockScrub() {}

    /** Returns the blocks whose phase in the period has passed since the previous call, of any leader. The digest gives the phase. */
    static List<String> takeDueBlocks(LeaderTerm leader, OpenRun open, Set<String> blockIds) {
        long periodMs = leader.options().getScrubPeriodMs();
        long nowMs = leader.retentionClock().readTimeMs();
        long previousMs = open.getRun().getScrubClockMs();
        long startMs = previousMs == 0 ? nowMs : Math.clamp(previousMs, nowMs - periodMs, nowMs);
        TreeMap<Long, List<String>> idsByDueMs = blockIds.stream()
                .collect(Collectors.groupingBy(
                        id -> startMs + Math.floorMod(Long.parseLong(id, 0, PHASE_DIGIT_COUNT, 16) - startMs, periodMs),
                        TreeMap::new,
                        Collectors.toList()));
        long endMs = idsByDueMs.headMap(nowMs).keySet().stream()
                .skip(MAX_BLOCK_COUNT_PER_AUDIT)
                .findFirst()
                .orElse(nowMs);
        open.updateRun(run -> run.setScrubClockMs(endMs));
        return idsByDueMs.headMap(endMs).values().stream().flatMap(List::stream).toList();
    }

    static Set<String> excludeBlocks(Set<String> blockIds, Set<String> excludedIds) {
        return blockIds.stream().filter(id -> !excludedIds.contains(id)).collect(Collectors.toSet());
    }

    /** Reads the blocks, and returns those that it has marked as damaged. */
    static List<String> markDamagedBlocks(LeaderTerm leader, Stream<String> blockIds) {
        GroupBackup backup = leader.backup();
        List<String> damagedIds = findDamagedObjects(leader, blockIds, backup::isBlockDamaged);
        for (String id : damagedIds) {
            LOG.error("Block {} of the backup of {} is damaged; check the store", id, backup.groupId());
            backup.putDamageMarker(id);
        }
        return damagedIds;
    }

    /** Reads the log batches that follow the run's {@code scrub_index}, and marks the damaged ones. */
    static void scrubNewLogBatches(LeaderTerm leader, OpenRun open) {
        GroupBackup backup = leader.backup();
        Run run = open.getRun();
        long startIndex = run.getScrubIndex() == 0 ? open.getMinCheckpointIndex() : run.getScrubIndex();
        if (startIndex >= run.getLastIndex()) {
            return;
        }
        List<LogRange> ranges = backup.listLogRanges(run.getId(), startIndex)
                .filter(range -> range.lastIndex() <= run.getLastIndex())
                .sorted(Comparator.comparingLong(LogRange::lastIndex))
                .limit(MAX_BATCH_COUNT_PER_SCRUB)
                .toList();
        for (LogRange range :
                findDamagedObjects(leader, ranges.stream(), range -> backup.isLogBatchDamaged(run.getId(), range))) {
            String id = GroupBackup.formatLogBatchId(run.getId(), range);
            LOG.error("Log batch {} of the backup of {} is damaged; check the store", id, backup.groupId());
            backup.putDamageMarker(id);
        }
        if (!ranges.isEmpty()) {
            open.updateRun(builder -> builder.setScrubIndex(ranges.getLast().lastIndex()));
        }
    }

    private static <T> List<T> findDamagedObjects(LeaderTerm leader, Stream<T> objects, Predicate<T> isDamaged) {
        List<T> damaged = new ArrayList<>();
        objects.gather(Gatherers.windowFixed(READ_CONCURRENCY))
                .forEachOrdered(window -> window.stream()
                        .map(object -> CompletableFuture.supplyAsync(
                                () -> Optional.of(object).filter(isDamaged),
                                leader.options().blockExecutor()))
                        .toList()
                        .forEach(read -> read.join().ifPresent(damaged::add)));
        return damaged;
    }
}
