# restart-2: `backup status` keeps a gap after a damaged log batch is repaired

**Found by** an independent tester (a model), before the release. After the intact object is put back, `backup verify` passes and the instants can be restored, but the status omits them.

**Cause.** Only the pruner deletes a log batch's damage marker, so `RunAudit.hasIntactLog` counts the batch as missing until it expires.

**Fix.** The check for returned batches [also reads the marked ones](restart-1-2-faults-of-two-fixes.md).

**Tests.** `LostObjectTest.instantsReturnWithTheIntactCopyOfADamagedLogBatch` and `history/restart_repaired_log_batch_stays_a_gap`.
