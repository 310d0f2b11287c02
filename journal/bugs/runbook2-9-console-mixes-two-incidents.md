# runbook2-9: The console keeps the rescan of the incident that was prepared before

Found by an independent tester (a model). After a weight's incident, the draft of a filter's incident rescanned that symbol and replaced no filter.

- **Cause:** `prepareRepair` in `incidents.js` sets `rescan`, `rescanIf` and `replacesFilter` only for a rescan, and never resets them.
- **Test:** `operator/runbook2_console_mixes_two_incidents.py`.
- **Fix:** An incident or an event [always sets those fields](runbook2-1-to-5-incident-commands.md).
