// Stacked bars of deliveries by verdict, with event markers. A click or the arrow keys select the rewind point.

/** @import { ClusterEvent } from "./events.js" */
/** @import { Deliveries } from "./types.js" */
/** @import { Series } from "./verdicts.js" */
import { createSvg, div, setContents, span } from "./dom.js";
import { formatCompactCount, formatTime, sumCounts } from "./format.js";
import { countSeries, renderLegend } from "./verdicts.js";

const HEIGHT = 320;
const PLOT = { left: 48, right: 12, top: 56, bottom: HEIGHT - 26 };
const MARKER_ROW_COUNT = 2;
const MARKER_ROW_HEIGHT = 24;
const LABEL_CHARACTER_WIDTH = 6.6;
const SNAP_DISTANCE = 6;
const MIN_TICK_DISTANCE = 100;
const TICK_INTERVALS_MS = [0.5, 1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440, 2880].map(
  (minutes) => minutes * 60_000,
);

/**
 * @typedef {{deliveries: Deliveries, series: Series[], events: ClusterEvent[], startMs: number, endMs: number,
 *   selectedMs: number}} ChartData
 */

/**
 * Returns the smallest round step of which 4 reach `maximum`.
 *
 * @param {number} maximum
 */
export function computeAxisStep(maximum) {
  const minimumStep = Math.max(1, maximum / 4);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return magnitude * ([1, 2, 3, 4, 5, 8].find((factor) => factor * magnitude >= minimumStep) ?? 10);
}

/**
 * @param {number} step
 * @param {{left: number, right: number, top: number, bottom: number}} bounds
 */
export function renderValueAxis(step, { left, right, top, bottom }) {
  return [0, 1, 2, 3, 4].flatMap((index) => {
    const y = bottom - ((bottom - top) * index) / 4;
    return [
      createSvg("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
      createSvg("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatCompactCount(step * index)),
    ];
  });
}

/** @param {string} text */
function renderPlaceholder(text) {
  return createSvg("text", { class: "placeholder", x: "50%", y: HEIGHT / 2 - 10, "text-anchor": "middle" }, text);
}

export class DeliveryChart {
  #svg = createSvg("svg", { class: "chart", height: HEIGHT, "aria-hidden": "true" });
  #cursor = createSvg("rect", { class: "cursor", y: PLOT.top, height: PLOT.bottom - PLOT.top });
  #slider = div({ class: "chart-slider", role: "slider", tabindex: 0, "aria-label": "Rewind point" }, this.#svg);
  #legend = div("chart-legend");
  element = div({}, this.#slider, this.#legend);
  /** @type {ChartData | undefined} */
  #data;
  /** @type {Map<number, Deliveries["counts"]>} by the bucket's start time */
  #buckets = new Map();
  #onSelect;

  /**
   * @param {(selection: ClusterEvent | number) => void} onSelect receives an event, or a bucket's start time
   * @param {AbortSignal} signal
   */
  constructor(onSelect, signal) {
    this.#onSelect = onSelect;
    const observer = new ResizeObserver(() => this.#draw());
    observer.observe(this.#slider);
    signal.addEventListener("abort", () => observer.disconnect());
    this.#slider.addEventListener("pointermove", (event) => this.#showBucket(this.#findBucketMs(event)));
    this.#slider.addEventListener("pointerleave", () => this.#showBucket(NaN));
    this.#slider.addEventListener("click", (event) => this.#handleClick(event));
    this.#slider.addEventListener("keydown", (event) => this.#handleKey(event));
  }

  /** @param {ChartData} data `startMs` and `endMs` are multiples of the bucket length */
  setData(data) {
    this.#data = { ...data, events: data.events.filter(({ timeMs }) => timeMs >= data.startMs) };
    this.#buckets = Map.groupBy(data.deliveries.counts, ({ time }) => Date.parse(time));
    this.#slider.ariaValueMin = String(data.startMs);
    this.#slider.ariaValueMax = String(data.endMs);
    this.#slider.ariaValueNow = String(data.selectedMs || data.endMs);
    this.#slider.ariaValueText = data.selectedMs ? formatTime(data.selectedMs) : "None";
    this.#draw();
    this.#showBucket(NaN);
  }

  /** @param {string} text shown until there is data */
  showPlaceholder(text) {
    setContents(this.#svg, renderPlaceholder(text));
  }

  get #bucketMs() {
    return (this.#data?.deliveries.bucket_seconds ?? 1) * 1_000;
  }

  get #right() {
    return this.#slider.clientWidth - PLOT.right;
  }

  /** @param {number} timeMs */
  #computeX(timeMs) {
    const { startMs = 0, endMs = 1 } = this.#data ?? {};
    const fraction = Math.max(0, Math.min(1, (timeMs - startMs) / (endMs - startMs)));
    return PLOT.left + fraction * (this.#right - PLOT.left);
  }

  /** @param {MouseEvent} event */
  #getPointerX(event) {
    return event.clientX - this.#slider.getBoundingClientRect().left;
  }

  /** @param {MouseEvent} event */
  #findBucketMs(event) {
    const { startMs = 0, endMs = 0 } = this.#data ?? {};
    return this.#clampToBucket(
      startMs + ((this.#getPointerX(event) - PLOT.left) / (this.#right - PLOT.left)) * (endMs - startMs),
    );
  }

  /** @param {number} timeMs */
  #clampToBucket(timeMs) {
    const { startMs = 0, endMs = 0 } = this.#data ?? {};
    return Math.max(startMs, Math.min(endMs - this.#bucketMs, timeMs - (timeMs % this.#bucketMs)));
  }

  /** @param {MouseEvent} event */
  #handleClick(event) {
    /** @param {ClusterEvent} marker */
    const getDistance = (marker) => Math.abs(this.#computeX(marker.timeMs) - this.#getPointerX(event));
    const nearest = this.#data?.events.toSorted((left, right) => getDistance(left) - getDistance(right))[0];
    this.#onSelect(nearest && getDistance(nearest) <= SNAP_DISTANCE ? nearest : this.#findBucketMs(event));
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const { startMs = 0, endMs = 0, selectedMs = NaN } = this.#data ?? {};
    const currentMs = selectedMs || endMs;
    const targetMs = {
      ArrowLeft: currentMs - 1,
      ArrowRight: currentMs + this.#bucketMs,
      PageDown: currentMs - 10 * this.#bucketMs,
      PageUp: currentMs + 10 * this.#bucketMs,
      Home: startMs,
      End: endMs,
    }[event.key];
    if (targetMs !== undefined) {
      event.preventDefault();
      this.#onSelect(this.#clampToBucket(targetMs));
      this.#showBucket(this.#clampToBucket(targetMs));
    }
  }

  /** @param {number} bucketMs the bucket's start time, or NaN for the totals of the whole range */
  #showBucket(bucketMs) {
    if (!this.#data) {
      return;
    }
    const isTotal = Number.isNaN(bucketMs);
    const x = isTotal ? 0 : this.#computeX(bucketMs);
    this.#cursor.setAttribute("x", String(x));
    this.#cursor.setAttribute(
      "width",
      String(isTotal ? 0 : Math.max(0, this.#computeX(bucketMs + this.#bucketMs) - x)),
    );
    setContents(
      this.#legend,
      renderLegend(this.#data.series, isTotal ? this.#data.deliveries.counts : (this.#buckets.get(bucketMs) ?? [])),
      span("muted", isTotal ? "Whole range" : formatTime(bucketMs)),
    );
  }

  #draw() {
    const data = this.#data;
    if (!data || this.#right <= PLOT.left) {
      return;
    }
    const step = computeAxisStep(Math.max(0, ...[...this.#buckets.values()].map(sumCounts)));
    setContents(
      this.#svg,
      renderValueAxis(step, { ...PLOT, right: this.#right }),
      this.#renderTimeAxis(data),
      this.#renderSelection(data),
      this.#cursor,
      this.#renderBars(data, (PLOT.bottom - PLOT.top) / (4 * step)),
      this.#renderMarkers(data),
      this.#buckets.size === 0 && renderPlaceholder("No deliveries in this range"),
    );
  }

  /** @param {ChartData} data */
  #renderTimeAxis({ startMs, endMs }) {
    const minIntervalMs = ((endMs - startMs) * MIN_TICK_DISTANCE) / (this.#right - PLOT.left);
    const intervalMs = TICK_INTERVALS_MS.find((candidate) => candidate >= minIntervalMs) ?? endMs - startMs;
    const labels = [];
    for (let timeMs = Math.ceil(startMs / intervalMs) * intervalMs; timeMs < endMs; timeMs += intervalMs) {
      const text = formatTime(timeMs).slice(endMs - startMs > 2 * 86_400_000 ? 5 : 11, intervalMs < 60_000 ? 19 : 16);
      labels.push(createSvg("text", { x: this.#computeX(timeMs), y: HEIGHT - 8, "text-anchor": "middle" }, text));
    }
    return labels;
  }

  /** @param {ChartData} data */
  #renderSelection({ selectedMs }) {
    if (Number.isNaN(selectedMs)) {
      return [];
    }
    const x = this.#computeX(selectedMs);
    return [
      createSvg("rect", { class: "selection", x, y: PLOT.top, width: this.#right - x, height: PLOT.bottom - PLOT.top }),
      createSvg("path", { class: "selection-start", d: `M${x} ${PLOT.top}V${PLOT.bottom}l-4 6h8l-4 -6` }),
    ];
  }

  /**
   * @param {ChartData} data
   * @param {number} pixelsPerDelivery
   */
  #renderBars(data, pixelsPerDelivery) {
    return [...this.#buckets].flatMap(([timeMs, counts]) => {
      const x = this.#computeX(timeMs);
      const width = this.#computeX(timeMs + this.#bucketMs) - x;
      let y = PLOT.bottom;
      return data.series.map((series) => {
        const height = countSeries(series, counts) * pixelsPerDelivery;
        y -= height;
        return (
          height > 0 &&
          createSvg("rect", { class: series.className, x: x + width * 0.1, y, width: width * 0.8, height })
        );
      });
    });
  }

  /**
   * Newer events get their label first. An event whose label would overlap in every row keeps only its line.
   *
   * @param {ChartData} data
   */
  #renderMarkers({ events }) {
    const rowLimits = Array(MARKER_ROW_COUNT).fill(Infinity);
    const markers = events.map((event) => {
      const x = this.#computeX(event.timeMs);
      const width = event.label.length * LABEL_CHARACTER_WIDTH + 14;
      const left = Math.max(0, Math.min(x - width / 2, this.#right - width));
      const row = rowLimits.findIndex((limit) => left + width < limit);
      const top = PLOT.top - 4 - (row + 1) * MARKER_ROW_HEIGHT;
      const line = createSvg("line", { class: `marker ${event.kind}`, x1: x, x2: x, y1: top + 4, y2: PLOT.bottom });
      if (row === -1) {
        return { line, label: null };
      }
      rowLimits[row] = left;
      const label = createSvg(
        "g",
        { class: `marker ${event.kind}` },
        createSvg("title", {}, `${formatTime(event.timeMs)}: ${event.description}`),
        createSvg("rect", { x: left, y: top, width, height: 20, rx: 5 }),
        createSvg("text", { x: left + width / 2, y: top + 14, "text-anchor": "middle" }, event.label),
      );
      label.addEventListener("click", (click) => {
        click.stopPropagation();
        this.#onSelect(event);
      });
      return { line, label };
    });
    return [...markers.map(({ line }) => line), ...markers.map(({ label }) => label)];
  }
}
