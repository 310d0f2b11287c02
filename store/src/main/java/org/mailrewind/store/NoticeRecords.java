package org.mailrewind.store;

import java.util.List;
import java.util.function.Consumer;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.store.notice.EmailDescriptions;

/** Builds all records of a notice in memory, from the stored emails. */
public final class NoticeRecords {
    private NoticeRecords() {}

    /** A reclaimed or withheld email gets an empty description. {@code onDescription} can account for memory. */
    public static NoticePage read(
            StoredMailbox mailbox,
            List<ChangeRecord> changes,
            List<FolderRecord> folders,
            Consumer<EmailDescription> onDescription) {
        EmailTable emails = mailbox.getEmails();
        NoticePage.Builder records = NoticePage.newBuilder().addAllFolders(folders);
        for (ChangeRecord change : changes) {
            NoticeChange.Builder record = NoticeChange.newBuilder()
                    .setChange(change)
                    .setEmailIdSalt(mailbox.getShard().getEmailIdSalt(change.getEmailId()));
            EmailId id = new EmailId(change.getEmailId());
            StoredEmail email = emails.find(id);
            record.setIsWithheld(mailbox.isImportCancellable(id));
            if (email != null && !record.getIsWithheld()) {
                record.setEmail(
                        EmailDescriptions.describe(HeaderBlock.of(emails.readHeader(id)), email.internalDateMs()));
                onDescription.accept(record.getEmail());
            }
            records.addChanges(record);
        }
        return records.build();
    }
}
