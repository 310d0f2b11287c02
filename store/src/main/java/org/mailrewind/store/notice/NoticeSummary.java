package org.mailrewind.store.notice;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;

/**
 * Builds a notice's root from any number of records, in bounded memory: the totals, and the first records for the
 * text, compensations first. No earlier record takes the place of a removed one, so the text may list fewer than it
 * could.
 */
public final class NoticeSummary {
    /** Bounds the listed change records and folder records together. */
    public static final int MAX_LISTED_RECORD_COUNT = 50;

    private static final int MAX_LISTED_SIZE_BYTES = 64 * 1024;
    private static final int CHANGE_KIND_COUNT = 4;

    private final int[] changeCounts = new int[CHANGE_KIND_COUNT];
    private final List<NoticeChange> compensations = new ArrayList<>();
    private final List<NoticeChange> otherChanges = new ArrayList<>();
    private final List<FolderRecord> folders = new ArrayList<>();
    private int folderChangeCount;

    public static NoticeSummary of(NoticePage records) {
        NoticeSummary summary = new NoticeSummary();
        records.getChangesList().forEach(summary::addChange);
        records.getFoldersList().forEach(summary::addFolder);
        return summary;
    }

    public void addChange(NoticeChange change) {
        changeCounts[change.getChange().getKindValue()]++;
        List<NoticeChange> group = selectGroup(change.getChange());
        if (group.size() < MAX_LISTED_RECORD_COUNT && !change.getIsWithheld()) {
            group.add(change);
        }
    }

    /** Takes back an added record. Only its message id, kind and compensation flag are read. */
    public void removeChange(ChangeRecord change) {
        changeCounts[change.getKindValue()]--;
        selectGroup(change).removeIf(listed -> listed.getChange().getMessageId() == change.getMessageId());
    }

    public void addFolder(FolderRecord folder) {
        folderChangeCount++;
        if (folders.size() < MAX_LISTED_RECORD_COUNT) {
            folders.add(folder);
        }
    }

    public void removeFolder(FolderRecord folder) {
        folderChangeCount--;
        folders.remove(folder);
    }

    public void clearFolders() {
        folderChangeCount = 0;
        folders.clear();
    }

    /** Completes {@code root} with the format version, the totals and the listed records. */
    public NoticeRoot buildRoot(NoticeRoot.Builder root) {
        for (int count : changeCounts) {
            root.addChangeCounts(count);
        }
        ListingBudget budget = new ListingBudget();
        return root.setFormatVersion(NoticeRenderer.FORMAT_VERSION)
                .setFolderChangeCount(folderChangeCount)
                .setListed(NoticePage.newBuilder()
                        .addAllChanges(budget.takePrefix(compensations))
                        .addAllChanges(budget.takePrefix(otherChanges))
                        .addAllFolders(budget.takePrefix(folders)))
                .build();
    }

    private List<NoticeChange> selectGroup(ChangeRecord change) {
        return change.getCompensation() ? compensations : otherChanges;
    }

    private static final class ListingBudget {
        private int remainingCount = MAX_LISTED_RECORD_COUNT;
        private int remainingBytes = MAX_LISTED_SIZE_BYTES;

        <T extends MessageLite> List<T> takePrefix(List<T> records) {
            int count = 0;
            while (count < records.size()
                    && remainingCount > 0
                    && records.get(count).getSerializedSize() <= remainingBytes) {
                remainingBytes -= records.get(count++).getSerializedSize();
                remainingCount--;
            }
            return records.subList(0, count);
        }
    }
}
