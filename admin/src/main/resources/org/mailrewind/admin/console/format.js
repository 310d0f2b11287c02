/** @import { Operation } from "./types.js" */

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 1 });

/** @param {number} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/** @param {number} count */
export function formatCompactCount(count) {
  return COMPACT_FORMAT.format(count);
}

/**
 * @param {number} count
 * @param {string} singular
 * @param {string} plural
 */
export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

/**
 * @param {number} count
 * @param {number} total
 */
export function formatPercent(count, total) {
  return `${(total === 0 ? 0 : (100 * count) / total).toFixed(1)}%`;
}

/** @param {number} milliseconds zero if there was no recent request */
export function formatLatency(milliseconds) {
  if (milliseconds === 0) {
    return "idle";
  }
  return `${milliseconds < 10 ? milliseconds.toFixed(1) : formatCount(milliseconds)} ms`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const rounded = Math.ceil(seconds);
  return rounded < 120 ? `${rounded} s` : `${Math.floor(rounded / 60)} min ${rounded % 60} s`;
}

/**
 * Returns `YYYY-MM-DD hh:mm:ss` in UTC, the time zone of the API and the logs.
 *
 * @param {string | number} time RFC 3339, or milliseconds since the epoch
 */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

/**
 * Turns a time as the console shows it into RFC 3339. A date stands for its start. Any other text stays as it is.
 *
 * @param {string} text
 */
export function addTimeZone(text) {
  return text
    .trim()
    .replace(/^\d{4}-\d\d-\d\d$/, "$& 00:00:00")
    .replace(/^(\d{4}-\d\d-\d\d)(?:T|\s+)(\d\d:\d\d(?::\d\d(?:\.\d+)?)?)$/, "$1T$2Z");
}

/**
 * Like {@link addTimeZone}, for the end of a range: a time without a fraction includes its whole second, and a date
 * its whole day.
 *
 * @param {string} text
 */
export function extendToEndOfSecond(text) {
  return addTimeZone(
    text
      .trim()
      .replace(/^\d{4}-\d\d-\d\d$/, "$& 23:59:59")
      .replace(/^(?!snapshot:).*?\d\d:\d\d:\d\d(?![.,]\d)/i, "$&.999"),
  );
}

/** @param {{mailboxes: string[], domains: string[]}} scope */
export function describeScope({ mailboxes, domains }) {
  return [...mailboxes, ...domains].join(", ");
}

/** @param {Operation} operation */
export function describeOperation(operation) {
  if (operation.kind === "restore") {
    return `Restore in ${operation.mailbox}: ${formatQuantity(operation.messages_restored, "message")}`;
  }
  if (operation.kind === "import") {
    return `Import into ${operation.mailbox}`;
  }
  if (operation.kind === "unknown") {
    return "Purge or mailbox deletion";
  }
  return operation.kind === "purge"
    ? `Purge of ${operation.folder} in ${operation.mailbox ?? "every mailbox"}: ` +
        formatQuantity(operation.messages_removed, "message")
    : `Deletion of ${operation.mailbox}`;
}

/** @param {{count: number}[]} rows */
export function sumCounts(rows) {
  return rows.reduce((sum, row) => sum + row.count, 0);
}
