package org.mailrewind.store;

import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.EmailId;
import java.util.List;
import org.mailrewind.store.notice.EmailDescriptions;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.NoticePage;

/** Builds all records of a notice in memory, from the stored emails. */
public final class NoticeRecords {
    private NoticeRecords() {}

    /** An email that has been reclaimed gets an empty description. */
    public static NoticePage read(EmailTable emails, List<ChangeRecord> changes, List<FolderRecord> folders) {
        NoticePage.Builder records = NoticePage.newBuilder().addAllFolders(folders);
        for (ChangeRecord change : changes) {
            NoticeChange.Builder record = NoticeChange.newBuilder().setChange(change);
            EmailId id = new EmailId(change.getEmailId());
            StoredEmail email = emails.find(id);
            if (email != null) {
                record.setEmail(EmailDescriptions.describe(HeaderBlock.of(emails.readHeader(id)), email.internalDateMs()));
            }
            records.addChanges(record);
        }
        return records.build();
    }
}
