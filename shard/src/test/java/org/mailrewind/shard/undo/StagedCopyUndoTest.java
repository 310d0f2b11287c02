package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;
import static org.mailrewind.shard.machine.Requests.select;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CopyStatus;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.shard.machine.IndexChecker;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.machine.TestCopy;

class StagedCopyUndoTest extends UndoFixture {
    private long stageCount;

    /** The record has several slices. */
    @Test
    void cancellationFromAPointAfterItsPagesRemovesTheWholeCopy() {
        deliverEmail("first");
        deliverEmail("second");
        deliverEmail("third");
        for (int index = 0; index < 14; index++) {
            copyFolder("INBOX", "INBOX");
        }
        TestCopy copy = startCopy("INBOX", "Archive");
        sendFirstPage(copy);
        copy.stageRemainingPages();
        directive.setRewindPoint(createSnapshot());
        copy.publishStage();

        runUndo(Repair.newBuilder().addCancelledClients(Requests.start().getClientAddress()));
        assertThat(countMessages("Archive", "Junk")).containsExactly(0, 0);

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(countMessages("Archive", "Junk")).containsExactly(3 << 14, 0);
    }

    /** The sources of the invoice and of its upload are in different slices, and together they end the guard. */
    @Test
    void copyEndsTheGuardOfAFamilyThatSpansSlices() {
        String messageId = "Message-ID: <invoice@example.net>";
        activateFilter("fileinto \"Junk\";");
        deliverEmail("invoice", messageId);
        runUndo(createFilterRepair("fileinto \"Sent\";"));
        call(Requests.append("Sent", "filler"));
        for (int index = 0; index < 14; index++) {
            TestCopy copy = new TestCopy(
                    this::call, ++stageCount, select(getFolderId("Sent"), UidSet.ALL.startingAt(2)), "Sent");
            if (sendFirstPage(copy) != CopyStatus.COPY_STATUS_APPLIED) {
                copy.stageRemainingPages().publishStage();
            }
        }
        MailboxRequest.Builder upload = Requests.append("Sent", "invoice");
        upload.getAppendBuilder().setContent(createContent("invoice", messageId));
        call(upload);

        copyFolder("Sent", "Archive");

        for (String folder : List.of("Sent", "Archive")) {
            long lastUid = readMailbox(
                    ADDRESS, mailbox -> mailbox.getFolders().get(folder).getUidNext() - 1);
            long firstUid = readMailbox(
                    ADDRESS,
                    mailbox -> mailbox.getMessages()
                            .find(mailbox.listMessages(folder).getFirst().id())
                            .uid());
            call(Requests.addFlags(select(getFolderId(folder), UidSet.of(firstUid, lastUid)), "\\Deleted"));
            call(Requests.expunge(select(getFolderId(folder), UidSet.of(firstUid, lastUid))));
        }
        assertThat(countMessages("Sent", "Archive")).containsExactly(1 << 14, 1 << 14);
        runUndo(Repair.newBuilder());
    }

    @Test
    void repairMovesTheSourcesAndKeepsWhatTheUserDidToTheCopies() {
        deliverToJunk(600);
        copyFolder("Junk", "Archive");
        call(Requests.move(select(getFolderId("Archive"), UidSet.ofRange(451, 550)), "Drafts"));

        runUndo(createFilterRepair("fileinto \"Sent\";"));
        assertThat(countMessages("Junk", "Sent", "Archive", "Drafts")).containsExactly(0, 600, 500, 100);

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(countMessages("Junk", "Sent", "Archive", "Drafts")).containsExactly(600, 0, 500, 100);
    }

    @Test
    void copyThatACutoverHasDiscardedCompletesThroughTheRetiredUids() {
        deliverToJunk(600);
        TestCopy copy = startCopy("Junk", "Archive");
        copy.sendPage();

        runUndo(createFilterRepair("fileinto \"Sent\";"));
        assertThat(copy.sendPage()).isEqualTo(CopyStatus.COPY_STATUS_DISCARDED);
        copyFolder("Junk", "Archive");
        assertThat(countMessages("Junk", "Sent", "Archive")).containsExactly(0, 600, 600);

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(countMessages("Junk", "Sent", "Archive")).containsExactly(600, 0, 600);
    }

    /** Each family has a source on two pages. A live write between the pages opens the first email. */
    @ParameterizedTest
    @CsvSource({"Drafts, 599", "Sent, 0"})
    void copiesJoinGuardedFamiliesUnlessTheyGoHome(String destination, int expectedReturnCount) {
        deliverToJunk(600);
        copyFolder("Junk", "Archive");
        copyFolder("Junk", "Archive");
        deleteAll("Junk");
        runUndo(createFilterRepair("fileinto \"Sent\";"));
        TestCopy copy = startCopy("Archive", destination);
        sendFirstPage(copy);
        long firstUid = readMailbox(
                ADDRESS,
                mailbox -> mailbox.getMessages()
                        .find(mailbox.listMessages("Archive").getFirst().id())
                        .uid());
        MailboxRequest.Builder opening =
                Requests.addFlags(select(getFolderId("Archive"), UidSet.of(firstUid)), "\\Seen");
        opening.getStoreFlagsBuilder().setBodyFetched(true);
        call(opening);
        copy.stageRemainingPages().publishStage();
        readMailbox(ADDRESS, IndexChecker::check);

        deleteAll("Archive");
        assertThat(countMessages("Sent")).containsExactly(destination.equals("Sent") ? 1200 : 0);
        deleteAll(destination);

        assertThat(countMessages("Sent")).containsExactly(expectedReturnCount);
        readMailbox(ADDRESS, IndexChecker::check);
        verifyUndo();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardedCopyPermitsADeletionOnlyOnceItIsPublished(boolean isPublished) {
        deliverToJunk(600);
        copyFolder("Junk", "Drafts");
        runUndo(createFilterRepair("fileinto \"Sent\";"));
        TestCopy copy = startCopy("Junk", "Archive");
        sendFirstPage(copy);
        copy.stageRemainingPages();
        if (isPublished) {
            copy.publishStage();
        }

        call(Requests.addFlags(select(getFolderId("Junk"), UidSet.of(1)), "\\Deleted"));
        call(Requests.expunge(select(getFolderId("Junk"), UidSet.of(1))));

        assertThat(countMessages("Sent")).containsExactly(isPublished ? 599 : 600);
        verifyUndo();
    }

    /** Each round removes one page, and three cover every folder of these tests. */
    private void deleteAll(String folder) {
        for (int round = 0; round < 3; round++) {
            emptyFolder(folder);
        }
    }

    private void deliverToJunk(int emailCount) {
        activateFilter("fileinto \"Junk\";");
        for (int index = 0; index < emailCount; index++) {
            deliverEmail("email" + index);
        }
    }

    private void copyFolder(String source, String destination) {
        TestCopy copy = startCopy(source, destination);
        if (sendFirstPage(copy) != CopyStatus.COPY_STATUS_APPLIED) {
            assertThat(copy.stageRemainingPages().publishStage().getCopyStatus())
                    .isEqualTo(CopyStatus.COPY_STATUS_APPLIED);
        }
    }

    private static CopyStatus sendFirstPage(TestCopy copy) {
        return Stream.generate(copy::sendPage)
                .filter(status -> status != CopyStatus.COPY_STATUS_SETTLING)
                .findFirst()
                .orElseThrow();
    }

    private TestCopy startCopy(String source, String destination) {
        return new TestCopy(this::call, ++stageCount, select(getFolderId(source), UidSet.ALL), destination);
    }

    private List<Integer> countMessages(String... folders) {
        return readMailbox(
                ADDRESS,
                mailbox -> Stream.of(folders)
                        .map(name -> mailbox.getFolders().get(name).getMessageCount())
                        .toList());
    }
}
