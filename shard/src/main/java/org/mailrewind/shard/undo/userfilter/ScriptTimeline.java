package org.mailrewind.shard.undo.userfilter;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ChangeScript;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.replay.Diffs;
import org.mailrewind.store.ScriptTable;

/** A mailbox's scripts under one set of repairs. It reads no row until they differ from the live ones, or are needed. */
final class ScriptTimeline {
    private boolean differsFromLive;

    /** Null if they equal the live ones and have not been read. */
    private @Nullable ScriptSet scripts;

    /** The scripts that reverted repairs had installed. */
    private final Set<String> omittedNames = new HashSet<>(0);

    /** The script of a client's latest activation in force, if this timeline lacked it then. Otherwise empty. */
    private String missingActiveName = "";

    boolean differsFromLive() {
        return differsFromLive;
    }

    /** Returns the scripts after the verb at {@code position}, up to which the plan must have come. */
    ScriptSet getScripts(ScriptTable table, long position) {
        if (scripts == null) {
            scripts = table.readSet(table.findPositionAt(position));
        }
        return scripts;
    }

    void planChange(ScriptTable table, ChangeScript change, long position, boolean isCancelled) {
        if (isCancelled || scripts != null) {
            ScriptSet before = getScripts(table, position - 1);
            ScriptSet live = table.readSet(position);
            // The user has edited the installed script as the active one, and a revert keeps the user's changes.
            ChangeScript planned = change.hasPutSizeBytes()
                            && omittedNames.contains(change.getName())
                            && live.getActiveName().equals(change.getName())
                    ? change.toBuilder().setActivate(true).build()
                    : change;
            setScripts(
                    isCancelled ? keepLocalChoice(before, change, live) : applyChange(before, planned, position, live),
                    live);
        }
    }

    /** A client's activation of a cancelled import's script takes effect when a later import confirms that script. */
    private ScriptSet applyChange(ScriptSet before, ChangeScript change, long position, ScriptSet live) {
        ScriptSet after = ScriptSets.applyChange(before, change, position);
        String name = change.getName();
        if (change.getActivate()) {
            missingActiveName = change.getIsImport() || ScriptSets.findScript(after, name) != null ? "" : name;
        } else if (change.hasPutSizeBytes() && change.getIsImport() && name.equals(missingActiveName)) {
            missingActiveName = "";
            if (live.getActiveName().equals(name)) {
                return ScriptSets.applyChange(
                        after,
                        ChangeScript.newBuilder()
                                .setName(name)
                                .setActivate(true)
                                .build(),
                        position);
            }
        }
        return after;
    }

    /**
     * A replay arrives at a Cutover's changes by itself, except for the script that its repair installed.
     *
     * @param source the script that the repair of {@code undo} activates, or null
     */
    void planCutover(ScriptTable table, long position, long undo, @Nullable String source) {
        ScriptSet planned = getScripts(table, position - 1);
        ScriptSet live = table.readSet(table.findPositionAt(position));
        ScriptEntry installed = findInstalledScript(live, position);
        if (installed == null && source != null && findActiveScript(table, planned, source) == null) {
            // The cutover stored nothing if its timeline's active script had this source already.
            ScriptEntry equal = findActiveScript(table, live, source);
            installed = equal == null
                    ? null
                    : equal.toBuilder().setName(getInstalledName(undo)).build();
        }
        setScripts(installed == null ? planned : installScript(planned, installed), live);
    }

    /** @param activatesEdits whether a user's later edit of the installed script stays active */
    void planRevertedCutover(ScriptTable table, long position, boolean activatesEdits) {
        ScriptSet live = table.readSet(table.findPositionAt(position));
        ScriptEntry installed = findInstalledScript(live, position);
        if (installed != null && activatesEdits) {
            omittedNames.add(installed.getName());
        }
        setScripts(getScripts(table, position - 1), live);
    }

    /** Cancelling a client's choice is a choice too. Otherwise an import of an older export would activate the script again. */
    private static ScriptSet keepLocalChoice(ScriptSet scripts, ChangeScript cancelled, ScriptSet live) {
        return live.getHasLocalChoice() && !cancelled.getIsImport()
                ? scripts.toBuilder().setHasLocalChoice(true).build()
                : scripts;
    }

    static String getInstalledName(long undo) {
        return "repaired-" + Diffs.formatUndoId(undo);
    }

    /** Returns the active one of {@code scripts} if it has {@code source}, and otherwise null. */
    static @Nullable ScriptEntry findActiveScript(ScriptTable table, ScriptSet scripts, String source) {
        ScriptEntry active = ScriptSets.findScript(scripts, scripts.getActiveName());
        return active != null && table.readSource(active.getVersion()).equals(source) ? active : null;
    }

    private static @Nullable ScriptEntry findInstalledScript(ScriptSet live, long cutoverPosition) {
        return live.getScriptsList().stream()
                .filter(script -> script.getVersion() == cutoverPosition)
                .findFirst()
                .orElse(null);
    }

    static ScriptSet installScript(ScriptSet scripts, ScriptEntry script) {
        return ScriptSets.applyChange(
                scripts,
                ChangeScript.newBuilder()
                        .setName(script.getName())
                        .setPutSizeBytes(script.getSizeBytes())
                        .setActivate(true)
                        .build(),
                script.getVersion());
    }

    private void setScripts(ScriptSet planned, ScriptSet live) {
        scripts = planned;
        differsFromLive = !planned.equals(live);
    }
}
