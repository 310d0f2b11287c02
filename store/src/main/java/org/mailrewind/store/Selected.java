package org.mailrewind.store;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;

/**
 * A message that a request names.
 *
 * @param redirect the retired UID through which it is named, or null if it is named by its own
 * @param observedFolder the present name of the folder in which the client used the UID
 * @param skipsDeletion whether the verb must keep the message even if rule 6 does not protect it
 */
public record Selected(
        StoredMessage message, @Nullable UidRedirect redirect, String observedFolder, boolean skipsDeletion) {
    public Selected(StoredMessage message, @Nullable UidRedirect redirect, String observedFolder) {
        this(message, redirect, observedFolder, false);
    }

    public Selected withSkippedDeletion() {
        return new Selected(message, redirect, observedFolder, true);
    }

    /** Returns the UID that the client used. */
    public long getUid() {
        return redirect != null ? redirect.uid() : message.uid();
    }

    public boolean isNotice() {
        return Flags.hasKeyword(message.flags(), Flags.UNDO_NOTICE_KEYWORD);
    }
}
