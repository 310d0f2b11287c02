package org.mailrewind.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.cli.api.Json;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.security.PasswordHashes;

/** Runs commands against a mock admin API. */
class CommandLineTest {
    private record Reply(int status, String body) {}

    private record Request(String target, String idempotencyKey, String body) {}

    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();
    private HttpServer server;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/api", this::answerRequest);
        server.createContext("/healthz", exchange -> sendReply(exchange, new Reply(200, "ok")));
        server.start();
        Files.writeString(directory.resolve("token"), "a-token-for-the-mock\n");
        writeClientFile("");
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--json snapshot create a", "snapshot --json create a", "snapshot create a --json"})
    void jsonCanStandAnywhere(String command) throws IOException {
        addReply(200, "{'name': 'a'}");
        assertThat(execute(command.split(" "))).isZero();
        assertThat(parseOutput().get("name").asText()).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "undo",
                "undo rewind",
                "undoo",
                "cluster up --storage-nodes 0",
                "mailbox purge --folder Trash --older-than soon",
                "mailbox import a@b"
            })
    void aUsageErrorExitsWithStatus2(String command) throws IOException {
        assertThat(execute((command + " --json").split(" "))).isEqualTo(2);
        assertThat(errorOutput.toString()).startsWith("mailrewind: ");
        assertThat(parseOutput().has("error")).isTrue();
        assertThat(requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"undo report --unchanged", "undo report --unchanged --json"})
    void listingOfUnchangedEmailsShowsItsProgress(String command) {
        addReply(200, "{'next_page': 'a', 'unchanged': [], 'progress': 0.25}");
        addReply(200, "{'next_page': null, 'unchanged': [{'subject': 'phishing'}], 'progress': 1}");
        assertThat(execute(command.split(" "))).isZero();
        assertThat(errorOutput.toString()).contains("25%");
        assertThat(output.toString()).contains("phishing").doesNotContain("25%");
    }

    @Test
    void helpdeskRestoreWaitsForTheUpgrade() {
        for (String identity : List.of("{}", "{'feature_level': " + FeatureLevel.LATEST.getNumber() + "}")) {
            addReply(403, "{'error': 'the token has the role helpdesk', 'code': 'forbidden'}");
            addReply(200, identity);
        }
        addReply(200, "{'operation_id': 'op1', 'kind': 'restore', 'messages_restored': 1}");
        assertThat(execute("mailbox", "restore", "a@b")).isZero();
        assertThat(requests)
                .hasSize(5)
                .last()
                .extracting(Request::target)
                .asString()
                .contains("/restores");
    }

    @ParameterizedTest
    @CsvSource({
        "backup restore --mailbox a@b --at 1d, true",
        "backup restore --mailbox a@b --at 2d, false",
        "mailbox export a@b, false"
    })
    void interruptedRestoreOfAMailboxContinuesOnlyIfItWasTheLastWriter(String firstCommand, boolean isAccepted) {
        String option = " --maildir " + directory.resolve("maildir");
        String repeatedCommand = "backup restore --mailbox a@b --at 1d";
        if (!firstCommand.startsWith("backup")) {
            interruptExport(repeatedCommand + option);
        }
        interruptExport(firstCommand + option);

        addReply(409, "{'error': 'the copy has begun'}");
        assertThat(execute((repeatedCommand + option).split(" "))).isEqualTo(1);
        assertThat(errorOutput.toString()).contains(isAccepted ? "the copy has begun" : "is not empty");
    }

    @ParameterizedTest
    @CsvSource({"'', 7, the export has begun", "'', 6, new directory", "--at 1d, 6, the export has begun"})
    void repeatedRestoreOfAMailboxKeepsItsInstant(String timeOption, int logIndex, String expectedError) {
        String command = "backup restore --mailbox a@b --maildir " + directory.resolve("maildir") + " " + timeOption;
        interruptExport(command);
        requests.clear();

        addReply(200, "{'running': false, 'id': 'c2', 'time': '2027-01-01T10:00:00Z', 'log_index': " + logIndex + "}");
        addReply(200, "{'deleted': false}");
        addReply(409, "{'error': 'the export has begun'}");
        addReply(200, "{}");
        assertThat(execute(command.split(" "))).isEqualTo(1);
        assertThat(requests.getFirst().body()).contains("\"at\":\"2027-01-01T10:00:00Z\"");
        assertThat(errorOutput.toString()).contains(expectedError);
    }

    /** Fails the first request that follows the creation of the directory. */
    private void interruptExport(String command) {
        if (command.startsWith("backup")) {
            addReply(200, "{'running': false, 'id': 'c1', 'time': '2027-01-01T10:00:00Z', 'log_index': 7}");
            addReply(200, "{'deleted': false}");
        }
        addReply(200, "{'address': 'a@b'}");
        addReply(409, "{'error': 'interrupted'}");
        addReply(200, "{}");
        assertThat(execute(command.split(" "))).isEqualTo(1);
        assertThat(errorOutput.toString()).endsWith("interrupted\n");
        replies.clear();
    }

    @Test
    void mailboxOfABackupIsNotWrittenToAUsedDirectory() {
        assertThat(execute("backup", "restore", "--mailbox", "a@b", "--maildir", directory.toString()))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).contains("is not empty");
        assertThat(requests).isEmpty();
    }

    @Test
    void routeThatANodeLacksIsRetried() throws IOException {
        addReply(404, "{'error': 'there is no GET /api/v1/aliases; see /api/v1/openapi.yaml'}");
        addReply(200, "{'aliases': []}");
        assertThat(execute("alias", "list")).isZero();
        assertThat(requests).hasSize(2);
    }

    @Test
    void aliasesOfAnOldNodeAreListedFromItsAccounts() throws IOException {
        server.removeContext("/healthz");
        server.createContext("/healthz", exchange -> {
            exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
            sendReply(exchange, new Reply(200, "ok"));
        });
        addReply(200, "{'feature_level': 4}");
        addReply(200, "{'mailboxes': [{'address': 'a@b'}, {'address': 'c@b', 'alias_of': 'a@b'}]}");

        assertThat(execute("alias", "list", "--json")).isZero();
        assertThat(parseOutput().findValuesAsText("alias")).containsExactly("c@b");
    }

    @Test
    void aRefusalIsReportedWithoutARetry() throws IOException {
        addReply(400, "{'error': 'line 2, column 1: unknown command', 'line': 2}");
        Path script = Files.writeString(directory.resolve("script"), "\uFEFFkeep;");
        assertThat(execute("filter", "set", script.toString(), "--json")).isEqualTo(1);
        assertThat(errorOutput.toString()).contains("line 2, column 1");
        assertThat(parseOutput().get("line").asInt()).isEqualTo(2);
        assertThat(requests).extracting(Request::body).containsExactly("{\"source\":\"keep;\"}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'scripts': [{'name': 'forward-all', 'change': 'removed'}] | forward-all  removed",
                "'outgoing': [{'recipient': 'x@example.net', 'outcome': 'already-sent'}] | x@example.net  already-sent"
            })
    void mailboxReportListsScriptsAndOutgoingMail(String member, String expectedRow) {
        addReply(200, "{'undo_id': 'u1', 'changes': [], 'folders': [], " + member + "}");
        assertThat(execute("undo", "report", "--mailbox", "a@b")).isZero();
        assertThat(output.toString()).contains(expectedRow).doesNotContain("changes nothing");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'repair': {'filter': null, 'rescan': false, 'revert_undos': []} | undo repair",
                "'repair': {'filter': 'keep;'}, 'error': 'refused' | undo repair",
                "'repair': {'filter': ''} | undo replay",
                "'repair': {'rescan': true} | undo replay",
                "'repair': {'revert_undos': ['u1']} | undo replay"
            })
    void nextStepOfARewoundUndoDependsOnItsRepair(String members, String expectedCommand) {
        addReply(200, "{'id': 'u2', 'state': 'rewound', " + members + "}");
        execute("undo", "status");
        assertThat(output.toString()).contains("Next: `" + expectedCommand + "`");
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter show 1", "sieve get a@b main"})
    void printedScriptKeepsTabsAndEveryLineBreak(String command) {
        addReply(200, "{'source': '# a\\rkeep;\\r\\n\\tstop;\\n'}");
        assertThat(execute(command.split(" "))).isZero();
        assertThat(output.toString()).isEqualTo("# a\nkeep;\n\tstop;\n");
    }

    @Test
    void restoreWithoutAMatchNamesTheListing() {
        addReply(200, "{'feature_level': " + FeatureLevel.LATEST.getNumber() + "}");
        addReply(200, "{'operation_id': 'op1', 'kind': 'restore', 'messages_restored': 0}");
        assertThat(execute("mailbox", "restore", "a@b", "--folder", "Misspelled"))
                .isZero();
        assertThat(errorOutput.toString()).contains("no removed message matches", "mailbox deleted");
    }

    @Test
    void backupCreateDistrustsARangeThatEndsInTheFuture() throws IOException {
        addReply(200, "{'time': '2027-01-01T10:00:00Z', 'end': '2027-01-01T11:00:00Z'}");
        addReply(200, "{'time': '2027-01-01T10:00:04Z', 'end': '2027-01-01T10:00:03Z'}");
        assertThat(execute("backup", "create", "--json")).isZero();
        assertThat(parseOutput().get("time").asText()).isEqualTo("2027-01-01T10:00:03Z");
    }

    @Test
    void backupCreateWaitsForAnIntactLog() throws IOException {
        addReply(200, "{'time': '2027-01-01T10:00:00Z', 'end': '2027-01-01T09:59:59Z'}");
        for (String state : List.of("running", "damaged")) {
            addReply(
                    200,
                    "{'time': '2027-01-01T10:00:09Z', 'end': '2027-01-01T10:00:08Z', 'log_verification': {'state': '"
                            + state + "'}}");
        }
        addReply(
                200,
                "{'time': '2027-01-01T10:00:29Z', 'end': '2027-01-01T10:00:28Z', 'log_verification': {'state': 'intact'}}");
        assertThat(execute("backup", "create", "--json")).isZero();
        assertThat(parseOutput().get("time").asText()).isEqualTo("2027-01-01T10:00:28Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"running", "timed_out"})
    void backupCreateFailsIfTheLogIsUnreadAtMaxWait(String state) {
        addReply(200, "{'time': '2027-01-01T10:00:00Z', 'end': '2027-01-01T09:59:59Z'}");
        addReply(
                200,
                "{'time': '2027-01-01T10:00:09Z', 'end': '2027-01-01T10:00:08Z', 'log_verification': {'state': '"
                        + state + "'}}");
        addReply(200, "{}");
        assertThat(execute("backup", "create", "--max-wait", "0s")).isEqualTo(1);
        assertThat(errorOutput.toString()).contains("not been read back within --max-wait");
    }

    @Test
    void backupCreateReportsTheInstantWhoseLogWasRead() throws IOException {
        addReply(200, "{'time': '2027-01-01T10:00:00Z', 'end': '2027-01-01T09:59:59Z'}");
        addReply(
                200,
                "{'time': '2027-01-01T10:00:29Z', 'end': '2027-01-01T10:00:28Z', 'log_verification': {'state': 'intact', 'time': '2027-01-01T10:00:03Z'}}");
        assertThat(execute("backup", "create", "--json")).isZero();
        assertThat(parseOutput().get("time").asText()).isEqualTo("2027-01-01T10:00:03Z");
    }

    @Test
    void backupRestoreOfADeletedMailboxAsksForAnEarlierTime() {
        addReply(200, "{'running': false, 'id': 'c1', 'time': '2027-01-01T10:00:00Z'}");
        addReply(200, "{'deleted': true}");
        addReply(200, "{}");
        assertThat(execute("backup", "restore", "--mailbox", "a@b", "--maildir", directory + "/maildir"))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).contains("deleted before 2027-01-01T10:00:00Z", "--at");
    }

    @Test
    void anUnavailableClusterIsRetriedWithOneIdempotencyKey() {
        addReply(503, "{'error': 'no leader'}");
        addReply(503, "{'error': 'no leader'}");
        addReply(200, "{'name': 'a'}");
        assertThat(execute("snapshot", "create", "a")).isZero();
        assertThat(requests).hasSize(3).containsOnly(requests.getFirst());
    }

    @Test
    void operationListShowsAnUnknownKindAndIncompleteCancellations() {
        addReply(
                200,
                "{'operations': [{'operation_id': 'op1', 'kind': 'unknown', 'mailbox': null, 'folder': null,"
                        + " 'cancelled_by': [], 'incomplete_cancellations': ['u1', 'u2']}]}");
        assertThat(execute("operation", "list")).isZero();
        assertThat(output.toString())
                .containsPattern("CANCELLED BY +INCOMPLETE CANCELLATIONS\nop1 +unknown( +-)+ +u1, u2\n");
    }

    @Test
    void statusShowsNoPortForAnAbsentListener() {
        addReply(
                200,
                "{'healthy': true, 'nodes': [{'role': 'frontend', 'imap_port': 143, 'smtp_port': 0, 'lmtp_port': 24}]}");
        assertThat(execute("cluster", "status")).isZero();
        assertThat(output.toString()).containsPattern("143 +- +24 +-\n");
    }

    @Test
    void anOptionValueMayBeTheNameOfACommand() {
        assertThat(execute("--retry-timeout", "cluster", "snapshot", "list")).isEqualTo(2);
        assertThat(errorOutput.toString()).contains("Invalid value for option '--retry-timeout'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster force-recover --accept-data-loss", "message trace --subject a"})
    void commandIsNotSentToAClusterBeforeLevel4(String command) {
        server.removeContext("/healthz");
        server.createContext("/healthz", exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "text/plain; charset=utf-8");
            sendReply(exchange, new Reply(200, "ok"));
        });
        addReply(200, "{'feature_level': 3}");
        assertThat(execute(command.split(" "))).isEqualTo(1);
        assertThat(errorOutput.toString()).contains("0.3.0 or earlier");
        assertThat(requests).extracting(Request::target).containsExactly("/api/v1/cluster");
    }

    @ParameterizedTest
    @ValueSource(strings = {"undo commit", "mailbox restore a@b", "backup init"})
    void commandThatRelease04WouldAcceptWaitsForTheRise(String command) {
        addReply(200, "{'feature_level': 4}");
        assertThat(execute(("--retry-timeout 0s " + command).split(" "))).isEqualTo(1);
        assertThat(errorOutput.toString()).contains("until the cluster's upgrade has finished");
        assertThat(requests).extracting(Request::target).containsExactly("/api/v1/cluster?survey=false");
    }

    @Test
    void undoStartsWithoutASurveyOfTheNodes() {
        addReply(200, "{'feature_level': " + FeatureLevel.LATEST.getNumber() + "}");
        addReply(200, "{'id': 'u1', 'state': 'committed'}");
        assertThat(execute("undo", "run", "--to", "1h", "--yes", "--json")).isZero();
        assertThat(requests)
                .extracting(Request::target)
                .containsExactly("/api/v1/cluster?survey=false", "/api/v1/undo/run");
    }

    @Test
    void aFrozenNodeIsSkipped() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            writeClientFile("'http://127.0.0.1:" + frozen.getLocalPort() + "', ");
            addReply(200, "{'snapshots': []}");
            assertThat(execute("snapshot", "list")).isZero();
        }
    }

    @Test
    void undoRunFollowsItsOwnUndoAndFailsIfItAborts() throws IOException {
        addReply(200, "{'feature_level': " + FeatureLevel.LATEST.getNumber() + "}");
        addReply(
                200,
                "{'id': 'u4', 'state': 'replaying', 'running': true, 'verbs_per_second': 1200, 'seconds_left': 3}");
        addReply(200, "{'id': 'u4', 'state': 'aborted', 'running': false, 'error': 'a cause'}");
        assertThat(execute("undo", "run", "--to", "6h", "--yes", "--json")).isEqualTo(1);
        assertThat(requests.getLast().target()).startsWith("/api/v1/undo?id=u4");
        assertThat(errorOutput.toString()).contains("1,200 verbs/s, 3.0 s left", "a cause");
        assertThat(parseOutput().get("state").asText()).isEqualTo("aborted");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            committed | --json | null | 1
            staged | --percent=1 | null | 1
            committed | --json | {'state': 'failed'} | 0
            """)
    void aCommitFailsIfItsOwnErrorNamesAnOmittedShard(
            String state, String option, String verification, int expectedStatus) {
        addReply(200, "{'feature_level': " + FeatureLevel.LATEST.getNumber() + "}");
        addReply(
                200,
                "{'id': 'u4', 'state': '" + state + "', 'error': 'shards {3} lack this commit', 'verification': "
                        + verification + "}");
        assertThat(execute("undo", "commit", "--revision", "1", option)).isEqualTo(expectedStatus);
        assertThat(errorOutput.toString().contains("but shards {3} lack this commit"))
                .isEqualTo(expectedStatus == 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            null | a new undo interrupted the verification
            {'state': 'failed', 'mailboxes_different': 0} | no difference, but is incomplete: a cause
            {'state': 'failed', 'mailboxes_different': 2} | the verification failed
            """)
    void aVerificationThatDidNotPassSaysWhy(String verification, String expectedText) {
        addReply(200, "{'id': 'u4', 'state': 'committed', 'error': 'a cause', 'verification': " + verification + "}");
        assertThat(execute("undo", "verify", "--json")).isEqualTo(1);
        assertThat(errorOutput.toString()).contains(expectedText);
    }

    @Test
    void pagesAreJoinedAndUserTextStaysText() {
        addReply(200, "{'verbs': [{'description': 'first\\u001b[2J\\nline'}], 'next_page': 'p 2'}");
        addReply(200, "{'verbs': [{'description': 'second\\u202e'}], 'next_page': null}");
        assertThat(execute("mailbox", "history", "a+b/c@example.com")).isZero();
        assertThat(requests.getLast().target())
                .isEqualTo("/api/v1/mailboxes/a%2Bb%2Fc%40example.com/history?page=p%202");
        assertThat(output.toString()).hasLineCount(3).contains("first\\u001b[2J\\u000aline", "second\\u202e");
    }

    @Test
    void columnsStayAlignedAcrossPages() {
        addReply(200, "{'unchanged': [{'mailbox': 'a@b', 'email_id': 'E1'}], 'next_page': '2'}");
        addReply(200, "{'unchanged': [{'mailbox': 'a-longer-name@example.com', 'email_id': 'E2'}], 'next_page': null}");
        assertThat(execute("undo", "report", "--unchanged")).isZero();
        assertThat(output.toString().lines().map(line -> line.indexOf('E'))).containsExactly(27, 27, 27);
    }

    @Test
    void plaintextPasswordsAreHashedBeforeTheyAreSent() throws IOException {
        addReply(200, "{'created': 1}");
        Path file = Files.writeString(directory.resolve("passwd"), "Ann@Example.com:{PLAIN}hunter2\n");
        assertThat(execute("mailbox", "create", "--passwd-file", file.toString()))
                .isZero();
        JsonNode sent =
                Json.parseObject(requests.getFirst().body().getBytes(UTF_8)).at("/mailboxes/0");
        assertThat(sent.get("address").asText()).isEqualTo("ann@example.com");
        assertThat(PasswordHashes.verifyPassword("hunter2", sent.get("password").asText()))
                .isTrue();
    }

    @Test
    void weakHashesAreWrapped() throws IOException {
        addReply(200, "{'created': 1}");
        Path file = Files.writeString(
                directory.resolve("passwd"), "ann@example.com:{PLAIN-MD5}2ab96390c7dbe3439de74d0c9b0b1767\n");

        assertThat(execute("mailbox", "create", "--passwd-file", file.toString()))
                .isZero();

        String hash = Json.parseObject(requests.getLast().body().getBytes(UTF_8))
                .at("/mailboxes/0/password")
                .asText();
        assertThat(hash).startsWith("{WRAPPED}MD5$$argon2id$");
        assertThat(PasswordHashes.verifyPassword("hunter2", hash)).isTrue();
    }

    @Test
    void oneInvalidLineCreatesNoMailbox() throws IOException {
        Path file = Files.writeString(directory.resolve("passwd"), "ann@example.com:{PLAIN}a\nbob:{PLAIN}b\n");
        assertThat(execute("mailbox", "create", "--passwd-file", file.toString()))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).contains("line 2");
        assertThat(requests).isEmpty();
    }

    @Test
    void aliasInALaterBatchCreatesNoMailbox() throws IOException {
        addReply(200, "{'mailboxes': [{'address': 'user5000@example.com', 'alias_of': 'ann@example.com'}]}");
        String hash = PasswordHashes.hashPassword("secret");
        Path file = Files.write(
                directory.resolve("passwd"),
                IntStream.rangeClosed(0, 5000)
                        .mapToObj(index -> "user" + index + "@example.com:" + hash)
                        .toList());

        assertThat(execute("mailbox", "create", "--passwd-file", file.toString()))
                .isEqualTo(1);

        assertThat(errorOutput.toString()).contains("user5000@example.com is an alias");
        assertThat(requests).map(Request::body).containsExactly("");
    }

    @Test
    void passwordInputIsStrictUtf8WithoutAByteOrderMark() throws IOException {
        addReply(200, "{}");
        InputStream originalInput = System.in;
        try {
            System.setIn(new ByteArrayInputStream("pässword\n".getBytes(StandardCharsets.ISO_8859_1)));
            assertThat(execute("mailbox", "set-password", "ann@example.com")).isEqualTo(1);
            assertThat(errorOutput.toString()).contains("not UTF-8");
            System.setIn(new ByteArrayInputStream("\uFEFFpässword\r\n".getBytes(UTF_8)));
            assertThat(execute("mailbox", "set-password", "ann@example.com")).isZero();
        } finally {
            System.setIn(originalInput);
        }
        assertThat(requests).hasSize(1);
        JsonNode sent = Json.parseObject(requests.getFirst().body().getBytes(UTF_8));
        assertThat(PasswordHashes.verifyPassword(
                        "pässword", sent.get("password").asText()))
                .isTrue();
    }

    private int execute(String... arguments) {
        List<String> command = new ArrayList<>(
                List.of("--cluster", directory.resolve("client.yaml").toString()));
        command.addAll(List.of(arguments));
        return RootCommand.createCommandLine(command.toArray(String[]::new))
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errorOutput, true))
                .execute(command.toArray(String[]::new));
    }

    private void writeClientFile(String otherUrls) throws IOException {
        Files.writeString(
                directory.resolve("client.yaml"),
                "token_file: token\nadmin_urls: [" + otherUrls + "'http://127.0.0.1:"
                        + server.getAddress().getPort() + "']");
    }

    private JsonNode parseOutput() throws IOException {
        assertThat(output.toString()).hasLineCount(1);
        return Json.parseObject(output.toString().getBytes(UTF_8));
    }

    private void addReply(int status, String singleQuotedJson) {
        replies.add(new Reply(status, singleQuotedJson.replace('\'', '"')));
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        requests.add(new Request(
                exchange.getRequestURI().toString(),
                exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
        sendReply(exchange, replies.remove());
    }

    private static void sendReply(HttpExchange exchange, Reply reply) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
        }
    }
}
