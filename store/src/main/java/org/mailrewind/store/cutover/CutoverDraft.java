package org.mailrewind.store.cutover;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Sha256;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.AppliedUndos;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.MailboxHead;
import org.mailrewind.store.MessagePlacer;
import org.mailrewind.store.StagedRecords;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.cutover.ChangePages.StagedPage;
import org.mailrewind.store.cutover.RecordedRows.Row;
import org.mailrewind.store.kv.Encoder;

/**
 * Computes the rows of one attempt at a cutover, a part's worth at a time.
 *
 * <p>The rows fall into units that live writes invalidate independently: a page of change records, an email, and the
 * layout, which is everything else. A staged draft follows the mailbox's history and computes invalid units again.
 */
final class CutoverDraft {
    final long undo;
    final long timeMs;

    /** Zero if the rows go directly into the mailbox, in one part. */
    final long stageId;

    final PartQueue queue;
    final ChangePages pages;
    final CutoverFolders folders;
    final CutoverEmails emails = new CutoverEmails();

    private final AppliedUndos undos;
    private final CutoverNoticeRows notice;
    private final long startPosition;

    /** The part of the diff that the Cutover's history row holds. */
    private final MailboxDiff.Builder inlineDiff = MailboxDiff.newBuilder();

    private Map<ByteBuffer, Row> stagedLayoutRows = Map.of();
    private long version;

    CutoverDraft(
            NoticeRoot noticeHeader,
            long firstOpenUndo,
            long stageId,
            StoredMailbox mailbox,
            ChangePages pages,
            PartQueue queue) {
        this.stageId = stageId;
        this.pages = pages;
        this.queue = queue;
        version = mailbox.getVersion();
        startPosition = mailbox.reader.getPosition();
        undo = noticeHeader.getUndo();
        timeMs = noticeHeader.getTimeMs();
        folders = new CutoverFolders(stageId != 0, timeMs);
        notice = new CutoverNoticeRows(noticeHeader);
        undos = mailbox.head.undos.withCutover(undo, firstOpenUndo);
    }

    long getNumber() {
        return undos.lastCutover();
    }

    /**
     * Queues rows until they exceed a part or none remain. In the second case it returns the seal that completes the
     * cutover of {@code mailbox} as it is now.
     */
    @Nullable
    CutoverSeal queueRows(StoredMailbox mailbox, CutoverSource source) {
        if (mailbox.getVersion() != version) {
            followLiveWrites(mailbox, source);
        }
        RecordedRows rows = new RecordedRows(mailbox.rows);
        StoredMailbox draft =
                new StoredMailbox(mailbox.reader, rows, mailbox.id, MailboxHead.decode(mailbox.head.encode()));
        ChangeWriter writer = new ChangeWriter(draft, source, this);
        int pageIndex;
        while (!queue.exceedsPart() && (pageIndex = pages.takeNextPage()) >= 0) {
            queuePage(pageIndex, draft, rows, source, writer);
        }
        if (queue.exceedsPart()) {
            return null;
        }
        MailboxDiff layoutDiff = source.computeLayoutDiff();
        emails.setDiscardMarks(layoutDiff);
        while (!queue.exceedsPart() && emails.hasDirtyEmail()) {
            emails.writeDirtyEmail(draft, queue);
            queue.addRows(rows.takeWrites());
        }
        if (queue.exceedsPart()) {
            return null;
        }
        source.listTrackedIdCorrections()
                .forEach(row -> new TrackedIdTable(draft).putRow(row.withCutover(getNumber())));
        CutoverSeal seal = writeLayout(draft, layoutDiff);
        queueLayoutRows(rows.takeWrites());
        return queue.exceedsPart() ? null : seal;
    }

    private void followLiveWrites(StoredMailbox mailbox, CutoverSource source) {
        boolean hasLayoutEvents = false;
        try (HistoryCursor history = mailbox.history.open(version)) {
            while (history.hasNext()) {
                HistoryRecord record = history.next();
                hasLayoutEvents |= record.getLayoutEventsCount() > 0;
                invalidateRows(record);
            }
        }
        version = mailbox.getVersion();
        long[] touchedIds = source.takeTouchedIds();
        if ((hasLayoutEvents && folders.removeStaleDestinations(mailbox)) || touchedIds == null) {
            compareAllRecords(mailbox, source);
            return;
        }
        for (long messageId : touchedIds) {
            if (pages.containsMessage(messageId)) {
                pages.invalidateMessage(messageId);
            } else if (!listRecords(source.computeChanges(new long[] {messageId}))
                    .isEmpty()) {
                pages.addMessage(messageId);
            }
        }
    }

    /** A verb can give a message another UID or shown level and leave its change record as it is. */
    private void invalidateRows(HistoryRecord record) {
        for (MessageImages images : record.getImagesList()) {
            pages.invalidateMessage(images.getMessageId());
            emails.invalidateEmail(images.getEmailId());
        }
        record.getVerb().getMessagesList().forEach(named -> pages.invalidateMessage(named.getMessageId()));
        emails.invalidateEmail(record.getVerb().getDeliver().getRepeatOf());
    }

    private void compareAllRecords(StoredMailbox mailbox, CutoverSource source) {
        for (long messageId : source.listChangedIds()) {
            if (!pages.containsMessage(messageId)) {
                pages.addMessage(messageId);
            }
        }
        for (int pageIndex = 0; pageIndex < pages.getStagedPageCount(); pageIndex++) {
            byte[] digest = computeDigest(mailbox, source.computeChanges(pages.getMessageIds(pageIndex)));
            if (!Arrays.equals(digest, pages.getStagedPage(pageIndex).digest())) {
                pages.invalidatePage(pageIndex);
            }
        }
    }

    /** Covers what a page's rows depend on, apart from the live rows of its messages. */
    private byte[] computeDigest(StoredMailbox mailbox, MailboxDiff page) {
        Encoder out = new Encoder(4096).putBytes(page.toByteArray());
        for (ChangeRecord change : listRecords(page)) {
            if (change.hasAfter()) {
                out.putVarint(
                        folders.resolveDestination(mailbox, change.getAfter().getFolder()));
            }
            String home = change.getAfter().getGuard().getHome();
            if (!home.isEmpty()) {
                out.putVarint(folders.resolveDestination(mailbox, home));
            }
        }
        return Sha256.createDigest().digest(out.build());
    }

    private void queuePage(
            int pageIndex, StoredMailbox draft, RecordedRows rows, CutoverSource source, ChangeWriter writer) {
        StagedPage previous = pageIndex < pages.getStagedPageCount() ? pages.getStagedPage(pageIndex) : null;
        Map<Long, ChangeEffect> withdrawnEffects = previous == null ? Map.of() : previous.decodeEffects();
        for (ChangeEffect effect : withdrawnEffects.values()) {
            writer.withdrawEffect(effect);
            notice.withdrawChange(effect);
        }
        long[] messageIds = pages.getMessageIds(pageIndex);
        MailboxDiff page = source.computeChanges(messageIds);
        if (messageIds.length > 1 && page.getSerializedSize() > PartBuilder.MAX_PAGE_BYTES) {
            throw new OversizedPageException();
        }
        writer.beginPage(page.getChangesList());
        List<ChangeEffect> effects = new ArrayList<>();
        for (ChangeRecord change : listRecords(page)) {
            boolean isHidden = effects.size() < page.getHiddenChangesCount();
            effects.add(writer.writeChange(
                    change, isHidden, page.getDeleted(), withdrawnEffects.get(change.getMessageId())));
        }
        notice.putChangePage(pageIndex, page.getChangesList(), source, draft.reader);
        if (stageId == 0) {
            inlineDiff.addAllChanges(page.getChangesList()).addAllHiddenChanges(page.getHiddenChangesList());
            queue.addSealBytes(page.getSerializedSize());
            queue.addRows(rows.takeWrites());
            return;
        }
        notice.writeChangePages(draft);
        getStagedRecords(draft).putChangePage(pageIndex, page, startPosition);
        List<Row> writes = rows.takeWrites();
        if (previous != null) {
            previous.listObsoleteKeys(draft.id, writes).forEach(queue::withdrawRow);
        }
        queue.addRows(writes);
        pages.putStagedPage(pageIndex, StagedPage.create(computeDigest(draft, page), effects, writes));
    }

    /** Returns the hidden change records, and then the reported ones. */
    private static List<ChangeRecord> listRecords(MailboxDiff page) {
        return page.getHiddenChangesCount() == 0
                ? page.getChangesList()
                : Stream.concat(page.getHiddenChangesList().stream(), page.getChangesList().stream())
                        .toList();
    }

    private CutoverSeal writeLayout(StoredMailbox draft, MailboxDiff layoutDiff) {
        CutoverSeal seal = new CutoverSeal(draft.head);
        seal.changesDeletion = draft.head.deleted != layoutDiff.getDeleted();
        seal.addedRetainedBytes = emails.getAddedRetainedBytes();
        HistoryRecord.Builder record = HistoryRecord.newBuilder();
        StoredEmail noticeEmail = notice.writeRoot(draft, layoutDiff);
        if (layoutDiff.hasUserFilter()) {
            seal.userFilter =
                    layoutDiff.getUserFilter().toBuilder().clearReport().build();
        }
        if (noticeEmail == null) {
            seal.linkedFolders = folders.applyTo(draft, layoutDiff, record);
        } else {
            // The notice has the highest UID, so it stays out of the delta while pages can still allocate some.
            FolderDelta inbox = folders.getDelta(draft, draft.folders.get(FolderNames.INBOX).id);
            seal.notice = noticeEmail;
            seal.noticeUid = MessagePlacer.checkUid(inbox.getUidNext());
            seal.noticeModseq = inbox.modseq;
            inbox.addMessage(seal.noticeUid, CutoverSeal.NOTICE_FLAGS, noticeEmail.sizeBytes());
            seal.linkedFolders = folders.applyTo(draft, layoutDiff, record);
            inbox.withdrawMessage(seal.noticeUid, noticeEmail.sizeBytes());
        }
        if (stageId == 0) {
            inlineDiff.mergeFrom(layoutDiff);
        } else {
            getStagedRecords(draft).putLayout(layoutDiff, record.build(), startPosition);
            record.clearLayoutEvents();
            inlineDiff.setDeleted(layoutDiff.getDeleted()).setRulesVersion(layoutDiff.getRulesVersion());
        }
        Cutover.Builder cutover =
                Cutover.newBuilder().setUndo(undo).setDiff(inlineDiff).setHasNotice(noticeEmail != null);
        seal.setRecord(record.setVerb(Verb.newBuilder().setCutover(cutover))
                .setLastUndo(draft.getLastCutover())
                .build());
        draft.head.undos = undos;
        return seal;
    }

    /** The layout is computed whole each time, and only the rows that differ from the staged ones are shipped. */
    private void queueLayoutRows(List<Row> writes) {
        if (stageId == 0) {
            queue.addRows(writes);
            return;
        }
        Map<ByteBuffer, Row> layoutRows = new LinkedHashMap<>();
        writes.forEach(row -> layoutRows.put(ByteBuffer.wrap(row.key()), row));
        stagedLayoutRows.forEach((key, row) -> {
            if (!layoutRows.containsKey(key)) {
                queue.withdrawRow(row.key());
            }
        });
        layoutRows.forEach((key, row) -> {
            Row staged = stagedLayoutRows.get(key);
            if (staged == null || !Arrays.equals(staged.value(), row.value())) {
                queue.addRow(row);
            }
        });
        stagedLayoutRows = layoutRows;
    }

    private StagedRecords getStagedRecords(StoredMailbox draft) {
        return new StagedRecords(draft.rows, draft.id, stageId);
    }

    /** A page of several changes is too large for a row. The draft is unusable afterwards. */
    static final class OversizedPageException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
