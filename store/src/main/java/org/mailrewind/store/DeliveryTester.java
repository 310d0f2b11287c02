package org.mailrewind.store;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.HeaderTests;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.store.segment.TestResults;

/** Runs the header tests of each delivery's recorded filter version, for a replay segment. One thread uses an instance. */
final class DeliveryTester implements AutoCloseable {
    /** Further versions within one segment get no results, because each may have to be compiled again. */
    private static final int MAX_VERSION_COUNT = 8;

    private record Key(String source) {}

    private final ShardReader shard;
    private final Map<Long, FilterCache.Handle<Optional<HeaderTests>>> testsByVersion = new HashMap<>();
    private long leasedVersion;
    private FilterCache.@Nullable Lease<Optional<HeaderTests>> lease;

    DeliveryTester(ShardReader shard) {
        this.shard = shard;
    }

    @Nullable
    TestResults computeResults(DeliveryOutline delivery, byte[] header) {
        long version = delivery.getFilterVersion();
        if (testsByVersion.size() == MAX_VERSION_COUNT && !testsByVersion.containsKey(version)) {
            return null;
        }
        if (lease == null || leasedVersion != version) {
            close();
            lease = testsByVersion
                    .computeIfAbsent(version, _ -> new FilterCache.Handle<>())
                    .acquireProgram(() -> acquireTests(shard.getFilterSource(version)));
            leasedVersion = version;
        }
        HeaderTests tests = lease.get().orElse(null);
        if (tests == null) {
            return null;
        }
        Envelope envelope = delivery.parseEnvelope();
        SieveInput input = new SieveInput(
                envelope.getSender(),
                envelope.getRecipient(),
                delivery.getSizeBytes(),
                ByteBuffer.wrap(header),
                () -> {
                    throw new IllegalStateException("a header test has read a body");
                },
                _ -> false);
        return new TestResults(version, tests.computeResults(input));
    }

    private static FilterCache.Lease<Optional<HeaderTests>> acquireTests(String source) {
        return FilterCache.PROCESS.acquireProgram(new Key(source), FilterCache.Origin.OPERATOR, memory -> {
            memory.accept((long) Character.BYTES * source.length());
            return Optional.ofNullable(HeaderTests.compile(source, memory));
        });
    }

    @Override
    public void close() {
        if (lease != null) {
            lease.close();
            lease = null;
        }
    }
}
