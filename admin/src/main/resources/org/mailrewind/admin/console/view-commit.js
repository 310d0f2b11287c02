// Step 4: commit, pause or abort, and follow the cutover.

/** @import { Undo, Verification, ViewContext } from "./types.js" */
import {
  renderCard,
  renderLinkButton,
  renderLoading,
  renderNotice,
  renderPageHeader,
  renderStatistics,
} from "./components.js";
import { createRegion, div, span } from "./dom.js";
import { renderRevisionNotices } from "./draft-notices.js";
import { formatCount, formatLatency, formatQuantity } from "./format.js";
import { renderLatencyCard } from "./latency-chart.js";
import { findCurrentLatency, getReportedUndo, state, watchState } from "./monitor.js";
import { getControlsKey, getProblemsKey, renderControls, renderProblems } from "./undo-actions.js";
import { renderNoUndo, renderProgress, renderRepairSummary } from "./undo-status.js";

/** @param {Undo} undo */
function renderStateNotice(undo) {
  switch (undo.state) {
    case "rewound":
      return renderNotice(
        "info",
        span({}, "The repair has not been replayed yet."),
        renderLinkButton("#repair", "Edit repair", "small"),
      );
    case "replaying":
      return renderNotice(
        "info",
        `${undo.paused ? "The replay is paused" : "The cluster is building the repaired timeline"}. Users see no change.`,
      );
    case "replayed":
      return renderNotice(
        "info",
        span({}, "Ready to commit. Users have seen no change yet."),
        renderLinkButton("#preview", "Show preview", "small"),
      );
    case "committing":
      return renderNotice(
        undo.paused ? "warning" : "info",
        undo.paused
          ? "The cutover is paused. Mail keeps flowing, and the remaining mailboxes are on their old timeline."
          : "Mailboxes are being cut over. The cluster continues if you close this page.",
      );
    case "staged":
      return renderNotice(
        "warning",
        "The stages are cut over. The other mailboxes await another stage, the rest or an abort.",
      );
    case "committed":
      return renderNotice(
        "success",
        span({}, `Undo ${undo.id} is committed${undo.stages.length > 0 ? ", for its stages only" : ""}.`),
        renderLinkButton("#preview", "Show changes", "small"),
      );
    case "aborted":
      return null;
  }
}

/** @param {Verification} verification */
function renderVerificationResult({ state: result, mailboxes_different: count, differences }) {
  const addresses = differences.map(({ address }) => address).join(", ");
  return {
    running: null,
    passed: renderNotice("success", "Verification passed: a second replay gives the same mailboxes."),
    failed: renderNotice(
      "danger",
      count === 0
        ? "Verification failed: some mailboxes could not be replayed."
        : `Verification failed with ${formatQuantity(count, "different mailbox", "different mailboxes")}. ${addresses}`,
    ),
  }[result];
}

/** @param {Undo} undo */
function renderFigures(undo) {
  const latency = findCurrentLatency();
  return [
    renderStatistics([
      ["Mailboxes changed", formatCount(undo.mailboxes_changed)],
      ["Messages changed", formatCount(undo.changes)],
      ["Compensations", formatCount(undo.compensations)],
      ["Verbs replayed", formatCount(undo.verbs_replayed)],
      ["Client latency p99", latency && !state.errors.cluster ? formatLatency(latency.p99Ms) : "Unknown"],
    ]),
    renderProgress(undo),
  ];
}

/** @param {ViewContext} context */
export function renderCommitView({ signal, readOnly }) {
  const actions = createRegion("row");
  const [notices, problems, figures, summary, latency] = Array.from({ length: 5 }, () => createRegion());
  const options = { readOnly, errorOutput: div("stack") };

  watchState(signal, () => {
    const undo = getReportedUndo();
    actions.update(undo && getControlsKey(undo), () => undo && renderControls(undo, options));
    notices.update([undo === undefined, undo?.id, undo?.state, undo?.paused, undo?.verification?.state], () => {
      if (!undo) {
        return undo === null ? renderNoUndo() : renderLoading();
      }
      return [renderStateNotice(undo), undo.verification && renderVerificationResult(undo.verification)];
    });
    problems.update(getProblemsKey(), () => renderProblems(options));
    figures.update(
      [undo, !state.errors.cluster, findCurrentLatency()?.p99Ms],
      () => undo && undo.state !== "rewound" && renderFigures(undo),
    );
    summary.update(
      undo && getControlsKey(undo),
      () => undo && renderCard(`Undo ${undo.id}`, null, renderRepairSummary(undo)),
    );
    latency.update([!undo, state.clusterTimeMs], () => undo && renderLatencyCard());
  });
  return [
    renderPageHeader(
      "Commit",
      "Switch every mailbox to the repaired timeline while mail keeps flowing.",
      actions.element,
    ),
    options.errorOutput,
    renderRevisionNotices(signal),
    problems.element,
    notices.element,
    figures.element,
    div("columns", latency.element, summary.element),
  ];
}
