// Step 3: what the commit will change, or changed.

/** @import { Inspection, Report, Undo, ViewContext } from "./types.js" */
import { getJson } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderCard,
  renderEmptyState,
  renderForm,
  renderLinkButton,
  renderLoading,
  renderNotice,
  renderPageHeader,
  renderStatistics,
  renderTable,
} from "./components.js";
import { button, createRegion, details, div, summary as disclosureTitle } from "./dom.js";
import { renderRevisionNotices } from "./draft-notices.js";
import { formatCount, formatQuantity } from "./format.js";
import { getReportedUndo, watchState } from "./monitor.js";
import { CHANGE_COLUMNS, hasChanges, renderInspection, renderSkippedMailbox } from "./preview-mailbox.js";
import { renderNotRescanned, renderUnchangedEmails, renderUnchangedTotals } from "./preview-unchanged.js";
import { getControlsKey, getProblemsKey, renderControls, renderProblems } from "./undo-actions.js";
import { renderNoUndo, renderProgress, renderRepairSummary } from "./undo-status.js";
import { renderVerdictChanges } from "./verdicts.js";
import { renderNoticePreview } from "./view-notice.js";

/**
 * @param {string} id the undo
 * @param {string} mailbox
 */
function renderOwnNotice(id, mailbox) {
  const loader = createLoader();
  return details(
    { ontoggle: () => void loader.load(() => renderNoticePreview({ id, mailbox })) },
    disclosureTitle({}, "The notice that this user will get"),
    loader.element,
  );
}

/**
 * @param {Undo} undo
 * @param {Report} report
 * @param {URLSearchParams} parameters holds the inspected mailbox
 */
function renderMailboxes(undo, report, parameters) {
  const addressInput = createTextInput({
    name: "mailbox",
    required: true,
    "aria-label": "Mailbox address",
    placeholder: "user@example.org",
  });
  const inspection = createLoader(renderEmptyState("No mailbox selected", "Type an address to compare its timelines."));

  /** @param {string} mailbox */
  function inspectMailbox(mailbox) {
    addressInput.value = mailbox;
    void inspection.load(async () => {
      // The inspection of a skipped mailbox can fail as its replay did.
      if (undo.skipped_mailboxes.includes(mailbox.toLowerCase())) {
        return renderSkippedMailbox(mailbox);
      }
      /** @type {Inspection} */
      const result = await getJson("/undo/inspect", { id: undo.id, mailbox });
      return div(
        "stack",
        renderInspection(result, report.most_changed.find(({ address }) => address === result.mailbox)?.changes),
        result.unchanged.length > 0 && renderUnchangedEmails(result.unchanged),
        undo.state === "replayed" && hasChanges(result) && renderOwnNotice(undo.id, mailbox),
      );
    });
  }
  /** @param {string} mailbox */
  function selectMailbox(mailbox) {
    parameters.set("mailbox", mailbox);
    history.replaceState(null, "", `#preview?${parameters}`);
    inspectMailbox(mailbox);
  }
  const initialMailbox = parameters.get("mailbox") ?? report.most_changed.at(0)?.address;
  if (initialMailbox) {
    inspectMailbox(initialMailbox);
  }
  return div(
    "columns master-detail",
    renderCard(
      "Most affected mailboxes",
      null,
      report.most_changed.length === 0
        ? renderEmptyState("None", "No mailbox changes.")
        : renderTable(report.most_changed, [
            ["Mailbox", ({ address }) => button({ class: "link", onclick: () => selectMailbox(address) }, address)],
            [undo.state === "committed" ? "Changes" : "At replay", ({ changes }) => formatCount(changes), "number"],
          ]),
    ),
    renderCard(
      "Mailbox before and after",
      renderForm("row", () => selectMailbox(addressInput.value.trim()), addressInput, button("button", "Show")),
      inspection.element,
    ),
  );
}

/**
 * @param {Undo} undo
 * @param {URLSearchParams} parameters
 */
async function renderReport(undo, parameters) {
  /** @type {Report} */
  const report = await getJson("/undo/report", { id: undo.id });
  return [
    undo.state === "committed" && renderNotice("success", `Undo ${undo.id} is committed. This is what it changed.`),
    undo.awaits_rest && renderNotice("info", "This is the preview of the whole scope, from before the first stage."),
    renderStatistics([
      [
        "Mailboxes changed",
        formatCount(report.mailboxes_changed),
        undo.awaits_rest ? "with those of the stages" : `of ${formatCount(undo.mailboxes_total)} replayed`,
      ],
      [
        "Messages changed",
        formatCount(report.changes_total),
        `and ${formatQuantity(report.folder_changes, "folder change")}`,
      ],
      ["Compensations", formatCount(report.compensations), "changes to mail that users have seen"],
      ["Verbs replayed", formatCount(report.verbs_replayed), `since ${undo.to}`],
    ]),
    report.script_changes + report.late_forwards + report.withdrawn_mail + report.already_sent_mail > 0 &&
      renderStatistics([
        ["Script changes", formatCount(report.script_changes), "to users' own filters"],
        ["Late forwards", formatCount(report.late_forwards), "sent at the commit"],
        ["Withdrawn mail", formatCount(report.withdrawn_mail), "taken out of the outbox"],
        ["Already sent mail", formatCount(report.already_sent_mail), "cannot be recalled"],
      ]),
    div(
      "columns verdicts-totals",
      renderCard("Old against new verdicts", null, renderVerdictChanges(report.verdict_changes)),
      renderCard(
        "Totals by change and reason",
        null,
        report.totals.length === 0
          ? renderEmptyState(
              "No message changes",
              "In the replayed mailboxes, the repaired timeline has the present messages.",
            )
          : renderTable(
              report.totals.toSorted((left, right) => right.count - left.count),
              [
                ...CHANGE_COLUMNS,
                ["Messages", (total) => formatCount(total.count), "number"],
                ["Seen", (total) => formatCount(total.compensations), "number"],
              ],
            ),
      ),
    ),
    report.unchanged_totals.length > 0 && renderUnchangedTotals(undo.id, report.unchanged_totals),
    undo.rescan !== null && undo.rescan.unknown_client > 0 && renderNotRescanned(undo.id, undo.rescan.unknown_client),
    renderMailboxes(undo, report, parameters),
  ];
}

/** @param {ViewContext} context */
export function renderPreviewView({ signal, parameters, readOnly }) {
  const actions = createRegion("row");
  const problems = createRegion();
  const summary = createRegion();
  const body = createRegion();
  const options = { readOnly, errorOutput: div("stack") };

  watchState(signal, () => {
    const undo = getReportedUndo();
    problems.update(getProblemsKey(), () => renderProblems(options));
    summary.update(
      undo && getControlsKey(undo),
      () => undo && renderCard(`Undo ${undo.id}`, null, renderRepairSummary(undo)),
    );
    actions.update(undo && getControlsKey(undo), () => {
      if (undo?.state === "replayed") {
        return [
          renderLinkButton(`#notice?undo=${undo.id}`, "Edit notice"),
          renderLinkButton("#repair", "Revise repair"),
          renderLinkButton("#commit", "Continue to commit", "primary"),
        ];
      }
      return undo && undo.state !== "committed" && renderControls(undo, options);
    });
    if (undo === undefined) {
      body.update("loading", renderLoading);
    } else if (undo === null) {
      body.update("absent", renderNoUndo);
    } else if (undo.state === "replayed" || undo.state === "committed" || undo.awaits_rest) {
      body.update([undo.repair_revision, undo.state, undo.awaits_rest || undo.changes], () => {
        const loader = createLoader();
        void loader.load(() => renderReport(undo, parameters));
        return loader.element;
      });
    } else {
      body.update(undo, () => renderProgress(undo));
    }
  });
  return [
    renderPageHeader(
      "Preview",
      "The difference between the present mailboxes and the repaired timeline.",
      actions.element,
    ),
    options.errorOutput,
    renderRevisionNotices(signal),
    problems.element,
    summary.element,
    body.element,
  ];
}
