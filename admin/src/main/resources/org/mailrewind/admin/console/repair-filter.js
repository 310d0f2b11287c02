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
import { buildRepairRequest, buildRewindRequest, getDraft, replacesFilter, updateDraft } from "./draft.js";
import { ScriptEditor } from "./editor.js";
import { dropRedundantSince } from "./events.js";
import { describeScope, formatCount, formatPercent, formatQuantity } from "./format.js";
import { getOpenUndo } from "./monitor.js";
import { renderVerdictChanges } from "./verdicts.js";

/** @param {number | string} version */
async function fetchSource(version) {
  /** @type {{source: string}} */
  const filter = await getJson(`/filters/${version}`);
  return filter.source;
}

/** @param {Filter[]} filters */
export function findActiveVersion(filters) {
  return filters.find(({ active }) => active)?.version ?? 0;
}

/**
 * Returns whether the active filter was set after the draft's script was last edited or sent.
 *
 * @param {ReturnType<typeof getDraft>} draft
 * @param {Filter[]} filters
 */
export function hasNewerFilter({ source, activeVersion, sentAt }, filters) {
  if (activeVersion !== null) {
    return activeVersion !== findActiveVersion(filters);
  }
  const activatedAt = filters.find(({ active }) => active)?.time;
  return source !== null && Date.parse(activatedAt ?? "") > Date.parse(sentAt ?? "");
}

/**
 * Returns the version that the rewind point names, and otherwise the active one.
 *
 * @param {Filter[]} filters
 */
function findFaultyVersion(filters) {
  const { to } = getDraft();
  return filters.find(({ version }) => to === `filter:${version}`)?.version ?? findActiveVersion(filters);
}

/** @param {string} source */
async function runFilterTest(source) {
  await dropRedundantSince();
  const rewind = buildRewindRequest(getDraft());
  const { since, until } = buildRepairRequest(getDraft());
  const point = since ?? rewind.to ?? "1h";
  /** @type {FilterTest} */
  const test = await postJson("/filters/test", {
    ...rewind,
    to: since && rewind.to,
    source,
    since: point,
    until,
    check_range: true,
  });
  const scope = describeScope(rewind);
  const limits = `${scope && ` to ${scope}`} since ${point}${since && rewind.to ? ` and not before ${rewind.to}` : ""}${until ? ` until ${until}` : ""}`;
  return [
    p(
      {},
      strong({}, `${formatCount(test.changed)} of ${formatQuantity(test.deliveries, "delivery", "deliveries")}`),
      `${limits} would get another verdict (${formatPercent(test.changed, test.deliveries)}).`,
    ),
    test.deliveries > 0 && renderVerdictChanges(test.verdict_changes),
  ];
}

/**
 * `getSource` returns the script in the editor. Call `refresh` after any other field of the draft has changed.
 *
 * @param {Filter[]} filters
 */
export async function createFilterRepair(filters) {
  const faultyVersion = findFaultyVersion(filters);
  const activeVersion = findActiveVersion(filters);
  let [comparedSource, loadedSource] = await Promise.all([faultyVersion, activeVersion].map(fetchSource));
  let editedSource = getDraft().source ?? loadedSource;

  const diffOutput = div();
  const errorOutput = div("stack");
  const renderUntested = () =>
    p("muted", "Shows what this script would have done to the deliveries in the range and scope. It changes nothing.");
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
    const lines = computeDiff(comparedSource, editedSource);
    setContents(
      diffOutput,
      lines.every(({ kind }) => kind === "equal")
        ? renderEmptyState("No differences", `The script is the same as version ${versionSelect.value}.`)
        : renderDiff(lines),
    );
  }
  const editor = new ScriptEditor(editedSource, (source) => {
    editedSource = source;
    updateDraft({ source, activeVersion, replacesFilter: true });
    showDiff();
    refresh();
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
  showDiff();

  /** @param {number} version */
  async function loadVersion(version) {
    const isEdited = computeDiff(loadedSource, editedSource).some(({ kind }) => kind !== "equal");
    if (
      !isEdited ||
      (await requestConfirmation(`Load version ${version}?`, p({}, "It replaces your edits."), "Load", "destructive"))
    ) {
      loadedSource = await fetchSource(version);
      editor.setSource(loadedSource);
    }
  }
  const previousVersion = filters.findLast(({ version }) => version < faultyVersion)?.version;
  const loadButtons = [...new Set([previousVersion, faultyVersion, activeVersion])].map(
    (version) =>
      version !== undefined &&
      renderActionButton(
        `Load v${version}${version === activeVersion ? " (active)" : ""}`,
        { variant: "small", errorOutput },
        () => loadVersion(version),
      ),
  );
  const isOutdated = hasNewerFilter(getDraft(), filters) || Boolean(getOpenUndo()?.repair.superseding_filter_version);
  const outdatedNotice =
    isOutdated && renderNotice("warning", `Filter v${activeVersion} became active after you edited this script.`);
  const cards = div(
    "columns",
    renderCard("Repaired filter", loadButtons, outdatedNotice, errorOutput, editor.element),
    div(
      "stack",
      renderCard("Changes", label("row", span("muted", "Compared with"), versionSelect), comparison.element),
      renderCard(
        "Filter test",
        button(
          { type: "button", class: "button small", onclick: () => testResult.load(() => runFilterTest(editedSource)) },
          "Run test",
        ),
        testResult.element,
      ),
    ),
  );
  const toggle = renderCheckbox(
    [strong({}, "Replace the filter. "), span("muted", "Deliveries in the range are filtered again with this script.")],
    false,
    (checked) => {
      updateDraft({ replacesFilter: checked });
      refresh();
    },
  );
  function refresh() {
    const isReplaced = replacesFilter(getDraft());
    /** @type {HTMLInputElement} */ (toggle.control).checked = isReplaced;
    cards.hidden = !isReplaced;
    void testResult.load(async () => renderUntested());
  }
  refresh();
  return { element: div("stack", toggle, cards), activeVersion, getSource: () => editedSource, refresh };
}
