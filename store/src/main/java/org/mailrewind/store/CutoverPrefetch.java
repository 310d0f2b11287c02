package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.ReadSet;

/**
 * Records, in a view, the point reads that applying a diff will make. A row that it leaves out costs the apply threads a
 * read and changes no result, so it covers only the rows that most cutovers need.
 */
final class CutoverPrefetch {
    private final MailboxId id;
    private final ReadSet.Recorder recorder;
    private final FolderTable folders;

    CutoverPrefetch(ShardReader view, MailboxId id, MailboxHead head) {
        this.id = id;
        recorder = new ReadSet.Recorder(view.rows, view.getAppliedIndex(), id.value());
        folders = new FolderTable(new ReadOnlyRows(recorder), id, head);
    }

    ByteString readCutoverRows(MailboxDiff diff) {
        if (diff.getChangesCount() > 0) {
            // The notice's folder.
            folders.find(FolderNames.INBOX);
        }
        return readDiffRows(diff);
    }

    ByteString readStageRows(long stageId, MailboxDiff part) {
        recorder.get(STATE, Keys.of(id, Keys.STAGE));
        StagedRecords records = new StagedRecords(new ReadOnlyRows(recorder), id, stageId);
        for (ChangeRecord change : part.getChangesList()) {
            records.find(StagedRecords.MESSAGE, change.getMessageId());
            if (changesEmailUsage(change)) {
                readStagedEmail(change.getEmailId());
            }
        }
        part.getDiscardedEmailsList().forEach(this::readStagedEmail);
        part.getUndiscardedEmailsList().forEach(this::readStagedEmail);
        return readDiffRows(part);
    }

    private void readStagedEmail(long emailId) {
        recorder.get(STATE, OverlayRows.toOverlayKey(Keys.of(id, Keys.EMAIL, emailId)));
    }

    /** Reads the rows that should exist in two batches: the second has the message rows that the first locates. */
    private ByteString readDiffRows(MailboxDiff diff) {
        List<byte[]> locationKeys = new ArrayList<>();
        List<byte[]> keys = new ArrayList<>();
        keys.add(Keys.of(id, Keys.HEAD));
        for (ChangeRecord change : diff.getDeleted() ? List.<ChangeRecord>of() : diff.getChangesList()) {
            byte[] locationKey = Keys.of(id, Keys.LOCATION, change.getMessageId());
            if (change.hasBefore()) {
                locationKeys.add(locationKey);
                folders.find(change.getBefore().getFolder());
            } else {
                recorder.get(STATE, locationKey);
            }
            if (change.hasAfter()) {
                folders.find(change.getAfter().getFolder());
            }
            if (changesEmailUsage(change)) {
                keys.add(Keys.of(id, Keys.EMAIL, change.getEmailId()));
            }
        }
        for (byte[] location : recorder.getAll(STATE, locationKeys)) {
            if (location != null) {
                keys.add(MessageTable.getMessageKey(id, location));
            }
        }
        recorder.getAll(STATE, keys);
        return UnsafeByteOperations.unsafeWrap(recorder.encode());
    }

    private static boolean changesEmailUsage(ChangeRecord change) {
        return !change.hasBefore() || !change.hasAfter();
    }
}
