package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.output.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster drives an undo. These commands only start a phase and watch it, so killing them changes nothing. */
@Command(name = "undo", description = "Rewind the store, repair the fault and replay what happened since.")
final class UndoCommands extends BaseCommand {
    private static final int POLL_WAIT_MS = 250;
    private static final String ID_DESCRIPTION =
            "An undo from `undo list`. Default: the only open one, or the latest if none is open.";
    private static final String UNABORTED_ID_DESCRIPTION =
            "An undo from `undo list`. Default: the only open one, or the latest committed one if none is open.";
    private static final String SKIP_DESCRIPTION = "Leave this failed mailbox on its old timeline. Repeatable.";

    private static final String UNAVAILABLE_DESCRIPTION =
            "Continue without stopped shards, which are repaired when they return. A commit then lists them and exits with 1.";

    static final class PhaseOptions {
        @Option(names = "--skip", paramLabel = "ADDRESS", description = SKIP_DESCRIPTION)
        List<String> skipped = new ArrayList<>();

        @Option(names = "--allow-unavailable", description = UNAVAILABLE_DESCRIPTION)
        boolean allowsUnavailable;

        ObjectNode toJson() {
            ObjectNode body = Json.createObject();
            // A node of an earlier release refuses unknown fields.
            if (allowsUnavailable) {
                body.put("allow_unavailable", true);
            }
            return skipped.isEmpty() ? body : body.set("skip", Json.createArray(skipped));
        }
    }

    static final class RewindOptions {
        @Option(
                names = "--to",
                required = true,
                paramLabel = "POINT",
                description =
                        "An RFC 3339 time, a duration ago (6h), snapshot:NAME, or filter:VERSION (just before its activation).")
        String point = "";

        @Option(
                names = "--mailbox",
                paramLabel = "ADDRESS",
                description = "Limit the undo to this mailbox. Repeatable.")
        List<String> mailboxes = new ArrayList<>();

        @Option(names = "--domain", paramLabel = "DOMAIN", description = "Limit the undo to this domain. Repeatable.")
        List<String> domains = new ArrayList<>();

        @Option(names = "--allow-unavailable", description = UNAVAILABLE_DESCRIPTION)
        boolean allowsUnavailable;

        ObjectNode toJson() {
            ObjectNode body = Json.createObject().put("to", point);
            if (allowsUnavailable) {
                body.put("allow_unavailable", true);
            }
            body.set("mailboxes", Json.createArray(mailboxes));
            body.set("domains", Json.createArray(domains));
            return body;
        }
    }

    static final class RepairOptions {
        @Option(
                names = "--filter",
                paramLabel = "FILE",
                description =
                        "The Sieve script that should have run. It becomes the active filter at commit, unless its range ends earlier, the undo has a scope, or a later filter has been set.")
        @Nullable
        Path filterFile;

        @Option(
                names = "--user-filter",
                paramLabel = "FILE",
                description =
                        "The user's own Sieve script that should have run. Needs exactly one --mailbox. Without --until, the commit adds it to the user's scripts and activates it.")
        @Nullable
        Path userFilterFile;

        @Option(
                names = "--override-later-filters",
                description =
                        "Use --filter up to now, although that script was set after the rewind point and has since been replaced.")
        boolean overrideLaterFilters;

        @Option(
                names = "--rescan",
                description =
                        "Ask the spam scanner again, and let the filter see its new header fields in place of the old ones.")
        boolean rescan;

        @Option(
                names = "--rescan-if",
                paramLabel = "TEST",
                description = "Rescan only the deliveries whose stored email passes this Sieve test. Implies --rescan.")
        @Nullable
        String rescanCondition;

        @Option(
                names = "--rescore",
                description =
                        "Like --rescan, but score the recorded symbols instead of the emails. For a wrong weight, threshold or composite.")
        boolean rescore;

        @Option(
                names = "--since",
                paramLabel = "POINT",
                description =
                        "Where --filter, --user-filter, --rescan and --cancel-client begin. Default: the rewind point.")
        @Nullable
        String since;

        @Option(
                names = "--until",
                paramLabel = "POINT",
                description =
                        "Where --filter, --user-filter, --rescan and --cancel-client end. A verb at exactly that time is included.")
        @Nullable
        String until;

        @Option(
                names = "--cancel-operation",
                paramLabel = "ID",
                description = "Cancel a purge, a mailbox deletion, a restore or an import. Repeatable.")
        List<String> operationIds = new ArrayList<>();

        @Option(
                names = "--cancel-client",
                paramLabel = "IP",
                description =
                        "Cancel the IMAP writes from this address, or from a network such as 192.0.2.0/24. Repeatable.")
        List<String> clientAddresses = new ArrayList<>();

        @Option(
                names = "--revert-undo",
                paramLabel = "ID",
                description =
                        "Drop the repair of an earlier undo. If its filter is still active, the previous one returns at commit. Repeatable.")
        List<String> undoIds = new ArrayList<>();

        @Option(
                names = "--notice-sender",
                paramLabel = "SENDER",
                description = "The From field of this undo's notices.")
        @Nullable
        String noticeSender;

        @Option(
                names = "--notice-subject",
                paramLabel = "SUBJECT",
                description = "The Subject field of this undo's notices.")
        @Nullable
        String noticeSubject;

        @Option(
                names = "--notice-text",
                paramLabel = "FILE",
                description = "The text of this undo's notices; see `notice preview`.")
        @Nullable
        Path noticeTextFile;

        ObjectNode toJson() throws IOException {
            ObjectNode body = Json.createObject()
                    .put("filter", filterFile == null ? null : readTextFile(filterFile))
                    .put("user_filter", userFilterFile == null ? null : readTextFile(userFilterFile))
                    .put("override_later_filters", overrideLaterFilters ? true : null)
                    .put("rescan", rescan ? true : null)
                    .put("rescore", rescore ? true : null)
                    .put("rescan_if", rescanCondition)
                    .put("since", since)
                    .put("until", until);
            body.set("cancel_operations", Json.createArray(operationIds));
            body.set("cancel_clients", Json.createArray(clientAddresses));
            body.set("revert_undos", Json.createArray(undoIds));
            if (noticeSender != null || noticeSubject != null || noticeTextFile != null) {
                body.set("notice", NoticeCommands.createWording(noticeSender, noticeSubject, noticeTextFile));
            }
            return body;
        }
    }

    @Command(
            name = "run",
            description =
                    "Rewind, repair, replay and commit. Without --yes, show the report and ask before the commit.")
    int runUndo(
            @Mixin RewindOptions rewind,
            @Mixin RepairOptions repair,
            @Option(
                            names = {"-y", "--yes"},
                            description = "Commit without asking.")
                    boolean confirmed)
            throws IOException, InterruptedException {
        ObjectNode body = rewind.toJson().put("commit", confirmed);
        body.setAll(repair.toJson());
        getClient().waitForUpgrade("undo");
        JsonNode openedUndo = getClient().post(Resource.of("undo", "run"), body);
        JsonNode undo = watchUndo(openedUndo, true);
        if (!confirmed && undo.path("state").asText().equals("replayed")) {
            String id = undo.path("id").asText();
            JsonNode report = getClient().get(Resource.of("undo", "report").with("id", id));
            String action = confirmCommit(report, "these changes") ? "commit" : "abort";
            ObjectNode answer = Json.createObject();
            if (action.equals("commit")) {
                answer.set("repair_revision", openedUndo.path("repair_revision"));
                addReviewedFilterVersion(answer, report);
            }
            undo = watchUndo(getClient().post(Resource.of("undo", action).with("id", id), answer), true);
        }
        return printCommitOutcome(undo, "committed");
    }

    @Command(name = "rewind", description = "Open an undo at a rewind point. Clients see no change.")
    int rewindStore(@Mixin RewindOptions rewind) throws IOException, InterruptedException {
        getClient().waitForUpgrade("undo");
        return printOutcome(
                watchUndo(getClient().post(Resource.of("undo", "rewind"), rewind.toJson()), false), "rewound");
    }

    @Command(name = "repair", description = "Set or replace the repair. A replayed undo returns to rewound.")
    int setRepair(
            @Mixin RepairOptions repair,
            @Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        ObjectNode body = repair.toJson();
        JsonNode undo = watchUndo(getClient().post(Resource.of("undo", "repair").with("id", id), body), false);
        printResult(undo, UndoText::formatStatus);
        if (!undo.hasNonNull("error")) {
            return ExitCode.OK;
        }
        getErrorOutput().println("mailrewind: the repair was not accepted: " + formatValue(undo.path("error")));
        return ExitCode.SOFTWARE;
    }

    @Command(name = "replay", description = "Build the new timeline. Clients see no change.")
    int replayVerbs(
            @Mixin PhaseOptions phase,
            @Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        return printOutcome(runPhase("replay", id, phase.toJson()), "replayed", "committing", "committed");
    }

    @Command(name = "report", description = "Show what the cutover will change, or changed.")
    void showReport(
            @Option(names = "--mailbox", paramLabel = "ADDRESS", description = "List the changes of one mailbox.")
                    @Nullable
                    String mailbox,
            @Option(
                            names = "--unchanged",
                            description =
                                    "List the emails of all mailboxes whose changed verdict causes no change, or that were not rescanned.")
                    boolean unchanged,
            @Option(
                            names = "--reason",
                            paramLabel = "REASON",
                            description = "With --unchanged, list only this reason, such as `flagged`.")
                    @Nullable
                    String reason,
            @Option(names = "--id", paramLabel = "ID", description = UNABORTED_ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        if (unchanged && mailbox != null) {
            throw createUsageError("--unchanged cannot be combined with --mailbox, whose report includes those emails");
        }
        if (!unchanged && reason != null) {
            throw createUsageError("--reason requires --unchanged");
        }
        if (unchanged) {
            Resource listing = Resource.of("undo", "unchanged").with("id", id).with("reason", reason);
            printPages(
                    listing,
                    "unchanged",
                    "mailbox",
                    "email_id",
                    "reason",
                    "old_folder",
                    "new_folder",
                    "folders",
                    "detail",
                    "subject");
            return;
        }
        printResult(
                getClient().get(Resource.of("undo", "report").with("id", id).with("mailbox", mailbox)),
                mailbox == null ? UndoText::formatReport : UndoText::formatMailboxReport);
    }

    @Command(name = "inspect", description = "Show a mailbox at the rewind point, live, and on the new timeline.")
    void inspectMailbox(
            @Option(names = "--mailbox", required = true, paramLabel = "ADDRESS", description = "The mailbox.")
                    String mailbox,
            @Option(names = "--id", paramLabel = "ID", description = UNABORTED_ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("undo", "inspect").with("id", id).with("mailbox", mailbox)),
                UndoText::formatInspection);
    }

    @Command(
            name = "commit",
            description =
                    "Cut every remaining mailbox over to the new timeline, or only a stage. This cannot be aborted.")
    int commitUndo(
            @Mixin StageOptions stage,
            @Mixin PhaseOptions phase,
            @Option(
                            names = "--revision",
                            paramLabel = "NUMBER",
                            description =
                                    "Commit only this repair revision, as `undo report` shows it. Without it, a terminal shows the report and asks. Required unless you set the repair from this machine and, if it replaced another, in this login session.")
                    @Nullable
                    Long revision,
            @Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        getClient().waitForUpgrade("commit");
        ObjectNode body = phase.toJson().put("repair_revision", revision);
        if (stage.isPresent()) {
            body.set("stage", stage.toJson());
        }
        String targetId = id;
        // Operators who share a token and a machine look alike to the cluster, so each confirms what is committed.
        if (revision == null
                && Prompts.isInteractive()
                && awaitsCommit(getClient().get(Resource.of("undo").with("id", id)))) {
            JsonNode report = getClient().get(Resource.of("undo", "report").with("id", id));
            targetId = report.path("undo_id").asText();
            if (!confirmCommit(
                    report,
                    stage.isPresent()
                            ? "these changes for " + StageOptions.formatStage(stage.toJson())
                            : report.path("stages").isEmpty()
                                    ? "these changes"
                                    : "these changes for all remaining mailboxes")) {
                throw new IOException("nothing was committed, and the undo is still open");
            }
            body.set("repair_revision", report.path("repair_revision"));
            addReviewedFilterVersion(body, report);
        }
        return printCommitOutcome(runPhase("commit", targetId, body), stage.isPresent() ? "staged" : "committed");
    }

    private static boolean awaitsCommit(JsonNode undo) {
        return undo.path("state").asText().equals("replayed")
                || undo.path("awaits_rest").asBoolean();
    }

    /** A filter change alters the outcome that {@code report} shows, but not the repair revision. */
    private static void addReviewedFilterVersion(ObjectNode body, JsonNode report) {
        JsonNode version = report.at("/filter_after_commit/active_version");
        if (version.isNumber()) {
            body.set("active_filter_version", version);
        }
    }

    private boolean confirmCommit(JsonNode report, String subject) throws IOException {
        getErrorOutput().print(UndoText.formatReport(report));
        getErrorOutput().append("\nCommit " + subject + "? [y/N] ").flush();
        boolean isConfirmed = Prompts.readConfirmation();
        getErrorOutput().println();
        return isConfirmed;
    }

    @Command(
            name = "abort",
            description =
                    "Discard an undo whose commit has not started. After a stage, leave the other mailboxes unchanged.")
    int abortUndo(@Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        JsonNode undo = runPhase("abort", id, Json.createObject());
        return printOutcome(undo, undo.path("stages").isEmpty() ? "aborted" : "committed");
    }

    @Command(name = "pause", description = "Stop the replay or the cutover between two mailboxes.")
    void pauseUndo(@Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        printResult(
                getClient().post(Resource.of("undo", "pause").with("id", id), Json.createObject()),
                UndoText::formatStatus);
    }

    @Command(name = "resume", description = "Continue a paused undo.")
    void resumeUndo(@Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        printResult(
                getClient().post(Resource.of("undo", "resume").with("id", id), Json.createObject()),
                UndoText::formatStatus);
    }

    @Command(
            name = "release",
            description = "Let the history of a skipped mailbox expire. Until then it is kept for a later undo.")
    void releaseHistory(
            @Option(names = "--mailbox", paramLabel = "ADDRESS", required = true, description = "The skipped mailbox.")
                    String address)
            throws IOException, InterruptedException {
        printResult(
                getClient()
                        .post(
                                Resource.of("undo", "release"),
                                Json.createObject().put("mailbox", address)),
                result -> formatFields(result, "mailbox", "released_undos"));
    }

    @Command(name = "verify", description = "Replay a committed undo again, and fail if any mailbox differs.")
    int verifyUndo(
            @Option(names = "--id", paramLabel = "ID", description = UNABORTED_ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        JsonNode undo =
                watchUndo(getClient().post(Resource.of("undo", "verify").with("id", id), Json.createObject()), true);
        printResult(undo, UndoText::formatStatus);
        if (undo.path("verification").path("state").asText().equals("passed")) {
            return ExitCode.OK;
        }
        getErrorOutput().println("mailrewind: " + describeUnpassedVerification(undo));
        return ExitCode.SOFTWARE;
    }

    private static String describeUnpassedVerification(JsonNode undo) {
        if (!undo.hasNonNull("verification")) {
            return "a new undo interrupted the verification. Repeat it with --id when that undo has ended.";
        }
        if (undo.path("verification").path("mailboxes_different").asLong() == 0) {
            return "the verification found no difference, but is incomplete"
                    + (undo.hasNonNull("error") ? ": " + formatValue(undo.path("error")) : ".");
        }
        return "the verification failed. Examine a mailbox with `undo inspect --mailbox ADDRESS`.";
    }

    @Command(name = "status", description = "Show the state and progress of an undo.")
    void showStatus(
            @Option(names = "--wait", description = "Return when no phase is running.") boolean wait,
            @Option(names = "--id", paramLabel = "ID", description = ID_DESCRIPTION) @Nullable String id)
            throws IOException, InterruptedException {
        JsonNode undo = getClient().get(Resource.of("undo").with("id", id));
        if (id == null && undo.path("open_undos").size() > 1) {
            throw new IOException(
                    "several undos are open (" + formatValue(undo.path("open_undos")) + "); select one with `--id`");
        }
        printResult(wait ? watchUndo(undo, false) : undo, UndoText::formatStatus);
    }

    @Command(name = "list", description = "List every undo, oldest first.")
    void listUndos() throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("undos")),
                result -> formatTable(
                        result.path("undos"),
                        "id",
                        "state",
                        "started_at",
                        "actor",
                        "to",
                        "verbs_replayed",
                        "mailboxes_changed",
                        "compensations",
                        "reverted_by"));
    }

    private JsonNode runPhase(String action, @Nullable String id, ObjectNode body)
            throws IOException, InterruptedException {
        return watchUndo(getClient().post(Resource.of("undo", action).with("id", id), body), true);
    }

    /** Polls {@code initial}'s undo until no phase runs. With {@code throughPause}, a paused phase counts as running. */
    private JsonNode watchUndo(JsonNode initial, boolean throughPause) throws IOException, InterruptedException {
        Resource resource =
                Resource.of("undo").with("id", initial.path("id").asText()).with("wait_ms", POLL_WAIT_MS);
        JsonNode undo = initial;
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            while (undo.path("running").asBoolean() || UndoText.isVerifying(undo) || (throughPause && isPaused(undo))) {
                if (throughPause && awaitsOnlyUnavailableShards(undo)) {
                    break;
                }
                UndoText.showProgress(progress, undo);
                if (!undo.path("running").asBoolean()) {
                    Thread.sleep(POLL_WAIT_MS);
                }
                undo = getClient().get(resource);
            }
        }
        return undo;
    }

    private static boolean awaitsOnlyUnavailableShards(JsonNode undo) {
        return undo.path("state").asText().equals("committing")
                && !undo.path("unavailable_shards").isEmpty()
                && undo.path("shards_done").asInt()
                                + undo.path("blocked_shards").size()
                        >= undo.path("shards_total").asInt();
    }

    private static boolean isPaused(JsonNode undo) {
        return undo.path("paused").asBoolean() && !undo.path("state").asText().matches("committed|aborted");
    }

    /** A commit ends with an {@code error} if it has omitted a shard. A later verification replaces that with its own. */
    private int printCommitOutcome(JsonNode undo, String expectedState) {
        int exitCode = printOutcome(undo, expectedState);
        if (exitCode != ExitCode.OK || undo.hasNonNull("verification")) {
            return exitCode;
        }
        int oversizedCount = undo.path("oversized_mailboxes").size();
        if (oversizedCount > 0) {
            getErrorOutput()
                    .println(
                            "mailrewind: the undo is " + expectedState
                                    + ", except for the mailboxes that are too large (" + oversizedCount
                                    + "). Give the storage nodes a larger heap or choose a later rewind point,"
                                    + " then repeat the undo with --mailbox ADDRESS for each. Their history is kept until then.");
        }
        if (!undo.hasNonNull("error") && undo.path("shortened_mailboxes").isEmpty()) {
            return oversizedCount > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
        }
        getErrorOutput()
                .println("mailrewind: undo " + undo.path("id").asText() + " is " + expectedState + ", but "
                        + (undo.hasNonNull("error")
                                ? formatValue(undo.path("error"))
                                : "the listed mailboxes are repaired only from a later point"));
        return ExitCode.SOFTWARE;
    }

    private int printOutcome(JsonNode undo, String... expectedStates) {
        printResult(undo, UndoText::formatStatus);
        String state = undo.path("state").asText();
        if (List.of(expectedStates).contains(state)) {
            return ExitCode.OK;
        }
        if (awaitsOnlyUnavailableShards(undo)) {
            getErrorOutput()
                    .println("mailrewind: undo " + undo.path("id").asText()
                            + " is unfinished, because these shards are unavailable: "
                            + formatValue(undo.path("unavailable_shards"))
                            + ". They are repaired when they return; see `cluster status`.");
            return ExitCode.SOFTWARE;
        }
        getErrorOutput()
                .println("mailrewind: undo " + undo.path("id").asText() + " is " + state + ", not " + expectedStates[0]
                        + (undo.hasNonNull("error") ? ": " + formatValue(undo.path("error")) : "."));
        return ExitCode.SOFTWARE;
    }
}
