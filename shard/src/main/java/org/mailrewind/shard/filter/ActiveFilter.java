package org.mailrewind.shard.filter;

import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.SieveScript;

/** A shard's active filter. The first delivery compiles it, so the apply thread and the followers never do. */
public final class ActiveFilter {
    private final long version;
    private final String source;
    private final BodyTestCache bodyTests = new BodyTestCache();
    private volatile @Nullable SieveScript script;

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

    /** Two threads may both compile it, which is harmless. */
    public SieveScript getScript() {
        SieveScript compiled = script;
        if (compiled == null) {
            compiled = FilterEvaluator.compile(source);
            script = compiled;
        }
        return compiled;
    }
}
