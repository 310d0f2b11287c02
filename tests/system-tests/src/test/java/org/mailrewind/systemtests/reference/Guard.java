package org.mailrewind.systemtests.reference;

import org.jspecify.annotations.Nullable;

/**
 * A family's guard (rule 7).
 *
 * @param folder the present name of the home, or null once that folder is deleted
 * @param isFromForwarding a forwarded deletion started the guard
 */
record Guard(@Nullable String folder, boolean hadSeenFlag, boolean isFromForwarding) {
    String getHome() {
        return isHomeDeleted() ? Folders.INBOX : folder;
    }

    Guard withFolder(@Nullable String newFolder) {
        return new Guard(newFolder, hadSeenFlag, isFromForwarding);
    }

    boolean hasSameHome(@Nullable Guard other) {
        return other != null
                && getHome().equals(other.getHome())
                && isHomeDeleted() == other.isHomeDeleted()
                && isFromForwarding == other.isFromForwarding;
    }

    private boolean isHomeDeleted() {
        return folder == null || Folders.DISPOSAL.contains(folder);
    }
}
