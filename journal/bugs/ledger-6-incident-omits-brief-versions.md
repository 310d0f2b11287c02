# ledger-6: an incident's command ends at the first brief partial correction

**Found by** an independent tester (a model), before the release. The fix of [restart-3](restart-3-weaker-adjacent-fault.md) does not cover it.

**How it shows.** One version discards all mail, and five quick edits each still discard 40%. The only command has `--until` at the third edit, and 72 emails stay discarded.
One version with the same effect and total duration is included.

**Cause.** `Incident.includeWeakerVersions` tests one version at a time, and stops at the first that does not show the fault. `ShareSeries.getWindowWithin` counts only whole
buckets, so a version that is shorter than two buckets can have no data. A bucket has 5 minutes once it is 75 minutes old, and 15 minutes after 4 hours.

**Test.** `history/ledger_incident_omits_brief_weaker_versions`. Open.
