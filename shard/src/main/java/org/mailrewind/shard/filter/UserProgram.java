package org.mailrewind.shard.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.ScriptResult;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** A user's active script with the scripts that it includes, compiled and leased from the {@link FilterCache} until {@link #close}. */
public final class UserProgram implements AutoCloseable {
    private record Key(String source) {}

    private final FeatureLevel level;

    /** An empty value stands for a source that does not compile. */
    private final List<FilterCache.Lease<Optional<UserScript>>> leases = new ArrayList<>(1);

    private final @Nullable UserScript mainScript;
    private final Map<String, UserScript> includedScripts = new HashMap<>(0);

    /** @param scripts resolves {@code include} */
    private UserProgram(String source, ScriptSet scripts, ScriptTable table, FeatureLevel level) {
        this.level = level;
        try {
            mainScript = findCompiled(source);
            if (mainScript != null) {
                addIncludedScripts(mainScript, scripts, table);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Returns the program of {@code source}, which can include {@code scripts}. Throws as {@link FilterCache#acquireProgram} does.
     *
     * @param level the shard's level at the delivery, which selects the limits and the semantics of the run
     */
    public static UserProgram loadSource(String source, ScriptSet scripts, ScriptTable table, FeatureLevel level) {
        return new UserProgram(source, scripts, table, level);
    }

    /** Like {@link #loadSource}. Returns null if none of {@code scripts} is active. */
    public static @Nullable UserProgram loadActive(ScriptSet scripts, ScriptTable table, FeatureLevel level) {
        ScriptEntry active = ScriptSets.findScript(scripts, scripts.getActiveName());
        return active == null ? null : new UserProgram(table.readSource(active.getVersion()), scripts, table, level);
    }

    /** Returns the program of the live timeline, or null if there is none. */
    public static @Nullable UserProgram loadCurrent(@Nullable StoredMailbox mailbox) {
        if (mailbox == null) {
            return null;
        }
        ScriptTable table = new ScriptTable(mailbox);
        return loadActive(table.readCurrentSet(), table, mailbox.getShard().getFeatureLevel());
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

    /** The targets of a result with an error have no meaning. */
    ScriptResult evaluate(SieveInput input, long timeMs, MemoryBudget.Reservation memory) {
        if (mainScript == null) {
            return new ScriptResult(List.of(), List.of(), "the script does not compile");
        }
        try {
            return mainScript.evaluate(
                    input,
                    new UserScript.Context(timeMs, DecodingVersion.RELEASE_0_4, includedScripts::get),
                    new MemoryMeter(memory));
        } catch (MemoryMeter.LimitExceededException e) {
            return new ScriptResult(List.of(), List.of(), String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void close() {
        leases.forEach(FilterCache.Lease::close);
    }

    private boolean hasScript(Predicate<UserScript> predicate) {
        return mainScript != null
                && (predicate.test(mainScript)
                        || includedScripts.values().stream().anyMatch(predicate));
    }

    private void addIncludedScripts(UserScript script, ScriptSet scripts, ScriptTable table) {
        for (String name : script.getIncludedNames()) {
            ScriptEntry entry = includedScripts.containsKey(name) ? null : ScriptSets.findScript(scripts, name);
            UserScript included = entry == null ? null : findCompiled(table.readSource(entry.getVersion()));
            if (included != null) {
                includedScripts.put(name, included);
                addIncludedScripts(included, scripts, table);
            }
        }
    }

    private @Nullable UserScript findCompiled(String source) {
        leases.add(FilterCache.PROCESS.acquireProgram(
                new Key(source), FilterCache.Origin.USER, memory -> compileScript(source, memory)));
        return leases.getLast().get().orElse(null);
    }

    private static Optional<UserScript> compileScript(String source, LongConsumer memory) {
        try {
            return Optional.of(UserScript.compileNew(source, true, memory));
        } catch (SieveSyntaxException _) {
            return Optional.empty();
        }
    }
}
