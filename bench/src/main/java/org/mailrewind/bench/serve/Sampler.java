package org.mailrewind.bench.serve;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Repeats sequences of named steps, and keeps the median time of each step. */
final class Sampler {
    private static final int MAX_REPETITION_COUNT = 200;
    /** No further repetition of a sequence starts after this time. */
    private static final Duration REPETITION_TIME = Duration.ofSeconds(1);

    @FunctionalInterface
    interface Step {
        void run() throws IOException;
    }

    private final Map<String, List<Long>> nanosByName = new LinkedHashMap<>();

    /** Runs {@code sequence}, which times its own steps, at least once. */
    void repeat(Step sequence) throws IOException {
        long deadlineNanos = System.nanoTime() + REPETITION_TIME.toNanos();
        int count = 0;
        do {
            sequence.run();
        } while (++count < MAX_REPETITION_COUNT && System.nanoTime() - deadlineNanos < 0);
    }

    void time(String name, Step step) throws IOException {
        long startNanos = System.nanoTime();
        step.run();
        long elapsedNanos = System.nanoTime() - startNanos;
        nanosByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(elapsedNanos);
    }

    /** Appends each step's median, in milliseconds, to its list in {@code medianMs}. */
    void addMediansTo(Map<String, List<Double>> medianMs) {
        nanosByName.forEach((name, nanos) -> {
            nanos.sort(null);
            medianMs.computeIfAbsent(name, _ -> new ArrayList<>()).add(nanos.get(nanos.size() / 2) / 1e6);
        });
    }
}
