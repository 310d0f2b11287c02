package org.mailrewind.shard.undo;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.MailboxPrefetcher;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.segment.ReplaySegments;

/**
 * Replays a stopped replica's history since its last filter activation, on one thread. It prints a checksum of the
 * totals, which must not depend on the build or the mode. journal/design/replay-segments.md has the commands and results.
 *
 * <p>Arguments: a copy of the replica's directory, the repaired filter's file, the number of rounds, and a mode: {@code
 * plain} as in a verification, {@code rows} without replay segments, {@code segments}, or {@code build} to write those.
 */
public final class StoredReplayBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int TASK_SIZE = 128;

    private StoredReplayBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        String mode = arguments[3];
        try (StorageEngine engine = new StorageEngine(1L << 30, 2);
                Database database = new Database(engine, Path.of(arguments[0]))) {
            ShardPlan plan;
            List<MailboxId> ids;
            ReplaySegments segments;
            var snapshot = database.openBulkSnapshot();
            try (ShardView view = new ShardView(snapshot)) {
                plan = createPlan(view, Files.readString(Path.of(arguments[1])), !mode.equals("plain"));
                ids = view.listAccounts(null, 1_000_000).stream()
                        .map(StoredAccount::id)
                        .toList();
                Path directory = snapshot.getDirectory();
                segments = new ReplaySegments(
                        mode.equals("rows") ? directory.resolve("none") : directory, view.getPosition());
            }
            for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
                long startWallNs = System.nanoTime();
                long startCpuNs = THREADS.getCurrentThreadCpuTime();
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                long startCompilerMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
                CRC32C checksum = new CRC32C();
                long verbCount = mode.equals("build")
                        ? buildSegments(database, segments)
                        : replayMailboxes(database, segments, plan, ids, checksum);
                System.out.printf(
                        Locale.ROOT,
                        "%d verbs in %.2f s: %d ns of CPU and %d allocated bytes per verb; compiler %d ms; checksum %08x%n",
                        verbCount,
                        (System.nanoTime() - startWallNs) / 1e9,
                        (THREADS.getCurrentThreadCpuTime() - startCpuNs) / verbCount,
                        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / verbCount,
                        ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - startCompilerMs,
                        checksum.getValue());
            }
        }
    }

    private static ShardPlan createPlan(ShardView view, String filterSource, boolean usesShortcuts) {
        ResolvedRepair repair = ResolvedRepair.newBuilder()
                .setUndo(UndoRows.listStates(view).stream()
                                .mapToLong(earlier -> earlier.getRepair().getUndo())
                                .max()
                                .orElse(0)
                        + 1)
                .setRewindPosition(
                        view.findFilterPosition(view.getFilterVersion()).orElseThrow())
                .setRulesVersion(RulesVersion.LATEST.getStoredNumber())
                .setLastFilterVersion(Long.MAX_VALUE)
                .setRepair(Repair.newBuilder().setFilterSource(filterSource))
                .build();
        return ShardPlan.createForRepair(view, repair, usesShortcuts);
    }

    private static long buildSegments(Database database, ReplaySegments segments) throws IOException {
        while (true) {
            try (ShardView view = new ShardView(database.openBulkSnapshot(), segments)) {
                if (!SegmentBuilder.updateSegments(view, 1, Long.MAX_VALUE)) {
                    return view.getPosition();
                }
            }
        }
    }

    private static long replayMailboxes(
            Database database, ReplaySegments segments, ShardPlan plan, List<MailboxId> ids, CRC32C checksum) {
        long verbCount = 0;
        for (int index = 0; index < ids.size(); ) {
            try (ShardView view = new ShardView(database.openBulkSnapshot(), segments)) {
                MailboxPrefetcher prefetcher = new MailboxPrefetcher(view);
                for (int end = Math.min(ids.size(), index + TASK_SIZE); index < end; index++) {
                    StoredMailbox mailbox = prefetcher.findFirstMailbox(ids.subList(index, end));
                    if (mailbox != null && mailbox.getVersion() > plan.getStartPosition()) {
                        MailboxReplayer replayer = new MailboxReplayer(
                                plan, prefetcher.getFirstAddress(ids.subList(index, end), _ -> false), mailbox);
                        verbCount += replayer.catchUp(mailbox, () -> false);
                        checksum.update(replayer.computeTotals(mailbox).toByteArray());
                    }
                }
            }
        }
        return verbCount;
    }
}
