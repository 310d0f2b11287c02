// The undo that the operator is preparing and has not sent. It is in sessionStorage, so a reload loses no edit.

/** @import { Undo } from "./types.js" */

/**
 * Lists are the text of their fields. `source` is null until the editor has loaded a script. `base` identifies the
 * open undo and repair that the draft was copied from, and is empty for a new undo. `replacedSource` is the
 * script that such a copy overwrote.
 *
 * @typedef {{base: string, to: string, mailboxes: string, domains: string, replacesFilter: boolean,
 *   source: string | null, since: string, until: string, cancelOperations: string[], cancelClients: string,
 *   revertUndos: string[], replacedSource: string | null}} Draft
 */

const DRAFT_KEY = "draft";

/** @returns {Draft} */
function createEmptyDraft() {
  return {
    base: "",
    to: "",
    mailboxes: "",
    domains: "",
    replacesFilter: true,
    source: null,
    since: "",
    until: "",
    cancelOperations: [],
    cancelClients: "",
    revertUndos: [],
    replacedSource: null,
  };
}

/** @returns {Draft} */
export function getDraft() {
  return { ...createEmptyDraft(), ...JSON.parse(sessionStorage.getItem(DRAFT_KEY) ?? "{}") };
}

/** @param {Partial<Draft>} fields */
export function updateDraft(fields) {
  sessionStorage.setItem(DRAFT_KEY, JSON.stringify({ ...getDraft(), ...fields }));
}

/**
 * Copies an open undo's repair unless the draft already derives from it. A commit ends the draft; an abort keeps it
 * for another attempt.
 *
 * @param {Undo | null} undo the latest undo
 */
export function synchronizeDraft(undo) {
  const { base, source, replacesFilter } = getDraft();
  if (undo === null || undo.state === "aborted") {
    updateDraft({ base: "" });
  } else if (undo.state === "committed") {
    updateDraft(base === "" ? {} : createEmptyDraft());
  } else if (base !== getRepairKey(undo)) {
    updateDraft({
      base: getRepairKey(undo),
      to: undo.to,
      mailboxes: undo.mailboxes.join(", "),
      domains: undo.domains.join(", "),
      replacesFilter: undo.repair.filter !== null,
      source: undo.repair.filter,
      since: undo.repair.since ?? "",
      until: undo.repair.until ?? "",
      cancelOperations: undo.repair.cancel_operations,
      cancelClients: undo.repair.cancel_clients.join(", "),
      revertUndos: undo.repair.revert_undos,
      replacedSource: replacesFilter && source !== undo.repair.filter ? source : null,
    });
  }
}

/**
 * Returns a value that changes when another undo opens or the repair is revised.
 *
 * @param {Undo} undo
 */
export function getRepairKey(undo) {
  return JSON.stringify([undo.repair_revision, undo.repair]);
}

/** @param {string} text */
function splitList(text) {
  return text.split(/[\s,]+/).filter((item) => item !== "");
}

/** @param {Draft} draft */
export function buildRewindRequest(draft) {
  return { to: draft.to, mailboxes: splitList(draft.mailboxes), domains: splitList(draft.domains) };
}

/** @param {Draft} draft */
export function buildRepairRequest(draft) {
  return {
    filter: draft.replacesFilter ? draft.source : null,
    since: draft.since.trim() || null,
    until: draft.until.trim() || null,
    cancel_operations: draft.cancelOperations,
    cancel_clients: splitList(draft.cancelClients),
    revert_undos: draft.revertUndos,
  };
}
