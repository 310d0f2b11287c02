package org.mailrewind.model;

import java.util.Locale;

/** Why a changed verdict causes no change. If an email's messages have different reasons, the first here applies. */
public enum NoChangeReason {
    /** The mailbox is deleted, and neither timeline shows the email. */
    MAILBOX_DELETED,

    /** The repair gives no verdict, because the header fields that its filter tests exceed the size limit. */
    HEADER_TOO_LARGE,

    /** The repair's filter would discard the email, but the bytes that it has read differ from the received ones. */
    DAMAGED,

    /** Rule 3 keeps the message out of Junk or Trash, because the user flagged or answered it. */
    FLAGGED,

    /** The user has already moved or copied the message. */
    MOVED_BY_USER,

    /** Rule 2 reinstates the message in the folder that holds it live. */
    KEPT_SEEN,

    /** An earlier undo has already made the change. */
    EARLIER_UNDO,

    /** The user opened the message, and then removed it or moved it to Trash. */
    DELETED_AFTER_READING,

    /** The message was removed or moved to Trash unopened, and no rule protects it. */
    DELETED,

    /** Both verdicts lead to the same folders, as when a missing target stands for INBOX. */
    SAME_RESULT,

    /** The email has no new verdict, because a rescan could not rebuild the input of its first scan. */
    NOT_RESCANNED;

    /** Returns the name that operators see, such as {@code moved-by-user}. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
