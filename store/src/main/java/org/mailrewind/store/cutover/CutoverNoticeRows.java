package org.mailrewind.store.cutover;

import static org.mailrewind.store.kv.Family.STATE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredNotice;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.notice.NoticeRenderer;
import org.mailrewind.store.notice.NoticeSummary;
import org.mailrewind.store.notice.UserFilterNotice;

/** Builds the rows of a cutover's notice, which {@link StoredNotice} reads. */
final class CutoverNoticeRows {
    private static final int FOLDER_PAGE_SIZE = 64;

    /** As base64, more would exceed the 2 GiB that an email's size can express. */
    private static final long MAX_JSON_SIZE_BYTES = 1_500_000_000;

    private final NoticeRoot header;
    private final NoticeSummary summary = new NoticeSummary();
    private final Map<Integer, NoticePage> unwrittenPages = new LinkedHashMap<>();
    private final IntArrayList changePageSizes = new IntArrayList();
    private long changeCount;

    CutoverNoticeRows(NoticeRoot header) {
        this.header = header;
    }

    /** Adds the next page, or replaces one whose changes have been withdrawn. */
    void putChangePage(int pageIndex, List<ChangeRecord> changes, CutoverSource source, ShardReader shard) {
        NoticePage.Builder page = NoticePage.newBuilder();
        for (ChangeRecord change : changes) {
            EmailDescription email = source.describeEmail(new EmailId(change.getEmailId()));
            NoticeChange described = NoticeChange.newBuilder()
                    .setChange(change)
                    .setEmailIdSalt(shard.getEmailIdSalt(change.getEmailId()))
                    .setEmail(email == null ? EmailDescription.getDefaultInstance() : email)
                    .setIsWithheld(email == null)
                    .build();
            summary.addChange(described);
            page.addChanges(described);
        }
        changeCount += changes.size();
        unwrittenPages.put(pageIndex, page.build());
    }

    void withdrawChange(ChangeEffect effect) {
        if (effect.kind() != ChangeEffect.HIDDEN) {
            summary.removeChange(ChangeRecord.newBuilder()
                    .setMessageId(effect.messageId())
                    .setKindValue(effect.kind())
                    .setCompensation(effect.isCompensation())
                    .build());
            changeCount--;
        }
    }

    /** Writes the pages that were put since the last call. */
    void writeChangePages(StoredMailbox draft) {
        NoticeRenderer renderer = NoticeRenderer.of(
                new NoticeSummary().buildRoot(header.toBuilder()), NoticeWording.getDefaultInstance());
        unwrittenPages.forEach((pageIndex, page) -> {
            changePageSizes.size(Math.max(changePageSizes.size(), pageIndex + 1));
            changePageSizes.set(
                    pageIndex.intValue(), writePage(draft, renderer, StoredNotice.CHANGE_PAGES, pageIndex, page));
        });
        unwrittenPages.clear();
    }

    /** Writes the remaining rows, and returns the notice's email, or null if there is no record to report. */
    @Nullable
    StoredEmail writeRoot(StoredMailbox draft, MailboxDiff layoutDiff) {
        List<FolderRecord> folders = layoutDiff.getFoldersList();
        boolean hasReport = layoutDiff.getUserFilter().hasReport() && !layoutDiff.getDeleted();
        if (changeCount == 0 && folders.isEmpty() && !hasReport) {
            return null;
        }
        summary.clearFolders();
        for (FolderRecord folder : folders) {
            summary.addFolder(folder);
        }
        NoticeRoot root = UserFilterNotice.addReport(summary.buildRoot(header.toBuilder()), layoutDiff);
        NoticeRenderer renderer = draft.reader.createNoticeRenderer(root);
        Encoder row = new Encoder(root.getSerializedSize() + 16).putBytes(root.toByteArray());
        long sizeBytes = renderer.isSelfContained()
                ? renderer.computeSizeBytes()
                : renderer.computeSizeBytes(writePages(draft, renderer, folders, row));
        draft.rows.put(STATE, StoredNotice.getRootKey(draft.id, header.getUndo()), row.build());
        return StoredEmail.createNotice(
                Math.toIntExact(sizeBytes),
                renderer.computeHeaderSizeBytes(),
                header.getTimeMs(),
                renderer.getMessageId(),
                header.getUndo());
    }

    /** Adds the sizes of all pages to {@code rootRow}, and returns the size of {@code changes.json}. */
    private long writePages(StoredMailbox draft, NoticeRenderer renderer, List<FolderRecord> folders, Encoder rootRow) {
        writeChangePages(draft);
        IntArrayList folderPageSizes = new IntArrayList();
        for (int start = 0; start < folders.size(); start += FOLDER_PAGE_SIZE) {
            NoticePage page = NoticePage.newBuilder()
                    .addAllFolders(folders.subList(start, Math.min(folders.size(), start + FOLDER_PAGE_SIZE)))
                    .build();
            folderPageSizes.add(writePage(draft, renderer, StoredNotice.FOLDER_PAGES, folderPageSizes.size(), page));
        }
        long frameSizeBytes = (long) renderer.renderJsonStart().length
                + NoticeRenderer.JSON_MIDDLE.length()
                + NoticeRenderer.JSON_END.length();
        List<IntArrayList> sections = List.of(changePageSizes, folderPageSizes);
        for (IntArrayList pageSizes : sections) {
            rootRow.putVarint(pageSizes.size());
            pageSizes.intStream().forEach(rootRow::putVarint);
        }
        return computeJsonSizeBytes(frameSizeBytes, sections);
    }

    /**
     * Adds the sizes of each section's pages, and the commas between them, to {@code frameSizeBytes}.
     *
     * @throws PartBuilder.OversizedChangeException if no email can hold the result, because a cutover must not make unlisted changes
     */
    static long computeJsonSizeBytes(long frameSizeBytes, List<IntArrayList> sections) {
        long jsonSizeBytes = frameSizeBytes;
        for (IntArrayList pageSizes : sections) {
            long pageCount =
                    pageSizes.intStream().filter(sizeBytes -> sizeBytes > 0).count();
            jsonSizeBytes += pageSizes.intStream().asLongStream().sum() + Math.max(0, pageCount - 1);
        }
        if (jsonSizeBytes > MAX_JSON_SIZE_BYTES) {
            throw new PartBuilder.OversizedChangeException("the notice's changes.json would have " + jsonSizeBytes
                    + " bytes, and the limit is " + MAX_JSON_SIZE_BYTES
                    + "; skip the mailbox, and repair it in several undos with --until");
        }
        return jsonSizeBytes;
    }

    /** Returns the size of the page's JSON. An empty page has no row. */
    private int writePage(StoredMailbox draft, NoticeRenderer renderer, int section, int pageIndex, NoticePage page) {
        int sizeBytes = renderer.computeJsonSizeBytes(page);
        if (sizeBytes > 0) {
            draft.rows.put(
                    STATE, StoredNotice.getPageKey(draft.id, header.getUndo(), section, pageIndex), page.toByteArray());
        }
        return sizeBytes;
    }
}
