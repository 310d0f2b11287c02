package org.mailrewind.store;

import org.mailrewind.model.MailboxId;

/** Learns which folders have changed or disappeared. A call is a hint: its command can still be rolled back. */
@FunctionalInterface
public interface ChangeListener {
    /** The folder id that stands for every folder of a mailbox. */
    long ALL_FOLDERS = 0;

    void onFolderChanged(MailboxId mailbox, long folderId);
}
