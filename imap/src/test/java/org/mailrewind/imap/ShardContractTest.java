package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxRequest.OperationCase;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.OverloadedException;

/** What a session sends to its shard, and how it answers when the shard fails. */
class ShardContractTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void selectInbox() throws IOException {
        client = SERVER.logIn(address);
        client.appendMessages("INBOX", 4);
        client.run("SELECT INBOX");
        SERVER.takeRequests();
    }

    @AfterEach
    void removeFault() {
        SERVER.isUndoActive = false;
        SERVER.isUnanswered = _ -> false;
        SERVER.failRequests(_ -> false, new IllegalStateException());
    }

    @ParameterizedTest
    @CsvSource({
        "FETCH 1 FLAGS, METADATA NONE NONE NONE",
        "FETCH 1:2 (ENVELOPE BODYSTRUCTURE BODY.PEEK[HEADER]), METADATA METADATA NONE NONE",
        "FETCH 2 BODY.PEEK[TEXT]<0.1>, NONE BODY NONE NONE",
        "FETCH 2 BINARY.PEEK[1], NONE BODY NONE NONE",
        "SEARCH TEXT Body, NONE NONE NONE NONE",
        "UID SEARCH 2:3, NONE METADATA METADATA NONE",
        "UID SEARCH RETURN (MAX COUNT) ALL, NONE NONE NONE METADATA",
        "STORE 3 +FLAGS \\Seen, NONE NONE METADATA NONE",
        "STORE 3 +FLAGS.SILENT \\Seen, NONE NONE NONE NONE"
    })
    void responseRaisesShownLevel(String command, String expectedLevels) throws IOException {
        client.run(command);
        assertThat(SERVER.describeShownLevels(address)).isEqualTo(expectedLevels);
    }

    @Test
    void unsolicitedFetchRaisesShownLevel() throws IOException {
        try (TestClient other = SERVER.logIn(address)) {
            other.run("SELECT INBOX");
            other.run("STORE 2 +FLAGS.SILENT \\Flagged");
        }
        assertThat(client.run("NOOP")).contains("* 2 FETCH (UID 2 FLAGS (\\Flagged \\Recent))");
        assertThat(SERVER.describeShownLevels(address)).isEqualTo("NONE METADATA NONE NONE");
    }

    @Test
    void idleWatchesAfterAFailedPollAndReportsTheMissedChange() throws IOException {
        try (TestClient other = SERVER.logIn(address)) {
            other.appendMessages("INBOX", 1);
        }
        AtomicBoolean firstPoll = new AtomicBoolean(true);
        SERVER.failRequests(
                request -> request.hasPoll() && firstPoll.getAndSet(false),
                new UnavailableException("no leader", false));
        SERVER.takeRequests();

        client.sendLine("t IDLE");
        assertThat(client.readLine()).startsWith("+");
        assertThat(client.readLine()).isEqualTo("* 5 EXISTS");
        assertThat(SERVER.takeRequests())
                .extracting(MailboxRequest::getOperationCase)
                .startsWith(OperationCase.POLL, OperationCase.WATCH, OperationCase.POLL);
        client.sendLine("DONE");
        assertThat(client.readResponses().getLast()).startsWith("t OK");
    }

    @ParameterizedTest
    @CsvSource({
        "FETCH 1 BODY[], true",
        "FETCH 1 BINARY[1], true",
        "FETCH 1 BODY.PEEK[]; FETCH 1:* FLAGS; UID STORE 1 +FLAGS \\Seen, true",
        "FETCH 1 BODY[HEADER], false",
        "FETCH 1:2 BODY[], false",
        "FETCH 1:2 BODY.PEEK[]; STORE 2 +FLAGS \\Seen, false",
        "FETCH 1 BODY.PEEK[]; FETCH 2 BODY.PEEK[]; STORE 1 +FLAGS \\Seen, false",
        "FETCH 1 BODY.PEEK[]; STORE 1:2 +FLAGS \\Seen, false",
        "FETCH 1 BODY.PEEK[HEADER]; STORE 1 +FLAGS \\Seen, false"
    })
    void storeRecordsWhetherTheSessionHadJustFetchedThatOneBody(String commands, boolean expected) throws IOException {
        for (String command : commands.split("; ", -1)) {
            client.run(command);
        }
        assertThat(SERVER.takeRequests())
                .filteredOn(MailboxRequest::hasStoreFlags)
                .extracting(request -> request.getStoreFlags().getBodyFetched())
                .containsExactly(expected);
    }

    @Test
    void fetchThatCannotReadItsBodyStoresNoSeen() throws IOException {
        client.append("INBOX", ("Subject: large\r\n\r\n" + "x".repeat(2_000_000)).getBytes(StandardCharsets.UTF_8));
        SERVER.failRequests(MailboxRequest::hasReadEmail, new UnavailableException("timeout", false));
        assertThat(client.exchange("FETCH 5 BODY[1]").getLast()).startsWith("t NO [UNAVAILABLE]");
        assertThat(client.run("SEARCH SEEN")).startsWith("* SEARCH");
    }

    @Test
    void bodyFetchStoresSeenEvenIfMessageIsSeen() throws IOException {
        client.run("STORE 1 +FLAGS.SILENT \\Seen");
        SERVER.takeRequests();
        client.run("FETCH 1 BODY[]");
        assertThat(SERVER.takeRequests())
                .extracting(MailboxRequest::getOperationCase)
                .containsExactly(OperationCase.FETCH_MESSAGES, OperationCase.STORE_FLAGS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOOP",
                "STATUS Junk (UNSEEN)",
                "UID FETCH 1:* FLAGS",
                "FETCH 1 BODY.PEEK[]",
                "STORE 1 +FLAGS \\Seen",
                "UID MOVE 2 Trash",
                "EXPUNGE",
                "UID SEARCH UNSEEN",
                "SELECT INBOX"
            })
    void commonCommandTakesOneRoundTrip(String command) throws IOException {
        client.run("FETCH 1:* FLAGS");
        SERVER.takeRequests();
        client.run(command);
        assertThat(SERVER.takeRequests()).hasSize(1);
    }

    @Test
    void selectionNamesSingleUidsAndWhatTheViewHoldsOfARange() throws IOException {
        client.run("UID MOVE 2 Trash");
        SERVER.takeRequests();
        client.run("UID COPY 1:3,9 Archive");
        Selection selection = SERVER.takeRequests().getFirst().getCopy().getSelection();
        assertThat(UidSet.fromProto(selection.getUids())).hasToString("1,3,9");
        assertThat(selection.getUnlistedRanges().getBoundsList()).isEmpty();

        client.run("UID COPY 1:* Archive");
        selection = SERVER.takeRequests().getFirst().getCopy().getSelection();
        assertThat(UidSet.fromProto(selection.getUids())).hasToString("1,3:4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOOP",
                "FETCH 1 BODY[]",
                "UID SEARCH ALL",
                "LIST \"\" *",
                "STATUS INBOX (MESSAGES)",
                "SELECT Junk"
            })
    void unavailableReadIsRefused(String command) throws IOException {
        SERVER.failRequests(_ -> true, new UnavailableException("timeout", true));
        assertThat(client.exchange(command).getLast()).startsWith("t NO [UNAVAILABLE]");
        removeFault();
        client.run("NOOP");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"STORE 1 +FLAGS \\Seen", "UID MOVE 1:99 Trash", "CLOSE", "CREATE Work", "APPEND INBOX {1+}\r\nx"
            })
    void unavailableWriteClosesConnection(String command) throws IOException {
        SERVER.failRequests(_ -> true, new UnavailableException("timeout", false));
        client.sendLine("t " + command);
        assertThat(client.readRemaining()).startsWith("* BYE [UNAVAILABLE]").hasLineCount(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STORE 1 +FLAGS \\Seen", "CREATE Work", "APPEND INBOX {1+}\r\nx"})
    void writeDuringAnUndoIsRefusedUnlessItMayHaveApplied(String command) throws IOException {
        SERVER.isUndoActive = true;
        SERVER.failRequests(_ -> true, new UnavailableException("an undo is repairing the mailbox", false));
        assertThat(client.exchange(command).getLast()).startsWith("t NO [UNAVAILABLE]");

        SERVER.failRequests(_ -> true, new UnavailableException("timeout", true));
        client.sendLine("t " + command);
        assertThat(client.readRemaining()).startsWith("* BYE [UNAVAILABLE]");
    }

    @Test
    void writeDuringAnUndoIsAnsweredWithoutItsClaimOfNewMail() throws IOException {
        SERVER.isUndoActive = true;
        SERVER.isUnanswered = MailboxRequest::hasClaimRecent;
        SERVER.deliver(address, "new");

        assertThat(client.run("STORE 1 +FLAGS.SILENT \\Flagged")).contains("* 5 EXISTS", "* 5 RECENT", "t OK Done");
    }

    @Test
    void writeSucceedsIfOnlyItsReportFails() throws IOException {
        SERVER.failRequests(MailboxRequest::hasFetchMessages, new UnavailableException("timeout", true));
        assertThat(client.run("STORE 1 +FLAGS \\Seen")).containsExactly("t OK Done");
        removeFault();
        assertThat(client.run("NOOP")).contains("* 1 FETCH (UID 1 FLAGS (\\Seen \\Recent))");
    }

    @Test
    void copyThatKeywordsSplitIntoPagesObeysTheQuota() throws IOException {
        client.appendMessages("INBOX", 26);
        client.run(IntStream.range(0, 256)
                .mapToObj(index -> "k".repeat(252) + index)
                .collect(Collectors.joining(" ", "STORE 1:* +FLAGS.SILENT (", ")")));
        long sizeBytes =
                Long.parseLong(client.run("STATUS INBOX (SIZE)").getFirst().replaceAll("\\D", ""));
        SERVER.setQuota(address, 2 * sizeBytes - 1);
        assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [OVERQUOTA]");
    }

    @Test
    void refusalAfterFirstPageClosesConnection() throws IOException {
        for (int i = 0; i < 8; i++) {
            client.run("COPY 1:* INBOX");
        }
        AtomicInteger pageCount = new AtomicInteger();
        SERVER.failRequests(
                request -> request.hasMove() && pageCount.incrementAndGet() > 1,
                new RefusedException(FailureCode.FAILURE_CODE_OVER_QUOTA, "over quota"));
        client.sendLine("t MOVE 1:* Archive");
        assertThat(client.readRemaining()).startsWith("* BYE [UNAVAILABLE]").hasLineCount(1);
    }

    @Test
    void selectWithQresyncDefersChangesAfterItsState() throws IOException {
        String validity = client.run("STATUS INBOX (UIDVALIDITY)").getFirst().replaceAll("\\D", "");
        client.run("ENABLE QRESYNC");
        SERVER.runBefore(
                MailboxRequest::hasFetchMessages,
                MailboxRequest.newBuilder()
                        .setAddress(address)
                        .setAppend(AppendEmail.newBuilder()
                                .setFolder("INBOX")
                                .setContent(EmailContent.newBuilder()
                                        .setData(ByteString.copyFromUtf8("x"))
                                        .setSizeBytes(1)))
                        .build());
        assertThat(client.run("SELECT INBOX (QRESYNC (" + validity + " 1))"))
                .filteredOn(line -> line.endsWith("EXISTS"))
                .containsExactly("* 4 EXISTS");
        assertThat(client.run("NOOP")).contains("* 5 EXISTS");
    }

    @Test
    void refusedIdleLeavesTheSessionReadyForCommands() throws IOException {
        SERVER.failRequests(MailboxRequest::hasPoll, new OverloadedException("no memory"));
        assertThat(client.exchange("IDLE").getLast()).startsWith("t NO [UNAVAILABLE]");
        removeFault();
        client.run("NOOP");
    }

    @Test
    void bodyFetchIsServedWhileACutoverRefusesWrites() throws IOException {
        SERVER.refuseWrites(address);
        assertThat(client.run("FETCH 1 BODY[]").getFirst()).contains("\\Seen", "BODY[]");
    }

    @Test
    void failedFetchKeepsTheClientsModseqBeforeUnreportedChanges() throws IOException {
        client.append("INBOX", "Content-Transfer-Encoding: unknown\r\n\r\nx".getBytes(StandardCharsets.UTF_8));
        String modseq = client.run("ENABLE QRESYNC").getFirst().replaceAll("\\D", "");
        try (TestClient other = SERVER.logIn(address)) {
            other.run("SELECT INBOX");
            other.run("UID MOVE 1 Trash");
            other.run("UID STORE 4 +FLAGS \\Flagged");
        }

        List<String> responses = client.exchange("UID FETCH 4:5 (FLAGS BINARY.PEEK[1])");

        assertThat(responses.getLast()).startsWith("t NO [UNKNOWN-CTE]");
        assertThat(responses.get(responses.size() - 2)).startsWith("* OK [HIGHESTMODSEQ " + modseq + "]");
    }

    @Test
    void otherMailboxSeesNothingByIdOrUid() throws IOException {
        String emailId = client.run("FETCH 1 EMAILID").getFirst().replaceAll(".*\\((M\\w+)\\).*", "$1");
        try (TestClient other = SERVER.logIn(SERVER.createMailbox())) {
            other.run("SELECT INBOX");
            assertThat(other.run("UID SEARCH EMAILID " + emailId)).containsExactly("* SEARCH", "t OK Done");
            assertThat(other.run("UID FETCH 1:4 BODY[]")).containsExactly("t OK Done");
        }
    }
}
