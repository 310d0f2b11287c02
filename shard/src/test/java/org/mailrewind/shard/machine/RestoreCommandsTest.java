package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.copy;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.EmailId;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.shard.restore.RemovalHistories;
import org.mailrewind.shard.restore.RestoreQuery;
import org.mailrewind.store.FamilyFinder;

class RestoreCommandsTest extends ShardFixture {
    private static final RestoreRequest REQUEST = RestoreRequest.newBuilder()
            .setOperationId(1)
            .setAddress(Requests.ADDRESS)
            .build();

    @Test
    void restoreAddsOneMessageToAMailboxThatExceedsTheScanLimit() {
        shard.deliverMany(MailboxClient.PAGE_MESSAGE_COUNT, "Junk");
        while (shard.getFolder("INBOX").getMessageCount() <= FamilyFinder.MAX_SCANNED_ROW_COUNT) {
            shard.write(copy(selectAll("Junk"), "INBOX"));
        }
        shard.deliverMany(1, "Archive");
        shard.write(copy(selectAll("Archive"), "Trash"));
        shard.write(addFlags(selectAll("Archive"), "\\Deleted"));
        shard.write(expunge(selectAll("Archive")));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));
        RestoreMessages command = selectCommands().getFirst();

        shard.apply(Command.newBuilder().setRestore(command));

        assertThat(shard.listMessages("Archive")).hasSize(1);
        assertThat(selectCommands()).isEmpty();
        RestoreRequest repetition = REQUEST.toBuilder().setOperationId(2).build();
        shard.apply(Command.newBuilder().setStartRestore(repetition));
        assertThat(shard.<List<RestoreMessages>>read(view -> new RestoreQuery(view, repetition, 1000).selectPage()))
                .isEmpty();

        // A retried page, or a concurrent restore, logs a command that was selected before the first one applied.
        shard.apply(Command.newBuilder().setRestore(command));

        assertThat(shard.listMessages("Archive")).hasSize(1);
    }

    @Test
    void restoreEndsAlthoughAClientDeletesTheRestoredMessages() {
        shard.deliverMany(2, "INBOX");
        shard.write(addFlags(selectAll("INBOX"), "\\Deleted"));
        shard.write(expunge(selectAll("INBOX")));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));
        shard.apply(Command.newBuilder().setRestore(selectCommands().getFirst()));

        shard.write(addFlags(selectAll("INBOX"), "\\Deleted"));
        assertThat(selectCommands()).isEmpty();

        shard.write(move(selectAll("INBOX"), "Junk"));
        assertThat(selectCommands()).isEmpty();
    }

    @Test
    void windowsRestoreEachContentOnce() {
        shard.write(Requests.append("INBOX", "twice"));
        shard.deliverMany(9, "INBOX");
        shard.write(Requests.append("INBOX", "twice"));
        shard.write(addFlags(selectAll("INBOX"), "\\Deleted"));
        shard.write(expunge(selectAll("INBOX")));
        DeletedMail listing = shard.read(view -> new RestoreQuery(view, REQUEST, 3).listDeletedMail(4));
        assertThat(listing.getMessageCount()).isEqualTo(10);
        assertThat(listing).isEqualTo(shard.read(view -> new RestoreQuery(view, REQUEST, 1000).listDeletedMail(4)));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));

        restoreInWindows(3);

        assertThat(shard.listMessages("INBOX")).hasSize(10);
    }

    @Test
    void commandHashesABoundedNumberOfBytes() {
        int emailCount = 60;
        for (int index = 0; index < 2 * emailCount; index++) {
            MailboxRequest.Builder upload = Requests.append(index % 2 == 0 ? "Archive" : "Trash", "video" + index / 2);
            EmailContent.Builder content = upload.getAppendBuilder().getContentBuilder();
            content.setData(content.getData().concat(ByteString.copyFromUtf8("x".repeat(180_000))));
            shard.write(upload);
        }
        shard.write(addFlags(selectAll("Archive"), "\\Deleted"));
        shard.write(expunge(selectAll("Archive")));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));

        assertThat(selectCommands())
                .extracting(command -> command.getRestore().getMessagesCount())
                .containsExactly(47, 13);
    }

    @Test
    void folderKeepsItsOrderAcrossWindows() {
        shard.deliverMany(8, "INBOX");
        for (int uid = 8; uid > 0; uid--) {
            shard.write(move(select(shard.getFolder("INBOX").getId(), UidSet.of(uid)), "Archive"));
        }
        List<EmailId> expected = listEmailIds("Archive");
        shard.write(addFlags(selectAll("Archive"), "\\Deleted"));
        shard.write(expunge(selectAll("Archive")));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));

        restoreInWindows(3);

        assertThat(listEmailIds("Archive")).isEqualTo(expected);
    }

    @Test
    void removalsOfOneEmailFromOneFolderTakeOneEntry() {
        shard.deliverMany(1, "INBOX");
        for (int count = 0; count < 6; count++) {
            shard.write(copy(selectAll("INBOX"), "INBOX"));
        }
        shard.write(addFlags(selectAll("INBOX"), "\\Deleted"));
        shard.write(expunge(selectAll("INBOX")));

        assertThat(shard.<Integer>read(view -> RemovalHistories.countEntries(view, REQUEST)))
                .isOne();
    }

    @Test
    void concurrentRestoreIntoAnotherFolderLeavesNoDuplicate() {
        shard.write(Requests.createFolder("Projects"));
        shard.write(Requests.createFolder("Work"));
        shard.write(Requests.append("Projects", "contract"));
        shard.write(copy(selectAll("Projects"), "Work"));
        shard.write(Requests.deleteFolder("Projects"));
        shard.write(Requests.deleteFolder("Work"));
        RestoreRequest other =
                REQUEST.toBuilder().setOperationId(2).setDestination("Archive").build();
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));
        shard.apply(Command.newBuilder().setStartRestore(other));
        List<RestoreMessages> commands = new ArrayList<>(
                shard.<List<RestoreMessages>>read(view -> new RestoreQuery(view, other, 1000).selectPage()));
        commands.addAll(selectCommands());

        commands.forEach(command -> shard.apply(Command.newBuilder().setRestore(command)));
        restoreInWindows(1000);

        assertThat(shard.listMessages("Archive")).hasSize(1);
        assertThat(shard.listMessages("Projects")).isEmpty();
        assertThat(shard.listMessages("Work")).isEmpty();
    }

    @Test
    void lastRemovalReturnsAfterAPageWithItsDeletedFolder() {
        shard.deliverMany(1, "INBOX");
        shard.write(Requests.createFolder("Client"));
        shard.write(copy(selectAll("INBOX"), "Client"));
        shard.write(Requests.deleteFolder("Client"));
        shard.write(addFlags(selectAll("INBOX"), "\\Deleted"));
        shard.write(expunge(selectAll("INBOX")));
        shard.apply(Command.newBuilder().setStartRestore(REQUEST));

        restoreInWindows(1);

        assertThat(shard.listMessages("Client")).hasSize(1);
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }

    private List<EmailId> listEmailIds(String folder) {
        return shard.listMessages(folder).stream()
                .map(message -> message.emailId())
                .toList();
    }

    private void restoreInWindows(int maxRemovalCount) {
        List<RestoreMessages> commands;
        do {
            commands = shard.read(view -> new RestoreQuery(view, REQUEST, maxRemovalCount).selectPage());
            for (RestoreMessages command : commands) {
                assertThat(command.getRestore().getMessagesCount()).isLessThanOrEqualTo(maxRemovalCount);
                shard.apply(Command.newBuilder().setRestore(command));
            }
        } while (!commands.isEmpty());
    }

    private List<RestoreMessages> selectCommands() {
        return shard.read(view -> new RestoreQuery(view, REQUEST, 1000).selectPage());
    }

    private Selection.Builder selectAll(String folder) {
        return select(shard.getFolder(folder).getId(), UidSet.ALL);
    }
}
