// What the console shows while its own node does not answer.

/** @import { ClusterNode } from "./types.js" */
import { removeToken } from "./api.js";
import { formatError, renderNotice } from "./components.js";
import { a, createRegion, div, span } from "./dom.js";
import { formatTime } from "./format.js";
import { state, watchState } from "./monitor.js";

const MAX_LINK_COUNT = 5;

/** @param {ClusterNode} node */
function getConsoleUrl({ host, admin_port: port }) {
  return new URL(`${location.protocol}//${host.includes(":") ? `[${host}]` : host}:${port}/${location.hash}`);
}

/** Links to the same view on the other storage nodes that were up at the last answer. A link also signs out
 * here, because the other node's page cannot reach this one's storage. */
function renderNodeLinks() {
  const ownHost = location.host.replace(/^localhost:/, "127.0.0.1:");
  const links = (state.cluster?.nodes ?? [])
    .filter((node) => node.role === "storage" && node.state === "up" && getConsoleUrl(node).host !== ownHost)
    .slice(0, MAX_LINK_COUNT)
    .map((node) => a({ href: getConsoleUrl(node).href, onclick: removeToken }, node.name));
  return links.length > 0 && div("row", "Continue on", links);
}

/** @param {AbortSignal} signal */
export function renderConnectionNotice(signal) {
  const region = createRegion("connection-error");
  watchState(signal, () => {
    const { cluster: clusterError, undo: undoError } = state.errors;
    const subject =
      clusterError && state.cluster
        ? `These figures are stale, from ${formatTime(state.cluster.time)}`
        : "This page may be out of date";
    const error = clusterError ?? undoError;
    const message = error ? `${subject}: ${formatError(error)}` : null;
    region.element.classList.toggle("stale", clusterError !== null);
    region.update(
      [message, location.hash],
      () => message && renderNotice("warning", span({}, message), clusterError !== null && renderNodeLinks()),
    );
  });
  return region.element;
}
