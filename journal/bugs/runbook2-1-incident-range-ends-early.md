# runbook2-1: An ended incident's command leaves the last misfiled mail discarded

Found by an independent tester (a model). After `filter set` under traffic, the listed command exited with 0, and 1 to 4 acknowledged emails were in no folder.

- **Cause:** `IncidentRoutes` ends the range at the time at which the coordinator accepted the correction. The shards activate it later. `--until filter:N` repairs all.
- **Test:** `history/runbook2_incident_command_leaves_mail_discarded.py`.
- **Fix:** The command [ends its range with `--until filter:N`](runbook2-1-to-5-incident-commands.md).
