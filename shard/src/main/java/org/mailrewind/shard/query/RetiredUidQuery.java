package org.mailrewind.shard.query;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RetiredUids;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** Answers {@code list_retired_uids}. */
final class RetiredUidQuery {
    private static final int PAGE_REDIRECT_COUNT = 4096;

    private RetiredUidQuery() {}

    static void run(StoredMailbox mailbox, Selection selection, MailboxResponse.Builder response) {
        RetiredUids.Builder result = response.getRetiredUidsBuilder();
        long folderId = selection.getFolderId();
        Folder folder = mailbox.getFolders().find(folderId);
        UidSet uids = folder == null || folder.hasRedirects() ? UidSet.fromProto(selection.getUids()) : UidSet.EMPTY;
        int[] redirectCount = {0};
        for (int index = 0; index < uids.getRangeCount() && response.getResumeUid() == 0; index++) {
            mailbox.getMessages().visitRedirects(folderId, uids.getFirst(index), uids.getLast(index), redirect -> {
                if (redirectCount[0]++ == PAGE_REDIRECT_COUNT) {
                    response.setResumeUid((int) redirect.uid());
                    return false;
                }
                StoredMessage message = mailbox.getMessages().find(redirect.messageId());
                if (message != null && redirect.leadsTo(message)) {
                    result.addUids((int) redirect.uid())
                            .addMessageIds(message.id().value())
                            .addModseqs(redirect.modseq())
                            .addLiveUids(message.folderId() == folderId ? (int) message.uid() : 0);
                }
                return true;
            });
        }
    }
}
