package org.mailrewind.shard.filter;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.ScriptDifference;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.segment.FieldSet;

/** A repair's compiled filter, and its detectors for the filter versions that deliveries have recorded. Thread-safe. */
public final class ReplayFilter {
    /** Bounds the memory of a window with very many filter versions, whose further ones get no detector. */
    private static final int MAX_DETECTOR_COUNT = 16;

    /** A script, with all {@code fields} that it reads of a header block, or null if it needs the whole block */
    public record Program(SieveScript script, @Nullable FieldSet fields) {}

    private final String source;
    private final Program program;
    private final Map<Long, Optional<Program>> detectorsByVersion = new ConcurrentHashMap<>();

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
}
