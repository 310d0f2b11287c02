package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Commands that could succeed with another effect than the operator expects. */
class OperatorMistakesIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "2");

    @Test
    void rangeIncludesTheVerbsAtBothOfItsTimes() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.setFilter("discard;");
        CLUSTER.deliver(address, "bounded");
        CLUSTER.setFilter("keep;");
        String time = CLUSTER.run("mailbox", "history", address)
                .findValuesAsText("time")
                .getLast();
        String script = CLUSTER.writeFile("keep; # repaired");

        assertThat(CLUSTER.run("filter", "test", script, "--since", time, "--until", time)
                        .required("changed")
                        .asInt())
                .isEqualTo(1);
        CLUSTER.run("undo", "run", "--yes", "--to", time, "--until", time, "--filter", script);

        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("bounded");
        }
    }

    @Test
    void aliasChangesItsMailboxOnlyOnRequest() throws IOException {
        String first = CLUSTER.takeUnusedMailbox();
        String second = CLUSTER.takeUnusedMailbox();
        String alias = "sales@example.com";
        CLUSTER.run("alias", "add", alias, first);
        CLUSTER.run("alias", "add", alias, first);

        checkRefused("already goes to " + first, "alias", "add", alias, second);

        assertThat(CLUSTER.run("alias", "add", "--replace", alias, second)
                        .required("previous_mailbox")
                        .asText())
                .isEqualTo(first);
        assertThat(CLUSTER.run("mailbox", "show", alias).required("alias_of").asText())
                .isEqualTo(second);
    }

    @Test
    void wildcardAliasIsRefused() throws IOException {
        checkRefused("not a wildcard", "alias", "add", "*@example.com", CLUSTER.takeUnusedMailbox());
    }

    @Test
    void deletionCountsItsMessages() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.deliver(address, "first");
        CLUSTER.deliver(address, "second");

        assertThat(CLUSTER.run("mailbox", "delete", address)
                        .required("messages_removed")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void purgeWarnsOfAFolderThatNoMailboxHas() throws IOException {
        try (Transcript imap = CLUSTER.openImap(CLUSTER.takeUnusedMailbox())) {
            imap.runImap("CREATE Empty");
        }

        assertThat(CLUSTER.execute("mailbox", "purge", "--folder=Trahs", "--older-than=0s", "--dry-run")
                        .stderr())
                .contains("no mailbox has a folder named Trahs");
        assertThat(CLUSTER.execute("mailbox", "purge", "--folder=Trahs", "--older-than=0s")
                        .stderr())
                .contains("no mailbox has a folder named Trahs");
        assertThat(CLUSTER.execute("mailbox", "purge", "--folder=Empty", "--older-than=0s")
                        .stderr())
                .isEmpty();
    }

    @Test
    void cancellationOrRevertOutsideTheScopeIsRefused() throws IOException {
        String purged = CLUSTER.takeUnusedMailbox();
        String other = CLUSTER.takeUnusedMailbox();
        JsonNode purge = CLUSTER.run("mailbox", "purge", "--folder=INBOX", "--older-than=0s", "--mailbox", purged);
        String point = "--to=" + purge.required("rewind_point").asText();
        String cancellation =
                "--cancel-operation=" + purge.required("operation_id").asText();
        String cause = "outside the undo's scope";

        checkRefused(cause, "undo", "run", "--yes", point, cancellation, "--mailbox", other);
        CLUSTER.run("undo", "rewind", point, "--mailbox", other);
        checkRefused(cause, "undo", "repair", cancellation);
        String filter = "--filter=" + CLUSTER.writeFile("keep;");
        CLUSTER.run("undo", "repair", cancellation, filter);
        CLUSTER.run("undo", "replay");
        checkRefused(cause, "undo", "commit");
        CLUSTER.run("undo", "abort");
        checkRefused(cause, "undo", "run", "--yes", point, cancellation, filter, "--mailbox", other);

        String revert = "--revert-undo="
                + CLUSTER.run("undo", "run", "--yes", point, cancellation, "--mailbox", purged)
                        .required("id")
                        .asText();
        checkRefused(cause, "undo", "run", "--yes", point, revert, "--mailbox", other);
        CLUSTER.run("undo", "run", "--yes", point, revert, "--domain", purged.substring(purged.indexOf('@') + 1));
    }

    private static void checkRefused(String expectedCause, String... arguments) throws IOException {
        CommandResult result = CLUSTER.execute(arguments);
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedCause);
    }
}
