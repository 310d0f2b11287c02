package org.mailrewind.systemtests.undo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.systemtests.fixture.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.openqa.selenium.Keys;

/** Retention with a window of seconds. */
class UndoRetentionIT {
    private static final Duration WINDOW = Duration.ofSeconds(3);
    private static final Pattern RETAINED_BYTES = Pattern.compile("(?m)^mailrewind_shard_retained_bytes\\S* (\\S+)");
    private static final Pattern TIME = Pattern.compile("oldest possible[^0-9]*(\\d{4}-\\S+Z)");

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start(
            "--storage-nodes", "1", "--frontends", "1", "--shards", "1", "--retention", WINDOW.toSeconds() + "s");

    private AdminClient admin;
    private ApiOperator operator;
    private String address;

    @BeforeEach
    void createMailbox() throws IOException {
        admin = CLUSTER.createAdminClient();
        operator = new ApiOperator(CLUSTER);
        address = CLUSTER.createMailbox();
    }

    @Test
    void historyAndRemovedMailDoNotAccumulate() throws Exception {
        operator.setFilter(Scripts.INBOX);
        CLUSTER.deliver(address, "kept");
        try (ImapUser user = new ImapUser(CLUSTER, address)) {
            for (int round = 0; round < 2; round++) {
                for (int count = 0; count < 20; count++) {
                    CLUSTER.deliverRaw(address, Emails.build(address, "removed") + "text\r\n".repeat(2000));
                }
                String emailId = "M"
                        + Long.toHexString(user.listMessages("INBOX").getLast().emailId());
                user.runCommands("STORE 2:* +FLAGS.SILENT \\Deleted", "EXPUNGE");

                waitUntil("the verbs are reclaimed", () -> countVerbs() == 0);
                waitUntil("nothing is retained", () -> readRetainedBytes() == 0);
                assertThatThrownBy(() -> admin.download(Resource.of("mailboxes", address, "emails", emailId)))
                        .hasMessageContaining(emailId);
            }
            assertThat(user.describeMessages()).containsExactly("INBOX kept");
            assertThat(user.session.runImap("SELECT INBOX")).contains("* 1 EXISTS");
            assertThat(user.session.runImap("FETCH 1 BODY.PEEK[TEXT]")).contains("The body of \"kept\".");
        }
    }

    @Test
    void restoreReachesNeitherExpiredMailNorAPreviousOwners() throws Exception {
        operator.setFilter(Scripts.INBOX);
        Resource restores = Resource.of("mailboxes", address, "restores");
        try (ImapUser user = new ImapUser(CLUSTER, address)) {
            CLUSTER.deliver(address, "expired");
            user.runCommands("SELECT INBOX", "STORE 1 +FLAGS.SILENT \\Deleted", "EXPUNGE");
            waitUntil(
                    "the removal has expired",
                    () -> admin.get(Resource.of("mailboxes", address, "deleted"))
                            .get("messages")
                            .isEmpty());
            assertThat(admin.post(restores, Json.createObject())
                            .get("messages_restored")
                            .asInt())
                    .isZero();

            CLUSTER.deliver(address, "previous owner's");
            user.runCommands("SELECT INBOX", "STORE 1 +FLAGS.SILENT \\Deleted", "EXPUNGE");
        }
        CLUSTER.run("alias", "add", "private-" + address, address);
        String deletionId = admin.delete(Resource.of("mailboxes", address))
                .get("operation_id")
                .asText();
        assertThatThrownBy(() -> admin.post(restores, Json.createObject())).hasMessageContaining("deleted");
        String passwdFile = CLUSTER.writeFile(address + ":{PLAIN}" + TestCluster.PASSWORD);
        waitUntil(
                "the mailbox has expired",
                () -> CLUSTER.execute("mailbox", "show", address).exitStatus() != 0);
        assertThat(CLUSTER.execute("undo", "run", "--yes", "--to", "0s", "--cancel-operation", deletionId)
                        .stderr())
                .contains(address + " has been reclaimed");
        assertThat(CLUSTER.execute("mailbox", "create", "--passwd-file", passwdFile)
                        .stderr())
                .contains("still has the alias private-" + address);
        assertThat(CLUSTER.run("alias", "list").findValuesAsText("mailbox")).containsExactly(address);
        CLUSTER.run("alias", "remove", "private-" + address);
        CLUSTER.run("mailbox", "create", "--passwd-file", passwdFile);

        assertThat(admin.post(restores, Json.createObject())
                        .get("messages_restored")
                        .asInt())
                .isZero();
    }

    @Test
    void openUndoKeepsItsHistoryBeyondTheWindow() throws Exception {
        operator.setFilter(Scripts.DISCARD);
        CLUSTER.run("undo", "rewind", "--to", "0s");
        CLUSTER.deliver(address, "discarded");

        Thread.sleep(WINDOW.multipliedBy(2));
        assertThat(readRetainedBytes()).isPositive();
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(Scripts.INBOX));
        CLUSTER.run("undo", "replay");
        CLUSTER.run("undo", "commit");

        waitUntil("the undo's history is reclaimed", () -> countVerbs() == 0);
        try (ImapUser user = new ImapUser(CLUSTER, address)) {
            user.runCommands("SELECT INBOX");
            assertThat(user.session.runImap("FETCH 1 BODY.PEEK[TEXT]")).contains("The body of \"discarded\".");
        }
    }

    @Test
    void skippedMailboxesStayRepairableUntilTheyAreReleased() throws Exception {
        String released = CLUSTER.createMailbox();
        String other = CLUSTER.createMailbox();
        operator.setFilter(Scripts.DISCARD);
        String point =
                CLUSTER.run("undo", "rewind", "--to", "0s").required("to").asText();
        for (String recipient : List.of(address, released, other)) {
            CLUSTER.deliver(recipient, "discarded");
        }
        String repair = CLUSTER.writeFile(Scripts.INBOX);
        CLUSTER.run("undo", "repair", "--filter", repair);
        CLUSTER.run("undo", "replay", "--skip", address, "--skip", released);
        CLUSTER.run("undo", "commit");
        waitUntil(
                "the other history is reclaimed",
                () -> operator.listVerbs(other).isEmpty());
        waitUntil("the status warns", () -> readWarnings().contains(address));

        CLUSTER.run("undo", "release", "--mailbox", released);
        waitUntil(
                "the released history is reclaimed",
                () -> operator.listVerbs(released).isEmpty());
        CLUSTER.run("undo", "run", "--to", point, "--mailbox", address, "--filter", repair, "--yes");

        try (ImapUser user = new ImapUser(CLUSTER, address)) {
            user.runCommands("SELECT INBOX");
            assertThat(user.session.runImap("FETCH 1 BODY.PEEK[TEXT]")).contains("The body of \"discarded\".");
        }
        waitUntil("the warning ends", () -> !readWarnings().contains("has skipped"));
    }

    @Test
    void expiredPointIsRefusedWithTheOldestPossibleOne(@TempDir Path browserDirectory) throws Exception {
        String point = CLUSTER.createSnapshot();
        Instant beforeDelivery = Instant.now();
        CLUSTER.deliver(address, "mail");
        waitUntil("the delivery's verb is reclaimed", () -> countVerbs() == 0);

        CommandResult result = CLUSTER.execute("undo", "rewind", "--to", point);

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(Instant.parse(ImapUser.findGroup(TIME, result.stderr()))).isBetween(beforeDelivery, Instant.now());

        try (Browser browser = new Browser(browserDirectory)) {
            browser.openConsole(CLUSTER, "storage1");
            browser.signIn(CLUSTER, "admin.token");
            browser.replaceValue("to", point, Keys.ENTER);
            browser.replaceValue("cancelClients", "192.0.2.7");
            browser.clickElement("button", "Replay and preview");
            browser.waitForText("[role='alert']", "has been reclaimed; the oldest possible rewind point is");
            assertThat(browser.getValue("to")).isEqualTo(point);
        }
    }

    private static String readWarnings() throws IOException {
        return CLUSTER.run("cluster", "status").required("warnings").toString();
    }

    private int countVerbs() throws IOException, InterruptedException {
        return operator.listVerbs(address).size();
    }

    private double readRetainedBytes() throws IOException, InterruptedException {
        String metrics = new String(admin.download(new Resource("/metrics")), UTF_8);
        return Double.parseDouble(ImapUser.findGroup(RETAINED_BYTES, metrics));
    }
}
