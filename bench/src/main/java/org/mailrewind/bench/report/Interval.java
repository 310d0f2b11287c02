package org.mailrewind.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

/** The commands that were due in 100 ms, or the sum of several such intervals. Thread-safe. */
public final class Interval {
    static final long LENGTH_MILLIS = 100;

    private static final int SIGNIFICANT_DIGITS = 2;

    /** The JSON form, with compressed HdrHistograms in base64. */
    record Encoded(Map<CommandType, String> latencyMicros, long maxWriteMicros, long refused, long disconnects) {}

    private final Map<CommandType, Histogram> latencyMicros = new EnumMap<>(CommandType.class);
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
        for (Map.Entry<CommandType, String> entry : encoded.latencyMicros.entrySet()) {
            ByteBuffer histogram = ByteBuffer.wrap(Base64.getDecoder().decode(entry.getValue()));
            interval.getHistogram(entry.getKey()).add(Histogram.decodeFromCompressedByteBuffer(histogram, 0));
        }
        interval.maxWriteMicros = encoded.maxWriteMicros;
        interval.refusedCount = encoded.refused;
        interval.disconnectCount = encoded.disconnects;
        return interval;
    }

    @JsonValue
    synchronized Encoded encode() {
        Map<CommandType, String> histograms = new EnumMap<>(CommandType.class);
        latencyMicros.forEach((type, histogram) -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            histograms.put(type, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
        });
        return new Encoded(histograms, maxWriteMicros, refusedCount, disconnectCount);
    }

    synchronized void recordCommand(CommandType type, long micros) {
        getHistogram(type).recordValue(Math.max(0, micros));
        maxWriteMicros = Math.max(maxWriteMicros, type == CommandType.READ ? 0 : micros);
    }

    synchronized void recordFailure(boolean refused) {
        refusedCount += refused ? 1 : 0;
        disconnectCount += refused ? 0 : 1;
    }

    /** Summarizes these commands, which were due during {@code seconds}. */
    public synchronized LatencySummary summarize(double seconds) {
        Histogram combined = new Histogram(SIGNIFICANT_DIGITS);
        latencyMicros.values().forEach(combined::add);
        Percentiles all = Percentiles.of(combined);
        Percentiles delivery = Percentiles.of(getHistogram(CommandType.DELIVERY));
        return new LatencySummary(
                Math.round((all.count() - delivery.count()) / seconds),
                Math.round(delivery.count() / seconds),
                all.p50Ms(),
                all.p99Ms(),
                all.p999Ms(),
                all.maxMs(),
                maxWriteMicros / 1000.0,
                refusedCount,
                disconnectCount,
                delivery,
                Percentiles.of(getHistogram(CommandType.READ)),
                Percentiles.of(getHistogram(CommandType.WRITE)));
    }

    /** Nothing records into {@code other} any more. */
    synchronized void add(Interval other) {
        other.latencyMicros.forEach((type, histogram) -> getHistogram(type).add(histogram));
        maxWriteMicros = Math.max(maxWriteMicros, other.maxWriteMicros);
        refusedCount += other.refusedCount;
        disconnectCount += other.disconnectCount;
    }

    private Histogram getHistogram(CommandType type) {
        return latencyMicros.computeIfAbsent(type, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }
}
