/** @import { Removal, Verb } from "./types.js" */
import { renderTable } from "./components.js";
import { span } from "./dom.js";
import { formatTime } from "./format.js";

/** @param {Removal} verb */
export function formatOrigin(verb) {
  return verb.operation_id ?? verb.client_address ?? "–";
}

/** @param {Verb[]} verbs */
export function renderVerbs(verbs) {
  return renderTable(verbs, [
    ["Time", (verb) => formatTime(verb.time), "nowrap"],
    ["Verb", (verb) => verb.verb, "nowrap"],
    ["Effect", (verb) => span("user-text", verb.description)],
    ["Client or operation", formatOrigin, "nowrap"],
  ]);
}
