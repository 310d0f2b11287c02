package org.mailrewind.store.cutover;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.TrackedIdTable;

/** The diff of a cutover, in pages. It is consistent with the mailbox that is passed along with it. */
public interface CutoverSource {
    /** Returns the ids of the messages that have a change record, in ascending order. */
    long[] listChangedIds();

    /** Returns the messages whose change record may have changed since the last call, or null for all. */
    long @Nullable [] takeTouchedIds();

    /** Returns a diff with only {@code deleted} and the change records of {@code messageIds}. */
    MailboxDiff computeChanges(long[] messageIds);

    /** Returns the diff without its change records. */
    MailboxDiff computeLayoutDiff();

    /** Returns the rows that give live {@code duplicate} tests the ids of the repaired timeline. */
    default List<TrackedIdTable.TrackedId> listTrackedIdCorrections() {
        return List.of();
    }

    /** Returns null if the message's row must be read. */
    @Nullable
    DeliveredMessage findDeliveredMessage(long messageId);

    /** Returns the email's live row, except its release position, or null if the row must be read. */
    default @Nullable StoredEmail deriveEmail(EmailId emailId) {
        return null;
    }

    /** Returns null if the notice must withhold the description. */
    @Nullable
    EmailDescription describeEmail(EmailId emailId);
}
