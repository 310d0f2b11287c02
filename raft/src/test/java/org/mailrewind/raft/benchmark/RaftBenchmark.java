package org.mailrewind.raft.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Measures the Raft layer alone: three processes on loopback, 24 groups (or {@code -Dgroups}), real syncs and an empty state machine.
 * Arguments: an empty data directory, the first of three free ports, and either {@code failover}, or {@code cost}
 * followed by loads as {@code OPERATIONS_PER_SECOND:ENTRY_BYTES}, where size 0 means read barriers.
 */
final class RaftBenchmark {
    private static final int LOAD_SECONDS = 8;
    private static final int FAILOVER_TRIALS = 20;

    private final Path directory;
    private final String firstPort;
    private final Child[] children = new Child[BenchmarkNode.PROCESS_COUNT];
    private final Semaphore elections = new Semaphore(0);

    private RaftBenchmark(Path directory, String firstPort) {
        this.directory = directory;
        this.firstPort = firstPort;
    }

    public static void main(String[] arguments) throws Exception {
        RaftBenchmark benchmark = new RaftBenchmark(Path.of(arguments[0]), arguments[1]);
        try {
            for (int number = 0; number < BenchmarkNode.PROCESS_COUNT; number++) {
                benchmark.start(number);
            }
            benchmark.elections.acquire(BenchmarkNode.GROUP_COUNT);
            benchmark.waitForFences();
            if (arguments[2].equals("cost")) {
                benchmark.measureCosts(List.of(arguments).subList(3, arguments.length));
            } else {
                benchmark.measureFailover("KILL");
                benchmark.measureFailover("STOP");
            }
        } finally {
            ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        }
    }

    private record Child(Process process, BlockingQueue<String> replies) {
        void send(String command) throws IOException {
            process.outputWriter().write(command + "\n");
            process.outputWriter().flush();
        }

        int query(String command) throws IOException, InterruptedException {
            send(command);
            return Integer.parseInt(replies.take());
        }
    }

    private void start(int number) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-Dgroups=" + BenchmarkNode.GROUP_COUNT,
                        "-XX:ActiveProcessorCount=4",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        BenchmarkNode.class.getName(),
                        directory.resolve("replica-" + number).toString(),
                        firstPort,
                        Integer.toString(number))
                .redirectErrorStream(true)
                .start();
        Child child = new Child(process, new LinkedBlockingQueue<>());
        children[number] = child;
        Thread.ofPlatform()
                .daemon()
                .start(() -> process.inputReader().lines().forEach(line -> {
                    if (line.startsWith("reply ")) {
                        child.replies().add(line.substring("reply ".length()));
                    } else if (line.startsWith("leads ")) {
                        elections.release();
                    } else if (!line.contains(" INFO ")) {
                        System.err.println(line);
                    }
                }));
    }

    private void waitForFences() throws IOException, InterruptedException {
        for (Child child : children) {
            while (child.query("count-fenced") > 0) {
                Thread.sleep(100);
            }
        }
    }

    private double getCpuSeconds() {
        return Arrays.stream(children)
                        .mapToLong(child -> child.process()
                                .info()
                                .totalCpuDuration()
                                .orElseThrow()
                                .toMillis())
                        .sum()
                / 1e3;
    }

    private void measureCosts(List<String> loads) throws IOException, InterruptedException {
        System.out.println("Per node: failures/p50/p99 in microseconds.");
        for (String rateAndSize : loads) {
            int[] load = Arrays.stream(rateAndSize.split(":", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            double cpuBefore = getCpuSeconds();
            for (Child child : children) {
                child.send("load " + load[0] / children.length + " " + load[1] + " " + LOAD_SECONDS);
            }
            List<String> replies = new ArrayList<>();
            for (Child child : children) {
                replies.add(child.replies().take());
            }
            double microseconds = (getCpuSeconds() - cpuBefore) * 1e6 / load[0] / LOAD_SECONDS;
            String operation = load[1] == 0 ? "read barriers" : load[1] + "-byte entries";
            System.out.printf(
                    Locale.ROOT, "%d/s %s: %.1f CPU us each, %s%n", load[0], operation, microseconds, replies);
        }
        Thread.sleep(3000);
        double cpuBefore = getCpuSeconds();
        Thread.sleep(10_000);
        double percent = (getCpuSeconds() - cpuBefore) * 10 / children.length;
        System.out.printf(
                Locale.ROOT,
                "idle: %.1f%% of a core per node; unplanned elections: %d%n",
                percent,
                elections.availablePermits());
    }

    /** Times how long the node with the most leaders is missed, until its last group has committed under another. */
    private void measureFailover(String signal) throws IOException, InterruptedException {
        long[] millis = new long[FAILOVER_TRIALS];
        for (int trial = 0; trial < millis.length; trial++) {
            int victim = 0;
            int leaderCount = 0;
            for (int number = 0; number < children.length; number++) {
                int count = children[number].query("count-leaders");
                victim = count > leaderCount ? number : victim;
                leaderCount = Math.max(count, leaderCount);
            }
            Process process = children[victim].process();
            elections.drainPermits();
            long startNanos = System.nanoTime();
            new ProcessBuilder("kill", "-" + signal, Long.toString(process.pid()))
                    .start()
                    .waitFor();
            elections.acquire(leaderCount);
            millis[trial] = (System.nanoTime() - startNanos) / 1_000_000;
            process.destroyForcibly().waitFor();
            start(victim);
            waitForFences();
            Thread.sleep(500 + 37L * trial);
        }
        Arrays.sort(millis);
        System.out.println("SIG" + signal + " failover in ms: " + Arrays.toString(millis));
    }
}
