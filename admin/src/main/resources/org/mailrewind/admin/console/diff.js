// A line diff by longest common subsequence.

import { div, span } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

/** Above this product of the line counts, the differing range is shown as removed and added in full. */
const MAX_TABLE_CELL_COUNT = 4_000_000;
const CONTEXT_LINE_COUNT = 2;

/** @typedef {{kind: "equal" | "removed" | "added", text: string}} DiffLine */

/**
 * @param {string[]} oldLines
 * @param {string[]} newLines
 * @returns {DiffLine[]}
 */
function alignLines(oldLines, newLines) {
  const width = newLines.length + 1;
  const isSmall = oldLines.length * width <= MAX_TABLE_CELL_COUNT;
  // lengths[i * width + j] is the length of the longest common subsequence of oldLines[i..] and newLines[j..].
  const lengths = new Uint16Array(isSmall ? (oldLines.length + 1) * width : 0);
  for (let i = oldLines.length - 1; isSmall && i >= 0; i--) {
    for (let j = newLines.length - 1; j >= 0; j--) {
      const cell = i * width + j;
      lengths[cell] =
        oldLines[i] === newLines[j]
          ? lengths[cell + width + 1] + 1
          : Math.max(lengths[cell + width], lengths[cell + 1]);
    }
  }
  /** @type {DiffLine[]} */
  const lines = [];
  for (let i = 0, j = 0; i < oldLines.length || j < newLines.length;) {
    const cell = i * width + j;
    if (oldLines[i] === newLines[j]) {
      lines.push({ kind: "equal", text: oldLines[i++] });
      j++;
    } else if (
      i < oldLines.length &&
      (j === newLines.length || !isSmall || lengths[cell + width] >= lengths[cell + 1])
    ) {
      lines.push({ kind: "removed", text: oldLines[i++] });
    } else {
      lines.push({ kind: "added", text: newLines[j++] });
    }
  }
  return lines;
}

/**
 * Line endings and trailing blank lines do not count as differences.
 *
 * @param {string} oldText
 * @param {string} newText
 * @returns {DiffLine[]}
 */
export function computeDiff(oldText, newText) {
  const [oldLines, newLines] = [oldText, newText].map((text) => text.trimEnd().split(/\r?\n/));
  const commonLength = Math.min(oldLines.length, newLines.length);
  let prefixLength = 0;
  while (prefixLength < commonLength && oldLines[prefixLength] === newLines[prefixLength]) {
    prefixLength++;
  }
  let suffixLength = 0;
  while (
    prefixLength + suffixLength < commonLength &&
    oldLines.at(-1 - suffixLength) === newLines.at(-1 - suffixLength)
  ) {
    suffixLength++;
  }
  /** @type {(text: string) => DiffLine} */
  const markEqual = (text) => ({ kind: "equal", text });
  return [
    ...oldLines.slice(0, prefixLength).map(markEqual),
    ...alignLines(
      oldLines.slice(prefixLength, oldLines.length - suffixLength),
      newLines.slice(prefixLength, newLines.length - suffixLength),
    ),
    ...oldLines.slice(oldLines.length - suffixLength).map(markEqual),
  ];
}

/** @param {DiffLine[]} lines */
export function renderDiff(lines) {
  const rows = [];
  let oldNumber = 0;
  let newNumber = 0;
  let isCollapsed = false;
  for (const [index, { kind, text }] of lines.entries()) {
    oldNumber += Number(kind !== "added");
    newNumber += Number(kind !== "removed");
    const context = lines.slice(Math.max(0, index - CONTEXT_LINE_COUNT), index + CONTEXT_LINE_COUNT + 1);
    const isShown = context.some((line) => line.kind !== "equal");
    if (isShown) {
      rows.push(
        div(
          `diff-line ${kind}`,
          span("line-number", kind !== "added" && String(oldNumber)),
          span("line-number", kind !== "removed" && String(newNumber)),
          span({}, { equal: "", removed: "−", added: "+" }[kind]),
          span({}, text),
        ),
      );
    } else if (!isCollapsed) {
      rows.push(div("diff-gap", "Unchanged lines"));
    }
    isCollapsed = !isShown;
  }
  const countLines = (/** @type {DiffLine["kind"]} */ kind) => lines.filter((line) => line.kind === kind).length;
  return [
    div({ class: "diff", tabindex: 0, role: "group", "aria-label": "Differences" }, rows),
    div(
      "diff-summary muted small",
      `${formatQuantity(countLines("added"), "line")} added, ${formatCount(countLines("removed"))} removed`,
    ),
  ];
}
