package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.deleteFolder;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.renameFolder;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

class FolderCommandsTest extends ShardFixture {

    @Test
    void longFolderListNeedsMemoryFromTheBudget() {
        for (int index = 0; index < 300; index++) {
            shard.write(Requests.createFolder("Folder" + index));
        }
        MailboxRequest request = Requests.start()
                .setListFolders(ListFolders.getDefaultInstance())
                .build();
        Supplier<MailboxResponse> list =
                () -> shard.read(view -> MailboxQueries.answer(view, TestShard.MAILBOX, request));
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(TestShard.MAILBOX)) {
            memory.grow(MemoryBudget.PROCESS.getMaxReservationBytes());
            assertThatThrownBy(list::get).isInstanceOf(OverloadedException.class);
        }
        assertThat(list.get().getFolderList().getFoldersCount()).isEqualTo(306);
    }

    @Test
    void renameKeepsIdsAndMovesChildren() {
        Folder child = createChild("Work/2026");
        shard.write(renameFolder("Work", "Old/Work"));

        assertThat(listCustomFolders()).containsExactlyInAnyOrder("Old", "Old/Work", "Old/Work/2026");
        assertThat(shard.getFolder("Old/Work/2026").getId()).isEqualTo(child.getId());
        assertThat(createChild("Work/2026").getUidValidity()).isGreaterThan(child.getUidValidity());
    }

    @Test
    void refusalRollsBackTheVerbsOfItsCommandOnly() {
        createChild("A/x");
        createChild("B/x");
        shard.write(deleteFolder("B"));
        long position = shard.read(ShardView::getPosition);

        List<Object> results = shard.applyAll(List.of(
                TestShard.prepare(createFolder("C")).build(),
                TestShard.prepare(renameFolder("A", "B")).build()));

        assertThat(((MailboxResponse) results.get(1)).getFailure().getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_ALREADY_EXISTS);
        assertThat(listCustomFolders()).containsExactlyInAnyOrder("A", "A/x", "B/x", "C");
        assertThat(shard.read(ShardView::getPosition)).isEqualTo(position + 1);
    }

    @Test
    void invalidRequestsAreRefused() {
        createChild("Work");
        Map<MailboxRequest.Builder, FailureCode> expectedCodes = Map.of(
                deleteFolder("inbox"), FailureCode.FAILURE_CODE_NOT_PERMITTED,
                renameFolder("Junk", "Spam"), FailureCode.FAILURE_CODE_NOT_PERMITTED,
                renameFolder("Work", "Work/Sub"), FailureCode.FAILURE_CODE_NOT_PERMITTED,
                renameFolder("Missing", "Other"), FailureCode.FAILURE_CODE_NO_SUCH_FOLDER,
                createFolder("a//b"), FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                addFlags(select(99, UidSet.ALL), "\\Seen"), FailureCode.FAILURE_CODE_NO_SUCH_FOLDER,
                createFolder("X").setAddress("nobody@example.org"), FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);

        expectedCodes.forEach((request, code) ->
                assertThat(shard.tryWrite(request).getFailure().getCode()).isEqualTo(code));
    }

    @Test
    void largeFolderIsDeletedInPages() {
        shard.deliverMany(MailboxClient.PAGE_MESSAGE_COUNT + 1, "Work");

        assertThat(shard.write(deleteFolder("Work")).getResumeUid()).isNotZero();
        assertThat(shard.write(deleteFolder("Work")).getResumeUid()).isZero();
        assertThat(listCustomFolders()).isEmpty();
        assertThat(shard.readMailbox(StoredMailbox::getUsedBytes)).isZero();
    }

    @Test
    void bulkVerbsCountEveryMessageOfAnEmail() {
        shard.deliverMany(100, "INBOX");
        Folder work = createChild("Work");
        shard.write(Requests.copy(select(INBOX, UidSet.ALL), "Work"));
        shard.write(Requests.copy(select(INBOX, UidSet.ALL), "Work"));
        shard.write(Requests.copy(select(work.getId(), UidSet.ALL), "Work"));
        assertThat(listMessageCountsOfInboxEmails()).hasSize(100).containsOnly(5L);

        shard.write(deleteFolder("Work"));
        assertThat(listMessageCountsOfInboxEmails()).hasSize(100).containsOnly(1L);
    }

    @Test
    void messageIdIndexFollowsCopiesAndRemovals() {
        shard.write(deliver("a"), "Work");
        long hash = shard.readMailbox(mailbox -> mailbox.getEmails()
                .get(mailbox.listMessages("Work").getFirst().emailId())
                .messageIdHash());
        Function<StoredMailbox, Boolean> findsMessage =
                mailbox -> mailbox.getEmails().findSoleMessage(hash) != null;
        createChild("Copies");

        shard.write(Requests.copy(select(shard.getFolder("Work").getId(), UidSet.ALL), "Copies"));
        assertThat(shard.readMailbox(findsMessage)).isFalse();
        shard.write(deleteFolder("Work"));
        assertThat(shard.readMailbox(findsMessage)).isTrue();
        shard.write(deleteFolder("Copies"));
        assertThat(shard.readMailbox(findsMessage)).isFalse();
    }

    @Test
    void noPageOfALargeStoreNamesAMessageAlone() {
        shard.deliverMany(MailboxClient.PAGE_MESSAGE_COUNT + 1, "INBOX");
        int resumeUid =
                shard.write(addFlags(select(INBOX, UidSet.ALL), "\\Seen")).getResumeUid();
        shard.write(addFlags(select(INBOX, UidSet.ALL.startingAt(resumeUid)).setResumed(true), "\\Seen"));

        assertThat(shard.listHistory().getLast().getVerb().getMessagesCount()).isEqualTo(1);
        assertThat(shard.listHistory().getLast().getVerb().getSetFlags().getSplit())
                .isTrue();
        assertThat(shard.getFolder("INBOX").getUnseenCount()).isZero();
    }

    @Test
    void writeThatChangesNothingIsLoggedAndKeepsTheModseq() {
        shard.write(deliver("a"), "INBOX");
        shard.write(addFlags(select(INBOX, UidSet.of(1)), "\\Seen"));
        long modseq = shard.getFolder("INBOX").getHighestModseq();
        shard.write(addFlags(select(INBOX, UidSet.of(1)), "\\Seen"));

        assertThat(shard.listHistory()).hasSize(3);
        assertThat(shard.getFolder("INBOX").getHighestModseq()).isEqualTo(modseq);
    }

    private List<Long> listMessageCountsOfInboxEmails() {
        return shard.readMailbox(mailbox -> mailbox.listMessages("INBOX").stream()
                .map(message ->
                        mailbox.getEmails().get(message.emailId()).usage().messageCount())
                .toList());
    }

    private Folder createChild(String name) {
        shard.write(createFolder(name));
        return shard.getFolder(name);
    }

    private List<String> listCustomFolders() {
        return shard.readMailbox(mailbox -> mailbox.getFolders().listAll().stream()
                .skip(6)
                .map(Folder::getName)
                .toList());
    }
}
