package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Objects;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.ReadSet;

/**
 * Records, in a view, the point reads that applying a diff will make. A row that it leaves out costs the apply threads a
 * read and changes no result, so it covers only the rows that most cutovers need.
 */
final class CutoverPrefetch {
    private final ReadSet.Recorder recorder;
    private final StoredMailbox mailbox;

    CutoverPrefetch(ShardReader view, MailboxId id) {
        recorder = new ReadSet.Recorder(view.rows, view.getAppliedIndex(), id.value());
        MailboxHead head = MailboxHead.decode(Objects.requireNonNull(recorder.get(STATE, Keys.of(id, Keys.HEAD))));
        mailbox = new StoredMailbox(view, recorder, id, head);
    }

    ByteString readCutoverRows(MailboxDiff diff) {
        if (diff.getChangesCount() > 0) {
            // The notice's folder.
            mailbox.folders.find(FolderNames.INBOX);
        }
        readDiffRows(diff, mailbox.emails);
        return UnsafeByteOperations.unsafeWrap(recorder.encode());
    }

    ByteString readStageRows(long stageId, MailboxDiff part) {
        recorder.get(STATE, Keys.of(mailbox.id, Keys.STAGE));
        StagedRecords records = new StagedRecords(recorder, mailbox.id, stageId);
        for (ChangeRecord change : part.getChangesList()) {
            records.find(StagedRecords.MESSAGE, change.getMessageId());
        }
        readDiffRows(part, new EmailTable(new OverlayRows(recorder, false), mailbox.id));
        return UnsafeByteOperations.unsafeWrap(recorder.encode());
    }

    private void readDiffRows(MailboxDiff diff, EmailTable emails) {
        if (diff.getDeleted()) {
            return;
        }
        for (ChangeRecord change : diff.getChangesList()) {
            StoredMessage before = mailbox.messages.find(new MessageId(change.getMessageId()));
            if (before != null) {
                mailbox.folders.find(before.folderId());
            }
            if (change.hasAfter()) {
                mailbox.folders.find(change.getAfter().getFolder());
            }
            if (before == null || !change.hasAfter()) {
                emails.find(new EmailId(change.getEmailId()));
            }
        }
    }
}
