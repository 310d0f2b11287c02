package org.mailrewind.shard.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.ProgramLimits;
import org.mailrewind.sieve.ScriptResult;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.segment.FieldSet;

/** A user's active script with the scripts that it includes, compiled and leased from the {@link FilterCache} until {@link #close}. */
public final class UserProgram implements AutoCloseable {
    /** Below feature level 5 the scripts' total has no fixed limit. The other half of the cache is for site filters. */
    private static final long MAX_LEGACY_BYTES =
            Math.max(SieveScript.MAX_COMPILED_BYTES, FilterCache.PROCESS.getMaxSizeBytes() / 2);

    private record Key(String source, boolean hasLevel5) {}

    /** @param error the reason why {@code script} is null */
    private record Compilation(@Nullable UserScript script, String error) {}

    private final String name;
    private final FeatureLevel level;
    private final boolean hasLevel5;
    private final LongConsumer steps;
    private final ProgramLimits limits;
    private final List<FilterCache.Lease<Compilation>> leases = new ArrayList<>(1);
    private final Map<String, UserScript> includedScripts = new HashMap<>(0);
    private final Compilation main;

    /** @param scripts resolves {@code include} */
    private UserProgram(
            String name, String source, ScriptSet scripts, ScriptTable table, FeatureLevel level, LongConsumer steps) {
        this.name = name;
        this.level = level;
        this.steps = steps;
        hasLevel5 = level.isAtLeast(FeatureLevel.RELEASE_0_5);
        limits = hasLevel5 ? new ProgramLimits() : new ProgramLimits(MAX_LEGACY_BYTES, Long.MAX_VALUE);
        main = loadScripts(source, scripts, table);
    }

    /**
     * Returns the program of {@code source}, which can include {@code scripts}. Throws as {@link FilterCache#acquireProgram} does.
     *
     * @param level the shard's level at the delivery, which selects the limits and the semantics of the run
     * @param steps gets the steps of loading and running it, and may throw
     */
    public static UserProgram loadSource(
            String source, ScriptSet scripts, ScriptTable table, FeatureLevel level, LongConsumer steps) {
        return new UserProgram("", source, scripts, table, level, steps);
    }

    /** Like {@link #loadSource}. Returns null if none of {@code scripts} is active. */
    public static @Nullable UserProgram loadActive(
            ScriptSet scripts, ScriptTable table, FeatureLevel level, LongConsumer steps) {
        ScriptEntry active = ScriptSets.findScript(scripts, scripts.getActiveName());
        return active == null
                ? null
                : new UserProgram(active.getName(), readSource(table, active, steps), scripts, table, level, steps);
    }

    private static String readSource(ScriptTable table, ScriptEntry entry, LongConsumer steps) {
        steps.accept(entry.getSizeBytes() / Long.BYTES);
        return table.readSource(entry.getVersion());
    }

    public FeatureLevel getLevel() {
        return level;
    }

    public boolean readsBody() {
        return hasScript(UserScript::readsBody);
    }

    public boolean readsMailbox() {
        return hasScript(script -> script.readsFolders() || script.tracksDuplicates());
    }

    public boolean mayReadTime() {
        return hasScript(UserScript::mayReadTime);
    }

    /** Returns whether a test or an action may read the values of the header fields named {@code name}. */
    public boolean mayReadField(String name) {
        return hasScript(
                script -> script.mayReadField(name) || (script.sendsMail() && OutgoingPolicy.mayReadField(name)));
    }

    /** Returns the limits of all {@code size} tests, in ascending order. */
    public LongStream streamTestedSizes() {
        return Stream.concat(Stream.ofNullable(main.script()), includedScripts.values().stream())
                .flatMapToLong(UserScript::streamTestedSizes)
                .sorted();
    }

    /** Returns all that a run and its actions read of an email, or null if that can be more than named header fields. */
    public @Nullable FieldSet findFields() {
        UserScript script = main.script();
        List<String> names = script == null
                        || script.readsBody()
                        || script.sendsMail()
                        || !script.getIncludedNames().isEmpty()
                ? null
                : script.findHeaderNames();
        return names == null ? null : new FieldSet(names);
    }

    /** The targets of a result with an error have no meaning. */
    ScriptResult evaluate(SieveInput input, long timeMs, int omittedHeaderBytes, MemoryBudget.Reservation memory) {
        if (main.script() == null) {
            return new ScriptResult(List.of(), List.of(), main.error());
        }
        try {
            return main.script()
                    .evaluate(
                            input,
                            new UserScript.Context(
                                    timeMs,
                                    DecodingVersion.RELEASE_0_4,
                                    level,
                                    name,
                                    includedScripts::get,
                                    omittedHeaderBytes),
                            new MemoryMeter(memory),
                            steps);
        } catch (MemoryMeter.LimitExceededException e) {
            // From level 5 the run has a fixed limit, so this heap is too small, and another node's verdict would
            // differ.
            if (hasLevel5) {
                throw e;
            }
            return new ScriptResult(List.of(), List.of(), String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void close() {
        leases.forEach(FilterCache.Lease::close);
    }

    private boolean hasScript(Predicate<UserScript> predicate) {
        return main.script() != null
                && (predicate.test(main.script())
                        || includedScripts.values().stream().anyMatch(predicate));
    }

    /** Holds no lease unless the program can run. */
    private Compilation loadScripts(String source, ScriptSet scripts, ScriptTable table) {
        Compilation result = null;
        try {
            result = loadClosure(name, source, scripts, table);
            return result;
        } catch (ProgramLimits.ExceededException e) {
            if (!hasLevel5) {
                throw new MemoryMeter.LimitExceededException(MAX_LEGACY_BYTES);
            }
            return new Compilation(null, String.valueOf(e.getMessage()));
        } finally {
            if (result == null || result.script() == null) {
                includedScripts.clear();
                close();
            }
        }
    }

    /** Below feature level 5, an included script that does not compile counts as missing. */
    private Compilation loadClosure(String scriptName, String source, ScriptSet scripts, ScriptTable table) {
        leases.add(FilterCache.PROCESS.acquireProgram(
                new Key(source, hasLevel5), FilterCache.Origin.USER, memory -> compileScript(source, memory)));
        Compilation compilation = leases.getLast().get();
        if (compilation.script() == null) {
            return compilation;
        }
        limits.addScript(compilation.script());
        if (!scriptName.isEmpty()) {
            includedScripts.put(scriptName, compilation.script());
        }
        for (String includedName : compilation.script().getIncludedNames()) {
            ScriptEntry entry =
                    includedScripts.containsKey(includedName) ? null : ScriptSets.findScript(scripts, includedName);
            Compilation included =
                    entry == null ? null : loadClosure(includedName, readSource(table, entry, steps), scripts, table);
            if (hasLevel5 && included != null && included.script() == null) {
                return included;
            }
        }
        return compilation;
    }

    private Compilation compileScript(String source, LongConsumer memory) {
        long[] sizeBytes = {0};
        LongConsumer limitedMemory = extraBytes -> {
            limits.checkSize(sizeBytes[0] + extraBytes);
            memory.accept(extraBytes);
            sizeBytes[0] += extraBytes;
        };
        try {
            return new Compilation(UserScript.compileStored(source, level, limitedMemory, steps), "");
        } catch (SieveSyntaxException e) {
            // Only the cache's key remains.
            memory.accept((long) Character.BYTES * source.length() - sizeBytes[0]);
            return new Compilation(null, "a script does not compile: " + e.getMessage());
        }
    }
}
