package org.mailrewind.backup.upload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.GroupBackup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each block once per scrub period, because checkpoints reuse a block for as long as its data exists. */
final class BlockScrub {
    private static final Logger LOG = LoggerFactory.getLogger(BlockScrub.class);
    private static final int MAX_BLOCK_COUNT_PER_AUDIT = 64;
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
        List<String> damagedIds = new ArrayList<>();
        blockIds.gather(Gatherers.windowFixed(READ_CONCURRENCY))
                .forEachOrdered(ids -> ids.stream()
                        .map(id -> CompletableFuture.supplyAsync(
                                () -> Optional.of(id).filter(backup::isBlockDamaged),
                                leader.options().blockExecutor()))
                        .toList()
                        .forEach(read -> read.join().ifPresent(damagedIds::add)));
        for (String id : damagedIds) {
            LOG.error("Block {} of the backup of {} is damaged; check the store", id, backup.groupId());
            backup.putDamageMarker(id);
        }
        return damagedIds;
    }
}
