package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;

/** Writes that take several pages, while a second session changes the mailbox. INBOX holds the UIDs 1 to 1024. */
class PagedWriteTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @AutoClose
    private TestClient other;

    @BeforeEach
    void fillInbox() throws IOException {
        client = SERVER.logIn(address);
        other = SERVER.logIn(address);
        client.appendMessages("INBOX", 1);
        client.run("SELECT INBOX");
        for (int i = 0; i < 10; i++) {
            client.run("COPY 1:* INBOX");
        }
        client.run("CREATE Keep");
        client.run("COPY 1:2 Keep");
    }

    @AfterEach
    void removeFault() {
        SERVER.runBefore(_ -> false, () -> {});
    }

    @Test
    void deleteSparesAFolderThatTakesItsName() throws IOException {
        client.run("RENAME INBOX Target");
        replaceTargetBeforeSecondPage(MailboxRequest::hasDeleteFolder);

        client.sendLine("t DELETE Target");

        assertThat(client.readLine()).startsWith("* BYE [UNAVAILABLE]");
        assertThat(countMessages("Target")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID MOVE 1:* Target", "RENAME INBOX Target"})
    void unstagedTransferContinuesIntoItsRenamedDestination(String command) throws IOException {
        if (!command.startsWith("RENAME")) {
            client.run("CREATE Target");
        }
        replaceTargetBeforeSecondPage(request -> request.hasCopy()
                || request.hasMove()
                || request.getRenameFolder().getSource().equals("INBOX"));

        client.run(command);

        assertThat(List.of(countMessages("Saved"), countMessages("Target"))).containsExactly(1024, 2);
    }

    @Test
    void stagedCopyUsesTheFolderThatHasTheNameAtItsPublication() throws IOException {
        client.run("CREATE Target");
        replaceTargetBeforeSecondPage(MailboxRequest::hasCopy);
        client.run("COPY 1:* Target");
        assertThat(List.of(countMessages("Saved"), countMessages("Target"))).containsExactly(0, 1026);
    }

    @ParameterizedTest
    @CsvSource({"Source, NONEXISTENT", "Keep, TRYCREATE"})
    void stagedCopyIsRefusedIfItsFolderIsDeleted(String folder, String code) throws IOException {
        client.run("RENAME INBOX Source");
        client.run("SELECT Source");
        runBeforeSecondPage(MailboxRequest::hasCopy, "DELETE " + folder);
        assertThat(client.exchange("COPY 1:* Keep").getLast()).startsWith("t NO [" + code + "]");
        other.run("CREATE " + folder);
        assertThat(countMessages("Keep")).isEqualTo(folder.equals("Keep") ? 0 : 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY 1000", "COPY 999:1001", "COPY 1:*", "MOVE 999:1001", "MOVE 1:*"})
    void transferBySequenceNumberOfAnExpungedMessageAppliesNothing(String command) throws IOException {
        other.run("SELECT INBOX");
        other.run("MOVE 1000 Trash");

        List<String> responses = client.exchange(command + " Archive");

        assertThat(responses.getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(responses.contains("* 1000 EXPUNGE")).isEqualTo(command.startsWith("MOVE"));
        assertThat(countMessages("Archive")).isZero();
    }

    /** With 1,024 messages, the retired UID and the live UID of each are in different pages. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1024})
    void deletionByRetiredAndLiveUidAppliesToTheLiveUid(int count) throws IOException {
        selectRetiredAndLiveUids(count);

        client.run("STORE 1:* +FLAGS.SILENT \\Deleted");
        client.run("EXPUNGE");

        assertThat(countMessages("Junk")).isZero();
        assertThat(countMessages("INBOX")).as("no follow-up notice").isEqualTo(1024 - count);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1024})
    void failedConditionalStoreListsRetiredAndLiveUid(int count) throws IOException {
        selectRetiredAndLiveUids(count);

        assertThat(client.run("STORE 1:* (UNCHANGEDSINCE 1) +FLAGS Red").getLast())
                .contains("[MODIFIED 1:" + 2 * count + "]");
    }

    @ParameterizedTest
    @CsvSource({"COPY, 3", "COPY, 1024", "MOVE, 3", "MOVE, 1024"})
    void transferByRetiredAndLiveUidReportsTheLiveUid(String command, int count) throws IOException {
        selectRetiredAndLiveUids(count);

        assertThat(client.run(command + " 1:* Archive"))
                .filteredOn(line -> line.contains("[COPYUID"))
                .singleElement()
                .asString()
                .contains(" %d:%d 1:%d]".formatted(count + 1, 2 * count, count));
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY", "MOVE"})
    void transferByTwoRetiredUidsInDifferentPagesAppliesOnce(String command) throws IOException {
        selectRetiredAndLiveUids(1024);
        SERVER.cutOver(address, "Junk", UidSet.ofRange(1025, 2048), "Sent");

        assertThat(client.run(command + " 1:2048 Archive")).anyMatch(line -> line.contains(" 1025:2048 1:1024]"));
    }

    /** The live UIDs lag behind the spanned ones by 10 messages, or precede them by the 10 whose forwarding has ended. */
    @ParameterizedTest
    @ValueSource(ints = {1014, 1024})
    void rangeReportsNoMessageWhoseLiveUidIsInAnotherPage(int retiredCount) throws IOException {
        client.run("MOVE 1:* Junk");
        client.run("SELECT Junk");
        SERVER.cutOver(address, "Junk", UidSet.ofRange(1, retiredCount), "Sent");
        other.run("SELECT Sent");
        other.run(retiredCount == 1024 ? "MOVE 1:10 Drafts" : "NOOP");
        SERVER.cutOver(address, "Sent", UidSet.ofRange(retiredCount - 1013, retiredCount), "Junk");
        client.run("NOOP");
        int inboxCount = countMessages("INBOX");

        client.run("UID COPY 1:2038 Archive");

        assertThat(countMessages("INBOX")).as("no follow-up notice").isEqualTo(inboxCount);
    }

    @Test
    void spannedUidsArePagedApartFromTheWrite() throws IOException {
        other.run("SELECT INBOX");
        SERVER.cutOver(address, "INBOX", UidSet.ofRange(2, 1023), "Archive");
        other.run("NOOP");
        SERVER.takeRequests();

        assertThat(other.run("UID COPY 1:1024 Sent").getLast()).contains(" 1,1024 1:2]");

        assertThat(SERVER.takeRequests())
                .filteredOn(MailboxRequest::hasCopy)
                .map(request -> request.getCopy().getSelection())
                .map(selection ->
                        UidSet.fromProto(selection.getUids()) + " " + UidSet.fromProto(selection.getSpannedUids()))
                .containsExactly("1,1024 2:1023", " 502:1023", " 1002:1023");
    }

    @Test
    void writeWithOverAThousandRangesReportsNoUidThatItForwards() throws IOException {
        client.run("COPY 1:* INBOX");
        client.run("COPY 1:* INBOX");
        UidSet.Builder ranges = new UidSet.Builder();
        for (int index = 0; index < 1050; index++) {
            ranges.addRange(3L * index + 1, 3L * index + 2);
        }
        SERVER.cutOver(address, "INBOX", ranges.build(), "Archive");
        other.run("SELECT INBOX");

        other.run("UID STORE " + ranges.build() + " +FLAGS.SILENT Red");

        assertThat(other.run("SEARCH HEADER X-Mailrewind-Follow-Up \"\"")).contains("* SEARCH");
        other.run("SELECT Archive");
        assertThat(other.run("SEARCH UNKEYWORD Red")).startsWith("* SEARCH");
    }

    @Test
    void transferOfARemovedUidInALaterPageAppliesNothing() throws IOException {
        SERVER.cutOver(address, "INBOX", UidSet.of(1000), _ -> null);

        assertThat(client.exchange("UID MOVE 1:1024 Archive").getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(countMessages("Archive")).isZero();
    }

    @Test
    void markingADeletedFolderReadIsRefused() throws IOException {
        client.run("COPY 1:* Keep");
        client.run("COPY 1:* Keep");
        client.run("SELECT Keep");
        other.run("DELETE Keep");

        assertThat(client.exchange("STORE 1:* +FLAGS \\Seen").getLast()).startsWith("t NO [NONEXISTENT]");
    }

    /** Selects Junk with a view that holds each of {@code count} messages under a retired UID and a live UID. */
    private void selectRetiredAndLiveUids(int count) throws IOException {
        client.run("MOVE 1:" + count + " Junk");
        client.run("SELECT Junk");
        SERVER.cutOver(address, "Junk", UidSet.ofRange(1, count), "Sent");
        SERVER.cutOver(address, "Sent", UidSet.ofRange(1, count), "Junk");
        assertThat(client.run("SEARCH ALL")).contains("* " + 2 * count + " EXISTS");
    }

    private void replaceTargetBeforeSecondPage(Predicate<MailboxRequest> isPage) {
        runBeforeSecondPage(isPage, "RENAME Target Saved", "RENAME Keep Target");
    }

    private void runBeforeSecondPage(Predicate<MailboxRequest> isPage, String... commands) {
        AtomicInteger pageCount = new AtomicInteger();
        SERVER.runBefore(request -> isPage.test(request) && pageCount.incrementAndGet() == 2, () -> {
            try {
                for (String command : commands) {
                    other.run(command);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private int countMessages(String folder) throws IOException {
        return Integer.parseInt(
                other.run("STATUS " + folder + " (MESSAGES)").getFirst().replaceAll("\\D", ""));
    }
}
