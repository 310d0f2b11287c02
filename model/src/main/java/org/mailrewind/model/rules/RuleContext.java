package org.mailrewind.model.rules;

import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.FlagSet;

/** What the rules need from outside a family, at the current verb. */
public interface RuleContext {
    /** A decision that departs from a verb's literal effect. */
    enum Event {
        /** Rule 5 or 10 reinstated the message. */
        REINSTATED,
        /** Rule 9 or 12 brought the message back. */
        RETURNED,
        /** Rule 4 ignored a deletion of the message. */
        DELETION_IGNORED,
        /** Rule 4 moved the message out of a disposal folder. */
        MOVED_BY_FLAGGING,
        /** Rule 4 moved the message to INBOX. */
        MOVED_BY_FOLDER_DELETION
    }

    /** Returns whether the folder exists on this timeline after the verb. */
    boolean hasFolder(String name);

    /** Returns a number that two emails of a family share exactly if they have the same bytes. */
    long getContentId(EmailId emailId);

    void reportEvent(MessageId id, Event event);

    /** Returns a set that equals {@code flags}, and that the caller may retain. */
    default FlagSet internFlags(FlagSet flags) {
        return flags;
    }
}
