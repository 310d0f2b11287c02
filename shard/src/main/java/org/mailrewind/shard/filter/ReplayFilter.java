package org.mailrewind.shard.filter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.ScriptDifference;
import org.mailrewind.sieve.ScriptSpecializer;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.TestResults;

/** A repair's compiled filter, and its detectors and residuals for the filter versions that deliveries have recorded. Thread-safe. */
public final class ReplayFilter {
    /** Bounds the memory of a window with very many filter versions, whose further ones get no detector. */
    private static final int MAX_DETECTOR_COUNT = 16;

    /** Likewise for very many combinations of test results. */
    private static final int MAX_RESULT_COUNT = 16_384;

    /** The residuals together take about as much memory as one script of the largest size. */
    private static final int MAX_RESIDUAL_CHARACTERS = SieveScript.MAX_SOURCE_BYTES;

    /** A script, with all {@code fields} that it reads of a header block, or null if it needs the whole block */
    public record Program(SieveScript script, @Nullable FieldSet fields) {}

    private final String source;
    private final Program program;
    private final Map<Long, Optional<Program>> detectorsByVersion = new ConcurrentHashMap<>();

    private final Map<TestResults, Optional<Program>> residualsByResults = new ConcurrentHashMap<>();

    // Guarded by this.
    private final Map<Long, Optional<ScriptSpecializer>> specializersByVersion = new HashMap<>();
    private final Map<String, Optional<Program>> residualsBySource = new HashMap<>();
    private int residualCharacterCount;

    public ReplayFilter(String source) {
        this.source = source;
        program = createProgram(FilterEvaluator.compile(source));
    }

    private static Program createProgram(SieveScript script) {
        List<String> names = script.findHeaderNames();
        return new Program(script, names == null ? null : new FieldSet(names));
    }

    public String getSource() {
        return source;
    }

    public Program getProgram() {
        return program;
    }

    /** Returns {@link ScriptDifference#compileDetector} for a recorded version and this filter. */
    public @Nullable Program findDetector(long recordedVersion, LongFunction<String> readSource) {
        Optional<Program> detector = detectorsByVersion.get(recordedVersion);
        if (detector == null && detectorsByVersion.size() < MAX_DETECTOR_COUNT) {
            detector = detectorsByVersion.computeIfAbsent(
                    recordedVersion,
                    version -> Optional.ofNullable(ScriptDifference.compileDetector(readSource.apply(version), source))
                            .map(ReplayFilter::createProgram));
        }
        return detector == null ? null : detector.orElse(null);
    }

    /** Returns what remains of this filter for an email with {@code results}, or null. See {@link ScriptSpecializer}. */
    public @Nullable Program findResidual(TestResults results, LongFunction<String> readSource) {
        Optional<Program> residual = residualsByResults.get(results);
        if (residual == null && residualsByResults.size() < MAX_RESULT_COUNT) {
            residual = createResidual(results, readSource);
            residualsByResults.put(results, residual);
        }
        return residual == null ? null : residual.orElse(null);
    }

    private synchronized Optional<Program> createResidual(TestResults results, LongFunction<String> readSource) {
        long version = results.filterVersion();
        if (specializersByVersion.size() == MAX_DETECTOR_COUNT && !specializersByVersion.containsKey(version)) {
            return Optional.empty();
        }
        return specializersByVersion
                .computeIfAbsent(
                        version, _ -> Optional.ofNullable(ScriptSpecializer.create(readSource.apply(version), source)))
                .flatMap(specializer -> compileResidual(specializer.buildResidual(results.bits())));
    }

    private Optional<Program> compileResidual(String residualSource) {
        if (!residualsBySource.containsKey(residualSource)
                && residualCharacterCount + residualSource.length() <= MAX_RESIDUAL_CHARACTERS) {
            residualCharacterCount += residualSource.length();
            try {
                residualsBySource.put(residualSource, Optional.of(createProgram(SieveScript.compile(residualSource))));
            } catch (SieveSyntaxException _) {
                // Its spelling can take more bytes than that of the filter.
                residualsBySource.put(residualSource, Optional.empty());
            }
        }
        return residualsBySource.getOrDefault(residualSource, Optional.empty());
    }
}
