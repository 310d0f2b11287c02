package org.mailrewind.shard.filter;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.filter.ReplayFilter.Program;
import org.mailrewind.sieve.ScriptDifference;
import org.mailrewind.sieve.ScriptSpecializer;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.TestResults;

/** The detectors and residuals of a {@link ReplayFilter}. They only save time, so one that lacks memory is omitted. Thread-safe. */
final class ReplayShortcuts {
    /** Bounds the work for a window with very many filter versions, whose further ones get no detector. */
    private static final int MAX_DETECTOR_COUNT = 16;

    /** Likewise for very many combinations of test results. */
    private static final int MAX_RESULT_COUNT = 16_384;

    private static final int RESULT_SIZE_BYTES = 160;

    /** The residuals together take about as much memory as one script of the largest size. */
    private static final int MAX_RESIDUAL_CHARACTERS = SieveScript.MAX_SOURCE_BYTES;

    private final String source;
    private final boolean readsBody;
    private final @Nullable FieldSet fields;
    private final LongConsumer memory;

    // Written under this object's monitor.
    private final Map<Long, Optional<Program>> detectorsByVersion = new ConcurrentHashMap<>();
    private final Map<TestResults, Optional<Program>> residualsByResults = new ConcurrentHashMap<>();

    // Guarded by this.
    private final Map<Long, Optional<ScriptSpecializer>> specializersByVersion = new HashMap<>();
    private final Map<String, Optional<Program>> residualsBySource = new HashMap<>();
    private int residualCharacterCount;
    private long sizeBytes;

    /** @param memory gets each allocation, also those of later calls */
    ReplayShortcuts(String source, SieveScript script, LongConsumer memory) {
        memory.accept((long) Character.BYTES * source.length());
        this.source = source;
        this.memory = memory;
        readsBody = script.readsBody();
        fields = Program.create(script).fields();
    }

    /** Returns {@link Program#fields} of the whole script. */
    @Nullable
    FieldSet getFields() {
        return fields;
    }

    @Nullable
    Program findDetector(long recordedVersion, LongFunction<String> readSource) {
        Optional<Program> detector = detectorsByVersion.get(recordedVersion);
        if (detector == null && detectorsByVersion.size() < MAX_DETECTOR_COUNT) {
            detector = addShortcut(
                    detectorsByVersion,
                    recordedVersion,
                    () -> Optional.ofNullable(ScriptDifference.compileDetector(
                                    readSource.apply(recordedVersion), source, readsBody, this::addMemory))
                            .map(Program::create));
        }
        return detector == null ? null : detector.orElse(null);
    }

    @Nullable
    Program findResidual(TestResults results, LongFunction<String> readSource) {
        Optional<Program> residual = residualsByResults.get(results);
        if (residual == null && residualsByResults.size() < MAX_RESULT_COUNT) {
            residual = addShortcut(residualsByResults, results, () -> createResidual(results, readSource));
        }
        return residual == null ? null : residual.orElse(null);
    }

    private synchronized <K> Optional<Program> addShortcut(
            Map<K, Optional<Program>> shortcuts, K key, Supplier<Optional<Program>> compiler) {
        return shortcuts.computeIfAbsent(key, _ -> {
            try {
                addMemory(RESULT_SIZE_BYTES);
                return compiler.get();
            } catch (OverloadedException | MemoryMeter.LimitExceededException _) {
                return Optional.empty();
            }
        });
    }

    private void addMemory(long extraBytes) {
        if (sizeBytes + extraBytes > SieveScript.MAX_COMPILED_BYTES) {
            throw new MemoryMeter.LimitExceededException(SieveScript.MAX_COMPILED_BYTES);
        }
        memory.accept(extraBytes);
        sizeBytes += extraBytes;
    }

    private Optional<Program> createResidual(TestResults results, LongFunction<String> readSource) {
        long version = results.filterVersion();
        if (specializersByVersion.size() == MAX_DETECTOR_COUNT && !specializersByVersion.containsKey(version)) {
            return Optional.empty();
        }
        return specializersByVersion
                .computeIfAbsent(version, _ -> {
                    addMemory(SieveScript.estimateSyntaxBytes(source));
                    return Optional.ofNullable(ScriptSpecializer.create(readSource.apply(version), source));
                })
                .flatMap(specializer -> compileResidual(specializer.buildResidual(results.bits())));
    }

    private Optional<Program> compileResidual(String residualSource) {
        if (!residualsBySource.containsKey(residualSource)
                && residualCharacterCount + residualSource.length() <= MAX_RESIDUAL_CHARACTERS) {
            residualCharacterCount += residualSource.length();
            try {
                residualsBySource.put(
                        residualSource,
                        Optional.of(Program.createResidual(SieveScript.compile(residualSource, this::addMemory))));
            } catch (SieveSyntaxException _) {
                // Its spelling can take more bytes than that of the filter.
                residualsBySource.put(residualSource, Optional.empty());
            }
        }
        return residualsBySource.getOrDefault(residualSource, Optional.empty());
    }
}
