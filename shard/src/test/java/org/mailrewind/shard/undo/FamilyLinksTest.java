package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ImportRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.store.FamilyFinder;

/** A family is the same for a live write, a preview, a verification, and a replay from any rewind point. */
class FamilyLinksTest extends UndoFixture {
    private static final String CLIENT = "192.0.2.66";
    private static final String MESSAGE_ID = "Message-ID: <one@example.net>";

    @Test
    void secondCancellationOfAnImportRemovesItsMail() {
        for (long operationId = 1; operationId <= 2; operationId++) {
            importEmail(operationId);
            showFolder("INBOX");
            runUndo(Repair.newBuilder().addCancelledOperations(operationId));
            assertThat(listMessages()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledImportOfDeletedMailGoesFromEveryRewindPoint(boolean startsAtImport) {
        importEmail(1);
        emptyFolder("INBOX");
        if (startsAtImport) {
            directive.setRewindPoint(createSnapshot());
        }
        importEmail(2);
        showFolder("INBOX");

        runUndo(Repair.newBuilder().addCancelledOperations(2));

        assertThat(listMessages()).isEmpty();
    }

    @Test
    void commitLinksAnUploadToADeliveryAfterThePreview() {
        call(upload("Sent", "question", MESSAGE_ID));
        directive.setRewindPoint(createSnapshot());
        call(Requests.addFlags(selectAll("Sent"), "\\Flagged").setClientAddress(CLIENT));
        replayUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        deliverEmail("question", "Received: by list", MESSAGE_ID);
        call(upload("Archive", "question", "Received: by list", MESSAGE_ID).setClientAddress(CLIENT));
        showFolder("Archive");

        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(listMessages()).containsExactly("INBOX: question", "Sent: question");
        verifyUndo();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledUploadWithoutMessageIdFindsItsOriginal(boolean startsAtUpload) {
        deliverEmail("report");
        if (startsAtUpload) {
            directive.setRewindPoint(createSnapshot());
        }
        call(upload("Archive", "report").setClientAddress(CLIENT));
        showFolder("Archive");

        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(listMessages()).containsExactly("INBOX: report");
    }

    /** The guard covers the edited copy, so it returns nothing while that is kept. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceLinksAnUploadFromEveryRewindPoint(boolean startsAfterUpload) {
        deliverEmail("original", MESSAGE_ID);
        showFolder("INBOX");
        call(upload("Archive", "edited", MESSAGE_ID));
        if (startsAfterUpload) {
            directive.setRewindPoint(createSnapshot());
        }
        call(Requests.move(selectAll("INBOX"), "Trash").setClientAddress(CLIENT));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        call(Requests.move(Requests.select(getFolderId("Trash"), UidSet.of(1)), "Sent"));
        emptyFolder("Sent");

        assertThat(listMessages()).containsExactly("Archive: edited");
    }

    @Test
    void forwardedDeletionSeesAnUploadedEdition() {
        activateFilter("fileinto \"Sent\";");
        deliverEmail("original", MESSAGE_ID);
        Selection.Builder retiredUid = Requests.select(getFolderId("Sent"), UidSet.of(1));
        showFolder("Sent");
        MailboxRequest.Builder opening = Requests.addFlags(retiredUid, "\\Seen");
        opening.getStoreFlagsBuilder().setBodyFetched(true);
        call(opening);
        runUndo(createFilterRepair("keep;"));
        call(upload("Archive", "edited", MESSAGE_ID));

        call(Requests.move(retiredUid, "Trash"));

        assertThat(listMessages()).containsExactly("Archive: edited", "Trash: original");
        runUndo(Repair.newBuilder());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liveWriteLinksEqualEmailsWithoutMessageId(boolean uploadsBeforeUndo) {
        activateFilter("fileinto \"Junk\";");
        deliverEmail("alert");
        Selection.Builder retiredUid = Requests.select(getFolderId("Junk"), UidSet.of(1));
        if (uploadsBeforeUndo) {
            showFolder("Junk");
            call(upload("Sent", "alert"));
            MailboxRequest.Builder opening = Requests.addFlags(retiredUid, "\\Seen");
            opening.getStoreFlagsBuilder().setBodyFetched(true);
            call(opening);
        }
        runUndo(createFilterRepair("keep;"));
        if (!uploadsBeforeUndo) {
            call(upload("Sent", "alert"));
        }

        call(Requests.move(retiredUid, "Trash"));

        assertThat(listMessages()).containsExactly("Sent: alert", "Trash: alert");
        runUndo(Repair.newBuilder());
    }

    @Test
    void liveWriteFollowsALongChainOfSources() {
        activateFilter("fileinto \"Junk\";");
        deliverEmail("original", MESSAGE_ID);
        call(Requests.createFolder("Work"));
        String folder = "Junk";
        for (int index = 0; index < 20; index++) {
            showFolder(folder);
            String next = index % 2 == 0 ? "Drafts" : "Work";
            call(upload(next, "edit " + index, MESSAGE_ID));
            if (index == 0) {
                call(Requests.addFlags(selectAll(folder), "\\Deleted").setClientAddress(CLIENT));
                call(Requests.expunge(selectAll(folder)).setClientAddress(CLIENT));
            } else {
                emptyFolder(folder);
            }
            folder = next;
        }
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        showFolder("Junk");
        MailboxRequest.Builder opening = Requests.addFlags(selectAll("Junk"), "\\Seen");
        opening.getStoreFlagsBuilder().setBodyFetched(true);
        call(opening);
        runUndo(createFilterRepair("keep;"));

        call(Requests.move(Requests.select(getFolderId("Junk"), UidSet.of(2)), "Trash"));

        assertThat(listMessages()).containsExactly("Trash: original", "Work: edit 19");
        runUndo(Repair.newBuilder());
    }

    @Test
    void twoDeliveriesWithEqualTraceFieldsAreNoEditions() {
        deliverEmail("decoy", "Received: by mx; one second", MESSAGE_ID);
        deliverEmail("phishing", "Received: by mx; one second", MESSAGE_ID);
        Selection.Builder decoy = Requests.select(getFolderId("INBOX"), UidSet.of(1));
        call(Requests.addFlags(decoy, "\\Deleted"));
        call(Requests.expunge(decoy));

        runUndo(createFilterRepair("if header :is \"Subject\" \"phishing\" { discard; }"));

        assertThat(listMessages()).isEmpty();
    }

    @Test
    void onlyTheCommitStopsACancelledImport() {
        importEmail(1);
        replayUndo(Repair.newBuilder().addCancelledOperations(1));
        call(upload("INBOX", "during the preview").setOperationId(1));

        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThatThrownBy(() -> call(upload("INBOX", "late").setOperationId(1)))
                .hasMessageContaining("has stopped it");
        assertThat(listMessages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emailStaysWhileAnImportThatFoundItIsInForce(boolean matchesFingerprint) {
        MailboxRequest.Builder shared = upload("Archive", "shared");
        shared.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        importEmail(1);
        call(shared.setOperationId(1));
        startImport(2);
        call((matchesFingerprint ? shared : Requests.addFlags(selectAll("Archive"))).setOperationId(2));

        runUndo(Repair.newBuilder().addCancelledOperations(1));
        assertThat(listMessages()).containsExactly("Archive: shared");

        runUndo(Repair.newBuilder().addCancelledOperations(2));
        assertThat(listMessages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterImportKeepsEveryCopyOfAnEmail(boolean expungesSource) {
        MailboxRequest.Builder shared = upload("Archive", "shared");
        shared.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(shared.setOperationId(1));
        call(Requests.copy(selectAll("Archive"), "Sent"));
        call(Requests.copy(selectAll("Archive"), "Drafts"));
        call(Requests.addFlags(selectAll("Archive"), "\\Deleted"));
        if (expungesSource) {
            emptyFolder("Archive");
        }
        startImport(2);
        call(shared.setOperationId(2));

        runUndo(Repair.newBuilder().addCancelledOperations(1));
        verifyUndo();

        emptyFolder("Archive");
        assertThat(listMessages()).containsExactly("Drafts: shared", "Sent: shared");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmedEmailLeavesTheFolderOfACancelledMove(boolean emptiesTrash) {
        MailboxRequest.Builder shared = upload("Archive", "shared").clearClientAddress();
        shared.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(shared.setOperationId(1));
        call(Requests.move(selectAll("Archive"), "Trash").setClientAddress(CLIENT));
        startImport(2);
        call(shared.setOperationId(2));
        if (emptiesTrash) {
            emptyFolder("Trash");
        }

        runUndo(Repair.newBuilder().addCancelledOperations(1).addCancelledClients(CLIENT));

        assertThat(listMessages()).containsExactly("Archive: shared");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmedEmailKeepsFlagsSetAfterACancelledMove(boolean cancelsMoveFirst) {
        MailboxRequest.Builder shared = importAndMoveToTrash();
        if (cancelsMoveFirst) {
            runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        }
        call(Requests.addFlags(selectAll(cancelsMoveFirst ? "Archive" : "Trash"), "\\Flagged"));
        startImport(2);
        call(shared.setOperationId(2));

        runUndo(Repair.newBuilder().addCancelledOperations(1).addCancelledClients(CLIENT));

        assertThat(listMessages()).containsExactly("Archive: shared");
        FlagSet flags = readMailbox(
                ADDRESS, mailbox -> mailbox.listMessages("Archive").getFirst().flags());
        assertThat(Flags.hasAny(flags, Flags.FLAGGED)).isTrue();
    }

    @Test
    void confirmedEmailStaysOutOfAFolderThatTheUserEmptiedAfterAnUndo() {
        MailboxRequest.Builder shared = importAndMoveToTrash();
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        call(Requests.createFolder("Work"));
        call(Requests.copy(selectAll("Archive"), "Work"));
        emptyFolder("Archive");
        startImport(2);
        call(shared.setOperationId(2));

        runUndo(Repair.newBuilder().addCancelledOperations(1));

        assertThat(listMessages()).containsExactly("Work: shared");
    }

    @Test
    void cancelledUploadOfAConfirmedEmailStaysRemoved() {
        MailboxRequest.Builder shared = upload("INBOX", "shared").clearClientAddress();
        shared.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(shared.setOperationId(1));
        call(upload("Archive", "shared").setClientAddress(CLIENT));
        call(Requests.fetch(getFolderId("Archive"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        assertThat(listMessages()).containsExactly("INBOX: shared");
        startImport(2);
        call(shared.setOperationId(2));

        runUndo(Repair.newBuilder().addCancelledOperations(1));

        assertThat(listMessages()).containsExactly("INBOX: shared");
    }

    /** Imports an email into Archive as operation 1, moves it to Trash as {@code CLIENT}, and returns the import's request. */
    private MailboxRequest.Builder importAndMoveToTrash() {
        MailboxRequest.Builder shared = upload("Archive", "shared").clearClientAddress();
        shared.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(shared.setOperationId(1));
        call(Requests.move(selectAll("Archive"), "Trash").setClientAddress(CLIENT));
        return shared;
    }

    @Test
    void importStoresAnEmailAgainIfAllItsMessagesAreMarked() {
        MailboxRequest.Builder request = upload("Archive", "contract");
        request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(request.setOperationId(1));
        call(Requests.addFlags(selectAll("Archive"), "\\Deleted"));
        call(Requests.copy(selectAll("Archive"), "Trash"));

        assertThat(call(request).getPlaced().getUidsList()).hasSize(1);
    }

    @Test
    void repeatedImportFindsCopiesBesideAFolderAboveTheScanLimit() {
        MailboxRequest.Builder request = upload("INBOX", "contract");
        request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
        startImport(1);
        call(request.setOperationId(1));
        // These folders have higher ids than Archive.
        call(Requests.createFolder("Work"));
        call(Requests.createFolder("Taxes"));
        call(Requests.copy(selectAll("INBOX"), "Work"));
        call(Requests.copy(selectAll("INBOX"), "Taxes"));
        emptyFolder("INBOX");
        call(upload("Archive", "filler"));
        while (readMailbox(
                        ADDRESS, mailbox -> mailbox.getFolders().get("Archive").getMessageCount())
                <= FamilyFinder.MAX_SCANNED_ROW_COUNT) {
            call(Requests.copy(selectAll("Archive"), "Archive"));
        }

        assertThat(call(request).getPlaced().getUidsList()).isEmpty();

        // Both copies now follow more rows than a bounded scan reads.
        call(Requests.move(selectAll("Work"), "Archive"));
        call(Requests.move(selectAll("Taxes"), "Archive"));
        assertThat(call(request).getPlaced().getUidsList()).isEmpty();
    }

    private void startImport(long operationId) {
        call(ControlRequest.newBuilder()
                .setStartImport(
                        ImportRequest.newBuilder().setOperationId(operationId).setAddress(ADDRESS)));
    }

    private void importEmail(long operationId) {
        startImport(operationId);
        call(upload("INBOX", "private", MESSAGE_ID).clearClientAddress().setOperationId(operationId));
    }

    private void showFolder(String name) {
        call(Requests.fetch(getFolderId(name), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
    }

    private static MailboxRequest.Builder upload(String folder, String subject, String... fields) {
        MailboxRequest.Builder request = Requests.append(folder, subject);
        request.getAppendBuilder().setContent(createContent(subject, fields));
        return request;
    }
}
