package org.mailrewind.systemtests.reference;

import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** What a client can see of a message, apart from its UID. Flags are kept in lower case. */
public record Placement(long emailId, String folder, Set<String> flags) {
    public static final String SEEN = "\\seen";
    public static final String ANSWERED = "\\answered";
    public static final String FLAGGED = "\\flagged";
    public static final String DELETED = "\\deleted";
    public static final String NOTICE = "$undonotice";

    public static Set<String> normalizeFlags(Collection<String> flags) {
        Set<String> normalized = new TreeSet<>();
        flags.forEach(flag -> normalized.add(flag.toLowerCase(Locale.ROOT)));
        return normalized;
    }

    public boolean hasFlag(String flag) {
        return flags.contains(flag);
    }

    public boolean isKept() {
        return !hasFlag(DELETED) && !Folders.DISPOSAL.contains(folder);
    }

    public Placement withoutFlag(String flag) {
        Set<String> newFlags = new TreeSet<>(flags);
        newFlags.remove(flag);
        return withFlags(newFlags);
    }

    Placement withFolder(String newFolder) {
        return new Placement(emailId, newFolder, flags);
    }

    Placement withFlags(Set<String> newFlags) {
        return new Placement(emailId, folder, newFlags);
    }

    @Override
    public String toString() {
        return "email " + emailId + " in " + folder + " " + flags;
    }
}
