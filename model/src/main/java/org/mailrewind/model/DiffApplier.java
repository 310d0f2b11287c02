package org.mailrewind.model;

import java.util.List;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;

/** Applies a cutover's diff to the live state from which it was computed. */
public final class DiffApplier {
    private DiffApplier() {}

    public static void apply(MailboxState state, MailboxDiff diff) {
        state.setDeleted(diff.getDeleted());
        if (diff.getDeleted()) {
            return;
        }
        for (FolderRecord folder : diff.getFoldersList()) {
            // A deleted mailbox that returns still stores folders that the diff reports as created.
            if (folder.getKind() == FolderChangeKind.FOLDER_CHANGE_KIND_CREATED && !state.hasFolder(folder.getName())) {
                state.createFolder(folder.getName());
            }
        }
        diff.getHiddenChangesList().forEach(change -> applyChange(state, change));
        diff.getChangesList().forEach(change -> applyChange(state, change));
        applyRemovalsAndSubscriptions(state, diff.getHiddenFoldersList());
        applyRemovalsAndSubscriptions(state, diff.getFoldersList());
        diff.getDiscardedEmailsList().forEach(id -> state.setDiscarded(new EmailId(id), true));
        diff.getUndiscardedEmailsList().forEach(id -> state.setDiscarded(new EmailId(id), false));
    }

    private static void applyChange(MailboxState state, ChangeRecord change) {
        if (change.hasAfter()) {
            state.putMessage(Message.fromImage(change.getMessageId(), change.getEmailId(), change.getAfter()));
        } else {
            state.removeMessage(new MessageId(change.getMessageId()));
        }
    }

    private static void applyRemovalsAndSubscriptions(MailboxState state, List<FolderRecord> folders) {
        for (FolderRecord folder : folders) {
            switch (folder.getKind()) {
                case FOLDER_CHANGE_KIND_CREATED -> {}
                case FOLDER_CHANGE_KIND_REMOVED -> state.removeFolder(folder.getName());
                case FOLDER_CHANGE_KIND_SUBSCRIBED -> state.setSubscribed(folder.getName(), true);
                case FOLDER_CHANGE_KIND_UNSUBSCRIBED -> state.setSubscribed(folder.getName(), false);
                case UNRECOGNIZED ->
                    throw new IllegalArgumentException("unknown folder change " + folder.getKindValue());
            }
        }
    }
}
