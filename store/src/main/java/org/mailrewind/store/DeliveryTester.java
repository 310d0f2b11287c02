package org.mailrewind.store;

import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.sieve.HeaderTests;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.store.segment.TestResults;

/** Runs the header tests of each delivery's recorded filter version, for a replay segment. One thread uses an instance. */
final class DeliveryTester {
    /** Further versions within one segment get no results, because each compiled script can be large. */
    private static final int MAX_VERSION_COUNT = 8;

    private record CompiledTests(String source, @Nullable HeaderTests tests) {}

    /** A node's replicas nearly always need the active filter, every few seconds. */
    private static volatile SoftReference<@Nullable CompiledTests> lastCompiled = new SoftReference<>(null);

    private final ShardReader shard;
    private final Map<Long, CompiledTests> testsByVersion = new HashMap<>();

    DeliveryTester(ShardReader shard) {
        this.shard = shard;
    }

    @Nullable
    TestResults computeResults(DeliveryOutline delivery, byte[] header) {
        long version = delivery.getFilterVersion();
        if (testsByVersion.size() == MAX_VERSION_COUNT && !testsByVersion.containsKey(version)) {
            return null;
        }
        HeaderTests tests =
                testsByVersion.computeIfAbsent(version, this::compileTests).tests();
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

    private CompiledTests compileTests(long version) {
        String source = shard.getFilterSource(version);
        CompiledTests compiled = lastCompiled.get();
        if (compiled == null || !compiled.source().equals(source)) {
            compiled = new CompiledTests(source, HeaderTests.compile(source));
            lastCompiled = new SoftReference<>(compiled);
        }
        return compiled;
    }
}
