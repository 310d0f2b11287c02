package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.undo.Scripts.DISCARD;
import static org.mailrewind.systemtests.undo.Scripts.INBOX;
import static org.mailrewind.systemtests.undo.Scripts.JUNK;
import static org.mailrewind.systemtests.undo.Scripts.WORK;
import static org.mailrewind.systemtests.undo.Scripts.createScript;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.undo.ImapUser.Notice;

/** The examples of docs/design/undo-rules.md, forwarded UIDs and the notice, over SMTP and IMAP. */
class UndoRulesIT extends UserFixture {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "3", "--frontends", "1");

    private static final String OTHER_CLIENT = "127.0.0.2";

    private static final String FETCH = "FETCH 1 FLAGS";
    private static final String FETCH_BODY = "FETCH 1 BODY.PEEK[]";
    private static final String READ = "FETCH 1 BODY[]";
    private static final String ADD_DELETED = "STORE 1 +FLAGS.SILENT \\Deleted";
    private static final String ADD_FLAGGED = "STORE 1 +FLAGS.SILENT \\Flagged";
    private static final String ADD_SEEN = "STORE 1 +FLAGS.SILENT \\Seen";
    private static final String INBOX_AND_WORK = createScript("fileinto \"INBOX\"; fileinto \"Work\";");
    private static final String EXPUNGE = "EXPUNGE";
    private static final String RESTORED = "restored, delete-overridden*";

    private String rewindPoint;
    private String undoId;

    UndoRulesIT() {
        super(CLUSTER);
    }

    @Test
    void example1DiscardedMailReturns() throws Exception {
        deliverWithFilter(DISCARD);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), "restored, filter");
    }

    @Test
    void example2EmptyingJunkKeepsGoodMail() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example3DeletionAfterReadingHolds() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", READ, ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of());
    }

    @Test
    void example4SeenAndDeletedTogetherIsNotReading() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", FETCH_BODY, "STORE 1 +FLAGS (\\Seen \\Deleted)", EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example5CopyAndDeleteLeavesOneMessage() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "COPY 1 INBOX", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"));
    }

    @Test
    void example6CopyToTrashIsNotHandling() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "COPY 1 Trash", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), "moved, delete-overridden*");
    }

    @Test
    void example7PurgeSparesDisplacedMail() throws Exception {
        deliverWithFilter(WORK);
        user.runCommands("SELECT Work", "MOVE 1 Junk");
        CLUSTER.run("mailbox", "purge", "--folder", "Junk", "--older-than", "0s", "--mailbox", address);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example8ShownMailIsNotDiscarded() throws Exception {
        deliverWithFilter(INBOX);
        user.runCommands("SELECT INBOX", FETCH);
        repairFilter(DISCARD);
        checkResult(List.of("Junk mail"), "moved, kept-seen*");
    }

    @Test
    void example9FlaggedMailStaysOutOfJunk() throws Exception {
        deliverWithFilter(INBOX);
        user.runCommands("SELECT INBOX", ADD_FLAGGED);
        repairFilter(JUNK);
        checkResult(List.of("INBOX mail \\Flagged"));
    }

    @Test
    void example10ExpungeNeedsDeletedOnTheNewTimeline() throws Exception {
        deliverWithFilter(createScript("fileinto :flags \"\\\\Deleted\" \"INBOX\";"));
        user.runCommands("SELECT INBOX", "COPY 1 Work", EXPUNGE, "SELECT Work", EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail", "Work mail"), RESTORED, RESTORED);
    }

    @Test
    void example11DeletedFolderGivesItsMailToInbox() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("DELETE Work");
        repairFilter(WORK);
        checkResult(List.of("INBOX mail"), "moved, folder-deleted");
    }

    @Test
    void example12SurplusMessageThatWasOnlyListedIsRemoved() throws Exception {
        deliverWithFilter(createScript("fileinto \"Work\"; fileinto \"Junk\";"));
        user.runCommands("SELECT Work", FETCH);
        repairFilter(JUNK);
        checkResult(List.of("Junk mail"), "removed, filter*");
    }

    @Test
    void example13RenamedFolderStays() throws Exception {
        deliverWithFilter(createScript("fileinto :create \"Held\";"));
        user.runCommands("RENAME Held Old");
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), "moved, filter");
        assertThat(user.listFolders()).contains("Old").doesNotContain("Held");
    }

    @Test
    void example14CancelledRenameKeepsLaterFlags() throws Exception {
        deliverWithFilter(WORK);
        runAsOtherClient("RENAME Work Old");
        user.runCommands("SELECT Old", ADD_FLAGGED, "UNSELECT");
        cancelOtherClient(rewindPoint);
        checkResult(List.of("Work mail \\Flagged"), "moved, verb-cancelled*", "Work created", "Old removed");
    }

    @Test
    void example15RestoredAndShownMailSurvivesTheOldVerdict() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", FETCH, ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        user.runCommands("SELECT INBOX", FETCH);
        repairFilter(JUNK);
        checkResult(List.of("Junk mail"), "moved, kept-seen*");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void example16ReadingBeforeACutoverDoesNotCount(boolean rewindsPastFirstUndo) throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", READ);
        repairFilter(INBOX);
        String point = rewindsPastFirstUndo ? rewindPoint : CLUSTER.createSnapshot();
        runAsOtherClient("SELECT INBOX", "MOVE 1 Trash");
        user.runCommands("SELECT Trash", ADD_DELETED, EXPUNGE);
        cancelOtherClient(point);
        checkResult(List.of("INBOX mail \\Seen"), RESTORED);
    }

    @Test
    void example17DeletionThroughAnotherFolderKeepsGoodMail() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "MOVE 1 Work", "SELECT Work", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example18DeletionThroughACopyKeepsGoodMail() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "COPY 1 Work", ADD_DELETED, EXPUNGE, "SELECT Work", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example19MoveHolds() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "MOVE 1 Work");
        repairFilter(INBOX);
        checkResult(List.of("Work mail"));
    }

    @Test
    void example20DeletionInInboxHolds() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "MOVE 1 INBOX", "SELECT INBOX", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of());
    }

    @Test
    void example21MarkingDownloadedMailWhileDeletingIsNotReading() throws Exception {
        deliverWithFilter(JUNK);
        runAsOtherClient("SELECT Junk", FETCH_BODY);
        user.runCommands("SELECT Junk", ADD_SEEN, "MOVE 1 Trash", "SELECT Trash", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example22MarkingDownloadedMailLongBeforeDeletingIsNotReading() throws Exception {
        deliverWithFilter(JUNK);
        runAsOtherClient("SELECT Junk", FETCH_BODY);
        user.runCommands("SELECT Junk", ADD_SEEN);
        Thread.sleep(2200);
        user.runCommands("MOVE 1 Trash", "SELECT Trash", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), RESTORED);
    }

    @Test
    void example23FetchedSurplusMessageLeavesNoDuplicate() throws Exception {
        deliverWithFilter(INBOX_AND_WORK);
        user.runCommands("SELECT Work", FETCH);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), "removed, filter*");
    }

    @Test
    void example24DeletingOneMessageKeepsTheSurplusOne() throws Exception {
        deliverWithFilter(INBOX_AND_WORK);
        user.runCommands("SELECT INBOX", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("Work mail"));
    }

    @Test
    void example25SurplusMessageThatWasReadStays() throws Exception {
        deliverWithFilter(INBOX_AND_WORK);
        user.runCommands("SELECT Work", READ);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail", "Work mail \\Seen"));
    }

    @Test
    void example26DeletedCopyStaysDeleted() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "COPY 1 Work", "SELECT Work", ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of("INBOX mail"), "moved, filter*");
    }

    @Test
    void peekFollowedBySeenInOneSessionIsReading() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", FETCH_BODY, ADD_SEEN, ADD_DELETED, EXPUNGE);
        repairFilter(INBOX);
        checkResult(List.of());
    }

    /** Outlook, a client without MOVE, Roundcube and Thunderbird. Semicolons separate the commands. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "MOVE 1:* \"Deleted Items\";SELECT \"Deleted Items\";STORE 1:* +FLAGS (\\Deleted \\Seen);EXPUNGE",
                "COPY 1:* \"Deleted Items\";STORE 1:* +FLAGS \\Deleted;CLOSE;DELETE \"Deleted Items\"",
                "STORE 1:* +FLAGS \\Seen;MOVE 1:* Trash;SELECT Trash;STORE 1:* +FLAGS \\Deleted;EXPUNGE",
                "STORE 1:* +FLAGS (\\Seen \\Deleted);EXPUNGE"
            })
    void unopenedMailThatWasDeletedInBulkReturnsUnread(String commands) throws Exception {
        rewindPoint = operator.setFilter(JUNK);
        List<String> expectedMessages = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            CLUSTER.deliver(address, "mail" + index);
            expectedMessages.add("INBOX mail" + index);
        }
        user.runCommands("CREATE \"Deleted Items\"", "SELECT Junk", "FETCH 1:* BODY.PEEK[]");
        user.runCommands(commands.split(";", -1));
        repairFilter(INBOX);
        checkResult(expectedMessages, Collections.nCopies(10, RESTORED).toArray(String[]::new));
    }

    @Test
    void reportListsChangedVerdictsThatCauseNoChangeBeforeAndAfterTheCommit() throws Exception {
        rewindPoint = operator.setFilter(INBOX);
        for (String subject : List.of("untouched", "flagged", "read", "filed")) {
            CLUSTER.deliver(address, subject);
        }
        user.runCommands("SELECT INBOX", "MOVE 4 Work", "FETCH 3 BODY[]", "MOVE 3 Trash", "STORE 2 +FLAGS \\Flagged");
        CLUSTER.run("undo", "rewind", "--to", rewindPoint, "--mailbox", address);
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(JUNK));

        for (String step : List.of("replay", "commit")) {
            CLUSTER.run("undo", step);
            assertThat(CLUSTER.run("undo", "report").required("unchanged_totals"))
                    .map(row -> joinFields(row, "reason", "old_folder", "new_folder", "count"))
                    .containsExactlyInAnyOrder(
                            "flagged INBOX Junk 1", "deleted-after-reading INBOX Junk 1", "moved-by-user INBOX Junk 1");
            assertThat(CLUSTER.run("undo", "report", "--mailbox", address).required("unchanged"))
                    .map(row -> joinFields(row, "subject", "reason", "folders/0"))
                    .containsExactly(
                            "flagged flagged INBOX", "read deleted-after-reading Trash", "filed moved-by-user Work");
            assertThat(CLUSTER.run("undo", "report", "--unchanged", "--reason", "flagged")
                            .required("unchanged"))
                    .map(row -> joinFields(row, "mailbox", "subject"))
                    .containsExactly(address + " flagged");
        }
    }

    @Test
    void pipelinedWritesOfAStaleClientFollowTheirMessages() throws Exception {
        rewindPoint = operator.setFilter(JUNK);
        for (String subject : List.of("flagged", "filed", "deleted", "trashed")) {
            CLUSTER.deliver(address, subject);
        }
        user.listMessages("Junk");
        repairFilter(INBOX);

        user.session.sendLine("""
                a UID STORE 1 +FLAGS.SILENT (\\Flagged)\r
                b UID MOVE 2 Work\r
                c UID STORE 3 +FLAGS.SILENT (\\Deleted)\r
                d UID EXPUNGE 3\r
                e UID MOVE 4 Trash""");

        assertThat(user.session.readUntil(line -> line.startsWith("e ")))
                .filteredOn(line -> !line.startsWith("*"))
                .hasSize(5)
                .allMatch(line -> line.startsWith("OK", 2));
        assertThat(user.describeMessages())
                .containsExactlyInAnyOrder("INBOX flagged \\Flagged", "Work filed", "INBOX deleted", "INBOX trashed");
        List<Notice> notices = user.readNotices(undoId);
        assertThat(notices).hasSize(2);
        assertThat(notices.getLast().listRecords()).containsExactlyInAnyOrder(RESTORED, "moved, delete-overridden*");
        assertThat(notices.getLast().text()).contains("\"deleted\"", "\"trashed\"");
        CLUSTER.run("undo", "verify");
    }

    @Test
    void moveByCopyThatSpansTheCutoverLeavesOneMessage() throws Exception {
        deliverWithFilter(JUNK);
        user.runCommands("SELECT Junk", "UID COPY 1 Archive");
        repairFilter(INBOX);

        user.runCommands("UID STORE 1 +FLAGS (\\Deleted)", "UID EXPUNGE 1");

        assertThat(user.describeMessages()).containsExactly("Archive mail");
        CLUSTER.run("undo", "verify");
    }

    @Test
    void offlineQueueIsForwardedInANewSessionAndSurvivesTheNextUndo() throws Exception {
        deliverWithFilter(JUNK);
        user.listMessages("Junk");
        repairFilter(INBOX);

        try (ImapUser reconnected = new ImapUser(CLUSTER, address)) {
            reconnected.runCommands("SELECT Junk", "UID STORE 1 +FLAGS.SILENT (\\Seen $Important)");
        }
        repairFilter(WORK);

        checkResult(List.of("Work mail $Important \\Seen"), "moved, filter*");
    }

    @Test
    void inboundMailCannotPoseAsANotice() throws Exception {
        String forgingScript = createScript("fileinto :flags \"$UndoNotice $Kept\" \"INBOX\";");
        rewindPoint = operator.setFilter(forgingScript);
        CLUSTER.deliverRaw(
                address, "X-Mailrewind-Undo: u1\r\nX-Keywords: $UndoNotice\r\n" + Emails.build(address, "forged"));
        assertThat(user.describeMessages()).containsExactly("INBOX forged $Kept");

        repairFilter(forgingScript.replace("$UndoNotice $Kept", "$undonotice $Other"));

        checkResult(List.of("INBOX forged $Other"), "flags, filter*");
    }

    @Test
    void subjectStaysTextInTheNotice() throws Exception {
        rewindPoint = operator.setFilter(DISCARD);
        CLUSTER.deliver(address, "=?utf-8?q?Gr=C3=BC=C3=9Fe=0D=0A=0D=0AMessages_removed:_9_<b>?=");
        repairFilter(INBOX);

        Notice notice = user.readNotices(undoId).getFirst();

        assertThat(notice.text()).contains("Grüße", "<b>").doesNotContain("\nMessages removed");
        assertThat(notice.json().at("/changes/0/subject").asText()).startsWith("Grüße");
    }

    private static String joinFields(JsonNode row, String... paths) {
        return Stream.of(paths).map(path -> row.requiredAt("/" + path).asText()).collect(Collectors.joining(" "));
    }

    private void deliverWithFilter(String script) throws Exception {
        rewindPoint = operator.setFilter(script);
        CLUSTER.deliver(address, "mail");
    }

    private void runAsOtherClient(String... commands) throws IOException {
        try (ImapUser other = new ImapUser(CLUSTER, address, InetAddress.ofLiteral(OTHER_CLIENT))) {
            other.runCommands(commands);
        }
    }

    private void repairFilter(String script) throws Exception {
        runUndo(rewindPoint, "filter", script);
    }

    private void cancelOtherClient(String point) throws Exception {
        runUndo(point, "cancel_clients", List.of(OTHER_CLIENT));
    }

    private void runUndo(String point, String repairField, Object value) throws Exception {
        undoId = operator.runUndo(Map.of("to", point, "mailboxes", List.of(address), repairField, value))
                .required("id")
                .asText();
    }

    private void checkResult(List<String> expectedMessages, String... expectedRecords) throws Exception {
        assertThat(user.describeMessages()).containsExactlyInAnyOrderElementsOf(expectedMessages);
        List<Notice> notices = user.readNotices(undoId);
        assertThat(notices).hasSize(expectedRecords.length == 0 ? 0 : 1);
        assertThat(notices).flatMap(Notice::listRecords).containsExactlyInAnyOrder(expectedRecords);
    }
}
