package org.mailrewind.shard;

import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.machine.FilterEvaluator;
import org.mailrewind.sieve.SieveScript;

/** A shard's active filter. The first delivery compiles it, so the apply thread and the followers never do. */
final class ActiveFilter {
    private final long version;
    private final String source;
    private final BodyTestCache bodyTests = new BodyTestCache();
    private volatile @Nullable SieveScript script;

    ActiveFilter(long version, String source) {
        this.version = version;
        this.source = source;
    }

    long getVersion() {
        return version;
    }

    BodyTestCache getBodyTests() {
        return bodyTests;
    }

    /** Two threads may both compile it, which is harmless. */
    SieveScript getScript() {
        SieveScript compiled = script;
        if (compiled == null) {
            compiled = FilterEvaluator.compile(source);
            script = compiled;
        }
        return compiled;
    }
}
