package org.mailrewind.imap.command;

import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.session.Session;

/** A parsed command. Parsing needs no session and has no effect, so a syntax error never follows a write. */
public interface Command {
    /**
     * Writes the untagged responses, other than the selected folder's changes, which the dispatcher adds.
     *
     * @return the text of the tagged OK, or null if the command sends that itself
     */
    @Nullable
    String execute(Session session);

    /** Whether EXPUNGE responses may be sent before the completion (RFC 9051 section 7.5.1). */
    default boolean allowsExpunges() {
        return true;
    }

    /** Whether the changes that arrived while the command ran are reported before its completion. */
    default boolean reportsChanges() {
        return true;
    }

    /** Whether the completion always carries HIGHESTMODSEQ. */
    default boolean reportsHighestModseq(Session session) {
        return false;
    }
}
