// The filter part of a repair: the editor, its diff against the faulty version, and a trial run.

/** @import { Filter, FilterTest } from "./types.js" */
import { getJson, postJson } from "./api.js";
import {
  createLoader,
  renderActionButton,
  renderCard,
  renderCheckbox,
  renderEmptyState,
  renderNotice,
  requestConfirmation,
} from "./components.js";
import { computeDiff, renderDiff } from "./diff.js";
import { button, div, label, option, p, select, setContents, span, strong } from "./dom.js";
import { getDraft, updateDraft } from "./draft.js";
import { ScriptEditor } from "./editor.js";
import { formatCount, formatPercent, formatQuantity } from "./format.js";
import { renderVerdictChanges } from "./verdicts.js";

/** @param {number | string} version */
async function fetchSource(version) {
  /** @type {{source: string}} */
  const filter = await getJson(`/filters/${version}`);
  return filter.source;
}

/**
 * Returns the version that the rewind point names, and otherwise the active one.
 *
 * @param {Filter[]} filters
 */
function findFaultyVersion(filters) {
  const { to } = getDraft();
  return (
    (filters.find(({ version }) => to === `filter:${version}`) ?? filters.find(({ active }) => active))?.version ?? 0
  );
}

async function runFilterTest() {
  const { source, since, to } = getDraft();
  const point = since.trim() || to || "1h";
  /** @type {FilterTest} */
  const test = await postJson("/filters/test", { source, since: point });
  return [
    p(
      {},
      strong({}, `${formatCount(test.changed)} of ${formatQuantity(test.deliveries, "delivery", "deliveries")}`),
      ` since ${point} would get another verdict (${formatPercent(test.changed, test.deliveries)}).`,
    ),
    test.deliveries > 0 && renderVerdictChanges(test.verdict_changes),
  ];
}

/** @param {Filter[]} filters */
export async function renderFilterRepair(filters) {
  const faultyVersion = findFaultyVersion(filters);
  let comparedSource = await fetchSource(faultyVersion);

  const diffOutput = div();
  const errorOutput = div("stack");
  const renderUntested = () =>
    p("muted", "Shows what this script would have done to the deliveries since the rewind point. It changes nothing.");
  const testResult = createLoader(renderUntested());
  const versionSelect = select(
    { name: "version" },
    filters
      .toReversed()
      .map(({ version, active }) =>
        option({ value: version, selected: version === faultyVersion }, `v${version}${active ? " (active)" : ""}`),
      ),
  );

  function showDiff() {
    const lines = computeDiff(comparedSource, getDraft().source ?? "");
    setContents(
      diffOutput,
      lines.every(({ kind }) => kind === "equal")
        ? renderEmptyState("No differences", `The script is the same as version ${versionSelect.value}.`)
        : renderDiff(lines),
    );
  }
  const editor = new ScriptEditor((source) => {
    updateDraft({ source });
    showDiff();
    void testResult.load(async () => renderUntested());
  });
  const comparison = createLoader(diffOutput);
  versionSelect.addEventListener("change", () =>
    comparison.load(async () => {
      const version = versionSelect.value;
      const source = await fetchSource(version);
      if (version === versionSelect.value) {
        comparedSource = source;
        showDiff();
      }
      return diffOutput;
    }),
  );
  editor.setSource(getDraft().source ?? comparedSource);

  let loadedSource = comparedSource;
  /** @param {number} version */
  async function loadVersion(version) {
    const isEdited = computeDiff(loadedSource, getDraft().source ?? "").some(({ kind }) => kind !== "equal");
    if (
      !isEdited ||
      (await requestConfirmation(`Load version ${version}?`, p({}, "It replaces your edits."), "Load", "destructive"))
    ) {
      loadedSource = await fetchSource(version);
      editor.setSource(loadedSource);
    }
  }
  const previousVersion = filters.findLast(({ version }) => version < faultyVersion)?.version;
  const loadButtons = [previousVersion, faultyVersion].map(
    (version) =>
      version !== undefined &&
      renderActionButton(`Load v${version}`, { variant: "small", errorOutput }, () => loadVersion(version)),
  );
  const cards = div(
    { class: "columns", hidden: !getDraft().replacesFilter },
    renderCard("Repaired filter", loadButtons, errorOutput, editor.element),
    div(
      "stack",
      renderCard("Changes", label("row", span("muted", "Compared with"), versionSelect), comparison.element),
      renderCard(
        "Filter test",
        button({ type: "button", class: "button small", onclick: () => testResult.load(runFilterTest) }, "Run test"),
        testResult.element,
      ),
    ),
  );
  const toggle = renderCheckbox(
    [strong({}, "Replace the filter. "), span("muted", "Deliveries in the range are filtered again with this script.")],
    getDraft().replacesFilter,
    (replacesFilter) => {
      updateDraft({ replacesFilter });
      cards.hidden = !replacesFilter;
    },
  );
  const { replacedSource } = getDraft();
  const replacementNotice =
    replacedSource !== null &&
    renderNotice(
      "warning",
      span({}, "The repair was changed elsewhere, and has replaced the script in this editor."),
      button({ class: "button small", onclick: () => editor.setSource(replacedSource) }, "Restore my script"),
    );
  return div("stack", replacementNotice, toggle, cards);
}
