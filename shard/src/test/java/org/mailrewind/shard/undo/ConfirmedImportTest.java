package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ImportRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.store.Folder;

/** Rule 13: once a later import has confirmed an email, cancelling the first import does not change it. */
class ConfirmedImportTest extends UndoFixture {
    private static final String CLIENT = "192.0.2.66";
    private static final String OWNER = "192.0.2.1";

    @Test
    void cancelledRenameIsNotFollowed() {
        call(Requests.createFolder("Work"));
        importEmail(1, "Work");
        call(Requests.renameFolder("Work", "Hacked").setClientAddress(CLIENT));
        call(Requests.createFolder("Work"));
        importEmail(2, "Work");

        runUndo(cancelImportAndClient());

        assertThat(listMessages()).containsExactly("Work: shared");
    }

    @Test
    void renameDuringACancelledMoveIsFollowed() {
        call(Requests.createFolder("Work"));
        importEmail(1, "Work");
        call(Requests.move(selectAll("Work"), "Trash").setClientAddress(CLIENT));
        call(Requests.renameFolder("Work", "Projects"));
        importEmail(2, "Archive");

        runUndo(cancelImportAndClient());

        assertThat(listMessages()).containsExactly("Projects: shared");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveIsCancelledAfterARevertedUndo(boolean cancelsImportFirst) {
        importEmail(1, "Archive");
        if (cancelsImportFirst) {
            runUndo(Repair.newBuilder().addCancelledOperations(1));
            runUndo(Repair.newBuilder().addRevertedUndos(1));
        }
        call(Requests.move(selectMessages("Archive"), "Trash").setClientAddress(CLIENT));
        if (!cancelsImportFirst) {
            runUndo(Repair.newBuilder().addCancelledClients(CLIENT));
            runUndo(Repair.newBuilder().addRevertedUndos(1));
        }
        importEmail(2, "Archive");

        runUndo(cancelImportAndClient());

        assertThat(listMessages()).containsExactly("Archive: shared");
    }

    @Test
    void uploadIsCancelledTogetherWithTheImport() {
        importEmail(1, "INBOX");
        call(Requests.append("Archive", "shared").setClientAddress(CLIENT));
        call(Requests.fetch(getFolderId("Archive"), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        importEmail(2, "INBOX");

        runUndo(cancelImportAndClient());

        assertThat(listMessages()).containsExactly("INBOX: shared");
    }

    @Test
    void unconfirmedEmailOfTheSameFamilyGoes() {
        importEmail(1, "Archive");
        call(createImportRequest(1, "Sent", "second file"));
        call(Requests.move(selectAll("Sent"), "Trash").setClientAddress(CLIENT));
        call(Requests.move(selectAll("Archive"), "Trash").setClientAddress(CLIENT));
        importEmail(2, "Archive");

        runUndo(cancelImportAndClient());

        assertThat(listMessages()).containsExactly("Archive: shared");
    }

    @Test
    void confirmedUploadKeepsItsOriginal() {
        importEmail(1, "Archive");
        call(Requests.append("INBOX", "shared"));
        confirmFolder(2, "INBOX");
        emptyFolder("INBOX");

        runUndo(Repair.newBuilder().addCancelledOperations(1));

        assertThat(listMessages()).containsExactly("Archive: shared");
    }

    @Test
    void confirmedEmailOfAnotherImportKeepsNoEqualOne() {
        importEmail(1, "Sent");
        startImport(2);
        call(createImportRequest(2, "Archive", "second file"));
        confirmFolder(3, "Archive");

        runUndo(Repair.newBuilder().addCancelledOperations(1));

        assertThat(listMessages()).containsExactly("Archive: shared");
    }

    @Test
    void importAfterACancellationStartsNoGuard() {
        importEmail(1, "Sent");
        runUndo(Repair.newBuilder().addCancelledOperations(1));
        importEmail(2, "Archive");
        importEmail(3, "Archive");
        runUndo(Repair.newBuilder().addCancelledOperations(2));
        assertThat(listMessages()).containsExactly("Archive: shared");

        call(Requests.move(selectAll("Archive"), "Trash"));
        emptyFolder("Trash");

        assertThat(listMessages()).isEmpty();
    }

    /** {@code -DconfirmedImport.seeds=N} runs more histories. */
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("confirmedImport.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void cancellationChangesNothingInARandomHistory(long seed) {
        Random random = new Random(seed * 7919);
        List<String> folders = new ArrayList<>(List.of("Work", "INBOX", "Archive", "Trash", "Junk"));
        call(Requests.createFolder("Work"));
        importEmail(1, folders.get(random.nextInt(3)));
        for (int count = 2 + random.nextInt(8); count > 0; count--) {
            runRandomStep(random, folders);
        }
        boolean isConfirmed = importEmail(2, "Archive");
        for (int count = random.nextInt(4); count > 0; count--) {
            runRandomStep(random, folders);
        }

        if (isConfirmed) {
            assertThat(computeChanges(cancelImportAndClient()))
                    .isEqualTo(computeChanges(Repair.newBuilder().addCancelledClients(CLIENT)));
        }
        runUndo(cancelImportAndClient());
    }

    private void runRandomStep(Random random, List<String> folders) {
        List<String> usedFolders = listMessages().stream()
                .map(message -> message.substring(0, message.indexOf(':')))
                .toList();
        if (usedFolders.isEmpty()) {
            return;
        }
        String source = usedFolders.get(random.nextInt(usedFolders.size()));
        String destination = folders.get(random.nextInt(folders.size()));
        String client = random.nextBoolean() ? CLIENT : OWNER;
        switch (random.nextInt(9)) {
            case 0, 1 -> call(Requests.move(selectMessages(source), destination).setClientAddress(client));
            case 2 -> call(Requests.copy(selectMessages(source), destination).setClientAddress(client));
            case 3 ->
                call(Requests.addFlags(selectMessages(source), "\\Flagged").setClientAddress(client));
            case 4 -> call(Requests.append(destination, "shared").setClientAddress(client));
            case 5 -> call(Requests.fetch(getFolderId(source), UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
            case 6 -> {
                call(Requests.addFlags(selectMessages(source), "\\Deleted").setClientAddress(client));
                call(Requests.expunge(selectMessages(source)).setClientAddress(client));
            }
            case 7 -> {
                call(Requests.renameFolder(folders.getFirst(), folders.getFirst() + "2")
                        .setClientAddress(client));
                folders.set(0, folders.getFirst() + "2");
            }
            default -> {
                runUndo(
                        directive.getUndo() > 0 && random.nextBoolean()
                                ? Repair.newBuilder().addRevertedUndos(directive.getUndo())
                                : Repair.newBuilder().addCancelledClients(CLIENT));
                folders.set(0, "Work" + directive.getUndo() + "-");
                call(Requests.createFolder(folders.getFirst()));
            }
        }
    }

    /** Names no retired UID, so that no write is forwarded or refused. */
    private Selection.Builder selectMessages(String folder) {
        long folderId = getFolderId(folder);
        LongStream.Builder uids = LongStream.builder();
        readMailbox(
                ADDRESS,
                mailbox -> mailbox.getMessages().visit(folderId, 1, Folder.MAX_UID, message -> {
                    uids.add(message.uid());
                    return true;
                }));
        return Requests.select(folderId, UidSet.of(uids.build().toArray()));
    }

    /** Omits the reasons, which depend on the repair. */
    private List<ChangeRecord> computeChanges(Repair.Builder repair) {
        return readMailbox(
                ADDRESS,
                mailbox -> runReplayer(mailbox, repair, true).computeDiff(mailbox).getChangesList().stream()
                        .map(change -> change.toBuilder().clearReason().build())
                        .toList());
    }

    private static Repair.Builder cancelImportAndClient() {
        return Repair.newBuilder().addCancelledOperations(1).addCancelledClients(CLIENT);
    }

    private void startImport(long operationId) {
        call(ControlRequest.newBuilder()
                .setStartImport(
                        ImportRequest.newBuilder().setOperationId(operationId).setAddress(ADDRESS)));
    }

    /** Runs an import that finds the messages of {@code folder} by their bytes. */
    private void confirmFolder(long operationId, String folder) {
        startImport(operationId);
        call(Requests.addFlags(selectMessages(folder)).setOperationId(operationId));
    }

    /** Returns whether the import found the email, instead of storing it. */
    private boolean importEmail(long operationId, String folder) {
        startImport(operationId);
        long version = readMailbox(ADDRESS, mailbox -> mailbox.getVersion());
        return call(createImportRequest(operationId, folder, "file"))
                                .getPlaced()
                                .getUidsCount()
                        == 0
                && readMailbox(ADDRESS, mailbox -> mailbox.getVersion()) > version;
    }

    private static MailboxRequest.Builder createImportRequest(long operationId, String folder, String fingerprint) {
        MailboxRequest.Builder request =
                Requests.append(folder, "shared").clearClientAddress().setOperationId(operationId);
        request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8(fingerprint));
        return request;
    }
}
