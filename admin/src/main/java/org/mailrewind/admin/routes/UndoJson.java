package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.admin.http.Json;
import org.mailrewind.client.proto.ChangeTotal;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.FilterForecast;
import org.mailrewind.coordinator.proto.NodeProgress;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.UndoDirectives;

/** The JSON forms of an undo. */
final class UndoJson {
    private final Topology topology;
    private final long nowMs;
    private final boolean showsUserScript;

    /** {@code nowMs} is the coordinator's time. A read-only token does not see a user's script. */
    UndoJson(Topology topology, long nowMs, AdminToken token) {
        showsUserScript = !token.readOnly();
        this.topology = topology;
        this.nowMs = nowMs;
    }

    /** Returns the status before the first undo, which has every field of a real one. */
    ObjectNode describeAbsence() {
        return describeStatus(Undo.getDefaultInstance())
                .putNull("id")
                .putNull("state")
                .putNull("started_at")
                .put("elapsed_seconds", 0);
    }

    ObjectNode describeStatus(Undo undo) {
        boolean finished = undo.getFinishedMs() != 0;
        ObjectNode json = Json.createObject()
                .put("id", Names.formatUndo(undo.getId()))
                .put("state", Names.formatState(undo.getState()))
                .put("running", UndoDirectives.isRunning(undo))
                .put("paused", undo.getPaused())
                .put("error", Json.toNullIfEmpty(undo.getError()))
                .put("actor", undo.getOrigin().getActor())
                .put("repair_revision", undo.getRepairRevision())
                .put("repair_actor", undo.getRepairOrigin().getActor())
                .put(
                        "repair_set_at",
                        undo.hasRepairOrigin()
                                ? Names.formatTime(undo.getRepairOrigin().getTimeMs())
                                : null)
                .put("to", Names.formatPoint(undo.getRewindPoint()))
                .put(
                        "activated_filter_version",
                        undo.getActivatedFilterVersion() == 0 ? null : undo.getActivatedFilterVersion())
                .put("started_at", Names.formatTime(undo.getOrigin().getTimeMs()))
                .put("finished_at", finished ? Names.formatTime(undo.getFinishedMs()) : null)
                .put(
                        "elapsed_seconds",
                        ((finished ? undo.getFinishedMs() : nowMs)
                                        - undo.getOrigin().getTimeMs())
                                / 1e3);
        json.set("mailboxes", Json.toArray(undo.getScope().getAddressesList()));
        json.set("domains", Json.toArray(undo.getScope().getDomainsList()));
        json.set("stages", describeStages(undo));
        json.put("awaits_rest", undo.getExtent().getKeepsOpen());
        json.put("stage_filter_version", undo.getStageFilterVersion() == 0 ? null : undo.getStageFilterVersion());
        json.set("repair", describeRepair(undo.getRepair()));
        json.set("notice", undo.hasNotice() ? NoticeRoutes.describeWording(undo.getNotice()) : null);
        json.set("filter_after_commit", describeFilterForecast(undo));
        json.set("rescan", describeRescan(undo));
        json.set("skipped_mailboxes", Json.toArray(listSkippedAddresses(undo)));
        json.set("oversized_mailboxes", describeErrors(undo.getOversizedMailboxesList()));
        json.put("omission", Json.toNullIfEmpty(undo.getOmission()));
        json.put("preview_warning", describePreviewDifference(undo));
        json.set("shortened_mailboxes", describeErrors(undo.getSummary().getShortenedMailboxesList()));
        addProgress(json, undo);
        return json.set("verification", undo.hasVerification() ? describeVerification(undo) : null);
    }

    /** Omits the mailboxes that were cut over before their skip arrived. */
    static List<String> listSkippedAddresses(Undo undo) {
        List<String> skipped = new ArrayList<>(undo.getSkippedAddressesList());
        skipped.removeAll(undo.getSummary().getLateSkipAddressesList());
        return skipped;
    }

    static ObjectNode describeReport(Undo undo) {
        // While a stage or the rest can follow, the operator still decides by the preview of the whole scope.
        boolean isPreview = undo.getExtent().getKeepsOpen() && undo.hasPreview();
        StepSummary summary = isPreview ? undo.getPreview() : undo.getSummary();
        UndoTotals totals = summary.getTotals();
        ObjectNode json = Json.createObject()
                .put("undo_id", Names.formatUndo(undo.getId()))
                .put("repair_revision", undo.getRepairRevision())
                .put("state", Names.formatState(undo.getState()))
                .put(
                        "complete",
                        summary.getUnavailableShardsCount() == 0
                                && (isPreview
                                        || undo.getState() == UndoState.UNDO_STATE_REPLAYED
                                        || undo.getState() == UndoState.UNDO_STATE_COMMITTED))
                .put("verbs_replayed", totals.getVerbsReplayed())
                .put("mailboxes_changed", totals.getMailboxesChanged())
                .put("changes_total", totals.getChanges())
                .put("compensations", totals.getCompensations())
                .put("folder_changes", totals.getFolderChanges())
                .put("script_changes", totals.getScriptChanges())
                .put("late_forwards", totals.getLateForwards())
                .put("withdrawn_mail", totals.getWithdrawnMail())
                .put("already_sent_mail", totals.getAlreadySentMail());
        json.set("filter_after_commit", describeFilterForecast(undo));
        json.set("rescan", describeRescan(undo));
        json.set("oversized_mailboxes", describeErrors(undo.getOversizedMailboxesList()));
        json.put("omission", Json.toNullIfEmpty(undo.getOmission()));
        json.put("preview_warning", describePreviewDifference(undo));
        json.set("shortened_mailboxes", describeErrors(undo.getSummary().getShortenedMailboxesList()));
        json.set("skipped_mailboxes", Json.toArray(listSkippedAddresses(undo)));
        json.set("unavailable_shards", Json.toArray(summary.getUnavailableShardsList()));
        json.set("stages", describeStages(undo));
        json.set("totals", Json.toArray(totals.getChangeTotalsList(), UndoJson::describeChangeTotal));
        json.set("unchanged_totals", Json.toArray(totals.getUnchangedTotalsList(), UnchangedVerdicts::describeTotal));
        json.set("verdict_changes", Json.toArray(totals.getVerdictChangesList(), MailJson::describeVerdictChange));
        return json.set("most_changed", Json.toArray(totals.getMostChangedList(), UndoJson::describeMailboxTotal));
    }

    /** Returns why the commit's changes can differ from the preview by more than users' later actions, or null. */
    private static @Nullable String describePreviewDifference(Undo undo) {
        List<String> causes = new ArrayList<>();
        if (undo.getOverlappingCommitsCount() > 0) {
            causes.add("these undos of an overlapping scope were committing after its replay began: "
                    + undo.getOverlappingCommitsList().stream()
                            .map(Names::formatUndo)
                            .collect(Collectors.joining(", ")));
        }
        if (undo.getUnpreviewedShardsCount() > 0) {
            causes.add("its replay omitted the unavailable shards " + undo.getUnpreviewedShardsList());
        }
        if (causes.isEmpty() || undo.getState() == UndoState.UNDO_STATE_ABORTED) {
            return null;
        }
        return "The commit can differ from the preview, because " + String.join(", and ", causes)
                + (undo.getCommitStartedMs() == 0 ? ". Replay it again to update the preview." : ".");
    }

    private static JsonNode describeStages(Undo undo) {
        return Json.toArray(undo.getExtent().getStagesList(), stage -> {
            ObjectNode json = Json.createObject().put("percent", stage.getPercent());
            json.set("mailboxes", Json.toArray(stage.getScope().getAddressesList()));
            return json.set("domains", Json.toArray(stage.getScope().getDomainsList()));
        });
    }

    private static @Nullable ObjectNode describeRescan(Undo undo) {
        if (!undo.getRepair().hasRescan() || undo.getState() == UndoState.UNDO_STATE_ABORTED) {
            return null;
        }
        RescanProgress rescan = undo.getSummary().getRescan();
        return Json.createObject()
                .put("state", getRescanState(undo, rescan))
                .put("reused", undo.getRepair().getRescan().getId() < undo.getRepairRevision())
                .put("selected", rescan.getSelectedDeliveries())
                .put("unknown_client", rescan.getUnknownClientDeliveries())
                .put("rescored", rescan.getRescored())
                .put("scans_done", rescan.getScansDone())
                .put("scans_total", rescan.getScansTotal())
                .put("seconds_left", rescan.hasRemainingMs() ? rescan.getRemainingMs() / 1e3 : null)
                .put("error", Json.toNullIfEmpty(rescan.getError()));
    }

    private static String getRescanState(Undo undo, RescanProgress rescan) {
        if (undo.getState() != UndoState.UNDO_STATE_REWOUND && undo.getState() != UndoState.UNDO_STATE_REPLAYING) {
            return "done";
        } else if (!rescan.getError().isEmpty() && undo.getState() == UndoState.UNDO_STATE_REPLAYING) {
            return "paused";
        } else if (!rescan.getCounted()) {
            return "counting";
        } else if (undo.getState() == UndoState.UNDO_STATE_REWOUND) {
            return "estimated";
        }
        return rescan.getScansDone() < rescan.getScansTotal() ? "scanning" : "done";
    }

    private static @Nullable ObjectNode describeFilterForecast(Undo undo) {
        if (!undo.hasFilterForecast()) {
            return null;
        }
        FilterForecast forecast = undo.getFilterForecast();
        return Json.createObject()
                .put("changes", forecast.getActivates())
                .put("active_version", forecast.getActiveVersion())
                .put("same_as_version", forecast.hasSameAsVersion() ? forecast.getSameAsVersion() : null)
                .put("summary", summarizeFilterForecast(forecast));
    }

    private static String summarizeFilterForecast(FilterForecast forecast) {
        long activeVersion = forecast.getActiveVersion();
        if (!forecast.getActivates()) {
            return "Filter version " + activeVersion + " stays active.";
        }
        if (forecast.hasSameAsVersion() && forecast.getSameAsVersion() == activeVersion) {
            return "The script of filter version " + activeVersion + " stays active, and gets a new version at commit.";
        }
        String script = forecast.hasSameAsVersion()
                ? "the script of filter version " + forecast.getSameAsVersion()
                : "the repair's new script";
        return "At commit, " + script + " becomes the active filter and replaces version " + activeVersion + ".";
    }

    static ObjectNode describeMailbox(UndoMailboxView view) {
        return Json.embedObject(view.getChangesJsonBytes())
                .set("unchanged", Json.toArray(view.getUnchangedList(), UnchangedVerdicts::describeEmail));
    }

    private void addProgress(ObjectNode json, Undo undo) {
        StepSummary summary = undo.getSummary();
        UndoTotals totals = summary.getTotals();
        StepSummary currentStep = undo.hasVerification() ? undo.getVerification() : summary;
        json.put("verbs_replayed", totals.getVerbsReplayed())
                .put("verbs_total", summary.getVerbsTotal())
                .put("verbs_per_second", totals.getVerbsReplayed() * 1_000 / Math.max(1, summary.getElapsedMs()))
                .put("seconds_left", UndoDirectives.isRunning(undo) ? estimateSecondsLeft(currentStep) : null)
                .put("mailboxes_done", summary.getMailboxesDone())
                .put("mailboxes_total", summary.getMailboxesTotal())
                .put("mailboxes_changed", totals.getMailboxesChanged())
                .put("changes", totals.getChanges())
                .put("compensations", totals.getCompensations())
                .put("shards_done", summary.getShardsDone())
                .put("shards_total", countShards(undo))
                .put(
                        "waiting_for_undo",
                        summary.getAwaitedUndo() == 0 ? null : Names.formatUndo(summary.getAwaitedUndo()));
        json.put("allow_unavailable", undo.getAllowsUnavailable());
        json.set("unavailable_shards", Json.toArray(summary.getUnavailableShardsList()));
        json.set("blocked_shards", Json.toArray(currentStep.getBlockedShardsList()));
        json.set("failed_mailboxes", describeErrors(currentStep.getErrorsList()));
        json.set("nodes", Json.toArray(currentStep.getNodesList(), this::describeNode));
    }

    private static JsonNode describeErrors(List<MailboxError> errors) {
        return Json.toArray(
                errors,
                error -> Json.createObject().put("address", error.getAddress()).put("error", error.getMessage()));
    }

    /**
     * Returns the lower of two upper estimates. That by mailboxes is high early, because a step starts with the longest
     * histories. That by verbs is high late, because their total includes cutovers and mailboxes that need no work.
     */
    private static @Nullable Double estimateSecondsLeft(StepSummary step) {
        long verbsDone = step.getTotals().getVerbsReplayed();
        if (verbsDone == 0) {
            return null;
        }
        double remainingByVerbs = (double) Math.max(0, step.getVerbsTotal() - verbsDone) / verbsDone;
        double remainingByMailboxes = (double) Math.max(0, step.getMailboxesTotal() - step.getMailboxesDone())
                / Math.max(1, step.getMailboxesDone() - step.getMailboxesDormant());
        return Math.rint(step.getElapsedMs() / 100.0 * Math.min(remainingByVerbs, remainingByMailboxes)) / 10;
    }

    private ObjectNode describeNode(NodeProgress node) {
        return Json.createObject()
                .put(
                        "name",
                        Topologies.findByAddress(topology, node.getRpcAddress())
                                .map(known -> known.getDescription().getName())
                                .orElse(node.getRpcAddress()))
                .put("shards_done", node.getShardsDone())
                .put("shards_total", node.getShardsTotal())
                .put("mailboxes_done", node.getMailboxesDone())
                .put("mailboxes_total", node.getMailboxesTotal())
                .put("verbs_replayed", node.getVerbsReplayed());
    }

    private ObjectNode describeVerification(Undo undo) {
        StepSummary verification = undo.getVerification();
        long differentCount = verification.getTotals().getMailboxesChanged();
        boolean passed = differentCount == 0 && verification.getShardsDone() == countShards(undo);
        return Json.createObject()
                .put("state", undo.getStepPending() ? "running" : passed ? "passed" : "failed")
                .put("mailboxes_done", verification.getMailboxesDone())
                .put("mailboxes_total", verification.getMailboxesTotal())
                .put("mailboxes_different", differentCount)
                .<ObjectNode>set("shortened_mailboxes", describeErrors(verification.getShortenedMailboxesList()))
                .set(
                        "differences",
                        Json.toArray(verification.getTotals().getMostChangedList(), UndoJson::describeMailboxTotal));
    }

    private ObjectNode describeRepair(Repair repair) {
        String userScript =
                showsUserScript ? repair.getUserFilterSource() : "# Only an admin token can read this script.";
        ObjectNode json = Json.createObject()
                .put("filter", repair.hasFilterSource() ? repair.getFilterSource() : null)
                .put("user_filter", repair.hasUserFilterSource() ? userScript : null)
                .put("override_later_filters", repair.getOverridesLaterFilters())
                .put(
                        "superseding_filter_version",
                        repair.getSupersedingFilterVersion() == 0 ? null : repair.getSupersedingFilterVersion())
                .put("rescan", repair.hasRescan())
                .put("rescore", repair.getRescan().getRescore())
                .put("rescan_if", Json.toNullIfEmpty(repair.getRescan().getCondition()))
                .put("since", Json.toNullIfEmpty(Names.formatPoint(repair.getSince())))
                .put("until", Json.toNullIfEmpty(Names.formatPoint(repair.getUntil())));
        json.set("cancel_operations", Json.toArray(repair.getCancelledOperationsList(), Names::formatOperation));
        json.set("cancel_clients", Json.toArray(repair.getCancelledClientsList()));
        return json.set("revert_undos", Json.toArray(repair.getRevertedUndosList(), Names::formatUndo));
    }

    private static ObjectNode describeChangeTotal(ChangeTotal total) {
        return Json.createObject()
                .put("change", total.getChange())
                .put("from_folder", Json.toNullIfEmpty(total.getFromFolder()))
                .put("to_folder", Json.toNullIfEmpty(total.getToFolder()))
                .put("reason", total.getReason())
                .put("count", total.getCount())
                .put("compensations", total.getCompensations());
    }

    private static ObjectNode describeMailboxTotal(MailboxTotal total) {
        return Json.createObject()
                .put("address", total.getAddress())
                .put("changes", total.getChanges())
                .put("compensations", total.getCompensations());
    }

    private int countShards(Undo undo) {
        return UndoDirectives.listShards(undo, topology.getShardsCount()).length;
    }
}
