package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.systemtests.fixture.Browser;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Detection from real deliveries and moves. `IncidentTest` has the statistics of whole days. */
class IncidentIT {
    @AutoClose
    private static final TestCluster CLUSTER =
            TestCluster.start("--storage-nodes", "1", "--shards", "4", "--frontends", "1");

    private static final long BUCKET_MS = 10_000;
    private static final int EMAIL_COUNT = 400;

    private int emailIndex;

    @Test
    void faultyFilterAndWeightAreListedWithTheirUndos(@TempDir Path browserDirectory) throws Exception {
        List<String> users = CLUSTER.createMailboxes(40);
        deliverEmails(users, "0.70");
        assertThat(CLUSTER.run("incident", "list").get("incidents")).isEmpty();

        waitForNextBucket();
        String point = CLUSTER.setFilter("require \"fileinto\"; fileinto \"Junk\";");
        deliverEmails(users, "0.70");
        for (String user : users) {
            try (Transcript imap = CLUSTER.openImap(user)) {
                imap.runImap("SELECT Junk");
                imap.runImap("MOVE 1 INBOX");
                imap.runImap("COPY 1 INBOX");
            }
        }
        JsonNode incidents = CLUSTER.run("incident", "list").get("incidents");
        assertThat(incidents).hasSize(1);
        assertThat(incidents.get(0).get("command").asText())
                .isEqualTo("mailrewind undo run --to " + point + " --filter repaired.sieve");
        assertThat(incidents.findValuesAsText("signal")).containsExactlyInAnyOrder("junk", "moved_out_of_junk");
        assertThat(CLUSTER.run("incident", "list", "--domain", "other.example").get("incidents"))
                .isEmpty();

        waitForNextBucket();
        deliverEmails(users.subList(0, 4), "7.00");
        assertThat(CLUSTER.run("incident", "list").at("/incidents/0/cause").asText())
                .isEqualTo("the weight of INVOICE went from 0.7 to 7.0");

        try (Browser browser = new Browser(browserDirectory)) {
            browser.openConsole(CLUSTER, "storage1");
            browser.signIn(CLUSTER, "admin.token");
            browser.waitForText("[aria-label='Incidents']", "the weight of INVOICE went from 0.7 to 7.0");
            browser.clickElement("button", "Prepare this undo");
            assertThat(browser.getDriver().getCurrentUrl()).endsWith("#repair");
            assertThat(browser.drainErrors()).isEmpty();
        }
    }

    private void deliverEmails(List<String> users, String weight) throws Exception {
        for (int index = 0; index < EMAIL_COUNT * users.size() / 40; index++) {
            String user = users.get(index % users.size());
            CLUSTER.deliverRaw(
                    user,
                    "X-Spamd-Result: default: False [0.60 / 15.00];\r\n\tMIME_GOOD(-0.10)[text/plain];\r\n\tINVOICE("
                            + weight + ")[]\r\n" + Emails.build(user, "Email " + emailIndex++));
        }
    }

    private static void waitForNextBucket() throws InterruptedException {
        Thread.sleep(BUCKET_MS + 200 - System.currentTimeMillis() % BUCKET_MS);
    }
}
