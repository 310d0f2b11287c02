package org.mailrewind.bench.undo;

import org.mailrewind.bench.incident.ScriptForm;
import picocli.CommandLine.Option;

/** The options of one undo: the form of its repair, and what is measured after it. */
public final class RoundOptions {
    @Option(
            names = "--repair",
            paramLabel = "FORM",
            description = "The repair's script: edited, which changes three tests, or rewritten (default: edited).")
    ScriptForm repairForm = ScriptForm.EDITED;

    @Option(
            names = "--read-changed",
            paramLabel = "N",
            description = "Just after each undo, read N changed mailboxes and their notices over IMAP (default: 0).")
    int readMailboxCount;

    /** Throws {@link IllegalArgumentException} for an option that is out of range. */
    public void validate() {
        if (readMailboxCount < 0) {
            throw new IllegalArgumentException("--read-changed cannot be negative");
        }
    }
}
