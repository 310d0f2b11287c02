package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** What the console tells an operator whose repair is mistyped, empty, partial or outdated. */
class ConsoleFeedbackIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "2");

    @TempDir
    private static Path browserDirectory;

    @AutoClose
    private final Browser browser = new Browser(browserDirectory);

    @AfterEach
    void checkBrowserAndCloseUndo(TestInfo test) throws IOException {
        browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
        if (CLUSTER.run("undo", "status").required("state").asText().matches("rewound|replaying|replayed")) {
            CLUSTER.run("undo", "abort");
        }
        assertThat(browser.drainErrors()).isEmpty();
    }

    @Test
    void eachOpenUndoKeepsItsOwnDraft() throws Exception {
        String point = CLUSTER.createSnapshot();
        List<String> ids = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            String id = CLUSTER.run("undo", "rewind", "--to", point, "--mailbox", CLUSTER.takeUnusedMailbox())
                    .get("id")
                    .asText();
            CLUSTER.run("undo", "repair", "--id", id, "--filter", CLUSTER.writeFile("keep;"));
            ids.add(id);
        }
        signIn(CLUSTER);
        for (String id : ids) {
            showRepair(id);
            browser.replaceValue("filter", "keep; # " + id);
        }

        showRepair(ids.getFirst());
        assertThat(browser.getValue("filter")).isEqualTo("keep; # " + ids.getFirst());

        CLUSTER.run("undo", "abort", "--id", ids.getFirst());
        browser.waitForText("button", "Restore my draft");
        showRepair(ids.getLast());
        browser.waitForText(".notice", "It is for another scope");
        assertThat(browser.listTexts("button")).doesNotContain("Restore my draft");
        CLUSTER.run("undo", "abort", "--id", ids.getLast());

        // The tab's selection ends with the next undo.
        String laterId = CLUSTER.run("undo", "run", "--to", point, "--mailbox", CLUSTER.takeUnusedMailbox(), "--yes")
                .get("id")
                .asText();
        browser.clickElement("nav a", "Commit");
        browser.waitForText(".notice", "Undo " + laterId + " is committed");
        assertThat(browser.listTexts("main")).noneMatch(text -> text.contains("aborted"));
    }

    private void showRepair(String undoId) {
        browser.clickElement(".open-undos button", undoId);
        browser.waitForText("h1", "Commit");
        browser.showView("Repair");
    }

    @Test
    void cancellationOutsideTheScopeIsRefusedAndTakesNoLeftoverClient() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String operation = purgeInbox(address);
        signIn(CLUSTER);
        browser.showView("Repair");
        browser.replaceValue("mailboxes", CLUSTER.takeUnusedMailbox());
        browser.replaceValue("cancelClients", "192.0.2.7");
        browser.showView("Deliveries");

        selectOperation(operation);

        assertThat(browser.getValue("cancelClients")).isEmpty();
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", address + ", which is outside the undo's scope");
        browser.waitForText("[role='alert']", "“Only these mailboxes”");
    }

    @Test
    void editedPointAnnouncesTheDeselectionAndAnEmptyRepairIsRefused() throws Exception {
        String point = CLUSTER.createSnapshot();
        String operation = purgeInbox(CLUSTER.takeUnusedMailbox());
        signIn(CLUSTER);
        selectOperation(operation);

        browser.replaceValue("to", point);

        browser.waitForText(".notice", "has deselected " + operation);
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "The repair is empty");
        browser.saveScreenshot("deselected");
        browser.clickElement(".checkbox", operation + " Purge");
        assertThat(browser.listTexts(".notice.warning, .notice.danger")).isEmpty();
    }

    @Test
    void filterTestAcceptsDisplayedTimesInEverySpelling() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        String point = CLUSTER.setFilter("discard;");
        CLUSTER.deliver(address, "bounded");
        signIn(CLUSTER);
        browser.waitForText("td", point.replace("filter:", "Filter v"));
        String filterTime = browser.getElement("tbody td").getText();
        browser.showView("Message trace");
        browser.replaceValue("recipient", address, Keys.ENTER);
        String time = browser.getElement(".trace summary span").getText();
        browser.showView("Repair");
        browser.replaceValue("to", point);
        browser.replaceValue("filter", "keep;");
        browser.replaceValue("since", filterTime);

        for (String until : List.of(time, time.replace(' ', 'T'), time.replace(' ', 'T') + "Z", time + " +00:00")) {
            browser.replaceValue("until", until);
            browser.waitForText("[aria-label='Filter test']", "It changes nothing");
            browser.clickElement("button", "Run test");
            browser.waitForText("[aria-label='Filter test']", "1 of 1 delivery");
        }
    }

    @Test
    void skipsAMailboxThatHasFailedAndSaysThatItIsNotRepaired() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--storage-nodes=1", "--frontends=1", "--shards=1", "--heap=256MiB")) {
            String largeAddress = cluster.createMailbox();
            String smallAddress = cluster.createMailbox();
            cluster.deliver(largeAddress, "copied");
            cluster.deliver(smallAddress, "purged");
            cluster.multiplyInbox(largeAddress, 1 << 17);
            JsonNode purge = cluster.run("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s");
            cluster.run("undo", "rewind", "--to", purge.required("rewind_point").asText());
            cluster.run(
                    "undo",
                    "repair",
                    "--cancel-operation",
                    purge.required("operation_id").asText());
            assertThat(cluster.execute("undo", "replay").exitStatus()).isEqualTo(1);
            signIn(cluster);
            browser.showView("Commit");
            browser.waitForText("[aria-label='Failed mailboxes']", largeAddress);

            browser.clickElement("button", "Skip…");
            browser.clickElement("dialog button", "Skip");
            commitUndo();

            browser.waitForText(".total-progress", "Complete, except for 1 skipped mailbox");
            browser.saveScreenshot("skipped-commit");
            browser.showView("Preview");
            browser.replaceValue("mailbox", largeAddress, Keys.ENTER);
            browser.waitForText(".notice", "skips " + largeAddress + ", so its mail is not repaired");
            browser.saveScreenshot("skipped-preview");
            assertThat(browser.getElement("main").getText()).doesNotContain("changes nothing");
            assertThat(cluster.run("undo", "report", "--mailbox", largeAddress)
                            .required("skipped")
                            .asBoolean())
                    .isTrue();
            try (MailClient client = cluster.login(smallAddress)) {
                assertThat(client.listSubjects("INBOX")).containsExactly("purged");
            }
        }
    }

    @Test
    void failedReplayIsNotFollowedByAnEarlierSuccess() throws Exception {
        String point = CLUSTER.createSnapshot();
        String committedId = CLUSTER.run("undo", "run", "--yes", "--to", point)
                .required("id")
                .asText();
        signIn(CLUSTER);
        browser.showView("Repair");
        browser.replaceValue("to", point);
        browser.replaceValue("cancelClients", "192.0.2.7");

        browser.clickElement("button", "Replay and preview");

        browser.waitForText("[role='alert']", "192.0.2.7 matches no IMAP write");
        browser.saveScreenshot("failed-replay");
        assertThat(browser.listTexts("main h2")).isEmpty();
        assertThat(browser.getElement("main").getText()).doesNotContain("--cancel-client");
        browser.clickElement("button", "Show the earlier undo " + committedId);
        browser.waitForText(".notice", "Undo " + committedId + " is committed");
    }

    @Test
    void previewExplainsMailThatFollowedTheReplayAndTheCommitKeepsTheFocus() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.setFilter("discard;"));
        CLUSTER.deliver(address, "before");
        CLUSTER.run(
                "undo",
                "repair",
                "--filter",
                CLUSTER.writeFile("require [\"fileinto\", \"mailbox\"]; fileinto :create \"New\";"));
        CLUSTER.run("undo", "replay");
        CLUSTER.deliver(address, "after");
        signIn(CLUSTER);

        browser.showView("Preview");

        browser.waitForText(".notice", "counted 1 change. With the mail and user actions since then, the count is 2");
        browser.saveScreenshot("outdated-preview");
        browser.showView("Commit");
        commitUndo();
        assertThat(getFocusedElement().getTagName()).isEqualTo("h1");
    }

    @Test
    void previewListsAChangeThatAffectsOnlyAScript() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.setFilter("keep;"), "--mailbox", address);
        CLUSTER.deliver(address, "unaffected");
        CLUSTER.run("undo", "repair", "--user-filter", CLUSTER.writeFile("keep; # corrected"));
        String scriptName =
                "repaired-" + CLUSTER.run("undo", "replay").required("id").asText();
        signIn(CLUSTER);

        browser.showView("Preview");

        browser.waitForText("dd", "keep; # corrected");
        browser.waitForText("main", "Script changes");
        browser.waitForText("[aria-label='Mailbox before and after'] td", scriptName);
        assertThat(browser.listTexts(".notice")).noneMatch(text -> text.contains("changes nothing"));
    }

    @Test
    void revisionKeepsTheUserFilterUnlessItIsDeselected() throws Exception {
        String address = CLUSTER.takeUnusedMailbox();
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.setFilter("keep;"), "--mailbox", address);
        CLUSTER.run(
                "undo",
                "repair",
                "--filter",
                CLUSTER.writeFile("keep;"),
                "--user-filter",
                CLUSTER.writeFile("keep; # corrected"));
        signIn(CLUSTER);
        browser.showView("Repair");
        browser.replaceValue("filter", "keep; stop;");

        browser.clickElement("button", "Replay and preview");

        browser.waitForText("h1", "Preview");
        assertThat(CLUSTER.run("undo", "status").at("/repair/user_filter").asText())
                .isEqualTo("keep; # corrected");
        browser.waitForText("[aria-label='Mailbox before and after'] td", "repaired-u");

        browser.showView("Repair");
        browser.clickElement(".checkbox", "Replace the user's script");
        browser.clickElement("button", "Replay and preview");

        TestCluster.waitUntil(
                "the repair has no user filter",
                () -> CLUSTER.run("undo", "status").at("/repair/user_filter").isNull());
    }

    @Test
    void repairWithTheActiveScriptSaysThatItStaysActive() throws Exception {
        String point = CLUSTER.setFilter("discard;");
        CLUSTER.setFilter("keep; stop;");
        CLUSTER.run("undo", "rewind", "--to", point);

        assertThat(CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile("keep; stop;"))
                        .requiredAt("/filter_after_commit/summary")
                        .asText())
                .contains("stays active, and gets a new version");
    }

    @Test
    void tracesByPartOfTheSendersNameOrDomain() throws Exception {
        CLUSTER.deliverRaw(
                CLUSTER.takeUnusedMailbox(),
                "From: =?utf-8?q?J=C3=BCrgen_Roth?= <billing@shop.example>\r\nSubject: partial\r\n\r\nbody\r\n");
        signIn(CLUSTER);
        browser.showView("Message trace");

        for (String part : List.of("jürgen", "Billing", "@shop.example", "shop")) {
            browser.replaceValue("sender", part, Keys.ENTER);
            browser.waitForText(".trace", "partial");
            browser.replaceValue("sender", "ling@shop.example", Keys.ENTER);
            browser.waitForText(".empty", "No delivery matches");
        }
    }

    @Test
    void errorNamesItsFieldAndEndsWithItsCorrection() throws Exception {
        String point = CLUSTER.setFilter("keep;");
        signIn(CLUSTER);
        browser.showView("Repair");
        browser.replaceValue("to", point);
        browser.replaceValue("filter", "misspelled;");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("main > .stack > [role='alert']", "misspelled");

        browser.replaceValue("filter", "discard;");

        browser.waitForText(".editor-status", "The script is valid");
        assertThat(browser.listTexts("main [role='alert']")).isEmpty();
        browser.replaceValue("since", "1h");
        browser.clickElement("button", "Replay and preview");
        browser.waitForText("[role='alert']", "“Repair from”");
        assertThat(browser.getElement("main [role='alert']").getText()).doesNotContain("--");
    }

    @Test
    void eventsAreUpdatedWhileTheirButtonHasTheFocus() throws Exception {
        String label = "Rewind to here: Operation " + purgeInbox(CLUSTER.takeUnusedMailbox());
        signIn(CLUSTER);
        browser.getDriver().executeScript("arguments[0].focus()", browser.getElement("[aria-label='" + label + "']"));

        browser.waitForText("td", CLUSTER.createSnapshot().replace("snapshot:", ""));

        assertThat(getFocusedElement().getAccessibleName()).isEqualTo(label);
    }

    @Test
    void savedNoticeIsConfirmed() throws Exception {
        signIn(CLUSTER);
        browser.showView("Notice");
        browser.replaceValue("subject", "Unsaved");
        browser.replaceValue("domain", "example.org.", Keys.ENTER);
        browser.waitForText("main", "Wording for example.org");
        assertThat(browser.getDriver().getCurrentUrl()).endsWith("domain=example.org");
        browser.getDriver().navigate().back();
        browser.waitForText(".notice", "The form has your earlier edits");
        assertThat(browser.getValue("subject")).isEqualTo("Unsaved");
        browser.replaceValue("subject", Keys.DELETE);

        browser.clickElement("button", "Save");

        browser.waitForText(".notice", "The wording is saved");
        assertThat(getFocusedElement().getText()).isEqualTo("Save");
    }

    @Test
    void committingUndoIsNotCalledAbortable() throws Exception {
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.createSnapshot());
        signIn(CLUSTER);
        browser.waitForText(".notice", "Commit or abort it");

        // The commit of a small cluster ends before a pause can reach it.
        browser.overrideUndoStatus(Map.of("state", "committing", "paused", true));

        browser.waitForText(".notice", "Its commit must finish");
    }

    @Test
    void clusterWithoutAnyLeaderIsUnavailable() throws Exception {
        try (TestCluster cluster = TestCluster.start("--frontends=1", "--shards=1")) {
            signIn(cluster);

            cluster.killNode("storage2");
            cluster.killNode("storage3");

            browser.waitForText(".status-bar", "Cluster unavailable");
        }
    }

    private void signIn(TestCluster cluster) throws IOException {
        browser.openConsole(cluster, "storage1");
        browser.signIn(cluster, "admin.token");
    }

    private void selectOperation(String operation) {
        browser.clickElement("button[aria-label$='Operation " + operation + "']", "Rewind to here");
        browser.showView("Repair");
    }

    private void commitUndo() {
        browser.clickElement("button", "Commit…");
        browser.clickElement("dialog button", "Commit");
        browser.waitForText(".notice", "is committed");
    }

    private WebElement getFocusedElement() {
        return browser.getDriver().switchTo().activeElement();
    }

    private static String purgeInbox(String address) throws IOException {
        return CLUSTER.run("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s", "--mailbox", address)
                .required("operation_id")
                .asText();
    }
}
