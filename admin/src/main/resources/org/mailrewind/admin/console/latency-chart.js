import { renderCard, renderEmptyState } from "./components.js";
import { computeAxisStep, renderValueAxis } from "./delivery-chart.js";
import { createSvg, div, p, span } from "./dom.js";
import { formatLatency } from "./format.js";
import { findCurrentLatency, LATENCY_WINDOW_MS, state } from "./monitor.js";

const PLOT = { left: 36, right: 556, top: 8, bottom: 130 };

/** Shows the samples that this page has collected since it was loaded. */
export function renderLatencyCard() {
  const samples = state.latencySamples;
  const latest = findCurrentLatency();
  if (samples.length === 0) {
    return renderCard(
      "Client latency",
      null,
      renderEmptyState("No measurements", "No front-end has reported in the last 2 minutes."),
    );
  }
  const step = computeAxisStep(Math.max(...samples.map(({ p99Ms }) => p99Ms)));
  const lines = /** @type {const} */ ([
    ["p50", "p50Ms", "series-2"],
    ["p99", "p99Ms", "series-0"],
  ]);
  return renderCard(
    "Client latency",
    div(
      "legend",
      lines.map(([name, key, className]) =>
        span({}, span(`swatch ${className}`), `${name} ${latest ? formatLatency(latest[key]) : "unknown"}`),
      ),
    ),
    createSvg(
      "svg",
      { class: "chart", viewBox: "0 0 560 150", role: "img", "aria-label": "Client latency in the last 2 minutes" },
      renderValueAxis(step, PLOT),
      createSvg("text", { x: PLOT.left, y: 146 }, "2 min ago"),
      createSvg("text", { x: PLOT.right, y: 146, "text-anchor": "end" }, "now"),
      lines.map(([, key, className]) => {
        const points = samples.map((sample) => [
          PLOT.right - ((state.clusterTimeMs - sample.timeMs) / LATENCY_WINDOW_MS) * (PLOT.right - PLOT.left),
          PLOT.bottom - (sample[key] / (4 * step)) * (PLOT.bottom - PLOT.top),
        ]);
        return createSvg("polyline", { class: className, points: points.join(" ") });
      }),
    ),
    p("muted small", "Milliseconds per shard request, on the slowest front-end."),
  );
}
