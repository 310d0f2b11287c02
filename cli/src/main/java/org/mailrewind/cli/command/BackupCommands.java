package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeText;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatList;
import static org.mailrewind.cli.output.Text.formatSection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.migration.MaildirExporter;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.coordinator.state.Operations;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Check and restore the cluster's continuous backup.")
final class BackupCommands extends BaseCommand {
    private static final String FROM_DESCRIPTION =
            "The id of a backup. Default: this cluster's own or, on empty nodes, the only one at backup.url.";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration DEFAULT_MAX_WAIT = Duration.ofMinutes(10);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    @Command(name = "status", description = "Show the range of instants that can be restored, and its gaps.")
    void showStatus(@Option(names = "--from", paramLabel = "ID", description = FROM_DESCRIPTION) @Nullable String from)
            throws IOException, InterruptedException {
        printResult(getClient().get(Resource.of("backup").with("from", from)), BackupCommands::formatStatus);
    }

    private static String formatStatus(JsonNode status) {
        return formatFields(status, "id", "start", "end", "lag_seconds")
                + (status.hasNonNull("end") ? "" : "\nNothing can be restored yet.")
                + formatSection("Gaps", status.path("gaps"), "start", "end");
    }

    @Command(
            name = "init",
            description =
                    "Continue the backup in a new or emptied store at backup.url. The first store does not need this.")
    void initializeStore() throws IOException, InterruptedException {
        getClient().waitForUpgrade("backup init");
        printResult(
                getClient().post(Resource.of("backup", "init"), Json.createObject()),
                "The backup now goes to this store; `backup create` waits for its first upload.");
    }

    @Command(name = "create", description = "Wait until everything that has been acknowledged so far is in the backup.")
    void waitForBackup(
            @Option(
                            names = "--max-wait",
                            paramLabel = "DURATION",
                            description = "Fail after this time. Default: 10m, or until the log has been read back.")
                    @Nullable
                    Duration maxWait)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime()
                + Objects.requireNonNullElse(maxWait, DEFAULT_MAX_WAIT).toNanos();
        ObjectNode status = getClient().get(Resource.of("backup"));
        Instant requiredEnd = getLatestLeaderTime(status);
        String jobId = UUID.randomUUID().toString();
        boolean hasFoundDamage = false;
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            boolean hadEnd = status.hasNonNull("end");
            status = getClient().get(Resource.of("backup").with("job", jobId).with("after", requiredEnd.toString()));
            // The clocks may have been set back. An end from before that is hidden until they reach it again.
            requiredEnd = hadEnd
                    ? Collections.min(List.of(requiredEnd, getLatestLeaderTime(status)))
                    : getLatestLeaderTime(status);
            boolean isOverdue = System.nanoTime() - deadlineNanos >= 0;
            // The state is empty for a node of release 0.4.0, which does not read the log.
            String logState = status.path("log_verification").path("state").asText();
            boolean isReading = logState.equals("running");
            if (logState.equals("damaged") || logState.equals("timed_out")) {
                hasFoundDamage |= logState.equals("damaged");
                jobId = UUID.randomUUID().toString();
            } else if (!isReading && isComplete(status, requiredEnd)) {
                // The range can have grown since its log was read.
                String time = status.path("log_verification")
                        .path("time")
                        .asText(status.path("end").asText());
                printResult(
                        status.put("time", time), result -> formatStatus(result) + "\nConfirmed as of " + time + ".");
                return;
            }
            // The reading is finite, and a large cluster's can exceed DEFAULT_MAX_WAIT.
            if (isOverdue && (maxWait != null || !isReading)) {
                throw new IOException((isReading || logState.equals("timed_out")
                                ? "the backup's log has not been read back within --max-wait"
                                : "the backup has not caught up within --max-wait; see `cluster status` and `backup status`")
                        + (hasFoundDamage ? "; a log batch is missing or damaged, and `backup verify` names it" : "")
                        + formatBackupWarnings());
            }
        }
    }

    /** They have the store's own errors. */
    private String formatBackupWarnings() throws IOException, InterruptedException {
        return getClient()
                .getClusterStatus()
                .path("warnings")
                .valueStream()
                .map(JsonNode::asText)
                .filter(warning -> warning.contains(": the backup "))
                .map(warning -> "; " + warning)
                .collect(Collectors.joining());
    }

    /** The leaders' times can differ from that of the node that answered. */
    private static Instant getLatestLeaderTime(JsonNode status) {
        return Instant.parse(status.path("time").asText()).plusMillis(Commands.MAX_CLOCK_SKEW_MS);
    }

    /** An end in the future comes from a wrong clock, and does not show that the latest mail is stored. */
    private static boolean isComplete(JsonNode status, Instant requiredEnd) {
        if (!status.hasNonNull("end")) {
            return false;
        }
        Instant end = Instant.parse(status.path("end").asText());
        return end.isAfter(requiredEnd) && !end.isAfter(getLatestLeaderTime(status));
    }

    @Command(
            name = "verify",
            description =
                    "Read the whole backup, and name each missing or damaged object. Exits with 1 if there is one.")
    int verifyBackup(@Option(names = "--from", paramLabel = "ID", description = FROM_DESCRIPTION) @Nullable String from)
            throws IOException, InterruptedException {
        ObjectNode result =
                runJob(Resource.of("backup", "verify"), Json.createObject().put("from", from));
        printResult(
                result,
                _ -> formatFields(result, "id", "objects", "size_bytes")
                        + (result.path("problems").isEmpty()
                                ? "\nThe backup is intact."
                                : result.path("problems")
                                        .valueStream()
                                        .map(problem -> "\n" + escapeText(problem.asText()))
                                        .collect(Collectors.joining())));
        return result.path("problems").isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(
            name = "restore",
            description =
                    "Create a cluster from the backup on empty nodes, in place of `cluster init`. Or write one mailbox to a Maildir.")
    int restoreBackup(
            @Option(
                            names = "--at",
                            paramLabel = "TIME",
                            description = "An RFC 3339 time or a duration ago. Default: as late as possible.")
                    @Nullable
                    String time,
            @Option(names = "--from", paramLabel = "ID", description = FROM_DESCRIPTION) @Nullable String from,
            @Option(
                            names = "--mailbox",
                            paramLabel = "ADDRESS",
                            description = "Export only this mailbox, and change nothing. Needs --maildir.")
                    @Nullable
                    String mailbox,
            @Option(names = "--maildir", paramLabel = "DIRECTORY", description = "A new directory for --mailbox.")
                    @Nullable
                    Path maildir)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject().put("from", from).put("at", time);
        if (mailbox != null && maildir != null) {
            return exportMailbox(body, mailbox, maildir);
        }
        if (mailbox != null || maildir != null) {
            throw createUsageError("--mailbox and --maildir need each other");
        }
        ObjectNode result = runJob(Resource.of("backup", "restore"), body);
        waitUntilHealthy();
        getClient()
                .get(Resource.of("operations"))
                .path("operations")
                .valueStream()
                .filter(operation -> operation.path("error").asText().equals(Operations.STOPPED_BY_RESTORE))
                .forEach(result.putArray("stopped_operations")::add);
        printResult(
                result,
                "Restored " + result.path("from").asText() + " as of "
                        + result.path("time").asText() + ", with "
                        + formatCount(result.path("storage_node_count").asInt(), "storage node") + " and "
                        + formatCount(result.path("shard_count").asInt(), "shard") + "."
                        + formatSection(
                                "Stopped operations",
                                result.path("stopped_operations"),
                                "operation_id",
                                "kind",
                                "mailbox",
                                "folder"));
        return ExitCode.OK;
    }

    private void waitUntilHealthy() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!getClient().getClusterStatus().path("healthy").asBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IOException("the backup is restored, but the cluster is not healthy; see `cluster status`");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private int exportMailbox(ObjectNode body, String mailbox, Path maildir) throws IOException, InterruptedException {
        String options = body.put("mailbox", mailbox).toString();
        boolean hasTimeOption = body.hasNonNull("at");
        // The label's lines are the options, the copy's instant and its log index.
        String previousLabel = MaildirExporter.readUnfinishedLabel(maildir);
        List<String> labelLines = previousLabel.lines().toList();
        boolean isResumed = labelLines.size() == 3 && labelLines.getFirst().equals(options);
        if (isResumed) {
            // An export deletes no file, so a later instant would be mixed with the first one.
            body.put("at", labelLines.get(1));
        } else if (Files.isDirectory(maildir)) {
            // An export updates its directory, which would take a newer one back to the backup's instant.
            try (Stream<Path> entries = Files.list(maildir)) {
                if (entries.findAny().isPresent()) {
                    throw new IOException(
                            maildir
                                    + " is not empty; --maildir must name a new or empty directory, or that of an interrupted restore with the same options");
                }
            }
        }
        ObjectNode copy = runJob(Resource.of("backup", "copies"), body);
        String id = copy.path("id").asText();
        String label = options + "\n" + copy.path("time").asText() + "\n"
                + copy.path("log_index").asLong();
        ObjectNode result;
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            // Without --at, the first copy can include log entries that follow its instant.
            if (isResumed && !hasTimeOption && !label.equals(previousLabel)) {
                throw new IOException("the interrupted restore in " + maildir + " can have changes from after "
                        + copy.path("time").asText() + "; --maildir must name a new directory");
            }
            AdminClient client = getClient().withParameter("backup_copy", id);
            if (client.get(Resource.of("mailboxes", mailbox)).path("deleted").asBoolean()) {
                throw new IOException("the mailbox " + mailbox + " was deleted before "
                        + copy.path("time").asText() + "; select an earlier time with --at");
            }
            result = new MaildirExporter(client, mailbox, progress).exportMailbox(maildir, label);
        } finally {
            getClient().delete(Resource.of("backup", "copies", id));
        }
        result.set("time", copy.get("time"));
        printResult(
                result,
                _ -> formatFields(result, "time", "folders", "exported", "existing", "scripts")
                        + formatList("Warnings", result.path("warnings"))
                        + formatSection("Not exported", result.path("failures"), "folder", "error"));
        return result.path("failures").isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** The node continues the job if this process ends, and the same command finds it again. */
    private ObjectNode runJob(Resource resource, ObjectNode body) throws IOException, InterruptedException {
        body.put("job", UUID.randomUUID().toString());
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            while (true) {
                ObjectNode status = getClient().post(resource, body);
                if (!status.remove("running").asBoolean()) {
                    return status;
                }
                long doneMib = status.path("done_bytes").asLong() >> 20;
                progress.updateCount(
                        "Reading MiB",
                        doneMib,
                        Math.max(doneMib, status.path("total_bytes").asLong() >> 20));
            }
        }
    }
}
