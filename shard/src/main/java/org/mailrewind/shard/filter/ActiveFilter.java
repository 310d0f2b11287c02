package org.mailrewind.shard.filter;

import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;

/** A shard's active filter. The first delivery compiles it, so the apply thread and the followers never do. */
public final class ActiveFilter {
    private final long version;
    private final String source;
    private final BodyTestCache bodyTests = new BodyTestCache();
    private final FilterCache.Handle<SieveScript> script = new FilterCache.Handle<>();

    public ActiveFilter(long version, String source) {
        this.version = version;
        this.source = source;
    }

    public long getVersion() {
        return version;
    }

    public BodyTestCache getBodyTests() {
        return bodyTests;
    }

    /** See {@link FilterEvaluator#acquireScript}. */
    public FilterCache.Lease<SieveScript> acquireScript() {
        return script.acquireProgram(() -> FilterEvaluator.acquireScript(source));
    }
}
