package org.mailrewind.store.body;

/** Whether a read compares an email's bytes with their end-to-end digest. */
public enum Verification {
    /** A mismatch throws {@link DamagedContentException}. Every read whose bytes are served as mail needs this. */
    REQUIRED,
    /**
     * For applying a command, which must not fail on one replica alone, and for filters, where one damaged email must not
     * block an undo.
     */
    SKIPPED
}
