// The API's errors name command-line options and JSON fields. The console has its own titles for them.

/** @type {[RegExp, string][]} */
const REPLACEMENTS = [
  [/start the undo with --to/g, "set “Rewind point” to"],
  [/--to\b/g, "“Rewind point”"],
  [/--since\b|^since(?= ')/g, "“Repair from”"],
  [/--until\b|^until(?= ')/g, "“Repair until”"],
  [/--cancel-client\b/g, "The client IP address"],
  [/`--mailbox`/g, "“Only these mailboxes”"],
  [/`--domain`/g, "“Only these domains”"],
  [/`(undo replay )?--skip ADDRESS`/g, "“Skip…”"],
  [/`undo commit` retries/g, "“Retry” retries"],
  [/, with `--id (u\d+)`,/g, ", after selecting $1 under “Open undos”,"],
  [/`undo replay`/g, "“Replay”"],
  [/`undo commit`/g, "“Commit…”"],
  [/`undo abort`/g, "“Abort…”"],
  [/^rescan_if\b/g, "The rescan condition"],
];

/** @param {string} message the error of an undo or a filter test */
export function translateRepairError(message) {
  return REPLACEMENTS.reduce((text, [pattern, title]) => text.replace(pattern, title), message);
}
