// The operator actions that can start an incident, as candidates for the rewind point.

/** @import { Filter, ListedUndo, Operation, Snapshot, VerdictCount } from "./types.js" */
import { getJson } from "./api.js";
import { getClusterTimeMs } from "./clock.js";
import { getDraft, updateDraft } from "./draft.js";
import { addTimeZone, describeOperation, describeScope, formatQuantity } from "./format.js";

/** @typedef {{filters: Filter[], operations: Operation[], snapshots: Snapshot[], undos: ListedUndo[]}} History */

/**
 * `point` is the rewind point just before the event, and `repair` the draft fields that counteract it.
 *
 * @typedef {{kind: "filter" | "operation" | "snapshot" | "undo", timeMs: number, label: string, description: string,
 *   actor: string, point: string, repair: Partial<import("./draft.js").Draft>, verdicts?: VerdictCount[]}} ClusterEvent
 */

/** @returns {Promise<History>} */
export async function fetchHistory() {
  const responses = await Promise.all(["/filters", "/operations", "/snapshots", "/undos"].map((path) => getJson(path)));
  return Object.assign({}, ...responses);
}

/**
 * Names each undo, with its scope if it has one.
 *
 * @param {string[]} ids
 * @param {ListedUndo[]} undos
 */
function formatUndoIds(ids, undos) {
  return undos
    .filter(({ id }) => ids.includes(id))
    .map((undo) => (describeScope(undo) ? `${undo.id} (only ${describeScope(undo)})` : undo.id))
    .join(", ");
}

/**
 * @param {Operation} operation
 * @param {ListedUndo[]} undos
 */
export function describeOperationEffect(operation, undos) {
  const cancellations = formatUndoIds(operation.cancelled_by, undos);
  const incompleteCancellations = formatUndoIds(operation.incomplete_cancellations ?? [], undos);
  return (
    describeOperation(operation) +
    (cancellations && `; cancelled by ${cancellations}`) +
    (incompleteCancellations && `; the cancellation by ${incompleteCancellations} skipped mailboxes`)
  );
}

/**
 * @param {ListedUndo} undo
 * @param {ListedUndo[]} undos
 */
export function describeUndoEffect(undo, undos) {
  const reverts = formatUndoIds(undo.reverted_by, undos);
  return (
    `Rewound to ${undo.to} and changed ${formatQuantity(undo.mailboxes_changed, "mailbox", "mailboxes")}` +
    (reverts && `; ${undo.in_force ? "partly " : ""}reverted by ${reverts}`)
  );
}

/**
 * Returns the events, newest first.
 *
 * @param {History} history
 * @returns {ClusterEvent[]}
 */
export function listEvents({ filters, operations, snapshots, undos }) {
  /** @type {ClusterEvent[]} */
  const events = [];
  const defaultRepair = {
    replacesFilter: null,
    since: "",
    until: "",
    rescan: false,
    cancelOperations: [],
    cancelClients: "",
    revertUndos: [],
  };
  for (const filter of filters) {
    if (filter.time !== null) {
      events.push({
        kind: "filter",
        timeMs: Date.parse(filter.time),
        label: `Filter v${filter.version}`,
        description: `${filter.active ? "Active" : "Replaced"}${filter.undo_id ? `, from undo ${filter.undo_id}` : ""}`,
        actor: filter.actor ?? "",
        point: `filter:${filter.version}`,
        repair: defaultRepair,
        verdicts: filter.verdicts,
      });
    }
  }
  for (const operation of operations) {
    events.push({
      kind: "operation",
      timeMs: Date.parse(operation.time),
      label: `Operation ${operation.operation_id}`,
      description: describeOperationEffect(operation, undos),
      actor: operation.actor,
      point: operation.rewind_point,
      repair: { ...defaultRepair, cancelOperations: [operation.operation_id] },
    });
  }
  for (const snapshot of snapshots.filter(({ complete }) => complete)) {
    events.push({
      kind: "snapshot",
      timeMs: Date.parse(snapshot.time),
      label: "Snapshot",
      description: snapshot.name,
      actor: snapshot.actor,
      point: `snapshot:${snapshot.name}`,
      repair: defaultRepair,
    });
  }
  for (const undo of undos.filter(({ state }) => state === "committed")) {
    events.push({
      kind: "undo",
      timeMs: Date.parse(undo.finished_at ?? undo.started_at),
      label: `Undo ${undo.id}`,
      description: describeUndoEffect(undo, undos),
      actor: `Opened by ${undo.actor}`,
      point: undo.to,
      repair: { ...defaultRepair, revertUndos: undo.in_force ? [undo.id] : [] },
    });
  }
  return events.sort((left, right) => right.timeMs - left.timeMs);
}

/**
 * Returns the time of a rewind point for the chart, or NaN if it has none. The API validates the point.
 *
 * @param {string} point
 * @param {ClusterEvent[]} events
 */
export function findPointTimeMs(point, events) {
  const event = events.find((candidate) => candidate.kind !== "undo" && candidate.point === point);
  if (event) {
    return event.timeMs;
  }
  if (/^(\d+[dhms])+$/.test(point)) {
    /** @type {Record<string, number>} */
    const unitMs = { d: 86_400_000, h: 3_600_000, m: 60_000, s: 1_000 };
    const parts = [...point.matchAll(/(\d+)(\w)/g)];
    return parts.reduce((timeMs, [, count, unit]) => timeMs - Number(count) * unitMs[unit], getClusterTimeMs());
  }
  return /^\d{4}-/.test(point) ? Date.parse(addTimeZone(point)) : NaN;
}

/** Clears the draft's `since` if it is the rewind point's displayed time, which is rounded down and so precedes it. */
export async function dropRedundantSince() {
  const { to, since } = getDraft();
  const rewindMs = since === "" ? NaN : findPointTimeMs(to, listEvents(await fetchHistory()));
  if (Date.parse(addTimeZone(since)) === rewindMs - (rewindMs % 1_000)) {
    updateDraft({ since: "" });
  }
}
