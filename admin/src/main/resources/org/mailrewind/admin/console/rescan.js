// The rescan's part of the repair form, and its progress.

/** @import { Rescan } from "./types.js" */
import {
  createTextInput,
  renderBadge,
  renderCard,
  renderCheckbox,
  renderField,
  renderNotice,
  renderProgressBar,
} from "./components.js";
import { div, p, span, strong } from "./dom.js";
import { getDraft, updateDraft } from "./draft.js";
import { formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";

export function renderRescanRepair() {
  const { rescan, rescore, rescanIf } = getDraft();
  const condition = createTextInput({
    name: "rescanIf",
    placeholder: 'header :contains "X-Spamd-Result" "FAULTY_SYMBOL"',
    value: rescanIf,
    disabled: !rescan,
  });
  condition.addEventListener("input", () => updateDraft({ rescanIf: condition.value.trim() }));
  const rescoreOption = renderCheckbox(
    "Rescore the recorded symbols. This is faster, and repairs only a wrong weight, threshold or composite.",
    rescore,
    (checked) => updateDraft({ rescore: checked }),
  );
  rescoreOption.hidden = !rescan;
  return renderCard(
    "Spam scanner",
    null,
    renderCheckbox("Rescan the deliveries, and filter them by the new result", rescan, (checked) => {
      condition.disabled = !checked;
      rescoreOption.hidden = !checked;
      updateDraft({ rescan: checked });
    }),
    rescoreOption,
    renderField("Only if this Sieve test holds", condition, "Without a test, every delivery in the range is scanned."),
  );
}

/** @param {Rescan} rescan */
export function describeRescanCounts({ state, selected, unknown_client: unknownCount }) {
  if (state === "counting") {
    return "Counting the selected emails";
  }
  const unknown =
    unknownCount > 0 ? `, and ${formatCount(unknownCount)} left out because the first scan's input is unknown` : "";
  return `${formatQuantity(selected, "email")} selected${unknown}`;
}

/**
 * @param {Rescan} rescan
 * @param {boolean} isPausedByOperator
 */
export function renderRescanProgress(rescan, isPausedByOperator) {
  const { scans_done: done, scans_total: total, seconds_left: secondsLeft, error } = rescan;
  const details = [
    describeRescanCounts(rescan),
    `${formatCount(done)} of ${formatQuantity(total, "scan")}`,
    secondsLeft !== null && `about ${formatDuration(secondsLeft)} left`,
  ];
  return renderCard(
    "Rescan progress",
    (isPausedByOperator || error !== null) && renderBadge("warning", "Paused"),
    error && renderNotice("warning", span("user-text", `${error}. The rescan continues once the scanner answers.`)),
    div(
      "total-progress",
      p("row", strong({}, formatPercent(done, total)), span("muted", details.filter(Boolean).join(" · "))),
      renderProgressBar(done, total, "Rescan"),
    ),
  );
}
