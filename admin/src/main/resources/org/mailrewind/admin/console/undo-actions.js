// The commands of an open undo, and the conditions that need the operator.

/** @import { Filter, Undo } from "./types.js" */
import { getJson } from "./api.js";
import {
  createTextInput,
  renderActionButton,
  renderCard,
  renderField,
  renderNotice,
  renderTable,
  requestConfirmation,
} from "./components.js";
import { a, button, div, p, span, strong } from "./dom.js";
import { DIFFERENT_DRAFT_TEXT, describeRevision } from "./draft-notices.js";
import {
  buildRepairRequest,
  buildRewindRequest,
  createDraft,
  hasDifferentDraft,
  isRevisedElsewhere,
  recordSentRepair,
  updateDraft,
} from "./draft.js";
import { translateRepairError } from "./error-text.js";
import { formatQuantity } from "./format.js";
import { changeUndo, getReportedUndo, revealCommittedUndo, state } from "./monitor.js";
import { hasNewerFilter } from "./repair-filter.js";
import { renderRepairSummary, renderSkipNotice } from "./undo-status.js";

/** @typedef {{readOnly: boolean, errorOutput: HTMLElement}} ActionOptions */

/** @param {Undo} undo */
function renderUnavailableNotice({ unavailable_shards: shards }) {
  return (
    shards.length > 0 &&
    renderNotice(
      "warning",
      `The figures omit ${formatQuantity(shards.length, "unavailable shard")} (${shards.join(", ")}). After the commit, each is repaired when it returns.`,
    )
  );
}

/** @param {Undo} undo */
function renderPreviewWarning({ preview_warning: text }) {
  return Boolean(text) && renderNotice("warning", text);
}

/** @param {Undo} undo */
async function commitUndo(undo) {
  const description = [
    isRevisedElsewhere(undo) && renderNotice("warning", describeRevision(undo)),
    hasDifferentDraft(undo) && renderNotice("warning", DIFFERENT_DRAFT_TEXT),
    p(
      {},
      undo.awaits_rest ? "The stages so far have " : "The preview has ",
      strong({}, formatQuantity(undo.changes, "message change")),
      " in ",
      strong({}, formatQuantity(undo.mailboxes_changed, "mailbox", "mailboxes")),
      undo.awaits_rest && ". This commits all other mailboxes of the scope, which those figures omit",
      ". Mail and user actions since the preview are replayed too.",
    ),
    renderPreviewWarning(undo),
    renderUnavailableNotice(undo),
    renderRepairSummary(undo),
    renderNotice("warning", "A commit cannot be aborted. A later undo can revert it."),
  ];
  if (await requestConfirmation(`Commit undo ${undo.id}?`, description, "Commit", "primary")) {
    // A filter change ends the repair's range without a new revision.
    await changeUndo("commit", undo, {
      repair_revision: undo.repair_revision,
      active_filter_version: undo.filter_after_commit?.active_version,
    });
  }
}

/** @type {{undoId: string, names: string, percent: string} | null} the input of a stage that was refused */
let refusedStage = null;

/** @param {Undo} undo */
async function commitStage(undo) {
  const previous = refusedStage?.undoId === undo.id ? refusedStage : null;
  const names = createTextInput({ name: "stage", value: previous?.names ?? "" });
  const percent = createTextInput({ name: "percent", inputmode: "numeric", value: previous?.percent ?? "" });
  const description = [
    isRevisedElsewhere(undo) && renderNotice("warning", describeRevision(undo)),
    hasDifferentDraft(undo) && renderNotice("warning", DIFFERENT_DRAFT_TEXT),
    renderField(
      "Mailboxes and domains",
      names,
      "Separated by commas. Empty selects the undo's whole scope. Fill in this field or the next.",
    ),
    renderField("Percent of those", percent, "From 1 to 100. Empty selects all of those."),
    renderPreviewWarning(undo),
    renderUnavailableNotice(undo),
    renderRepairSummary(undo),
    renderNotice("warning", "A stage cannot be aborted, and the repair cannot be revised afterwards."),
  ];
  if (await requestConfirmation(`Commit a stage of undo ${undo.id}?`, description, "Commit stage", "primary")) {
    refusedStage = { undoId: undo.id, names: names.value, percent: percent.value };
    const list = names.value.split(/[\s,]+/).filter(Boolean);
    const percentText = percent.value.trim();
    if (!/^\d*$/.test(percentText)) {
      throw new Error("The percentage must be a whole number from 1 to 100.");
    }
    await changeUndo("commit", undo, {
      repair_revision: undo.repair_revision,
      active_filter_version: undo.filter_after_commit?.active_version,
      stage: {
        mailboxes: list.filter((name) => name.includes("@")),
        domains: list.filter((name) => !name.includes("@")),
        percent: percentText === "" ? undefined : Number(percentText),
      },
    });
    refusedStage = null;
  }
}

/** @param {Undo} undo */
async function abortUndo(undo) {
  const description = p(
    {},
    undo.awaits_rest
      ? "The stages stay repaired, and return to the active filter. The other mailboxes stay unchanged."
      : "The replay is discarded. No mailbox has changed, and the active filter stays as it is.",
  );
  if (await requestConfirmation(`Abort undo ${undo.id}?`, description, "Abort undo", "destructive")) {
    await changeUndo("abort", undo);
  }
}

/**
 * Returns whether another stage, the rest or an abort can follow. A stage stays `committing` while shards are unavailable.
 *
 * @param {Undo} undo
 */
function isBetweenStages(undo) {
  return undo.state === "staged" || (undo.awaits_rest && !undo.paused && undo.unavailable_shards.length > 0);
}

/**
 * Returns the fields that {@link renderControls} depends on.
 *
 * @param {Undo} undo
 */
export function getControlsKey(undo) {
  return [
    undo.repair_revision,
    undo.filter_after_commit,
    undo.skipped_mailboxes,
    undo.state,
    undo.paused,
    undo.running,
    undo.stages,
    undo.unavailable_shards,
    undo.preview_warning,
    isBetweenStages(undo) && undo.changes,
    undo.state === "replayed" && undo.changes,
  ];
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
export function renderControls(undo, options) {
  const primary = { ...options, variant: "primary" };
  const isWorking = undo.state === "replaying" || undo.state === "committing";
  return [
    (["rewound", "replaying", "replayed"].includes(undo.state) || isBetweenStages(undo)) &&
      renderActionButton("Abort…", options, () => abortUndo(undo)),
    isWorking && !undo.paused && renderActionButton("Pause", options, () => changeUndo("pause", undo)),
    undo.paused && undo.finished_at === null && renderActionButton("Resume", primary, () => changeUndo("resume", undo)),
    undo.state === "rewound" && renderActionButton("Replay", primary, () => changeUndo("replay", undo)),
    (undo.state === "replayed" || isBetweenStages(undo)) &&
      renderActionButton("Stage…", options, () => commitStage(undo)),
    isBetweenStages(undo) && renderActionButton("Commit the rest…", primary, () => commitUndo(undo)),
    undo.state === "replayed" && renderActionButton("Commit…", primary, () => commitUndo(undo)),
    undo.state === "committed" &&
      !undo.running &&
      renderActionButton("Verify", options, () => changeUndo("verify", undo)),
  ];
}

/**
 * Repeats the step in which mailboxes failed. A failure in its first replay aborts an undo, which is then opened again.
 *
 * @param {Undo} undo
 * @param {string[]} skip the mailboxes to leave on their old timeline
 */
async function repeatStep(undo, skip) {
  let openUndo = undo;
  if (undo.state === "aborted") {
    const draft = createDraft(undo);
    /** @type {{filters: Filter[]}} */
    const { filters } = await getJson("/filters");
    if (hasNewerFilter(draft, filters)) {
      throw new Error(
        "Another filter became active after this repair was set. Reuse its repair, and check the script.",
      );
    }
    const repair = {
      ...buildRepairRequest(draft),
      override_later_filters: undo.repair.override_later_filters,
      notice: undo.notice ?? undefined,
    };
    openUndo = await changeUndo("rewind", null, buildRewindRequest(draft));
    recordSentRepair(await changeUndo("repair", openUndo, repair));
  }
  await changeUndo(undo.state === "committing" ? "commit" : "replay", openUndo, {
    skip,
    stage: undo.awaits_rest ? undo.stages.at(-1) : undefined,
  });
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
function renderFailedMailboxes(undo, options) {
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
      await repeatStep(undo, skip);
    }
  }
  return renderCard(
    "Failed mailboxes",
    undo.state !== "committed" && [
      renderActionButton("Skip…", { ...options, variant: "small" }, skipMailboxes),
      renderActionButton("Retry", { ...options, variant: "small" }, () => repeatStep(undo, [])),
    ],
    renderMailboxErrors(undo.failed_mailboxes),
  );
}

/** @param {Undo["failed_mailboxes"]} errors */
function renderMailboxErrors(errors) {
  return renderTable(errors, [
    ["Mailbox", ({ address }) => address],
    ["Error", ({ error }) => span("user-text", error)],
  ]);
}

/** Returns the latest undo and, if that was aborted, the latest committed one. */
function listShownUndos() {
  return [...new Set([state.undo, getReportedUndo()])].flatMap((undo) => undo ?? []);
}

/** Returns the fields that {@link renderProblems} depends on. */
export function getProblemsKey() {
  return listShownUndos().map((undo) => [
    undo.id,
    undo.state,
    undo.error,
    undo.blocked_shards,
    undo.unavailable_shards,
    undo.allow_unavailable,
    undo.preview_warning,
    undo.failed_mailboxes,
    undo.oversized_mailboxes,
    undo.shortened_mailboxes,
    undo.skipped_mailboxes,
    state.committedUndo?.id,
  ]);
}

/** @param {ActionOptions} options */
export function renderProblems(options) {
  return listShownUndos().map((undo) => renderUndoProblems(undo, options));
}

/** @param {Undo} undo */
function renderAbortNotice(undo) {
  const reuseRepair = () => {
    updateDraft(createDraft(undo));
    location.hash = "repair";
  };
  return renderNotice(
    "neutral",
    span({}, `Undo ${undo.id} was aborted and changed nothing.`),
    div(
      "row",
      button({ type: "button", class: "button small", onclick: reuseRepair }, "Reuse its repair"),
      state.committedUndo &&
        !getReportedUndo() &&
        button(
          { type: "button", class: "button small", onclick: revealCommittedUndo },
          `Show the earlier undo ${state.committedUndo.id}`,
        ),
    ),
  );
}

/**
 * @param {Undo} undo
 * @param {ActionOptions} options
 */
function renderUndoProblems(undo, options) {
  return [
    undo.state === "aborted" && renderAbortNotice(undo),
    undo.error && renderNotice("danger", translateRepairError(undo.error)),
    undo.state !== "aborted" && renderSkipNotice(undo),
    undo.blocked_shards.length > 0 &&
      undo.state !== "aborted" &&
      renderNotice(
        "warning",
        span(
          {},
          `Waiting for ${formatQuantity(undo.blocked_shards.length, "shard")} (${undo.blocked_shards.join(", ")}): unreachable, or only failed mailboxes remain. `,
          a({ href: "#cluster" }, "Show the cluster"),
        ),
        undo.running &&
          !undo.allow_unavailable &&
          (["rewound", "replaying"].includes(undo.state) || (undo.state === "committing" && undo.awaits_rest)) &&
          renderActionButton("Continue without them", { ...options, variant: "small" }, () =>
            changeUndo(undo.awaits_rest ? "commit" : "replay", undo, {
              allow_unavailable: true,
              stage: undo.stages.at(-1),
            }),
          ),
      ),
    undo.state !== "aborted" && renderUnavailableNotice(undo),
    renderPreviewWarning(undo),
    undo.failed_mailboxes.length > 0 && renderFailedMailboxes(undo, options),
    undo.shortened_mailboxes.length > 0 &&
      renderCard("Repaired only from a later point", false, renderMailboxErrors(undo.shortened_mailboxes)),
    undo.oversized_mailboxes.length > 0 &&
      undo.state !== "aborted" &&
      renderCard("Too large, and not repaired", false, renderMailboxErrors(undo.oversized_mailboxes)),
  ];
}
