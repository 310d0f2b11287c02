package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.mailrewind.coordinator.proto.ClockRequest;
import org.mailrewind.coordinator.proto.ClockResponse;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a majority of the storage nodes' system clocks supports. Log entries, coordinator commands and
 * operators' relative times all use it, so one wrong system clock changes no result.
 *
 * <p>It is the monotonic clock plus an offset, and the offset moves only as far as a majority of the system clocks
 * proves it wrong. While only two clocks answer and they disagree, it therefore keeps the time on which they last
 * agreed. Thread-safe, but one thread at a time may call {@link #synchronize}.
 */
public final class ClusterClock implements InstantSource {
    /** Clocks that differ by no more than this agree. */
    private static final long TOLERANCE_US = 1_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final Duration TIMEOUT = Duration.ofMillis(750);

    /** A dispute outlasts a few lost samples, but not the node whose clock disagreed. */
    static final Duration DISPUTE_TIMEOUT = Duration.ofSeconds(5);

    /** A response, which the source created between two readings of this node's monotonic clock. */
    private record Sample(ClockResponse response, long sentUs, long receivedUs) {}

    /** A majority of the sampled clocks has an offset of at least {@code minUs}, and one of at most {@code maxUs}. */
    private record OffsetRange(long minUs, long maxUs) {
        static OffsetRange of(List<Sample> samples, ToLongFunction<ClockResponse> timeUs) {
            long[] minima = samples.stream()
                    .mapToLong(sample -> timeUs.applyAsLong(sample.response()) - sample.receivedUs())
                    .sorted()
                    .toArray();
            long[] maxima = samples.stream()
                    .mapToLong(sample -> timeUs.applyAsLong(sample.response()) - sample.sentUs())
                    .sorted()
                    .toArray();
            return new OffsetRange(minima[(samples.size() - 1) / 2], maxima[samples.size() / 2]);
        }

        long clamp(long offsetUs) {
            return Math.clamp(offsetUs, minUs, maxUs);
        }
    }

    private final RpcClient client;
    private final InstantSource systemClock;
    private final LongSupplier monotonicNanos;
    private volatile long offsetUs;
    private volatile boolean hasSynchronized;
    private volatile long disputeEndUs = Long.MIN_VALUE;

    /** Starts at the time of {@code systemClock}, and serves both times to the other nodes. */
    public ClusterClock(RpcServer server, RpcClient client, InstantSource systemClock, LongSupplier monotonicNanos) {
        this.client = client;
        this.systemClock = systemClock;
        this.monotonicNanos = monotonicNanos;
        offsetUs = getSystemTimeUs() - getMonotonicUs();
        server.register(NodeMethods.GET_CLOCK, _ -> completedFuture(createResponse()));
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(getClusterTimeUs(), ChronoUnit.MICROS);
    }

    @Override
    public long millis() {
        return TimeUnit.MICROSECONDS.toMillis(getClusterTimeUs());
    }

    /** Returns false while the time rests on this node's system clock alone, although the cluster has others. */
    public boolean isSynchronized() {
        return hasSynchronized;
    }

    /** Returns whether several clocks answer, but disagree so that this node has never synchronized. */
    boolean isDisputed() {
        return !hasSynchronized && getMonotonicUs() < disputeEndUs;
    }

    /** Returns how far this node's system clock is ahead of the cluster's time. */
    long getSystemClockErrorMs() {
        return TimeUnit.MICROSECONDS.toMillis(getSystemTimeUs() - getClusterTimeUs());
    }

    /** Samples the clocks of {@code sources}, which may include this node, and corrects the time. Blocks. */
    void synchronize(List<NodeAddress> sources) {
        List<CompletableFuture<Optional<Sample>>> calls =
                sources.stream().map(this::requestSample).toList();
        List<Sample> samples =
                calls.stream().flatMap(call -> call.join().stream()).toList();
        if (!hasSynchronized) {
            adoptClusterTime(samples);
        }
        if (samples.size() < (sources.size() == 1 ? 1 : 2)) {
            return;
        }
        OffsetRange range = OffsetRange.of(samples, ClockResponse::getSystemTimeUs);
        moveOffsetInto(range);
        if (range.maxUs() - range.minUs() <= TOLERANCE_US) {
            hasSynchronized = true;
        } else {
            disputeEndUs = getMonotonicUs() + TimeUnit.MICROSECONDS.convert(DISPUTE_TIMEOUT);
        }
    }

    /** A node that restarts has lost its offset, but the nodes that kept running still know the agreed time. */
    private void adoptClusterTime(List<Sample> samples) {
        List<Sample> synchronizedSamples = samples.stream()
                .filter(sample -> sample.response().hasClusterTimeUs())
                .toList();
        if (!synchronizedSamples.isEmpty()) {
            moveOffsetInto(OffsetRange.of(synchronizedSamples, ClockResponse::getClusterTimeUs));
            hasSynchronized = true;
        }
    }

    private void moveOffsetInto(OffsetRange range) {
        long previousUs = offsetUs;
        long correctedUs = range.clamp(previousUs);
        offsetUs = correctedUs;
        if (Math.abs(correctedUs - previousUs) > TOLERANCE_US) {
            LOG.warn(
                    "Moved this node's time by {} ms to follow the majority of the storage nodes' clocks",
                    TimeUnit.MICROSECONDS.toMillis(correctedUs - previousUs));
        }
    }

    private CompletableFuture<Optional<Sample>> requestSample(NodeAddress source) {
        long sentUs = getMonotonicUs();
        return client.call(source, NodeMethods.GET_CLOCK, ClockRequest.getDefaultInstance(), TIMEOUT)
                .thenApply(response -> Optional.of(new Sample(response, sentUs, getMonotonicUs())))
                .exceptionally(_ -> Optional.empty());
    }

    private ClockResponse createResponse() {
        ClockResponse.Builder response = ClockResponse.newBuilder().setSystemTimeUs(getSystemTimeUs());
        if (hasSynchronized) {
            response.setClusterTimeUs(getClusterTimeUs());
        }
        return response.build();
    }

    private long getClusterTimeUs() {
        return getMonotonicUs() + offsetUs;
    }

    private long getSystemTimeUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, systemClock.instant());
    }

    private long getMonotonicUs() {
        return TimeUnit.NANOSECONDS.toMicros(monotonicNanos.getAsLong());
    }
}
