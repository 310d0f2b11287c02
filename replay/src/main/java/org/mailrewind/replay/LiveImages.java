package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;

/** Gives every history record's message images in one form. */
public final class LiveImages {
    private LiveImages() {}

    /** Returns the record's images. A Cutover stores them only once, as its diff. */
    public static List<MessageImages> list(HistoryRecord record) {
        if (!record.getVerb().hasCutover()) {
            return record.getImagesList();
        }
        Cutover cutover = record.getVerb().getCutover();
        List<MessageImages> images = new ArrayList<>();
        if (!cutover.getDiff().getDeleted()) {
            cutover.getDiff().getChangesList().forEach(change -> images.add(convertChange(change)));
            cutover.getDiff().getHiddenChangesList().forEach(change -> images.add(convertChange(change)));
        }
        if (cutover.getHasNotice()) {
            Message notice = HistoryRecords.createNotice(record.getPosition());
            images.add(MessageImages.newBuilder()
                    .setMessageId(notice.id().value())
                    .setEmailId(notice.emailId().value())
                    .setAfter(notice.toImage())
                    .build());
        }
        return images;
    }

    private static MessageImages convertChange(ChangeRecord change) {
        MessageImages.Builder images =
                MessageImages.newBuilder().setMessageId(change.getMessageId()).setEmailId(change.getEmailId());
        if (change.hasBefore()) {
            images.setBefore(change.getBefore());
        }
        if (change.hasAfter()) {
            images.setAfter(change.getAfter());
        }
        return images.build();
    }
}
