package org.mailrewind.shard.undo;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.kv.Database;
import org.mailrewind.store.kv.StorageEngine;

/**
 * Replays the whole history of a stopped replica's database on one thread. It prints a checksum of the diffs, totals
 * and subjects, which must not differ between two builds. journal/replay-cost.md has the commands and results.
 *
 * <p>Arguments: a copy of the replica's directory, the repaired filter's file, and the number of rounds.
 */
public final class StoredReplayBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int BATCH_VERB_COUNT = 4096;

    private StoredReplayBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        try (StorageEngine engine = new StorageEngine(1L << 30, 2);
                Database database = new Database(engine, Path.of(arguments[0]))) {
            ShardPlan plan;
            List<StoredAccount> accounts;
            try (ShardView view = new ShardView(database.openBulkSnapshot())) {
                plan = createPlan(view, Files.readString(Path.of(arguments[1])));
                accounts = view.listAccounts(null, 1_000_000);
            }
            for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
                List<MailboxReplayer> replayers = measureReplay(database, plan, accounts);
                if (round == 0) {
                    measureCommit(database, replayers);
                }
            }
        }
    }

    private static ShardPlan createPlan(ShardView view, String filterSource) {
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder()
                .setUndo(UndoRows.readState(view).getRepair().getUndo() + 1)
                .setLastFilterVersion(Long.MAX_VALUE)
                .setRepair(Repair.newBuilder().setFilterSource(filterSource));
        return ShardPlan.create(view, UndoState.newBuilder().setRepair(repair).build());
    }

    private static List<MailboxReplayer> measureReplay(
            Database database, ShardPlan plan, List<StoredAccount> accounts) {
        List<MailboxReplayer> replayers = new ArrayList<>();
        long startWallNs = System.nanoTime();
        long startCpuNs = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long verbCount = 0;
        for (int index = 0; index < accounts.size(); ) {
            try (ShardView view = new ShardView(database.openBulkSnapshot())) {
                for (long end = verbCount + BATCH_VERB_COUNT; verbCount < end && index < accounts.size(); index++) {
                    StoredAccount account = accounts.get(index);
                    StoredMailbox mailbox = view.findMailbox(account.id());
                    if (mailbox != null) {
                        MailboxReplayer replayer = new MailboxReplayer(plan, new Address(account.address()), mailbox);
                        verbCount += replayer.catchUp(mailbox, () -> false);
                        replayer.getTotals(replayer.computeDiff(mailbox));
                        replayers.add(replayer);
                    }
                }
            }
        }
        System.out.printf(
                Locale.ROOT,
                "%d verbs in %.2f s: %d ns of CPU and %d allocated bytes per verb%n",
                verbCount,
                (System.nanoTime() - startWallNs) / 1e9,
                (THREADS.getCurrentThreadCpuTime() - startCpuNs) / verbCount,
                (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / verbCount);
        return replayers;
    }

    /** Measures what the commit asks of the cached replays, and their memory. */
    private static void measureCommit(Database database, List<MailboxReplayer> replayers) {
        long retainedBytes = measureHeapBytes();
        long estimatedBytes = 0;
        long changeCount = 0;
        long cpuNs = 0;
        CRC32C checksum = new CRC32C();
        try (ShardView view = new ShardView(database.openBulkSnapshot())) {
            for (MailboxReplayer replayer : replayers) {
                estimatedBytes += replayer.estimateSizeBytes();
                StoredMailbox mailbox = Objects.requireNonNull(view.findMailbox(replayer.getId()));
                long startCpuNs = THREADS.getCurrentThreadCpuTime();
                MailboxDiff diff = replayer.computeDiff(mailbox);
                Function<EmailId, String> subjects = replayer.getSubjects(mailbox);
                for (ChangeRecord change : diff.getChangesList()) {
                    checksum.update(
                            subjects.apply(new EmailId(change.getEmailId())).hashCode());
                }
                cpuNs += THREADS.getCurrentThreadCpuTime() - startCpuNs;
                changeCount += diff.getChangesCount();
                checksum.update(diff.toByteArray());
                checksum.update(replayer.getTotals(diff).toByteArray());
            }
        }
        int mailboxCount = replayers.size();
        replayers.clear();
        System.out.printf(
                Locale.ROOT,
                "%d changes with checksum %08x; diff and subjects again: %d ns each; %d cached bytes per mailbox"
                        + " (estimate %d)%n",
                changeCount,
                checksum.getValue(),
                cpuNs / Math.max(1, changeCount),
                (retainedBytes - measureHeapBytes()) / mailboxCount,
                estimatedBytes / mailboxCount);
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
