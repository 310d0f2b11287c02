package org.mailrewind.shard.undo;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.database.Database;

/**
 * Measures the CPU time of an undo's commit on one replica whose rows are in table files, without Raft or sockets.
 * docs/design/storage.md gives the command and the figures.
 */
final class CutoverBenchmark {
    /** Far less than the rows, so that a mailbox's blocks are not cached when its cutover applies. */
    private static final long MEMORY_BYTES = 16 << 20;

    private static final int LOAD_PASS_COUNT = 10;
    private static final int ROUND_COUNT = 10;
    private static final String FAULTY_FILTER = """
            require "fileinto";
            if header :contains "Subject" "misfiled" { fileinto "Junk"; }
            elsif header :contains "Subject" "dropped" { discard; }
            """;
    private static final String REPAIRED_FILTER = """
            require "fileinto";
            if header :contains "Subject" "phishing" { fileinto "Junk"; }
            """;

    private CutoverBenchmark() {}

    /** Takes a directory, which is loaded unless it exists, the number of mailboxes, and the deliveries to each. */
    public static void main(String[] arguments) throws IOException {
        Path loaded = Path.of(arguments[0]);
        if (!Files.exists(loaded)) {
            loadMailboxes(loaded, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            Path copy = Files.createTempDirectory("cutover-benchmark");
            try {
                copyTree(loaded, copy.resolve("data"));
                measureCommit(copy.resolve("data"));
            } finally {
                Database.deleteRecursively(copy);
            }
        }
    }

    private static void loadMailboxes(Path directory, int mailboxCount, int deliveryCount) throws IOException {
        Random random = new Random(1);
        try (UndoService service = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
                EmbeddedShard shard = new EmbeddedShard(ShardOptions.defaults(directory), service)) {
            FilterScript.Builder filter =
                    FilterScript.newBuilder().setVersion(1).setSource(FAULTY_FILTER);
            shard.call(ControlRequest.newBuilder().setActivateFilter(filter).build(), Duration.ofMinutes(1))
                    .join();
            for (int index = 0; index < mailboxCount; index++) {
                shard.createMailbox(getAddress(index), "", 0);
            }
            for (int pass = 0; pass < LOAD_PASS_COUNT; pass++) {
                for (int index = 0; index < mailboxCount; index++) {
                    List<MailboxRequest.Builder> requests = new ArrayList<>();
                    for (int count = 0; count < deliveryCount / LOAD_PASS_COUNT; count++) {
                        requests.add(Requests.deliver(createSubject(random)));
                    }
                    if (pass == LOAD_PASS_COUNT / 2) {
                        // The messages that a client has listed get a forwarding row when they move.
                        requests.add(Requests.fetch(1, UidSet.ALL, ShownLevel.SHOWN_LEVEL_METADATA));
                        requests.add(Requests.fetch(2, UidSet.ALL, ShownLevel.SHOWN_LEVEL_METADATA));
                    }
                    String address = getAddress(index);
                    requests.stream()
                            .map(request ->
                                    shard.call(request.setAddress(address).build()))
                            .toList()
                            .forEach(CompletableFuture::join);
                }
            }
        }
    }

    /** The shares of the wrong verdicts are those of {@code bench undo}. */
    private static String createSubject(Random random) {
        int percentile = random.nextInt(100);
        String kind = percentile < 9 ? "misfiled" : percentile < 12 ? "dropped" : percentile < 13 ? "phishing" : "good";
        return "Your-order-" + Long.toHexString(random.nextLong()) + "-" + kind;
    }

    private static void measureCommit(Path directory) throws IOException {
        try (UndoService service = new UndoService(new UndoOptions(1, 1L << 30), new SimpleMeterRegistry())) {
            FaultyUndoEngine engine = new FaultyUndoEngine(service);
            UndoTotals totals;
            long processNanos;
            long applyNanos;
            long workerNanos;
            try (EmbeddedShard shard =
                    new EmbeddedShard(ShardOptions.defaults(directory).withMemoryBytes(MEMORY_BYTES), engine)) {
                runStep(shard, 1, UndoStep.UNDO_STEP_REPLAY);
                System.gc();
                processNanos = -getProcessCpuNanos();
                applyNanos = -getThreadCpuNanos("embedded-shard");
                workerNanos = -getThreadCpuNanos("undo-");
                totals = runStep(shard, 2, UndoStep.UNDO_STEP_COMMIT).getTotals();
                applyNanos += getThreadCpuNanos("embedded-shard");
                workerNanos += getThreadCpuNanos("undo-");
            }
            // Closing has flushed the cutovers' rows.
            processNanos += getProcessCpuNanos();
            double mailboxCount = (double) totals.getMailboxesChanged();
            System.out.printf(
                    Locale.ROOT,
                    "per changed mailbox: %.1f changes, apply %.0f us, workers %.0f us, process %.0f us, log %.0f bytes%n",
                    (double) totals.getChanges() / mailboxCount,
                    (double) applyNanos / 1e3 / mailboxCount,
                    (double) workerNanos / 1e3 / mailboxCount,
                    (double) processNanos / 1e3 / mailboxCount,
                    (double) engine.appliedBytes.get() / mailboxCount);
        }
    }

    private static UndoProgress runStep(EmbeddedShard shard, long sequence, UndoStep step) {
        ControlRequest request = ControlRequest.newBuilder()
                .setDirectUndo(UndoDirective.newBuilder()
                        .setUndo(1)
                        .setSequence(sequence)
                        .setStep(step)
                        .setRewindPoint(Point.newBuilder().setFilterVersion(1))
                        .setRepair(Repair.newBuilder()
                                .setFilterSource(REPAIRED_FILTER)
                                .setSupersedingFilterVersion(2))
                        .setWaitMs(1000))
                .build();
        UndoProgress progress;
        do {
            progress = shard.call(request, Duration.ofMinutes(1)).join().getUndoProgress();
            if (progress.getBlocked()) {
                throw new IllegalStateException(step + " failed: " + progress.getErrorsList());
            }
        } while (!progress.getDone());
        return progress;
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long getThreadCpuNanos(String namePrefix) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(namePrefix))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> tree = Files.walk(source)) {
            for (Path path : tree.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static String getAddress(int index) {
        return "user" + index + "@example.org";
    }
}
