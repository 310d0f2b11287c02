/** @import { AuditEntry, ViewContext } from "./types.js" */
import { getJson } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderEmptyState,
  renderField,
  renderForm,
  renderPageHeader,
  renderTable,
} from "./components.js";
import { button, code, div, span } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_ENTRY_COUNT = 200;
const MAX_ENTRY_COUNT = 10_000;

/** @param {ViewContext} context */
export function renderAuditView({ parameters }) {
  const searchInput = createTextInput({
    name: "search",
    placeholder: "An address, action, token, client or date",
    value: parameters.get("search") ?? "",
  });
  const loader = createLoader();

  /** @param {number} limit */
  function loadEntries(limit) {
    const search = searchInput.value.trim();
    history.replaceState(null, "", search ? `#audit?${new URLSearchParams({ search })}` : "#audit");
    void loader.load(async () => {
      /** @type {{entries: AuditEntry[]}} */
      const { entries } = await getJson("/audit", { limit: String(limit), search });
      if (entries.length === 0) {
        return renderEmptyState(
          "No entries",
          search ? "No entry contains all these words." : "No operator has changed anything yet.",
        );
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
    renderForm(
      "card fields",
      () => loadEntries(PAGE_ENTRY_COUNT),
      renderField("Entries that contain these words", searchInput),
      button("button primary", "Filter"),
    ),
    div("card unbounded", loader.element),
  ];
}
