# runbook2-5: An incident of a symbol's weight has the wrong end after a third value

Found by an independent tester (a model). After 0.7, 7, 14 and 0.7, the first incident never ended. After 0.7, 14 and 7, the only one ended.

- **Cause:** `WeightDetector.recordStep` ends only the latest change, and does so for any weight that is nearer to its earlier value than to its later one.
- **Test:** `history/runbook2_weight_incident_never_ends.py`.
- **Fix:** A change [ends when the weight returns to its earlier range](runbook2-1-to-5-incident-commands.md), and so do all later ones.
