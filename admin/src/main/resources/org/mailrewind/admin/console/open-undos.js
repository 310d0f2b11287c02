// The list of open undos, which selects the one that the views show.

import { button, createRegion, div, span } from "./dom.js";
import { NEW_UNDO, selectUndo, state, watchState } from "./monitor.js";

/**
 * @param {string} selection
 * @param {string} title
 */
function renderChoice(selection, title) {
  const isShown = selection === (state.undo?.id ?? NEW_UNDO);
  async function showUndo() {
    await selectUndo(selection);
    const hash = selection === NEW_UNDO ? "#deliveries" : "#commit";
    if (location.hash === hash) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    } else {
      location.hash = hash;
    }
  }
  const className = isShown ? "button small primary" : "button small";
  return button({ type: "button", class: className, "aria-pressed": String(isShown), onclick: showUndo }, title);
}

/** @param {AbortSignal} signal */
export function renderOpenUndos(signal) {
  const region = createRegion();
  watchState(signal, () =>
    region.update(
      [state.openUndoIds, state.undo?.id],
      () =>
        state.openUndoIds.length > 0 &&
        div(
          { class: "row open-undos", role: "group", "aria-label": "Open undos" },
          span("muted", "Open undos"),
          state.openUndoIds.map((id) => renderChoice(id, id)),
          renderChoice(NEW_UNDO, "New undo"),
        ),
    ),
  );
  return region.element;
}
