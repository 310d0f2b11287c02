package org.mailrewind.shard.filter;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.ScriptDifference;
import org.mailrewind.sieve.ScriptSpecializer;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.TestResults;

/** One thread's use of a repair's compiled filter, and of its detectors and residuals for the recorded filter versions. */
public final class ReplayFilter implements AutoCloseable {
    /** A script, with all {@code fields} that it reads of a header block, or null if it needs the whole block */
    public record Program(SieveScript script, @Nullable FieldSet fields) {
        static Program create(SieveScript script) {
            List<String> names = script.findHeaderNames();
            return new Program(script, names == null ? null : new FieldSet(names));
        }
    }

    /** A repair's filter on one shard. It holds nothing compiled. Thread-safe. */
    public static final class Handle {
        private final String source;
        private final FilterCache.Handle<SieveScript> script = new FilterCache.Handle<>();
        private final FilterCache.Handle<ReplayShortcuts> shortcuts = new FilterCache.Handle<>();

        /** The shortcuts depend on the shard's filter versions, so no other handle shares them. */
        private final Object shortcutsKey = new Object();

        public Handle(String source) {
            this.source = source;
        }

        /** Throws as {@link FilterEvaluator#acquireScript} does. */
        public ReplayFilter acquireFilter() {
            FilterCache.Lease<SieveScript> lease = script.acquireProgram(() -> FilterEvaluator.acquireScript(source));
            try {
                return new ReplayFilter(
                        source,
                        lease,
                        shortcuts.acquireProgram(() -> FilterCache.PROCESS.acquireProgram(
                                shortcutsKey,
                                FilterCache.Origin.OPERATOR,
                                memory -> new ReplayShortcuts(source, lease.get(), memory))));
            } catch (RuntimeException e) {
                lease.close();
                throw e;
            }
        }
    }

    private final String source;
    private final FilterCache.Lease<SieveScript> scriptLease;
    private final FilterCache.Lease<ReplayShortcuts> shortcutsLease;
    private final ReplayShortcuts shortcuts;
    private final Program program;

    private ReplayFilter(
            String source,
            FilterCache.Lease<SieveScript> scriptLease,
            FilterCache.Lease<ReplayShortcuts> shortcutsLease) {
        this.source = source;
        this.scriptLease = scriptLease;
        this.shortcutsLease = shortcutsLease;
        shortcuts = shortcutsLease.get();
        program = new Program(scriptLease.get(), shortcuts.getFields());
    }

    public String getSource() {
        return source;
    }

    public Program getProgram() {
        return program;
    }

    /** Returns {@link ScriptDifference#compileDetector} for a recorded version and this filter. */
    public @Nullable Program findDetector(long recordedVersion, LongFunction<String> readSource) {
        return shortcuts.findDetector(recordedVersion, readSource);
    }

    /** Returns what remains of this filter for an email with {@code results}, or null. See {@link ScriptSpecializer}. */
    public @Nullable Program findResidual(TestResults results, LongFunction<String> readSource) {
        return shortcuts.findResidual(results, readSource);
    }

    @Override
    public void close() {
        scriptLease.close();
        shortcutsLease.close();
    }
}
