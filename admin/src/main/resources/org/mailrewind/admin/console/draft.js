// The repair that the operator is editing. It is in sessionStorage, so a reload loses no edit.
//
// The draft of a new undo and the draft that revises an open one are stored apart. So another operator's undo cannot
// overwrite the first, and nothing of an ended undo enters the next one unless the operator asks for it.

/** @import { Undo } from "./types.js" */
import { addTimeZone, extendToEndOfSecond } from "./format.js";
import { getOpenUndo, state } from "./monitor.js";

/**
 * Lists are the text of their fields. `replacesFilter` is null until the operator chooses or edits the script.
 * `source` is null until then too, and stands for the active filter. `activeVersion` is the filter version that was
 * active when `source` was last edited. `sentAt` is when an undo got this `source`. `isPrepared` means that an event
 * selected the cancellations. `deselectedIds` are those that a new rewind point has dropped. `userFilter` comes
 * from a repair that the command line set, and is sent unless `omitsUserFilter`.
 *
 * @typedef {{to: string, mailboxes: string, domains: string, replacesFilter: boolean | null, source: string | null,
 *   activeVersion: number | null, since: string, until: string, cancelOperations: string[], cancelClients: string,
 *   revertUndos: string[], rescan: boolean, rescore: boolean, rescanIf: string, sentAt?: string,
 *   isPrepared?: boolean, deselectedIds?: string[], userFilter?: string | null, omitsUserFilter?: boolean}} Draft
 */

/**
 * By undo id, `revisingDrafts` has the draft, and `knownRevisions` the last repair that the operator sent or acknowledged.
 *
 * @typedef {{newDraft: Draft, revisingDrafts: Record<string, Draft | undefined>,
 *   knownRevisions: Record<string, number>,
 *   pendingRun: {previousUndoId: string | null, summary: string}}} StoredItems
 */

/** @type {Draft} */
const EMPTY_DRAFT = {
  to: "",
  mailboxes: "",
  domains: "",
  replacesFilter: null,
  source: null,
  activeVersion: null,
  since: "",
  until: "",
  cancelOperations: [],
  cancelClients: "",
  revertUndos: [],
  rescan: false,
  rescore: false,
  rescanIf: "",
};

/**
 * @template {keyof StoredItems} K
 * @param {K} key
 * @returns {StoredItems[K] | null}
 */
function readItem(key) {
  return JSON.parse(sessionStorage.getItem(key) ?? "null");
}

/**
 * @template {keyof StoredItems} K
 * @param {K} key
 * @param {StoredItems[K] | null} value
 */
function writeItem(key, value) {
  sessionStorage.setItem(key, JSON.stringify(value));
}

/**
 * The API omits a fraction of zero, and a time without one would stand for its whole second.
 *
 * @param {string | null | undefined} until
 */
function formatExactUntil(until) {
  return (until ?? "").replace(/^(\d{4}-.*:\d\d)Z$/, "$1.000Z");
}

/**
 * @param {Undo} undo
 * @returns {Draft}
 */
export function createDraft({ to, mailboxes, domains, repair, repair_set_at: sentAt }) {
  return {
    to,
    mailboxes: mailboxes.join(", "),
    domains: domains.join(", "),
    replacesFilter: repair.filter !== null,
    source: repair.filter,
    activeVersion: null,
    sentAt,
    since: repair.since ?? "",
    until: formatExactUntil(repair.until),
    cancelOperations: repair.cancel_operations,
    cancelClients: repair.cancel_clients.join(", "),
    revertUndos: repair.revert_undos,
    rescan: repair.rescan,
    rescore: repair.rescore,
    rescanIf: repair.rescan_if ?? "",
    userFilter: repair.user_filter,
    omitsUserFilter: false,
  };
}

/** Returns the draft that revises the open undo or, if none is open, the draft of a new undo. */
export function getDraft() {
  const undo = getOpenUndo();
  if (undo === null) {
    return findNewDraft() ?? EMPTY_DRAFT;
  }
  return findRevisingDraft(undo.id) ?? createDraft(undo);
}

/** @param {string} undoId */
function findRevisingDraft(undoId) {
  return readItem("revisingDrafts")?.[undoId];
}

/**
 * @param {string} undoId
 * @param {Draft | undefined} draft undefined discards it
 */
export function setRevisingDraft(undoId, draft) {
  writeItem("revisingDrafts", { ...readItem("revisingDrafts"), [undoId]: draft });
}

/** @param {Partial<Draft>} fields an open undo keeps its rewind point and scope */
export function updateDraft(fields) {
  const undo = getOpenUndo();
  const draft = { ...getDraft(), ...fields };
  if (undo === null) {
    writeItem("newDraft", draft);
  } else {
    const { to, mailboxes, domains } = createDraft(undo);
    setRevisingDraft(undo.id, { ...draft, to, mailboxes, domains });
  }
}

/**
 * Selects a rewind point that is no event's, and drops the cancellation that an earlier event had prepared.
 *
 * @param {string} to
 */
export function setRewindPoint(to) {
  const { isPrepared, cancelOperations, revertUndos } = getDraft();
  const deselectedIds = [...cancelOperations, ...revertUndos];
  updateDraft(isPrepared ? { to, cancelOperations: [], revertUndos: [], isPrepared: false, deselectedIds } : { to });
}

/** Empties the draft of a new undo, or resets that of the open undo to its repair. */
export function discardDraft() {
  const undo = getOpenUndo();
  if (undo) {
    setRevisingDraft(undo.id, undefined);
  } else {
    discardNewDraft();
  }
}

/** Returns the draft of a new undo, also while another undo is open. */
export function findNewDraft() {
  return readItem("newDraft");
}

export function discardNewDraft() {
  writeItem("newDraft", null);
}

/** Returns the drafts of the undos that have ended with a different repair. */
export function listOrphanedDrafts() {
  const isOpen = (/** @type {string} */ id) =>
    id === state.undo?.id ? getOpenUndo() !== null : state.openUndoIds.includes(id);
  return Object.entries(readItem("revisingDrafts") ?? {}).flatMap(([undoId, draft]) =>
    draft && !isOpen(undoId) ? [{ undoId, draft }] : [],
  );
}

/** Call it after every poll. It notes an undo's first revision, and drops the draft of one that ended as drafted. */
export function synchronizeDraft() {
  const { undo } = state;
  const pending = readItem("pendingRun");
  if (undo && pending && pending.previousUndoId !== undo.id) {
    // The page may have been reloaded before the answer to its own request arrived.
    if (pending.summary === summarizeDraft(createDraft(undo))) {
      recordSentRepair(undo);
      discardNewDraft();
    }
    setPendingRun(null);
  }
  const known = readItem("knownRevisions");
  if (undo && known?.[undo.id] === undefined) {
    // Every revision of an undo that follows a known one is new to the operator.
    writeItem("knownRevisions", { ...known, [undo.id]: known ? 0 : undo.repair_revision });
  }
  if (undo && getOpenUndo() === null && findRevisingDraft(undo.id) && !hasDifferentDraft(undo)) {
    setRevisingDraft(undo.id, undefined);
  }
}

/** @param {Draft | null} draft the draft of a new undo that is being sent, or null once the request has ended */
export function setPendingRun(draft) {
  writeItem("pendingRun", draft && { previousUndoId: state.undo?.id ?? null, summary: summarizeDraft(draft) });
}

/**
 * Describes a draft without the points and addresses, which the cluster spells in its own way.
 *
 * @param {Draft} draft
 */
function summarizeDraft(draft) {
  const { filter, cancel_operations: operations, revert_undos: undos, rescan } = buildRepairRequest(draft);
  const listLengths = [draft.mailboxes, draft.cancelClients].map((text) => new Set(splitList(text)).size);
  return JSON.stringify([filter, operations, undos, rescan, listLengths]);
}

/**
 * Keeps a copy of the repair that the operator has sent, which survives another operator's revision.
 *
 * @param {Undo} undo
 */
export function recordSentRepair(undo) {
  setRevisingDraft(undo.id, createDraft(undo));
  acknowledgeRevision(undo);
}

/** @param {Undo} undo */
export function acknowledgeRevision(undo) {
  writeItem("knownRevisions", { ...readItem("knownRevisions"), [undo.id]: undo.repair_revision });
}

/** @param {Undo} undo */
export function isRevisedElsewhere(undo) {
  return (readItem("knownRevisions")?.[undo.id] ?? Infinity) < undo.repair_revision;
}

/** @param {Undo} undo */
export function hasDifferentDraft(undo) {
  const draft = findRevisingDraft(undo.id);
  return (
    draft !== undefined &&
    JSON.stringify(buildRepairRequest(draft)) !== JSON.stringify(buildRepairRequest(createDraft(undo)))
  );
}

/**
 * Unless the operator has chosen, only a rewind to a filter change with no other repair replaces the filter.
 *
 * @param {Draft} draft
 */
export function replacesFilter(draft) {
  return draft.replacesFilter ?? (/^filter:/i.test(draft.to) && !hasOtherRepair(draft));
}

/** @param {Draft} draft */
export function isRepairEmpty(draft) {
  return !replacesFilter(draft) && !hasOtherRepair(draft);
}

/** @param {Draft} draft */
function hasOtherRepair(draft) {
  const { cancelOperations, revertUndos, cancelClients, rescan } = draft;
  const cancellationCount = cancelOperations.length + revertUndos.length + splitList(cancelClients).length;
  return rescan || cancellationCount > 0 || findUserFilter(draft) !== null;
}

/** @param {Draft} draft */
function findUserFilter({ userFilter = null, omitsUserFilter }) {
  return omitsUserFilter ? null : userFilter;
}

/** @param {string} text */
function splitList(text) {
  return text.split(/[\s,]+/).filter((item) => item !== "");
}

/** @param {Draft} draft */
export function buildRewindRequest(draft) {
  return {
    to: addTimeZone(draft.to) || null,
    mailboxes: splitList(draft.mailboxes),
    domains: splitList(draft.domains),
  };
}

/** @param {Draft} draft */
export function buildRepairRequest(draft) {
  return {
    filter: replacesFilter(draft) ? (draft.source ?? undefined) : null,
    user_filter: findUserFilter(draft),
    since: addTimeZone(draft.since) || null,
    until: extendToEndOfSecond(draft.until) || null,
    cancel_operations: draft.cancelOperations.toSorted(),
    cancel_clients: splitList(draft.cancelClients),
    revert_undos: draft.revertUndos.toSorted(),
    rescan: draft.rescan || null,
    rescore: (draft.rescan && draft.rescore) || null,
    rescan_if: (draft.rescan && draft.rescanIf) || null,
  };
}
