package org.mailrewind.model;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.ChangeScript;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;

/** The limits of a mailbox's Sieve scripts, and the effect of the verb that changes them. */
public final class ScriptSets {
    public static final int MAX_SCRIPT_COUNT = 64;

    public static final int MAX_SCRIPT_BYTES = 192 * 1024;

    /** Of all scripts of a mailbox. */
    public static final int MAX_TOTAL_BYTES = 1 << 20;

    /** RFC 5804 1.6. */
    public static final int MAX_NAME_CHARACTERS = 128;

    private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Zl}\\p{Zp}]{1," + MAX_NAME_CHARACTERS + "}");

    private ScriptSets() {}

    public static long sumSizeBytes(ScriptSet scripts) {
        return scripts.getScriptsList().stream()
                .mapToLong(ScriptEntry::getSizeBytes)
                .sum();
    }

    /** Throws {@link IllegalArgumentException} if no script may have {@code name}. */
    public static void validateName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a script name must have 1 to " + MAX_NAME_CHARACTERS + " characters, and no control character");
        }
    }

    public static @Nullable ScriptEntry findScript(ScriptSet set, String name) {
        for (ScriptEntry script : set.getScriptsList()) {
            if (script.getName().equals(name)) {
                return script;
            }
        }
        return null;
    }

    /**
     * Returns {@code set} after the verb at {@code position}. It never fails, because a replay can apply the verb to another set than
     * its client saw: a verb on a missing script has no effect, and a rename replaces a script with the new name.
     */
    public static ScriptSet applyChange(ScriptSet set, ChangeScript change, long position) {
        String name = change.getName();
        ScriptEntry script = change.hasPutSizeBytes()
                ? ScriptEntry.newBuilder()
                        .setVersion(position)
                        .setSizeBytes(change.getPutSizeBytes())
                        .build()
                : findScript(set, name);
        if (script == null) {
            return name.isEmpty()
                    ? set.toBuilder()
                            .clearActiveName()
                            .setHasLocalChoice(set.getHasLocalChoice() || !change.getIsImport())
                            .build()
                    : set;
        }
        Map<String, ScriptEntry> scriptsByName = new TreeMap<>();
        set.getScriptsList().forEach(entry -> scriptsByName.put(entry.getName(), entry));
        scriptsByName.remove(name);
        String newName = change.getDelete() ? "" : change.hasNewName() ? change.getNewName() : name;
        if (!newName.isEmpty()) {
            scriptsByName.put(newName, script.toBuilder().setName(newName).build());
        }
        boolean isActive = change.getActivate() || set.getActiveName().equals(name);
        return ScriptSet.newBuilder()
                .addAllScripts(scriptsByName.values())
                .setActiveName(isActive ? newName : set.getActiveName())
                .setHasLocalChoice(set.getHasLocalChoice() || (isActive && !change.getIsImport()))
                .build();
    }

    /** Returns the text for a mailbox's history. */
    public static String describeChange(ChangeScript change) {
        return switch (change.getChangeCase()) {
            case PUT_SIZE_BYTES ->
                (change.getActivate() ? "store and activate " : "store ") + change.getName() + " ("
                        + change.getPutSizeBytes() + " bytes)";
            case DELETE -> "delete " + change.getName();
            case NEW_NAME -> "rename " + change.getName() + " to " + change.getNewName();
            case CHANGE_NOT_SET -> change.getName().isEmpty() ? "deactivate" : "activate " + change.getName();
        };
    }
}
