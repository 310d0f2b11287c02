// One mailbox before and after the cutover.

/** @import { Change, Inspection, TimelineFolder } from "./types.js" */
/** @import { Tone } from "./components.js" */
import { renderBadge, renderFolder, renderNotice, renderSubject, renderTable } from "./components.js";
import { details, div, h3, li, p, span, summary, ul } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_CHANGE_ROW_COUNT = 500;

/** @type {Record<string, Tone>} */
const CHANGE_TONES = { restored: "success", moved: "info", removed: "danger" };

/** @type {Record<string, string>} */
const REASONS = {
  filter: "The repaired filter gives another verdict",
  "verb-cancelled": "An action on the message is cancelled",
  "kept-seen": "The repair discards it, but the user has seen it",
  "delete-overridden": "The user deleted it while it was misfiled",
  "folder-deleted": "Its folder was deleted, so it moves to INBOX",
};

/** @type {[string, (change: Change) => Node, string?][]} */
export const CHANGE_COLUMNS = [
  ["Change", ({ change }) => renderBadge(CHANGE_TONES[change] ?? "neutral", change)],
  ["From", (change) => renderFolder(change.from_folder, "absent")],
  ["To", (change) => renderFolder(change.to_folder, "absent")],
  ["Reason", ({ reason }) => span({ class: "reason", title: REASONS[reason] }, reason), "nowrap"],
];

/**
 * @param {string} title
 * @param {TimelineFolder[]} folders
 * @param {Set<string>} changedIds
 * @param {"removed" | "added"} changeClass
 */
function renderTimeline(title, folders, changedIds, changeClass) {
  return div(
    { class: "timeline", role: "group", "aria-label": title },
    h3({}, title),
    folders.every((folder) => folder.message_count === 0) && p("muted", "No messages."),
    folders
      .toSorted((left, right) => Number(right.name === "INBOX") - Number(left.name === "INBOX"))
      .map((folder) => {
        if (folder.message_count === 0) {
          return null;
        }
        const changedCount = folder.messages.filter((message) => changedIds.has(message.email_id)).length;
        const omittedCount = folder.message_count - folder.messages.length;
        return details(
          { open: changedCount > 0 },
          summary({}, renderFolder(folder.name), span("muted", ` ${formatQuantity(folder.message_count, "message")}`)),
          ul(
            { tabindex: 0 },
            folder.messages.map((message) =>
              li(
                changedIds.has(message.email_id) ? changeClass : {},
                renderSubject(message.subject),
                span("muted small user-text", message.flags.join(" ")),
              ),
            ),
            omittedCount > 0 && li("muted", `and ${formatCount(omittedCount)} more`),
          ),
        );
      }),
  );
}

/** @param {string} mailbox */
export function renderSkippedMailbox(mailbox) {
  return renderNotice("warning", `The undo skips ${mailbox}, so its mail is not repaired.`);
}

/** @param {Inspection} inspection */
export function hasChanges({ changes, folders, scripts = [], outgoing = [] }) {
  return changes.length + folders.length + scripts.length + outgoing.length > 0;
}

/**
 * @param {Inspection} inspection
 * @param {number | undefined} replayedChangeCount the mailbox's count in the report, if it is listed there
 */
export function renderInspection(inspection, replayedChangeCount) {
  const { mailbox, skipped, changes, folders, scripts = [], outgoing = [], live, repaired } = inspection;
  const changedIds = new Set(changes.map((change) => change.email_id));
  return [
    skipped && renderSkippedMailbox(mailbox),
    replayedChangeCount !== undefined &&
      replayedChangeCount !== changes.length &&
      renderNotice(
        "info",
        `The replay counted ${formatQuantity(replayedChangeCount, "change")}. With the mail and user actions since then, the count is ${formatCount(changes.length)}.`,
      ),
    !skipped && !hasChanges(inspection) && renderNotice("info", `The undo changes nothing in ${mailbox}.`),
    div(
      "columns",
      renderTimeline("Before", live, changedIds, "removed"),
      renderTimeline("After", repaired, changedIds, "added"),
    ),
    folders.length > 0 &&
      div(
        "row",
        folders.map(({ name, change }) => span({}, "Folder ", renderFolder(name), ` ${change}`)),
      ),
    scripts.length > 0 &&
      renderTable(scripts, [
        ["Script", ({ name }) => span("user-text", name)],
        ["Change", ({ change }) => change],
      ]),
    outgoing.length > 0 &&
      renderTable(outgoing, [
        ["Outgoing mail", ({ subject }) => renderSubject(subject)],
        ["Kind", ({ kind }) => kind],
        ["Recipient", ({ recipient }) => span("user-text", recipient)],
        ["Outcome", ({ outcome }) => outcome, "nowrap"],
      ]),
    changes.length > 0 && [
      h3({}, `${formatQuantity(changes.length, "change")} in ${mailbox}`),
      renderTable(changes.slice(0, MAX_CHANGE_ROW_COUNT), [
        ["Subject", (change) => renderSubject(change.subject)],
        ...CHANGE_COLUMNS,
        ["Seen by the user", (change) => (change.compensation ? "Yes" : span("muted", "No")), "nowrap"],
      ]),
    ],
    changes.length > MAX_CHANGE_ROW_COUNT &&
      p("muted small", `The first ${MAX_CHANGE_ROW_COUNT}. "undo report --mailbox" lists all.`),
  ];
}
