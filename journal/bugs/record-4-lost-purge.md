# A purge that the coordinator lost could not be cancelled (record-4)

**Found by** an independent tester (a model), area core.

**How it showed.** After a forced recovery of the coordinator, `operation list` was empty and `--cancel-operation` was refused, although
the shard retained the mail. The same held for a mailbox deletion.

**Cause.** Shards did not report their operations in a catch-up, and `RepairValidator` needs the record.

**Fix.** From feature level 3, a shard's row of an operation includes the request. A catch-up reports the operations that removed something
and can still be cancelled. `LostOperations` lists them with the sum of the shards' counts and the earliest of their times. A row from
below level 3 gives an operation of kind `unknown`.

Adopting an operation as running would have collected the counts with existing code. But it would also have run the purge on shards that
had lost it, which deletes mail unasked. An adopted operation is therefore completed at once.

**Cost.** The row grows by the folder name and the address. A shard reports its last 10,000 operations, up to 2 MiB.

**Tests.** `ForcedRecoveryTest.reportedOperationsCanBeCancelledFromTheirRewindTime` and `CommandsTest.adoptedPurgeCountsEachShardOnceAndCanBeCancelled`
fail without the fix. `recovered_coordinator_cannot_cancel_purge.py` failed before it and passes now. No test has the kind `unknown`.
