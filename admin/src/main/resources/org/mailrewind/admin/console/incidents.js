// The incidents that the cluster has detected.

/** @import { Incident, IncidentChange } from "./types.js" */
import { getJson } from "./api.js";
import { createLoader, renderCard, renderTable } from "./components.js";
import { button, code, div, p, strong } from "./dom.js";
import { setRewindPoint, updateDraft } from "./draft.js";
import { formatTime } from "./format.js";
import { NEW_UNDO, getOpenUndo, selectUndo } from "./monitor.js";

const SURVEY_TIMEOUT_MS = 60_000;

/**
 * @param {IncidentChange} change
 * @param {number} value
 */
function formatLevel(change, value) {
  return change.symbol ? String(value) : `${(100 * value).toFixed(1)}%`;
}

/** @param {Incident} incident */
async function prepareRepair(incident) {
  if (getOpenUndo()) {
    await selectUndo(NEW_UNDO);
  }
  setRewindPoint(incident.to);
  const rescan = incident.command.includes("--rescan");
  updateDraft({
    since: "",
    until: incident.until ?? "",
    rescan,
    rescore: false,
    rescanIf: incident.rescan_if ?? "",
    replacesFilter: !rescan,
  });
  location.hash = "repair";
}

/** @param {Incident} incident */
function renderIncident(incident) {
  const period = `${formatTime(incident.start)} until ${incident.end ? formatTime(incident.end) : "now"}`;
  return div(
    "stack",
    p({}, strong({}, period), `. Likely cause: ${incident.cause}.`),
    renderTable(incident.changes, [
      ["Time", (change) => formatTime(change.time), "nowrap"],
      ["Domain", (change) => change.domain ?? "All"],
      ["Signal", (change) => change.symbol ?? change.signal.replaceAll("_", " ")],
      ["Before", (change) => formatLevel(change, change.before), "number"],
      ["After", (change) => formatLevel(change, change.after), "number"],
    ]),
    p({}, code({}, incident.command)),
    div(
      {},
      button({ type: "button", class: "button small", onclick: () => prepareRepair(incident) }, "Prepare this undo"),
    ),
  );
}

export function renderIncidentCard() {
  const loader = createLoader();
  const loadIncidents = () =>
    loader.load(async () => {
      /** @type {{incidents: Incident[]}} */
      const { incidents } = await getJson("/incidents", {}, SURVEY_TIMEOUT_MS);
      return incidents.length === 0 ? p("muted", "None in the last 24 hours.") : incidents.map(renderIncident);
    });
  void loadIncidents();
  return renderCard(
    "Incidents",
    button({ type: "button", class: "button small", onclick: loadIncidents }, "Check again"),
    loader.element,
  );
}
