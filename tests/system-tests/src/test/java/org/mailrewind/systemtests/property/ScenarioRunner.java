package org.mailrewind.systemtests.property;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.mailrewind.systemtests.reference.Rule;

/** Runs consecutive seeds on several threads. */
final class ScenarioRunner {
    private static final int THREAD_COUNT = Integer.getInteger(
            "oracle.threads", Math.min(8, Runtime.getRuntime().availableProcessors()));

    private ScenarioRunner() {}

    /** Returns the failures by seed. No further seed starts after the first failure. */
    static Map<Long, Throwable> runSeeds(
            long firstSeed, long seedCount, Path directory, Set<Rule> disabledRules, Statistics statistics) {
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (long index = 0; index < seedCount; index++) {
                long seed = firstSeed + index;
                threads.execute(() -> {
                    try {
                        if (failures.isEmpty()) {
                            Path shardDirectory = Files.createDirectory(directory.resolve("seed-" + seed));
                            Scenario.run(seed, shardDirectory, disabledRules, statistics);
                            deleteDirectory(shardDirectory);
                        }
                    } catch (IOException | RuntimeException | AssertionError e) {
                        failures.put(seed, e);
                    }
                });
            }
        }
        return failures;
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
