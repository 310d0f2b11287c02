package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import jakarta.mail.Flags;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.openqa.selenium.By;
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
    void checkBrowserAndCloseUndo(TestInfo test) throws IOException, InterruptedException {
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
        browser.waitForText(
                ".trace[open] td", "moved from " + HOSTILE_FOLDER + " to INBOX, because the repaired filter");
        browser.saveScreenshot("trace");

        browser.clickElement("nav a", "Audit log");
        browser.waitForText("tr", "admin 127.0.0.1 undo commit");
        browser.replaceValue("search", address + " CREATE", Keys.ENTER);
        TestCluster.waitUntil(
                "one entry remains",
                () -> browser.getDriver()
                                .findElements(By.cssSelector("tbody tr"))
                                .size()
                        == 1);
        browser.waitForText("tbody tr", "mailbox create");
    }

    @Test
    void cancelsAPurgeAfterAnAbortedAttempt() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.setFilter("keep;");
        CLUSTER.deliver(address, "purged");
        String operation = purgeInbox(address);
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

        browser.clickElement("button", "Reuse its repair");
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
    void wordsTheNoticeAndRequestsARescan() throws Exception {
        openReplayedUndo();
        signIn("admin.token");
        browser.clickElement("nav a", "Preview");
        browser.clickElement("a", "Edit notice");
        browser.replaceValue("sender", "Help desk <help@example.com>");
        browser.replaceValue("text", "<b>Sorry</b>");
        browser.clickElement("button", "Save");
        browser.waitForText(".email-preview", "From: Help desk <help@example.com>");
        browser.waitForText(".email-preview", "<b>Sorry</b>");

        browser.clickElement("nav a", "Repair");
        browser.clickElement("label", "Rescan the deliveries");
        browser.replaceValue("rescanIf", "misspelled");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "The rescan condition is not a Sieve test");
        browser.replaceValue("rescanIf", "true");
        browser.clickElement("label", "Rescore the recorded symbols");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "a rescore needs the setting scanner.url");
        assertThat(getUndoState()).isEqualTo("replayed");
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
    void commitsInStagesBesideAnotherUndo() throws Exception {
        List<String> addresses = List.of(CLUSTER.createMailbox(), CLUSTER.createMailbox());
        String point = CLUSTER.setFilter("discard;");
        for (String address : addresses) {
            CLUSTER.deliver(address, "invoice");
        }
        openRepair(point);
        browser.replaceValue("filter", "keep;");
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("a", "Continue to commit");
        browser.clickElement("button", "Stage…");
        browser.replaceValue("stage", addresses.getFirst());
        browser.replaceValue("percent", "half");
        browser.clickElement("dialog button", "Commit stage");
        browser.waitForText(".notice", "must be a whole number");
        browser.clickElement("button", "Stage…");
        assertThat(browser.getValue("stage")).isEqualTo(addresses.getFirst());
        browser.replaceValue("percent", Keys.DELETE);
        browser.clickElement("dialog button", "Commit stage");
        browser.waitForText(".notice", "The stages are cut over");
        String stagedId = getUndo().required("id").asText();
        browser.showView("Preview");
        browser.waitForText("[aria-label='Most affected mailboxes']", addresses.getLast());
        browser.showView("Repair");
        browser.waitForText(".notice", "is staged, so its repair is final");

        String otherId =
                CLUSTER.run("undo", "rewind", "--to", point).required("id").asText();
        browser.clickElement(".open-undos button", otherId);
        browser.waitForText(".notice", "has not been replayed yet");
        browser.showView("Repair");
        browser.waitForText("main", "has fixed the rewind point");
        assertThat(browser.listTexts(".notice")).noneMatch(text -> text.contains("ended without the draft"));
        CLUSTER.run("undo", "abort", "--id", otherId);
        browser.clickElement(".open-undos button", stagedId);
        browser.clickElement("button", "Commit the rest…");
        browser.waitForText("dialog", "The stages so far have 1 message change");
        assertThat(browser.listTexts(".notice")).noneMatch(text -> text.contains("changed elsewhere"));
        browser.clickElement("dialog button", "Commit");
        browser.waitForText(".notice", "is committed.");
        try (MailClient client = CLUSTER.login(addresses.getLast())) {
            assertThat(client.listSubjects("INBOX")).containsExactly("invoice");
        }
    }

    @Test
    void resumesAnUndoThatWasPausedElsewhere() throws Exception {
        openReplayedUndo();
        signIn("admin.token");

        CLUSTER.run("undo", "pause");
        browser.clickElement(".status-bar a", "paused");
        browser.clickElement("button", "Resume");

        TestCluster.waitUntil(
                "the undo is resumed", () -> !getUndo().required("paused").asBoolean());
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
        browser.openConsole(CLUSTER, "storage1");
        browser.replaceValue("token", "not-the-admin-token", Keys.ENTER);
        browser.waitForText("[role='alert']", "not valid");
        browser.submitToken(CLUSTER, "monitoring.token");
        browser.waitForText("[role='alert']", "is metrics-only");

        assertThat(browser.listTexts("nav")).isEmpty();
        assertThatThrownBy(() -> browser.getDriver().executeScript("document.body.innerHTML = '<b>markup</b>'"))
                .isInstanceOf(JavascriptException.class)
                .hasMessageContaining("TrustedHTML");
        assertThat(browser.drainErrors()).allMatch(message -> message.contains("TrustedHTML"));
    }

    @Test
    void untouchedScriptIsNeitherStaleNorPartOfALaterCancellation() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("discard;");
        openRepair(point);
        assertThat(browser.getValue("filter")).isEqualTo("discard;");

        CLUSTER.setFilter(REPAIRED_FILTER);
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "became active while this page was open");
        assertThat(browser.getValue("filter"))
                .as("the active script, not the rewind point's")
                .isEqualTo(REPAIRED_FILTER);
        browser.waitForText(".diff .removed", "discard;");

        CLUSTER.deliver(address, "purged");
        String operation = purgeInbox(address);
        reloadPage();
        browser.clickElement(".checkbox", operation + " Purge");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("dd", "Not replaced");
        JsonNode repair = getUndo().required("repair");
        assertThat(repair.required("filter").isNull()).isTrue();
        assertThat(repair.required("cancel_operations")).map(JsonNode::asText).containsExactly(operation);
    }

    @Test
    void abortedUndoLeavesNoDraftAndHidesNoCommittedUndo() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("keep;");
        CLUSTER.deliver(address, "purged");
        try (MailClient client = CLUSTER.login(address)) {
            client.addFlag("INBOX", "purged", Flags.Flag.FLAGGED);
        }
        String operation = purgeInbox(address);
        String cancellation = runUndo(point, "--cancel-operation", operation);
        String revert = runUndo(point, "--revert-undo", cancellation);
        signIn("admin.token");
        browser.waitForText("td", "; reverted by " + revert);
        assertThat(browser.listTexts("td .user-text")).contains("Purge of INBOX in " + address + ": 1 message");

        browser.replaceValue("to", point, Keys.ENTER);
        browser.replaceValue("mailboxes", address);
        browser.replaceValue("cancelClients", "192.0.2.7");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText(".notice", "192.0.2.7 matches no IMAP write");
        browser.clickElement("button", "Reuse its repair");
        browser.replaceValue("cancelClients", "127.0.0.1");
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("a", "Continue to commit");
        browser.clickElement("button", "Abort…");
        browser.clickElement("dialog button", "Abort undo");

        browser.clickElement("button", "Verify");
        browser.waitForText(".notice", "Verification passed");
        browser.saveScreenshot("aborted");
        browser.clickElement("a", "Show changes");
        browser.waitForText(".notice", "Undo " + revert + " is committed. This is what it changed.");
        assertThat(CLUSTER.run("undo", "report").required("undo_id").asText()).isEqualTo(revert);
        assertThat(CLUSTER.run("undo", "verify").required("id").asText()).isEqualTo(revert);
        assertThat(CLUSTER.run("undo", "verify", "--id", cancellation)
                        .required("id")
                        .asText())
                .isEqualTo(cancellation);
        browser.clickElement("nav a", "Repair");
        assertThat(List.of("to", "mailboxes", "cancelClients"))
                .map(browser::getValue)
                .containsOnly("");
    }

    @Test
    void draftSurvivesOtherOperatorsAndDifferencesAreShown() throws Exception {
        String point = CLUSTER.setFilter("keep;");
        openRepair(point);
        browser.replaceValue("filter", "keep; # first");

        openReplayedUndo();
        browser.waitForText(".notice", "Your own draft returns");
        CLUSTER.run("undo", "commit");
        browser.waitForText(".status-bar", "committed");
        assertThat(browser.getValue("filter")).isEqualTo("keep; # first");
        browser.clickElement("button", "Replay and preview");

        browser.clickElement("a", "Revise repair");
        browser.replaceValue("filter", "keep; # second");
        for (String view : List.of("Preview", "Commit")) {
            browser.showView(view);
            browser.waitForText(".notice", "Your draft differs");
            browser.waitForText(".script", "# first");
        }

        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile("keep; # theirs"));
        CLUSTER.run("undo", "replay");
        for (String view : List.of("Commit", "Preview")) {
            browser.showView(view);
            browser.waitForText(".notice", "changed elsewhere");
            browser.waitForText(".script", "# theirs");
        }
        browser.saveScreenshot("revised");
        browser.showView("Repair");
        assertThat(browser.getValue("filter")).isEqualTo("keep; # second");

        CLUSTER.run("undo", "abort");
        browser.clickElement("button", "Restore my draft");
        assertThat(browser.getValue("filter")).isEqualTo("keep; # second");
    }

    @Test
    void filterTestHasTheRangeAndScopeOfThePreview() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("discard;");
        CLUSTER.deliver(address, "in range");
        CLUSTER.deliver(CLUSTER.takeUnusedMailbox(), "out of scope");
        String end = CLUSTER.createSnapshot();
        CLUSTER.deliver(address, "out of range");
        openRepair(point);
        browser.replaceValue("filter", "keep;");
        browser.clickElement("button", "Run test");
        browser.waitForText("[aria-label='Filter test']", "3 of 3 deliveries");

        browser.replaceValue("mailboxes", address);
        browser.replaceValue("until", end);
        browser.clickElement("button", "Run test");
        browser.waitForText("[aria-label='Filter test']", "1 of 1 delivery to " + address);
        browser.clickElement("button", "Replay and preview");
        browser.waitForText(".statistic", "Messages changed\n1\n");
        JsonNode test = CLUSTER.run(
                "filter",
                "test",
                CLUSTER.writeFile("keep;"),
                "--since",
                point,
                "--until",
                end,
                "--domain",
                "example.com");
        assertThat(test.required("changed").asInt()).isEqualTo(2);
    }

    @Test
    void listsMessagesThatStayDespiteANewVerdict() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("keep;");
        CLUSTER.deliver(address, "flagged spam");
        try (MailClient client = CLUSTER.login(address)) {
            client.addFlag("INBOX", "flagged spam", Flags.Flag.FLAGGED);
        }
        openRepair(point);
        browser.replaceValue("filter", REPAIRED_FILTER);
        browser.clickElement("button", "Replay and preview");

        browser.waitForText("td", "The user flagged or answered it");
        browser.clickElement("button", "List all with this reason");
        browser.waitForText("[aria-label='New verdicts that change nothing'] td", address);
        browser.replaceValue("mailbox", address, Keys.ENTER);
        browser.waitForText("[aria-label='Mailbox before and after'] td", "flagged spam");
    }

    @Test
    void repairWithASinceReplacedScriptNeedsAChoice() throws Exception {
        String point = CLUSTER.setFilter("discard;");
        CLUSTER.setFilter("keep; # fixed");
        String replacement = CLUSTER.setFilter("keep; # later");
        openRepair(point);
        browser.replaceValue("filter", "keep; # fixed");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("button", "Override later filters");
        browser.saveScreenshot("choice");
        browser.clickElement("button", "End at");
        browser.waitForText("dl", "Repair until\n" + replacement);
        assertThat(getUndo().requiredAt("/filter_after_commit/changes").asBoolean())
                .isFalse();

        browser.clickElement("a", "Revise repair");
        browser.replaceValue("until", Keys.DELETE);
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("button", "Override later filters");
        browser.waitForText("a", "Continue to commit");
        JsonNode outcome = getUndo().required("filter_after_commit");
        assertThat(outcome.required("changes").asBoolean()).isTrue();
        browser.waitForText("dd", outcome.required("summary").asText());
    }

    @Test
    void tracesByFromAddressTaggedRecipientAndDisplayedTime() throws Exception {
        String tagged = CLUSTER.takeUnusedMailbox().replace("@", "+shop@");
        CLUSTER.deliverRaw(tagged, "From: Shop <News@shop.example>\r\nSubject: traced\r\n\r\nText\r\n");
        signIn("admin.token");
        browser.showView("Message trace");
        browser.replaceValue("recipient", tagged);
        browser.replaceValue("sender", "Shop <news@shop.example>", Keys.ENTER);
        String time = browser.getElement(".trace summary span").getText();

        browser.replaceValue("sender", "other@shop.example", Keys.ENTER);
        browser.waitForText(".empty", "No delivery matches");
        browser.replaceValue("sender", "news@shop.example");
        browser.replaceValue("since", time);
        browser.replaceValue("until", time, Keys.ENTER);
        browser.waitForText(".trace summary", "traced");
    }

    @Test
    void marksFiguresAsStaleAndLinksToOtherNodesWhenItsNodeStops() throws Exception {
        browser.openConsole(CLUSTER, "storage3");
        browser.signIn(CLUSTER, "admin.token");
        browser.showView("Cluster");
        browser.waitForText(".statistic", "Storage nodes up\n3 of 3");
        CLUSTER.killNode("storage3");
        try {
            browser.waitForText(".statistic", "Unknown\nStale: was 3 of 3");
            assertThat(browser.listTexts("main .badge")).containsOnly("was up");
            assertThat(browser.listTexts(".connection-error a")).containsExactly("storage1", "storage2");
            browser.saveScreenshot("stale");
            browser.clickElement(".connection-error a", "storage1");
            browser.signIn(CLUSTER, "admin.token");
            browser.waitForText(".statistic", "Storage nodes up\n2 of 3");
        } finally {
            CLUSTER.startNode("storage3");
            CLUSTER.waitUntilHealthy();
        }
        browser.openConsole(CLUSTER, "storage3");
        browser.waitForText("h1", "Sign in");
    }

    @Test
    void leavingThePageSignsOut() throws Exception {
        signIn("admin.token");
        browser.getDriver().navigate().refresh();
        browser.waitForText(".status-bar", "Signed in");
        browser.openConsole(CLUSTER, "storage2");
        browser.getDriver().navigate().back();
        browser.waitForText("h1", "Sign in");
    }

    @Test
    void showsWhyAnOversizedMailboxIsNotRepaired() throws Exception {
        openReplayedUndo();
        signIn("admin.token");
        browser.showView("Commit");

        browser.overrideUndoStatus(
                Map.of("oversized_mailboxes", List.of(Map.of("address", "ann@example.com", "error", "the reason"))));

        browser.waitForText("[aria-label='Too large, and not repaired'] tr", "ann@example.com the reason");
    }

    @Test
    void retriesAndSkipsFailedMailboxesAndShowsAFailedVerification() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        Map<String, Object> failure =
                Map.of("failed_mailboxes", List.of(Map.of("address", address, "error", "unreadable")));
        openReplayedUndo();
        String abortedId = getUndo().required("id").asText();
        CLUSTER.run(
                "notice", "set", "--undo", abortedId, "--sender", "Büro <help@example.com>", "--phrase", "sent_by=Von");
        JsonNode expectedNotice = CLUSTER.run("undo", "abort").path("notice");
        assertThat(expectedNotice.toString()).contains("Büro", "Von");
        signIn("admin.token");
        browser.showView("Commit");

        browser.overrideUndoStatus(failure);
        browser.waitForText("[aria-label='Failed mailboxes'] tr", address + " unreadable");
        browser.saveScreenshot("failed");
        browser.clickElement("button", "Retry");
        browser.waitForText(".notice", "Ready to commit");
        assertThat(getUndo().required("id").asText()).isNotEqualTo(abortedId);
        assertThat(getUndo().required("skipped_mailboxes")).isEmpty();
        assertThat(getUndo().required("notice")).isEqualTo(expectedNotice);
        browser.clickElement("button", "Skip…");
        browser.clickElement("dialog button", "Skip");
        browser.waitForText("dl", "Skipped\n" + address);

        reloadPage();
        browser.clickElement("button", "Commit…");
        browser.clickElement("dialog button", "Commit");
        browser.waitForText(".notice", "is committed");
        browser.overrideUndoStatus(Map.of(
                "verification",
                Map.of(
                        "state",
                        "failed",
                        "mailboxes_done",
                        1,
                        "mailboxes_total",
                        1,
                        "mailboxes_different",
                        1,
                        "differences",
                        List.of(Map.of("address", address)))));
        browser.waitForText("[role='alert']", "Verification failed with 1 different mailbox. " + address);
    }

    @Test
    void verdictThatDiffersOnlyInFlagsCountsAsChanged() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("require \"imap4flags\"; addflag \"Wrong\";");
        CLUSTER.deliver(address, "flagged");
        openRepair(point);
        browser.replaceValue("filter", "require \"fileinto\"; fileinto \"Missing\";");
        browser.clickElement("button", "Run test");
        browser.waitForText("[aria-label='Filter test']", "1 of 1 delivery");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[aria-label='Old against new verdicts']", "INBOX with other flags");
    }

    @Test
    void laterFilterStopsTheConfirmedCommitAndIsShown() throws Exception {
        openRepair(CLUSTER.setFilter("discard;"));
        browser.replaceValue("filter", "keep; # superseded");
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("a", "Continue to commit");
        browser.clickElement("button", "Commit…");

        String version = CLUSTER.setFilter("keep; # newer").replace("filter:", "v");
        browser.clickElement("dialog button", "Commit");

        browser.waitForText("[role='alert']", "another filter has become active");
        assertThat(getUndoState()).isEqualTo("replayed");
        browser.waitForText("dl", "Filter ends at\n" + version);
        browser.clickElement("button", "Commit…");
        browser.getDriver().executeScript("location.hash = 'repair'");
        browser.waitForText(".notice", "Filter " + version + " became active after you edited");
        TestCluster.waitUntil(
                "the dialog closes",
                () -> browser.getDriver().findElements(By.cssSelector("dialog")).isEmpty());
    }

    @Test
    void reusedRepairWarnsOfANewerFilter() throws Exception {
        openRepair(CLUSTER.setFilter("discard;"));
        browser.replaceValue("filter", "keep; # reused");
        browser.clickElement("button", "Replay and preview");
        browser.clickElement("a", "Continue to commit");
        CLUSTER.run("undo", "abort");
        String version = CLUSTER.setFilter("keep; # newer").replace("filter:", "v");

        browser.clickElement("button", "Reuse its repair");
        browser.waitForText(".notice", "Filter " + version + " became active after you edited");
    }

    @Test
    void replacementUndoIsAnnouncedAndTakesNoDraftWithAnotherScope() throws Exception {
        openRepair(CLUSTER.createSnapshot());
        browser.replaceValue("mailboxes", CLUSTER.takeUnusedMailbox());
        openReplayedUndo();
        browser.waitForText(".notice", "which has another scope");
        assertThat(browser.listTexts(".notice button")).doesNotContain("Use my draft for it");
        browser.showView("Commit");

        CLUSTER.run("undo", "abort");
        openReplayedUndo();

        browser.waitForText(".notice", "of undo " + getUndo().required("id").asText() + " at");
    }

    @Test
    void displayedTimesIncludeTheirMessage() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("discard;");
        CLUSTER.deliver(address, "bounded");
        signIn("admin.token");
        browser.waitForText("td", point.replace("filter:", "Filter v"));
        String filterTime = browser.getElement("tbody td").getText();
        browser.showView("Message trace");
        browser.replaceValue("recipient", address, Keys.ENTER);
        String deliveryTime = browser.getElement(".trace summary span").getText();
        browser.showView("Deliveries");
        browser.replaceValue("to", point, Keys.ENTER);
        browser.replaceValue("filter", "keep; # bounded");
        browser.replaceValue("since", filterTime);
        browser.replaceValue("until", deliveryTime);
        browser.clickElement("button", "Replay and preview");
        browser.waitForText(".statistic", "Messages changed\n1\n");
    }

    @Test
    void anotherPointDropsThePreparedRevertAndNewPurgesAreListed() throws Exception {
        String point = CLUSTER.createSnapshot();
        String undo = runUndo(point, "--mailbox", CLUSTER.takeUnusedMailbox());
        signIn("admin.token");
        browser.waitForText("td", "Opened by admin");
        browser.clickElement("button[aria-label$='Undo " + undo + "']", "Revert");
        browser.replaceValue("to", CLUSTER.createSnapshot(), Keys.ENTER);
        browser.waitForText(".checkbox", undo + " Rewound");
        assertThat(browser.getDriver().findElements(By.cssSelector(".choices input:checked")))
                .isEmpty();

        browser.waitForText(".checkbox", purgeInbox(CLUSTER.takeUnusedMailbox()) + " Purge");
    }

    @Test
    void pointThatIsTypedInRepairDropsThePreparedRevert() throws Exception {
        String undo = runUndo(CLUSTER.createSnapshot(), "--mailbox", CLUSTER.takeUnusedMailbox());
        signIn("admin.token");
        browser.clickElement("button[aria-label$='Undo " + undo + "']", "Revert");
        browser.showView("Repair");
        browser.getElement(".choices input:checked");
        browser.replaceValue("to", "1m");
        browser.getDriver().navigate().refresh();
        browser.waitForText(".checkbox", undo + " Rewound");
        assertThat(browser.getDriver().findElements(By.cssSelector(".choices input:checked")))
                .isEmpty();
    }

    @Test
    void reloadBeforeTheAnswerKeepsNoSentDraft() throws Exception {
        openRepair(CLUSTER.createSnapshot());
        browser.replaceValue("mailboxes", CLUSTER.takeUnusedMailbox());
        browser.clickElement("label", "Replace the filter");
        // From the request on, no response reaches the page.
        browser.getDriver().executeScript("""
                const originalFetch = fetch;
                let isBlocked = false;
                window.fetch = async (url, options) => {
                  isBlocked ||= url.endsWith("/undo/run");
                  const response = await originalFetch(url, options);
                  return isBlocked ? new Promise(() => {}) : response;
                };
                """);
        browser.clickElement("button", "Replay and preview");
        TestCluster.waitUntil("the undo is replayed", () -> getUndoState().equals("replayed"));
        reloadPage();
        browser.waitForText(".status-bar", "replayed");
        CLUSTER.run("undo", "abort");
        browser.waitForText(".status-bar", "aborted");

        reloadPage();
        assertThat(browser.getValue("mailboxes")).isEmpty();
    }

    @Test
    void showsAnUnknownOperationAnIncompleteCancellationAndNoAbsentPort() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "invoice");
        String point = CLUSTER.setFilter("keep;");
        String undoId = runUndo(point, "--cancel-operation", purgeInbox(address));
        browser.openConsole(CLUSTER, "storage1");
        browser.getDriver().executeScript("""
                const [undoId, originalFetch] = [arguments[0], fetch];
                window.fetch = async (url, options) => {
                  const response = await originalFetch(url, options);
                  const body = await response.json();
                  const fields = { kind: "unknown", cancelled_by: [], incomplete_cancellations: [undoId] };
                  body.operations?.forEach((operation) => Object.assign(operation, fields));
                  body.nodes?.forEach((node) => Object.assign(node, { imap_port: 143, smtp_port: 0 }));
                  return Response.json(body, response);
                };
                """, undoId);
        browser.signIn(CLUSTER, "admin.token");

        browser.waitForText("main", "Purge or mailbox deletion; the cancellation by " + undoId + " skipped mailboxes");
        browser.showView("Cluster");
        browser.waitForText("tr", "143 –");
    }

    @Test
    void latencyIsUnknownWithoutAFrontend() throws Exception {
        openReplayedUndo();
        signIn("admin.token");
        browser.showView("Commit");
        CLUSTER.deliver(CLUSTER.takeUnusedMailbox(), "timed");
        browser.waitForText("[aria-label='Client latency']", "p99");
        CLUSTER.killNode("frontend1");
        try {
            browser.waitForText("[aria-label='Client latency']", "p99 unknown");
            browser.waitForText(".statistic", "Client latency p99\nUnknown");
        } finally {
            CLUSTER.startNode("frontend1");
            CLUSTER.waitUntilHealthy();
        }
    }

    private void signIn(String tokenFile) throws IOException {
        browser.openConsole(CLUSTER, "storage1");
        browser.signIn(CLUSTER, tokenFile);
    }

    private void openRepair(String point) throws IOException {
        signIn("admin.token");
        browser.replaceValue("to", point, Keys.ENTER);
    }

    private static String purgeInbox(String address) throws IOException {
        return CLUSTER.run("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s", "--mailbox", address)
                .required("operation_id")
                .asText();
    }

    private static String runUndo(String point, String option, String value) throws IOException {
        return CLUSTER.run("undo", "run", "--yes", "--to", point, option, value)
                .required("id")
                .asText();
    }

    private static JsonNode getUndo() throws IOException, InterruptedException {
        return CLUSTER.createAdminClient().get(Resource.of("undo"));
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

    private static String getUndoState() throws IOException, InterruptedException {
        return getUndo().required("state").asText();
    }
}
