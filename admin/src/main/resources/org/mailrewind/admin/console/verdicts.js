// Verdicts as chart series and as tables.

/** @import { VerdictChange, VerdictCount } from "./types.js" */
import { renderEmptyState, renderFolder, renderProgressBar, renderTable } from "./components.js";
import { createSvg, div, span } from "./dom.js";
import { formatCount, formatPercent, formatQuantity, sumCounts } from "./format.js";

const MAX_NAMED_SERIES_COUNT = 5;

/** @typedef {{name: string, className: string, folders: Set<string | null>}} Series */

/**
 * Returns the series in stacking order: INBOX, the largest folders, all other folders, discarded mail.
 *
 * @param {VerdictCount[]} counts
 * @returns {Series[]}
 */
export function listSeries(counts) {
  const totals = new Map([["INBOX", Infinity]]);
  for (const { folder, count } of counts) {
    if (folder !== null) {
      totals.set(folder, (totals.get(folder) ?? 0) + count);
    }
  }
  const folders = [...totals].sort((left, right) => right[1] - left[1]).map(([folder]) => folder);
  /** @type {Series[]} */
  const series = folders
    .slice(0, MAX_NAMED_SERIES_COUNT)
    .map((name, index) => ({ name, className: `series-${index}`, folders: new Set([name]) }));
  const otherFolders = folders.slice(MAX_NAMED_SERIES_COUNT);
  if (otherFolders.length > 0) {
    const name = formatQuantity(otherFolders.length, "other folder");
    series.push({ name, className: "series-other", folders: new Set(otherFolders) });
  }
  return [...series, { name: "Discarded", className: "series-discarded", folders: new Set([null]) }];
}

/**
 * @param {Series} series
 * @param {VerdictCount[]} counts
 */
export function countSeries(series, counts) {
  return sumCounts(counts.filter(({ folder }) => series.folders.has(folder)));
}

/**
 * @param {Series[]} allSeries
 * @param {VerdictCount[]} counts
 */
export function renderLegend(allSeries, counts) {
  const total = sumCounts(counts);
  return div(
    "legend",
    allSeries.map((series) => {
      const count = countSeries(series, counts);
      return span(
        {},
        span(`swatch ${series.className}`),
        span("user-text", series.name),
        span("muted", `${formatCount(count)} · ${formatPercent(count, total)}`),
      );
    }),
  );
}

/**
 * Returns one bar that is divided by the share of each series.
 *
 * @param {Series[]} allSeries
 * @param {VerdictCount[]} counts
 */
export function renderShares(allSeries, counts) {
  const total = sumCounts(counts);
  if (total === 0) {
    return span("muted", "No deliveries");
  }
  const shares = allSeries
    .map((series) => ({ series, count: countSeries(series, counts) }))
    .filter(({ count }) => count > 0);
  const description = shares.map(({ series, count }) => `${series.name} ${formatPercent(count, total)}`).join(", ");
  return div(
    "row",
    createSvg(
      "svg",
      { class: "shares", viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      shares.map(({ series, count }, index) =>
        createSvg("rect", {
          class: series.className,
          x: (100 * sumCounts(shares.slice(0, index))) / total,
          width: (100 * count) / total,
          height: 1,
        }),
      ),
    ),
    span("muted small user-text", description),
  );
}

/**
 * Lists the verdicts that differ before those that do not.
 *
 * @param {VerdictChange[]} changes
 */
export function renderVerdictChanges(changes) {
  if (changes.length === 0) {
    return renderEmptyState("No verdicts to compare", "No delivery in the range is filtered again.");
  }
  /** @param {VerdictChange} change */
  const isUnchanged = (change) => change.old_folder === change.new_folder && !change.partly_changed;
  /** @param {VerdictChange} change */
  const renderNewVerdict = (change) =>
    change.partly_changed
      ? span({}, renderFolder(change.new_folder), " with other flags or further folders")
      : renderFolder(change.new_folder);
  const total = sumCounts(changes);
  const splitChanges = changes.flatMap(({ partly_changed: count = 0, ...change }) => [
    { ...change, count, partly_changed: count },
    { ...change, count: change.count - count, partly_changed: 0 },
  ]);
  const rows = splitChanges
    .filter(({ count }) => count > 0)
    .toSorted((left, right) => Number(isUnchanged(left)) - Number(isUnchanged(right)) || right.count - left.count);
  return renderTable(rows, [
    ["Old verdict", (row) => renderFolder(row.old_folder)],
    ["New verdict", (row) => (isUnchanged(row) ? span("muted", "unchanged") : renderNewVerdict(row))],
    ["Deliveries", (row) => formatCount(row.count), "number"],
    [
      "Share",
      (row) =>
        div(
          isUnchanged(row) ? "share unchanged" : "share",
          renderProgressBar(row.count, total, "Share"),
          formatPercent(row.count, total),
        ),
    ],
  ]);
}
