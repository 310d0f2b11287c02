package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.mail.Flags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** What IMAP sessions that are behind a cutover see and can do. Junk holds "good 1", "spam" and "good 2" before it. */
class ImapCutoverIT {
    private static final String REPAIRED_FILTER = """
            require "fileinto";
            if header :contains "Subject" "spam" { fileinto "Junk"; }
            """;

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "3");

    private String address;
    private String point;

    @BeforeEach
    void misfileMail() throws Exception {
        address = CLUSTER.createMailbox();
        point = CLUSTER.setFilter("require \"fileinto\"; fileinto \"Junk\";");
        for (String subject : List.of("good 1", "spam", "good 2")) {
            CLUSTER.deliver(address, subject);
        }
    }

    @Test
    void qresyncClientResynchronizesOnAnotherFrontend() throws Exception {
        String junkState;
        String inboxState;
        try (Transcript before = CLUSTER.openImap(address, 0)) {
            before.runImap("ENABLE QRESYNC");
            inboxState = getResyncState(before.runImap("SELECT INBOX"));
            before.runImap("SELECT Junk");
            before.runImap("UID STORE 3 +FLAGS \\Seen");
            junkState = getResyncState(before.runImap("SELECT Junk"));
        }

        CLUSTER.runUndo(point, REPAIRED_FILTER);

        try (Transcript after = CLUSTER.openImap(address, 1)) {
            after.runImap("ENABLE QRESYNC");
            assertThat(after.runImap("SELECT Junk (QRESYNC (" + junkState + "))"))
                    .contains("* 1 EXISTS", "* VANISHED (EARLIER) 1,3")
                    .noneMatch(line -> line.contains(" FETCH "));
            assertThat(after.runImap("SELECT INBOX (QRESYNC (" + inboxState + "))"))
                    .filteredOn(line -> line.contains(" FETCH "))
                    .hasSize(3)
                    .anyMatch(line -> line.contains("\\Seen"))
                    .anyMatch(line -> line.contains("$UndoNotice"));
        }
    }

    @Test
    void oldTimelineIsHiddenWhileExpungesAreHeldBack() throws Exception {
        try (Transcript session = openJunk()) {
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            assertThat(session.runImap("FETCH 1:3 UID"))
                    .filteredOn(line -> line.startsWith("*"))
                    .containsExactly("* 2 FETCH (UID 2)");
            assertThat(session.runImap("SEARCH ALL")).hasSize(2).startsWith("* SEARCH 2");
            assertThat(session.runImap("NOOP")).startsWith("* 3 EXPUNGE", "* 1 EXPUNGE");
        }
    }

    @Test
    void staleSessionWritesToMessagesWhereTheyNowAre() throws Exception {
        try (Transcript session = openJunk();
                MailClient client = CLUSTER.login(address, 1)) {
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            session.runImap("STORE 1 +FLAGS \\Flagged");
            session.runImap("UID MOVE 3 Archive");
            assertThat(client.getMessage("INBOX", "good 1").flags()).hasToString("\\Flagged");
            assertThat(client.listSubjects("Archive")).containsExactly("good 2");
        }
    }

    @Test
    void staleSessionThatEmptiesJunkKeepsRepairedMail() throws Exception {
        try (Transcript session = openJunk();
                MailClient client = CLUSTER.login(address, 1)) {
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            session.runImap("STORE 1:* +FLAGS.SILENT \\Deleted");
            session.runImap("EXPUNGE");
            assertThat(client.listSubjects("Junk")).isEmpty();
            assertThat(client.listSubjects("INBOX")).containsExactly("good 1", "good 2");
        }
    }

    @Test
    void compressedRangeIsForwardedUntilSessionListsFolder() throws Exception {
        openJunk().close();
        CLUSTER.runUndo(point, REPAIRED_FILTER);
        try (Transcript session = CLUSTER.openImap(address);
                MailClient client = CLUSTER.login(address, 1)) {
            session.runImap("SELECT Junk");
            session.runImap("UID STORE 1:3 +FLAGS.SILENT Queued");
            session.runImap("UID FETCH 1:* FLAGS");
            session.runImap("UID STORE 1:3 +FLAGS.SILENT Listed");
            assertThat(client.getMessage("INBOX", "good 2").flags().getUserFlags())
                    .containsExactly("Queued");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOOP", "SELECT Work"})
    void deletionOfAFolderThatACutoverHasFilledNeedsARepetitionOrASelect(String command) throws Exception {
        try (Transcript session = CLUSTER.openImap(address);
                Transcript other = CLUSTER.openImap(address, 1)) {
            session.runImap("CREATE Work");
            CLUSTER.runUndo(point, "require [\"fileinto\", \"mailbox\"]; fileinto :create \"Work\";");

            assertThat(session.exchangeImap("DELETE Work").getLast()).contains("NO [CANNOT]", "put mail into");
            other.runImap(command);
            (command.equals("NOOP") ? session : other).runImap("DELETE Work");
        }
    }

    @Test
    void writeToAnOldUidOfAReturnedFolderIsRefused() throws Exception {
        String creatingFilter = "require [\"fileinto\", \"mailbox\"]; fileinto :create \"Bills\";";
        CLUSTER.runUndo(point, creatingFilter);
        CLUSTER.runUndo(point, REPAIRED_FILTER);
        CLUSTER.runUndo(point, creatingFilter);
        try (Transcript session = CLUSTER.openImap(address);
                MailClient client = CLUSTER.login(address, 1)) {
            assertThat(session.runImap("SELECT Bills")).anyMatch(line -> line.contains("[UIDNEXT 7]"));
            for (String command : List.of(
                    "UID STORE 1 +FLAGS \\Flagged",
                    "UID STORE 1:3 +FLAGS \\Deleted",
                    "UID STORE 2:* +FLAGS \\Flagged",
                    "UID COPY 3,4 Archive",
                    "UID MOVE 3 Archive",
                    "UID EXPUNGE 2")) {
                assertThat(session.exchangeImap(command).getLast()).as(command).contains("NO [EXPUNGEISSUED]");
            }
            assertThat(client.listSubjects("Archive")).isEmpty();

            session.runImap("UID STORE 1:* +FLAGS.SILENT \\Seen");
            session.runImap("STORE 1 +FLAGS.SILENT \\Flagged");
            session.runImap("UID MOVE 4 Archive");
            session.runImap("UID MOVE 1:6 Archive");
            assertThat(client.listSubjects("Archive")).hasSize(3);
        }
    }

    /** More than 256 changes are staged, and reach a session as UID ranges instead of messages. */
    @Test
    void openSessionsFollowAStagedCutover() throws Exception {
        for (int number = 3; number <= 300; number++) {
            CLUSTER.deliver(address, "good " + number);
        }
        try (Transcript junk = openJunk();
                Transcript inbox = CLUSTER.openImap(address, 1)) {
            inbox.runImap("SELECT INBOX");
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            assertThat(junk.runImap("NOOP"))
                    .filteredOn(line -> line.endsWith(" EXPUNGE"))
                    .hasSize(300)
                    .doesNotContain("* 2 EXPUNGE");
            assertThat(inbox.runImap("NOOP")).contains("* 301 EXISTS");
            assertThat(inbox.runImap("SEARCH SUBJECT \"good 300\"")).startsWith("* SEARCH 300");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeDoesNotDeleteAMessageThatTheClientKnowsToHaveMoved(boolean reconnects) throws Exception {
        String inboxPoint = CLUSTER.setFilter("keep;");
        for (String subject : List.of("first", "invoice", "third")) {
            CLUSTER.deliver(address, subject);
        }
        try (Transcript oldSession = CLUSTER.openImap(address);
                Transcript newSession = CLUSTER.openImap(address, 1);
                MailClient client = CLUSTER.login(address, 1)) {
            oldSession.runImap("SELECT INBOX");
            oldSession.runImap("UID FETCH 1:* FLAGS");
            CLUSTER.runUndo(
                    inboxPoint, REPAIRED_FILTER.replace("spam", "invoice").replace("Junk", "Archive"));
            assertThat(oldSession.runImap("NOOP")).contains("* 2 EXPUNGE");
            newSession.runImap("SELECT INBOX");

            deleteUids(reconnects ? newSession : oldSession, "1:3");

            assertThat(client.listSubjects("INBOX")).isEmpty();
            assertThat(client.getMessage("Archive", "invoice").flags().contains(Flags.Flag.DELETED))
                    .isFalse();
        }
    }

    @Test
    void sequenceNumbersOfMessagesThatWereNeverFetchedAreForwarded() throws Exception {
        try (Transcript session = CLUSTER.openImap(address);
                MailClient client = CLUSTER.login(address, 1)) {
            session.runImap("SELECT Junk");
            session.runImap("SEARCH ALL");
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            session.runImap("STORE 1:2 +FLAGS Red");
            session.runImap("COPY 2:3 Sent");
            session.runImap("MOVE 1:2 Archive");

            assertThat(client.listSubjects("Sent")).containsExactly("spam", "good 2");
            assertThat(client.listSubjects("Archive")).containsExactly("good 1", "spam");
            assertThat(client.getMessage("Archive", "good 1").flags().getUserFlags())
                    .containsExactly("Red");
            CLUSTER.run("undo", "verify");
        }
    }

    @Test
    void staleCopyAndDeletionOfOneSetAreAMove() throws Exception {
        try (Transcript session = openJunk();
                MailClient client = CLUSTER.login(address, 1)) {
            CLUSTER.runUndo(point, REPAIRED_FILTER);

            assertThat(session.runImap("UID COPY 1:3 Archive")).contains("* 1 EXPUNGE");
            deleteUids(session, "1:3");

            assertThat(client.listSubjects("Archive")).containsExactly("good 1", "spam", "good 2");
            assertThat(client.listSubjects("INBOX")).isEmpty();
            assertThat(client.listSubjects("Junk")).isEmpty();
        }
    }

    @Test
    void staleCopyIntoTheFolderThatHoldsTheMessageDoesNotReturnIt() throws Exception {
        String inboxPoint = CLUSTER.setFilter("keep;");
        CLUSTER.deliver(address, "missed spam");
        try (Transcript session = CLUSTER.openImap(address);
                MailClient client = CLUSTER.login(address, 1)) {
            session.runImap("SELECT INBOX");
            session.runImap("FETCH 1 FLAGS");
            CLUSTER.runUndo(inboxPoint, REPAIRED_FILTER);

            session.runImap("COPY 1 Junk");
            assertThat(client.listSubjects("INBOX")).isEmpty();
            assertThat(client.listSubjects("Junk"))
                    .containsExactly("good 1", "spam", "good 2", "missed spam", "missed spam");

            session.runImap("STORE 1 +FLAGS \\Deleted");
            session.runImap("EXPUNGE");
            assertThat(client.listSubjects("Junk")).containsExactly("good 1", "spam", "good 2", "missed spam");
            CLUSTER.run("undo", "verify");
        }
    }

    /** StaleSessionTest forces the critical order of requests. Here the cutover falls among continuous fetches. */
    @Test
    void fetchDuringACutoverSetsSeenOnlyIfItReturnsTheBody() throws Exception {
        try (Transcript session = openJunk();
                MailClient client = CLUSTER.login(address, 1);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> undo = executor.submit(() -> CLUSTER.runUndo(point, REPAIRED_FILTER));
            while (!undo.isDone() && session.runImap("UID FETCH 1 BODY[]").contains("Subject: good 1")) {
                session.runImap("UID STORE 1 -FLAGS.SILENT \\Seen");
            }
            undo.get();

            assertThat(client.getMessage("INBOX", "good 1").flags().contains(Flags.Flag.SEEN))
                    .isFalse();
        }
    }

    @Test
    void copyOfForwardedUidsIsRefusedWholeIfItExceedsTheQuota() throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
            List<Future<?>> deliveries = new ArrayList<>();
            for (int number = 3; number <= 1200; number++) {
                String subject = "good " + number;
                deliveries.add(executor.submit(() -> {
                    CLUSTER.deliver(address, subject);
                    return null;
                }));
            }
            for (Future<?> delivery : deliveries) {
                delivery.get();
            }
        }
        try (Transcript session = openJunk()) {
            long sizeBytes = Long.parseLong(
                    session.runImap("STATUS Junk (SIZE)").getFirst().replaceAll("\\D", ""));
            CLUSTER.runUndo(point, REPAIRED_FILTER);
            long usedBytes = CLUSTER.run("mailbox", "show", address)
                    .required("used_bytes")
                    .asLong();

            CLUSTER.run("mailbox", "set-quota", address, Long.toString(usedBytes + sizeBytes - 1));
            assertThat(session.exchangeImap("UID COPY 1:1201 Archive").getLast())
                    .contains(" NO [OVERQUOTA]");

            CLUSTER.run("mailbox", "set-quota", address, Long.toString(usedBytes + sizeBytes));
            assertThat(session.runImap("UID COPY 1:1201 Archive").getLast()).contains(" 1:1201 1:1201]");
        }
    }

    @Test
    void noticeKeepsItsKeywordAndNoOtherMessageGetsIt() throws Exception {
        CLUSTER.runUndo(point, REPAIRED_FILTER);
        try (Transcript session = CLUSTER.openImap(address)) {
            session.runImap("SELECT INBOX");
            session.runImap("STORE 1:3 FLAGS (\\Seen $UndoNotice)");
            session.runImap("STORE 3 FLAGS \\Flagged");
            session.runImap("STORE 3 -FLAGS $UndoNotice");
            session.runImap("COPY 1:3 Sent");
            session.runImap("MOVE 1:3 Archive");
        }
        CLUSTER.run("undo", "verify");
        String maildir = CLUSTER.getDirectory().resolve("notice-export").toString();
        String importAddress = CLUSTER.createMailbox();
        CLUSTER.run("mailbox", "export", address, "--maildir", maildir);
        CLUSTER.run("mailbox", "import", importAddress, "--maildir", maildir);

        try (Transcript session = CLUSTER.openImap(importAddress)) {
            for (String folder : List.of("Sent", "Archive")) {
                session.runImap("SELECT " + folder);
                assertThat(session.runImap("SEARCH KEYWORD $UndoNotice FLAGGED UNSEEN"))
                        .startsWith("* SEARCH 3");
                assertThat(session.runImap("SEARCH UNKEYWORD $UndoNotice SEEN")).startsWith("* SEARCH 1 2");
            }
        }
    }

    private static void deleteUids(Transcript session, String uids) throws IOException {
        session.runImap("UID STORE " + uids + " +FLAGS (\\Deleted)");
        session.runImap("UID EXPUNGE " + uids);
    }

    private Transcript openJunk() throws IOException {
        Transcript session = CLUSTER.openImap(address, 0);
        session.runImap("SELECT Junk");
        session.runImap("FETCH 1:* (UID FLAGS)");
        return session;
    }

    private static String getResyncState(List<String> selectResponses) {
        Matcher state =
                Pattern.compile("UIDVALIDITY (\\d+).*HIGHESTMODSEQ (\\d+)").matcher(String.join(" ", selectResponses));
        assertThat(state.find()).isTrue();
        return state.group(1) + " " + state.group(2);
    }
}
