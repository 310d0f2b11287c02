package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import jakarta.mail.Flags.Flag;
import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Multipart;
import jakarta.mail.Session;
import jakarta.mail.event.MessageCountEvent;
import jakarta.mail.event.MessageCountListener;
import jakarta.mail.internet.InternetAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.eclipse.angus.mail.imap.IMAPFolder;
import org.eclipse.angus.mail.imap.IdleManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.MailClient.Summary;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** The main job as a mail client sees it: a faulty filter runs, users keep working, and an operator undoes it. */
class FilterUndoIT {
    private static final String FAULTY_FILTER = """
            require "fileinto";
            if header :contains "Subject" "dropped" { discard; }
            elsif header :contains "Subject" ["misfiled", "spam"] { fileinto "Junk"; }
            """;
    private static final String REPAIRED_FILTER = """
            require "fileinto";
            if header :contains "Subject" "spam" { fileinto "Junk"; }
            """;
    private static final List<String> FOLDERS = List.of("INBOX", "Junk", "Trash", "Archive");

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start();

    private String address;
    private String rewindPoint;

    @BeforeEach
    void activateFaultyFilter() throws IOException {
        address = CLUSTER.createMailbox();
        rewindPoint = CLUSTER.setFilter(FAULTY_FILTER);
    }

    @Test
    void droppedAndMisfiledMailReturnsWithItsIdentityAndFlags() throws Exception {
        deliverAll("normal", "dropped", "misfiled", "spam");
        try (MailClient client = CLUSTER.login(address)) {
            client.addFlag("Junk", "misfiled", Flag.SEEN);
            client.addFlag("Junk", "misfiled", Flag.FLAGGED);
            Summary normal = client.getMessage("INBOX", "normal");
            Summary misfiled = client.getMessage("Junk", "misfiled");
            List<Long> uidValidities = listUidValidities(client);
            assertThat(client.listSubjects("INBOX")).containsExactly("normal");

            JsonNode status = CLUSTER.runUndo(rewindPoint, REPAIRED_FILTER);

            assertThat(status.get("state").asText()).isEqualTo("committed");
            assertThat(status.get("mailboxes_changed").asInt()).isEqualTo(1);
            assertThat(client.listSubjects("INBOX")).containsExactlyInAnyOrder("normal", "dropped", "misfiled");
            assertThat(client.listSubjects("Junk")).containsExactly("spam");
            assertThat(client.getMessage("INBOX", "normal")).isEqualTo(normal);
            Summary moved = client.getMessage("INBOX", "misfiled");
            assertThat(moved.emailId()).isEqualTo(misfiled.emailId());
            assertThat(moved.flags().getSystemFlags()).containsExactlyInAnyOrder(Flag.SEEN, Flag.FLAGGED);
            assertThat(listUidValidities(client)).isEqualTo(uidValidities);
            assertThat(client.listMessages("INBOX"))
                    .filteredOn(Summary::notice)
                    .singleElement()
                    .satisfies(notice -> assertThat(notice.flags()).isEqualTo(new Flags("$UndoNotice")));

            deliverAll("misfiled after the undo");
            assertThat(client.listSubjects("INBOX")).contains("misfiled after the undo");
        }
    }

    @Test
    void noticeHasTheWordingThatWasPreviewedAndKeepsIt() throws Exception {
        deliverAll("misfiled");
        CLUSTER.run("notice", "set", "--sender", "Cluster <all@example.org>", "--phrase", "sent_by=Von");
        CLUSTER.run("notice", "set", "--domain", "other.example", "--sender", "other@example.org");
        CLUSTER.run("notice", "set", "--domain", "EXAMPLE.com", "--sender", "Jörg vom Support <hilfe@example.com>");
        CLUSTER.run("notice", "set", "--domain", "example.com", "--subject", "Replaced by the undo's");
        String id = CLUSTER.run("undo", "rewind", "--to", rewindPoint).get("id").asText();
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(REPAIRED_FILTER), "--notice-subject", "Grüße");
        CLUSTER.run("undo", "replay");
        CLUSTER.run("notice", "set", "--undo", id, "--text", CLUSTER.writeFile("\uFEFFUnser Fehler.\r\n"));
        JsonNode preview = CLUSTER.run("notice", "preview", "--mailbox", address);
        assertThat(preview.get("text").asText())
                .startsWith("Unser Fehler.\n\n")
                .contains("* \"misfiled\"\n  Von \"sender@example.org\", 2027-01-05 09:30 UTC");

        try (Transcript behind = CLUSTER.openImap(address)) {
            behind.runImap("SELECT Junk");
            CLUSTER.run("undo", "commit");
            CLUSTER.run("notice", "reset");
            assertThat(CLUSTER.run("notice", "reset", "--domain", "example.com").get("wordings"))
                    .hasSize(2);
            behind.runImap("UID MOVE 1 Trash");
        }

        try (MailClient client = CLUSTER.login(address)) {
            Message[] messages = client.openFolder("INBOX").getMessages();
            assertThat(messages).hasSize(3);
            List<String> texts = new ArrayList<>();
            for (Message notice : List.of(messages[1], messages[2])) {
                assertThat(notice.getSubject()).isEqualTo("Grüße");
                assertThat(((InternetAddress) notice.getFrom()[0]).getPersonal())
                        .isEqualTo("Jörg vom Support");
                texts.add(((Multipart) notice.getContent())
                        .getBodyPart(0)
                        .getContent()
                        .toString());
            }
            assertThat(texts.getFirst())
                    .isEqualToNormalizingNewlines(preview.get("text").asText());
            assertThat(texts.getLast()).contains("We kept them", "Unser Fehler.");
        }
    }

    @Test
    void markingLargeFolderReadHoldsForMailThatTheFaultyFilterHadMarkedRead() throws Exception {
        CLUSTER.setFilter("require \"imap4flags\"; addflag \"\\\\Seen\";");
        deliverAll("normal");
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("SELECT INBOX");
            for (int count = 1; count < 2048; count *= 2) {
                imap.runImap("COPY 1:* INBOX");
            }
            imap.runImap("STORE 2:* +FLAGS.SILENT \\Seen");
            assertThat(CLUSTER.run("mailbox", "history", address).findValuesAsText("verb"))
                    .contains("ConfirmSeen")
                    .doesNotContain("SetFlags");

            CLUSTER.runUndo(rewindPoint, REPAIRED_FILTER);

            assertThat(imap.runImap("UID SEARCH UNSEEN UID 1:2048")).contains("* SEARCH 1");
        }
    }

    @Test
    void usersMovesAndDeletesHold() throws Exception {
        deliverAll("archived", "deleted", "misfiled and archived", "misfiled and read", "misfiled and unread", "spam");
        try (MailClient client = CLUSTER.login(address)) {
            client.moveMessage("INBOX", "archived", "Archive");
            client.deleteMessage("INBOX", "deleted");
            client.moveMessage("Junk", "misfiled and archived", "Archive");
            client.applyToMessage("Junk", "misfiled and read", (_, message) -> {
                assertThat(readContent(message)).contains("misfiled and read");
            });
            client.emptyFolder("Junk");

            CLUSTER.runUndo(rewindPoint, REPAIRED_FILTER);

            assertThat(client.listSubjects("Archive")).containsExactly("archived", "misfiled and archived");
            assertThat(client.listSubjects("INBOX")).containsExactly("misfiled and unread");
            assertThat(client.listSubjects("Junk")).isEmpty();
        }
    }

    @Test
    void idlingClientsAreToldOfTheChanges() throws Exception {
        deliverAll("misfiled");
        try (MailClient client = CLUSTER.login(address, 1)) {
            IMAPFolder inbox = client.openFolder("INBOX");
            IMAPFolder junk = client.openFolder("Junk");
            Message misfiled = junk.getMessage(1);
            IdleManager idleManager =
                    new IdleManager(Session.getInstance(new Properties()), Thread::startVirtualThread);
            CountDownLatch inboxChanged = watchFolder(idleManager, inbox);
            CountDownLatch junkChanged = watchFolder(idleManager, junk);

            CLUSTER.runUndo(rewindPoint, REPAIRED_FILTER);

            assertThat(inboxChanged.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(junkChanged.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            idleManager.stop();
            assertThat(inbox.getMessageCount()).isEqualTo(2);
            assertThat(misfiled.isExpunged()).isTrue();
        }
    }

    @Test
    void abortChangesNothing() throws Exception {
        deliverAll("normal", "dropped", "misfiled");
        List<List<Summary>> before = listFolders();

        replayRepair();
        assertThat(listFolders()).isEqualTo(before);
        assertThat(CLUSTER.run("undo", "abort").get("state").asText()).isEqualTo("aborted");

        assertThat(listFolders()).isEqualTo(before);
        deliverAll("misfiled after the abort");
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("Junk")).containsExactly("misfiled", "misfiled after the abort");
        }
    }

    @Test
    void mailAndAnOpenUndoSurviveClusterRestarts() throws Exception {
        deliverAll("normal", "dropped", "misfiled");
        List<List<Summary>> before = listFolders();
        replayRepair();

        CLUSTER.restart();
        assertThat(listFolders()).isEqualTo(before);
        assertThat(CLUSTER.run("undo", "commit").get("state").asText()).isEqualTo("committed");
        List<List<Summary>> after = listFolders();

        CLUSTER.restart();
        assertThat(listFolders()).isEqualTo(after);
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactlyInAnyOrder("normal", "dropped", "misfiled");
        }
    }

    @Test
    void undoCompletesWithoutOneStorageNode() throws Exception {
        deliverAll("normal", "dropped", "misfiled");
        CLUSTER.waitUntilHealthy();
        String node = CLUSTER.getStatus().getStorageNodes().getFirst().getName();
        CLUSTER.killNode(node);

        assertThat(CLUSTER.runUndo(rewindPoint, REPAIRED_FILTER).get("state").asText())
                .isEqualTo("committed");
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactlyInAnyOrder("normal", "dropped", "misfiled");
        }
        List<List<Summary>> after = listFolders();

        CLUSTER.startNode(node);
        CLUSTER.waitUntilHealthy();
        assertThat(listFolders()).isEqualTo(after);
    }

    @Test
    void duplicateTestSeesLiveIdsBeforeTheRepairAndItsOwnWithinIt() throws Exception {
        String script = """
                require ["duplicate", "fileinto", "regex", "spamtest", "variables"];
                if allof (header :regex "Subject" "^(.+) [0-9]$", duplicate :uniqueid "${1}") { fileinto "Trash"; }
                elsif spamtest "10" { fileinto "Junk"; }
                """;
        CLUSTER.setFilter(script);
        deliverAll("early 1", "early 2");
        String point = CLUSTER.setFilter("discard;");
        deliverAll("early 3", "late 1", "late 2");
        CLUSTER.deliverRaw(address, "X-Spam-Score: 20\r\n" + Emails.build(address, "offer"));

        CLUSTER.runUndo(point, script);
        CLUSTER.run("undo", "verify");

        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("early 1", "late 1");
            assertThat(client.listSubjects("Trash")).containsExactly("early 2", "early 3", "late 2");
            assertThat(client.listSubjects("Junk")).containsExactly("offer");
        }
    }

    private void deliverAll(String... subjects) throws MessagingException {
        for (String subject : subjects) {
            CLUSTER.deliver(address, subject);
        }
    }

    private void replayRepair() throws IOException {
        CLUSTER.run("undo", "rewind", "--to", rewindPoint);
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(REPAIRED_FILTER));
        assertThat(CLUSTER.run("undo", "replay").get("state").asText()).isEqualTo("replayed");
    }

    private List<List<Summary>> listFolders() throws MessagingException {
        List<List<Summary>> folders = new ArrayList<>();
        try (MailClient client = CLUSTER.login(address)) {
            for (String name : FOLDERS) {
                folders.add(client.listMessages(name));
            }
        }
        return folders;
    }

    private static List<Long> listUidValidities(MailClient client) throws MessagingException {
        List<Long> uidValidities = new ArrayList<>();
        for (String name : FOLDERS) {
            uidValidities.add(client.getFolder(name).getUIDValidity());
        }
        return uidValidities;
    }

    /** Fetches the body without PEEK, as a user who opens the message does. */
    private static String readContent(Message message) throws MessagingException {
        try {
            return (String) message.getContent();
        } catch (IOException e) {
            throw new MessagingException("Cannot read the body", e);
        }
    }

    /** Returns a latch that opens when the idling folder receives an EXISTS or an EXPUNGE response. */
    private static CountDownLatch watchFolder(IdleManager idleManager, IMAPFolder folder) throws MessagingException {
        CountDownLatch changed = new CountDownLatch(1);
        folder.addMessageCountListener(new MessageCountListener() {
            @Override
            public void messagesAdded(MessageCountEvent event) {
                changed.countDown();
            }

            @Override
            public void messagesRemoved(MessageCountEvent event) {
                changed.countDown();
            }
        });
        idleManager.watch(folder);
        return changed;
    }
}
