// The commands of an open undo, and the conditions that need the operator.

/** @import { Undo } from "./types.js" */
import { renderActionButton, renderCard, renderNotice, renderTable, requestConfirmation } from "./components.js";
import { a, p, span, strong } from "./dom.js";
import { getRepairKey, synchronizeDraft } from "./draft.js";
import { formatQuantity } from "./format.js";
import { changeUndo } from "./monitor.js";
import { renderRepairSummary } from "./undo-status.js";

/** @typedef {{readOnly: boolean, errorOutput: HTMLElement}} ActionOptions */

/** @param {Undo} undo */
async function commitUndo(undo) {
  const description = [
    p(
      {},
      "The preview has ",
      strong({}, formatQuantity(undo.changes, "message change")),
      " in ",
      strong({}, formatQuantity(undo.mailboxes_changed, "mailbox", "mailboxes")),
      ". Mail and user actions since the preview are replayed too.",
    ),
    renderRepairSummary(undo),
    renderNotice("warning", "A commit cannot be aborted. A later undo can revert it."),
  ];
  if (await requestConfirmation(`Commit undo ${undo.id}?`, description, "Commit", "primary")) {
    await changeUndo("commit", undo, { repair_revision: undo.repair_revision });
    synchronizeDraft(undo);
  }
}

/** @param {Undo} undo */
async function abortUndo(undo) {
  const description = p({}, "The replay is discarded. No mailbox has changed, and the active filter stays as it is.");
  if (await requestConfirmation(`Abort undo ${undo.id}?`, description, "Abort undo", "destructive")) {
    await changeUndo("abort", undo);
  }
}

/**
 * Returns the fields that {@link renderControls} depends on.
 *
 * @param {Undo} undo
 */
export function getControlsKey(undo) {
  return [getRepairKey(undo), undo.state, undo.paused, undo.running, undo.state === "replayed" && undo.changes];
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
export function renderControls(undo, options) {
  const primary = { ...options, variant: "primary" };
  const isWorking = undo.state === "replaying" || undo.state === "committing";
  return [
    ["rewound", "replaying", "replayed"].includes(undo.state) &&
      renderActionButton("Abort…", options, () => abortUndo(undo)),
    isWorking && !undo.paused && renderActionButton("Pause", options, () => changeUndo("pause", undo)),
    undo.paused && undo.finished_at === null && renderActionButton("Resume", primary, () => changeUndo("resume", undo)),
    undo.state === "rewound" && renderActionButton("Replay", primary, () => changeUndo("replay", undo)),
    undo.state === "replayed" && renderActionButton("Commit…", primary, () => commitUndo(undo)),
    undo.state === "committed" &&
      !undo.running &&
      renderActionButton("Verify", options, () => changeUndo("verify", undo)),
  ];
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
function renderFailedMailboxes(undo, options) {
  const action = undo.state === "committing" ? "commit" : "replay";
  const skip = undo.failed_mailboxes.map(({ address }) => address);
  async function skipMailboxes() {
    const description = p({}, "They keep their present timeline, and the undo finishes without them.");
    if (
      await requestConfirmation(
        `Skip ${formatQuantity(skip.length, "mailbox", "mailboxes")}?`,
        description,
        "Skip",
        "destructive",
      )
    ) {
      await changeUndo(action, undo, { skip });
    }
  }
  return renderCard(
    "Failed mailboxes",
    undo.finished_at === null && [
      renderActionButton("Skip…", { ...options, variant: "small" }, skipMailboxes),
      renderActionButton("Retry", { ...options, variant: "small" }, () => changeUndo(action, undo)),
    ],
    renderTable(undo.failed_mailboxes, [
      ["Mailbox", ({ address }) => address],
      ["Error", ({ error }) => span("user-text", error)],
    ]),
  );
}

/**
 * Returns the fields that {@link renderProblems} depends on.
 *
 * @param {Undo} undo
 */
export function getProblemsKey(undo) {
  return [undo.id, undo.state, undo.error, undo.blocked_shards, undo.failed_mailboxes];
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
export function renderProblems(undo, options) {
  return [
    undo.error && renderNotice("danger", undo.error),
    undo.blocked_shards.length > 0 &&
      undo.state !== "aborted" &&
      renderNotice(
        "warning",
        span(
          {},
          `Waiting for ${formatQuantity(undo.blocked_shards.length, "shard")} (${undo.blocked_shards.join(", ")}): unreachable, or only failed mailboxes remain. `,
          a({ href: "#cluster" }, "Show the cluster"),
        ),
      ),
    undo.failed_mailboxes.length > 0 && renderFailedMailboxes(undo, options),
  ];
}
