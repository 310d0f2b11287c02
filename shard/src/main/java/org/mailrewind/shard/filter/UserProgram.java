package org.mailrewind.shard.filter;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.sieve.ScriptResult;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** A user's active script with the scripts that it includes, all compiled. Immutable. */
public final class UserProgram {
    /** The share of the heap that holds compiled scripts, for all shards of the process. */
    private static final long CACHE_CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** An empty value stands for a source that does not compile. */
    private static final LoadingCache<String, Optional<UserScript>> SCRIPTS_BY_SOURCE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_CAPACITY_BYTES)
            .weigher(UserProgram::estimateSizeBytes)
            .build(UserProgram::compileScript);

    private final @Nullable UserScript mainScript;
    private final Map<String, UserScript> includedScripts = new HashMap<>(0);

    /** @param scripts resolves {@code include} */
    private UserProgram(String source, ScriptSet scripts, ScriptTable table) {
        mainScript = findCompiled(source);
        if (mainScript != null) {
            addIncludedScripts(mainScript, scripts, table);
        }
    }

    /** Returns the program of {@code source}, which can include {@code scripts}. */
    public static UserProgram loadSource(String source, ScriptSet scripts, ScriptTable table) {
        return new UserProgram(source, scripts, table);
    }

    /** Returns null if none of {@code scripts} is active. */
    public static @Nullable UserProgram loadActive(ScriptSet scripts, ScriptTable table) {
        ScriptEntry active = ScriptSets.findScript(scripts, scripts.getActiveName());
        return active == null ? null : new UserProgram(table.readSource(active.getVersion()), scripts, table);
    }

    /** Returns the program of the live timeline, or null if there is none. */
    public static @Nullable UserProgram loadCurrent(@Nullable StoredMailbox mailbox) {
        if (mailbox == null) {
            return null;
        }
        ScriptTable table = new ScriptTable(mailbox);
        return loadActive(table.readCurrentSet(), table);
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

    private static @Nullable UserScript findCompiled(String source) {
        return SCRIPTS_BY_SOURCE.get(source).orElse(null);
    }

    private static Optional<UserScript> compileScript(String source) {
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(UserProgram.class)) {
            return Optional.of(UserScript.compileNew(source, true, new MemoryMeter(memory)));
        } catch (SieveSyntaxException | MemoryMeter.LimitExceededException _) {
            return Optional.empty();
        }
    }

    private static int estimateSizeBytes(String source, Optional<UserScript> script) {
        return Math.toIntExact(ENTRY_OVERHEAD_BYTES
                + (long) Character.BYTES * source.length()
                + script.map(UserScript::getSizeBytes).orElse(0L));
    }
}
