// The emails whose verdict the repair changes, but which stay where they are.

/** @import { Content } from "./dom.js" */
/** @import { UnchangedEmail, UnchangedVerdict } from "./types.js" */
import { getJson } from "./api.js";
import { createLoader, renderCard, renderFolder, renderFolders, renderSubject, renderTable } from "./components.js";
import { button, p, span } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_ROW_COUNT = 500;

/** @type {Record<string, string>} */
const REASONS = {
  flagged: "The user flagged or answered it, so it stays out of Junk and Trash",
  "moved-by-user": "The user moved it",
  "deleted-after-reading": "The user read it and deleted it",
  deleted: "It was deleted",
  "kept-seen": "The repair discards it, but the user has seen it",
  "earlier-undo": "An earlier undo has repaired it",
  "same-result": "Both verdicts have the same result",
  "mailbox-deleted": "Its mailbox is deleted",
  "header-too-large": "The filter did not run, because the header fields that it tests are too large",
  damaged: "The filter would discard it, but its stored bytes are damaged",
  "not-rescanned": "It was not rescanned",
};

/** @type {[string, (row: UnchangedVerdict) => Content, string?][]} */
const VERDICT_COLUMNS = [
  ["Old verdict", (row) => renderFolder(row.old_folder)],
  ["New verdict", (row) => renderFolder(row.new_folder)],
  ["Why it stays", ({ reason }) => [REASONS[reason], span("muted", ` (${reason})`)]],
];

/** @type {[string, (row: UnchangedEmail) => Content][]} */
const DETAIL_COLUMNS = [["Not rescanned because", ({ detail }) => detail]];

/**
 * @param {UnchangedEmail[]} emails
 * @param {number} maxRowCount
 */
export function renderUnchangedEmails(emails, maxRowCount = PAGE_ROW_COUNT) {
  return [
    renderTable(emails.slice(0, maxRowCount), [
      ["Mailbox", ({ mailbox }) => span("user-text", mailbox)],
      ["Unchanged message", ({ subject }) => renderSubject(subject)],
      ["Now in", ({ folders }) => renderFolders(folders, "absent")],
      ...VERDICT_COLUMNS,
      ...(emails.some(({ detail }) => detail) ? DETAIL_COLUMNS : []),
    ]),
    emails.length > maxRowCount && p("muted small", `The first ${formatCount(maxRowCount)} unchanged messages.`),
  ];
}

/**
 * Reads pages, which can be empty, until it has more than `rowCount` emails or all of them.
 *
 * @param {string} id
 * @param {string} reason
 * @param {number} rowCount
 */
async function fetchUnchangedEmails(id, reason, rowCount) {
  /** @type {UnchangedEmail[]} */
  let emails = [];
  /** @type {string | null} */
  let page = "";
  while (page !== null && emails.length <= rowCount) {
    /** @type {{unchanged: UnchangedEmail[], next_page: string | null}} */
    const response = await getJson("/undo/unchanged", { id, reason, page });
    emails = emails.concat(response.unchanged);
    page = response.next_page;
  }
  return emails;
}

/** @param {string} undoId */
function createListing(undoId) {
  const listing = createLoader(null);
  /**
   * @param {string} reason
   * @param {number} rowCount
   */
  function showEmails(reason, rowCount) {
    void listing.load(async () => {
      const emails = await fetchUnchangedEmails(undoId, reason, rowCount);
      return [
        ...renderUnchangedEmails(emails, rowCount),
        emails.length > rowCount &&
          button({ class: "link", onclick: () => showEmails(reason, 4 * rowCount) }, "Show more"),
      ];
    });
  }
  return { element: listing.element, showEmails };
}

/**
 * @param {string} undoId
 * @param {number} emailCount
 */
export function renderNotRescanned(undoId, emailCount) {
  const { element, showEmails } = createListing(undoId);
  return renderCard(
    `Not rescanned: ${formatCount(emailCount)}`,
    button({ class: "link", onclick: () => showEmails("not-rescanned", PAGE_ROW_COUNT) }, "List these emails"),
    element,
  );
}

/**
 * @param {string} undoId
 * @param {(UnchangedVerdict & {count: number})[]} totals
 */
export function renderUnchangedTotals(undoId, totals) {
  const { element, showEmails } = createListing(undoId);
  return renderCard(
    "New verdicts that change nothing",
    null,
    renderTable(totals, [
      ...VERDICT_COLUMNS,
      ["Emails", ({ count }) => formatCount(count), "number"],
      [
        "Action",
        ({ reason }) =>
          button({ class: "link", onclick: () => showEmails(reason, PAGE_ROW_COUNT) }, "List all with this reason"),
        "number",
      ],
    ]),
    element,
  );
}
