/** @import { AuditEntry } from "./types.js" */
import { getJson } from "./api.js";
import { createLoader, renderEmptyState, renderPageHeader, renderTable } from "./components.js";
import { button, code, div, span } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_ENTRY_COUNT = 200;
const MAX_ENTRY_COUNT = 10_000;

export function renderAuditView() {
  const loader = createLoader();

  /** @param {number} limit */
  function loadEntries(limit) {
    void loader.load(async () => {
      /** @type {{entries: AuditEntry[]}} */
      const { entries } = await getJson("/audit", { limit: String(limit) });
      if (entries.length === 0) {
        return renderEmptyState("No entries", "No operator has changed anything yet.");
      }
      return [
        renderTable(entries, [
          ["Time", (entry) => formatTime(entry.time), "nowrap"],
          ["Token", (entry) => entry.actor, "nowrap"],
          ["Client", (entry) => entry.client_address, "nowrap"],
          ["Action", (entry) => code({}, entry.action), "nowrap"],
          ["Detail", (entry) => span("user-text", entry.detail)],
        ]),
        entries.length === limit &&
          limit < MAX_ENTRY_COUNT &&
          div(
            {},
            button(
              { class: "button", onclick: () => loadEntries(Math.min(MAX_ENTRY_COUNT, 4 * limit)) },
              "Show older entries",
            ),
          ),
      ];
    });
  }
  loadEntries(PAGE_ENTRY_COUNT);
  return [
    renderPageHeader(
      "Audit log",
      "Every change made through the console, the command line or the API.",
      button({ class: "button", onclick: () => loadEntries(PAGE_ENTRY_COUNT) }, "Refresh"),
    ),
    div("card unbounded", loader.element),
  ];
}
