package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.local.ClusterDirectory;
import org.mailrewind.cli.migration.Importer;
import org.mailrewind.cli.migration.Importer.ExportedUids;
import org.mailrewind.cli.migration.MaildirExporter;
import org.mailrewind.cli.migration.MaildirReader;
import org.mailrewind.cli.migration.MboxReader;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.EmailId;
import org.mailrewind.server.config.ClientConfiguration;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Exports and restores mailboxes through a proxy, at whose requests a test changes the mailbox or interrupts the run. */
class BackupIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "1");

    private static final HttpClient HTTP =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    private enum Fault {
        NONE,
        /** The request is refused for good, which ends the run. */
        REFUSAL,
        /** The request takes effect, and the client repeats it. */
        LOST_RESPONSE,
        /** The response is a JSON object without fields. */
        EMPTY_RESPONSE
    }

    private interface Hook {
        Fault onRequest(String methodAndTarget) throws Exception;
    }

    private record Message(String folder, long uidValidity, long uid, String content, String flags, String date) {
        String describeWithoutUid() {
            return String.join(" | ", folder, content, flags, date);
        }
    }

    private volatile Hook hook = _ -> Fault.NONE;
    private volatile Throwable hookFailure;
    private HttpServer proxy;
    private AdminClient directClient;
    private AdminClient proxiedClient;
    private String address;
    private Transcript imap;

    @TempDir
    private Path backup;

    @BeforeEach
    void startProxy() throws IOException {
        ClientConfiguration configuration = ConfigurationReader.readFile(
                new ClusterDirectory(CLUSTER.getCommandLine().getCluster()).getClientFile(), ClientConfiguration.class);
        URI node = URI.create(configuration.adminUrls().getFirst());
        proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> forwardRequest(exchange, node));
        proxy.start();
        directClient = CLUSTER.createAdminClient();
        proxiedClient = new AdminClient(
                new ClientConfiguration(
                        List.of("http://127.0.0.1:" + proxy.getAddress().getPort()), configuration.tokenFile(), null),
                TestCluster.TIMEOUT);
        address = CLUSTER.takeUnusedMailbox();
        imap = CLUSTER.openImap(address);
    }

    @AfterEach
    void stopProxy() throws IOException {
        imap.close();
        proxy.stop(0);
        assertThat(hookFailure).isNull();
    }

    /** The server has one thread, so hooks run one at a time. */
    private void forwardRequest(HttpExchange exchange, URI node) {
        try (exchange) {
            String target = exchange.getRequestURI().toString();
            Fault fault =
                    target.equals("/healthz") ? Fault.NONE : hook.onRequest(exchange.getRequestMethod() + " " + target);
            HttpRequest.Builder request = HttpRequest.newBuilder(node.resolve(target))
                    .method(
                            exchange.getRequestMethod(),
                            HttpRequest.BodyPublishers.ofByteArray(
                                    exchange.getRequestBody().readAllBytes()));
            for (String name : List.of("Authorization", "Idempotency-Key", "Content-Type")) {
                exchange.getRequestHeaders()
                        .getOrDefault(name, List.of())
                        .forEach(value -> request.header(name, value));
            }
            if (fault == Fault.REFUSAL) {
                exchange.sendResponseHeaders(500, -1);
                return;
            }
            if (fault == Fault.EMPTY_RESPONSE) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{}".getBytes(ISO_8859_1));
                return;
            }
            HttpResponse<byte[]> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            exchange.sendResponseHeaders(fault == Fault.NONE ? response.statusCode() : 503, 0);
            exchange.getResponseBody().write(response.body());
        } catch (IOException _) {
            // An interrupted run cancels its other requests.
        } catch (Exception | AssertionError e) {
            hookFailure = e;
        }
    }

    /** Runs the IMAP {@code commands} before the first request that matches {@code pattern}, and returns whether it has. */
    private AtomicBoolean runBeforeRequest(String pattern, String... commands) {
        AtomicBoolean triggered = new AtomicBoolean();
        hook = request -> {
            if (request.matches(pattern) && !triggered.getAndSet(true)) {
                runImap(commands);
            }
            return Fault.NONE;
        };
        return triggered;
    }

    private void runImap(String... commands) throws IOException {
        for (String command : commands) {
            imap.runImap(command);
        }
    }

    private void append(String folderFlagsAndDate, String email) throws IOException {
        imap.runImap("APPEND " + folderFlagsAndDate + " {" + email.length() + "+}\r\n" + email);
    }

    private static String createEmail(Object subject) {
        return "Subject: " + subject + "\r\n\r\nbody\r\n";
    }

    private static ProgressBar createProgressBar() {
        return new ProgressBar(new PrintWriter(Writer.nullWriter()));
    }

    private JsonNode exportMailbox() throws Exception {
        return new MaildirExporter(proxiedClient, address, createProgressBar()).exportMailbox(backup);
    }

    private JsonNode importBackup(String destination) throws Exception {
        return importBackup(destination, ExportedUids.KEEP);
    }

    private JsonNode importBackup(String destination, ExportedUids exportedUids) throws Exception {
        return new Importer(proxiedClient, destination, null, exportedUids, createProgressBar())
                .importFolders(MaildirReader.readFolders(backup));
    }

    private List<Message> listMessages(String mailbox) throws Exception {
        List<Message> messages = new ArrayList<>();
        for (JsonNode folder :
                directClient.get(Resource.of("mailboxes", mailbox)).path("folders")) {
            String name = folder.path("name").asText();
            Resource resource = Resource.of("mailboxes", mailbox, "messages").with("folder", name);
            for (JsonNode message :
                    directClient.getAllPages(resource, "messages").path("messages")) {
                byte[] email = directClient.download(Resource.of(
                        "mailboxes", mailbox, "emails", message.path("email_id").asText()));
                messages.add(new Message(
                        name,
                        folder.path("uid_validity").asLong(),
                        message.path("uid").asLong(),
                        new String(email, ISO_8859_1),
                        Json.listStrings(message.path("flags")).stream()
                                .map(flag -> flag.toLowerCase(Locale.ROOT))
                                .sorted()
                                .collect(Collectors.joining(" ")),
                        // IMAP's INTERNALDATE has whole seconds.
                        message.path("internal_date").asText().replaceFirst("\\.\\d+", "") + " "
                                + message.path("zone_minutes")));
            }
        }
        messages.sort(Comparator.comparing(Message::folder));
        return messages;
    }

    /** Checks that the backup adds nothing to its mailbox, and gives a new mailbox the same messages. */
    private void checkBackupIsExact() throws Exception {
        hook = _ -> Fault.NONE;
        List<Message> expected = listMessages(address);
        assertThat(importBackup(address).path("failures")).isEmpty();
        assertThat(listMessages(address)).isEqualTo(expected);
        String copy = CLUSTER.takeUnusedMailbox();
        assertThat(importBackup(copy).path("failures")).isEmpty();
        assertThat(listMessages(copy)).containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT Work;MOVE 1 INBOX",
                "SELECT INBOX;MOVE 1 Work",
                "CREATE New;SELECT Work;MOVE 1 New",
                "RENAME Work Old;RENAME Zeta Work"
            })
    void exportIsOfOneInstantAlthoughMailMoves(String commands) throws Exception {
        runImap("CREATE Work", "CREATE Zeta");
        for (String folder : List.of("INBOX", "Work", "Zeta")) {
            append(folder, createEmail(folder));
        }
        List<Message> initialMessages = listMessages(address);
        AtomicBoolean triggered = runBeforeRequest("GET .*/messages\\?folder=Work.*", commands.split(";"));

        assertThat(exportMailbox().path("failures")).isEmpty();

        assertThat(triggered).isTrue();
        String copy = CLUSTER.takeUnusedMailbox();
        importBackup(copy);
        assertThat(listMessages(copy)).isIn(initialMessages, listMessages(address));
    }

    @Test
    void exportFailsIfMailNeverStopsMovingButNotForDeliveries() throws Exception {
        append("INBOX", createEmail("moving"));
        AtomicBoolean moves = new AtomicBoolean(true);
        hook = request -> {
            if (request.contains("/messages?folder=INBOX") && moves.get()) {
                runImap("SELECT INBOX", "MOVE 1 Junk", "SELECT Junk", "MOVE 1 INBOX");
            } else if (request.contains("/messages?folder=INBOX")) {
                append("INBOX", createEmail("new"));
            }
            return Fault.NONE;
        };
        assertThat(exportMailbox().path("failures").toString()).contains("kept leaving");

        moves.set(false);
        assertThat(exportMailbox().path("failures")).isEmpty();
    }

    @Test
    void importFindsMailThatMovesDuringIt() throws Exception {
        runImap("CREATE Work");
        append("Work", createEmail("moving"));
        exportMailbox();
        AtomicBoolean triggered = runBeforeRequest("GET .*/inventory\\?folder=Work.*", "SELECT Work", "MOVE 1 INBOX");

        assertThat(importBackup(address).path("imported").asInt()).isZero();
        assertThat(triggered).isTrue();
    }

    @Test
    void repeatedExportRestoresDeletedMailOnceAndInItsLastFolders() throws Exception {
        runImap("CREATE Work");
        append("INBOX", createEmail("moved"));
        append("Work", createEmail("in a renamed folder"));
        exportMailbox();
        runImap("SELECT INBOX", "MOVE 1 Archive", "RENAME Work Projects", "SELECT Archive", "COPY 1 Projects");
        exportMailbox();
        checkBackupIsExact();
        List<String> expected = describeMessages(address);

        runImap("DELETE Projects", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE");
        for (int run = 0; run < 2; run++) {
            exportMailbox();
            importBackup(address);
            assertThat(describeMessages(address)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreReturnsEachAppendedCopy(boolean interrupts) throws Exception {
        for (String folder : List.of("Invoices", "Taxes")) {
            runImap("CREATE " + folder);
            append(folder + " \"01-Jan-2020 00:00:00 +0000\"", createEmail("invoice"));
        }
        List<String> expected = describeMessages(address);
        exportMailbox();
        runImap("DELETE Invoices", "DELETE Taxes");
        exportMailbox();
        if (interrupts) {
            AtomicInteger uploadCount = new AtomicInteger();
            hook = request -> request.matches("POST .*/messages.*") && uploadCount.incrementAndGet() == 2
                    ? Fault.REFUSAL
                    : Fault.NONE;
            assertThatThrownBy(() -> importBackup(address)).hasMessageContaining("500");
        }

        importBackup(address);

        assertThat(describeMessages(address)).isEqualTo(expected);
        runImap("RENAME Taxes Old");
        assertThat(importBackup(address).path("imported").asInt()).isZero();
    }

    @Test
    void secondRestoreUsesTheNewestFile() throws Exception {
        append("INBOX", createEmail("invoice"));
        exportMailbox();
        runImap("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "CLOSE");
        exportMailbox();
        importBackup(address);
        runImap("CREATE Taxes", "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "MOVE 1 Taxes");
        List<String> expected = describeMessages(address);
        exportMailbox();
        runImap("DELETE Taxes");
        exportMailbox();

        importBackup(address);

        assertThat(describeMessages(address)).isEqualTo(expected);
    }

    @Test
    void backupWithARenamedFolderUnderBothNamesDoesNotReuseUids() throws Exception {
        runImap("CREATE Work");
        append("Work", createEmail("exported"));
        exportMailbox();
        String uidList = Files.readString(backup.resolve(".Work/dovecot-uidlist"));
        append("Work", createEmail("later"));
        Map<String, String> contentsByUid = new HashMap<>();
        checkUidsAreUnique(contentsByUid);
        runImap("RENAME Work Old");
        exportMailbox();
        // Release 0.2.0 leaves the directory of the previous name unchanged.
        writeSourceFile(".Work/dovecot-uidlist", uidList);
        Files.delete(backup.resolve(".Work/mailrewind-removed"));

        importBackup(address);

        append("Work", createEmail("other"));
        checkUidsAreUnique(contentsByUid);
    }

    @Test
    void importRecognizesMovedMailByTheSourceIdOfRelease02() throws Exception {
        String labelled = "X-Gmail-Labels: Inbox\r\n" + createEmail("takeout");
        String large = createEmail("large") + "several chunks\r\n".repeat(150_000);
        Map<String, String> emailsBySourceId = Map.of(
                "maildir:1",
                large,
                "maildir:2",
                createEmail("changed"),
                "mbox:" + DigestUtils.sha256Hex(labelled) + ":1",
                labelled);
        for (Map.Entry<String, String> entry : emailsBySourceId.entrySet()) {
            directClient.uploadEmail(
                    Resource.of("mailboxes", address, "messages")
                            .with("folder", "INBOX")
                            .with("source_id", entry.getKey()),
                    entry.getValue().getBytes(ISO_8859_1));
        }
        runImap("SELECT INBOX", "MOVE 1:* Archive");
        String changed = createEmail("changed").replace("body", "text");
        writeSourceFile("cur/1", large);
        writeSourceFile("cur/2", changed);
        writeSourceFile("mbox", "From a Mon Jan  4 10:00:00 2021\r\n" + labelled + "\r\n");

        importBackup(address);
        new Importer(proxiedClient, address, null, ExportedUids.RENEW, createProgressBar())
                .importFolders(List.of(MboxReader.readFolder(backup.resolve("mbox"), "INBOX", ZoneOffset.UTC)));

        assertThat(listMessages(address))
                .filteredOn(message -> message.folder().equals("INBOX"))
                .extracting(Message::content)
                .containsExactly(changed);
    }

    private List<String> describeMessages(String mailbox) throws Exception {
        return listMessages(mailbox).stream().map(Message::describeWithoutUid).toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE Work", "RENAME Work Projects;SELECT Projects;STORE 1 +FLAGS (\\Deleted);CLOSE"})
    void restoredFolderDoesNotReuseUids(String commands) throws Exception {
        runImap("CREATE Work");
        append("Work", createEmail("exported"));
        exportMailbox();
        append("Work", createEmail("later"));
        Map<String, String> contentsByUid = new HashMap<>();
        checkUidsAreUnique(contentsByUid);
        runImap(commands.split(";"));

        assertThat(importBackup(address).path("imported").asInt()).isEqualTo(1);

        append("Work", createEmail("other"));
        checkUidsAreUnique(contentsByUid);
    }

    private void checkUidsAreUnique(Map<String, String> contentsByUid) throws Exception {
        for (Message message : listMessages(address)) {
            String uid = message.folder() + " " + message.uidValidity() + " " + message.uid();
            assertThat(contentsByUid.computeIfAbsent(uid, _ -> message.content()))
                    .as(uid)
                    .isEqualTo(message.content());
        }
    }

    @Test
    void keywordsAndDatesThatDovecotCannotServeAreReportedAndRestored() throws Exception {
        append("INBOX (" + createKeywords("old", 26) + ")", createEmail("deleted"));
        append("INBOX (OLD0)", createEmail("kept"));
        assertThat(exportMailbox().path("failures")).isEmpty();
        List<String> expected = new ArrayList<>(describeMessages(address).subList(0, 1));

        runImap("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", "STORE 1 FLAGS (current)");
        assertThat(exportMailbox().path("failures")).isEmpty();
        assertThat(Files.readString(backup.resolve("dovecot-keywords"))).contains(" current\n");

        append("INBOX (" + createKeywords("new", 26) + ") \"01-Jan-2500 00:00:00 -0830\"", createEmail("unusual"));
        assertThat(exportMailbox().path("failures").toString()).contains("omit the keyword", "2500-01-01");
        expected.addAll(describeMessages(address));
        String copy = CLUSTER.takeUnusedMailbox();
        importBackup(copy);
        assertThat(describeMessages(copy))
                .containsExactlyInAnyOrderElementsOf(expected)
                .anyMatch(message -> message.endsWith(" -510"));
    }

    private static String createKeywords(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).collect(Collectors.joining(" "));
    }

    @Test
    void exportRefusesADeletedMailboxAndAnAliasAndKeepsTheSubscriptions() throws Exception {
        runImap("SUBSCRIBE WithoutFolder");
        exportMailbox();
        String mailbox = address;
        CLUSTER.run("alias", "add", "alias-of-" + mailbox, mailbox);
        address = "alias-of-" + mailbox;
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("is an alias");
        address = mailbox;
        JsonNode deletion = directClient.delete(Resource.of("mailboxes", address));
        assertThat(deletion.has("operation_id")).isTrue();
        TestCluster.waitUntil(
                "the deletion",
                () -> directClient
                        .get(Resource.of("mailboxes", mailbox))
                        .path("deleted")
                        .asBoolean());
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("is deleted");

        String copy = CLUSTER.takeUnusedMailbox();
        importBackup(copy);
        JsonNode restored = directClient.get(Resource.of("mailboxes", copy));
        assertThat(Json.listStrings(restored.path("subscriptions"))).contains("WithoutFolder");
        assertThat(restored.path("folders").toString()).doesNotContain("WithoutFolder");
    }

    @Test
    void exportRemovesTemporaryFilesAndRepairsTruncatedOnes() throws Exception {
        append("INBOX", createEmail("truncated"));
        exportMailbox();
        try (Stream<Path> files = Files.list(backup.resolve("cur"))) {
            Path file = files.findFirst().orElseThrow();
            Files.copy(file, backup.resolve("tmp").resolve(file.getFileName() + "S"));
            Files.writeString(file, "Subject");
        }

        exportMailbox();

        assertThat(backup.resolve("tmp")).isEmptyDirectory();
        checkBackupIsExact();
    }

    private void writeSourceFile(String name, String content) throws IOException {
        Files.createDirectories(backup.resolve("cur"));
        Files.createDirectories(backup.resolve(name).getParent());
        Files.writeString(backup.resolve(name), content);
    }

    @Test
    void importStoresOtherBytesUnderAKnownFileName() throws Exception {
        for (String subject : List.of("first", "other")) {
            writeSourceFile("cur/1.eml", createEmail(subject));
            assertThat(importBackup(address).path("imported").asInt()).isEqualTo(1);
        }
    }

    @Test
    void importListsAMessageWhoseFlagItOmits() throws Exception {
        writeSourceFile("cur/1:2,z", createEmail("flagged"));
        assertThat(importBackup(address).path("failures").toString()).contains("it is stored, but");
        JsonNode repeat = importBackup(address);
        assertThat(repeat.path("failures")).isEmpty();
        assertThat(repeat.path("warnings").toString()).contains("it was stored earlier, but");
    }

    @Test
    void importListsAnEmailAboveTheQuotaAndContinues() throws Exception {
        CLUSTER.run("mailbox", "set-quota", address, "10KiB");
        writeSourceFile("cur/1:2,", createEmail("large") + "text\r\n".repeat(5000));
        writeSourceFile("cur/2:2,", createEmail("small"));

        assertThat(importBackup(address).path("failures"))
                .singleElement()
                .asString()
                .contains("cur/1:2,");
        assertThat(listMessages(address)).hasSize(1);
    }

    @Test
    void importKeepsTheUidsOfMailAboveTheQuotaForItsNextRun() throws Exception {
        CLUSTER.run("mailbox", "set-quota", address, "10KiB");
        writeSourceFile("dovecot-uidlist", "3 V7 N3\n1 :1\n2 :2\n");
        writeSourceFile("cur/1:2,", createEmail("large") + "text\r\n".repeat(5000));
        writeSourceFile("cur/2:2,", createEmail("small"));
        assertThat(importBackup(address).path("failures").toString()).contains("stops at UID 1");
        CLUSTER.run("mailbox", "set-quota", address, "0");

        assertThat(importBackup(address).path("warnings")).isEmpty();
        assertThat(listMessages(address)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newMailAfterAnUnfinishedImportGetsNoUidOfTheSource(boolean arrivesByUndo) throws Exception {
        String point = arrivesByUndo ? misfileDeliveries() : null;
        CLUSTER.run("mailbox", "set-quota", address, "10KiB");
        writeSourceFile("dovecot-uidlist", "3 V7 N9\n1 :1\n2 :2\n");
        writeSourceFile("cur/1:2,", createEmail("small"));
        writeSourceFile("cur/2:2,", createEmail("large") + "text\r\n".repeat(5000));
        assertThat(importBackup(address).path("failures").toString()).contains("stops at UID 2");

        if (arrivesByUndo) {
            CLUSTER.runUndo(point, "keep;");
        } else {
            append("INBOX", createEmail("new"));
        }

        assertThat(listMessages(address)).extracting(Message::uid).startsWith(1L, 9L);
    }

    @Test
    void restoreSkipsTheUidsThatFollowedTheExport() throws Exception {
        append("INBOX", createEmail("exported"));
        exportMailbox();
        String restoredAddress = CLUSTER.takeUnusedMailbox();

        importBackup(restoredAddress);
        uploadEmail(restoredAddress, "INBOX", "new");
        uploadEmail(restoredAddress, "Sent", "sent");

        assertThat(listMessages(restoredAddress))
                .extracting(Message::uid)
                .hasSize(3)
                .filteredOn(uid -> uid <= 1 << 20)
                .containsExactly(1L);
    }

    @Test
    void restoreIntoANewClusterReusesNoObjectId() throws Exception {
        String mailbox = "ann@example.com";
        writeSourceFile("cur/1", createEmail("first"));
        List<String> objectIds = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            try (TestCluster cluster = TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "1")) {
                cluster.run(
                        "mailbox",
                        "create",
                        "--passwd-file",
                        cluster.writeFile(mailbox + ":{PLAIN}" + TestCluster.PASSWORD));
                cluster.run("mailbox", "import", mailbox, "--maildir", backup.toString());
                try (Transcript session = cluster.openImap(mailbox)) {
                    objectIds.add(findObjectId("MAILBOXID", session.runImap("SELECT INBOX")));
                    objectIds.add(findObjectId("EMAILID", session.runImap("FETCH 1 EMAILID")));
                }
            }
        }
        assertThat(objectIds).doesNotHaveDuplicates();
    }

    @Test
    void everyInterfaceShowsTheSameObjectIds() throws Exception {
        CLUSTER.runUndo(misfileDeliveries(), "keep;");
        String mailboxId = findObjectId("MAILBOXID", imap.runImap("SELECT INBOX"));
        String emailId = findObjectId("EMAILID", imap.runImap("FETCH 1 EMAILID"));

        assertThat(imap.runImap("LIST \"\" * RETURN (STATUS (MAILBOXID))").toString())
                .contains("(" + mailboxId + ")");
        assertThat(imap.runImap("SEARCH EMAILID " + emailId)).contains("* SEARCH 1");
        assertThat(List.of(
                        imap.runImap("FETCH 2 BINARY.PEEK[2]").toString(),
                        directClient
                                .get(Resource.of("mailboxes", address, "history"))
                                .toString(),
                        directClient
                                .get(Resource.of("mailboxes", address, "messages")
                                        .with("folder", "INBOX"))
                                .toString()))
                .allMatch(text -> text.contains('"' + emailId + '"'));
        String foreignId = EmailId.parse(emailId).formatWithSalt(EmailId.parseSalt(emailId) + 1);
        assertThatThrownBy(() -> directClient.download(Resource.of("mailboxes", address, "emails", foreignId)))
                .hasMessageContaining(foreignId + " does not exist");
    }

    private static String findObjectId(String item, List<String> lines) {
        return Pattern.compile(item + " \\((\\w+)\\)")
                .matcher(lines.toString())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    @Test
    void exportRefusesTheDirectoryOfAnEarlierMailboxWithItsAddress() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "1", "--retention", "1s")) {
            String[] creation = {
                "mailbox",
                "create",
                "--passwd-file",
                cluster.writeFile("ann@example.com:{PLAIN}" + TestCluster.PASSWORD)
            };
            String[] export = {"mailbox", "export", "ann@example.com", "--maildir", backup.toString()};
            cluster.run(creation);
            cluster.run(export);
            cluster.run("mailbox", "delete", "ann@example.com");
            TestCluster.waitUntil(
                    "the address is free", () -> cluster.execute(creation).exitStatus() == 0);

            assertThat(cluster.execute(export).stderr()).contains("export into a new directory");
        }
    }

    @Test
    void importReportsAnUnfinishedFirstExport() throws Exception {
        append("Sent", createEmail("invoice"));
        hook = request -> request.contains("/messages?folder=Sent") ? Fault.REFUSAL : Fault.NONE;
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("500");
        hook = _ -> Fault.NONE;

        assertThat(importBackup(address).path("failures").toString()).contains("has not finished");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cur/1:2,S", ".Sent/new/1", "Sent/cur/1"})
    void exportRefusesTheMaildirOfAnotherServer(String file) throws Exception {
        writeSourceFile(file, createEmail("invoice"));

        assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");
        assertThat(backup.resolve("dovecot-uidlist")).doesNotExist();
    }

    @Test
    void identicalEmailsKeepTheirDatesInARestore() throws Exception {
        append("INBOX \"04-Jan-2021 10:00:00 +0000\"", createEmail("same"));
        append("INBOX \"05-Jan-2021 10:00:00 +0000\"", createEmail("same"));
        List<String> expected = describeMessages(address);
        exportMailbox();
        runImap("SELECT INBOX", "COPY 2 INBOX", "STORE 1:2 +FLAGS (\\Deleted)", "CLOSE");

        importBackup(address);

        assertThat(describeMessages(address)).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void laterRestoreGivesAHigherUidValidityWhicheverBackupItUses(@TempDir Path olderBackup) throws Exception {
        append("INBOX", createEmail("exported"));
        new MaildirExporter(directClient, address, createProgressBar()).exportMailbox(olderBackup);
        append("INBOX", createEmail("later"));
        exportMailbox();
        List<Long> uidValidities =
                new ArrayList<>(List.of(listMessages(address).getFirst().uidValidity()));

        for (Path directory : List.of(olderBackup, backup, olderBackup)) {
            waitForNextSecond();
            String copy = CLUSTER.createMailbox();
            new Importer(directClient, copy, null, ExportedUids.RENEW, createProgressBar())
                    .importFolders(MaildirReader.readFolders(directory));
            assertThat(describeMessages(copy))
                    .startsWith(describeMessages(address).getFirst());
            uidValidities.add(listMessages(copy).getFirst().uidValidity());
        }

        assertThat(uidValidities).isSorted().doesNotHaveDuplicates();
    }

    private void waitForNextSecond() throws Exception {
        long startSeconds = fetchClusterSeconds();
        TestCluster.waitUntil("the cluster's next second", () -> fetchClusterSeconds() > startSeconds);
    }

    private long fetchClusterSeconds() throws Exception {
        return Instant.parse(
                        directClient.get(Resource.of("cluster")).path("time").asText())
                .getEpochSecond();
    }

    @Test
    void backupOfARestoreGetsANewUidValidityExceptInItsOwnMailbox(@TempDir Path laterBackup) throws Exception {
        directClient.post(
                Resource.of("mailboxes", address, "folders"),
                Json.createObject().put("name", "INBOX").put("uid_validity", 77));
        append("INBOX", createEmail("exported"));
        exportMailbox();
        address = CLUSTER.takeUnusedMailbox();
        importBackup(address);
        backup = laterBackup;
        exportMailbox();
        String copy = CLUSTER.takeUnusedMailbox();

        assertThat(importBackup(address, ExportedUids.RENEW).path("warnings")).isEmpty();
        assertThat(importBackup(copy, ExportedUids.RENEW).path("warnings").toString())
                .contains("new UIDVALIDITY");

        assertThat(listMessages(address)).extracting(Message::uidValidity).containsExactly(77L);
        assertThat(listMessages(copy)).extracting(Message::uidValidity).doesNotContain(77L);
        assertThat(describeMessages(copy)).isEqualTo(describeMessages(address));
    }

    @Test
    void restoreSkipsTheUidValiditiesThatFollowedTheExport() throws Exception {
        directClient.post(
                Resource.of("mailboxes", address, "folders"),
                Json.createObject().put("name", "INBOX").put("uid_validity", 3_000_000_000L));
        runImap("CREATE Work");
        exportMailbox();
        String copy = CLUSTER.takeUnusedMailbox();
        importBackup(copy);
        List<Long> uidValidities = new ArrayList<>();

        for (String mailbox : List.of(address, copy)) {
            uidValidities.add(directClient
                    .post(
                            Resource.of("mailboxes", mailbox, "folders"),
                            Json.createObject().put("name", "Later"))
                    .path("uid_validity")
                    .asLong());
        }

        assertThat(uidValidities).doesNotHaveDuplicates();
    }

    @Test
    void importOfAnEmptyMaildirSkipsNoUids() throws Exception {
        writeSourceFile("dovecot-uidlist", "3 V7 N1\n");
        importBackup(address);
        append("INBOX", createEmail("new"));

        assertThat(listMessages(address)).extracting(Message::uid).containsExactly(1L);
    }

    @Test
    void importReportsAnUnfinishedExportOfRelease02() throws Exception {
        String email = createEmail("invoice");
        writeSourceFile("cur/1.M1U1.mailrewind,S=" + email.length() + ":2,", email);

        assertThat(importBackup(address).path("failures").toString()).contains("has not finished");

        writeSourceFile("mailrewind-kept", "");
        assertThat(importBackup(address).path("failures")).isEmpty();
    }

    @Test
    void refusedExportDoesNotChangeALaterImport() throws Exception {
        writeSourceFile("Maildir/cur/1", createEmail("migrated"));
        Files.delete(backup.resolve("cur"));
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");

        importBackup(address);

        assertThat(listMessages(address)).extracting(Message::folder).containsExactly("INBOX");
    }

    @Test
    void messageWithTheLongestKeywordsIsRestored() throws Exception {
        append(
                IntStream.range(100, 356)
                        .mapToObj(number -> number + "$".repeat(252))
                        .collect(Collectors.joining(" ", "INBOX (", ")")),
                createEmail("tagged"));
        exportMailbox();
        checkBackupIsExact();
    }

    @Test
    void backupsDoNotNest() throws Exception {
        new MaildirExporter(directClient, CLUSTER.takeUnusedMailbox(), createProgressBar())
                .exportMailbox(backup.resolve("ann"));

        assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");
        writeSourceFile("cur/1", createEmail("outer"));
        assertThatThrownBy(() -> importBackup(address)).hasMessageContaining("another export");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupOfRelease02NeedsTheUidValidityButNotTheEmailIds(boolean sharesUidValidity) throws Exception {
        append("INBOX", createEmail("welcome"));
        exportMailbox();
        Files.delete(backup.resolve("mailrewind-source"));
        String uidList = Files.readString(backup.resolve("dovecot-uidlist"));

        if (sharesUidValidity) {
            writeSourceFile("dovecot-uidlist", uidList.replace(".M", ".Mf"));
            assertThat(exportMailbox().path("failures")).isEmpty();
        } else {
            writeSourceFile("dovecot-uidlist", uidList.replaceFirst("V\\d+", "V7"));
            assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");
        }
    }

    @Test
    void importFindsMailThatAClientMovedByAppend() throws Exception {
        append("INBOX \"04-Jan-2021 10:00:00 +0000\"", createEmail("invoice"));
        exportMailbox();
        append("Archive \"04-Jan-2021 10:00:00 +0000\"", createEmail("invoice"));
        runImap("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "CLOSE");

        importBackup(address);

        assertThat(listMessages(address)).extracting(Message::folder).containsExactly("Archive");
    }

    @Test
    void importListsAnExportedFileThatIsMissing() throws Exception {
        append("INBOX", createEmail("invoice"));
        exportMailbox();
        try (Stream<Path> files = Files.list(backup.resolve("cur"))) {
            Files.delete(files.findFirst().orElseThrow());
        }

        assertThat(importBackup(address).path("failures"))
                .singleElement()
                .asString()
                .contains("the file is missing");
    }

    @Test
    void exportRefusesTheDirectoryOfAnotherInstallation() throws Exception {
        exportMailbox();
        Path source = backup.resolve("mailrewind-source");
        Files.writeString(source, Files.readString(source).replace("installation ", "installation 0"));

        assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");
    }

    @Test
    void importListsAnExportedFolderThatIsMissing(@TempDir Path outsideDirectory) throws Exception {
        append("Sent", createEmail("invoice"));
        exportMailbox();
        Files.move(backup.resolve(".Sent"), outsideDirectory.resolve(".Sent"));
        // A copy without its empty directories is complete.
        for (String name : List.of("cur", "new", ".Junk/cur", ".Junk/new")) {
            Files.delete(backup.resolve(name));
        }

        assertThat(importBackup(address).path("failures"))
                .singleElement()
                .asString()
                .contains(".Sent is missing");
    }

    @Test
    void exportWithoutAnInstallationIdRefusesTheDirectoryOfAnotherMailbox() throws Exception {
        String owner = address;
        hook = request -> request.endsWith("/cluster") ? Fault.EMPTY_RESPONSE : Fault.NONE;
        exportMailbox();

        address = CLUSTER.takeUnusedMailbox();
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("holds an export of " + owner);

        address = owner;
        hook = _ -> Fault.NONE;
        exportMailbox();
        assertThat(backup.resolve("mailrewind-source")).content().contains("installation");
    }

    @ParameterizedTest
    @CsvSource({"INBOX, for-bob", "INBOX, only-for-bob", "Sent, only-for-bob"})
    void exportRefusesAnotherMailboxsBackupOfRelease02(String otherFolder, String otherSubject) throws Exception {
        String owner = address;
        String otherAddress = CLUSTER.takeUnusedMailbox();
        uploadEmail(owner, "INBOX", "for-ann");
        uploadEmail(otherAddress, otherFolder, otherSubject);
        exportMailbox();
        // Release 0.2.0 did not write this file.
        Files.delete(backup.resolve("mailrewind-source"));

        address = otherAddress;
        assertThatThrownBy(this::exportMailbox).hasMessageContaining("export into a new directory");

        address = owner;
        runImap("SELECT INBOX", "MOVE 1 Archive");
        append("INBOX", createEmail("later"));
        exportMailbox();
        checkBackupIsExact();
    }

    private void uploadEmail(String mailbox, String folder, String subject) throws Exception {
        directClient.uploadEmail(
                Resource.of("mailboxes", mailbox, "messages")
                        .with("folder", folder)
                        .with("source_id", subject)
                        .with("internal_date", "2021-01-04T10:00:00Z"),
                createEmail(subject).getBytes(ISO_8859_1));
    }

    @Test
    void deletedMailInABackupOfRelease02ReturnsFromItsLastFile() throws Exception {
        runImap("CREATE Work");
        append("Work", createEmail("plan"));
        append("INBOX", createEmail("invoice"));
        exportMailbox();
        Path uidList = backup.resolve(".Work/dovecot-uidlist");
        String firstList = Files.readString(uidList);
        FileTime firstListTime = Files.getLastModifiedTime(uidList);
        runImap("CREATE Taxes", "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "MOVE 1 Taxes", "RENAME Work Job");
        List<String> expected = describeMessages(address);
        exportMailbox();
        runImap(
                "SELECT Taxes",
                "STORE 1 +FLAGS (\\Deleted)",
                "CLOSE",
                "SELECT Job",
                "STORE 1 +FLAGS (\\Deleted)",
                "CLOSE");
        exportMailbox();
        // That release wrote none of these files, and left the directory of the previous name unchanged.
        for (String file :
                List.of(".Taxes/mailrewind-deleted", ".Job/mailrewind-deleted", ".Work/mailrewind-removed")) {
            Files.delete(backup.resolve(file));
        }
        Files.setLastModifiedTime(Files.writeString(uidList, firstList), firstListTime);

        exportMailbox();
        importBackup(address);

        assertThat(describeMessages(address)).isEqualTo(expected);
    }

    @Test
    void copyOfABackupOfRelease02RestoresTheLastFile() throws Exception {
        append("INBOX", createEmail("invoice"));
        exportMailbox();
        runImap("SELECT INBOX", "MOVE 1 Archive");
        List<String> expected = describeMessages(address);
        exportMailbox();
        runImap("SELECT Archive", "STORE 1 +FLAGS (\\Deleted)", "CLOSE");
        exportMailbox();
        // Release 0.2.0 did not write this file.
        Files.delete(backup.resolve(".Archive/mailrewind-deleted"));

        exportMailbox();
        // As in a copy, the outdated file gets the latest change time.
        try (Stream<Path> files = Files.list(backup.resolve("cur"))) {
            Files.writeString(files.findFirst().orElseThrow(), createEmail("invoice"));
        }
        exportMailbox();
        importBackup(address);

        assertThat(describeMessages(address)).isEqualTo(expected);

        // The restored email has another id, and its file supersedes both earlier ones.
        runImap("SELECT Archive", "MOVE 1 Sent");
        expected = describeMessages(address);
        exportMailbox();
        runImap("SELECT Sent", "STORE 1 +FLAGS (\\Deleted)", "CLOSE");
        exportMailbox();
        importBackup(address);

        assertThat(describeMessages(address)).isEqualTo(expected);
    }

    @Test
    void exportRefusesTheDirectoryOfARunningExport() throws Exception {
        AtomicReference<CommandResult> secondResult = new AtomicReference<>();
        hook = request -> {
            if (request.contains("/messages?folder=INBOX") && secondResult.get() == null) {
                secondResult.set(CLUSTER.execute("mailbox", "export", address, "--maildir", backup.toString()));
            }
            return Fault.NONE;
        };
        append("INBOX", createEmail("invoice"));

        exportMailbox();

        assertThat(secondResult.get().exitStatus()).isEqualTo(1);
        assertThat(secondResult.get().stderr()).contains("another export");
        checkBackupIsExact();
    }

    @Test
    void earliestAndLatestImapDatesAreRestored() throws Exception {
        append("INBOX \"01-Jan-0001 00:00:00 +1800\"", createEmail("earliest"));
        append("INBOX \"31-Dec-9999 23:59:59 -1800\"", createEmail("latest"));

        exportMailbox();

        checkBackupIsExact();
    }

    @Test
    void importRecognizesTheUnquotedEmailThatRelease01Stored() throws Exception {
        append("INBOX", "Content-Length: 11\r\n\r\nFrom here\r\n");
        writeSourceFile("mbox", "From a Mon Jan  4 10:00:00 2021\nContent-Length: 11\n\n>From here\n\n");
        new Importer(proxiedClient, address, null, ExportedUids.RENEW, createProgressBar())
                .importFolders(List.of(MboxReader.readFolder(backup.resolve("mbox"), "INBOX", ZoneOffset.UTC)));
        assertThat(listMessages(address)).hasSize(1);
    }

    @Test
    void missingLocaleKeepsAFolderName() throws Exception {
        String mbox = CLUSTER.writeFile("From a Mon Jan  4 10:00:00 2021\nSubject: a\n\n");
        ProcessBuilder process = CLUSTER.getCommandLine().buildProcess("mailbox", "import", address, "--mbox", mbox);
        // The shell supplies the bytes, whatever this JVM's own encoding.
        process.command()
                .addAll(0, List.of("/bin/sh", "-c", "exec \"$@\" --folder \"$(printf 'B\\303\\274ro')\"", "sh"));
        process.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        process.environment().put("LANG", "xx_XX.UTF-8");

        assertThat(CommandLineClient.capture(process, TestCluster.TIMEOUT).exitStatus())
                .isZero();
        assertThat(listMessages(address)).extracting(Message::folder).containsExactly("Büro");
    }

    @Test
    void lostResponseAddsNoCopy() throws Exception {
        append("INBOX", createEmail("same"));
        writeSourceFile("cur/1", createEmail("same"));
        writeSourceFile("cur/2", createEmail("same"));
        AtomicBoolean lost = new AtomicBoolean();
        hook = request ->
                request.matches("POST .*/messages.*") && !lost.getAndSet(true) ? Fault.LOST_RESPONSE : Fault.NONE;

        assertThat(importBackup(address).path("warnings")).isEmpty();

        assertThat(lost).isTrue();
        assertThat(listMessages(address)).hasSize(2);
    }

    @Test
    void uidsNearTheLimitAreRenumbered() throws Exception {
        writeSourceFile("cur/1", createEmail("high"));
        writeSourceFile("dovecot-uidlist", "3 V77 N4294967294\n4294967293 :1\n");

        assertThat(importBackup(address).path("warnings").toString()).contains("new UIDs");

        assertThat(listMessages(address)).extracting(Message::uid).containsExactly(1L);
        assertThatThrownBy(() -> directClient.post(
                        Resource.of("mailboxes", address, "folders"),
                        Json.createObject().put("name", "INBOX").put("uid_next", 4_294_967_294L)))
                .hasMessageContaining("must not exceed");
    }

    @Test
    void singleImportedMessageIsAudited() throws Exception {
        directClient.uploadEmail(
                Resource.of("mailboxes", address, "messages")
                        .with("folder", "INBOX")
                        .with("source_id", "1"),
                createEmail("inserted").getBytes(ISO_8859_1));
        assertThat(directClient.getAllPages(Resource.of("audit"), "entries").path("entries"))
                .anyMatch(entry -> entry.path("action").asText().equals("mailbox import")
                        && entry.path("detail").asText().equals(address));
    }

    /** No step deletes mail for good, so the backup must end equal to the mailbox. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void randomChangesAndInterruptionsLeaveAnExactBackup(int seed) throws Exception {
        Random random = new Random(seed);
        List<String> folders = new ArrayList<>(List.of("INBOX", "Archive", "Work"));
        runImap("CREATE Work");
        Map<String, String> contentsByUid = new HashMap<>();
        AtomicInteger stepCount = new AtomicInteger();
        for (int round = 0; round < 8; round++) {
            for (int step = 0; step < 5; step++) {
                changeMailbox(random, folders, stepCount.incrementAndGet());
            }
            String undoPoint = round == 3 ? misfileDeliveries() : null;
            boolean interrupts = round % 3 == 1;
            int faultIndex = 2 + random.nextInt(5);
            AtomicInteger requestCount = new AtomicInteger();
            hook = _ -> {
                int index = requestCount.incrementAndGet();
                if (index == faultIndex && undoPoint != null) {
                    CLUSTER.runUndo(undoPoint, "keep;");
                } else if (index <= faultIndex + 3) {
                    changeMailbox(random, folders, stepCount.incrementAndGet());
                }
                return interrupts && index == faultIndex + 3 ? Fault.REFUSAL : Fault.NONE;
            };
            if (interrupts) {
                assertThatThrownBy(this::exportMailbox).hasMessageContaining("500");
            } else {
                assertThat(exportMailbox().path("failures")).isEmpty();
            }
            hook = _ -> Fault.NONE;
            checkUidsAreUnique(contentsByUid);
        }
        exportMailbox();
        checkBackupIsExact();

        List<Message> exportedMessages = listMessages(address);
        List<String> expected = describeMessages(address);
        runImap("SELECT INBOX", "CREATE Lost");
        for (String folder : folders) {
            runImap("SELECT " + folder, "UID MOVE 1:* Lost");
        }
        runImap("SELECT INBOX", "DELETE Lost", "DELETE " + folders.getLast());
        AtomicInteger uploadCount = new AtomicInteger();
        hook = request -> request.matches("POST .*/messages.*") && uploadCount.incrementAndGet() == 3
                ? Fault.REFUSAL
                : Fault.NONE;
        assertThatThrownBy(() -> importBackup(address)).hasMessageContaining("500");
        assertThat(importBackup(address).path("failures")).isEmpty();
        assertThat(describeMessages(address)).containsExactlyInAnyOrderElementsOf(expected);
        append(folders.getLast(), createEmail("after the restoration"));
        checkUidsAreUnique(contentsByUid);

        List<String> exportedFolders = List.copyOf(folders);
        for (int round = 0; round < 2; round++) {
            for (int step = 0; step < 4; step++) {
                changeMailbox(random, folders, stepCount.incrementAndGet());
                checkUidsAreUnique(contentsByUid);
            }
            ExportedUids exportedUids = round == 0 ? ExportedUids.KEEP : ExportedUids.RENEW;
            imap.close();
            address = CLUSTER.takeUnusedMailbox();
            imap = CLUSTER.openImap(address);
            uploadCount.set(-random.nextInt(5));
            assertThatThrownBy(() -> importBackup(address, exportedUids)).hasMessageContaining("500");
            assertThat(importBackup(address, exportedUids).path("failures")).isEmpty();
            assertThat(describeMessages(address)).containsExactlyInAnyOrderElementsOf(expected);
            if (exportedUids == ExportedUids.KEEP) {
                assertThat(listMessages(address)).containsExactlyInAnyOrderElementsOf(exportedMessages);
            }
            folders.clear();
            folders.addAll(exportedFolders);
        }
        for (String folder : folders) {
            append(folder, createEmail("after the last restoration"));
        }
        checkUidsAreUnique(contentsByUid);
    }

    /** Returns the rewind point. */
    private String misfileDeliveries() throws Exception {
        String point = CLUSTER.setFilter("require \"fileinto\"; fileinto \"Trash\";");
        CLUSTER.deliver(address, "misfiled");
        return point;
    }

    private synchronized void changeMailbox(Random random, List<String> folders, int step) throws IOException {
        String folder = folders.get(random.nextInt(folders.size()));
        String destination = folders.get(random.nextInt(folders.size()));
        int kind = random.nextInt(8);
        if (kind < 3) {
            String email = kind == 0 ? createEmail(step).replace("\r", "") : createEmail(step);
            append(folder + " (k" + step % 5 + ") \"01-Jan-" + (1960 + step % 70) + " 00:00:00 +0000\"", email);
        } else if (kind == 3) {
            runImap("SELECT INBOX", "RENAME " + folders.getLast() + " Work" + step);
            folders.set(folders.size() - 1, "Work" + step);
        } else if (!imap.runImap("SELECT " + folder).contains("* 0 EXISTS")) {
            runImap(
                    switch (kind) {
                        case 4 -> "STORE 1 FLAGS (\\Seen k" + step % 7 + ")";
                        case 5 -> "COPY 1 " + destination;
                        default -> "MOVE 1 " + destination;
                    });
        }
    }
}
