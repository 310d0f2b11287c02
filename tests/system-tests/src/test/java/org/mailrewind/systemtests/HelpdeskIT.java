package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.server.config.ClientConfiguration;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;
import org.openqa.selenium.Keys;

/** A token with {@code role: helpdesk} for example.com, through the API and the console. */
class HelpdeskIT {
    private static final String FOREIGN_ADDRESS = "ann@example.net";

    @AutoClose
    private static final TestCluster CLUSTER =
            TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "2");

    private static AdminClient helpdesk;

    /** Turns the cluster's read-only token into the helpdesk's. */
    @BeforeAll
    static void configureToken() throws IOException {
        Path directory = CLUSTER.getCommandLine().getCluster();
        try (Stream<Path> files =
                Files.find(directory, 2, (file, _) -> file.toString().endsWith(".yaml"))) {
            for (Path file : files.toList()) {
                Files.writeString(
                        file,
                        Files.readString(file)
                                .replaceAll("( +)read_only: true", "$1role: helpdesk\n$1domains: [Example.COM]"));
            }
        }
        CLUSTER.restart();
        Path clientFile = Files.writeString(
                directory.resolve("helpdesk.yaml"),
                Files.readString(directory.resolve("client.yaml")).replace("admin.token", "read-only.token"));
        helpdesk = new AdminClient(
                ConfigurationReader.readFile(clientFile, ClientConfiguration.class), TestCluster.TIMEOUT);
        CLUSTER.run(
                "mailbox",
                "create",
                "--passwd-file",
                CLUSTER.writeFile(FOREIGN_ADDRESS + ":{PLAIN}" + TestCluster.PASSWORD));
    }

    @Test
    void traceBySubjectStaysWithinTheDomains() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.deliver(address, "=?utf-8?q?Your_Invoice_=C3=9C7?=");
        CLUSTER.deliver(address, "other");
        CLUSTER.deliver(FOREIGN_ADDRESS, "Foreign invoice");
        CLUSTER.run("alias", "add", "forward@example.com", FOREIGN_ADDRESS);

        assertThat(CLUSTER.run("message", "trace", "--subject", "invoice").findValuesAsText("mailbox"))
                .containsExactly(FOREIGN_ADDRESS, address);
        for (String subject : List.of("INVOICE", "invoice \u00fc7")) {
            assertThat(helpdesk.get(Resource.of("trace")
                                    .with("subject", subject)
                                    .with("sender", "sender@"))
                            .findValuesAsText("mailbox"))
                    .containsExactly(address);
        }
        for (String recipient : List.of(FOREIGN_ADDRESS, "nobody@example.net", "forward@example.com")) {
            assertThatThrownBy(() -> helpdesk.get(Resource.of("trace").with("recipient", recipient)))
                    .hasMessageContaining("limited to the mailboxes of example.com");
        }
    }

    @Test
    void aliasDoesNotRevealAMailboxOfAnotherDomain() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.run("alias", "add", "internal@example.com", address);
        CLUSTER.run("alias", "add", "external@example.com", FOREIGN_ADDRESS);

        assertThat(helpdesk.get(Resource.of("mailboxes", "internal@example.com"))
                        .get("alias_of")
                        .asText())
                .isEqualTo(address);
        Resource restores = Resource.of("mailboxes", "external@example.com", "restores");
        for (ThrowingCallable request : List.<ThrowingCallable>of(
                () -> helpdesk.get(Resource.of("mailboxes", "external@example.com")),
                () -> helpdesk.get(Resource.of("mailboxes", "external@example.com", "history")),
                () -> helpdesk.get(Resource.of("mailboxes", "external@example.com", "deleted")),
                () -> helpdesk.post(restores, Json.createObject()),
                () -> helpdesk.post(restores, Json.createObject().put("dry_run", true)))) {
            assertThatThrownBy(request)
                    .hasMessageContaining("limited to the mailboxes of example.com")
                    .hasMessageNotContaining("example.net");
        }
    }

    @Test
    void purgedMailStaysEvenIfTheUserRemovedAnEarlierMessage() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.deliver(address, "purged");
        runImap(address, "SELECT INBOX", "COPY 1 Archive", "STORE 1 +FLAGS \\Deleted", "EXPUNGE");
        String purgeId = CLUSTER.run(
                        "mailbox", "purge", "--mailbox", address, "--folder", "Archive", "--older-than", "0s")
                .get("operation_id")
                .asText();
        String foreignId = CLUSTER.run("mailbox", "restore", FOREIGN_ADDRESS)
                .get("operation_id")
                .asText();

        assertThat(helpdesk.get(Resource.of("mailboxes", address, "deleted")).toString())
                .doesNotContain("purged");
        JsonNode restore = helpdesk.post(
                Resource.of("mailboxes", address, "restores"),
                Json.createObject().put("folder", "INBOX"));
        assertThat(helpdesk.get(Resource.of(
                                "operations", restore.get("operation_id").asText()))
                        .get("messages_restored")
                        .asInt())
                .isZero();
        for (String id : List.of(purgeId, foreignId)) {
            assertThatThrownBy(() -> helpdesk.get(Resource.of("operations", id)))
                    .hasMessageContaining("token 'read-only'");
        }
        assertThat(CLUSTER.run("mailbox", "restore", address)
                        .get("messages_restored")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void consoleRestoresADeletedFolder(@TempDir Path browserDirectory) throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.deliver(address, "<b>contract</b>");
        runImap(address, "CREATE Projects", "SELECT INBOX", "MOVE 1 Projects", "DELETE Projects");
        try (Browser browser = new Browser(browserDirectory)) {
            browser.openConsole(CLUSTER, "storage1");
            browser.signIn(CLUSTER, "read-only.token");
            assertThat(browser.listTexts("nav a")).containsExactly("Mailbox", "Message trace");

            browser.replaceValue("address", address);
            browser.replaceValue("since", "1h", Keys.ENTER);
            browser.waitForText("[aria-label='Deleted mail']", "<b>contract</b>");
            browser.waitForText("[aria-label='History']", "Projects with 1 message");
            browser.saveScreenshot("mailbox");
            browser.replaceValue("address", "other-" + address);
            assertThat(browser.listTexts("button")).doesNotContain("Restore folder", "Restore all");
            browser.replaceValue("address", address.replace("@", "+tag@"), Keys.ENTER);
            browser.clickElement("button", "Restore folder");
            browser.waitForText("dialog", "in the mailbox " + address);
            CLUSTER.deliver(address, "removed after the dry run");
            runImap(address, "CREATE Projects/Later", "SELECT INBOX", "MOVE 1 Projects/Later", "DELETE Projects/Later");
            browser.clickElement("dialog button", "Restore");

            browser.waitForText("[role='status']", "Restored 1 message and 1 folder");
            browser.waitForText("[aria-label='Folders']", "Projects");
            browser.waitForText("[aria-label='Deleted mail']", "removed after the dry run");
            assertThat(browser.drainErrors()).isEmpty();
        }
        assertThat(CLUSTER.run("mailbox", "history", address, "--since", "0s").get("verbs"))
                .isEmpty();
    }

    private static void runImap(String address, String... commands) throws IOException {
        try (Transcript imap = CLUSTER.openImap(address)) {
            for (String command : commands) {
                imap.runImap(command);
            }
        }
    }
}
