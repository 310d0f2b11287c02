package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;

/** The folder names that the rules know. */
public final class Folders {
    public static final String INBOX = "INBOX";
    public static final String JUNK = "Junk";
    public static final Set<String> PERMANENT = Set.of(INBOX, JUNK, "Trash", "Sent", "Drafts", "Archive");

    /** Of the further disposal names, the histories use one. */
    public static final List<String> DISPOSAL = List.of("Bin", JUNK, "Trash");

    private Folders() {}
}
