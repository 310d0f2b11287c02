package org.mailrewind.bench.incident;

import java.util.List;

/** The folders that the incident uses. {@link #NONE} holds the messages that do not exist. */
public enum Folder {
    NONE("(none)"),
    INBOX("INBOX"),
    JUNK("Junk"),
    TRASH("Trash"),
    ARCHIVE("Archive"),
    SENT("Sent"),
    DRAFTS("Drafts"),
    /** The folder that a user creates, renames and deletes. Its name is this one and a number. */
    PROJECT("Project");

    /** The folders of the standard incident. */
    public static final List<Folder> EXISTING = List.of(INBOX, JUNK, TRASH, ARCHIVE);

    public static final List<Folder> PERMANENT = List.of(INBOX, JUNK, TRASH, ARCHIVE, SENT, DRAFTS);

    private static final Folder[] BY_CODE = values();

    private final String imapName;

    Folder(String imapName) {
        this.imapName = imapName;
    }

    public static Folder ofCode(int code) {
        return BY_CODE[code];
    }

    /** Returns a 3-bit number for packed records. */
    @SuppressWarnings("EnumOrdinal") // Records are read only by the version that wrote them.
    public int getCode() {
        return ordinal();
    }

    public String getImapName() {
        return imapName;
    }

    public boolean isJunkOrTrash() {
        return this == JUNK || this == TRASH;
    }
}
