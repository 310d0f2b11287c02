# record-3: an adopted commit had the report of a replaced repair

Found by an independent tester (a model), area core.

- **Symptom:** `undo report` showed a removal instead of a move.
- **Cause:** The adoption kept the old summary.
- **Fix:** Each shard stores the totals of a commit, and the repeated commit collects them. Commits from below feature level 3 have none.
- **Test:** `adopted_undo_reports_replaced_repair.py` (failed before), and `ForcedRecoveryTest`.
