package org.mailrewind.bench.overload;

import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.session.TemporaryRefusalException;

/** Connections that each repeat one request. Nothing is retried, so a refusal is measured as such. */
final class RequestPool implements Closeable {
    /** One request. It throws {@link ProtocolException} for a wrong answer, which ends the benchmark. */
    @FunctionalInterface
    interface Request {
        void execute() throws IOException;
    }

    record Client(Closeable connection, Request request) {}

    @FunctionalInterface
    interface Connector {
        Client connect(int index) throws IOException;
    }

    private final Connector connector;
    private final Client[] clients;

    RequestPool(int connectionCount, Connector connector) throws IOException {
        this.connector = connector;
        this.clients = new Client[connectionCount];
        Workers.runEach(connectionCount, 16, index -> clients[index] = connector.connect(index));
    }

    /** Keeps {@code connectionCount} connections busy. */
    LoadOutcome runClosedLoop(int connectionCount, Duration warmup, Duration duration) throws IOException {
        Measurement measurement = new Measurement(warmup, duration);
        Workers.runAll(connectionCount, index -> {
            while (System.nanoTime() - measurement.endNanos < 0) {
                measurement.execute(index, System.nanoTime());
            }
        });
        return measurement.summarize();
    }

    /** Starts requests at a fixed rate, each on a connection that is idle. Latency counts from the scheduled time. */
    LoadOutcome runOpenLoop(double requestsPerSecond, Duration warmup, Duration duration) throws IOException {
        Measurement measurement = new Measurement(warmup, duration);
        Queue<Integer> idleIndexes = new ConcurrentLinkedQueue<>(
                IntStream.range(0, clients.length).boxed().toList());
        AtomicReference<IOException> failure = new AtomicReference<>();
        long intervalNanos = Math.max(1, Math.round(1e9 / requestsPerSecond));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long nanos = System.nanoTime(); nanos - measurement.endNanos < 0; nanos += intervalNanos) {
                long dueNanos = nanos;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                Integer index = idleIndexes.poll();
                if (index == null) {
                    measurement.record(measurement.unsent, dueNanos);
                    continue;
                }
                executor.execute(() -> {
                    try {
                        measurement.execute(index, dueNanos);
                        idleIndexes.add(index);
                    } catch (IOException e) {
                        failure.set(e);
                    }
                });
            }
        }
        IOException cause = failure.get();
        if (cause != null) {
            throw cause;
        }
        return measurement.summarize();
    }

    @Override
    public void close() throws IOException {
        for (Client client : clients) {
            client.connection().close();
        }
    }

    /** The latencies, in microseconds, of the requests that end within one interval. */
    private final class Measurement {
        private final Histogram successes = new ConcurrentHistogram(2);
        private final Histogram refusals = new ConcurrentHistogram(2);
        private final Histogram disconnects = new ConcurrentHistogram(2);
        private final Histogram unsent = new ConcurrentHistogram(2);
        private final long startNanos;
        private final long endNanos;

        Measurement(Duration warmup, Duration duration) {
            startNanos = System.nanoTime() + warmup.toNanos();
            endNanos = startNanos + duration.toNanos();
        }

        void execute(int index, long dueNanos) throws IOException {
            try {
                clients[index].request().execute();
                record(successes, dueNanos);
            } catch (TemporaryRefusalException _) {
                record(refusals, dueNanos);
            } catch (ProtocolException e) {
                throw e;
            } catch (IOException _) {
                record(disconnects, dueNanos);
                clients[index].connection().close();
                clients[index] = connector.connect(index);
            }
        }

        void record(Histogram histogram, long dueNanos) {
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos >= 0 && nowNanos - endNanos < 0) {
                histogram.recordValue(Math.max(0, nowNanos - dueNanos) / 1000);
            }
        }

        LoadOutcome summarize() {
            return new LoadOutcome(
                    successes.getTotalCount() * 1e9 / (endNanos - startNanos),
                    successes.getValueAtPercentile(99) / 1e3,
                    refusals.getTotalCount(),
                    refusals.getValueAtPercentile(99) / 1e3,
                    disconnects.getTotalCount(),
                    unsent.getTotalCount());
        }
    }
}
