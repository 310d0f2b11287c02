package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.shard.machine.IndexChecker;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.query.ChangeQuery;

/** Renaming and deleting folders around an undo. */
class FolderIdentityTest extends UndoFixture {
    private static final String INTRUDER = "192.0.2.66";

    /** A cutover of more than 8 messages is staged. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 3", "true, 40", "false, 0", "false, 3", "false, 40"})
    void cancellationContinuesTheFolder(boolean renames, int messageCount) {
        FolderStatus before = createFolder("Work", messageCount);
        MailboxRequest.Builder request =
                renames ? Requests.renameFolder("Work", "Stolen") : Requests.deleteFolder("Work");
        call(request.setClientAddress(INTRUDER));

        runUndo(Repair.newBuilder().addCancelledClients(INTRUDER));
        FolderStatus restored = checkContinuation(before);

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        runUndo(Repair.newBuilder().addRevertedUndos(2));
        restored = checkContinuation(restored);

        call(Requests.deleteFolder("Work").setClientAddress(INTRUDER));
        runUndo(Repair.newBuilder().addCancelledClients(INTRUDER));
        checkContinuation(restored);
    }

    @Test
    void continuedFolderSkipsTheUidsThatWereUsedUnderAnotherName() {
        createFolder("Work", 1);
        call(Requests.renameFolder("Work", "Stolen").setClientAddress(INTRUDER));
        call(Requests.append("Stolen", "planted").setClientAddress(INTRUDER));
        call(Requests.deleteFolder("Stolen").setClientAddress(INTRUDER));

        runUndo(Repair.newBuilder().addCancelledClients(INTRUDER));

        assertThat(getStatus("Work").getUidNext()).isEqualTo(4);
    }

    @Test
    void renamedFolderThatOutlastsTheUndoSharesNoIdentity() {
        FolderStatus before = createFolder("Work", 1);
        call(Requests.renameFolder("Work", "Stolen").setClientAddress(INTRUDER));
        call(Requests.append("Stolen", "own"));

        runUndo(Repair.newBuilder().addCancelledClients(INTRUDER));

        assertThat(getStatus("Stolen").getUidValidity()).isEqualTo(before.getUidValidity());
        assertThat(getStatus("Work").getUidValidity()).isGreaterThan(before.getUidValidity());
        assertThat(getObjectId(getStatus("Work"))).isNotEqualTo(getObjectId(before));
    }

    @Test
    void deletionIsRefusedForRepairedMailBeyondTheFirstPage() {
        createFolder("Work", 1);
        while (getStatus("Work").getMessageCount() <= MailboxClient.PAGE_MESSAGE_COUNT) {
            call(Requests.copy(selectAll("Work"), "Work"));
        }
        activateFilter("fileinto \"Junk\";");
        deliverEmail("misfiled");
        runUndo(createFilterRepair("fileinto \"Work\";"));
        MailboxRequest.Builder deletion = Requests.deleteFolder("Work");
        deletion.getDeleteFolderBuilder().setSparesRepairedMail(true);

        assertThatThrownBy(() -> call(deletion)).hasMessageContaining("a repair has put mail");
    }

    /** A client with the cache {@code before} must learn that its UIDs are gone, and of every new one. */
    private FolderStatus checkContinuation(FolderStatus before) {
        FolderStatus after = getStatus(before.getName());
        assertThat(after.getUidValidity()).isEqualTo(before.getUidValidity());
        assertThat(getObjectId(after)).isEqualTo(getObjectId(before));
        assertThat(after.getUidNext()).isGreaterThanOrEqualTo(before.getUidNext());
        FolderSync sync = FolderSync.newBuilder()
                .setFolderId(after.getId())
                .setModseq(before.getHighestModseq())
                .build();
        FolderChanges changes = readMailbox(ADDRESS, mailbox -> ChangeQuery.read(mailbox, sync));
        assertThat(changes.hasExisting()).isTrue();
        assertThat(changes.getMessagesCount()).isEqualTo(before.getMessageCount());
        assertThat(UidSet.fromProto(changes.getExisting())
                        .startingAt(before.getUidNext())
                        .size())
                .isEqualTo(before.getMessageCount());
        readMailbox(ADDRESS, IndexChecker::check);
        return after;
    }

    private FolderStatus createFolder(String name, int messageCount) {
        call(Requests.createFolder(name));
        for (int index = 0; index < messageCount; index++) {
            call(Requests.append(name, name + index));
        }
        return getStatus(name);
    }

    private FolderStatus getStatus(String name) {
        return call(Requests.openFolder(name)).getOpenedFolder().getStatus();
    }

    private static long getObjectId(FolderStatus status) {
        return status.getObjectId() != 0 ? status.getObjectId() : status.getId();
    }
}
