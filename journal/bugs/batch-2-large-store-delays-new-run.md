# batch-2: in a large backup, a marked log batch ends its run only at the next regular audit

- **Found by:** an independent tester (a model).
- **Symptom:** with 30,000 listed objects in a shard, `backup create` marks a damaged batch, and then fails at its `--max-wait` of 75 s. The design says
  that the batch counts as missing about 10 s later. The script's objects are empty files with the names of blocks.
- **Cause:** the marker starts an audit, but `RunAudit.auditRun` checks the log only up to the index of the previous audit. The next one follows after
  10 s for each 1,000 objects.
- **Test:** `history/batch_large_store_delays_new_run.py`.
- **Fix:** the audit also checks up to the highest marked index of its run. `LostObjectTest.markedBatchEndsItsRunBeforeTheNextRegularAudit` fails without that.
- **Not covered:** `backup create` does not mark a batch that is missing, because the store may list it with a delay. It confirms nothing until a regular audit, or `backup verify`, has found the hole.
