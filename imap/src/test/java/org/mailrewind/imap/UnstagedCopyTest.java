package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OpenFolder;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TransferMessages;

/** The paged COPY requests that a front-end of release 0.3.0 sends during an upgrade. INBOX holds the UIDs 1 to 1024. */
class UnstagedCopyTest {
    private static final UidSet ALL_UIDS = UidSet.ofRange(1, 1024);

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();
    private final Placed.Builder placed = Placed.newBuilder();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void fillInbox() throws IOException {
        client = SERVER.logIn(address);
        client.appendMessages("INBOX", 1);
        for (int messageCount = 1; messageCount < 1024; messageCount *= 2) {
            copyMessages("INBOX", UidSet.ofRange(1, messageCount), "INBOX");
        }
        placed.clear();
        client.run("SELECT INBOX");
    }

    @AfterEach
    void removeFault() {
        SERVER.runBefore(_ -> false, () -> {});
    }

    @Test
    void unstagedCopyReservesItsWholeSizeWithItsFirstPage() throws IOException {
        SERVER.setQuota(address, 2 * readUsedBytes());
        runBeforePage(1, () -> client.appendMessages("Sent", 1));

        assertRefused("INBOX", "Archive", FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertThat(countMessages("Archive")).isZero();
    }

    @Test
    void unstagedCopyCompletesIfMailboxFillsBetweenPages() throws IOException {
        runBeforePage(2, () -> SERVER.setQuota(address, 1));

        copyMessages("INBOX", ALL_UIDS, "Archive");

        assertThat(countMessages("Archive")).isEqualTo(1024);
    }

    @Test
    void unstagedCopyContinuesIntoItsRenamedDestination() throws IOException {
        client.run("CREATE Target");
        runCommandsBeforeSecondPage("RENAME Target Saved", "CREATE Target");

        copyMessages("INBOX", ALL_UIDS, "Target");

        assertThat(List.of(countMessages("Saved"), countMessages("Target"))).containsExactly(1024, 0);
    }

    @Test
    void unstagedCopyLeavesNoMessageIfItsDestinationIsDeleted() throws IOException {
        client.run("CREATE Target");
        runCommandsBeforeSecondPage("DELETE Target", "CREATE Target");

        assertRefused("INBOX", "Target", FailureCode.FAILURE_CODE_NO_SUCH_DESTINATION);
        assertThat(List.of(countMessages("INBOX"), countMessages("Target"))).containsExactly(1024, 0);
    }

    /** The front-end answers this failure code with EXPUNGEISSUED and the UIDs of the first page. */
    @Test
    void unstagedCopyReportsItsCopiesIfItsSourceFolderIsDeleted() throws IOException {
        client.run("RENAME INBOX Source");
        runCommandsBeforeSecondPage("DELETE Source");

        assertRefused("Source", "Archive", FailureCode.FAILURE_CODE_NO_SUCH_FOLDER);
        assertCopied("1:500", "1:500");
    }

    @Test
    void unstagedCopyThatHasBegunCompletesAndReportsAMessageThatLeaves() throws IOException {
        runCommandsBeforeSecondPage("MOVE 1024 Trash");

        copyMessages("INBOX", ALL_UIDS, "Archive");

        assertCopied("1:1023", "1:1023");
    }

    /** Without the appended UID 1, only a scan finds another message of the email of UID 1000. */
    @Test
    void unstagedCopyThatHasBegunCompletesIfACutoverRemovesAnEmail() throws IOException {
        client.run("STORE 1 +FLAGS.SILENT \\Deleted");
        client.run("EXPUNGE");
        client.appendMessages("INBOX", 2);
        runBeforePage(2, () -> SERVER.cutOver(address, "INBOX", UidSet.of(1000, 1025), _ -> null));

        copyMessages("INBOX", UidSet.ofRange(2, 1026), "Archive");

        assertCopied("2:1024,1026", "1:1024");
    }

    /** Sends the requests of a COPY by sequence numbers. {@code uids} must be all the messages of the mailbox. */
    private void copyMessages(String source, UidSet uids, String destination) {
        long sourceId = call(MailboxRequest.newBuilder()
                        .setOpenFolder(OpenFolder.newBuilder().setName(source)))
                .getOpenedFolder()
                .getStatus()
                .getId();
        TransferMessages.Builder copy = TransferMessages.newBuilder().setDestination(destination);
        if (readAccount().getAccount().getQuotaBytes() != 0) {
            copy.getReservationBuilder().setId(1).setTotalBytes(readUsedBytes());
        }
        for (long firstUid = 1; firstUid != 0; ) {
            copy.setSelection(Selection.newBuilder()
                    .setFolderId(sourceId)
                    .setUids(uids.startingAt(firstUid).toProto())
                    .setRequireAll(firstUid == 1)
                    .setResumed(firstUid > 1));
            MailboxResponse response = call(MailboxRequest.newBuilder().setCopy(copy));
            placed.mergeFrom(response.getPlaced());
            copy.setDestinationId(response.getFolderId());
            firstUid = response.getResumeUid();
        }
    }

    private void assertRefused(String source, String destination, FailureCode expectedCode) {
        assertThatThrownBy(() -> copyMessages(source, ALL_UIDS, destination))
                .cause()
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }

    private void assertCopied(String expectedSourceUids, String expectedUids) throws IOException {
        assertThat(placed.getSourceUidsList()).isSorted();
        assertThat(placed.getUidsList()).isSorted();
        assertThat(formatUids(placed.getSourceUidsList())).isEqualTo(expectedSourceUids);
        assertThat(formatUids(placed.getUidsList())).isEqualTo(expectedUids);
        assertThat(countMessages("Archive")).isEqualTo(placed.getUidsCount());
    }

    private static String formatUids(List<Integer> uids) {
        return UidSet.of(uids.stream().mapToLong(Integer::toUnsignedLong).toArray())
                .toString();
    }

    private long readUsedBytes() {
        return readAccount().getAccount().getUsedBytes();
    }

    private MailboxResponse readAccount() {
        return call(MailboxRequest.newBuilder().setGetAccount(GetAccount.getDefaultInstance()));
    }

    private MailboxResponse call(MailboxRequest.Builder request) {
        return SERVER.call(request.setAddress(address).build());
    }

    private interface ClientAction {
        void run() throws IOException;
    }

    private void runCommandsBeforeSecondPage(String... commands) {
        runBeforePage(2, () -> {
            for (String command : commands) {
                client.run(command);
            }
        });
    }

    private void runBeforePage(int pageNumber, ClientAction action) {
        AtomicInteger pageCount = new AtomicInteger();
        SERVER.runBefore(request -> request.hasCopy() && pageCount.incrementAndGet() == pageNumber, () -> {
            try {
                action.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private int countMessages(String folder) throws IOException {
        return Integer.parseInt(client.run("STATUS " + folder + " (MESSAGES)").stream()
                .filter(line -> line.startsWith("* STATUS"))
                .findFirst()
                .orElseThrow()
                .replaceAll("\\D", ""));
    }
}
