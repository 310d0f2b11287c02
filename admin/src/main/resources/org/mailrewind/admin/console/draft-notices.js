// Tells the operator when the tab's draft and the cluster's repair are not the same.

/** @import { Draft } from "./draft.js" */
/** @import { Undo } from "./types.js" */
import { renderLinkButton, renderNotice } from "./components.js";
import { button, createRegion, div, span } from "./dom.js";
import {
  acknowledgeRevision,
  buildRewindRequest,
  discardDraft,
  discardNewDraft,
  findNewDraft,
  hasDifferentDraft,
  isRevisedElsewhere,
  listOrphanedDrafts,
  setRevisingDraft,
  updateDraft,
} from "./draft.js";
import { describeScope, formatTime } from "./format.js";
import { getOpenUndo, state, watchState } from "./monitor.js";

export const DIFFERENT_DRAFT_TEXT =
  "Your draft differs from this undo's repair. The preview and the commit do not include it.";

/** @param {Undo} undo */
export function describeRevision(undo) {
  return `The repair was changed elsewhere: ${undo.repair_actor} set revision ${undo.repair_revision} of undo ${undo.id} at ${formatTime(undo.repair_set_at)}.`;
}

/**
 * Returns the notices of Preview and Commit, which follow the open undo until `signal` aborts.
 *
 * @param {AbortSignal} signal
 */
export function renderRevisionNotices(signal) {
  const region = createRegion();
  function updateNotices() {
    const undo = getOpenUndo();
    const isRevised = undo !== null && isRevisedElsewhere(undo);
    const differs = undo !== null && hasDifferentDraft(undo);
    region.update([undo?.id, undo?.repair_revision, isRevised, differs], () => [
      isRevised &&
        renderChoiceNotice(describeRevision(undo), updateNotices, { Dismiss: () => acknowledgeRevision(undo) }),
      differs &&
        renderNotice("warning", span({}, DIFFERENT_DRAFT_TEXT), renderLinkButton("#repair", "Show my draft", "small")),
    ]);
  }
  watchState(signal, updateNotices);
  return region.element;
}

/**
 * Returns the notices of Repair.
 *
 * @param {() => void} onChange called after the operator's choice has changed a draft
 */
export function renderDraftNotices(onChange) {
  const undo = getOpenUndo();
  const newDraft = findNewDraft();
  const isForOtherScope = (/** @type {Draft} */ draft) =>
    undo !== null && describeScope(buildRewindRequest(draft)) !== describeScope(undo);
  const hasOtherScope = newDraft !== null && isForOtherScope(newDraft);
  const orphans = state.undo === undefined ? [] : listOrphanedDrafts();
  return [
    undo &&
      isRevisedElsewhere(undo) &&
      (hasDifferentDraft(undo)
        ? renderChoiceNotice(
            `${describeRevision(undo)} This page shows your draft, and replaying it replaces their repair.`,
            onChange,
            {
              "Load their repair": () => {
                discardDraft();
                acknowledgeRevision(undo);
              },
            },
          )
        : renderChoiceNotice(describeRevision(undo), onChange, { Dismiss: () => acknowledgeRevision(undo) })),
    undo &&
      newDraft &&
      renderChoiceNotice(
        `This page shows the repair of undo ${undo.id}, which ${undo.actor} opened. Your own draft returns when it ends.${hasOtherScope ? " It cannot be used for this undo, which has another scope." : ""}`,
        onChange,
        hasOtherScope
          ? {}
          : {
              "Use my draft for it": () => {
                updateDraft(newDraft);
                discardNewDraft();
              },
            },
      ),
    ...orphans.map(({ undoId, draft }) => {
      const dismissDraft = () => setRevisingDraft(undoId, undefined);
      const restoreDraft = () => {
        dismissDraft();
        updateDraft(draft);
      };
      const text = `Undo ${undoId} ended without the draft that you had for it.`;
      return isForOtherScope(draft)
        ? renderChoiceNotice(`${text} It is for another scope; select New undo to restore it.`, onChange, {
            Dismiss: dismissDraft,
          })
        : renderChoiceNotice(text, onChange, { "Restore my draft": restoreDraft, Dismiss: dismissDraft });
    }),
  ];
}

/**
 * @param {string} text
 * @param {() => void} onChange called after a choice
 * @param {Record<string, () => void>} choices by button text
 */
function renderChoiceNotice(text, onChange, choices) {
  const buttons = Object.entries(choices).map(([title, applyChoice]) => {
    const onclick = () => {
      applyChoice();
      onChange();
    };
    return button({ type: "button", class: "button small", onclick }, title);
  });
  return renderNotice("warning", span({}, text), div("row", buttons));
}
