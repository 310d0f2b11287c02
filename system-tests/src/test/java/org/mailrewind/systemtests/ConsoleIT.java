package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.openqa.selenium.JavascriptException;
import org.openqa.selenium.Keys;

/** Drives the web console in Chromium. The screenshots are in {@code target/screenshots}. */
class ConsoleIT {
    private static final String HOSTILE_FOLDER = "<img src=x onerror=alert(1)>";
    private static final String HOSTILE_SUBJECT = "<script>alert(2)</script><iframe src=x> &amp; \"invoice\"";
    private static final String FAULTY_FILTER = """
            require ["fileinto", "mailbox"];
            if header :contains "Subject" "newsletter" { discard; stop; }
            fileinto :create "%s";
            """.formatted(HOSTILE_FOLDER);
    private static final String REPAIRED_FILTER = """
            require ["fileinto", "mailbox"];
            if header :contains "Subject" "spam" { fileinto "Junk"; }
            """;

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "3", "--frontends", "1");

    @TempDir
    private static Path browserDirectory;

    @AutoClose
    private final Browser browser = new Browser(browserDirectory);

    @AfterEach
    void checkBrowserAndCloseUndo(TestInfo test) throws IOException {
        browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
        if (List.of("rewound", "replaying", "replayed").contains(getUndoState())) {
            CLUSTER.run("undo", "abort");
        }
        assertThat(browser.drainErrors()).isEmpty();
    }

    @Test
    void undoesAFaultyFilterAndKeepsHostileNamesAsText() throws Exception {
        String address = CLUSTER.createMailbox();
        String point = CLUSTER.setFilter(FAULTY_FILTER);
        for (String subject : List.of(HOSTILE_SUBJECT, "newsletter", "spam")) {
            CLUSTER.deliver(address, subject);
        }
        try (MailClient client = CLUSTER.login(address)) {
            client.addFlag(HOSTILE_FOLDER, HOSTILE_SUBJECT, Flags.Flag.FLAGGED);
        }
        signIn("admin.token");

        checkRendersAsText(".legend", HOSTILE_FOLDER);
        selectChartMarker(point);
        browser.saveScreenshot("deliveries");
        browser.clickElement("button", "Continue to repair");

        assertThat(browser.getValue("filter")).isEqualTo(FAULTY_FILTER);
        browser.replaceValue("filter", "keep;\n  misspelled;");
        browser.clickElement(".editor-status button", "Go to 2:3");
        assertThat(browser.getElement("textarea").getDomProperty("selectionStart"))
                .isEqualTo("8");
        browser.replaceValue("filter", REPAIRED_FILTER);
        reloadPage();
        assertThat(browser.getValue("filter")).isEqualTo(REPAIRED_FILTER);
        checkRendersAsText(".diff .removed", HOSTILE_FOLDER);
        assertThat(browser.listTexts(".diff-line > :last-child"))
                .containsExactlyElementsOf(
                        (FAULTY_FILTER + REPAIRED_FILTER).lines().distinct().toList());
        browser.clickElement("button", "Run test");
        browser.waitForText("[aria-label='Filter test']", "3 of 3 deliveries");
        browser.saveScreenshot("repair");
        browser.clickElement("button", "Replay and preview");

        checkRendersAsText("[aria-label='Old against new verdicts']", HOSTILE_FOLDER);
        checkRendersAsText("[aria-label='Before'] .removed", HOSTILE_SUBJECT);
        checkRendersAsText("[aria-label='After'] .added", HOSTILE_SUBJECT);
        browser.waitForText("[aria-label='Totals by change and reason']", "restored");
        browser.waitForText("[aria-label='Most affected mailboxes']", address);
        browser.saveScreenshot("preview");
        browser.clickElement("a", "Continue to commit");

        reloadPage();
        browser.clickElement("button", "Commit…");
        browser.waitForText("dialog", "3 message changes in 1 mailbox");
        browser.getDriver().switchTo().activeElement().sendKeys(Keys.ENTER);
        assertThat(getUndoState()).as("Enter selects Cancel").isEqualTo("replayed");
        browser.clickElement("button", "Commit…");
        browser.clickElement("dialog button", "Commit");
        browser.waitForText(".notice", "is committed");
        browser.waitForText("[aria-label='Cutover progress']", "3 of 3 shards");
        browser.waitForText("[aria-label='Client latency']", "p99");
        browser.clickElement("button", "Verify");
        browser.waitForText(".notice", "Verification passed");
        browser.saveScreenshot("commit");
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactlyInAnyOrder(HOSTILE_SUBJECT, "newsletter");
            assertThat(client.listSubjects("Junk")).containsExactly("spam");
            assertThat(client.getMessage("INBOX", HOSTILE_SUBJECT).flags().contains(Flags.Flag.FLAGGED))
                    .isTrue();
        }

        browser.clickElement("nav a", "Message trace");
        browser.replaceValue("recipient", address, Keys.ENTER);
        browser.clickElement("summary", HOSTILE_SUBJECT);
        checkRendersAsText(".trace[open]", HOSTILE_FOLDER);
        browser.saveScreenshot("trace");

        browser.clickElement("nav a", "Audit log");
        browser.waitForText("tr", "admin 127.0.0.1 undo commit");
    }

    @Test
    void cancelsAPurgeAfterAnAbortedAttempt() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.setFilter("keep;");
        CLUSTER.deliver(address, "purged");
        String operation = CLUSTER.run(
                        "mailbox", "purge", "--folder", "INBOX", "--older-than", "0s", "--mailbox", address)
                .required("operation_id")
                .asText();
        signIn("admin.token");

        browser.clickElement("button[aria-label$='Operation " + operation + "']", "Rewind to here");
        browser.clickElement("button", "Continue to repair");
        browser.replaceValue("mailboxes", "nobody@example.com");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "nobody@example.com");
        browser.replaceValue("mailboxes", address);
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("a", "Continue to commit");
        browser.clickElement("button", "Abort…");
        browser.clickElement("dialog button", "Abort undo");
        browser.waitForText(".notice", "was aborted and changed nothing");

        browser.clickElement("a", "Edit repair");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[aria-label='Totals by change and reason']", "verb-cancelled");
        browser.clickElement("a", "Continue to commit");
        browser.clickElement("button", "Commit…");
        browser.waitForText("dialog", address);
        browser.clickElement("dialog button", "Commit");
        browser.waitForText(".notice", "is committed");
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("purged");
        }
    }

    @Test
    void refusesToCommitARepairThatWasRevisedDuringTheConfirmation() throws Exception {
        openReplayedUndo();
        signIn("admin.token");
        browser.clickElement("nav a", "Commit");
        browser.clickElement("button", "Commit…");

        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile("discard;"));
        CLUSTER.run("undo", "replay");
        CLUSTER.run("undo", "status", "--wait");
        browser.clickElement("dialog button", "Commit");

        browser.waitForText("[role='alert']", "Nothing was committed");
        assertThat(getUndoState()).isEqualTo("replayed");
    }

    @Test
    void resumesAnUndoThatWasPausedElsewhere() throws Exception {
        openReplayedUndo();
        signIn("admin.token");

        CLUSTER.run("undo", "pause");
        browser.clickElement(".status-bar a", "paused");
        browser.clickElement("button", "Resume");

        TestCluster.waitUntil(
                "the undo is resumed",
                () -> !CLUSTER.run("undo", "status").required("paused").asBoolean());
    }

    @Test
    void readOnlyTokenCanLookButNotChange() throws Exception {
        openReplayedUndo();
        signIn("read-only.token");

        browser.clickElement("nav a", "Repair");
        browser.waitForText("button:disabled", "Replay and preview");
        browser.clickElement("nav a", "Preview");
        browser.waitForText(".statistic", "Mailboxes changed");
        browser.clickElement("nav a", "Commit");
        browser.waitForText("button:disabled", "Abort…");
        browser.waitForText("button:disabled", "Commit…");
        browser.clickElement("nav a", "Cluster");
        browser.waitForText("[aria-label='Storage nodes']", "storage3");

        browser.clickElement("nav a", "Commit");
        browser.waitForText("button:disabled", "Abort…");
        browser.getDriver().executeScript("document.querySelectorAll('button').forEach(b => b.disabled = false)");
        browser.clickElement("button", "Abort…");
        browser.clickElement("dialog button", "Abort undo");
        browser.waitForText("[role='alert']", "is read-only");
        assertThat(getUndoState()).isEqualTo("replayed");
    }

    @Test
    void selectsARewindTimeWithTheKeyboardOrAClick() throws Exception {
        signIn("admin.token");
        browser.waitForText(".legend", "INBOX");

        browser.getElement("[role='slider']").sendKeys(Keys.HOME);
        Instant start = Instant.parse(browser.getValue("to"));
        browser.getElement("[role='slider']").sendKeys(Keys.PAGE_UP);
        Instant later = Instant.parse(browser.getValue("to"));
        browser.getElement("[role='slider']").click();

        assertThat(later).isAfter(start);
        assertThat(browser.getValue("to")).isNotEmpty().isNotEqualTo(later.toString());
    }

    @Test
    void refusesAWrongTokenAndAnyMarkupFromAString() throws Exception {
        openConsole();
        browser.replaceValue("token", "not-the-admin-token", Keys.ENTER);
        browser.waitForText("[role='alert']", "not valid");

        assertThat(browser.listTexts("nav")).isEmpty();
        assertThatThrownBy(() -> browser.getDriver().executeScript("document.body.innerHTML = '<b>markup</b>'"))
                .isInstanceOf(JavascriptException.class)
                .hasMessageContaining("TrustedHTML");
        assertThat(browser.drainErrors()).allMatch(message -> message.contains("TrustedHTML"));
    }

    private void openConsole() throws IOException {
        JsonNode node = CLUSTER.getStatus().getNode("storage1").json();
        browser.getDriver()
                .get("http://127.0.0.1:" + node.required("admin_port").asInt());
    }

    private void signIn(String tokenFile) throws IOException {
        openConsole();
        String token =
                Files.readString(CLUSTER.getDirectory().resolve("cluster").resolve(tokenFile));
        browser.replaceValue("token", token.strip(), Keys.ENTER);
        browser.waitForText("h1", "Deliveries");
    }

    private void reloadPage() {
        browser.getDriver().navigate().refresh();
    }

    /** The newest event always has a label in the chart. */
    private void selectChartMarker(String point) {
        browser.clickElement(".chart g.marker", point.replace("filter:", "Filter v"));
        assertThat(browser.getValue("to")).isEqualTo(point);
    }

    private void checkRendersAsText(String selector, String text) {
        browser.waitForText(selector, text);
        assertThat(browser.listTexts("main :is(img, script, iframe)")).isEmpty();
    }

    private static void openReplayedUndo() throws IOException {
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.createSnapshot());
        CLUSTER.run("undo", "replay");
        CLUSTER.run("undo", "status", "--wait");
    }

    private static String getUndoState() throws IOException {
        return CLUSTER.run("undo", "status").required("state").asText();
    }
}
