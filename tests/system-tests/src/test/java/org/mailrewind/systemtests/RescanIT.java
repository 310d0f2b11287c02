package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.PostfixInstance;
import org.mailrewind.systemtests.fixture.RspamdInstance;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** A wrong rspamd score behind Postfix, and its undo while the scanner fails and a node is killed. */
class RescanIT {
    private static final String FILTER = """
            require "fileinto";
            if header :is "X-Spam" "Yes" { fileinto "Junk"; }
            """;
    private static final String CONDITION = "header :contains \"X-Spamd-Result\" \"NEWSLETTER\"";
    private static final int NEWSLETTER_COUNT = 19;

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start("--shards", "3", "--frontends", "1");

    private final int scannerPort = CLUSTER.getBasePort() + 200;
    private final int rspamdPort = scannerPort + 1;
    private final int milterPort = scannerPort + 2;
    private final int postfixPort = scannerPort + 3;
    private final Path rspamdDirectory = CLUSTER.getDirectory().resolve("rspamd");

    /** The nodes reach rspamd through a proxy, which answers with a web page once it has forwarded this many scans. */
    private final AtomicInteger allowedScanCount = new AtomicInteger();

    private final List<JsonNode> replies = new CopyOnWriteArrayList<>();

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void wrongScoreIsUndone(@TempDir Path postfixDirectory) throws Exception {
        List<String> users = CLUSTER.createMailboxes(6);
        String point = CLUSTER.setFilter(FILTER);
        assertThat(CLUSTER.execute("undo", "run", "--to", point, "--rescan").stderr())
                .contains("scanner.url");
        RspamdInstance.configureNodes(CLUSTER, scannerPort);
        deliverWithWrongScore(postfixDirectory, users);
        String user = users.getFirst();
        CLUSTER.deliverRaw(user, "X-Spam: Yes\r\nX-Spamd-Result: NEWSLETTER\r\n" + Emails.build(user, "direct"));
        String emailId;
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("Lunch");
            emailId = client.getMessage("Junk", "Newsletter 0").emailId();
        }
        List<String> storedResult = readSpamResult(user, "Junk");
        assertThat(CLUSTER.runUndo(point, FILTER).get("changes").asInt()).isZero();

        HttpServer proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), scannerPort), 0, "/checkv2", this::forwardScan);
        proxy.start();
        try (RspamdInstance _ = new RspamdInstance(rspamdDirectory, rspamdPort, milterPort, 0.5)) {
            replayThroughFaults(point, users.size());
        } finally {
            proxy.stop(0);
        }

        // No later step needs the scanner.
        assertThat(CLUSTER.run("undo", "commit").get("changes").asInt()).isEqualTo(NEWSLETTER_COUNT * users.size());
        assertThat(CLUSTER.run("undo", "verify").at("/verification/state").asText())
                .isEqualTo("passed");
        assertThat(CLUSTER.execute("undo", "report").stdout())
                .contains("because the first scan's input is unknown: 1")
                .containsPattern("moved +Junk +INBOX +filter");
        assertThat(CLUSTER.runUndo(point, FILTER).get("changes").asInt()).isZero();
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Junk"))
                    .containsExactlyInAnyOrder("Lottery", "Lottery newsletter", "direct");
            assertThat(client.listSubjects("INBOX")).hasSize(NEWSLETTER_COUNT + 1);
            assertThat(client.getMessage("INBOX", "Newsletter 0").emailId()).isEqualTo(emailId);
        }
        assertThat(readSpamResult(user, "INBOX")).isEqualTo(storedResult);
        assertSameSymbols(storedResult.getFirst());

        JsonNode revert = CLUSTER.run("undo", "run", "--to", point, "--revert-undo", "u2", "--yes");
        assertThat(revert.get("changes").asInt()).isEqualTo(NEWSLETTER_COUNT * users.size());
    }

    private void replayThroughFaults(String point, int userCount) throws Exception {
        allowedScanCount.set(NEWSLETTER_COUNT / 2);
        CLUSTER.run("undo", "rewind", "--to", point);
        assertThat(CLUSTER.execute("undo", "repair", "--rescan-if", "true { discard; }")
                        .stderr())
                .contains("expected the end of the test");
        JsonNode estimate = CLUSTER.run("undo", "repair", "--rescan", "--rescan-if", CONDITION)
                .get("rescan");
        assertThat(estimate.get("selected").asInt()).isEqualTo((NEWSLETTER_COUNT + 1) * userCount);
        assertThat(estimate.get("unknown_client").asInt()).isEqualTo(1);
        assertThat(estimate.get("scans_total").asInt()).isLessThanOrEqualTo((NEWSLETTER_COUNT + 1) * 3);

        AdminClient admin = CLUSTER.createAdminClient();
        admin.post(Resource.of("undo", "replay"), Json.createObject());
        TestCluster.waitUntil(
                "the rescan pauses",
                () -> admin.get(Resource.of("undo"))
                        .at("/rescan/error")
                        .asText()
                        .contains("is not JSON"));
        assertThat(CLUSTER.execute("undo", "status").stdout()).contains("replaying (paused)", "is not JSON");
        assertThat(CLUSTER.execute("undo", "commit").exitStatus()).isEqualTo(1);

        CLUSTER.killNode(admin.get(Resource.of("undo")).at("/nodes/0/name").asText());
        allowedScanCount.set(Integer.MAX_VALUE);
        JsonNode replayed = CLUSTER.run("undo", "status", "--wait");
        assertThat(replayed.get("state").asText()).isEqualTo("replayed");
        assertThat(replayed.at("/rescan/scans_done")).isEqualTo(estimate.get("scans_total"));
        assertThat(replayed.get("changes").asInt()).isEqualTo(NEWSLETTER_COUNT * userCount);
    }

    /** The rescan must present an email as the milter did. */
    private void assertSameSymbols(String storedResult) {
        List<String> stored = Pattern.compile("([A-Z_]+)\\(")
                .matcher(storedResult)
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(replies)
                .filteredOn(reply -> !reply.get("symbols").has("LOTTERY"))
                .isNotEmpty()
                .allSatisfy(reply -> assertThat(reply.get("symbols").fieldNames())
                        .toIterable()
                        .containsExactlyInAnyOrderElementsOf(stored));
    }

    private void deliverWithWrongScore(Path directory, List<String> users) throws IOException {
        try (RspamdInstance _ = new RspamdInstance(rspamdDirectory, rspamdPort, milterPort, 9);
                PostfixInstance postfix = new PostfixInstance(
                        directory,
                        postfixPort,
                        CLUSTER.getAddress("lmtp", 0),
                        "smtpd_milters = inet:127.0.0.1:" + milterPort,
                        "smtpd_authorized_xclient_hosts = 127.0.0.1");
                Transcript smtp =
                        new Transcript(new InetSocketAddress(InetAddress.getLoopbackAddress(), postfixPort))) {
            smtp.readLine();
            // rspamd adds no fields for a client on loopback, so Postfix is told a documentation address.
            assertThat(smtp.exchangeSmtp("XCLIENT ADDR=192.0.2.7 NAME=mail.example.org"))
                    .startsWith("220");
            smtp.exchangeSmtp("EHLO mail.example.org");
            List<String> subjects = new ArrayList<>(List.of("Lunch", "Lottery", "Lottery newsletter"));
            IntStream.range(0, NEWSLETTER_COUNT).forEach(index -> subjects.add("Newsletter " + index));
            for (String subject : subjects) {
                smtp.exchangeSmtp("MAIL FROM:<" + Emails.SENDER + ">");
                for (String user : users) {
                    smtp.exchangeSmtp("RCPT TO:<" + user + ">");
                }
                smtp.exchangeSmtp("DATA");
                assertThat(smtp.exchangeSmtp(Emails.build("list@example.org", subject) + "."))
                        .startsWith("250");
            }
            postfix.waitForDeliveries(subjects.size() * users.size());
        }
    }

    private static List<String> readSpamResult(String user, String folder) throws Exception {
        List<String> values = new ArrayList<>();
        try (MailClient client = CLUSTER.login(user)) {
            client.applyToMessage(
                    folder,
                    "Newsletter 0",
                    (_, message) -> values.addAll(List.of(message.getHeader("X-Spamd-Result"))));
        }
        return values;
    }

    private void forwardScan(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] email = exchange.getRequestBody().readAllBytes();
            byte[] reply = "<html>Maintenance</html>".getBytes(UTF_8);
            if (allowedScanCount.getAndDecrement() > 0) {
                HttpRequest.Builder request = HttpRequest.newBuilder(
                                URI.create("http://127.0.0.1:" + rspamdPort + "/checkv2"))
                        .POST(HttpRequest.BodyPublishers.ofByteArray(email));
                exchange.getRequestHeaders().forEach((name, values) -> {
                    if (!name.matches("(?i)Host|Content-Length|Connection")) {
                        values.forEach(value -> request.header(name, value));
                    }
                });
                reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                        .join()
                        .body();
                replies.add(Json.parseObject(reply));
            }
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
        }
    }
}
