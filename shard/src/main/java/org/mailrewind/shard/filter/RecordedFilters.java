package org.mailrewind.shard.filter;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.ShardReader;

/** Finds the filter versions that one shard has activated. It holds neither their sources nor their programs. Thread-safe. */
public final class RecordedFilters {
    /** What a replay needs to know of a version that it does not run. */
    public record Properties(boolean readsMailbox, boolean mayReadSpamScore) {}

    private final Map<Long, FilterCache.Handle<SieveScript>> handlesByVersion = new ConcurrentHashMap<>();
    private final Map<Long, Properties> propertiesByVersion = new ConcurrentHashMap<>();

    /** See {@link FilterEvaluator#acquireScript}. */
    public FilterCache.Lease<SieveScript> acquireScript(ShardReader reader, long version) {
        return handlesByVersion
                .computeIfAbsent(version, _ -> new FilterCache.Handle<>())
                .acquireProgram(() -> FilterEvaluator.acquireScript(reader.getFilterSource(version)));
    }

    public Properties getProperties(ShardReader reader, long version) {
        Properties properties = propertiesByVersion.get(version);
        if (properties == null) {
            try (FilterCache.Lease<SieveScript> script = acquireScript(reader, version)) {
                properties =
                        new Properties(script.get().readsMailbox(), script.get().mayReadSpamScore());
            }
            propertiesByVersion.put(version, properties);
        }
        return properties;
    }
}
