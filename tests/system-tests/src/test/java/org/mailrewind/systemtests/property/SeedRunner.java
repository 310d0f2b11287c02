package org.mailrewind.systemtests.property;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs seeds on several threads. No further seed starts after the first failure. */
final class SeedRunner {
    private static final int THREAD_COUNT = Integer.getInteger(
            "oracle.threads", Math.min(8, Runtime.getRuntime().availableProcessors()));

    /** A test of one seed, with an empty directory of its own. */
    interface SeedTest {
        void run(long seed, Path directory) throws IOException;
    }

    private SeedRunner() {}

    static void runSeeds(LongStream seeds, Path directory, SeedTest test) {
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            seeds.forEach(seed -> threads.execute(() -> {
                try {
                    if (failures.isEmpty()) {
                        Path seedDirectory = Files.createDirectory(directory.resolve("seed-" + seed));
                        test.run(seed, seedDirectory);
                        deleteDirectory(seedDirectory);
                    }
                } catch (IOException | RuntimeException | AssertionError e) {
                    failures.put(seed, e);
                }
            }));
        }
        failures.forEach((seed, failure) -> {
            throw new AssertionError("Repeat with -Doracle.seed=" + seed + " -Doracle.seeds=1", failure);
        });
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
