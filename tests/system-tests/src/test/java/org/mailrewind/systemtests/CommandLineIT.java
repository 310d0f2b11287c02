package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import jakarta.mail.AuthenticationFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;

/** The commands, JSON fields and exit statuses that operators' scripts rely on, typed into a shell. */
class CommandLineIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "3");

    private static final Path CLUSTER_DIRECTORY = CLUSTER.getCommandLine().getCluster();
    private static final ObjectReader JSON = new ObjectMapper().reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final List<String> UNDO_FIELDS = List.of(
            "id",
            "state",
            "verbs_replayed",
            "mailboxes_done",
            "mailboxes_total",
            "mailboxes_changed",
            "compensations",
            "blocked_shards");

    @TempDir
    static Path workingDirectory;

    @BeforeAll
    static void checkNewClusterAndWriteFiles() throws IOException {
        JsonNode status = runJson("mailrewind undo status --json");
        assertThat(status.required("id").isNull()).isTrue();
        assertThat(status.required("state").isNull()).isTrue();

        Files.writeString(workingDirectory.resolve("keep.sieve"), "keep;");
        Files.writeString(workingDirectory.resolve("invalid.sieve"), "keep;\nredirect \"a@example.org\";");
        Files.writeString(workingDirectory.resolve("faulty.sieve"), """
                require "fileinto";
                if header :contains "subject" "invoice" { fileinto "Junk"; }
                if header :contains "subject" "ticket" { discard; }
                """);
    }

    @Test
    void clusterComesFromTheOptionThenTheVariableThenTheWorkingDirectory() throws IOException {
        for (String script : List.of(
                "c=$MAILREWIND_CLUSTER; MAILREWIND_CLUSTER=missing mailrewind --json --cluster $c cluster status",
                "c=$MAILREWIND_CLUSTER; MAILREWIND_CLUSTER=missing mailrewind cluster --json status --cluster $c",
                "mailrewind cluster status --cluster $MAILREWIND_CLUSTER/client.yaml --json",
                "mkdir local; cd local; ln -s $MAILREWIND_CLUSTER .mailrewind; unset MAILREWIND_CLUSTER;"
                        + " mailrewind cluster status --json")) {
            JsonNode status = runJson(script);
            assertThat(status.required("healthy").isBoolean()).isTrue();
            assertThat(status.required("nodes")).hasSize(5).allSatisfy(CommandLineIT::checkNodeFields);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | undo rewind                                       | --to
            2 | mailbox purge --folder Trash --older-than soon    | soon
            1 | --cluster missing undo status                     | cluster up
            1 | server --config missing.yaml                      | missing.yaml
            1 | cluster start-node storage9                       | storage9
            1 | mailbox create --passwd-file missing              | missing
            1 | mailbox delete nobody@example.com                 | nobody@example.com
            1 | mailbox history nobody@example.com                | nobody@example.com
            1 | filter set invalid.sieve                          | line 2, column 1
            1 | undo rewind --to snapshot:missing                 | missing
            """)
    void failureHasAnExitStatusAndNamesItsCause(int exitStatus, String arguments, String cause) throws IOException {
        CommandResult result = runShell("mailrewind --json " + arguments);

        assertThat(result.exitStatus()).as(result.stderr()).isEqualTo(exitStatus);
        assertThat(result.stderr()).contains(cause).doesNotContain("Exception");
        assertThat(JSON.readTree(result.stdout()).required("error").asText()).contains(cause);
    }

    @Test
    void incidentIsCountedTestedAndUndoneStepByStep() throws Exception {
        String address = CLUSTER.createMailbox();
        String version = runJson("mailrewind filter set faulty.sieve --json")
                .required("version")
                .asText();
        for (String subject : List.of("invoice 1", "invoice 2", "invoice 3", "ticket 1", "ticket 2", "lunch")) {
            CLUSTER.deliver(address, subject);
        }

        assertThat(runText("mailrewind filter list").lines().filter(line -> line.startsWith(version + " ")))
                .singleElement()
                .asString()
                .contains("Junk 3", "(discard) 2", "INBOX 1");
        JsonNode test = runJson("mailrewind --json filter test keep.sieve --since filter:" + version);
        assertThat(test.required("deliveries").asInt()).isEqualTo(6);
        assertThat(test.required("changed").asInt()).isEqualTo(5);
        assertThat(listRows(test.required("verdict_changes"), "old_folder", "new_folder", "count"))
                .containsExactlyInAnyOrder("Junk INBOX 3", "null INBOX 2", "INBOX INBOX 1");
        assertThat(runJson("mailrewind --json mailbox history " + address)
                        .required("verbs")
                        .findValuesAsText("verb"))
                .filteredOn("Deliver"::equals)
                .hasSize(6);

        checkUndoState("mailrewind --json undo rewind --to filter:" + version, "rewound");
        checkUndoState("mailrewind undo --json replay", "replayed");
        checkUndoState("mailrewind undo repair --json --filter keep.sieve", "rewound");
        checkUndoState("mailrewind undo replay --json", "replayed");
        checkUndoState("mailrewind undo status --wait --json", "replayed");
        assertThat(listRows(
                        runJson("mailrewind undo report --json").required("totals"),
                        "from_folder",
                        "to_folder",
                        "reason",
                        "count"))
                .containsExactlyInAnyOrder("Junk INBOX filter 3", "null INBOX filter 2");
        assertThat(runJson("mailrewind undo report --json --mailbox " + address).required("changes"))
                .hasSize(5);
        checkUndoState("mailrewind undo commit --json", "committed");

        assertThat(listSubjects(address)).hasSize(6);
        assertThat(runShell("mailrewind undo abort").exitStatus()).isEqualTo(1);
    }

    @Test
    void purgeAndDeletionAreCancelledOnlyAfterConfirmation() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "purged");
        assertThat(runJson("mailrewind snapshot create intact --json")
                        .required("name")
                        .asText())
                .isEqualTo("intact");
        String undo = "mailrewind undo run --json --to snapshot:intact";
        for (String operation :
                List.of("purge --folder INBOX --older-than 0s --mailbox " + address, "delete " + address)) {
            undo += " --cancel-operation "
                    + runJson("mailrewind --json mailbox " + operation)
                            .required("operation_id")
                            .asText();
        }

        CommandResult declined = runShell("echo n | " + undo);
        assertThat(declined.exitStatus()).isEqualTo(1);
        assertThat(declined.stderr()).contains("[y/N]");
        assertThat(JSON.readTree(declined.stdout()).required("state").asText()).isEqualTo("aborted");
        checkUndoState("mailrewind undo rewind --to snapshot:intact --json", "rewound");
        checkUndoState("mailrewind undo abort --json", "aborted");
        assertThatThrownBy(() -> CLUSTER.login(address)).isInstanceOf(AuthenticationFailedException.class);

        checkUndoState("echo y | " + undo, "committed");
        assertThat(listSubjects(address)).containsExactly("purged");
    }

    @Test
    void passwdFileFromAWindowsEditorCreatesItsMailboxesOnce() throws Exception {
        Files.writeString(
                workingDirectory.resolve("users"),
                "\uFEFF# staff\r\nAnn@Example.com:{PLAIN}%1$s\r\n\r\nbob@example.com:{plain}%1$s\r\n"
                        .formatted(TestCluster.PASSWORD));

        for (int expectedCount : List.of(2, 0)) {
            assertThat(runJson("mailrewind mailbox create --passwd-file users --json")
                            .required("created")
                            .asInt())
                    .isEqualTo(expectedCount);
        }
        assertThat(listSubjects("ann@example.com")).isEmpty();
        assertThat(listSubjects("BOB@example.com")).isEmpty();
    }

    private static void checkNodeFields(JsonNode node) {
        assertThat(node.required("state").asText()).isEqualTo("up");
        assertThat(ProcessHandle.of(node.required("pid").asLong())).isPresent();
        assertThat(Path.of(node.required("data_directory").asText())).isDirectory();
        assertThat(node.required("name").asText())
                .startsWith(node.required("role").asText());
        if (node.required("role").asText().equals("frontend")) {
            for (String field : List.of("imap_port", "smtp_port", "lmtp_port")) {
                assertThat(node.required(field).asInt()).isBetween(CLUSTER.getBasePort(), CLUSTER.getBasePort() + 199);
            }
        }
    }

    private static void checkUndoState(String script, String expectedState) throws IOException {
        JsonNode status = runJson(script);
        assertThat(status.fieldNames()).toIterable().containsAll(UNDO_FIELDS);
        assertThat(status.required("state").asText()).as(script).isEqualTo(expectedState);
    }

    private static List<String> listRows(JsonNode rows, String... fields) {
        return rows.valueStream()
                .map(row -> String.join(
                        " ",
                        List.of(fields).stream()
                                .map(field -> row.required(field).asText())
                                .toList()))
                .toList();
    }

    private static List<String> listSubjects(String address) throws Exception {
        try (MailClient client = CLUSTER.login(address)) {
            return client.listSubjects("INBOX");
        }
    }

    /** Requires that standard output is one JSON object and nothing else. */
    private static JsonNode runJson(String script) throws IOException {
        JsonNode output = JSON.readTree(runText(script));
        assertThat(output.isObject()).as(script).isTrue();
        return output;
    }

    private static String runText(String script) throws IOException {
        CommandResult result = runShell(script);
        assertThat(result.exitStatus()).as("%s: %s", script, result.stderr()).isZero();
        return result.stdout();
    }

    /** Runs {@code script} with the launcher on the PATH and the cluster in {@code MAILREWIND_CLUSTER}. */
    private static CommandResult runShell(String script) throws IOException {
        ProcessBuilder builder = CommandLineClient.buildLauncherProcess(List.of());
        Path launcher = Path.of(builder.command().getFirst());
        builder.environment().merge("PATH", launcher.getParent().toString(), (path, bin) -> bin + ":" + path);
        builder.environment().put("MAILREWIND_CLUSTER", CLUSTER_DIRECTORY.toString());
        builder.command("sh", "-c", script).directory(workingDirectory.toFile());
        return CommandLineClient.capture(builder, TestCluster.TIMEOUT);
    }
}
