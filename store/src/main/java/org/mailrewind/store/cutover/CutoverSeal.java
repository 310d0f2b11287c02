package org.mailrewind.store.cutover;

import static org.mailrewind.store.kv.Family.STATE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.UserFilterDiff;
import org.mailrewind.store.ChangeListener;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderChange;
import org.mailrewind.store.FollowUpTable;
import org.mailrewind.store.HistoryTable;
import org.mailrewind.store.Keys;
import org.mailrewind.store.MailboxHead;
import org.mailrewind.store.MessageTable;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The end of a cutover's last part: the few rows that hold the Cutover's position, which only the apply thread knows. */
final class CutoverSeal {
    static final FlagSet NOTICE_FLAGS = HistoryRecords.createNotice(1).flags();

    private static final int ROW_BYTES = 160;

    /** A folder as the cutover leaves it, except that its {@code lastChangePosition} is still the previous one. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
    record LinkedFolder(long id, byte[] row, boolean isRemoved, LongArrayList changedUids) {}

    final MailboxHead head;
    boolean changesDeletion;
    long addedRetainedBytes;
    List<LinkedFolder> linkedFolders = new ArrayList<>(0);

    @Nullable
    StoredEmail notice;

    long noticeUid;
    long noticeModseq;
    UserFilterDiff userFilter = UserFilterDiff.getDefaultInstance();

    private byte[] record = Keys.EMPTY_VALUE;
    private byte[] layoutEntry = Keys.EMPTY_VALUE;

    CutoverSeal(MailboxHead head) {
        this.head = head;
    }

    /** @param cutover has no position and no time */
    void setRecord(HistoryRecord cutover) {
        record = cutover.toByteArray();
        layoutEntry = Objects.requireNonNull(HistoryRecords.toLayoutIndexEntry(cutover))
                .toByteArray();
    }

    /** Logs the Cutover at the shard's next position. */
    void writeRows(ShardWriter shard, MailboxId id, long stageId) {
        long position = shard.allocatePosition(id, head.version);
        List<FolderChange> changes = new ArrayList<>(linkedFolders.size());
        for (LinkedFolder linked : linkedFolders) {
            changes.add(new FolderChange(linked.id, Folder.readLastChangePosition(linked.row), linked.changedUids));
            if (!linked.isRemoved) {
                shard.rows.put(
                        STATE,
                        Keys.of(id, Keys.FOLDER, linked.id),
                        Folder.replaceLastChangePosition(linked.row, position));
            }
        }
        if (notice != null) {
            writeNotice(shard, id, notice, HistoryRecords.createNotice(position));
            // A cutover without a notice changes nothing that a client can observe.
            shard.listener.onFolderChanged(id, ChangeListener.ALL_FOLDERS);
        }
        shard.counters.retainedBytes += addedRetainedBytes
                + new HistoryTable(shard.rows, id, head)
                        .appendCutover(position, shard.getTimeMs(), record, layoutEntry, changes, stageId);
        if (userFilter.getSerializedSize() > 0) {
            UserFilterCutover.applyDiff(new StoredMailbox(shard, shard.rows, id, head), userFilter, position);
        }
        head.version = position;
        head.verbCount++;
        if (changesDeletion) {
            head.deletionPosition = position;
            if (!head.deleted && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
                FollowUpTable.restoreTasks(shard.rows, id);
                // A session that was silent since the deletion must not work again.
                head.revokeLogins(shard.getFeatureLevel());
            }
        }
        shard.putHead(id, head);
    }

    private void writeNotice(ShardWriter shard, MailboxId id, StoredEmail email, Message message) {
        long position = message.emailId().value();
        StoredEmail.Usage usage = new StoredEmail.Usage(1, message.id().value(), position, false);
        shard.rows.put(
                STATE, Keys.of(id, Keys.EMAIL, position), email.withUsage(usage).encode());
        shard.rows.put(STATE, Keys.of(id, Keys.MESSAGE_ID_HEADER, email.messageIdHash(), position), Keys.EMPTY_VALUE);
        long inboxId = head.firstFolderId;
        new MessageTable(shard.rows, id)
                .replace(
                        null,
                        StoredMessage.create(message, email, null)
                                .withLocation(inboxId, noticeUid, noticeModseq, 0, shard.getArrival()));
    }

    int estimateSizeBytes() {
        return record.length + layoutEntry.length + ROW_BYTES * (2 + linkedFolders.size());
    }

    void encode(Encoder out) {
        out.putBytes(head.encode()).putBoolean(changesDeletion).putSigned(addedRetainedBytes);
        out.putBytes(record).putBytes(layoutEntry).putVarint(linkedFolders.size());
        for (LinkedFolder linked : linkedFolders) {
            out.putVarint(linked.id).putBytes(linked.row);
            out.putBoolean(linked.isRemoved).putVarint(linked.changedUids.size());
            for (int index = 0; index < linked.changedUids.size(); index++) {
                out.putVarint(linked.changedUids.getLong(index));
            }
        }
        if (notice != null) {
            out.putBytes(notice.encode()).putVarint(noticeUid).putVarint(noticeModseq);
        } else if (userFilter.getSerializedSize() > 0) {
            // From feature level 5. An encoded notice is never empty.
            out.putBytes(Keys.EMPTY_VALUE);
        }
        out.putRaw(userFilter.toByteArray());
    }

    static CutoverSeal decode(Decoder in) {
        CutoverSeal seal = new CutoverSeal(MailboxHead.decode(in.readBytes()));
        seal.changesDeletion = in.readBoolean();
        seal.addedRetainedBytes = in.readSigned();
        seal.record = in.readBytes();
        seal.layoutEntry = in.readBytes();
        for (int folderCount = in.readInt(); folderCount > 0; folderCount--) {
            LinkedFolder linked =
                    new LinkedFolder(in.readVarint(), in.readBytes(), in.readBoolean(), new LongArrayList());
            for (int uidCount = in.readInt(); uidCount > 0; uidCount--) {
                linked.changedUids.add(in.readVarint());
            }
            seal.linkedFolders.add(linked);
        }
        byte[] notice = in.hasRemaining() ? in.readBytes() : Keys.EMPTY_VALUE;
        if (notice.length > 0) {
            seal.notice = StoredEmail.decode(notice);
            seal.noticeUid = in.readVarint();
            seal.noticeModseq = in.readVarint();
        }
        if (in.hasRemaining()) {
            seal.userFilter = in.readMessage(UserFilterDiff.parser());
        }
        return seal;
    }
}
