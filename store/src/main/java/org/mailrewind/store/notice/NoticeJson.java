package org.mailrewind.store.notice;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticePage;

/** Writes the records of {@code changes.json}. It uses no JSON library, whose next version could escape differently. */
final class NoticeJson {
    // Indexed by the numbers of ChangeKind, ChangeReason and FolderChangeKind.
    private static final String[] KIND_NAMES = {"moved", "restored", "removed", "flags"};
    private static final String[] REASON_NAMES = {
        "filter", "verb-cancelled", "kept-seen", "delete-overridden", "folder-deleted", "not-forwarded"
    };
    private static final String[] FOLDER_KIND_NAMES = {"created", "removed", "subscribed", "unsubscribed"};

    private NoticeJson() {}

    static void writeChanges(NoticePage page, NoticeOutput output) {
        for (int index = 0; index < page.getChangesCount(); index++) {
            NoticeChange change = page.getChanges(index);
            writeChange(change, output.appendAscii(index == 0 ? "" : ","));
        }
    }

    static void writeFolders(NoticePage page, NoticeOutput output) {
        for (int index = 0; index < page.getFoldersCount(); index++) {
            FolderRecord folder = page.getFolders(index);
            output.appendAscii(index == 0 ? "{\"name\":" : ",{\"name\":").appendJsonString(folder.getName());
            output.appendAscii(",\"change\":\"").appendAscii(FOLDER_KIND_NAMES[folder.getKindValue()]);
            output.appendAscii("\"}");
        }
    }

    private static void writeChange(NoticeChange record, NoticeOutput output) {
        ChangeRecord change = record.getChange();
        EmailDescription email = record.getEmail();
        MessageImage before = change.getKind() == ChangeKind.CHANGE_KIND_RESTORED ? null : change.getBefore();
        MessageImage after = change.hasAfter() ? change.getAfter() : null;
        output.appendAscii("{\"email_id\":\"")
                .appendAscii(new EmailId(change.getEmailId()).formatWithSalt(record.getEmailIdSalt()));
        output.appendAscii("\",\"subject\":").appendJsonString(email.getSubject());
        output.appendAscii(",\"sender\":").appendJsonString(email.getSender());
        NoticeDates.writeRfc3339(email.getDateSeconds(), output.appendAscii(",\"date\":\""));
        output.appendAscii("\",\"change\":\"").appendAscii(KIND_NAMES[change.getKindValue()]);
        output.appendAscii("\",\"reason\":\"").appendAscii(REASON_NAMES[change.getReasonValue()]);
        output.appendAscii("\",\"compensation\":").appendAscii(change.getCompensation() ? "true" : "false");
        writeFolderName(before, output.appendAscii(",\"from_folder\":"));
        writeFolderName(after, output.appendAscii(",\"to_folder\":"));
        writeFlags(before, output.appendAscii(",\"from_flags\":"));
        writeFlags(after, output.appendAscii(",\"to_flags\":"));
        output.appendAscii("}");
    }

    private static void writeFolderName(@Nullable MessageImage image, NoticeOutput output) {
        if (image == null) {
            output.appendAscii("null");
        } else {
            output.appendJsonString(image.getFolder());
        }
    }

    private static void writeFlags(@Nullable MessageImage image, NoticeOutput output) {
        if (image == null) {
            output.appendAscii("null");
            return;
        }
        output.appendAscii("[");
        String separator = "";
        for (String name : Flags.toNames(image.getFlags())) {
            output.appendAscii(separator).appendJsonString(name);
            separator = ",";
        }
        output.appendAscii("]");
    }
}
