package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.copy;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RestoreMessages;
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
        assertThat(shard.<List<RestoreMessages>>read(view ->
                        new RestoreQuery(view, repetition, 1000).selectPage(0).commands()))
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

        RestoreQuery.Page page = new RestoreQuery.Page(List.of(), 0);
        do {
            long firstEmailId = page.firstEmailId();
            page = shard.read(view -> new RestoreQuery(view, REQUEST, 3).selectPage(firstEmailId));
            for (RestoreMessages command : page.commands()) {
                assertThat(command.getRestore().getMessagesCount()).isLessThanOrEqualTo(3);
                shard.apply(Command.newBuilder().setRestore(command));
            }
        } while (!page.commands().isEmpty());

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

    private List<RestoreMessages> selectCommands() {
        return shard.read(
                view -> new RestoreQuery(view, REQUEST, 1000).selectPage(0).commands());
    }

    private Selection.Builder selectAll(String folder) {
        return select(shard.getFolder(folder).getId(), UidSet.ALL);
    }
}
