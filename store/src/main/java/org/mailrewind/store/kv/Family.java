package org.mailrewind.store.kv;

/** The column families. They differ in access pattern, and so in block size, filters and compression. */
public enum Family {
    /** Shard-level rows. */
    META("default"),
    /** Live mailbox state, read by key. */
    STATE("state"),
    /** Verbs in log order per mailbox, read by range. */
    HISTORY("history"),
    /** Header blocks in delivery order per mailbox, so that a header filter never reads a body. */
    HEADERS("headers"),
    /** Bodies and uploaded chunks. Large values are kept in segment files, or in blob files by storage format 1. */
    BODIES("bodies"),
    /** The decoded base64 of the BODIES row with the same key, so that a filter on text never reads an attachment. */
    ATTACHMENTS("attachments");

    private final String rocksName;

    Family(String rocksName) {
        this.rocksName = rocksName;
    }

    public boolean hasLargeValues() {
        return this == BODIES || this == ATTACHMENTS;
    }

    public String getRocksName() {
        return rocksName;
    }
}
