// Step 2: describe the repair and start the replay.

/** @import { Content } from "./dom.js" */
/** @import { History } from "./events.js" */
/** @import { Undo, ViewContext } from "./types.js" */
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
} from "./components.js";
import { createRegion, div, fieldset, legend, p, span, strong } from "./dom.js";
import {
  buildRepairRequest,
  buildRewindRequest,
  getDraft,
  getRepairKey,
  synchronizeDraft,
  updateDraft,
} from "./draft.js";
import { fetchHistory } from "./events.js";
import { describeOperation, formatTime } from "./format.js";
import { changeUndo, getOpenUndo, state, watchState } from "./monitor.js";
import { renderFilterRepair } from "./repair-filter.js";

const MAX_CHOICE_COUNT = 100;

/**
 * @param {"to" | "mailboxes" | "domains" | "since" | "until" | "cancelClients"} name
 * @param {string} title
 * @param {string} placeholder
 * @param {boolean} disabled
 */
function renderDraftField(name, title, placeholder, disabled = false) {
  const control = createTextInput({ name, placeholder, disabled, value: getDraft()[name] });
  control.addEventListener("input", () => updateDraft({ [name]: control.value.trim() }));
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
          updateDraft({ [name]: [...getDraft()[name].filter((other) => other !== id), ...(checked ? [id] : [])] }),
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
        description: describeOperation(operation),
      })),
      "There has been no purge or mailbox deletion.",
    ),
    renderChoices(
      "revertUndos",
      "Revert undos",
      undos
        .filter((undo) => undo.state === "committed")
        .map((undo) => ({ id: undo.id, time: undo.started_at, description: `Rewound to ${undo.to}` })),
      "No undo has been committed.",
    ),
    renderDraftField("cancelClients", "Cancel the actions of these client IP addresses", "None"),
  );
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
    p("muted small", "The range limits the filter and the cancelled clients. Separate list items with commas."),
  );
}

/** @param {Undo | null} undo the open undo, whose repair is replaced */
async function startReplay(undo) {
  const draft = getDraft();
  if (draft.to === "") {
    throw new Error("The rewind point is empty. Select one under Deliveries, or type it under Range and scope.");
  }
  if (undo) {
    await changeUndo("repair", undo, buildRepairRequest(draft));
    await changeUndo("replay", undo);
  } else {
    await changeUndo("run", null, { ...buildRewindRequest(draft), ...buildRepairRequest(draft), commit: false });
  }
  synchronizeDraft(state.undo ?? null);
  location.hash = "preview";
}

/** @param {ViewContext} context */
export function renderRepairView({ signal, readOnly }) {
  const actions = createRegion("row");
  const body = createRegion();
  const errorOutput = div("stack");

  /**
   * @param {Undo | null} undo
   * @returns {Content}
   */
  function renderBody(undo) {
    if (state.undo === undefined) {
      return renderLoading();
    }
    if (undo?.state === "committing") {
      return renderNotice(
        "info",
        span({}, `Undo ${undo.id} is committing, so its repair is final.`),
        renderLinkButton("#commit", "Show progress", "small"),
      );
    }
    synchronizeDraft(state.undo);
    const loader = createLoader();
    void loader.load(async () => {
      const history = await fetchHistory();
      const content = [
        await renderFilterRepair(history.filters),
        div("columns", renderScope(undo), renderCancellations(history)),
      ];
      // The button appears only now, when the draft holds the script that the operator sees.
      if (loader.element.isConnected) {
        actions.update(true, () =>
          renderActionButton("Replay and preview", { variant: "primary", readOnly, errorOutput }, () =>
            startReplay(undo),
          ),
        );
      }
      return content;
    });
    return loader.element;
  }

  watchState(signal, () => {
    const undo = getOpenUndo();
    body.update([state.undo === undefined, undo && getRepairKey(undo), undo?.state === "committing"], () => {
      actions.update(false, () => null);
      return renderBody(undo);
    });
  });
  return [
    renderPageHeader(
      "Repair",
      "Describe what should have happened. Users see no change until you commit.",
      actions.element,
    ),
    errorOutput,
    body.element,
  ];
}
