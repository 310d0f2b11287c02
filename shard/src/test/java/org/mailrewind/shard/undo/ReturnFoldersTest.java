package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;

/** Misfiled, unopened mail in a folder that serves as a trash under an unknown name, after the cutover. */
class ReturnFoldersTest extends UndoFixture {
    private static final String TRASH = "Old stuff";
    private static final String MESSAGE_ID_FIELD = "Message-ID: <invoice@example.org>";
    private static final String OTHER_CLIENT = "192.0.2.99";

    @BeforeEach
    void deliverMisfiledEmail() {
        call(Requests.createFolder(TRASH));
        activateFilter("fileinto \"Junk\";");
        deliverEmail("invoice", MESSAGE_ID_FIELD);
    }

    /** The larger count needs a staged cutover. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void emptyingTheFolderReturnsTheMailOnceAndListsIt(int otherEmailCount) {
        call(Requests.move(selectAll("Junk"), TRASH));
        for (int index = 0; index < otherEmailCount; index++) {
            deliverEmail("other " + index);
        }
        runUndo(createFilterRepair("keep;"));

        emptyFolder(TRASH);

        assertThat(listMessages()).hasSize(otherEmailCount + 1).contains("INBOX: invoice");
        assertThat(listFollowUpRecords())
                .singleElement()
                .satisfies(change ->
                        assertThat(change.getAfter().getFlags().getSystem()).isZero());
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
        call(Requests.move(selectAll("INBOX"), TRASH));
        emptyFolder(TRASH);
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void deletingTheFolderReturnsOneOfSeveralCopiesToTheRepairedFolder() {
        call(Requests.copy(selectAll("Junk"), TRASH));
        emptyFolder("Junk");
        runUndo(createFilterRepair("fileinto \"Archive\";"));
        call(Requests.copy(selectAll(TRASH), TRASH));

        call(Requests.deleteFolder(TRASH));

        assertThat(listMessages()).containsExactly("Archive: invoice");
    }

    @Test
    void forwardedMoveKeepsTheReturnFolder() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectRetiredUid(), TRASH));

        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "move to Trash", "revert", "move through INBOX"})
    void removalTakesEffectAfter(String step) {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        switch (step) {
            case "open" -> call(createOpening(TRASH));
            case "move through INBOX" -> {
                call(Requests.move(selectAll(TRASH), "INBOX"));
                call(Requests.move(selectAll("INBOX"), TRASH));
            }
            case "revert" -> runUndo(Repair.newBuilder().addRevertedUndos(1));
            default -> call(Requests.move(selectAll(TRASH), "Trash"));
        }

        emptyFolder(TRASH);
        emptyFolder("Trash");

        assertThat(listMessages()).isEmpty();
        assertThat(listFollowUpRecords()).isEmpty();
    }

    @Test
    void revertedRevertProtectsTheMailAgain() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        runUndo(Repair.newBuilder().addRevertedUndos(2));

        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void sourceThatAwaitsItsExpungeIsNoRemainingCopy() {
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.addFlags(selectAll("Junk"), "\\Deleted"));
        runUndo(createFilterRepair("keep;"));

        emptyFolder(TRASH);
        call(Requests.expunge(selectAll("INBOX")));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redoRestoresMailRemovedAfterTheRevert(boolean revertsRevert) {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        emptyFolder(TRASH);

        runUndo(revertsRevert ? Repair.newBuilder().addRevertedUndos(2) : createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledOpeningKeepsTheReturnFolder(boolean isRemovedBeforeCancellation) {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        directive.setRewindPoint(createSnapshot());
        call(createOpening(TRASH).setClientAddress(OTHER_CLIENT));
        if (isRemovedBeforeCancellation) {
            emptyFolder(TRASH);
        }

        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void moveByAppendPassesOnTheReturnFolder() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        call(Requests.fetch(getFolderId(TRASH), UidSet.of(1), ShownLevel.SHOWN_LEVEL_BODY));
        MailboxRequest.Builder append = Requests.append("Archive", "invoice");
        append.getAppendBuilder().setContent(createContent("invoice", MESSAGE_ID_FIELD));
        call(append);

        emptyFolder(TRASH);
        assertThat(listMessages()).containsExactly("Archive: invoice");

        emptyFolder("Archive");
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void revertEndsTheReturnFolderOfAForwardedMove() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectRetiredUid(), TRASH));
        runUndo(Repair.newBuilder().addRevertedUndos(1));

        emptyFolder(TRASH);

        assertThat(listMessages()).isEmpty();
    }

    /** Ten doublings spread the group over three pages. */
    @ParameterizedTest
    @CsvSource({"0, false, 0", "0, true, 1", "1, false, 1", "10, false, 1023"})
    void purgePreviewOmitsReturningMail(int doublingCount, boolean keepsCopy, long expectedCount) {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        if (keepsCopy) {
            call(Requests.copy(selectAll(TRASH), "Archive"));
        }
        for (int count = 1; count < 1 << doublingCount; count += Math.min(count, 256)) {
            call(Requests.copy(Requests.select(getFolderId(TRASH), UidSet.ofRange(1, Math.min(count, 256))), TRASH));
        }
        int initialCount = listMessages().size();

        ControlRequest.Builder preview = ControlRequest.newBuilder();
        preview.getPreviewPurgeBuilder().setFolder(TRASH).setReceivedBeforeMs(Long.MAX_VALUE);
        long previewCount = 0;
        do {
            var response = call(preview);
            previewCount += response.getCount();
            preview.setPage(response.getNextPage());
        } while (!preview.getPage().isEmpty());
        purgeFolder(TRASH);

        assertThat(previewCount)
                .isEqualTo(expectedCount)
                .isEqualTo(initialCount - listMessages().size());
    }

    @Test
    void purgeReturnsTheMailAndItsCancellationRestoresThePendingReturn() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        directive.setRewindPoint(createSnapshot());

        purgeFolder(TRASH);
        assertThat(listMessages()).containsExactly("INBOX: invoice");

        runUndo(Repair.newBuilder().addCancelledOperations(1));
        assertThat(listMessages()).containsExactly(TRASH + ": invoice");

        emptyFolder(TRASH);
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void redoRestoresMailMovedToTrashAfterTheRevert() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.move(selectAll(TRASH), "Trash"));
        emptyFolder("Trash");

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void redoRestoresNoCopyBesideItsSource(boolean revertsRevert, boolean emptiesJunk) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        if (emptiesJunk) {
            emptyFolder("Junk");
        }
        emptyFolder(TRASH);

        runUndo(revertsRevert ? Repair.newBuilder().addRevertedUndos(2) : createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void reinstatedMessageOfACancelledCopyInheritsThePendingReturn() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        directive.setRewindPoint(createSnapshot());
        call(Requests.copy(selectAll(TRASH), "Archive").setClientAddress(OTHER_CLIENT));
        emptyFolder(TRASH);
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));

        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void forwardedMoveGivesAPendingReturnToMailMarkedReadBeforeTheCutover() {
        call(Requests.addFlags(selectAll("Junk"), "\\Seen"));
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectRetiredUid(), TRASH));

        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardedMoveToTrashTakesEffectOnlyWhileTheCopyRemains(boolean removesCopy) {
        runUndo(createFilterRepair("keep;"));
        call(Requests.copy(selectRetiredUid(), TRASH));
        if (removesCopy) {
            emptyFolder(TRASH);
        }

        call(Requests.move(selectRetiredUid(), "Trash"));
        emptyFolder("Trash");

        assertThat(listMessages()).containsExactly((removesCopy ? "INBOX" : TRASH) + ": invoice");
        assertThat(listFollowUpRecords()).hasSize(removesCopy ? 1 : 0);
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgedCopyStaysRemovedWhileItsSourceRemains(boolean emptiesJunk) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        purgeFolder(TRASH);
        if (emptiesJunk) {
            emptyFolder("Junk");
        }

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void redoProtectsACopyOfAnAlreadyCopiedSource() {
        call(Requests.move(selectAll("Junk"), TRASH));
        call(Requests.copy(selectAll(TRASH), "Archive"));
        runUndo(createFilterRepair("keep;"));
        call(Requests.copy(selectAll(TRASH), "Drafts"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        runUndo(createFilterRepair("keep;"));

        List.of(TRASH, "Archive", "Drafts").forEach(this::emptyFolder);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void returnFolderFromACancelledMoveDoesNotReplaceThePendingReturn() {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        directive.setRewindPoint(createSnapshot());
        call(Requests.move(selectAll(TRASH), "Archive").setClientAddress(OTHER_CLIENT));
        call(Requests.move(selectAll("Archive"), "Drafts"));
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        call(Requests.move(selectAll("Drafts"), TRASH));

        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void forwardedDeletionSkipsTheSourceOfADeletedCopy() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.copy(selectRetiredUid(), TRASH));
        emptyFolder(TRASH);

        call(Requests.copy(selectRetiredUid(), "Trash"));
        call(Requests.addFlags(selectRetiredUid(), "\\Deleted"));
        call(Requests.expunge(selectRetiredUid()));
        emptyFolder("Trash");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void redoRestoresForwardedMailMovedToTrashAfterTheRevert() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectRetiredUid(), TRASH));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.move(selectAll(TRASH), "Trash"));
        emptyFolder("Trash");

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void forwardedCopyToTrashWithoutAPendingReturnJoinsNoGroup() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.copy(selectRetiredUid(), "Trash"));
        call(Requests.move(selectRetiredUid(), TRASH));
        call(Requests.move(selectAll("Trash"), "Archive"));
        runUndo(Repair.newBuilder());

        List.of(TRASH, "Archive").forEach(this::emptyFolder);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void forwardedCopyKeepsTheReturnFolderOfALaterRepair() {
        call(Requests.move(selectAll("Junk"), TRASH));
        call(Requests.move(selectAll(TRASH), "Archive").setClientAddress(OTHER_CLIENT));
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        call(Requests.copy(Requests.select(getFolderId("Archive"), UidSet.of(1)), "Drafts"));
        emptyFolder(TRASH);
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectAll("Drafts"), TRASH));

        emptyFolder(TRASH);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    /** The larger count needs a staged cutover. */
    @ParameterizedTest
    @CsvSource({"Junk,0", "Junk,20", "INBOX,0"})
    void forwardedMoveGivesNoPendingReturnToOpenedMail(String openingFolder, int otherEmailCount) {
        for (int index = 0; index < otherEmailCount; index++) {
            deliverEmail("other " + index);
        }
        if (openingFolder.equals("Junk")) {
            call(createOpening("Junk"));
        }
        runUndo(createFilterRepair("keep;"));
        if (openingFolder.equals("INBOX")) {
            call(createOpening("INBOX"));
        }
        call(Requests.move(selectRetiredUid(), TRASH));

        emptyFolder(TRASH);

        assertThat(listMessages()).hasSize(otherEmailCount);
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages()).hasSize(otherEmailCount);
    }

    @ParameterizedTest
    @CsvSource({"Junk,false", "Junk,true", "INBOX,false", "INBOX,true"})
    void forwardedMoveIgnoresACancelledOpening(String openingFolder, boolean isMovedBeforeCancellation) {
        call(Requests.addFlags(selectAll("Junk"), "\\Seen"));
        if (openingFolder.equals("Junk")) {
            call(createOpening("Junk").setClientAddress(OTHER_CLIENT));
        }
        runUndo(createFilterRepair("keep;"));
        if (openingFolder.equals("INBOX")) {
            directive.setRewindPoint(createSnapshot());
            call(createOpening("INBOX").setClientAddress(OTHER_CLIENT));
        }
        if (!isMovedBeforeCancellation) {
            runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        }
        call(Requests.move(selectRetiredUid(), TRASH));

        emptyFolder(TRASH);
        if (isMovedBeforeCancellation) {
            runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        }

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @CsvSource({"INBOX,false", "INBOX,true", "Archive,false", "Archive,true"})
    void copyStaysRemovedWhileAnotherCopyOfItsSourceRemains(String otherFolder, boolean isRemovedBeforeUndo) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.copy(selectAll("Junk"), otherFolder));
        emptyFolder("Junk");
        if (isRemovedBeforeUndo) {
            emptyFolder(TRASH);
        }

        runUndo(createFilterRepair("keep;"));
        emptyFolder(TRASH);
        assertThat(listMessages()).containsExactly(otherFolder + ": invoice");

        emptyFolder("Archive");
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"before the expunge", "after the expunge", "until Junk is emptied"})
    void copyStaysRemovedIfItsSourceIsUndeleted(String period) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.addFlags(selectAll("Junk"), "\\Deleted"));
        call(Requests.addFlags(selectAll(TRASH), "\\Deleted"));
        if (!period.equals("before the expunge")) {
            call(Requests.expunge(selectAll(TRASH)));
        }
        call(Requests.storeFlags(selectAll("Junk"), FlagOperation.FLAG_OPERATION_REMOVE, "\\Deleted"));
        call(Requests.expunge(selectAll(TRASH)));
        if (period.equals("until Junk is emptied")) {
            emptyFolder("Junk");
        }

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyStaysRemovedIfItsSourceLeavesTrash(boolean usesMove) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.move(selectAll("Junk"), "Trash"));
        emptyFolder(TRASH);
        call(usesMove ? Requests.move(selectAll("Trash"), "Archive") : Requests.copy(selectAll("Trash"), "Archive"));
        emptyFolder("Trash");

        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages()).containsExactly("Archive: invoice");

        emptyFolder("Archive");
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Junk", "INBOX"})
    void openingTheSourceEndsTheReturnOfItsCopyUnlessItIsCancelled(String openingFolder) {
        call(Requests.copy(selectAll("Junk"), TRASH));
        if (openingFolder.equals("INBOX")) {
            runUndo(createFilterRepair("keep;"));
        }
        call(createOpening(openingFolder).setClientAddress(OTHER_CLIENT));
        List.of(openingFolder, TRASH).forEach(this::emptyFolder);

        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages()).isEmpty();

        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Archive", "INBOX"})
    void copyFromTrashTakesOverThePendingReturnOutsideInbox(String destination) {
        call(Requests.move(selectAll("Junk"), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.copy(selectAll(TRASH), "Trash"));
        call(Requests.move(selectAll("Trash"), destination));
        runUndo(createFilterRepair("keep;"));

        List.of(TRASH, "Archive").forEach(this::emptyFolder);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void redoRestoresOneOfTwoMessagesThatOneExpungeRemoved() {
        call(Requests.move(selectAll("Junk"), TRASH));
        call(Requests.copy(selectAll(TRASH), TRASH));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.addFlags(Requests.select(getFolderId(TRASH), UidSet.of(2)), "\\Deleted"));
        emptyFolder(TRASH);

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void redoRestoresMailCopiedThroughARetiredUidAfterTheRevert() {
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.copy(selectRetiredUid(), TRASH));
        List.of(TRASH, "Junk").forEach(this::emptyFolder);

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void copyStaysInTrashIfItsSourceLeavesIt() {
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.move(selectAll("Junk"), "Trash"));
        call(Requests.move(selectAll(TRASH), "Trash"));
        call(Requests.move(Requests.select(getFolderId("Trash"), UidSet.of(1)), "INBOX"));

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice", "Trash: invoice");
    }

    /** A removal records only 32 of its group's deleted messages. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redoRestoresOneMessageOfALargeGroup(boolean isExpunged) {
        for (int index = 0; index < 35; index++) {
            call(Requests.copy(selectAll("Junk"), TRASH));
        }
        call(Requests.copy(selectAll("Junk"), "Archive"));
        emptyFolder("Junk");
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        call(Requests.addFlags(selectAll("Archive"), "\\Deleted"));
        call(Requests.addFlags(selectAll(TRASH), "\\Seen", "\\Deleted"));
        call(isExpunged ? Requests.expunge(selectAll(TRASH)) : Requests.addFlags(selectAll(TRASH), "\\Flagged"));
        call(Requests.expunge(selectAll("Archive")));

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).hasSize(isExpunged ? 1 : 35).containsOnlyOnce("INBOX: invoice");
    }

    @Test
    void reinstatedCopyFromBeforeTheCutoverTakesOverThePendingReturn() {
        call(Requests.copy(selectAll("Junk"), "Archive").setClientAddress(OTHER_CLIENT));
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(selectRetiredUid(), TRASH));
        emptyFolder(TRASH);
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));

        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void groupMessageOfAnEarlierTimelineTakesOverThePendingReturn() {
        call(Requests.copy(selectAll("Junk"), "Drafts").setClientAddress(OTHER_CLIENT));
        call(Requests.move(selectAll("Junk"), TRASH));
        call(Requests.move(selectAll("Drafts"), "Archive"));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));

        List.of(TRASH, "Archive").forEach(this::emptyFolder);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void skippedForwardedDeletionKeepsSeenOnMailOpenedInItsNewFolder() {
        runUndo(createFilterRepair("keep;"));
        call(Requests.addFlags(selectRetiredUid(), "\\Seen"));
        call(createOpening("INBOX"));

        call(Requests.addFlags(selectRetiredUid(), "\\Deleted"));

        assertThat(listFollowUpRecords())
                .extracting(change -> change.getAfter().getFlags().getSystem())
                .containsExactly(Flags.SEEN);
    }

    @Test
    void presentUidTakesPrecedenceOverARetiredUidOfTheSameMessage() {
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(1));

        call(Requests.addFlags(Requests.select(getFolderId("Junk"), UidSet.ofRange(1, 2)), "\\Deleted"));
        call(Requests.expunge(selectAll("Junk")));

        assertThat(listMessages()).isEmpty();
    }

    @Test
    void laterPageOfACopyCopiesTheEmailOfARemovedSurplusMessage() {
        directive.setRewindPoint(createSnapshot());
        activateFilter("keep; fileinto \"Junk\";");
        deliverEmail("spam");
        call(Requests.fetch(getFolderId("INBOX"), UidSet.of(1), ShownLevel.SHOWN_LEVEL_METADATA));
        runUndo(createFilterRepair("fileinto \"Junk\";"));

        call(Requests.copy(Requests.select(getFolderId("INBOX"), UidSet.of(1)).setResumed(true), "Archive"));

        assertThat(listMessages()).containsExactly("Archive: spam", "Junk: invoice", "Junk: spam");
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();

        call(Requests.addFlags(selectAll("Junk"), "\\Deleted"));
        Selection.Builder selection = Requests.select(getFolderId("INBOX"), UidSet.of(1));
        call(Requests.copy(selection.setResumed(true), "Sent"));
        call(Requests.expunge(selectAll("Sent")));

        assertThat(listMessages()).contains("Sent: spam");
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
    }

    @Test
    void laterPageOfACopyOmitsACancelledAppendThatARevertRestores() {
        call(Requests.append("Drafts", "cancelled").setClientAddress(OTHER_CLIENT));
        call(Requests.append("Drafts", "kept"));
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        Selection.Builder sources = Requests.select(getFolderId("Drafts"), UidSet.ofRange(1, 2));
        assertThatThrownBy(() -> call(Requests.copy(sources, "Archive"))).hasMessageContaining("no longer exists");

        var response = call(Requests.copy(sources.clone().setResumed(true), "Archive"));
        call(Requests.addFlags(sources, "\\Deleted"));
        call(Requests.expunge(sources));
        runUndo(Repair.newBuilder().addRevertedUndos(1));

        assertThat(response.getPlaced().getSourceUidsList()).containsExactly(2);
        assertThat(listMessages()).containsExactly("Archive: kept", "Drafts: cancelled", "Junk: invoice");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laterPageOfACopyCopiesTheEmailOfACancelledCopy(int otherCopyCount) {
        call(Requests.copy(selectAll("Junk"), "Drafts").setClientAddress(OTHER_CLIENT));
        for (int index = 0; index < otherCopyCount; index++) {
            call(Requests.copy(selectAll("Junk"), "Sent"));
        }
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));

        call(Requests.copy(Requests.select(getFolderId("Drafts"), UidSet.of(1)).setResumed(true), "Archive"));
        List.of("Junk", "Sent").forEach(this::emptyFolder);

        assertThat(listMessages()).containsExactly("Archive: invoice");
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "copy of a copy", "earlier undo", "forwarded copy"})
    void emailSurvivesACancelledCopyWhoseSourceIsDeletedInInbox(String variant) {
        if (variant.equals("copy of a copy")) {
            call(Requests.copy(selectAll("Junk"), TRASH).setClientAddress(OTHER_CLIENT));
            call(Requests.copy(selectAll(TRASH), "Archive"));
            emptyFolder(TRASH);
        } else if (!variant.equals("forwarded copy")) {
            call(Requests.copy(selectAll("Junk"), "Archive").setClientAddress(OTHER_CLIENT));
        }
        if (variant.equals("earlier undo")) {
            runUndo(Repair.newBuilder());
        }
        runUndo(createFilterRepair("keep;"));
        if (variant.equals("forwarded copy")) {
            call(Requests.copy(selectRetiredUid(), "Archive").setClientAddress(OTHER_CLIENT));
        }
        emptyFolder("INBOX");
        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        assertThat(listMessages())
                .containsExactly(variant.equals("copy of a copy") ? "Archive: invoice" : "INBOX: invoice");

        emptyFolder("Archive");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutoverThatListedAnotherReturnFolderKeepsThatOfALaterRepair(boolean isRevert) {
        if (isRevert) {
            runUndo(createFilterRepair("keep;"));
            call(Requests.move(selectRetiredUid(), "Archive"));
            call(Requests.copy(selectRetiredUid(), TRASH));
            runUndo(Repair.newBuilder().addRevertedUndos(1));
            call(Requests.move(selectAll("Archive"), "Trash"));
        } else {
            call(Requests.move(selectAll("Junk"), "Archive"));
            call(Requests.move(selectAll("Archive"), "Drafts").setClientAddress(OTHER_CLIENT));
            call(Requests.move(selectAll("Drafts"), TRASH));
            runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));
        }
        call(Requests.move(selectAll(TRASH), "Trash"));
        emptyFolder("Trash");

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledOpeningProtectsTheSourceOfADeletedForwardedCopy(boolean usesMove) {
        call(createOpening("Junk").setClientAddress(OTHER_CLIENT));
        if (!usesMove) {
            call(Requests.addFlags(selectAll("Junk"), "\\Deleted"));
        }
        runUndo(createFilterRepair("keep;"));
        call(Requests.copy(selectRetiredUid(), TRASH));
        emptyFolder(TRASH);
        if (usesMove) {
            call(Requests.move(selectRetiredUid(), "Trash"));
            emptyFolder("Trash");
        } else {
            call(Requests.addFlags(selectRetiredUid(), "\\Deleted"));
            call(Requests.expunge(selectRetiredUid()));
        }
        // Rule 7: a forwarded deletion guards a kept message, even an opened one.
        assertThat(listMessages()).isEqualTo(usesMove ? List.of("INBOX: invoice") : List.of());

        runUndo(Repair.newBuilder().addCancelledClients(OTHER_CLIENT));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @CsvSource({"Junk," + TRASH, TRASH + ",Junk"})
    void expungedCopyThatInheritedDeletedStaysRemovedBesideItsSource(String firstFolder, String secondFolder) {
        call(Requests.addFlags(selectAll("Junk"), "\\Deleted"));
        call(Requests.copy(selectAll("Junk"), TRASH));
        call(Requests.expunge(selectAll(firstFolder)));
        call(Requests.expunge(selectAll(secondFolder)));

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mailReturnsToItsRenamedHome(boolean isRemovedBeforeUndo) {
        call(Requests.createFolder("Bills"));
        call(Requests.move(selectAll("Junk"), TRASH));
        if (!isRemovedBeforeUndo) {
            runUndo(createFilterRepair("require \"mailbox\"; fileinto :create \"Bills\";"));
        }
        call(Requests.renameFolder("Bills", "Paid"));

        emptyFolder(TRASH);
        if (isRemovedBeforeUndo) {
            runUndo(createFilterRepair("require \"mailbox\"; fileinto :create \"Bills\";"));
        }

        assertThat(listMessages()).containsExactly("Paid: invoice");
        assertThat(runUndo(Repair.newBuilder()).getChanges()).isZero();
    }

    private void purgeFolder(String name) {
        ControlRequest.Builder purge = ControlRequest.newBuilder();
        purge.getPurgeBuilder().setOperationId(1).setFolder(name).setReceivedBeforeMs(Long.MAX_VALUE);
        do {
            purge.setPage(call(purge).getNextPage());
        } while (!purge.getPage().isEmpty());
    }

    private Selection.Builder selectRetiredUid() {
        return Requests.select(getFolderId("Junk"), UidSet.of(1));
    }

    /** Opens the message with UID 1. */
    private MailboxRequest.Builder createOpening(String folder) {
        MailboxRequest.Builder request =
                Requests.addFlags(Requests.select(getFolderId(folder), UidSet.of(1)), "\\Seen");
        request.getStoreFlagsBuilder().setBodyFetched(true);
        return request;
    }

    private List<ChangeRecord> listFollowUpRecords() {
        return readMailbox(ADDRESS, mailbox -> mailbox.getFollowUps(1).listRecords());
    }
}
