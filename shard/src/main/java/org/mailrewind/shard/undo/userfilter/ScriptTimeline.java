package org.mailrewind.shard.undo.userfilter;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ChangeScript;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.store.ScriptTable;

/** A mailbox's scripts in one plan. It reads no row until they differ from the live ones, or are needed. */
final class ScriptTimeline {
    private boolean differsFromLive;

    /** Null if they equal the live ones and have not been read. */
    private @Nullable ScriptSet scripts;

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
            setScripts(
                    isCancelled ? before : ScriptSets.applyChange(before, change, position), table.readSet(position));
        }
    }

    /** A replay arrives at a Cutover's changes by itself, except for the script that its repair installed. */
    void planCutover(ScriptTable table, long position, boolean isInForce) {
        ScriptSet planned = getScripts(table, position - 1);
        ScriptSet live = table.readSet(table.findPositionAt(position));
        for (ScriptEntry script : live.getScriptsList()) {
            if (isInForce && script.getVersion() == position) {
                planned = installScript(planned, script);
            }
        }
        setScripts(planned, live);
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
