package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;

/** What a notice's text shows of a diff: totals and the first records. */
final class NoticeSummary {
    private final int[] countsByKind = new int[ChangeKind.values().length];
    private final NavigableMap<Long, ChangeRecord> compensations = new TreeMap<>();
    private final NavigableMap<Long, ChangeRecord> otherChanges = new TreeMap<>();
    private List<FolderRecord> folders = List.of();

    static NoticeSummary of(MailboxDiff diff) {
        NoticeSummary summary = new NoticeSummary();
        diff.getChangesList().forEach(summary::addChange);
        summary.setFolders(diff.getFoldersList());
        return summary;
    }

    void addChange(ChangeRecord change) {
        countsByKind[change.getKind().getNumber()]++;
        selectGroup(change.getCompensation()).put(change.getMessageId(), change);
    }

    void setFolders(List<FolderRecord> folders) {
        this.folders = folders;
    }

    List<FolderRecord> getFolders() {
        return folders;
    }

    int getCount(ChangeKind kind) {
        return countsByKind[kind.getNumber()];
    }

    int getRecordCount() {
        return compensations.size() + otherChanges.size() + folders.size();
    }

    /** Returns the oldest messages' records among the compensations, or among the other changes. */
    List<ChangeRecord> listFirstChanges(boolean isCompensation, int maxCount) {
        List<ChangeRecord> changes = new ArrayList<>();
        for (ChangeRecord change : selectGroup(isCompensation).values()) {
            if (changes.size() == maxCount) {
                break;
            }
            changes.add(change);
        }
        return changes;
    }

    private NavigableMap<Long, ChangeRecord> selectGroup(boolean isCompensation) {
        return isCompensation ? compensations : otherChanges;
    }
}
