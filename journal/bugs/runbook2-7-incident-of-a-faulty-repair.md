# runbook2-7: The incident of a faulty repair rewinds only to its commit

Found by an independent tester (a model). The listed command exited with 0, and the mail that the faulty undo had removed stayed in no folder.

- **Cause:** `IncidentRoutes` rewinds to the filter's activation, although a repair's filter has also judged all mail since its undo's rewind point.
- **Test:** `history/runbook2_incident_omits_range_of_faulty_repair.py`.
- **Fix:** The command [rewinds to the faulty undo's point](runbook2-1-to-5-incident-commands.md).
