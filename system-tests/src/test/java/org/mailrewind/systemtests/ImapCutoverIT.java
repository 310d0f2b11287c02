package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
