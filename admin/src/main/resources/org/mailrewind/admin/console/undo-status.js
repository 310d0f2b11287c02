// The parts of an undo's status that several views show.

/** @import { Tone } from "./components.js" */
/** @import { Undo, UndoState } from "./types.js" */
import {
  renderBadge,
  renderCard,
  renderEmptyState,
  renderLinkButton,
  renderNotice,
  renderProgressBar,
} from "./components.js";
import { dd, div, dl, dt, p, pre, span, strong } from "./dom.js";
import { describeScope, formatCount, formatDuration, formatPercent, formatQuantity, formatTime } from "./format.js";
import { describeRescanCounts, renderRescanProgress } from "./rescan.js";

/** @type {Record<UndoState, Tone>} */
const STATE_TONES = {
  rewound: "info",
  replaying: "info",
  replayed: "info",
  committing: "warning",
  staged: "warning",
  committed: "success",
  aborted: "neutral",
};

/** @param {Undo} undo */
export function renderUndoBadge(undo) {
  return undo.paused
    ? renderBadge("warning", `Undo ${undo.id} ${undo.state}, paused`)
    : renderBadge(STATE_TONES[undo.state], `Undo ${undo.id} ${undo.state}`);
}

/** @param {Undo} undo */
export function renderSkipNotice({ id, skipped_mailboxes: skipped }) {
  return (
    skipped.length > 0 &&
    renderNotice(
      "warning",
      `Undo ${id} skips ${formatQuantity(skipped.length, "mailbox", "mailboxes")}, whose mail is not repaired and is in none of the figures.`,
    )
  );
}

export function renderNoUndo() {
  return div(
    "card",
    renderEmptyState(
      "No undo is open",
      "Select a rewind point, describe the repair, and replay it.",
      renderLinkButton("#deliveries", "Select a rewind point", "primary"),
    ),
  );
}

/** @param {Undo} undo */
function renderFilterOutcome({ filter_after_commit: outcome, activated_filter_version: version }) {
  if (outcome) {
    return outcome.changes ? strong({}, outcome.summary) : outcome.summary;
  }
  return version === null ? "Not changed" : `The commit activated v${version}`;
}

/** @param {Undo} undo */
export function renderRepairSummary(undo) {
  const { repair } = undo;
  const rows = [
    ["Rewind point", undo.to],
    ["Scope", describeScope(undo) || "All mailboxes"],
    [
      "Stages",
      undo.stages
        .map((stage) => `${stage.percent}% of ${[...stage.mailboxes, ...stage.domains].join(", ") || "all mailboxes"}`)
        .join("; "),
    ],
    ["Filter", repair.filter === null ? "Not replaced" : pre({ class: "script", tabindex: 0 }, repair.filter)],
    ["User's filter", repair.user_filter !== null && pre({ class: "script", tabindex: 0 }, repair.user_filter)],
    [
      "Filter ends at",
      repair.superseding_filter_version !== null && `v${repair.superseding_filter_version}, whose verdicts stay`,
    ],
    ["Override later filters", repair.override_later_filters && "Yes"],
    ["Active filter", renderFilterOutcome(undo)],
    ["Rescan", undo.rescan && describeRescanCounts(undo.rescan)],
    ["Rescored", repair.rescore && undo.rescan && formatQuantity(undo.rescan.rescored, "email")],
    ["Rescan if", repair.rescan_if],
    ["Repair from", repair.since],
    ["Repair until", repair.until],
    ["Cancels", [...repair.cancel_operations, ...repair.cancel_clients].join(", ")],
    ["Reverts", repair.revert_undos.join(", ")],
    ["Skipped", undo.skipped_mailboxes.join(", ")],
    ["Opened", `${formatTime(undo.started_at)} by ${undo.actor}`],
    ["Revision", `${undo.repair_revision}, set ${formatTime(undo.repair_set_at)} by ${undo.repair_actor}`],
    ["Finished", undo.finished_at && formatTime(undo.finished_at)],
  ];
  return dl(
    {},
    rows.filter(([, value]) => value).map(([name, value]) => [dt({}, name), dd("user-text", value)]),
  );
}

/**
 * Shows the phase that is running, or the last one that ran.
 *
 * @param {Undo} undo
 */
export function renderProgress(undo) {
  if (undo.rescan && undo.rescan.state !== "done" && ["rewound", "replaying"].includes(undo.state)) {
    return renderRescanProgress(undo.rescan, undo.paused);
  }
  const { mailboxes_done: done, mailboxes_total: total } = undo.verification ?? undo;
  const phase = undo.verification
    ? "Verification"
    : ["committing", "staged", "committed"].includes(undo.state)
      ? "Cutover"
      : "Replay";
  const isComplete = !undo.running && ["replayed", "staged", "committed"].includes(undo.state);
  const skippedCount = undo.skipped_mailboxes.length;
  const completion =
    skippedCount === 0
      ? "Complete"
      : `Complete, except for ${formatQuantity(skippedCount, "skipped mailbox", "skipped mailboxes")}`;
  const totalText = formatQuantity(total, "mailbox", "mailboxes");
  const details = [
    // The total of a finished step omits the skipped mailboxes.
    isComplete && skippedCount > 0 ? totalText : `${formatCount(done)} of ${totalText}`,
    !undo.verification && `${undo.shards_done} of ${formatQuantity(undo.shards_total, "shard")}`,
    undo.running && undo.verbs_per_second > 0 && `${formatCount(undo.verbs_per_second)} verbs/s`,
    undo.seconds_left !== null && `about ${formatDuration(undo.seconds_left)} left`,
  ];
  const nodes = undo.nodes.toSorted((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  return renderCard(
    `${phase} progress`,
    undo.paused && renderBadge("warning", "Paused"),
    div(
      isComplete ? "total-progress complete" : "total-progress",
      p(
        "row",
        strong({}, isComplete ? completion : formatPercent(done, total)),
        span("muted", details.filter(Boolean).join(" · ")),
      ),
      isComplete ? renderProgressBar(1, 1, phase) : renderProgressBar(done, total, phase),
    ),
    div(
      "node-grid",
      nodes.map((node) => {
        const isDone = node.shards_done === node.shards_total;
        return div(
          isDone ? "complete" : {},
          div(
            "row spread",
            span({}, node.name),
            span("muted small", `${node.shards_done}/${node.shards_total} shards`),
          ),
          isDone
            ? renderProgressBar(1, 1, node.name)
            : renderProgressBar(node.mailboxes_done, node.mailboxes_total, node.name),
        );
      }),
    ),
  );
}
