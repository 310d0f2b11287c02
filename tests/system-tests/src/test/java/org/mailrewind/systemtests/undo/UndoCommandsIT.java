package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.undo.Scripts.DISCARD;
import static org.mailrewind.systemtests.undo.Scripts.INBOX;
import static org.mailrewind.systemtests.undo.Scripts.JUNK;
import static org.mailrewind.systemtests.undo.Scripts.WORK;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;

/** The incidents of docs/guide/undo.md, repaired with the command line. */
class UndoCommandsIT extends UserFixture {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "3", "--frontends", "1");

    UndoCommandsIT() {
        super(CLUSTER);
    }

    @Test
    void wrongUndoIsRevertedAndLaterWorkHolds() throws Exception {
        String point = operator.setFilter(WORK);
        deliverAll("kept", "archived");
        String wrongUndo = runUndo(point, "--filter", CLUSTER.writeFile(JUNK));
        user.runCommands("SELECT Junk", "MOVE 2 Archive");

        String revert = runUndo(point, "--revert-undo", wrongUndo);

        assertThat(user.describeMessages()).containsExactlyInAnyOrder("Work kept", "Archive archived");
        JsonNode undos = CLUSTER.run("undo", "list").required("undos");
        assertThat(findRow(undos, "id", wrongUndo).required("state").asText()).isEqualTo("committed");
        assertThat(listTexts(findRow(undos, "id", revert).at("/repair/revert_undos")))
                .containsExactly(wrongUndo);
    }

    @Test
    void rewindPointInsideAnEarlierWindowDoesNotBringTheFaultBack() throws Exception {
        String point = operator.setFilter(DISCARD);
        deliverAll("before");
        String innerPoint = CLUSTER.createSnapshot();
        deliverAll("after");
        runUndo(point, "--filter", CLUSTER.writeFile(INBOX));

        runUndo(innerPoint, "--filter", CLUSTER.writeFile(WORK));

        assertThat(user.describeMessages()).containsExactlyInAnyOrder("INBOX before", "Work after");
    }

    @Test
    void mistakenPurgeIsCancelled() throws Exception {
        operator.setFilter(WORK);
        deliverAll("report");
        user.runCommands("SELECT Work", "STORE 1 +FLAGS \\Answered");
        long emailId = user.listMessages("Work").getFirst().emailId();
        String operationId = CLUSTER.run("mailbox", "purge", "--folder", "Work", "--older-than", "0s")
                .required("operation_id")
                .asText();
        assertThat(user.describeMessages()).isEmpty();

        String undoId =
                runUndo(findOperation(operationId).get("rewind_point").asText(), "--cancel-operation", operationId);

        assertThat(user.describeMessages()).containsExactly("Work report \\Answered");
        assertThat(user.listMessages("Work").getFirst().emailId()).isEqualTo(emailId);
        assertThat(listTexts(findOperation(operationId).required("cancelled_by")))
                .containsExactly(undoId);
    }

    @Test
    void deletedMailboxReturnsWithItsPasswordAndUids() throws Exception {
        operator.setFilter(WORK);
        deliverAll("report");
        List<ImapUser.Message> before = user.listMessages("Work");
        String operationId = CLUSTER.run("mailbox", "delete", address)
                .required("operation_id")
                .asText();

        runUndo(findOperation(operationId).get("rewind_point").asText(), "--cancel-operation", operationId);

        try (ImapUser reconnected = new ImapUser(CLUSTER, address)) {
            assertThat(reconnected.listMessages("Work")).isEqualTo(before);
        }
    }

    @Test
    void hijackersWritesAreCancelledAndTheOwnersHold() throws Exception {
        String point = operator.setFilter(WORK);
        deliverAll("contract", "invoice");
        try (ImapUser hijacker = new ImapUser(CLUSTER, address, InetAddress.ofLiteral("127.0.0.2"))) {
            hijacker.runCommands("CREATE Hidden", "SELECT Work", "FETCH 1:2 BODY[]", "MOVE 1 Hidden");
            user.runCommands("SELECT Work", "STORE 1 +FLAGS \\Flagged", "UNSELECT");
            hijacker.runCommands("UNSELECT", "DELETE Work");
        }
        assertThat(CLUSTER.run("mailbox", "history", address).findValuesAsText("client_address"))
                .contains("127.0.0.2");

        runUndo(point, "--cancel-client", "127.0.0.2");

        assertThat(user.describeMessages()).containsExactlyInAnyOrder("Work contract", "Work invoice \\Flagged");
        assertThat(user.listFolders()).doesNotContain("Hidden");
    }

    @Test
    void skipRefusesAnAliasAndAnUnknownAddress() throws Exception {
        CLUSTER.run("alias", "add", "alias-" + address, address);
        CLUSTER.run("undo", "rewind", "--to", CLUSTER.createSnapshot());
        try {
            checkRefusal("is an alias", "undo", "replay", "--skip", "alias-" + address);
            CLUSTER.run("undo", "replay");
            checkRefusal("mistyped-" + address, "undo", "commit", "--skip", "mistyped-" + address);
        } finally {
            CLUSTER.execute("undo", "abort");
        }
    }

    @Test
    void sinceAndUntilBoundTheFilterAndLeaveTheActiveOne() throws Exception {
        String point = operator.setFilter(JUNK);
        deliverAll("early");
        String since = CLUSTER.createSnapshot();
        deliverAll("inside");
        String until = CLUSTER.createSnapshot();
        deliverAll("late");

        runUndo(point, "--filter", CLUSTER.writeFile(INBOX), "--since", since, "--until", until);
        deliverAll("new");

        assertThat(user.describeMessages())
                .containsExactlyInAnyOrder("Junk early", "INBOX inside", "Junk late", "Junk new");
    }

    @Test
    void scopeLimitsTheUndoToMailboxesAndDomains() throws Exception {
        String inDomain = "someone@scope.example";
        String outside = CLUSTER.takeUnusedMailbox();
        String passwd = inDomain + ":{PLAIN}" + TestCluster.PASSWORD + "\n";
        CLUSTER.run("mailbox", "create", "--passwd-file", CLUSTER.writeFile(passwd));
        String point = operator.setFilter(JUNK);
        for (String recipient : List.of(address, inDomain, outside)) {
            CLUSTER.deliver(recipient, "mail");
        }

        runUndo(point, "--filter", CLUSTER.writeFile(INBOX), "--domain", "Scope.Example");

        try (ImapUser domainUser = new ImapUser(CLUSTER, inDomain);
                ImapUser outsideUser = new ImapUser(CLUSTER, outside)) {
            assertThat(user.describeMessages()).containsExactly("INBOX mail");
            assertThat(domainUser.describeMessages()).containsExactly("INBOX mail");
            assertThat(outsideUser.listAllMessages())
                    .extracting(ImapUser.Message::folder)
                    .containsExactly("Junk");
        }
    }

    @Test
    void repairIsInspectedRevisedCommittedAndVerified() throws Exception {
        operator.setFilter(INBOX);
        deliverAll("old");
        String point = operator.setFilter(JUNK);
        deliverAll("misfiled");
        CLUSTER.run("undo", "rewind", "--to", point, "--mailbox", address);
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(DISCARD));
        CLUSTER.run("undo", "replay");
        assertThat(CLUSTER.run("undo", "report").findValuesAsText("change")).containsExactly("removed");

        assertThat(getState(CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(WORK))))
                .isEqualTo("rewound");
        assertThat(CLUSTER.execute("undo", "commit").exitStatus()).isEqualTo(1);
        CLUSTER.run("undo", "replay");
        JsonNode timelines = CLUSTER.run("undo", "inspect", "--mailbox", address);
        assertThat(describeTimeline(timelines.required("snapshot"))).containsExactly("INBOX old");
        assertThat(describeTimeline(timelines.required("live")))
                .containsExactlyInAnyOrder("INBOX old", "Junk misfiled");
        assertThat(describeTimeline(timelines.required("repaired")))
                .containsExactlyInAnyOrder("INBOX old", "Work misfiled");
        String undoId = CLUSTER.run("undo", "commit").required("id").asText();

        assertThat(user.describeMessages()).containsExactlyInAnyOrder("INBOX old", "Work misfiled");
        assertThat(CLUSTER.run("undo", "report", "--mailbox", address).required("changes"))
                .isEqualTo(user.readNotices(undoId).getFirst().json().required("changes"));
        assertThat(CLUSTER.run("undo", "verify").at("/verification/state").asText())
                .isEqualTo("passed");
    }

    @Test
    void pausedUndoChangesNothingUntilItIsResumed() throws Exception {
        String point = operator.setFilter(JUNK);
        AdminClient admin = CLUSTER.createAdminClient();
        ObjectNode run = JsonNodeFactory.instance.objectNode().put("to", point).put("filter", INBOX);
        run.putArray("mailboxes").add(address);
        TestCluster.waitUntil("an undo is paused before its commit", () -> startAndPauseUndo(admin, run));
        deliverAll("mail");

        JsonNode status = CLUSTER.run("undo", "status", "--wait");
        assertThat(status.required("paused").asBoolean()).isTrue();
        assertThat(getState(status)).doesNotStartWith("commit");
        assertThat(user.describeMessages()).containsExactly("Junk mail");

        CLUSTER.run("undo", "resume");
        assertThat(getState(CLUSTER.run("undo", "status", "--wait"))).isEqualTo("committed");
        assertThat(user.describeMessages()).containsExactly("INBOX mail");
    }

    @Test
    void timeAndDurationAreRewindPoints() throws Exception {
        operator.setFilter(JUNK);
        deliverAll("first");
        // Longer than the clock skew by which a time is widened.
        Thread.sleep(Duration.ofSeconds(3));
        Instant time = Instant.now();
        deliverAll("second");

        runUndo(time.toString(), "--filter", CLUSTER.writeFile(WORK));
        assertThat(user.describeMessages()).containsExactlyInAnyOrder("Junk first", "Work second");

        runUndo("1h", "--filter", CLUSTER.writeFile(INBOX));
        assertThat(user.describeMessages()).containsExactlyInAnyOrder("INBOX first", "INBOX second");
    }

    @Test
    void unknownPointsAndIdsAreRefusedByName() throws IOException {
        checkRefusal("missing", "undo", "run", "--yes", "--to", "snapshot:missing");
        checkRefusal("9999", "undo", "run", "--yes", "--to", "filter:9999");
        checkRefusal("op9999", "undo", "run", "--yes", "--to", "1h", "--cancel-operation", "op9999");
        checkRefusal("u9999", "undo", "run", "--yes", "--to", "1h", "--revert-undo", "u9999");
    }

    @Test
    void clientWithoutAWriteIsRefusedAndCanBeCorrected() throws Exception {
        String point = operator.setFilter(WORK);
        deliverAll("mail");
        user.runCommands("SELECT Work", "STORE 1 +FLAGS \\Answered");
        checkRefusal(
                "--cancel-client 127.0.0.9 matches no IMAP write",
                "undo",
                "run",
                "--yes",
                "--to",
                point,
                "--cancel-client",
                "127.0.0.1",
                "--cancel-client",
                "127.0.0.9");
        CLUSTER.run("undo", "rewind", "--to", point, "--mailbox", address);
        CLUSTER.run("undo", "repair", "--cancel-client", "127.0.0.9");

        checkRefusal("--cancel-client 127.0.0.9 matches no IMAP write", "undo", "replay");
        checkRefusal("is rewound", "undo", "commit");
        CLUSTER.run("undo", "repair", "--cancel-client", "127.0.0.1");
        CLUSTER.run("undo", "replay");
        CLUSTER.run("undo", "commit");

        assertThat(user.describeMessages()).containsExactly("Work mail");
    }

    @Test
    void commitAtATerminalShowsTheReportAndAsks() throws Exception {
        String point = operator.setFilter(WORK);
        deliverAll("mail");
        CLUSTER.run("undo", "rewind", "--to", point, "--mailbox", address);
        CLUSTER.run("undo", "repair", "--filter", CLUSTER.writeFile(INBOX));
        CLUSTER.run("undo", "replay");

        assertThat(commitAtTerminal("n")).containsPattern("moved +Work +INBOX").contains("nothing was committed");
        assertThat(user.describeMessages()).containsExactly("Work mail");
        commitAtTerminal("y");
        assertThat(user.describeMessages()).containsExactly("INBOX mail");
    }

    /** Returns the output of {@code undo commit} on a pseudoterminal of util-linux's {@code script}. */
    private static String commitAtTerminal(String answer) throws IOException {
        ProcessBuilder builder = CLUSTER.getCommandLine().buildProcess("undo", "commit");
        builder.command("script", "-qc", "'" + String.join("' '", builder.command()) + "'", "/dev/null")
                .redirectInput(new File(CLUSTER.writeFile(answer + "\n")));
        return CommandLineClient.capture(builder, TestCluster.TIMEOUT).stdout();
    }

    @Test
    void confirmationCommitsNothingAfterAFilterChange() throws Exception {
        String point = operator.setFilter(WORK);
        deliverAll("mail");

        assertThat(confirmAfterFilterChange(
                        "undo", "run", "--to", point, "--filter", CLUSTER.writeFile(INBOX + " stop;")))
                .contains("another filter has become active");
        assertThat(confirmAfterFilterChange("undo", "commit")).contains("another filter has become active");

        CLUSTER.run("undo", "abort");
        assertThat(user.describeMessages()).containsExactly("Work mail");
    }

    /** Runs a command on a pseudoterminal, sets a filter at its prompt, confirms, and returns the remaining output. */
    private String confirmAfterFilterChange(String... arguments) throws Exception {
        ProcessBuilder builder = CLUSTER.getCommandLine().buildProcess(arguments);
        Process process = builder.command(
                        "script", "-qc", "'" + String.join("' '", builder.command()) + "'", "/dev/null")
                .start();
        try (Scanner output = new Scanner(process.inputReader())) {
            assertThat(output.findWithinHorizon("\\[y/N]", 0)).isNotNull();
            operator.setFilter(JUNK);
            process.outputWriter().append("y\n").flush();
            return output.tokens().collect(Collectors.joining(" "));
        } finally {
            process.destroy();
        }
    }

    @Test
    void nodeLogListsAnAutomaticCommitAndItsFilter() throws Exception {
        // Activating INBOX itself would make it a replaced script in the repairs of other tests.
        String id = CLUSTER.runUndo(operator.setFilter(WORK), INBOX + " stop;")
                .required("id")
                .asText();

        List<String> lines = new ArrayList<>();
        for (String node : List.of("storage1", "storage2", "storage3")) {
            lines.addAll(
                    Files.readAllLines(CLUSTER.getCommandLine().getCluster().resolve("logs/" + node + ".log")));
        }
        assertThat(lines)
                .filteredOn(line -> line.contains("Audit:"))
                .satisfiesOnlyOnce(line -> assertThat(line).endsWith("undo commit " + id))
                .satisfiesOnlyOnce(line -> assertThat(line).endsWith("activated by undo " + id));
    }

    @Test
    void listsAndTracesShowWhatWentWrong() throws Exception {
        String snapshot = CLUSTER.createSnapshot().substring("snapshot:".length());
        String point = operator.setFilter(DISCARD);
        String version = point.substring("filter:".length());
        String email = Emails.build(address, "lost").replaceFirst("Message-ID: <.*>", "Message-ID: <lost@example.org>");
        CLUSTER.deliverRaw(address, email);

        assertThat(CLUSTER.run("snapshot", "list").findValuesAsText("name")).contains(snapshot);
        JsonNode filter = findRow(CLUSTER.run("filter", "list").required("filters"), "version", version);
        assertThat(filter.required("verdicts")).hasToString("[{\"folder\":null,\"count\":1}]");
        assertThat(Instant.parse(filter.required("time").asText())).isInThePast();
        assertThat(CLUSTER.execute("filter", "show", version).stdout().strip()).isEqualTo(DISCARD);
        JsonNode trace = traceMessage("--message-id", "<lost@example.org>");
        assertThat(trace.required("verdict")).isEmpty();
        assertThat(trace.required("folders")).isEmpty();
        assertThat(trace.required("filter_version").asText()).isEqualTo(version);

        runUndo(point, "--filter", CLUSTER.writeFile(INBOX));

        traceMessage("--recipient", address, "--sender", Emails.SENDER.substring(0, Emails.SENDER.lastIndexOf('.')));
        assertThat(CLUSTER.execute("message", "trace", "--since", "1h", "--until", "2h")
                        .stderr())
                .contains("until must not precede since");
        trace = traceMessage("--recipient", address, "--sender", Emails.SENDER, "--since", "1h");
        assertThat(listTexts(trace.required("folders"))).containsExactly("INBOX");
        assertThat(trace.required("events").findValuesAsText("verb")).containsExactly("Cutover");
    }

    private void deliverAll(String... subjects) throws Exception {
        for (String subject : subjects) {
            CLUSTER.deliver(address, subject);
        }
    }

    /** Runs an undo whose scope includes this test's mailbox, and returns its id. */
    private String runUndo(String point, String... options) throws IOException {
        String[] arguments = Stream.concat(
                        Stream.of("undo", "run", "--yes", "--to", point, "--mailbox", address), Stream.of(options))
                .toArray(String[]::new);
        return CLUSTER.run(arguments).required("id").asText();
    }

    /** Returns false, after the undo has ended, if its commit began before the pause arrived. */
    private static boolean startAndPauseUndo(AdminClient admin, ObjectNode run) throws Exception {
        admin.post(Resource.of("undo", "run"), run);
        try {
            if (!getState(admin.post(Resource.of("undo", "pause"), run.objectNode()))
                    .equals("committing")) {
                return true;
            }
            admin.post(Resource.of("undo", "resume"), run.objectNode());
        } catch (ApiException e) {
            assertThat(e).hasMessageContaining("is committed");
        }
        CLUSTER.run("undo", "status", "--wait");
        return false;
    }

    private static void checkRefusal(String expectedText, String... arguments) throws IOException {
        CommandResult result = CLUSTER.execute(arguments);
        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.stderr()).contains(expectedText);
    }

    private static JsonNode traceMessage(String... options) throws IOException {
        String[] arguments =
                Stream.concat(Stream.of("message", "trace"), Stream.of(options)).toArray(String[]::new);
        JsonNode traces = CLUSTER.run(arguments).required("messages");
        assertThat(traces).hasSize(1);
        return traces.get(0);
    }

    private static JsonNode findOperation(String operationId) throws IOException {
        return findRow(CLUSTER.run("operation", "list").required("operations"), "operation_id", operationId);
    }

    private static JsonNode findRow(JsonNode rows, String field, String value) {
        return rows.valueStream()
                .filter(row -> row.required(field).asText().equals(value))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No row has " + field + " " + value + ": " + rows));
    }

    private static List<String> describeTimeline(JsonNode folders) {
        return folders.valueStream()
                .flatMap(folder -> folder.findValuesAsText("subject").stream()
                        .map(subject -> folder.required("name").asText() + " " + subject))
                .toList();
    }

    private static List<String> listTexts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static String getState(JsonNode status) {
        return status.required("state").asText();
    }
}
