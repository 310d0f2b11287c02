package org.mailrewind.bench.serve;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.ProtocolService;

/**
 * Measures how much a local server's proportional set size grows with connections in IDLE. Linux only. The kernel's
 * socket buffers are not included; a JVM's uncollected garbage is.
 */
public record IdleBenchmark(ProtocolService service, Incident incident, List<Long> serverPids) {
    private static final int CONNECT_CONCURRENCY = 32;

    /** One source address has about 28,000 ephemeral ports, and finding a free one is slow when few are left. */
    private static final int CONNECTIONS_PER_SOURCE = 5000;

    /** The server's memory before the first connection and with all of them. */
    public record Result(int connections, long beforeKib, long afterKib, double kibPerConnection) {
        public String describe() {
            return String.format(
                    Locale.ROOT,
                    "%,d idle connections: %,d KiB before, %,d KiB after; %.1f KiB per connection",
                    connections,
                    beforeKib,
                    afterKib,
                    kibPerConnection);
        }
    }

    public Result measure(int connectionCount, Duration idleTime, Progress progress) throws IOException {
        checkOpenFileLimit(connectionCount);
        long beforeKib = readServerKib();
        Queue<ImapConnection> connections = new ConcurrentLinkedQueue<>();
        AtomicInteger idleCount = new AtomicInteger();
        try (var _ = progress.startStep("connections", idleCount::get, connectionCount)) {
            Workers.runEach(connectionCount, CONNECT_CONCURRENCY, index -> {
                InetSocketAddress server = service.getNextImapServer();
                String address = incident.getAddress(index % incident.mailboxCount());
                ImapConnection connection = new ImapConnection(server, chooseSource(server, index), address);
                connections.add(connection);
                connection.execute("SELECT INBOX");
                connection.startIdle();
                idleCount.incrementAndGet();
            });
            CommandRunner.sleep(idleTime);
            long afterKib = readServerKib();
            // The figure holds only if the server has kept every connection.
            List<ImapConnection> idling = List.copyOf(connections);
            Workers.runEach(
                    idling.size(),
                    CONNECT_CONCURRENCY,
                    index -> idling.get(index).endIdle());
            return new Result(connectionCount, beforeKib, afterKib, (double) (afterKib - beforeKib) / connectionCount);
        } finally {
            for (ImapConnection connection : connections) {
                connection.close();
            }
        }
    }

    private static void checkOpenFileLimit(int connectionCount) throws IOException {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getOpenFileDescriptorCount() + connectionCount > system.getMaxFileDescriptorCount()) {
            throw new IOException("--connections " + connectionCount + " does not fit this process's limit of "
                    + system.getMaxFileDescriptorCount()
                    + " open files. Use fewer, or a machine with a higher `ulimit -Hn`.");
        }
    }

    /** Generators with different seeds share only the default source address. */
    private @Nullable InetAddress chooseSource(InetSocketAddress server, int index) throws IOException {
        int sourceIndex = index / CONNECTIONS_PER_SOURCE;
        return sourceIndex > 0 && server.getAddress().isLoopbackAddress()
                ? InetAddress.getByAddress(new byte[] {127, (byte) incident.seed(), (byte) sourceIndex, 1})
                : null;
    }

    private long readServerKib() throws IOException {
        long totalKib = 0;
        for (ProcessHandle process : ServerProcesses.listProcesses(serverPids)) {
            totalKib += readProportionalSetKib(process);
        }
        return totalKib;
    }

    public static long readProportionalSetKib(ProcessHandle process) throws IOException {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            if (process.isAlive()) {
                throw e;
            }
            return 0;
        }
    }
}
