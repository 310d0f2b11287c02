package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** An admin request that arrives again, on another node and after a later change, does not overwrite that change. */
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

    private static void send(String nodeName, String key, String method, String path, String body) throws Exception {
        int port = CLUSTER.getStatus().getNode(nodeName).getAddress("admin").getPort();
        String token = Files.readString(CLUSTER.getCommandLine().getCluster().resolve("admin.token"))
                .strip();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/" + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .headers("Authorization", "Bearer " + token, "Content-Type", "application/json", "Idempotency-Key", key)
                .build();
        HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
}
