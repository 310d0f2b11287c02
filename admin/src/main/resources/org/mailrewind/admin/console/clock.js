// The cluster's time. Deliveries and rewind points are stamped with it, and the browser's clock can be wrong.

let offsetMs = 0;

/** @param {string} time the `time` of a response to GET /cluster that has just arrived */
export function setClusterTime(time) {
  offsetMs = Date.parse(time) - Date.now();
}

export function getClusterTimeMs() {
  return Date.now() + offsetMs;
}
