package org.mailrewind.store.database;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.CompactionPolicy;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;

/**
 * Measures one replica's space, files and writes when old mail stays and 90% of new mail is deleted. Every size is a
 * multiple of the old mail's. Arguments: {@code blob|segment DIRECTORY OLD_MEGABYTES}; see journal/design/body-segments.md.
 */
final class ChurnBenchmark {
    private static final int MEAN_VALUE_BYTES = 46_000;
    private static final int MAILBOX_COUNT = 6250;
    private static final int NEW_MAIL_FACTOR = 4;

    /** A deleted value first stays for the retention window, in which this fraction of the old mail's size arrives. */
    private static final int WINDOW_DIVISOR = 4;

    /** At peak, a shard of 190 GB takes at least this many checkpoints while as much mail arrives. */
    private static final int CHECKPOINT_DIVISOR = 64;

    private record Deletion(long mailbox, long id, int sizeBytes, long dueBytes) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Deletion> deletions = new ArrayDeque<>();
    private final WriteBuffer rows;
    private long arrivedBytes;
    private long liveBytes;

    private ChurnBenchmark(WriteBuffer rows) {
        this.rows = rows;
    }

    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[1]);
        long oldBytes = Long.parseLong(arguments[2]) * 1_000_000;
        try (StorageEngine engine = new StorageEngine(1L << 30, 2);
                Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer rows = database.openWriteBuffer()) {
            if (arguments[0].equals("segment")) {
                rows.getSegmentWriter().enableAt(0);
            }
            new ChurnBenchmark(rows).runWorkload(database, directory, oldBytes);
        }
    }

    private void runWorkload(Database database, Path directory, long oldBytes) throws IOException {
        double peakRatio = 0;
        int peakFileCount = 0;
        for (int round = 1; round <= (1 + NEW_MAIL_FACTOR) * CHECKPOINT_DIVISOR; round++) {
            while (arrivedBytes < round * oldBytes / CHECKPOINT_DIVISOR) {
                storeNextValue(oldBytes);
            }
            compactSegments();
            Map<String, Long> fileSizes =
                    measureFiles(directory.resolve("checkpoint"), directory.resolve("database/1"));
            if (round > CHECKPOINT_DIVISOR) {
                long diskBytes =
                        fileSizes.values().stream().mapToLong(Long::longValue).sum();
                peakRatio = Math.max(peakRatio, (double) diskBytes / liveBytes);
                peakFileCount = Math.max(peakFileCount, fileSizes.size());
            }
            Database.deleteRecursively(directory.resolve("checkpoint"));
            database.writeCheckpoint(directory.resolve("checkpoint"));
        }
        System.out.printf(
                "peak space %.2f times live, %d files, %.2f bytes written per byte of mail%n",
                peakRatio, peakFileCount, (double) readWrittenBytes() / arrivedBytes);
    }

    private void storeNextValue(long oldBytes) {
        byte[] value = new byte[Math.clamp((long) (random.nextExponential() * MEAN_VALUE_BYTES), 100, 192 << 10)];
        random.nextBytes(value);
        long mailbox = random.nextInt(MAILBOX_COUNT);
        rows.put(Family.ATTACHMENTS, getKey(mailbox, arrivedBytes), value);
        if (arrivedBytes > oldBytes && random.nextInt(10) != 0) {
            deletions.add(new Deletion(mailbox, arrivedBytes, value.length, arrivedBytes + oldBytes / WINDOW_DIVISOR));
        }
        arrivedBytes += value.length;
        liveBytes += value.length;
        while (!deletions.isEmpty() && deletions.element().dueBytes() <= arrivedBytes) {
            Deletion deletion = deletions.remove();
            rows.delete(Family.ATTACHMENTS, getKey(deletion.mailbox(), deletion.id()));
            liveBytes -= deletion.sizeBytes();
        }
        rows.commit();
    }

    private void compactSegments() {
        BodySegment segment;
        while ((segment = new CompactionPolicy(BodySegmentTable.listSegments(rows), Long.MAX_VALUE)
                        .findSegmentToReclaim())
                != null) {
            rows.getSegmentWriter().compactSegment(segment.number());
            rows.commit();
        }
    }

    private static byte[] getKey(long mailbox, long id) {
        return new Encoder().putFixed(mailbox).putOrdered(id).build();
    }

    /** Files with the same name are hard links, and count once. */
    private static Map<String, Long> measureFiles(Path... directories) throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        for (Path directory : directories) {
            for (File file : Files.createDirectories(directory).toFile().listFiles()) {
                sizes.put(file.getName(), file.length());
            }
        }
        return sizes;
    }

    private static long readWrittenBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
    }
}
