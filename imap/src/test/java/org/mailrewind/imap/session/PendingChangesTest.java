package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.OpenedFolder;

class PendingChangesTest {
    /** A STORE's result for a message that its own response announces. 5,000 new messages overflow the cache. */
    @ParameterizedTest
    @CsvSource({"1, 6, true", "1, 7, false", "5000, 6, true"})
    void newMessageStaysChangedIfTheClientGetsOlderFlags(int uid, long resultModseq, boolean expected) {
        FolderStatus status = FolderStatus.newBuilder().setUidNext(1).build();
        FolderView view =
                new FolderView(OpenedFolder.newBuilder().setStatus(status).build());
        PendingChanges pending = new PendingChanges(view, status);
        FolderChanges.Builder changes = FolderChanges.newBuilder().setStatus(status);
        for (int newUid = 1; newUid <= uid; newUid++) {
            changes.addMessagesBuilder().setUid(newUid).setModseq(7);
        }
        pending.addPage(changes.build());
        view.addAll(pending.takeAddedUids());
        MessageInfo result =
                MessageInfo.newBuilder().setUid(uid).setModseq(resultModseq).build();

        pending.addChanged(result);
        pending.removeChanged(result);

        assertThat(pending.getChangedUids().contains(uid)).isEqualTo(expected);
        assertThat(pending.findChanged(uid)).isNull();
    }
}
