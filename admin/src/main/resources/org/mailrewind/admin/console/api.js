// The admin API client. The token is in sessionStorage: it survives only a reload, and is never sent implicitly, so
// there is no cross-site request forgery.

import { translateRepairError } from "./error-text.js";

const TOKEN_KEY = "token";
const REQUEST_TIMEOUT_MS = 60_000;
const MAX_ATTEMPT_COUNT = 4;
const RETRY_DELAY_MS = 1_000;

export class ApiError extends Error {
  /**
   * @param {number} status the HTTP status, or 0 without a response
   * @param {{error: string, line?: number, column?: number}} body
   * @param {string} message the text to show
   */
  constructor(status, body, message = body.error) {
    super(message);
    this.apiMessage = body.error;
    this.status = status;
    this.line = body.line;
    this.column = body.column;
  }
}

/** Dispatches `unauthenticated` when a node refuses the token. */
export const sessionEvents = new EventTarget();

// Each node is an origin of its own, so signing out on another node cannot remove this one's token. Leaving does.
if (/** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"))[0]?.type !== "reload") {
  removeToken();
}
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    removeToken();
    location.reload();
  }
});

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** @param {number} delayMs */
export function waitFor(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * @template T
 * @param {string} path
 * @param {RequestInit & {headers?: Record<string, string>}} options
 * @returns {Promise<T>}
 */
async function sendRequest(path, options) {
  let response;
  let body;
  try {
    response = await fetch(`api/v1${path}`, {
      ...options,
      headers: { ...options.headers, Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
      signal: options.signal ?? AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new ApiError(0, { error: `${location.host} did not answer; try again, or open another storage node` });
  }
  if (response.status === 401) {
    removeToken();
    sessionEvents.dispatchEvent(new Event("unauthenticated"));
  }
  if (!response.ok) {
    const isRepairRequest = path.startsWith("/undo/") || path === "/filters/test";
    throw new ApiError(response.status, body, isRepairRequest ? translateRepairError(body.error) : body.error);
  }
  return body;
}

/**
 * @template T
 * @param {string} path
 * @param {Record<string, string>} query empty values are omitted
 * @param {number} timeoutMs
 * @returns {Promise<T>}
 */
export function getJson(path, query = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  return sendRequest(`${path}?${parameters}`, { signal: AbortSignal.timeout(timeoutMs) });
}

/**
 * Repeats a request whose outcome is unknown with the same Idempotency-Key, so it takes effect once.
 *
 * @template T
 * @param {string} path
 * @param {object} body null values are omitted
 * @returns {Promise<T>}
 */
export async function postJson(path, body = {}) {
  const options = {
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-"),
    },
    body: JSON.stringify(body, (_, value) => value ?? undefined),
  };
  for (let attempt = 1; ; attempt++) {
    try {
      return await sendRequest(path, options);
    } catch (error) {
      if (attempt === MAX_ATTEMPT_COUNT || !(error instanceof ApiError && [0, 503].includes(error.status))) {
        throw error;
      }
      await waitFor(RETRY_DELAY_MS);
    }
  }
}
