package org.mailrewind.imap.syntax;

import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.model.EmailId;

/** The identifiers of RFC 8474. They are unique within a mailbox. */
public final class ObjectIds {
    private ObjectIds() {}

    public static String formatEmailId(MessageInfo message) {
        return new EmailId(message.getEmailId()).formatWithSalt(message.getEmailIdSalt());
    }

    /** Returns the MAILBOXID item, as in a response code or a STATUS response. */
    public static String formatMailboxIdItem(FolderStatus folder) {
        return "MAILBOXID (F" + Long.toHexString(folder.getObjectId() != 0 ? folder.getObjectId() : folder.getId())
                + (folder.getIdSalt() == 0 ? "" : "S" + Integer.toHexString(folder.getIdSalt()))
                + (folder.getIsIdAmbiguous() ? "_" + Integer.toHexString(folder.getUidValidity()) : "") + ")";
    }
}
