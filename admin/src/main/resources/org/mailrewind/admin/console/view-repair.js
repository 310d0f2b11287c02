// Step 2: describe the repair and start the replay.

/** @import { Content } from "./dom.js" */
/** @import { History } from "./events.js" */
/** @import { Undo, ViewContext } from "./types.js" */
import { ApiError, getJson, waitFor } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderActionButton,
  renderCard,
  renderCheckbox,
  renderField,
  renderLinkButton,
  renderLoading,
  renderNotice,
  renderPageHeader,
  requestConfirmation,
} from "./components.js";
import { createRegion, div, fieldset, legend, p, pre, setContents, span, strong } from "./dom.js";
import { renderDraftNotices } from "./draft-notices.js";
import {
  buildRepairRequest,
  buildRewindRequest,
  discardDraft,
  discardNewDraft,
  getDraft,
  isRepairEmpty,
  recordSentRepair,
  replacesFilter,
  setPendingRun,
  setRewindPoint,
  updateDraft,
} from "./draft.js";
import { describeOperationEffect, describeUndoEffect, dropRedundantSince, fetchHistory } from "./events.js";
import { formatTime } from "./format.js";
import { changeUndo, getOpenUndo, state, watchState } from "./monitor.js";
import { createFilterRepair, findActiveVersion } from "./repair-filter.js";
import { renderRescanRepair } from "./rescan.js";

const MAX_CHOICE_COUNT = 100;
const OPERATIONS_INTERVAL_MS = 5_000;

/**
 * @param {"to" | "mailboxes" | "domains" | "since" | "until" | "cancelClients"} name
 * @param {string} title
 * @param {string} placeholder
 * @param {boolean} disabled
 */
function renderDraftField(name, title, placeholder, disabled = false) {
  const control = createTextInput({ name, placeholder, disabled, value: getDraft()[name] });
  control.addEventListener("input", () => {
    if (name === "to" && getDraft().isPrepared) {
      setRewindPoint(control.value.trim());
      for (const checkbox of document.querySelectorAll(".choices input")) {
        /** @type {HTMLInputElement} */ (checkbox).checked = false;
      }
    } else {
      updateDraft({ [name]: control.value.trim() });
    }
  });
  return renderField(title, control);
}

/**
 * Shows the newest choices and every selected one.
 *
 * @param {"cancelOperations" | "revertUndos"} name
 * @param {string} title
 * @param {{id: string, time: string, description: string}[]} choices oldest first
 * @param {string} emptyText
 */
function renderChoices(name, title, choices, emptyText) {
  const selectedIds = getDraft()[name];
  const checkboxes = choices
    .toReversed()
    .filter(({ id }, index) => index < MAX_CHOICE_COUNT || selectedIds.includes(id))
    .map(({ id, time, description }) =>
      renderCheckbox(
        [strong({}, `${id} `), span("user-text", description), span("muted small block", formatTime(time))],
        selectedIds.includes(id),
        (checked) =>
          updateDraft({
            [name]: [...getDraft()[name].filter((other) => other !== id), ...(checked ? [id] : [])],
            isPrepared: false,
          }),
      ),
    );
  return fieldset({}, legend({}, title), div("choices", checkboxes.length > 0 ? checkboxes : p("muted", emptyText)));
}

/** @param {History} history */
function renderCancellations({ operations, undos }) {
  return renderCard(
    "Cancel and revert",
    null,
    renderChoices(
      "cancelOperations",
      "Cancel operations",
      operations.map((operation) => ({
        id: operation.operation_id,
        time: operation.time,
        description: describeOperationEffect(operation, undos),
      })),
      "There has been no purge or mailbox deletion.",
    ),
    renderChoices(
      "revertUndos",
      "Revert undos",
      undos
        .filter((undo) => undo.state === "committed")
        .map((undo) => ({ id: undo.id, time: undo.started_at, description: describeUndoEffect(undo, undos) })),
      "No undo has been committed.",
    ),
    renderDraftField("cancelClients", "Cancel the actions of these client IP addresses", "None"),
  );
}

/**
 * Lists new operations while the card is on the page.
 *
 * @param {History} history
 * @param {AbortSignal} signal
 */
function renderCurrentCancellations(history, signal) {
  const region = createRegion();
  /** @param {History["operations"]} operations */
  const showOperations = (operations) =>
    region.update(operations, () => renderCancellations({ ...history, operations }));
  async function pollOperations() {
    await waitFor(OPERATIONS_INTERVAL_MS);
    while (!signal.aborted && region.element.isConnected) {
      /** @type {Pick<History, "operations"> | null} */
      const response = await getJson("/operations").catch(() => null);
      if (response && !region.element.querySelector("[name='cancelClients']:focus")) {
        showOperations(response.operations);
      }
      await waitFor(OPERATIONS_INTERVAL_MS);
    }
  }
  showOperations(history.operations);
  void pollOperations();
  return region.element;
}

function renderUserFilterRepair() {
  const { userFilter = null, omitsUserFilter } = getDraft();
  return (
    userFilter !== null &&
    renderCard(
      "User's filter",
      null,
      renderCheckbox("Replace the user's script with this one", !omitsUserFilter, (checked) =>
        updateDraft({ omitsUserFilter: !checked }),
      ),
      pre({ class: "script", tabindex: 0 }, userFilter),
    )
  );
}

/** Returns the notice of the cancellations that a new rewind point has dropped. Call `refresh` after each edit. */
function createDeselectionNotice() {
  const region = createRegion();
  function refresh() {
    const { deselectedIds = [], cancelOperations, revertUndos } = getDraft();
    const ids = deselectedIds.filter((id) => ![...cancelOperations, ...revertUndos].includes(id)).join(", ");
    region.update(
      ids,
      () =>
        ids !== "" &&
        renderNotice(
          "warning",
          `The new rewind point has deselected ${ids}. To undo it, select it again under Cancel and revert.`,
        ),
    );
  }
  refresh();
  return { element: region.element, refresh };
}

/** @param {Undo | null} undo */
function renderScope(undo) {
  const isFixed = undo !== null;
  return renderCard(
    "Range and scope",
    isFixed && span("muted small", `Undo ${undo.id} has fixed the rewind point and the scope`),
    renderDraftField("to", "Rewind point", "6h, filter:2, snapshot:NAME or a time", isFixed),
    div(
      "fields",
      renderDraftField("since", "Repair from", "The rewind point"),
      renderDraftField("until", "Repair until", "The commit"),
    ),
    div(
      "fields",
      renderDraftField("mailboxes", "Only these mailboxes", "All", isFixed),
      renderDraftField("domains", "Only these domains", "All", isFixed),
    ),
    p("muted small", "The range limits the filter, rescan and cancelled clients. Separate list items with commas."),
  );
}

/**
 * @param {Undo | null} undo the open undo, whose repair is replaced
 * @param {string} source the script in the editor
 * @param {boolean} overridesLaterFilters
 */
async function startReplay(undo, source, overridesLaterFilters) {
  const draft = { ...getDraft(), source };
  if (draft.to === "") {
    throw new Error("The rewind point is empty. Select one under Deliveries, or type it under Range and scope.");
  }
  if (isRepairEmpty(draft)) {
    throw new Error(
      "The repair is empty, so it would change nothing. Replace the filter, rescan, or select something under Cancel and revert.",
    );
  }
  const repair = { ...buildRepairRequest(draft), override_later_filters: overridesLaterFilters || null };
  if (undo) {
    recordSentRepair(await changeUndo("repair", undo, repair));
    await changeUndo("replay", undo);
  } else {
    setPendingRun(draft);
    const request = { ...buildRewindRequest(draft), ...repair, commit: false };
    recordSentRepair(await changeUndo("run", null, request).finally(() => setPendingRun(null)));
    discardNewDraft();
  }
  location.hash = "preview";
}

/**
 * If the cluster refused a repair because an operator has since replaced its script, returns the point of that change.
 *
 * @param {unknown} error
 */
function findReplacementPoint(error) {
  return error instanceof ApiError && error.status === 409 && error.apiMessage.includes("--override-later-filters")
    ? /--until (filter:\d+)/.exec(error.apiMessage)?.[1]
    : undefined;
}

/** @param {ViewContext} context */
export function renderRepairView({ signal, readOnly }) {
  const actions = div("row");
  const errorOutput = div("stack");
  const body = createRegion({ class: "stack", oninput: () => setContents(errorOutput) });
  const options = { readOnly, errorOutput };
  let reloadCount = 0;

  /**
   * @param {Undo | null} undo
   * @param {Awaited<ReturnType<typeof createFilterRepair>>} filter
   * @param {boolean} overridesLaterFilters
   */
  async function submitRepair(undo, filter, overridesLaterFilters = false) {
    if (replacesFilter(getDraft())) {
      /** @type {Pick<History, "filters">} */
      const { filters } = await getJson("/filters");
      if (findActiveVersion(filters) !== filter.activeVersion) {
        reloadBody();
        throw new Error(
          `Filter v${findActiveVersion(filters)} became active while this page was open. Check the script, and replay again.`,
        );
      }
    }
    await dropRedundantSince();
    if (!filter.element.isConnected) {
      throw new Error("The undo changed meanwhile. Check the repair, and replay again.");
    }
    try {
      await startReplay(undo, filter.getSource(), overridesLaterFilters);
    } catch (error) {
      const until = findReplacementPoint(error);
      if (until === undefined) {
        throw error;
      }
      const version = until.replace("filter:", "v");
      const endAtReplacement = () => {
        updateDraft({ until });
        return submitRepair(undo, filter).finally(reloadBody);
      };
      const small = { ...options, variant: "small" };
      setContents(
        errorOutput,
        renderNotice(
          "warning",
          span(
            {},
            `This script was active before, and an operator has since replaced it with filter ${version}. End the repair there, or also refile the mail of the later filters.`,
          ),
          div(
            "row",
            renderActionButton(`End at ${version}`, small, endAtReplacement),
            renderActionButton("Override later filters", small, () => submitRepair(undo, filter, true)),
          ),
        ),
      );
    }
  }

  async function confirmDiscard() {
    if (
      await requestConfirmation(
        "Discard the draft?",
        p({}, "The edits that you have not replayed are lost."),
        "Discard",
        "destructive",
      )
    ) {
      discardDraft();
      reloadBody();
    }
  }

  /**
   * @param {Undo | null} undo
   * @returns {Content}
   */
  function renderBody(undo) {
    if (state.undo === undefined) {
      return renderLoading();
    }
    if (undo?.state === "committing" || undo?.state === "staged") {
      return renderNotice(
        "info",
        span({}, `Undo ${undo.id} is ${undo.state}, so its repair is final.`),
        renderLinkButton("#commit", "Show progress", "small"),
      );
    }
    const loader = createLoader();
    void loader.load(async () => {
      const history = await fetchHistory();
      const filter = await createFilterRepair(history.filters);
      // The buttons appear only now, when the operator sees the script that they would send.
      if (loader.element.isConnected) {
        setContents(
          actions,
          renderActionButton("Discard draft…", { errorOutput }, confirmDiscard),
          renderActionButton("Replay and preview", { ...options, variant: "primary" }, () =>
            submitRepair(undo, filter),
          ),
        );
      }
      const deselection = createDeselectionNotice();
      const refreshDependents = () => {
        deselection.refresh();
        filter.refresh();
      };
      return [
        deselection.element,
        div(
          { class: "columns", oninput: refreshDependents },
          renderScope(undo),
          renderCurrentCancellations(history, signal),
        ),
        div({ class: "stack", oninput: filter.refresh }, renderUserFilterRepair(), renderRescanRepair()),
        filter.element,
      ];
    });
    return [renderDraftNotices(reloadBody), loader.element];
  }

  function updateBody() {
    const undo = getOpenUndo();
    // The latest undo's id is in the key because an undo that begins and ends between two polls can change the filter.
    body.update(
      [
        reloadCount,
        state.undo === undefined,
        state.undo?.id,
        undo?.repair_revision,
        undo?.repair.superseding_filter_version,
        undo?.state === "committing",
        undo?.state === "staged",
      ],
      () => {
        setContents(actions);
        return renderBody(undo);
      },
    );
  }

  function reloadBody() {
    reloadCount++;
    updateBody();
  }

  watchState(signal, updateBody);
  return [
    renderPageHeader("Repair", "Describe what should have happened. Users see no change until you commit.", actions),
    errorOutput,
    body.element,
  ];
}
