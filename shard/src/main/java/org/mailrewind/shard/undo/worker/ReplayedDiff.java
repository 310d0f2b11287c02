package org.mailrewind.shard.undo.worker;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable.TrackedId;
import org.mailrewind.store.cutover.CutoverSource;
import org.mailrewind.store.notice.EmailDescriptions;

/** Gives the store the diff of a replayer that has caught up with {@code mailbox}. */
record ReplayedDiff(MailboxReplayer replayer, StoredMailbox mailbox) implements CutoverSource {
    @Override
    public long[] listChangedIds() {
        return replayer.listChangedIds();
    }

    @Override
    public long @Nullable [] takeTouchedIds() {
        return replayer.getReplay().takeTouchedIds();
    }

    @Override
    public MailboxDiff computeChanges(long[] messageIds) {
        return replayer.computeChanges(messageIds);
    }

    @Override
    public MailboxDiff computeLayoutDiff() {
        return replayer.computeLayoutDiff(mailbox);
    }

    @Override
    public List<TrackedId> listTrackedIdCorrections() {
        return replayer.listTrackedIdCorrections(mailbox);
    }

    @Override
    public @Nullable DeliveredMessage findDeliveredMessage(long messageId) {
        return replayer.getReplay().findDeliveredMessage(messageId);
    }

    @Override
    public @Nullable StoredEmail deriveEmail(EmailId emailId) {
        return replayer.deriveEmail(mailbox, emailId);
    }

    @Override
    public @Nullable EmailDescription describeEmail(EmailId emailId) {
        EmailDescription description = replayer.findDescription(emailId);
        if (description != null) {
            return description;
        }
        if (mailbox.isImportCancellable(emailId)) {
            return null;
        }
        EmailTable emails = mailbox.getEmails();
        return EmailDescriptions.describe(
                HeaderBlock.of(emails.readHeader(emailId)), emails.get(emailId).internalDateMs());
    }
}
