package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.undo.worker.MailboxReplayer;

/** A restore selects from the timeline that the user sees. */
class RestoreSelectionTest extends UndoFixture {
    private static final String CLIENT = "192.0.2.66";

    private long operationId;

    @Test
    void cancelledRemovalRestoresNothing() {
        call(Requests.deliver("phishing"));
        call(Requests.addFlags(selectAll("INBOX"), "\\Deleted").setClientAddress(CLIENT));
        call(Requests.expunge(selectAll("INBOX")).setClientAddress(CLIENT));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        runUndo(createFilterRepair("discard;"));

        restoreFolder("");

        assertThat(listMessages()).isEmpty();
    }

    @Test
    void removalCountsAgainOnceTheUndoThatOverrodeItIsReverted() {
        activateFilter("fileinto \"Junk\";");
        call(Requests.deliver("invoice"));
        emptyFolder("Junk");
        runUndo(createFilterRepair("keep;"));
        runUndo(createFilterRepair("fileinto \"Trash\";"));
        restoreFolder("");
        assertThat(listMessages()).isEmpty();

        runUndo(Repair.newBuilder().addRevertedUndos(1).addRevertedUndos(2));
        restoreFolder("");

        assertThat(listMessages()).containsExactly("Junk: invoice");
    }

    @Test
    void originalReturnsBesideItsEditedUpload() {
        call(Requests.deliver("original"));
        call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        MailboxRequest.Builder upload = Requests.append("Archive", "edited");
        upload.getAppendBuilder().setContent(createContent("edited", "Message-ID: <original@example.net>"));
        call(upload);
        emptyFolder("INBOX");

        restoreFolder("");

        assertThat(listMessages()).containsExactly("Archive: edited", "INBOX: original");
    }

    @Test
    void cancelledRenameIsNotFollowed() {
        createFolder("Projects", "before");
        emptyFolder("Projects");
        call(Requests.append("Projects", "after"));
        call(Requests.renameFolder("Projects", "Hacked").setClientAddress(CLIENT));
        emptyFolder("Hacked");
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("Projects");

        assertThat(listMessages()).containsExactly("Projects: after", "Projects: before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledRenameEndsAtItsCutover(boolean isRenamedBack) {
        createFolder("Projects");
        call(Requests.renameFolder("Projects", "Work").setClientAddress(CLIENT));
        call(isRenamedBack ? Requests.renameFolder("Work", "Projects") : Requests.append("Work", "contract"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        if (isRenamedBack) {
            call(Requests.append("Projects", "contract"));
            call(Requests.renameFolder("Projects", "Work"));
        }
        emptyFolder("Work");

        restoreFolder("Work");

        assertThat(listMessages()).containsExactly("Work: contract");
    }

    @Test
    void cancelledMoveIsNotFollowed() {
        call(Requests.deliver("contract"));
        createFolder("Hacked");
        call(Requests.move(selectAll("INBOX"), "Hacked").setClientAddress(CLIENT));
        call(Requests.fetch(getFolderId("Hacked"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        MailboxRequest.Builder read = Requests.addFlags(selectAll("Hacked"), "\\Seen");
        read.getStoreFlagsBuilder().setBodyFetched(true);
        call(read);
        emptyFolder("Hacked");
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        assertThat(listMessages()).isEmpty();

        restoreFolder("");

        assertThat(listMessages()).containsExactly("INBOX: contract");
    }

    @ParameterizedTest
    @CsvSource({"INBOX,Junk", "Archive,Archive"})
    void discardAppliesToMailThatWasRestoredAndDeletedAgain(String userFolder, String expectedFolder) {
        call(Requests.deliver("phishing"));
        call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        if (!userFolder.equals("INBOX")) {
            call(Requests.move(selectAll("INBOX"), userFolder));
        }
        emptyFolder(userFolder);
        restoreFolder("");
        emptyFolder(userFolder);
        runUndo(createFilterRepair("discard;"));
        assertThat(listMessages()).isEmpty();

        restoreFolder("");

        assertThat(listMessages()).containsExactly(expectedFolder + ": phishing");
    }

    @ParameterizedTest
    @CsvSource({"false,false,''", "true,false,Junk: phishing", "true,true,Archive: phishing"})
    void discardAppliesToMailThatWasDeletedBeforeItsUndo(boolean isShown, boolean isMoved, String expected) {
        call(Requests.deliver("phishing"));
        if (isShown) {
            call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        }
        if (isMoved) {
            call(Requests.move(selectAll("INBOX"), "Archive"));
        }
        emptyFolder(isMoved ? "Archive" : "INBOX");
        runUndo(createFilterRepair("discard;"));

        restoreFolder("");
        restoreFolder("");

        assertThat(String.join(", ", listMessages())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"revert", "repair", "reverted repair"})
    void mailReturnsOnceItsDiscardIsNoLongerInForce(String end) {
        call(Requests.deliver("invoice"));
        emptyFolder("INBOX");
        runUndo(createFilterRepair("discard;"));
        runUndo(end.equals("revert") ? Repair.newBuilder().addRevertedUndos(1) : createFilterRepair("keep;"));
        if (end.equals("reverted repair")) {
            runUndo(createFilterRepair("if true { keep; }"));
            runUndo(Repair.newBuilder().addRevertedUndos(2));
        }

        restoreFolder("");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void mailReturnsOnceACancellationEndsItsDiscard() {
        createFolder("Invoices");
        call(Requests.deleteFolder("Invoices").setClientAddress(CLIENT));
        call(Requests.deliver("invoice"));
        emptyFolder("INBOX");
        runUndo(Repair.newBuilder()
                .setFilterSource("require \"mailbox\"; if not mailboxexists \"Invoices\" { discard; }"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("");

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancellation", "same discard", "reverted repair"})
    void discardDoesNotApplyToMailThatWasDeletedAfterItsUndo(String laterUndo) {
        call(Requests.deliver("invoice"));
        call(Requests.addFlags(selectAll("INBOX"), "\\Flagged"));
        runUndo(createFilterRepair("discard;"));
        assertThat(listMessages()).singleElement().asString().startsWith("INBOX: invoice");
        emptyFolder("INBOX");
        call(Requests.createFolder("Unrelated").setClientAddress(CLIENT));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        if (laterUndo.equals("same discard")) {
            runUndo(createFilterRepair("if true { discard; }"));
        } else if (laterUndo.equals("reverted repair")) {
            runUndo(createFilterRepair("keep;"));
            runUndo(Repair.newBuilder().addRevertedUndos(3));
        }

        restoreFolder("INBOX");

        assertThat(listMessages()).singleElement().asString().startsWith("INBOX: invoice");
    }

    @Test
    void discardAppliesToMailThatWasDeletedBetweenTwoDiscards() {
        call(Requests.deliver("phishing"));
        runUndo(createFilterRepair("discard;"));
        runUndo(createFilterRepair("keep;"));
        emptyFolder("INBOX");
        runUndo(createFilterRepair("if true { discard; }"));

        restoreFolder("");

        assertThat(listMessages()).isEmpty();
    }

    @Test
    void cancelledForgeryReturnsToJunk() {
        call(Requests.deliver("original"));
        call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        MailboxRequest.Builder upload = Requests.append("Archive", "forged").setClientAddress(CLIENT);
        upload.getAppendBuilder().setContent(createContent("forged", "Message-ID: <original@example.net>"));
        call(upload);
        emptyFolder("Archive");
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("");

        assertThat(listMessages()).containsExactly("INBOX: original", "Junk: forged");
    }

    @Test
    void discardOutlastsTheRevertOfALaterUndo() {
        call(Requests.deliver("phishing"));
        emptyFolder("INBOX");
        runUndo(createFilterRepair("discard;"));
        runUndo(createFilterRepair("keep;"));
        runUndo(Repair.newBuilder().addRevertedUndos(2));

        restoreFolder("");

        assertThat(listMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,''", "true,Junk: phishing"})
    void cancelledUploadDoesNotReturnToItsFolder(boolean isShown, String expected) {
        call(Requests.createFolder("Hacked").setClientAddress(CLIENT));
        call(Requests.append("Hacked", "phishing").setClientAddress(CLIENT));
        if (isShown) {
            call(Requests.fetch(getFolderId("Hacked"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        }
        call(Requests.deleteFolder("Hacked"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("");

        assertThat(String.join(", ", listMessages())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "upload", "late upload"})
    void mailThatACancelledClientHadTransferredIsNotLost(String transfer) {
        call(Requests.append("INBOX", "contract"));
        call(Requests.fetch(getFolderId("INBOX"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        call(Requests.createFolder("Hacked").setClientAddress(CLIENT));
        MailboxRequest.Builder request = transfer.equals("copy")
                ? Requests.copy(selectAll("INBOX"), "Hacked")
                : Requests.append("Hacked", "contract");
        if (!transfer.equals("late upload")) {
            call(request.setClientAddress(CLIENT));
        }
        call(Requests.addFlags(selectAll("INBOX"), "\\Deleted").setClientAddress(CLIENT));
        call(Requests.expunge(selectAll("INBOX")).setClientAddress(CLIENT));
        if (transfer.equals("late upload")) {
            call(request.setClientAddress(CLIENT));
        }
        call(Requests.deleteFolder("Hacked"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("");

        assertThat(listMessages()).containsExactly("INBOX: contract");
    }

    @Test
    void folderWhoseCreationIsCancelledStaysDeleted() {
        call(Requests.createFolder("Private").setClientAddress(CLIENT));
        call(Requests.deleteFolder("Private"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        restoreFolder("");

        assertThat(this.<List<String>>readMailbox(
                        ADDRESS, mailbox -> List.copyOf(mailbox.getFolders().listAllNames())))
                .doesNotContain("Private");
    }

    @Test
    void folderThatOutlastsItsCancelledCreationReturns() {
        call(Requests.createFolder("Projects").setClientAddress(CLIENT));
        call(Requests.append("Projects", "contract"));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        call(Requests.move(selectAll("Projects"), "Archive"));
        call(Requests.deleteFolder("Projects"));

        restoreFolder("");

        assertThat(getFolderId("Projects")).isPositive();
    }

    @Test
    void folderThatACancelledClientHadReplacedReturns() {
        createFolder("Own");
        call(Requests.deleteFolder("Own").setClientAddress(CLIENT));
        call(Requests.createFolder("Own").setClientAddress(CLIENT));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
        call(Requests.deleteFolder("Own"));

        restoreFolder("");

        assertThat(getFolderId("Own")).isPositive();
    }

    @Test
    void deletedSubfolderFollowsItsRenamedParent() {
        createFolder("Old/Sub", "invoice");
        call(Requests.deleteFolder("Old/Sub"));
        call(Requests.renameFolder("Old", "New"));

        restoreFolder("New");

        assertThat(listMessages()).containsExactly("New/Sub: invoice");
    }

    @Test
    void recreatedAncestorIsSubscribed() {
        createFolder("Parent/Child", "invoice");
        call(Requests.deleteFolder("Parent/Child"));
        call(Requests.deleteFolder("Parent"));
        call(Requests.subscribe("Parent", false));

        restoreFolder("Parent/Child");

        assertThat(this.<Boolean>readMailbox(
                        ADDRESS, mailbox -> mailbox.getFolders().isSubscribed("Parent")))
                .isTrue();
    }

    @Test
    void messagesKeepTheOrderOfTheirFolder() {
        createFolder("Projects");
        call(Requests.deliver("first"));
        call(Requests.deliver("second"));
        call(Requests.move(Requests.select(getFolderId("INBOX"), UidSet.of(2)), "Projects"));
        call(Requests.move(selectAll("INBOX"), "Projects"));
        call(Requests.deleteFolder("Projects"));

        restoreFolder("");

        List<String> subjects = readMailbox(
                ADDRESS,
                mailbox -> mailbox.listMessages("Projects").stream()
                        .map(message -> MailboxReplayer.readSubject(mailbox, message.emailId()))
                        .toList());
        assertThat(subjects).containsExactly("second", "first");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Projects", "Taxes"})
    void emailReturnsOnceToEachDeletedFolder(String firstFolder) {
        createFolder("Taxes", "invoice");
        createFolder("Projects");
        call(Requests.copy(selectAll("Taxes"), "Projects"));
        call(Requests.deleteFolder("Taxes"));
        call(Requests.deleteFolder("Projects"));

        restoreFolder(firstFolder);
        restoreFolder("");
        assertThat(listMessages()).containsExactly("Projects: invoice", "Taxes: invoice");

        call(Requests.move(selectAll("Taxes"), "Archive"));
        restoreFolder("");
        assertThat(listMessages()).containsExactly("Archive: invoice", "Projects: invoice");
    }

    private void createFolder(String name, String... subjects) {
        call(Requests.createFolder(name));
        for (String subject : subjects) {
            call(Requests.append(name, subject));
        }
    }

    private void restoreFolder(String folder) {
        ControlRequest.Builder request = ControlRequest.newBuilder()
                .setRestore(RestoreRequest.newBuilder()
                        .setOperationId(++operationId)
                        .setAddress(ADDRESS)
                        .setFolder(folder));
        ByteString page = ByteString.EMPTY;
        do {
            page = call(request.setPage(page)).getNextPage();
        } while (!page.isEmpty());
    }
}
