# runbook2-4: An incident blames a later edit of the faulty filter

Found by an independent tester (a model). Its command rewound to that edit, and the mail that the faulty version had discarded stayed discarded.

- **Cause:** `Incident.findCause` takes the version nearest to the start of a bucket, although an earlier one lies after the change's `safeStartMs`.
- **Test:** `history/runbook2_incident_blames_later_edit.py`.
- **Fix:** The command [rewinds to the first version after the change's safe start](runbook2-1-to-5-incident-commands.md).
