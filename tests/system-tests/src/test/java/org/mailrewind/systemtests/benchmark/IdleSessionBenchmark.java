package org.mailrewind.systemtests.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.TemporaryCluster;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.serve.IdleBenchmark;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.DeliverySession;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.session.VerbApiService;
import org.mailrewind.bench.undo.Operator;

/**
 * Holds sessions in IDLE on one {@link InProcessFrontend} against a temporary cluster, and measures their memory, CPU
 * time and notifications. The front-end's figures include the clients. docs/reference/benchmarks.md has the command.
 */
final class IdleSessionBenchmark {
    private static final int SESSIONS_PER_MAILBOX = 2;
    private static final int PHASE_COUNT = 4;
    private static final int DELIVERIES_PER_PHASE = 2000;
    private static final Duration DELIVERY_INTERVAL = Duration.ofMillis(5);
    private static final int DELIVERY_CONNECTION_COUNT = 500;
    private static final int LOGIN_CONCURRENCY = 256;
    private static final Duration OUTAGE_TIME = Duration.ofSeconds(15);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final Incident incident;
    private final ProtocolService service;
    private final List<ProcessHandle> frontend = List.of(ProcessHandle.current());
    private final List<ProcessHandle> storageNodes;
    private final IdleClient[] clients;

    /** The mailboxes below this index have received one email each. */
    private int deliveredCount;

    private IdleSessionBenchmark(Incident incident, ClusterStatus status) {
        this.incident = incident;
        service = ProtocolService.ofCluster(status, true);
        storageNodes = status.getStorageNodes().stream()
                .map(node -> ProcessHandle.of(node.getPid()).orElseThrow())
                .toList();
        clients = new IdleClient[incident.mailboxCount() * SESSIONS_PER_MAILBOX];
    }

    /** The arguments are the session count, the seconds without mail, and any options of {@code cluster up}. */
    public static void main(String[] arguments) throws IOException {
        int minSessionCount = PHASE_COUNT * DELIVERIES_PER_PHASE * SESSIONS_PER_MAILBOX;
        if (arguments.length < 2 || Integer.parseInt(arguments[0]) < minSessionCount) {
            throw new IllegalArgumentException(
                    "Expected SESSIONS (at least " + minSessionCount + "), IDLE_SECONDS and options of `cluster up`");
        }
        Incident incident = new Incident(1, 0, Integer.parseInt(arguments[0]) / SESSIONS_PER_MAILBOX, 0, false);
        List<String> options = new ArrayList<>(List.of(arguments).subList(2, arguments.length));
        options.add("--frontends=1");
        try (TemporaryCluster cluster = new TemporaryCluster(TIMEOUT)) {
            ClusterStatus status = cluster.start(options);
            Path secretFile = cluster.getCommandLine().getCluster().resolve("cluster.secret");
            try (VerbApiService shards = new VerbApiService(status, secretFile)) {
                new Operator(cluster.getCommandLine(), incident).createMailboxes(incident.listAddresses());
                IdleSessionBenchmark benchmark = new IdleSessionBenchmark(incident, status);
                benchmark.measureLogins(new InProcessFrontend(shards.getClient(), cluster.getDirectory()));
                benchmark.measureNotifications("Warm-up");
                benchmark.measureCpu(
                        "Without mail", benchmark.storageNodes, Duration.ofSeconds(Long.parseLong(arguments[1])));
                benchmark.measureNotifications("Healthy");
                benchmark.storageNodes.getFirst().destroyForcibly();
                benchmark.measureNotifications("From the kill of a storage node");
                benchmark.storageNodes.get(1).destroyForcibly();
                benchmark.measureCpu(
                        "With two nodes killed",
                        benchmark.storageNodes.stream().skip(2).toList(),
                        OUTAGE_TIME);
                cluster.getCommandLine().run("cluster", "up");
                benchmark.measureNotifications("After their restart");
                benchmark.verifySessions();
            }
        }
    }

    private void measureLogins(InProcessFrontend server) throws IOException {
        long storageHeapBytes = readLiveHeapBytes(storageNodes);
        long heapBytes = readLiveHeapBytes(frontend);
        long residentKib = IdleBenchmark.readProportionalSetKib(ProcessHandle.current());
        long startNanos = System.nanoTime();
        Workers.runEach(clients.length, LOGIN_CONCURRENCY, index -> {
            clients[index] = new IdleClient(incident.getAddress(index / SESSIONS_PER_MAILBOX));
            server.connectClient(index, clients[index]);
            clients[index].idleConfirmation.join();
        });
        printLine("%,d sessions in IDLE after %.1f s", clients.length, (System.nanoTime() - startNanos) / 1e9);
        CommandRunner.sleep(Duration.ofSeconds(5));
        printLine(
                "KiB per session: front-end %.1f resident, %.2f live heap; storage nodes %.2f live heap",
                (double) (IdleBenchmark.readProportionalSetKib(ProcessHandle.current()) - residentKib) / clients.length,
                (readLiveHeapBytes(frontend) - heapBytes) / 1024.0 / clients.length,
                (readLiveHeapBytes(storageNodes) - storageHeapBytes) / 1024.0 / clients.length);
    }

    private void measureCpu(String phase, List<ProcessHandle> runningNodes, Duration duration) throws IOException {
        double frontendSeconds = readCpuSeconds(frontend);
        double storageSeconds = readCpuSeconds(runningNodes);
        CommandRunner.sleep(duration);
        printLine(
                "%s: front-end %.3f cores and %d MiB resident; storage nodes %.3f cores",
                phase,
                (readCpuSeconds(frontend) - frontendSeconds) / duration.toSeconds(),
                IdleBenchmark.readProportionalSetKib(ProcessHandle.current()) / 1024,
                (readCpuSeconds(runningNodes) - storageSeconds) / duration.toSeconds());
    }

    /** Delivers over LMTP through the cluster's own front-end. Both latencies start when the delivery was due. */
    private void measureNotifications(String phase) throws IOException {
        LatencyRecorder recorder = LatencyRecorder.createForFailures();
        long[] replyNanos = new long[DELIVERIES_PER_PHASE];
        long startNanos = System.nanoTime();
        Workers.runAll(DELIVERY_CONNECTION_COUNT, connectionIndex -> {
            try (DeliverySession session = service.openDelivery(new CommandRunner(recorder))) {
                for (int index = connectionIndex; index < replyNanos.length; index += DELIVERY_CONNECTION_COUNT) {
                    long dueNanos = startNanos + index * DELIVERY_INTERVAL.toNanos();
                    CommandRunner.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
                    String address = incident.getAddress(deliveredCount + index);
                    byte[] content = ("Subject: " + phase + "\r\n\r\nText\r\n").getBytes(US_ASCII);
                    session.deliver(new Email("sender@bench.example", address, 0, ByteBuffer.wrap(content)));
                    replyNanos[index] = System.nanoTime() - dueNanos;
                }
            }
        });
        long[] notificationNanos = new long[DELIVERIES_PER_PHASE * SESSIONS_PER_MAILBOX];
        for (int index = 0; index < notificationNanos.length; index++) {
            IdleClient client = clients[deliveredCount * SESSIONS_PER_MAILBOX + index];
            long dueNanos = startNanos + index / SESSIONS_PER_MAILBOX * DELIVERY_INTERVAL.toNanos();
            notificationNanos[index] = client.notificationNanos
                            .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                            .join()
                    - dueNanos;
        }
        deliveredCount += DELIVERIES_PER_PHASE;
        printLine(
                "%s: 250 reply %s; EXISTS %s",
                phase, formatPercentiles(replyNanos), formatPercentiles(notificationNanos));
    }

    private void verifySessions() throws IOException {
        long wrongCount = IntStream.range(0, clients.length)
                .filter(index -> !clients[index].isIdlingWith(index / SESSIONS_PER_MAILBOX < deliveredCount ? 1 : 0))
                .count();
        if (wrongCount > 0) {
            throw new IOException(wrongCount + " sessions have ended or were told a wrong message count");
        }
        printLine("All %,d sessions are idling with the expected message count", clients.length);
    }

    /** The class histogram follows a full collection, and its last number is the total size. */
    private static long readLiveHeapBytes(List<ProcessHandle> processes) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        long totalBytes = 0;
        for (ProcessHandle process : processes) {
            ProcessBuilder command = new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram");
            String histogram =
                    CommandLineClient.capture(command, TIMEOUT).stdout().strip();
            totalBytes += Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
        }
        return totalBytes;
    }

    private static double readCpuSeconds(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToDouble(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private static String formatPercentiles(long[] nanos) {
        long[] millis = Arrays.stream(nanos)
                .map(value -> Math.round(value / 1e6))
                .sorted()
                .toArray();
        return "p50 %d, p99 %d, max %d ms"
                .formatted(millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static void printLine(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
