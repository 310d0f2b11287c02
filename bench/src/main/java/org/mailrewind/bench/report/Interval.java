package org.mailrewind.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

/** The commands that were due in 100 ms, or the sum of several such intervals. Thread-safe. */
public final class Interval {
    static final long LENGTH_MILLIS = 100;

    private static final int SIGNIFICANT_DIGITS = 2;

    /** The JSON form, with a compressed HdrHistogram in base64. */
    record Encoded(String latencyMicros, long deliveries, long maxWriteMicros, long refused, long disconnects) {}

    private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
    private long deliveryCount;
    private long maxWriteMicros;
    private long refusedCount;
    private long disconnectCount;

    static long roundDown(long epochMillis) {
        return epochMillis - epochMillis % LENGTH_MILLIS;
    }

    public static Interval sum(Collection<Interval> intervals) {
        Interval total = new Interval();
        intervals.forEach(total::add);
        return total;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Interval decode(Encoded encoded) throws DataFormatException {
        Interval interval = new Interval();
        ByteBuffer histogram = ByteBuffer.wrap(Base64.getDecoder().decode(encoded.latencyMicros));
        interval.latencyMicros.add(Histogram.decodeFromCompressedByteBuffer(histogram, 0));
        interval.deliveryCount = encoded.deliveries;
        interval.maxWriteMicros = encoded.maxWriteMicros;
        interval.refusedCount = encoded.refused;
        interval.disconnectCount = encoded.disconnects;
        return interval;
    }

    @JsonValue
    synchronized Encoded encode() {
        ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        String histogram = Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
        return new Encoded(histogram, deliveryCount, maxWriteMicros, refusedCount, disconnectCount);
    }

    synchronized void recordCommand(CommandType type, long micros) {
        latencyMicros.recordValue(Math.max(0, micros));
        deliveryCount += type == CommandType.DELIVERY ? 1 : 0;
        maxWriteMicros = Math.max(maxWriteMicros, type == CommandType.READ ? 0 : micros);
    }

    synchronized void recordFailure(boolean refused) {
        refusedCount += refused ? 1 : 0;
        disconnectCount += refused ? 0 : 1;
    }

    /** Summarizes these commands, which were due during {@code seconds}. */
    public synchronized LatencySummary summarize(double seconds) {
        long commandCount = latencyMicros.getTotalCount();
        return new LatencySummary(
                Math.round((commandCount - deliveryCount) / seconds),
                Math.round(deliveryCount / seconds),
                latencyMicros.getValueAtPercentile(50) / 1000.0,
                latencyMicros.getValueAtPercentile(99) / 1000.0,
                latencyMicros.getValueAtPercentile(99.9) / 1000.0,
                latencyMicros.getMaxValue() / 1000.0,
                maxWriteMicros / 1000.0,
                refusedCount,
                disconnectCount);
    }

    /** Nothing records into {@code other} any more. */
    synchronized void add(Interval other) {
        latencyMicros.add(other.latencyMicros);
        deliveryCount += other.deliveryCount;
        maxWriteMicros = Math.max(maxWriteMicros, other.maxWriteMicros);
        refusedCount += other.refusedCount;
        disconnectCount += other.disconnectCount;
    }
}
