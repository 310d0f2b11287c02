/** @import { Cluster, ClusterNode, ViewContext } from "./types.js" */
import {
  renderBadge,
  renderCard,
  renderEmptyState,
  renderLoading,
  renderNotice,
  renderPageHeader,
  renderStatistics,
  renderTable,
} from "./components.js";
import { createRegion, div, li, span, ul } from "./dom.js";
import { formatCount, formatLatency, formatQuantity } from "./format.js";
import { state, watchState } from "./monitor.js";

/** @param {Cluster} cluster */
export function renderClusterBadge(cluster) {
  if (cluster.healthy && cluster.warnings.length > 0) {
    return renderBadge("warning", `Cluster healthy, ${formatQuantity(cluster.warnings.length, "warning")}`);
  }
  if (cluster.healthy) {
    return renderBadge("success", "Cluster healthy");
  }
  if (!cluster.serving && cluster.leaderless_shards.length === cluster.shard_count) {
    return renderBadge("danger", "Cluster unavailable");
  }
  return cluster.serving
    ? renderBadge("warning", "Cluster degraded")
    : renderBadge("danger", "Cluster partly unavailable");
}

/**
 * Lists the nodes that are down first.
 *
 * @param {Cluster} cluster
 * @param {ClusterNode["role"]} role
 */
function listNodes(cluster, role) {
  return cluster.nodes
    .filter((node) => node.role === role)
    .sort(
      (left, right) =>
        left.state.localeCompare(right.state) || left.name.localeCompare(right.name, "en", { numeric: true }),
    );
}

/** @param {ClusterNode[]} nodes */
function formatUpCount(nodes) {
  return `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`;
}

/** @param {ClusterNode} node */
function renderNodeState(node) {
  if (state.errors.cluster) {
    return renderBadge("neutral", `was ${node.state}`);
  }
  return div(
    "row",
    renderBadge(node.state === "up" ? "success" : "danger", node.state),
    node.membership !== undefined && node.membership !== "active" && renderBadge("warning", node.membership),
  );
}

/** @param {Cluster} cluster */
function renderShards(cluster) {
  const leaderless = new Set(cluster.leaderless_shards);
  const degraded = new Set(cluster.degraded_shards);
  const conditions = [
    { name: "healthy", count: cluster.shard_count - leaderless.size - degraded.size },
    { name: "degraded", count: degraded.size },
    { name: "leaderless", count: leaderless.size },
  ];
  return renderCard(
    "Shards",
    div(
      "legend",
      conditions.map(({ name, count }) => span({}, span(`swatch ${name}`), `${formatCount(count)} ${name}`)),
    ),
    div(
      { class: "shard-grid", "aria-hidden": "true" },
      Array.from({ length: cluster.shard_count }, (_, shard) => {
        const condition = leaderless.has(shard) ? "leaderless" : degraded.has(shard) ? "degraded" : "healthy";
        return span({ class: `swatch ${condition}`, title: `Shard ${shard}: ${condition}` });
      }),
    ),
  );
}

/**
 * @param {import("./components.js").Tone} tone
 * @param {string[]} messages
 */
function renderMessages(tone, messages) {
  return (
    messages.length > 0 &&
    renderNotice(
      tone,
      ul(
        {},
        messages.map((message) => li({}, message)),
      ),
    )
  );
}

/** @param {Cluster} cluster */
function renderOverview(cluster) {
  const statistics = [
    ["Storage nodes up", formatUpCount(listNodes(cluster, "storage"))],
    ["Front-ends up", formatUpCount(listNodes(cluster, "frontend"))],
    [
      "Shards with a leader",
      `${cluster.shard_count - cluster.leaderless_shards.length} of ${cluster.shard_count}`,
      cluster.moving_shards > 0 ? `${formatQuantity(cluster.moving_shards, "shard")} moving` : "",
    ],
    ["Coordinator leader", cluster.coordinator_leader ?? "None", `Feature level ${cluster.feature_level}`],
  ];
  return [
    renderMessages(cluster.serving ? "warning" : "danger", cluster.problems),
    renderMessages("warning", cluster.warnings),
    renderStatistics(
      statistics.map(([name, value, detail]) =>
        state.errors.cluster ? [name, "Unknown", `Stale: was ${value}`] : [name, value, detail],
      ),
    ),
    renderShards(cluster),
  ];
}

/** @param {ClusterNode[]} nodes */
function renderStorageNodes(nodes) {
  return renderTable(nodes, [
    ["Node", (node) => [node.name, node.coordinator && span("muted small", " · coordinator replica")]],
    ["State", renderNodeState],
    ["Host", (node) => node.host],
    ["Version", (node) => node.version ?? "–"],
    ["Zone", (node) => node.zone || "–"],
    ["Replicas", (node) => formatCount(node.replicas ?? 0), "number"],
    ["Leaders", (node) => formatCount(node.leaders ?? 0), "number"],
    ["Clock offset", (node) => (node.state === "up" ? `${node.clock_offset_ms ?? 0} ms` : "–"), "number"],
  ]);
}

/** @param {ClusterNode[]} nodes */
function renderFrontends(nodes) {
  if (nodes.length === 0) {
    return renderEmptyState("No front-ends", "Clients cannot connect until one is started.");
  }
  /** @type {(key: "p50_ms" | "p99_ms" | "max_ms") => (node: ClusterNode) => string} */
  const createLatencyCell = (key) => (node) => (node.client_latency ? formatLatency(node.client_latency[key]) : "–");
  return renderTable(nodes, [
    ["Node", (node) => node.name],
    ["State", renderNodeState],
    ["Host", (node) => node.host],
    ["Version", (node) => node.version ?? "–"],
    ["IMAP port", (node) => String(node.imap_port || "–"), "number"],
    ["SMTP port", (node) => String(node.smtp_port || "–"), "number"],
    ["Latency p50", createLatencyCell("p50_ms"), "number"],
    ["p99", createLatencyCell("p99_ms"), "number"],
    ["Maximum", createLatencyCell("max_ms"), "number"],
  ]);
}

/** @param {ViewContext} context */
export function renderClusterView({ signal }) {
  const overview = createRegion();
  const tables = createRegion("stack unbounded");
  watchState(signal, () => {
    const { cluster } = state;
    const isStale = state.errors.cluster !== null;
    overview.update(cluster && { ...cluster, isStale, nodes: cluster.nodes.map((node) => node.state) }, () =>
      cluster ? renderOverview(cluster) : renderLoading(),
    );
    tables.update(
      [cluster?.nodes, isStale],
      () =>
        cluster && [
          renderCard("Storage nodes", null, renderStorageNodes(listNodes(cluster, "storage"))),
          renderCard("Front-ends", null, renderFrontends(listNodes(cluster, "frontend"))),
        ],
    );
  });
  return [
    renderPageHeader("Cluster", "A shard is healthy when it has a leader and all its replicas have caught up."),
    overview.element,
    tables.element,
  ];
}
