package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatSeconds;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.output.ProgressBar;

/** The text forms of an undo's status, progress and report. */
final class UndoText {

    private UndoText() {}

    static String formatStatus(JsonNode undo) {
        if (!undo.hasNonNull("id")) {
            return "No undo has run.";
        }
        ObjectNode view = undo.deepCopy();
        boolean isPaused = undo.path("paused").asBoolean() || RescanText.isPaused(undo.path("rescan"));
        view.put("state", undo.path("state").asText() + (isPaused ? " (paused)" : ""));
        view.set("rewind_point", undo.path("to").isMissingNode() ? null : undo.path("to"));
        view.put("elapsed", formatSeconds(undo.path("elapsed_seconds").asDouble()));
        view.put(
                "mailboxes_done",
                formatCount(undo.path("mailboxes_done").asLong()) + " of "
                        + formatCount(undo.path("mailboxes_total").asLong()));
        for (String field : List.of("verbs_replayed", "mailboxes_changed", "changes", "compensations")) {
            view.put(field, formatCount(undo.path(field).asLong()));
        }
        view.put("stages", formatStages(undo));
        view.set("verification", undo.path("verification").get("state"));
        return formatFields(
                        view,
                        "id",
                        "state",
                        "rewind_point",
                        "repair_revision",
                        "mailboxes",
                        "domains",
                        "stages",
                        "elapsed",
                        "verbs_replayed",
                        "mailboxes_done",
                        "mailboxes_changed",
                        "changes",
                        "compensations",
                        "stage_filter_version",
                        "activated_filter_version",
                        "blocked_shards",
                        "unavailable_shards",
                        "waiting_for_undo",
                        "skipped_mailboxes",
                        "verification",
                        "error")
                + RescanText.formatSummary(undo.path("rescan"))
                + formatUnrepairedMailboxes(undo)
                + formatSection("Failed mailboxes", undo.path("failed_mailboxes"), "address", "error")
                + formatSection(
                        "Verified only from a later point",
                        undo.path("verification").path("shortened_mailboxes"),
                        "address",
                        "error")
                + formatSection("Differences", undo.path("verification").path("differences"), "address", "changes")
                + describeNextStep(undo);
    }

    private static @Nullable String formatStages(JsonNode undo) {
        StringJoiner text = new StringJoiner("; ");
        undo.path("stages").forEach(stage -> text.add(StageOptions.formatStage(stage)));
        return text.length() == 0 ? null : text.toString();
    }

    private static String formatUnrepairedMailboxes(JsonNode undo) {
        return formatSection("Too large, and not repaired", undo.path("oversized_mailboxes"), "address", "error")
                + formatSection(
                        "Repaired only from a later point", undo.path("shortened_mailboxes"), "address", "error")
                + (undo.hasNonNull("omission") ? "\nLeft out: " + formatValue(undo.path("omission")) + "\n" : "")
                + (undo.hasNonNull("preview_warning") ? "\n" + formatValue(undo.path("preview_warning")) + "\n" : "");
    }

    static void showProgress(ProgressBar progress, JsonNode undo) {
        if (!undo.path("paused").asBoolean()
                && undo.path("state").asText().matches("rewound|replaying")
                && RescanText.showProgress(progress, undo.path("rescan"))) {
            return;
        }
        boolean verifying = isVerifying(undo);
        JsonNode counts = verifying ? undo.path("verification") : undo;
        long doneCount = counts.path("mailboxes_done").asLong();
        long totalCount = counts.path("mailboxes_total").asLong();
        String detail = formatCount(doneCount) + "/" + formatCount(totalCount) + " mailboxes";
        if (!verifying) {
            detail += ", " + formatCount(undo.path("verbs_per_second").asLong()) + " verbs/s";
        }
        if (undo.hasNonNull("seconds_left")) {
            detail += ", " + formatSeconds(undo.path("seconds_left").asDouble()) + " left";
        }
        if (undo.hasNonNull("waiting_for_undo")) {
            detail += ", waiting for the commit of "
                    + undo.path("waiting_for_undo").asText();
        }
        if (!undo.path("blocked_shards").isEmpty()) {
            detail += ", waiting for " + formatCount(undo.path("blocked_shards").size(), "shard");
        }
        String phase =
                undo.path("paused").asBoolean() ? "paused" : undo.path("state").asText();
        progress.update(verifying ? "verifying" : phase, (double) doneCount / Math.max(1, totalCount), detail);
    }

    static boolean isVerifying(JsonNode undo) {
        return undo.path("verification").path("state").asText().equals("running");
    }

    static String formatReport(JsonNode report) {
        return formatFields(
                        report,
                        "undo_id",
                        "repair_revision",
                        "state",
                        "complete",
                        "unavailable_shards",
                        "verbs_replayed",
                        "mailboxes_changed",
                        "changes_total",
                        "folder_changes",
                        "script_changes",
                        "late_forwards",
                        "withdrawn_mail",
                        "already_sent_mail",
                        "compensations",
                        "skipped_mailboxes")
                + (report.path("stages").isEmpty()
                        ? ""
                        : "\nCut over: " + formatValue(TextNode.valueOf(formatStages(report))) + ".\n")
                + RescanText.formatSummary(report.path("rescan"))
                + formatUnrepairedMailboxes(report)
                + formatSection(
                        "Changes",
                        report.path("totals"),
                        "change",
                        "from_folder",
                        "to_folder",
                        "reason",
                        "count",
                        "compensations")
                + formatVerdictChanges(report)
                + formatSection(
                        "Changed verdicts that cause no change (`undo report --unchanged` lists them)",
                        report.path("unchanged_totals"),
                        "reason",
                        "old_folder",
                        "new_folder",
                        "count")
                + formatSection(
                        "Most changed mailboxes", report.path("most_changed"), "address", "changes", "compensations")
                + (report.hasNonNull("filter_after_commit")
                        ? "\n" + report.at("/filter_after_commit/summary").asText() + "\n"
                        : "");
    }

    static String formatMailboxReport(JsonNode report) {
        String unchanged = formatSection(
                "Unchanged emails",
                report.path("unchanged"),
                "email_id",
                "reason",
                "old_folder",
                "new_folder",
                "folders",
                "detail",
                "subject");
        if (report.path("skipped").asBoolean()) {
            return "Undo " + formatValue(report.path("undo_id"))
                    + " skips this mailbox, so its mail is not repaired.\n";
        }
        if (Stream.of("changes", "folders", "scripts", "outgoing")
                .map(report::path)
                .allMatch(JsonNode::isEmpty)) {
            return "Undo " + formatValue(report.path("undo_id")) + " changes nothing in this mailbox.\n" + unchanged;
        }
        return formatFields(report, "undo_id")
                + formatSection(
                        "Changes",
                        report.path("changes"),
                        "email_id",
                        "change",
                        "reason",
                        "from_folder",
                        "to_folder",
                        "from_flags",
                        "to_flags",
                        "compensation",
                        "subject")
                + formatSection("Folders", report.path("folders"), "name", "change")
                + formatSection("Scripts", report.path("scripts"), "name", "change")
                + formatSection(
                        "Outgoing mail", report.path("outgoing"), "email_id", "kind", "recipient", "outcome", "subject")
                + unchanged;
    }

    static String formatInspection(JsonNode inspection) {
        return formatTimeline("At the rewind point", inspection.path("snapshot"))
                + formatTimeline("Live", inspection.path("live"))
                + formatTimeline("On the new timeline", inspection.path("repaired"))
                + formatMailboxReport(inspection);
    }

    static String formatVerdictChanges(JsonNode result) {
        ArrayNode rows = Json.createArray(List.of());
        for (JsonNode change : result.path("verdict_changes")) {
            rows.addObject()
                    .put("old_verdict", change.path("old_folder").asText("(discard)"))
                    .put("new_verdict", change.path("new_folder").asText("(discard)"))
                    .put("count", change.path("count").asLong());
        }
        return formatSection("Verdicts", rows, "old_verdict", "new_verdict", "count");
    }

    private static String formatTimeline(String title, JsonNode folders) {
        StringBuilder text = new StringBuilder(title + "\n");
        for (JsonNode folder : folders) {
            text.append("  " + formatValue(folder.path("name")) + " ("
                    + formatCount(folder.path("message_count").asLong(), "message") + ")\n");
            if (!folder.path("messages").isEmpty()) {
                text.append(formatTable(folder.path("messages"), "email_id", "flags", "subject")
                        .indent(4));
            }
        }
        return text + "\n";
    }

    private static String describeNextStep(JsonNode undo) {
        String step = describeNextCommands(undo);
        return step.isEmpty() || undo.path("open_undos").size() < 2
                ? step
                : step + " Several undos are open, so add `--id "
                        + undo.path("id").asText() + "`.";
    }

    /** Until {@code undo repair}, every field of {@code repair} is null, false or an empty array. */
    private static boolean hasAcceptedRepair(JsonNode undo) {
        return !undo.hasNonNull("error")
                && undo.path("repair")
                        .valueStream()
                        .anyMatch(field -> field.isTextual() || field.asBoolean() || !field.isEmpty());
    }

    private static String describeNextCommands(JsonNode undo) {
        if (undo.path("paused").asBoolean()) {
            return "\nNext: `undo resume`.";
        }
        if (undo.path("running").asBoolean()) {
            return "";
        }
        return switch (undo.path("state").asText()) {
            case "rewound" ->
                hasAcceptedRepair(undo)
                        ? "\nNext: `undo replay`."
                        : "\nNext: `undo repair` to set the repair, then `undo replay`.";
            case "replaying" ->
                "\nNext: `undo replay` to retry (with --skip ADDRESS to omit a mailbox), or `undo abort`.";
            case "replayed" ->
                "\nNext: `undo report` to preview, then `undo commit --revision "
                        + undo.path("repair_revision").asLong() + "` or `undo abort`.";
            case "committing" ->
                "\nNext: `undo commit`" + (undo.path("awaits_rest").asBoolean() ? " with the last stage's options" : "")
                        + " to retry (with --skip ADDRESS to omit a mailbox).";
            case "staged" ->
                "\nNext: `undo commit --revision "
                        + undo.path("repair_revision").asLong()
                        + "` for another stage or the rest, or `undo abort` to leave the rest unchanged.";
            case "committed" ->
                undo.path("stages").isEmpty()
                        ? ""
                        : "\nOnly the stages are committed. `undo run --revert-undo "
                                + undo.path("id").asText() + "` takes them back.";
            default -> "";
        };
    }
}
