package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.undo.ImapUser.Message;

/** {@code mailbox deleted}, {@code mailbox restore} and the cancellation of an import, through the command line. */
class RestoreIT extends UserFixture {
    @AutoClose
    private static final TestCluster CLUSTER =
            TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "2");

    RestoreIT() {
        super(CLUSTER);
    }

    @Test
    void restoreBringsBackAFolderTreeAndNothingElse() throws Exception {
        deliverEmails("first", "second", "other");
        user.runCommands(
                "CREATE Work/Old",
                "CREATE Work/Empty",
                "SELECT INBOX",
                "STORE 1 +FLAGS (\\Flagged \\Deleted $Paid)",
                "MOVE 1:2 Work/Old");
        List<Message> expected = user.listMessages("Work/Old");
        deleteAll("INBOX");
        user.runCommands("DELETE Work/Old", "DELETE Work/Empty", "DELETE Work");

        JsonNode listing = CLUSTER.run("mailbox", "deleted", address);
        assertThat(listing.get("messages").findValuesAsText("subject")).containsExactly("second", "first", "other");
        assertThat(listing.get("folders").findValuesAsText("name"))
                .containsExactly("INBOX", "Work", "Work/Empty", "Work/Old");
        assertThat(CLUSTER.execute("mailbox", "deleted", address, "--limit", "1")
                        .stdout())
                .contains("second", "127.0.0.1", "More messages")
                .doesNotContain("first");
        assertThat(CLUSTER.execute("mailbox", "restore", address, "--folder", "Work", "--dry-run")
                        .stdout())
                .contains("would add 2 messages");
        assertThat(user.listFolders()).doesNotContain("Work");

        assertThat(restoreMail("--folder", "Work")).isEqualTo(2);
        assertThat(user.describeMessages()).containsExactly("Work/Old first $Paid \\Flagged", "Work/Old second");
        assertThat(user.listMessages("Work/Old"))
                .map(Message::emailId)
                .isEqualTo(expected.stream().map(Message::emailId).toList());
        assertThat(user.runCommand("LSUB \"\" Work*")).hasSize(4);

        int verbCount = operator.listVerbs(address).size();
        assertThat(restoreMail("--folder", "Work")).isZero();
        assertThat(operator.listVerbs(address)).hasSize(verbCount);
    }

    @Test
    void timeRangeSelectsTheRemovals() throws Exception {
        for (String subject : List.of("early", "selected", "late")) {
            deliverEmails(subject);
            deleteAll("INBOX");
        }
        String time = CLUSTER.run("mailbox", "deleted", address)
                .at("/messages/1/time")
                .asText();

        restoreMail("--since", time, "--until", time, "--into", "Recovered/Mail");

        assertThat(user.describeMessages()).containsExactly("Recovered/Mail selected");
    }

    @Test
    void emailThatWasMovedByUploadReturnsOnceToItsLastFolder() throws Exception {
        String email = Emails.build(address, "moved");
        for (String folder : List.of("INBOX", "Work")) {
            user.runCommands("APPEND " + folder + " {" + email.length() + "+}\r\n" + email);
        }
        deleteAll("INBOX");
        assertThat(restoreMail()).isZero();
        deleteAll("Work");

        assertThat(restoreMail()).isEqualTo(1);
        assertThat(user.describeMessages()).containsExactly("Work moved");
    }

    @Test
    void restoreAboveTheQuotaAddsNothing() throws Exception {
        deliverEmails("first", "second");
        deleteAll("INBOX");
        long sizeBytes =
                CLUSTER.run("mailbox", "deleted", address).get("size_bytes").asLong();
        AdminClient admin = CLUSTER.createAdminClient();
        admin.send(
                "PATCH", Resource.of("mailboxes", address), Json.createObject().put("quota_bytes", sizeBytes - 1));

        CommandResult refusal = CLUSTER.execute("mailbox", "restore", address);

        assertThat(refusal.exitStatus()).isEqualTo(1);
        assertThat(refusal.stderr()).contains("raise the quota");
        assertThat(CLUSTER.run("audit", "list").findValuesAsText("detail"))
                .anyMatch(detail -> detail.contains(address + "; it has stopped: "));
        assertThat(user.describeMessages()).isEmpty();
        admin.send(
                "PATCH", Resource.of("mailboxes", address), Json.createObject().put("quota_bytes", sizeBytes));
        assertThat(restoreMail()).isEqualTo(2);
    }

    @Test
    void restoreDuringAnOpenUndoLeavesNoDuplicate() throws Exception {
        deliverEmails("purged");
        JsonNode purge =
                CLUSTER.run("mailbox", "purge", "--mailbox", address, "--folder", "INBOX", "--older-than", "0s");
        CLUSTER.run("undo", "rewind", "--to", purge.get("rewind_point").asText());
        CLUSTER.run(
                "undo",
                "repair",
                "--cancel-operation",
                purge.get("operation_id").asText());
        CLUSTER.run("undo", "replay");

        assertThat(restoreMail()).isEqualTo(1);
        CLUSTER.run("undo", "commit");

        assertThat(user.describeMessages()).containsExactly("INBOX purged");
    }

    @Test
    void cancelledImportLeavesNoMailNoScriptAndNoSubject() throws Exception {
        Path maildir = CLUSTER.getDirectory().resolve("wrong");
        for (String subject : List.of("secret-read", "secret-deleted")) {
            Files.writeString(
                    Files.createDirectories(maildir.resolve("cur")).resolve(subject),
                    Emails.build("bob@example.com", subject));
        }
        Files.writeString(maildir.resolve(".dovecot.sieve"), "discard;");
        JsonNode result = CLUSTER.run("mailbox", "import", address, "--maildir", maildir.toString());
        String id = result.get("operation_id").asText();
        deliverEmails("own");
        user.runCommands("SELECT INBOX", "FETCH 1:2 BODY[]", "COPY 2 Work", "STORE 1 +FLAGS \\Deleted", "EXPUNGE");

        String undoId = operator.runUndo(
                        Map.of("to", result.get("rewind_point").asText(), "cancel_operations", List.of(id)))
                .get("id")
                .asText();

        assertThat(restoreMail()).isZero();
        assertThat(user.describeMessages()).containsExactly("INBOX own");
        assertThat(CLUSTER.run("sieve", "list", address).get("scripts")).isEmpty();
        assertThat(user.readNotices(undoId).getFirst().toString())
                .contains("Messages removed: 2")
                .doesNotContain("secret", "We deleted");
        assertThatThrownBy(() -> importFolder(address, id)).hasMessageContaining("an undo has stopped it");
        assertThat(CLUSTER.run("undo", "verify").toString()).contains(undoId);
    }

    @Test
    void earlierNoticesDoNotDescribeACancelledImport() throws Exception {
        Path maildir = CLUSTER.getDirectory().resolve("wrong-before-undo");
        Files.writeString(
                Files.createDirectories(maildir.resolve("cur")).resolve("1"),
                Emails.build("bob@example.com", "secret"));
        JsonNode result = CLUSTER.run("mailbox", "import", address, "--maildir", maildir.toString());
        deliverEmails("own");
        String point = CLUSTER.createSnapshot();
        deleteAll("INBOX");
        String firstUndoId = operator.runUndo(
                        Map.of("to", point, "mailboxes", List.of(address), "cancel_clients", List.of("127.0.0.1")))
                .get("id")
                .asText();

        operator.runUndo(Map.of(
                "to",
                result.get("rewind_point").asText(),
                "cancel_operations",
                List.of(result.get("operation_id").asText())));

        assertThat(user.describeMessages()).containsExactly("INBOX own");
        assertThat(user.readNotices(firstUndoId).getFirst().toString())
                .contains("Messages restored: 2", "\"own\"")
                .doesNotContain("secret");
    }

    @Test
    void importIdIsValidForOneMailbox() throws Exception {
        String id = CLUSTER.createAdminClient()
                .post(Resource.of("mailboxes", address, "imports"), Json.createObject())
                .get("operation_id")
                .asText();

        importFolder(address, id);
        assertThatThrownBy(() -> importFolder(CLUSTER.takeUnusedMailbox(), id))
                .hasMessageContaining("is no import into");
    }

    private static void importFolder(String mailbox, String operationId) throws IOException, InterruptedException {
        CLUSTER.createAdminClient()
                .post(
                        Resource.of("mailboxes", mailbox, "folders").with("operation_id", operationId),
                        Json.createObject().put("name", "Imported"));
    }

    private void deliverEmails(String... subjects) throws MessagingException {
        for (String subject : subjects) {
            CLUSTER.deliver(address, subject);
        }
    }

    private void deleteAll(String folder) throws IOException {
        user.runCommands("SELECT " + folder, "STORE 1:* +FLAGS.SILENT \\Deleted", "EXPUNGE");
    }

    /** Returns the number of restored messages. */
    private int restoreMail(String... options) throws IOException {
        return CLUSTER.run(Stream.concat(Stream.of("mailbox", "restore", address), Stream.of(options))
                        .toArray(String[]::new))
                .required("messages_restored")
                .asInt();
    }
}
