package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;

/**
 * INBOX holds the UIDs 1 to 3, which were never fetched, and is selected. {@code CUTOVER} moves UID 2 to Archive.
 * A command after {@code OTHER} runs on a second connection.
 */
class StaleSessionTest {
    private static final Pattern MESSAGE = Pattern.compile("FLAGS \\((.*?) ?(?:\\\\Recent)?\\).*\"message (\\d)\"");

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @AutoClose
    private TestClient other;

    @BeforeEach
    void selectInbox() throws IOException {
        for (int index = 0; index < 3; index++) {
            SERVER.deliver(address, "message " + (index + 1));
        }
        client = SERVER.logIn(address);
        client.run("SELECT INBOX");
        other = SERVER.logIn(address);
    }

    @AfterEach
    void removeFault() {
        SERVER.runBefore(_ -> false, () -> {});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; SELECT INBOX; UID STORE 1:3 +FLAGS (\\Seen \\Deleted); UID EXPUNGE 1:3",
                "CUTOVER; SELECT INBOX; UID STORE 1:3 FLAGS \\Deleted; CLOSE",
                "CUTOVER; SELECT INBOX; UID STORE 1:* +FLAGS \\Deleted; UID EXPUNGE 1:*",
                "CUTOVER; NOOP; STORE 1:2 +FLAGS \\Deleted; EXPUNGE",
                "UID SEARCH RETURN (SAVE) ALL; CUTOVER; NOOP; UID STORE $ +FLAGS \\Deleted; UID EXPUNGE $",
                "CUTOVER; UID STORE 1:3 +FLAGS \\Deleted; UID STORE 1:3 -FLAGS \\Deleted; UID STORE 1:3 +FLAGS \\Deleted;"
                        + " EXPUNGE"
            })
    void rangeDeletesNoUidThatTheViewLacks(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; NOOP; UID MOVE 1:3 Sent",
                "CUTOVER; NOOP; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; NOOP; SELECT Sent; SELECT INBOX; UNSELECT; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID SEARCH ALL; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID SEARCH ALL; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID FETCH 1:* FLAGS; SELECT INBOX; UID FETCH 3 FLAGS; SELECT Sent;"
                        + " SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; NOOP; UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; NOOP; UID COPY 1:3 Sent; UID STORE 1,2,3 +FLAGS \\Deleted; UID EXPUNGE 1,2,3"
            })
    void rangeMovesNoUidThatTheViewLacks(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2, Sent 1, Sent 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; MOVE 1:3 Sent",
                "CUTOVER; CLOSE; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID MOVE 1:3 Sent",
                "UID FETCH 1:* FLAGS; UNSELECT; CUTOVER; SELECT INBOX; UID FETCH 3 FLAGS; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; SELECT INBOX; UID COPY 1:3 Sent; UID STORE 1,2,3 +FLAGS \\Deleted; UID EXPUNGE 1,2,3",
                "CUTOVER; SELECT INBOX; UID COPY 1:3 Sent; UID STORE 1 +FLAGS \\Deleted; UID STORE 2 +FLAGS \\Deleted;"
                        + " UID STORE 3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; OTHER SELECT INBOX; OTHER UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; SELECT INBOX; UID FETCH 1:* FLAGS; UID MOVE 1 Sent; UID MOVE 2:3 Sent",
                "CUTOVER; UID MOVE 1 Sent; UID MOVE 2:3 Sent",
                "CUTOVER; SEARCH ALL; MOVE 1:* Sent",
                "CUTOVER; COPY 1:3 Sent; STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; UID COPY 1:* Sent; UID STORE 1:* FLAGS \\Deleted; UID EXPUNGE 1:*",
                "CUTOVER; UID COPY 1:3 Sent; UID FETCH 1:* FLAGS; UID STORE 1:3 +FLAGS \\Deleted; CLOSE",
                "CUTOVER; UID COPY 1:3 Sent; SELECT Sent; SELECT INBOX; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:2 Sent; UID COPY 3 Sent; UID STORE 3 +FLAGS \\Deleted; EXPUNGE;"
                        + " UID STORE 1:2 +FLAGS \\Deleted; EXPUNGE",
                "UID COPY 1:3 Sent; CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; CUTOVER; NOOP; UID EXPUNGE 1:3",
                "SEARCH RETURN (SAVE) ALL; CUTOVER; UID COPY $ Sent; UID STORE $ +FLAGS \\Deleted; UID EXPUNGE $",
                "CUTOVER; SELECT INBOX; UID COPY 1,2,3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; UID COPY 1:2 Sent; UID COPY 3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; UID COPY 1:3 Sent; UID STORE 1:2 +FLAGS \\Deleted; UID STORE 3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:3 Sent; UID STORE 3 +FLAGS \\Deleted; UID EXPUNGE 3;"
                        + " UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; UID COPY 1:3 Sent; UID STORE 3 FLAGS (\\Seen); UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; OTHER SELECT INBOX; OTHER UID COPY 1,2,3 Sent; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE"
            })
    void moveThatNamesARetiredUidStaysAMove(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Sent 1, Sent 2, Sent 3");
    }

    @Test
    void queuedCopiesAreForwardedAfterTheFirstHasReportedTheirExpunges() throws IOException {
        SERVER.cutOver(address, "INBOX", UidSet.of(1, 2, 3), "Archive");
        assertThat(runAndListMessages(
                        "UID COPY 1 Sent; UID COPY 2:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3"))
                .isEqualTo("Sent 1, Sent 2, Sent 3");
    }

    @Test
    void expungeSparesARetiredUidThatAnotherRangeUndeleted() throws IOException {
        assertThat(runAndListMessages("CUTOVER; COPY 2 Sent; UID STORE 1:3 +FLAGS \\Deleted;"
                        + " UID STORE 1:* -FLAGS \\Deleted; EXPUNGE"))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2, Sent 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; NOOP; UID COPY 1:3 Sent; UID STORE 1 +FLAGS \\Deleted; UID STORE 2 +FLAGS \\Deleted;"
                        + " UID STORE 3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; NOOP; UID COPY 1:* Sent; UID STORE 1,2,3 +FLAGS \\Deleted; UID EXPUNGE 1,2,3",
                "CUTOVER; OTHER SELECT INBOX; OTHER UID COPY 1:* Sent; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; OTHER SELECT INBOX; OTHER MOVE 1:* Sent; STORE 1:3 FLAGS \\Deleted; CLOSE",
                "CUTOVER; COPY 1,3 Sent; FETCH 1:3 BODY.PEEK[]; STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "COPY 1:3 Sent; OTHER SELECT Sent; OTHER STORE 2 +FLAGS \\Deleted; OTHER EXPUNGE; CUTOVER;"
                        + " STORE 1:3 +FLAGS \\Deleted; EXPUNGE"
            })
    void deletionKeepsAndReportsARetiredUidThatHasNoCopy(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2, Sent 1, Sent 3");
        assertThat(readFollowUps()).contains("\"message 2\"", "kept, since it may have been deleted by mistake");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UID COPY 1:* Sent; CUTOVER; SELECT INBOX; UID STORE 1:* +FLAGS \\Deleted; EXPUNGE",
                "UID COPY 1:* Sent; CUTOVER; NOOP; UID SEARCH ALL; UID STORE 1:* +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:* Sent; SELECT INBOX; UID FETCH 1:* FLAGS; UID STORE 1:* +FLAGS \\Deleted; EXPUNGE"
            })
    void earlierCopyForwardsNoDeletionOnceTheClientKnowsTheFolder(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2, Sent 1, Sent 2, Sent 3");
    }

    @Test
    void rangeOfUncopiedMessagesDoesNotDeleteACopiedOneBetweenThem() throws IOException {
        assertThat(runAndListMessages("CUTOVER; UID COPY 2 Sent; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE"))
                .isEqualTo("Archive 2, Sent 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CLOSE", "EXPUNGE", "UID EXPUNGE 2"})
    void expungeSparesAMessageThatWasMarkedInItsNewFolder(String command) throws IOException {
        assertThat(runAndListMessages("STORE 2 +FLAGS \\Deleted; OTHER SELECT INBOX; OTHER STORE 2 -FLAGS \\Deleted;"
                        + " CUTOVER; OTHER SELECT Archive; OTHER STORE 1 +FLAGS \\Deleted; " + command))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2 \\Deleted");
    }

    @Test
    void expungeSparesAMessageThatWasUndeletedAndMarkedAgainInItsNewFolder() throws IOException {
        assertThat(runAndListMessages("STORE 2 +FLAGS \\Deleted; CUTOVER; OTHER SELECT Archive;"
                        + " OTHER STORE 1 -FLAGS \\Deleted; OTHER STORE 1 +FLAGS \\Deleted; CLOSE"))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2 \\Deleted");
    }

    @Test
    void deletionCompletesAMoveBesideAnUncopiedMessage() throws IOException {
        assertThat(runAndListMessages("UID COPY 2 Sent; CUTOVER; UID STORE 1,2 +FLAGS \\Deleted; EXPUNGE"))
                .isEqualTo("INBOX 3, Sent 2");
    }

    @Test
    void expungeRemovesARetiredUidThatAnotherSessionHadMarked() throws IOException {
        assertThat(runAndListMessages("OTHER SELECT INBOX; OTHER STORE 2 +FLAGS \\Deleted; CUTOVER; EXPUNGE"))
                .isEqualTo("INBOX 1, INBOX 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOOP; UID MOVE 1:3 Sent",
                "NOOP; UID COPY 1:3 Sent; UID COPY 1:3 Drafts",
                "SELECT INBOX; UID STORE 1:3 +FLAGS \\Deleted",
                "NOOP; UID STORE 1:3 FLAGS Red",
                "SELECT INBOX; UID STORE 1:9 +FLAGS Red",
                "SELECT INBOX; UID FETCH 1:* FLAGS; UID MOVE 1:3 Sent",
                "SELECT INBOX; UID SEARCH ALL; UID STORE 1:3 +FLAGS Red",
                "SELECT INBOX; UID MOVE 1:* Sent",
                "SELECT INBOX; UID FETCH 1:* FLAGS; UID STORE 2:* +FLAGS Red"
            })
    void followUpListsARetiredUidThatARangeMayHaveMeant(String commands) throws IOException {
        assertThat(runAndListMessages("CUTOVER; " + commands)).containsPattern("Archive 2(,|$)");
        assertThat(readFollowUps())
                .containsOnlyOnce("Moved from \"INBOX\" to \"Archive\": left as it is")
                .contains("repeat the change")
                .doesNotContain("asked to delete");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT INBOX; UID FETCH 1:* FLAGS; UID MOVE 1:* Sent",
                "NOOP; UID MOVE 1:* Sent",
                "SELECT INBOX; UID STORE 1:* +FLAGS \\Deleted",
                "SELECT INBOX; UID STORE 1:3 +FLAGS Red",
                "UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3"
            })
    void writeThatMissesNoMessageCausesNoFollowUp(String commands) throws IOException {
        runAndListMessages("CUTOVER; " + commands);
        assertThat(readFollowUps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID MOVE 1:2 Sent", "UID COPY 1:2 Sent; UID STORE 1:2 +FLAGS \\Deleted; UID EXPUNGE 1:2"})
    void queuedRangeThatEndsWithARetiredUidIsForwarded(String commands) throws IOException {
        assertThat(runAndListMessages("CUTOVER; SELECT INBOX; " + commands)).isEqualTo("INBOX 3, Sent 1, Sent 2");
        assertThat(readFollowUps()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "UID STORE 1:3 FLAGS Red | INBOX 1 Red, INBOX 3 Red, Archive 2 Red",
                "UID SEARCH ALL; UID STORE 2:3 +FLAGS Red | INBOX 1, INBOX 3 Red, Archive 2 Red",
                "UID SEARCH ALL; SELECT INBOX; UID STORE 1:3 +FLAGS Red | INBOX 1 Red, INBOX 3 Red, Archive 2",
                "UID MOVE 2 Archive; UID MOVE 1:3 Sent | Archive 2, Sent 1, Sent 3"
            })
    void rangeNamesARetiredUidOnlyIfItsClientIsBehind(String commands, String expectedMessages) throws IOException {
        assertThat(runAndListMessages("CUTOVER; SELECT INBOX; " + commands)).isEqualTo(expectedMessages);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID MOVE 1:3 Sent", "UID COPY 1:3 Sent"})
    void transferOfARangeWithAGapAndARetiredUidIsRefusedUntilTheFolderIsListed(String command) throws IOException {
        runAndListMessages("UID MOVE 1 Drafts; CUTOVER");
        other.run("SELECT INBOX");

        assertThat(other.exchange(command).getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(other.exchange(command).getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(runAndListMessages("OTHER UID FETCH 1:* FLAGS; OTHER " + command))
                .endsWith("Archive 2, Sent 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UID STORE 1:3 +FLAGS Red",
                "UID STORE 1:3 FLAGS Red",
                "UID STORE 2:* +FLAGS Red",
                "UID STORE 2:* +FLAGS \\Deleted",
                "UID MOVE 2:* Sent",
                "UID COPY 2:9 Sent"
            })
    void writeThatWouldSkipARetiredUidIsRefusedUntilTheFolderIsListed(String command) throws IOException {
        runAndListMessages("UID MOVE 1 Drafts; CUTOVER");
        other.run("SELECT INBOX");

        assertThat(other.exchange(command).getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(runAndListMessages("NOOP")).isEqualTo("INBOX 3, Archive 2");
        assertThat(runAndListMessages("OTHER UID FETCH 1:* FLAGS; OTHER " + command))
                .containsPattern("Archive 2(,|$)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID STORE 2:* +FLAGS \\Deleted; EXPUNGE", "UID MOVE 2:* Sent"})
    void rangeFromARetiredUidToStarSparesAnEarlierMessage(String commands) throws IOException {
        SERVER.cutOver(address, "INBOX", UidSet.of(2, 3), "Archive");

        assertThat(runAndListMessages("SELECT INBOX; UID SEARCH ALL; " + commands))
                .isEqualTo("INBOX 1, Archive 2, Archive 3");
    }

    @Test
    void storeToAllAssignedUidsAfterAListingNamesNoRetiredUid() throws IOException {
        SERVER.cutOver(address, "INBOX", UidSet.of(3), "Archive");
        client.run("SELECT INBOX");
        long lastUid =
                Long.parseLong(client.run("STATUS INBOX (UIDNEXT)").getFirst().replaceAll("\\D", "")) - 1;

        assertThat(runAndListMessages("UID FETCH 1:* FLAGS; UID STORE 1:" + lastUid + " +FLAGS Red"))
                .isEqualTo("INBOX 1 Red, INBOX 2 Red, Archive 3");
    }

    @Test
    void imap4rev2SessionThatHasSelectedARepairedFolderDeletesIt() throws IOException {
        client.run("CREATE Work");
        SERVER.cutOver(address, "INBOX", UidSet.of(1), message -> addGuard(message.withFolder("Work")));
        other.run("ENABLE IMAP4rev2");
        other.run("SELECT Work");
        other.run("CLOSE");

        assertThat(other.exchange("DELETE Work").getLast()).startsWith("t OK");
    }

    @Test
    void rangeNamesRetiredUidsThatWereNeverAnnounced() throws IOException {
        client.run("UID FETCH 1:* FLAGS");
        SERVER.deliver(address, "message 4");
        SERVER.deliver(address, "message 5");
        SERVER.cutOver(address, "INBOX", UidSet.of(4, 5), "Archive");

        assertThat(runAndListMessages("UID MOVE 3:5 Sent")).isEqualTo("INBOX 1, INBOX 2, Sent 3, Sent 4, Sent 5");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "UID FETCH 4:* UID | * 4 FETCH (UID 4)",
                "UID FETCH 9:* UID | * 4 FETCH (UID 4)",
                "UID SEARCH UID 4:* | * SEARCH 4",
                "SEARCH SUBJECT fourth | * SEARCH 4",
                "SEARCH ALL | * SEARCH 1 2 3 4",
                "UID SEARCH UID * | * SEARCH 4",
                "UID FETCH * UID | * 4 FETCH (UID 4)",
                "UID STORE 4:* +FLAGS \\Seen | * 4 FETCH (UID 4 FLAGS (\\Seen \\Recent))"
            })
    void commandReachesAMessageThatWasNotAnnounced(String command, String expectedResponse) throws IOException {
        SERVER.deliver(address, "fourth");

        assertThat(client.run(command))
                .filteredOn(line -> line.contains("SEARCH") || line.contains("FETCH"))
                .containsExactly(expectedResponse);
    }

    @ParameterizedTest
    @CsvSource({"SEARCH NOT 2:*, * SEARCH 1", "UID SEARCH NOT *, * SEARCH 1 2", "SEARCH NOT 2:3, * SEARCH 1 4"})
    void searchWithTheLastSequenceNumberMatchesOnlyAnnouncedMessages(String command, String expectedResponse)
            throws IOException {
        SERVER.deliver(address, "fourth");

        assertThat(client.run(command)).contains(expectedResponse);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID STORE 3:* +FLAGS \\Deleted; EXPUNGE", "UID MOVE 3:* Drafts"})
    void writeFromAnExpungedUidToStarReachesAnUnannouncedMessage(String commands) throws IOException {
        client.run("UID MOVE 3 Drafts");
        SERVER.deliver(address, "message 4");

        assertThat(runAndListMessages(commands)).isEqualTo("INBOX 1, INBOX 2");
    }

    @Test
    void repeatedDeletionsOfTwoRepairedFoldersSucceed() throws IOException {
        client.run("CREATE A");
        client.run("CREATE B");
        SERVER.cutOver(address, "INBOX", UidSet.of(1), message -> addGuard(message.withFolder("A")));
        SERVER.cutOver(address, "INBOX", UidSet.of(2), message -> addGuard(message.withFolder("B")));

        assertThat(client.exchange("DELETE A").getLast()).startsWith("t NO [CANNOT]");
        assertThat(client.exchange("DELETE B").getLast()).startsWith("t NO [CANNOT]");
        assertThat(client.exchange("DELETE A").getLast()).startsWith("t OK");
        assertThat(client.exchange("DELETE B").getLast()).startsWith("t OK");
    }

    @Test
    void sessionEndsOnceAnotherFolderHasTheSelectedName() throws IOException {
        other.run("CREATE Work");
        client.run("SELECT Work");
        other.run("DELETE Work");
        client.run("NOOP");
        other.run("CREATE Work");

        client.sendLine("a NOOP");

        assertThat(client.readLine()).startsWith("* BYE The selected folder has been replaced");
    }

    @Test
    void followUpTakesOverTheFlagsOfTheOneThatItReplaces() throws IOException {
        runAndListMessages("CUTOVER; NOOP; UID COPY 1:3 Drafts; SEARCH RETURN (SAVE) HEADER"
                + " X-Mailrewind-Follow-Up yes; STORE $ +FLAGS (\\Seen \\Flagged); UID STORE 2 +FLAGS \\Deleted");

        client.run("EXAMINE INBOX");
        assertThat(client.run("SEARCH FLAGGED UNSEEN HEADER X-Mailrewind-Follow-Up yes")
                        .getFirst())
                .matches("\\* SEARCH \\d");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID MOVE 2 Sent", "UID COPY 1:3 Sent", "MOVE 1:3 Sent", "COPY 2 Sent"})
    void transferOfAMessageThatTheCutoverRemovedIsRefused(String command) throws IOException {
        client.run("FETCH 1:3 FLAGS");
        SERVER.cutOver(address, "INBOX", UidSet.of(2), _ -> null);

        assertThat(client.exchange(command).getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(runAndListMessages("NOOP; UID MOVE 1:3 Sent")).isEqualTo("Sent 1, Sent 3");
    }

    @ParameterizedTest
    @CsvSource({
        "CAPABILITY, true",
        "SELECT INBOX, true",
        "SELECT INBOX; UID FETCH 3 FLAGS, true",
        "SELECT INBOX; FETCH 1 UID, true",
        "NOOP, false",
        "SELECT INBOX; UID FETCH 1:2 FLAGS, false",
        "SELECT INBOX; FETCH 1:2 UID, false",
        "SELECT INBOX; UID SEARCH UID 1:3, false"
    })
    void rangeFlagsARetiredUidOnlyIfTheSessionCannotKnowThatItIsGone(String commands, boolean forwarded)
            throws IOException {
        assertThat(runAndListMessages("CUTOVER; " + commands + "; UID STORE 1:3 +FLAGS Red"))
                .isEqualTo("INBOX 1 Red, INBOX 3 Red, Archive 2" + (forwarded ? " Red" : ""));
    }

    @Test
    void fetchSendsTheBodyOfAMessageThatMovesBeforeSeenIsStored() throws IOException {
        SERVER.runBefore(MailboxRequest::hasStoreFlags, this::cutOver);
        assertThat(client.run("UID FETCH 1:2 BODY[]"))
                .containsSubsequence("Subject: message 2", "Subject: message 1", "* 2 EXPUNGE");
        assertThat(runAndListMessages("NOOP")).isEqualTo("INBOX 1 \\Seen, INBOX 3, Archive 2 \\Seen");
    }

    /** The cutover falls between the pass over the flags and the pass over the headers. */
    @Test
    void searchAnswersFromOneTimeline() throws IOException {
        client.run("STORE 1:3 +FLAGS \\Flagged");
        AtomicBoolean isFirstFetch = new AtomicBoolean(true);
        SERVER.runBefore(
                request -> request.hasFetchMessages() && isFirstFetch.getAndSet(false),
                () -> SERVER.cutOver(address, "INBOX", UidSet.of(1, 2), message -> message.withFlags(Flags.NONE)));

        assertThat(client.run("UID SEARCH FLAGGED SUBJECT message")).contains("* SEARCH 3");
    }

    @Test
    void fetchOfARetiredUidChangesNothing() throws IOException {
        assertThat(runAndListMessages("CUTOVER; FETCH 2 BODY[]; UID FETCH 2 BODY[]"))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2");
    }

    private String readFollowUps() throws IOException {
        client.run("EXAMINE INBOX");
        client.run("SEARCH RETURN (SAVE) HEADER X-Mailrewind-Follow-Up \"\"");
        List<String> lines = client.run("FETCH $ BODY.PEEK[1]");
        return String.join("\n", lines.subList(0, lines.size() - 1));
    }

    private static Message addGuard(Message message) {
        return message.withGuard(Guard.startAt(message, false));
    }

    private void cutOver() {
        SERVER.cutOver(address, "INBOX", UidSet.of(2), "Archive");
    }

    /** Runs commands that semicolons separate, and returns each message's folder, first UID and flags. */
    private String runAndListMessages(String commands) throws IOException {
        for (String command : commands.split("; ", -1)) {
            if (command.equals("CUTOVER")) {
                cutOver();
            } else if (command.startsWith("OTHER ")) {
                other.run(command.substring("OTHER ".length()));
            } else {
                client.run(command);
            }
        }
        StringJoiner messages = new StringJoiner(", ");
        for (String folder : List.of("INBOX", "Archive", "Sent")) {
            client.run("EXAMINE " + folder);
            client.run("UID FETCH 1:* (FLAGS ENVELOPE)").stream()
                    .map(MESSAGE::matcher)
                    .filter(Matcher::find)
                    .forEach(match -> messages.add((folder + " " + match.group(2) + " " + match.group(1)).strip()));
        }
        return messages.toString();
    }
}
