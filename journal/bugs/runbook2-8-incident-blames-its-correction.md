# runbook2-8: An incident takes the filter that ended it for its cause

Found by an independent tester (a model). After the operator had stopped a scanner's fault with `filter set`, the listed command rewound to that version and repaired nothing.

- **Cause:** `Incident.findCause` prefers any filter version up to 30 minutes after the change to an unknown cause, and `getRewindTimeMs` then ignores the change's start.
- **Test:** `history/runbook2_incident_blames_its_correction.py`.
- **Fix:** A filter counts as the cause [only within the change's first bucket](runbook2-1-to-5-incident-commands.md), and not if it is the last one before its end.
