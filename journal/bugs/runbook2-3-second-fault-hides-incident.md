# runbook2-3: A second fault within an hour removes the first incident

Found by an independent tester (a model). The list had only the longer fault, and the mail of the first stayed discarded after its command.

- **Cause:** `ShareDetector.findSteps` keeps only the strongest of the steps in one direction whose windows overlap, even if the share has returned between them.
- **Test:** `history/runbook2_second_fault_hides_incident.py`.
- **Fix:** The search is [repeated without the buckets of the faults found](runbook2-1-to-5-incident-commands.md).
