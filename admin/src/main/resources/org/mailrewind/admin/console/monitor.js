// Polls the state that every view shares. The cluster holds all undo state, so a reload or a second operator sees the
// same undo.

/** @import { Cluster, Latency, Undo } from "./types.js" */
import { ApiError, getJson, postJson, waitFor } from "./api.js";
import { setClusterTime } from "./clock.js";

const UNDO_INTERVAL_MS = 1_000;
const CLUSTER_INTERVAL_MS = 2_000;
/** Short, so that an unresponsive node shows soon. GET /undo waits longer, for a coordinator election. */
const CLUSTER_TIMEOUT_MS = 10_000;
export const LATENCY_WINDOW_MS = 120_000;
/** The selection that shows no undo, so that the operator can draft one beside the open ones. */
export const NEW_UNDO = "new";
const SELECTION_KEY = "selectedUndo";

export const state = {
  /** @type {Undo | null | undefined} null if there has been no undo, undefined until the first response */
  undo: undefined,
  /** @type {Undo | null} while `undo` is aborted, the latest committed undo */
  committedUndo: null,
  /** @type {string[]} the ids of all open undos, oldest first */
  openUndoIds: [],
  /** @type {Cluster | undefined} */
  cluster: undefined,
  /** When `cluster` arrived. */
  clusterTimeMs: 0,
  /** @type {{timeMs: number, p50Ms: number, p99Ms: number}[]} the maximum over the front-ends, oldest first */
  latencySamples: [],
  /** @type {{undo: unknown, cluster: unknown}} the error of each latest poll, or null */
  errors: { undo: null, cluster: null },
};

const changes = new EventTarget();
/** Counts completed actions, so that a poll that started before one cannot overwrite its result. */
let actionCount = 0;
/** @type {string | undefined} */
let acknowledgedFailureId;

function publishChange() {
  changes.dispatchEvent(new Event("change"));
}

/**
 * Calls `listener` now and after every poll, until `signal` aborts.
 *
 * @param {AbortSignal} signal
 * @param {() => void} listener
 */
export function watchState(signal, listener) {
  changes.addEventListener("change", listener, { signal });
  listener();
}

/** Returns the latency at the latest poll, or undefined if no front-end reported one. */
export function findCurrentLatency() {
  return state.latencySamples.findLast(({ timeMs }) => timeMs === state.clusterTimeMs);
}

/** Returns the undo that is neither committed nor aborted, or null. */
export function getOpenUndo() {
  return state.undo && !["committed", "aborted"].includes(state.undo.state) ? state.undo : null;
}

/**
 * Returns the undo whose report is current. An aborted undo changed nothing, so it does not hide a committed one. After
 * a failure that one could be taken for the result, so it waits for {@link revealCommittedUndo}.
 */
export function getReportedUndo() {
  if (state.undo?.state !== "aborted") {
    return state.undo;
  }
  return state.undo.error && state.undo.id !== acknowledgedFailureId ? null : state.committedUndo;
}

export function revealCommittedUndo() {
  acknowledgedFailureId = state.undo?.id;
  publishChange();
}

/** @returns {Promise<Undo[]>} */
async function fetchUndos() {
  /** @type {{undos: Undo[]}} */
  const { undos } = await getJson("/undos");
  return undos;
}

/**
 * @param {Undo[]} undos
 * @returns {Promise<Undo | null>}
 */
async function fetchCommittedUndo(undos) {
  const id = undos.findLast((undo) => undo.state === "committed")?.id;
  return id === undefined ? null : getJson("/undo", { id });
}

/** @returns {Promise<void>} */
async function refreshUndo() {
  const expectedActionCount = actionCount;
  const selection = sessionStorage.getItem(SELECTION_KEY);
  /** @type {Undo | {id: null, state: null, open_undos?: string[]}} */
  const undo = await getJson("/undo", selection && selection !== NEW_UNDO ? { id: selection } : {}).catch((error) => {
    if (error instanceof ApiError && error.status === 404) {
      sessionStorage.removeItem(SELECTION_KEY);
    }
    throw error;
  });
  const finishedAt = undo.state === "aborted" || undo.state === "committed" ? undo.finished_at : null;
  const undos = undo.state === "aborted" || (finishedAt && selection === undo.id) ? await fetchUndos() : [];
  // A selection holds against the undos that were open beside it, but not against those that follow its end.
  if (
    finishedAt &&
    selection === undo.id &&
    actionCount === expectedActionCount &&
    undos.some((later) => Date.parse(later.started_at) > Date.parse(finishedAt))
  ) {
    sessionStorage.removeItem(SELECTION_KEY);
    return refreshUndo();
  }
  const committedUndo = undo.state === "aborted" ? await fetchCommittedUndo(undos) : null;
  if (actionCount === expectedActionCount) {
    state.undo = undo.id === null || selection === NEW_UNDO ? null : undo;
    state.committedUndo = committedUndo;
    state.openUndoIds = undo.open_undos ?? [];
    if (selection === null && undo.id !== null) {
      updateSelection(undo);
    }
  }
}

/**
 * Stays with `undo` if another is open, which would otherwise replace it when it ends.
 *
 * @param {Undo} undo
 */
function updateSelection(undo) {
  if (undo.open_undos?.some((id) => id !== undo.id)) {
    sessionStorage.setItem(SELECTION_KEY, undo.id);
  } else if (undo.open_undos?.length) {
    sessionStorage.removeItem(SELECTION_KEY);
  }
}

/**
 * Makes every view show another undo.
 *
 * @param {string} selection an undo's id, or {@link NEW_UNDO}
 */
export async function selectUndo(selection) {
  sessionStorage.setItem(SELECTION_KEY, selection);
  actionCount++;
  state.errors.undo = await refreshUndo().then(
    () => null,
    (error) => error,
  );
  publishChange();
}

async function refreshCluster() {
  /** @type {Cluster} */
  const cluster = await getJson("/cluster", {}, CLUSTER_TIMEOUT_MS);
  state.cluster = cluster;
  setClusterTime(cluster.time);
  /** @type {Latency[]} */
  const latencies = cluster.nodes.flatMap((node) => (node.state === "up" && node.client_latency) || []);
  const timeMs = Date.now();
  state.clusterTimeMs = timeMs;
  state.latencySamples = state.latencySamples.filter((sample) => sample.timeMs > timeMs - LATENCY_WINDOW_MS);
  if (latencies.length > 0) {
    state.latencySamples.push({
      timeMs,
      p50Ms: Math.max(...latencies.map((latency) => latency.p50_ms)),
      p99Ms: Math.max(...latencies.map((latency) => latency.p99_ms)),
    });
  }
}

/**
 * @param {"undo" | "cluster"} name
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 */
async function pollResource(name, refresh, intervalMs, signal) {
  while (!signal.aborted) {
    state.errors[name] = await refresh().then(
      () => null,
      (error) => error,
    );
    publishChange();
    await waitFor(intervalMs);
  }
}

/** @param {AbortSignal} signal */
export function startPolling(signal) {
  void pollResource("undo", refreshUndo, UNDO_INTERVAL_MS, signal);
  void pollResource("cluster", refreshCluster, CLUSTER_INTERVAL_MS, signal);
}

/**
 * For a helpdesk token, which can read neither the cluster nor an undo.
 *
 * @param {AbortSignal} signal
 */
export function startConnectionPolling(signal) {
  void pollResource("cluster", () => getJson("/identity", {}, CLUSTER_TIMEOUT_MS), CLUSTER_INTERVAL_MS, signal);
}

/**
 * @param {"run" | "rewind" | "repair" | "replay" | "commit" | "abort" | "pause" | "resume" | "verify"} action
 * @param {Undo | null} undo the undo that the operator saw, so that the action cannot reach a later one
 * @param {object} body
 */
export async function changeUndo(action, undo, body = {}) {
  /** @type {Undo} */
  const changed = await postJson(`/undo/${action}${undo ? `?id=${undo.id}` : ""}`, body);
  state[action === "verify" && changed.id !== state.undo?.id ? "committedUndo" : "undo"] = changed;
  if (undo === null) {
    sessionStorage.setItem(SELECTION_KEY, changed.id);
    updateSelection(changed);
  }
  actionCount++;
  publishChange();
  return changed;
}
