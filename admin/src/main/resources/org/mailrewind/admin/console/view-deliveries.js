// Step 1: find the fault and select the rewind point.

/** @import { ClusterEvent } from "./events.js" */
/** @import { Deliveries, ViewContext } from "./types.js" */
import { getJson, waitFor } from "./api.js";
import { getClusterTimeMs } from "./clock.js";
import {
  createTextInput,
  formatError,
  renderCard,
  renderEmptyState,
  renderField,
  renderForm,
  renderLinkButton,
  renderLoading,
  renderNotice,
  renderPageHeader,
  renderTable,
} from "./components.js";
import { DeliveryChart } from "./delivery-chart.js";
import { button, createRegion, div, p, span } from "./dom.js";
import { getDraft, setRewindPoint, updateDraft } from "./draft.js";
import { fetchHistory, findPointTimeMs, listEvents } from "./events.js";
import { formatDuration, formatTime } from "./format.js";
import { renderIncidentCard } from "./incidents.js";
import { getOpenUndo, state, watchState } from "./monitor.js";
import { listSeries, renderShares } from "./verdicts.js";

const MIN_REFRESH_INTERVAL_MS = 10_000;
const MAX_REFRESH_INTERVAL_MS = 60_000;
const MAX_EVENT_ROW_COUNT = 100;

/** Every bucket is a multiple of the 10 s at which the shards count deliveries. */
const RANGES = [
  { name: "5m", seconds: 300, bucketSeconds: 10 },
  { name: "15m", seconds: 900, bucketSeconds: 10 },
  { name: "1h", seconds: 3_600, bucketSeconds: 30 },
  { name: "6h", seconds: 21_600, bucketSeconds: 180 },
  { name: "24h", seconds: 86_400, bucketSeconds: 900 },
  { name: "7d", seconds: 604_800, bucketSeconds: 3_600 },
];

/**
 * Returns the shortest range that shows the latest filter change or operation and some time before it.
 *
 * @param {ClusterEvent[]} events
 */
function findDefaultRange(events) {
  const ageMs =
    getClusterTimeMs() - (events.find(({ kind }) => kind === "filter" || kind === "operation")?.timeMs ?? 0);
  return RANGES.find(({ seconds }) => seconds * 1_000 > 1.25 * ageMs) ?? RANGES[4];
}

class DeliveriesView {
  #range;
  #chart;
  /** @type {ClusterEvent[] | undefined} */
  #events;
  /** @type {{deliveries: Deliveries, startMs: number, endMs: number} | undefined} */
  #counts;
  /** @type {{events: unknown, counts: unknown}} */
  #errors = { events: null, counts: null };
  #pointInput = createTextInput({ name: "to", required: true, placeholder: "Click the chart, or type a point" });
  #pointForm = renderForm(
    "point-form",
    () => (location.hash = "repair"),
    renderField("Rewind point", this.#pointInput),
    button("button primary", "Continue to repair"),
    p(
      "muted small",
      "A time, a duration ago such as 6h, filter:VERSION or snapshot:NAME. The shaded range is replayed.",
    ),
  );
  #rangeButtons = RANGES.map((range) =>
    button({ type: "button", onclick: () => this.#selectRange(range) }, range.name),
  );
  #bucketText = span("muted small");
  #errorRegion = createRegion();
  #pointRegion = createRegion();
  #eventRegion = createRegion();

  /** @param {ViewContext} context */
  constructor({ signal, parameters }) {
    this.#range = RANGES.find(({ name }) => name === parameters.get("range"));
    this.#chart = new DeliveryChart((selection) => this.#selectPoint(selection), signal);
    this.#pointInput.addEventListener("input", () => {
      setRewindPoint(this.#pointInput.value.trim());
      this.#update();
    });
    watchState(signal, () => this.#showUndoState());
    void this.#refreshPeriodically(signal);
  }

  render() {
    return [
      renderPageHeader("Deliveries", "Find where the verdicts changed, and select the point just before it."),
      this.#errorRegion.element,
      renderCard(
        "Deliveries by verdict",
        [this.#bucketText, div({ class: "segmented", role: "group", "aria-label": "Time range" }, this.#rangeButtons)],
        this.#chart.element,
        this.#pointRegion.element,
      ),
      renderIncidentCard(),
      renderCard("Filter changes, operations and undos", null, this.#eventRegion.element),
    ];
  }

  /** @param {AbortSignal} signal */
  async #refreshPeriodically(signal) {
    while (!signal.aborted) {
      try {
        this.#events = listEvents(await fetchHistory());
        this.#errors.events = null;
      } catch (error) {
        this.#errors.events = error;
      }
      this.#range ??= findDefaultRange(this.#events ?? []);
      await this.#refreshCounts(this.#range);
      // Each refresh reads every shard's counts, so a long range is refreshed less often.
      const hasFailed = this.#errors.counts ?? this.#errors.events;
      await waitFor(
        Math.max(
          MIN_REFRESH_INTERVAL_MS,
          hasFailed ? 0 : Math.min(MAX_REFRESH_INTERVAL_MS, this.#range.bucketSeconds * 500),
        ),
      );
    }
  }

  /** @param {(typeof RANGES)[number]} range */
  async #refreshCounts(range) {
    this.#update();
    const bucketMs = range.bucketSeconds * 1_000;
    const endMs = (Math.floor(getClusterTimeMs() / bucketMs) + 1) * bucketMs;
    const startMs = endMs - range.seconds * 1_000;
    try {
      /** @type {Deliveries} */
      const deliveries = await getJson("/deliveries", {
        since: new Date(startMs).toISOString(),
        bucket: `${range.bucketSeconds}s`,
      });
      if (range === this.#range) {
        this.#counts = { deliveries, startMs, endMs };
        this.#errors.counts = null;
      }
    } catch (error) {
      this.#errors.counts = error;
    }
    this.#update();
  }

  /** @param {(typeof RANGES)[number]} range */
  #selectRange(range) {
    this.#range = range;
    this.#counts = undefined;
    this.#bucketText.textContent = "";
    history.replaceState(null, "", `#deliveries?range=${range.name}`);
    void this.#refreshCounts(range);
  }

  /** @param {ClusterEvent | number} selection */
  #selectPoint(selection) {
    if (!getOpenUndo()) {
      if (typeof selection === "number") {
        setRewindPoint(new Date(selection).toISOString().replace(".000", ""));
      } else {
        updateDraft({ to: selection.point, ...selection.repair, isPrepared: true, deselectedIds: [] });
      }
      this.#pointInput.value = getDraft().to;
      this.#update();
    }
  }

  #showUndoState() {
    const undo = getOpenUndo();
    const isCommitting = undo?.state === "committing";
    const nextStep = isCommitting ? "Its commit must finish" : "Commit or abort it";
    this.#pointRegion.update([state.undo === undefined, undo?.id, isCommitting], () => {
      this.#pointInput.value = getDraft().to;
      this.#update();
      return undo
        ? renderNotice(
            "info",
            span(
              {},
              `Undo ${undo.id} is open at ${undo.to}. ${nextStep}, or choose New undo above, before you select another point.`,
            ),
            renderLinkButton("#commit", "Show undo", "small"),
          )
        : this.#pointForm;
    });
  }

  #update() {
    const events = this.#events ?? [];
    const series = listSeries([
      ...(this.#counts?.deliveries.counts ?? []),
      ...events.flatMap(({ verdicts }) => verdicts ?? []),
    ]);
    this.#rangeButtons.forEach((element, index) => (element.ariaPressed = String(RANGES[index] === this.#range)));
    if (this.#counts) {
      const seconds = this.#counts.deliveries.bucket_seconds;
      this.#bucketText.textContent = `One bar per ${formatDuration(seconds).replace(" 0 s", "")}`;
      this.#chart.setData({ ...this.#counts, series, events, selectedMs: findPointTimeMs(getDraft().to, events) });
    } else {
      this.#chart.showPlaceholder(this.#errors.counts ? "Delivery counts are unavailable" : "Loading…");
    }
    const error = this.#errors.counts ?? this.#errors.events;
    const message = error ? formatError(error) : null;
    this.#errorRegion.update(message, () => message && renderNotice("danger", message));
    this.#eventRegion.update([this.#events, !this.#errors.events, series, getOpenUndo()?.id], () =>
      this.#renderEvents(series),
    );
  }

  /** @param {import("./verdicts.js").Series[]} series */
  #renderEvents(series) {
    if (!this.#events) {
      return this.#errors.events
        ? renderEmptyState("Events are unavailable", "The page keeps trying.")
        : renderLoading();
    }
    if (this.#events.length === 0) {
      return renderEmptyState(
        "No events",
        "Filter changes, purges, mailbox deletions, snapshots and undos appear here.",
      );
    }
    /** @param {ClusterEvent} event */
    const renderSelectButton = (event) => {
      const text = event.repair.revertUndos?.length ? "Revert" : "Rewind to here";
      const selectEvent = () => {
        this.#selectPoint(event);
        this.#pointInput.focus();
      };
      return button(
        {
          class: "button small",
          disabled: getOpenUndo() !== null,
          "aria-label": `${text}: ${event.label}`,
          onclick: selectEvent,
        },
        text,
      );
    };
    return [
      renderTable(this.#events.slice(0, MAX_EVENT_ROW_COUNT), [
        ["Time", (event) => formatTime(event.timeMs), "nowrap"],
        ["Event", (event) => span(`event ${event.kind}`, event.label), "nowrap"],
        ["Detail", (event) => span("user-text", event.description)],
        ["Verdicts", (event) => event.verdicts && renderShares(series, event.verdicts)],
        ["By", (event) => event.actor, "nowrap"],
        ["Action", renderSelectButton, "number"],
      ]),
      this.#events.length > MAX_EVENT_ROW_COUNT && p("muted small", `The newest ${MAX_EVENT_ROW_COUNT} events.`),
    ];
  }
}

/** @param {ViewContext} context */
export function renderDeliveriesView(context) {
  return new DeliveriesView(context).render();
}
