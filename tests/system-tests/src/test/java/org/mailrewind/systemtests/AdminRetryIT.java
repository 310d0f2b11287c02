package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** An admin request that arrives again, on another node and after a later change, has its first outcome. A refused request and a dry run change nothing. */
class AdminRetryIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start();

    @AutoClose
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void repeatedUpdateKeepsTheLaterQuota() throws Exception {
        String user = CLUSTER.createMailbox();
        send("storage1", "first", "PATCH", "mailboxes/" + user, "{\"quota_bytes\": 1000}");
        send("storage1", "second", "PATCH", "mailboxes/" + user, "{\"quota_bytes\": 2000}");
        send("storage2", "first", "PATCH", "mailboxes/" + user, "{\"quota_bytes\": 1000}");

        assertThat(CLUSTER.run("mailbox", "show", user).required("quota_bytes").asLong())
                .isEqualTo(2000);
    }

    @Test
    void repeatedCreationStoresAWrappedWeakHash() throws Exception {
        String create = """
                {"mailboxes": [{"address": "weak@example.com", "password": "{PLAIN-MD5}2ab96390c7dbe3439de74d0c9b0b1767"}]}""";
        send("storage1", "weak", "POST", "mailboxes", create);
        send("storage2", "weak", "POST", "mailboxes", create);

        // No interface shows a stored hash.
        ProcessBuilder search = new ProcessBuilder(
                "grep",
                "-rqsF",
                "{WRAPPED}MD5$",
                CLUSTER.getCommandLine().getCluster().resolve("data").toString());
        TestCluster.waitUntil(
                "a node's files have the wrapped hash", () -> search.start().waitFor() == 0);
    }

    @Test
    void repeatedAliasChangeKeepsTheLaterTarget() throws Exception {
        String firstUser = CLUSTER.createMailbox();
        String secondUser = CLUSTER.createMailbox();
        String path = "aliases/sales@example.com";
        send("storage1", "first", "PUT", path, "{\"mailbox\": \"" + firstUser + "\"}");
        send("storage1", "second", "DELETE", path, "");
        send("storage1", "third", "PUT", path, "{\"mailbox\": \"" + secondUser + "\"}");
        send("storage2", "second", "DELETE", path, "");
        send("storage2", "first", "PUT", path, "{\"mailbox\": \"" + firstUser + "\"}");

        assertThat(CLUSTER.run("mailbox", "show", "sales@example.com")
                        .required("alias_of")
                        .asText())
                .isEqualTo(secondUser);
    }

    @Test
    void refusedImportStaysRefused() throws Exception {
        String user = CLUSTER.createMailbox();
        String path = "mailboxes/" + user + "/messages?folder=Taxes&source_id=1";
        sendExpecting(404, "storage1", "refused", "POST", path, "Subject: a\r\n\r\nb\r\n");
        send("storage1", "folder", "POST", "mailboxes/" + user + "/folders", "{\"name\": \"Taxes\"}");
        sendExpecting(404, "storage2", "refused", "POST", path, "Subject: a\r\n\r\nb\r\n");
    }

    @Test
    void repeatedChunkedImportKeepsItsOutcome() throws Exception {
        String path = "mailboxes/chunked@example.com/messages?folder=INBOX&source_id=1";
        String email = "Subject: a\r\n\r\n" + "text\r\n".repeat(100_000);
        String create = "{\"mailboxes\": [{\"address\": \"chunked@example.com\", \"password\": \"{PLAIN}secret\"}]}";
        sendExpecting(404, "storage1", "refused", "POST", path, email);
        send("storage1", "create", "POST", "mailboxes", create);
        sendExpecting(404, "storage2", "refused", "POST", path, email);

        send("storage1", "accepted", "POST", path, email);
        CLUSTER.run("mailbox", "delete", "chunked@example.com");
        send("storage2", "accepted", "POST", path, email);
    }

    @Test
    void repeatedFolderImportKeepsTheLaterUnsubscription() throws Exception {
        String user = CLUSTER.createMailbox();
        String folder = "{\"name\": \"Imported\", \"subscribed\": true}";
        send("storage1", "first", "POST", "mailboxes/" + user + "/folders", folder);
        try (Transcript imap = CLUSTER.openImap(user)) {
            imap.runImap("UNSUBSCRIBE Imported");
        }
        send("storage2", "first", "POST", "mailboxes/" + user + "/folders", folder);

        assertThat(CLUSTER.run("mailbox", "show", user)
                        .required("subscriptions")
                        .toString())
                .doesNotContain("Imported");
    }

    @Test
    void refusedRequestsStayRefusedAndAreNotAudited() throws Exception {
        String user = CLUSTER.createMailbox();
        String run = "{\"to\": \"1s\", \"filter\": \"keep;\"}";
        String create = "{\"mailboxes\": [{\"address\": \"taken@example.com\", \"password\": \"{PLAIN}secret\"}]}";
        send("storage1", "alias", "PUT", "aliases/taken@example.com", "{\"mailbox\": \"" + user + "\"}");
        // Two open undos must not give verdicts to the same deliveries.
        send("storage1", "rewind", "POST", "undo/rewind", "{\"to\": \"1s\"}");
        send("storage1", "repair", "POST", "undo/repair", "{\"filter\": \"keep;\"}");
        sendExpecting(409, "storage1", "refused", "POST", "undo/run", run);
        sendExpecting(409, "storage1", "refused", "POST", "mailboxes", create);
        sendExpecting(404, "storage1", "refused", "DELETE", "mailboxes/late@example.com", "");

        send("storage1", "abort", "POST", "undo/abort", "{}");
        send("storage1", "alias", "DELETE", "aliases/taken@example.com", "");
        send("storage1", "create", "POST", "mailboxes", create.replace("taken", "late"));

        sendExpecting(409, "storage2", "refused", "POST", "undo/run", run);
        sendExpecting(409, "storage2", "refused", "POST", "mailboxes", create);
        sendExpecting(404, "storage2", "refused", "DELETE", "mailboxes/late@example.com", "");
        assertThat(CLUSTER.run("audit", "list")
                        .required("entries")
                        .valueStream()
                        .map(entry -> entry.required("action").asText() + " "
                                + entry.required("detail").asText()))
                .contains("mailbox create late@example.com")
                .doesNotContain("mailbox create taken@example.com")
                .noneMatch(entry -> entry.startsWith("undo run") || entry.startsWith("mailbox delete late@"));
    }

    @Test
    void removalOfAnUnknownAliasIsRefusedUnlessItIsARetry() throws Exception {
        String path = "aliases/removed@example.com";
        send("storage1", "add", "PUT", path, "{\"mailbox\": \"" + CLUSTER.createMailbox() + "\"}");
        send("storage1", "remove", "DELETE", path, "");

        send("storage2", "remove", "DELETE", path, "");
        sendExpecting(404, "storage2", "again", "DELETE", path, "");
    }

    @Test
    void refusedBatchCreatesNoMailbox() throws Exception {
        send(
                "storage1",
                "alias",
                "PUT",
                "aliases/batch7@example.com",
                "{\"mailbox\": \"" + CLUSTER.createMailbox() + "\"}");
        String accounts = IntStream.range(0, 20)
                .mapToObj(index -> "{\"address\": \"batch" + index + "@example.com\", \"password\": \"{PLAIN}secret\"}")
                .collect(Collectors.joining(","));

        sendExpecting(409, "storage1", "batch", "POST", "mailboxes", "{\"mailboxes\": [" + accounts + "]}");

        assertThat(CLUSTER.run("mailbox", "list").findValuesAsText("address"))
                .isNotEmpty()
                .noneMatch(address -> address.startsWith("batch") && !address.startsWith("batch7@"));
    }

    @Test
    void deletedMailboxIsRefusedUnlessTheDeletionIsRetried() throws Exception {
        String user = CLUSTER.createMailbox();
        send("storage1", "first", "DELETE", "mailboxes/" + user, "");

        send("storage2", "first", "DELETE", "mailboxes/" + user, "");
        sendExpecting(404, "storage2", "second", "DELETE", "mailboxes/" + user, "");
        sendExpecting(404, "storage2", "alias", "PUT", "aliases/orphan@example.com", "{\"mailbox\": \"" + user + "\"}");

        assertThat(CLUSTER.run("audit", "list", "--search", "delete " + user).required("entries"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE,mailboxes/nobody@example.com",
        "DELETE,aliases/nobody@example.com",
        "DELETE,notice",
        "POST,undo/abort",
        "DELETE,cluster/nodes/nobody",
        "POST,cluster/nodes/nobody/drain"
    })
    void unknownBodyFieldIsRefused(String method, String path) throws Exception {
        String response = sendExpecting(400, "storage1", "body", method, path, "{\"dry_run\": true}");
        assertThat(response).contains("dry_run");
    }

    @Test
    void emptyNoticeScopeIsRefused() throws Exception {
        sendExpecting(400, "storage1", "scope", "POST", "notice?domain=", "{\"subject\": \"Repaired\"}");
    }

    @Test
    void undoOfAnUnknownDomainIsRefused() throws Exception {
        sendExpecting(
                404, "storage1", "domain", "POST", "undo/run", "{\"to\": \"1s\", \"domains\": [\"exmaple.com\"]}");
    }

    @Test
    void dryRunCountsWhatThePurgeRemoves() throws Exception {
        String user = CLUSTER.createMailbox();
        try (Transcript imap = CLUSTER.openImap(user)) {
            imap.runImap("APPEND Trash \"01-Jan-2001 00:00:00 +0000\" {8+}\r\nA: b\r\n\r\n");
        }

        assertThat(purgeTrash(user, "90min --dry-run")
                        .required("messages_matched")
                        .asLong())
                .isZero();
        assertThat(purgeTrash(user, "0s --dry-run").required("messages_matched").asLong())
                .isEqualTo(1);
        assertThat(purgeTrash(user, "0s").required("messages_removed").asLong()).isEqualTo(1);
    }

    private static JsonNode purgeTrash(String user, String ageAndOptions) throws Exception {
        return CLUSTER.run(
                ("mailbox purge --folder Trash --mailbox " + user + " --older-than " + ageAndOptions).split(" ", -1));
    }

    private static void send(String nodeName, String key, String method, String path, String body) throws Exception {
        sendExpecting(200, nodeName, key, method, path, body);
    }

    private static String sendExpecting(
            int expectedStatus, String nodeName, String key, String method, String path, String body) throws Exception {
        int port = CLUSTER.getStatus().getNode(nodeName).getAddress("admin").getPort();
        String token = Files.readString(CLUSTER.getCommandLine().getCluster().resolve("admin.token"))
                .strip();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/" + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .headers("Authorization", "Bearer " + token, "Content-Type", "application/json", "Idempotency-Key", key)
                .build();
        HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return response.body();
    }
}
