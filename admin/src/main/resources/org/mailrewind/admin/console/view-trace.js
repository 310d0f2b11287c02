/** @import { Trace, ViewContext } from "./types.js" */
import { getJson } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderField,
  renderFolders,
  renderForm,
  renderLinkButton,
  renderNotice,
  renderPageHeader,
  renderSubject,
} from "./components.js";
import { button, dd, details, div, dl, dt, p, span, summary } from "./dom.js";
import { addTimeZone, extendToEndOfSecond, formatQuantity, formatTime } from "./format.js";
import { renderVerbs } from "./verbs.js";

const CRITERIA = [
  { name: "recipient", title: "Recipient", placeholder: "user@example.org" },
  { name: "sender", title: "Sender", placeholder: "Address, name or domain" },
  { name: "subject", title: "Subject", placeholder: "Any part" },
  { name: "message_id", title: "Message-ID", placeholder: "Any" },
  { name: "since", title: "Since", placeholder: "6h, or a time" },
  { name: "until", title: "Until", placeholder: "Now" },
];

/** @param {Trace} trace */
function renderTrace(trace) {
  const identifiers = [
    ["From", trace.from || "None"],
    ["Envelope sender", trace.sender || "<>"],
    ["Envelope recipient", trace.recipient],
    ["Message-ID", trace.message_id || "None"],
    ["EMAILID", trace.email_id],
    ["Filter", `v${trace.filter_version}${trace.user_filter ? `, then ${trace.user_filter}` : ""}`],
  ];
  return details(
    "trace",
    summary(
      "trace-row",
      span({}, formatTime(trace.time)),
      span({}, renderSubject(trace.subject), " ", trace.duplicate && renderBadge("neutral", "duplicate")),
      span("user-text", trace.mailbox),
      renderFolders(
        trace.verdict.map(({ folder }) => folder),
        trace.user_filter ? "no copy, by the user's script" : "discarded",
      ),
      renderFolders(trace.folders, "absent"),
    ),
    div(
      "stack",
      dl(
        {},
        identifiers.map(([name, value]) => [dt({}, name), dd("user-text", value)]),
      ),
      div({}, renderLinkButton(`#mailbox?${new URLSearchParams({ address: trace.mailbox })}`, "Open mailbox", "small")),
      trace.events_omitted > 0 &&
        renderNotice(
          "warning",
          `${formatQuantity(trace.events_omitted, "event")} omitted, the oldest fetches and flag changes first.`,
        ),
      trace.events.length > 0 && renderVerbs(trace.events),
    ),
  );
}

/** @param {Record<string, string>} query */
async function searchMessages(query) {
  /** @type {{messages: Trace[], truncated: boolean}} */
  const { messages, truncated } = await getJson("/trace", {
    ...query,
    since: addTimeZone(query.since ?? ""),
    until: extendToEndOfSecond(query.until ?? ""),
  });
  if (messages.length === 0) {
    return renderEmptyState(
      "No delivery matches",
      "A recipient or a Message-ID must be complete. Only deliveries within the retention window can be traced.",
    );
  }
  return [
    div(
      {},
      div(
        "trace-row heading",
        ["Received", "Subject", "Mailbox", "Verdict", "Now in"].map((title) => span({}, title)),
      ),
      messages.map(renderTrace),
    ),
    p(
      "muted small",
      `${formatQuantity(messages.length, "delivery", "deliveries")}.${truncated ? " More match; narrow the search." : ""}`,
    ),
  ];
}

/** @param {ViewContext} context */
export function renderTraceView({ parameters }) {
  const inputs = CRITERIA.map(({ name, placeholder }) =>
    createTextInput({ name, placeholder, value: parameters.get(name) ?? "" }),
  );
  const results = createLoader(
    renderEmptyState("No search yet", "A search by recipient reads one mailbox. Any other search reads every shard."),
  );
  function submitSearch() {
    const query = Object.fromEntries(
      inputs.map(({ name, value }) => [name, value.trim()]).filter(([, value]) => value),
    );
    history.replaceState(null, "", `#trace?${new URLSearchParams(query)}`);
    void results.load(() => searchMessages(query));
  }
  if (parameters.size > 0) {
    submitSearch();
  }
  return [
    renderPageHeader("Message trace", "Find a delivery, its verdict, and everything that happened to it since."),
    renderForm(
      "card fields",
      submitSearch,
      CRITERIA.map(({ title }, index) => renderField(title, inputs[index])),
      button("button primary", "Search"),
    ),
    renderCard("Deliveries", null, results.element),
  ];
}
