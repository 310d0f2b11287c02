package org.mailrewind.store.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.StorageEngine;

/**
 * Compares two layouts for bodies on Linux. The arguments are {@code blob|segment write|replay|churn DIRECTORY SHARDS
 * BODIES}.
 * Each phase is a process of its own, so that the caller can drop the page cache in between. journal/body-storage.md
 * has the command and the figures.
 */
final class BodyStoreBenchmark {
    private static final int BODIES_PER_MAILBOX = 86;
    private static final int MEAN_BODY_BYTES = 72_750;
    private static final double BODY_SIZE_SIGMA = 0.8;
    private static final int POOL_BYTES = 8 << 20;

    /** One shard's share of a {@code storage.log_size} of about 4 GiB. */
    private static final long CHECKPOINT_INTERVAL_BYTES = 128 << 20;

    /** The share of the old bodies that the churn phase deletes, in random order. */
    private static final double DELETED_FRACTION = 0.7;

    /** A body is 30% text and 70% base64, cut from the two pools. */
    private record Body(long mailbox, long position, int sizeBytes, int poolOffset) {
        byte[] getKey() {
            return new Encoder().putFixed(mailbox).putOrdered(position).build();
        }

        int getTextBytes() {
            return sizeBytes * 3 / 10;
        }
    }

    private final byte[] textPool = generateText();
    private final byte[] attachmentPool = generateAttachment();
    private final LongAdder mailBytes = new LongAdder();
    private final LongAdder callerCpuNanos = new LongAdder();
    private final int shardCount;
    private final int shardBodyCount;

    private BodyStoreBenchmark(int shardCount, int bodyCount) {
        this.shardCount = shardCount;
        shardBodyCount = bodyCount / shardCount;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        new BodyStoreBenchmark(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]))
                .run(arguments[0], arguments[1], Path.of(arguments[2]));
    }

    private void run(String layout, String phase, Path directory)
            throws IOException, InterruptedException, ExecutionException {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        try (StorageEngine engine = new StorageEngine(8L << 30, 4);
                ExecutorService threads = Executors.newFixedThreadPool(shardCount)) {
            List<BodyStore> stores = new ArrayList<>();
            List<Callable<Boolean>> tasks = new ArrayList<>();
            for (int shard = 0; shard < shardCount; shard++) {
                BodyStore store = openStore(layout, engine, directory.resolve("shard-" + shard));
                List<Body> bodies = planBodies(shard);
                stores.add(store);
                tasks.add(() -> runPhase(phase, store, bodies));
            }
            long startCpuNanos = system.getProcessCpuTime();
            long startNanos = System.nanoTime();
            for (Future<Boolean> result : threads.invokeAll(tasks)) {
                result.get();
            }
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            for (BodyStore store : stores) {
                store.close();
            }
            double bytes = mailBytes.doubleValue();
            double bodyCount = (double) shardBodyCount * shardCount;
            System.out.printf(
                    Locale.ROOT,
                    "%s %s: %.0f MB/s; CPU per body %.0f us, of which the caller's %.0f;"
                            + " per byte of mail: %.2f read, %.2f written, %.2f on disk%n",
                    layout,
                    phase,
                    bytes / 1e6 / seconds,
                    (system.getProcessCpuTime() - startCpuNanos) / 1e3 / bodyCount,
                    callerCpuNanos.doubleValue() / 1e3 / bodyCount,
                    readIoCounter("read_bytes") / bytes,
                    readIoCounter("write_bytes") / bytes,
                    measureDirectoryBytes(directory) / bytes);
        }
    }

    private static BodyStore openStore(String layout, StorageEngine engine, Path directory) throws IOException {
        return switch (layout) {
            case "blob" -> new BlobBodyStore(engine, directory);
            case "segment" -> new SegmentBodyStore(engine, directory);
            default -> throw new IllegalArgumentException("the layout must be blob or segment: " + layout);
        };
    }

    private boolean runPhase(String phase, BodyStore store, List<Body> bodies) throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startCpuNanos = threads.getCurrentThreadCpuTime();
        List<Body> oldBodies = bodies.subList(0, shardBodyCount);
        switch (phase) {
            case "write" -> writeBodies(store, oldBodies, List.of());
            case "replay" -> replayBodies(store, oldBodies);
            case "churn" -> writeBodies(store, bodies.subList(shardBodyCount, bodies.size()), chooseDeleted(oldBodies));
            default -> throw new IllegalArgumentException("the phase must be write, replay or churn: " + phase);
        }
        callerCpuNanos.add(threads.getCurrentThreadCpuTime() - startCpuNanos);
        return true;
    }

    /** Deletes one body with each write, while {@code deleted} lasts. */
    private void writeBodies(BodyStore store, List<Body> bodies, List<Body> deleted) throws IOException {
        long uncheckpointedBytes = 0;
        for (int index = 0; index < bodies.size(); index++) {
            Body body = bodies.get(index);
            byte[] content = new byte[body.sizeBytes()];
            int textBytes = body.getTextBytes();
            System.arraycopy(textPool, body.poolOffset(), content, 0, textBytes);
            System.arraycopy(attachmentPool, body.poolOffset(), content, textBytes, content.length - textBytes);
            store.put(body.getKey(), content);
            if (index < deleted.size()) {
                store.delete(deleted.get(index).getKey());
            }
            mailBytes.add(content.length);
            uncheckpointedBytes += content.length;
            if (uncheckpointedBytes >= CHECKPOINT_INTERVAL_BYTES || index == bodies.size() - 1) {
                store.checkpoint();
                uncheckpointedBytes = 0;
            }
        }
    }

    /** Reads mailbox by mailbox, as replay does, and compares every byte. */
    private void replayBodies(BodyStore store, List<Body> bodies) throws IOException {
        Comparator<Body> keyOrder = Comparator.comparing(Body::mailbox, Long::compareUnsigned);
        for (Body body : bodies.stream().sorted(keyOrder).toList()) {
            byte[] content = store.get(body.getKey());
            int offset = body.poolOffset();
            int textBytes = body.getTextBytes();
            int attachmentEnd = offset + body.sizeBytes() - textBytes;
            if (!Arrays.equals(content, 0, textBytes, textPool, offset, offset + textBytes)
                    || !Arrays.equals(content, textBytes, content.length, attachmentPool, offset, attachmentEnd)) {
                throw new IllegalStateException("the store returned other bytes for " + body);
            }
            mailBytes.add(content.length);
        }
    }

    /** Returns the bodies of the write phase, followed by as many for the churn phase. */
    private List<Body> planBodies(int shard) {
        SplittableRandom random = new SplittableRandom(shard);
        long[] mailboxes =
                random.longs(Math.ceilDiv(shardBodyCount, BODIES_PER_MAILBOX)).toArray();
        List<Body> bodies = new ArrayList<>();
        for (int position = 1; position <= 2 * shardBodyCount; position++) {
            double factor = Math.exp(random.nextGaussian(-BODY_SIZE_SIGMA * BODY_SIZE_SIGMA / 2, BODY_SIZE_SIGMA));
            int sizeBytes = Math.clamp(Math.round(MEAN_BODY_BYTES * factor), 1, POOL_BYTES / 2);
            long mailbox = mailboxes[random.nextInt(mailboxes.length)];
            bodies.add(new Body(mailbox, position, sizeBytes, random.nextInt(POOL_BYTES / 2)));
        }
        return bodies;
    }

    private static List<Body> chooseDeleted(List<Body> bodies) {
        // The pool offset is uniformly random, so it serves as a shuffle key.
        return bodies.stream()
                .sorted(Comparator.comparingInt(Body::poolOffset))
                .limit((long) (DELETED_FRACTION * bodies.size()))
                .toList();
    }

    private static byte[] generateText() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> words = IntStream.range(0, 5000)
                .mapToObj(_ -> random.ints(random.nextInt(2, 10), 'a', 'z' + 1).toArray())
                .map(letters -> new String(letters, 0, letters.length))
                .toList();
        StringBuilder text = new StringBuilder();
        while (text.length() < POOL_BYTES) {
            // A log-uniform rank follows Zipf's law.
            text.append(words.get((int) Math.pow(words.size(), random.nextDouble()) - 1))
                    .append(' ');
        }
        return text.toString().getBytes(US_ASCII);
    }

    private static byte[] generateAttachment() {
        byte[] attachment = new byte[POOL_BYTES];
        new SplittableRandom(2).nextBytes(attachment);
        return Base64.getMimeEncoder().encode(attachment);
    }

    private static long readIoCounter(String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith(name + ": "))
                .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
                .sum();
    }

    private static long measureDirectoryBytes(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
