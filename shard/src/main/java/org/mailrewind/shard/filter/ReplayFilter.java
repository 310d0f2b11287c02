package org.mailrewind.shard.filter;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.HeaderTests;
import org.mailrewind.sieve.ScriptDifference;
import org.mailrewind.sieve.ScriptSpecializer;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.TestResults;

/** One thread's use of a repair's compiled filter, and of its detectors and residuals for the recorded filter versions. */
public final class ReplayFilter implements AutoCloseable {
    /**
     * A compiled script.
     *
     * @param fields all that {@code script} reads of a header block, or null if it needs the whole block
     * @param constantVerdict that of every email, or null if the script must run
     */
    public record Program(
            SieveScript script,
            @Nullable FieldSet fields,
            @Nullable Verdict constantVerdict) {
        public Program(SieveScript script, @Nullable FieldSet fields) {
            this(script, fields, null);
        }

        static Program createResidual(SieveScript script) {
            if (!script.isUnconditional()) {
                return create(script);
            }
            ByteBuffer empty = ByteBuffer.allocate(0);
            SieveInput input = new SieveInput("", "", 0, empty, () -> empty, _ -> false);
            return new Program(
                    script,
                    null,
                    FilterEvaluator.toVerdict(
                            script.withVersion(HeaderTests.VERSION).evaluate(input)));
        }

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
