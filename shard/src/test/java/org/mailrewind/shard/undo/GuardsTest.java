package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredMailbox;

/** How live writes find a family and its home in the store. The email is filed into Junk. */
class GuardsTest extends UndoFixture {
    private static final String MESSAGE_ID_FIELD = "Message-ID: <invoice@example.org>";

    @BeforeEach
    void deliverMisfiledEmail() {
        call(Requests.createFolder("Bills"));
        activateFilter("fileinto \"Junk\";");
        deliverEmail("invoice", MESSAGE_ID_FIELD);
    }

    /** The upload has no source: the body was not fetched here, or the email has several messages. */
    @ParameterizedTest
    @CsvSource({"X-TUID: abc, 0, true", "x-offlineimap: 1-2, 2, true", "X-Other: abc, 0, false"})
    void uploadWithEqualBytesJoinsTheFamily(String addedField, int copyCount, boolean isEqual) {
        call(Requests.move(selectAll("Junk"), "Drafts"));
        runUndo(createFilterRepair("keep;"));
        for (int index = 0; index < copyCount; index++) {
            call(Requests.copy(selectFirst("Drafts"), "Drafts"));
        }
        appendEmail("Archive", addedField);

        emptyFolder("Drafts");
        assertThat(listMessages().contains("INBOX: invoice")).isEqualTo(!isEqual);
        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
        verifyUndo();
    }

    /** One copy follows from the email's row, and more need a scan. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "0, true"})
    void forwardedDeletionGuardsEveryMessageOfAnOpenedEmail(int copyCount, boolean isUploaded) {
        MailboxRequest.Builder opening = Requests.addFlags(selectFirst("Junk"), "\\Seen");
        opening.getStoreFlagsBuilder().setBodyFetched(true);
        call(opening);
        for (int index = 0; index < copyCount; index++) {
            call(Requests.copy(selectFirst("Junk"), "Archive"));
        }
        if (isUploaded) {
            appendEmail("Archive", "X-TUID: abc");
        }
        runUndo(createFilterRepair("fileinto \"Bills\";"));

        call(Requests.move(selectFirst("Junk"), "Trash"));
        emptyFolder("Trash");
        assertThat(listMessages()).containsOnly("Archive: invoice");
        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("Bills: invoice");
        verifyUndo();
    }

    @Test
    void familyAboveTheCopyLimitKeepsItsGuardAndCannotBeCopied() {
        call(Requests.move(selectAll("Junk"), "Archive"));
        while (readMailbox(ADDRESS, StoredMailbox::getMessageCount) <= Guard.MAX_MESSAGE_COUNT) {
            call(Requests.copy(selectAll("Archive"), "Archive"));
        }
        runUndo(createFilterRepair("keep;"));

        assertThatThrownBy(() -> call(Requests.copy(selectFirst("Archive"), "Archive")))
                .hasMessageContaining("must not exceed " + Guard.MAX_MESSAGE_COUNT);
        while (readMailbox(
                        ADDRESS, mailbox -> mailbox.getFolders().get("Archive").getMessageCount())
                > 0) {
            emptyFolder("Archive");
        }

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void deletedHomeStandsForInboxAlthoughItsNameIsUsedAgain() {
        call(Requests.move(selectAll("Junk"), "Archive"));
        runUndo(createFilterRepair("fileinto \"Bills\";"));
        call(Requests.deleteFolder("Bills"));
        call(Requests.createFolder("Bills"));

        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
        verifyUndo();
    }

    @Test
    void cutoverThatChangesOnlyAGuardIsInvisible() {
        call(Requests.move(selectAll("Junk"), "Archive"));
        Function<StoredMailbox, List<Long>> listModseqs = mailbox -> mailbox.getFolders().listAll().stream()
                .map(Folder::getHighestModseq)
                .toList();
        List<Long> modseqs = readMailbox(ADDRESS, listModseqs);

        assertThat(runUndo(createFilterRepair("keep;")).getChanges()).isZero();

        assertThat(readMailbox(ADDRESS, listModseqs)).isEqualTo(modseqs);
        assertThat(readMailbox(ADDRESS, mailbox -> mailbox.listMessages("Archive"))
                        .getFirst()
                        .guard())
                .isNotNull();
    }

    @Test
    void returnIsLoggedAsTheUsersVerbAndListedForTheUndoOfItsGuard() {
        call(Requests.move(selectAll("Junk"), "Drafts"));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder());
        call(Requests.copy(selectAll("Drafts"), "Archive"));
        emptyFolder("Drafts");
        long position = readMailbox(ADDRESS, StoredMailbox::getVersion);

        emptyFolder("Archive");

        List<String> verbNames = readMailbox(ADDRESS, mailbox -> {
            List<String> names = new ArrayList<>();
            try (HistoryCursor history = mailbox.getHistory().open(position)) {
                history.forEachRemaining(record -> names.add(Verbs.getName(record.getVerb())));
            }
            return names;
        });
        assertThat(verbNames).containsExactly("SetFlags", "Expunge", "FollowUp");
        assertThat(readMailbox(ADDRESS, mailbox -> mailbox.getFollowUps(1).listRecords())
                        .size())
                .isEqualTo(1);
    }

    @Test
    void forwardedMoveToTrashThatReturnsKeepsTheUid() {
        runUndo(createFilterRepair("fileinto \"Bills\";"));

        MailboxResponse response = call(Requests.move(selectFirst("Junk"), "Trash"));

        assertThat(response.getPlaced().getUidsList()).isEmpty();
        assertThat(listMessages()).containsExactly("Bills: invoice");
        assertThat(readMailbox(ADDRESS, mailbox -> mailbox.getFolders().get("Bills"))
                        .getUidNext())
                .isEqualTo(2);
        verifyUndo();
    }

    @Test
    void returnedMessageThatIsListedAgainSurvivesTheRevert() {
        call(Requests.move(selectAll("Junk"), "Archive"));
        call(Requests.fetch(getFolderId("Archive"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_METADATA));
        runUndo(createFilterRepair("keep;"));
        emptyFolder("Archive");
        call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_METADATA));

        runUndo(Repair.newBuilder().addRevertedUndos(1));

        assertThat(listMessages()).containsExactly("Junk: invoice");
    }

    private void appendEmail(String folder, String addedField) {
        MailboxRequest.Builder append = Requests.append(folder, "invoice");
        append.getAppendBuilder().setContent(createContent("invoice", MESSAGE_ID_FIELD, addedField));
        call(append);
    }

    private Selection.Builder selectFirst(String folder) {
        return Requests.select(getFolderId(folder), UidSet.of(1));
    }
}
